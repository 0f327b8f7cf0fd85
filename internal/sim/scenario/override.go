package scenario

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// ApplyOverrides returns a validated copy of s with some values replaced. Each
// override is KEY=VALUE, such as "accounts.count=6000" or "waves.0.duration=20s".
func (s *Scenario) ApplyOverrides(overrides []string) (*Scenario, error) {
	encoded, err := s.Encode()
	if err != nil {
		return nil, err
	}
	var document map[string]any
	if err := toml.Unmarshal(encoded, &document); err != nil {
		return nil, err
	}
	for _, override := range overrides {
		key, text, found := strings.Cut(override, "=")
		if !found {
			return nil, fmt.Errorf("override %q is not of the form KEY=VALUE", override)
		}
		if !replaceValue(document, strings.Split(key, "."), parseValue(text)) {
			return nil, fmt.Errorf("override %q: the scenario has no key %q", override, key)
		}
	}
	if encoded, err = toml.Marshal(document); err != nil {
		return nil, err
	}
	result, err := Parse(encoded)
	if err != nil {
		return nil, fmt.Errorf("scenario with the overrides %q: %w", overrides, err)
	}
	result.Overrides = overrides
	return result, nil
}

// parseValue reads a TOML value. Strings may lack their quotes.
func parseValue(text string) any {
	var document struct{ Value any }
	if toml.Unmarshal([]byte("value = "+text), &document) != nil {
		return text
	}
	return document.Value
}

// replaceValue reports false if container has nothing at path.
func replaceValue(container any, path []string, value any) bool {
	switch container := container.(type) {
	case map[string]any:
		child, found := container[path[0]]
		if len(path) > 1 {
			return replaceValue(child, path[1:], value)
		}
		container[path[0]] = value
		return found
	case []any:
		index, err := strconv.Atoi(path[0])
		return err == nil && index >= 0 && index < len(container) && len(path) > 1 && replaceValue(container[index], path[1:], value)
	}
	return false
}
