package schedule

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A grammar lists the types of a verb's arguments, and then its options. The last
// type repeats if it ends in "...". An option is name or name=TYPE.
//
// DEVICE is USER or USER.INDEX. NODE is RELAY, RELAY.INDEX, RELAY.leader or
// RELAY.follower. HOST is either.
var declarationGrammars = map[string]string{
	"settings": "seed=NUMBER final_phase=DURATION round_trip=DURATION sync_delay=DURATION no_record_relays auto_move partners second_address",
	"relay":    "NEW nodes=NUMBER chat_quota=NUMBER update_quota=NUMBER",
	"user":     "NEW RELAY devices=NUMBER offline",
	"contacts": "USER USER...",
	"knows":    "USER USER... age=DURATION",
	"blocks":   "USER USER...",
	"group":    "NEW USER USER...",
}

var stepGrammars = map[string]string{
	"move":    "DEVICE RELAY now no_forward retire_locator stay=DURATION",
	"add":     "DEVICE RELAY stay=DURATION",
	"remove":  "DEVICE RELAY stay=DURATION",
	"send":    "DEVICE CHAT size=NUMBER stay=DURATION",
	"import":  "DEVICE USER stay=DURATION",
	"block":   "DEVICE USER stay=DURATION",
	"unblock": "DEVICE USER stay=DURATION",
	"sync":    "DEVICE stay=DURATION",
	"status":  "DEVICE stay=DURATION",
	"online":  "DEVICE for=DURATION",

	"notice": "RELAY in=DURATION suggest=RELAY",
	"close":  "RELAY no_dns",

	"kill":        "HOST for=DURATION",
	"crash":       "HOST WORD count=NUMBER for=DURATION",
	"power_loss":  "NODE for=DURATION",
	"pause":       "HOST for=DURATION",
	"destroy":     "HOST silent no_dns",
	"erase":       "NODE for=DURATION",
	"backup":      "HOST",
	"restore":     "HOST for=DURATION",
	"rollback":    "NODE for=DURATION",
	"damage":      "NODE",
	"full_disk":   "NODE for=DURATION",
	"wrong_clock": "HOST DURATION for=DURATION",
	"jump":        "DURATION",
	"partition":   "HOST from=HOST one_way for=DURATION",
	"no_outbound": "NODE for=DURATION",
	"no_dns":      "RELAY for=DURATION",
	"latency":     "HOST DURATION from=HOST for=DURATION",
	"reset":       "HOST from=HOST",
}

var namePattern = regexp.MustCompile(`^[a-z][a-z0-9]*$`)

func (s Schedule) parseLine(grammars map[string]string, fields []string) (Line, error) {
	if len(fields) == 0 {
		return Line{}, errors.New("the verb is missing")
	}
	grammar, found := grammars[fields[0]]
	if !found {
		return Line{}, fmt.Errorf("unknown verb %q; steps start with a time, and declarations do not", fields[0])
	}
	line, err := s.matchGrammar(strings.Fields(grammar), fields[1:])
	if err != nil {
		return Line{}, fmt.Errorf("%w; usage: %s %s", err, fields[0], grammar)
	}
	line.Verb = fields[0]
	if count := line.GetNumber("nodes", 1); count != 1 && count != 3 || line.GetNumber("devices", 1) == 0 {
		return Line{}, errors.New("nodes must be 1 or 3, and devices at least 1")
	}
	return line, nil
}

func (s Schedule) matchGrammar(grammar, fields []string) (Line, error) {
	line, optionTypes := Line{Options: map[string]string{}}, map[string]string{}
	var argumentTypes []string
	for _, entry := range grammar {
		if entry[0] >= 'a' {
			name, valueType, _ := strings.Cut(entry, "=")
			optionTypes[name] = valueType
		} else {
			argumentTypes = append(argumentTypes, entry)
		}
	}
	for _, field := range fields {
		name, value, hasValue := strings.Cut(field, "=")
		valueType, isOption := optionTypes[name]
		switch count := len(line.Arguments); {
		case count < len(argumentTypes) || !hasValue && count > 0 && strings.HasSuffix(argumentTypes[len(argumentTypes)-1], "..."):
			valueType, value = strings.TrimSuffix(argumentTypes[min(count, len(argumentTypes)-1)], "..."), field
			line.Arguments = append(line.Arguments, field)
		case !isOption || hasValue != (valueType != ""):
			return Line{}, fmt.Errorf("unexpected %q", field)
		default:
			line.Options[name] = value
		}
		if valueType != "" && !s.hasType(value, valueType) {
			return Line{}, fmt.Errorf("%q is not a valid %s", value, valueType)
		}
	}
	if len(line.Arguments) < len(argumentTypes) {
		return Line{}, fmt.Errorf("%s is missing", argumentTypes[len(line.Arguments)])
	}
	return line, nil
}

func (s Schedule) hasType(value, valueType string) bool {
	name, suffix, hasSuffix := strings.Cut(value, ".")
	declaration := s.findDeclaration(name)
	hasIndexBelow := func(option string) bool {
		index, err := strconv.ParseUint(suffix, 10, 8)
		return !hasSuffix || err == nil && int(index) < declaration.GetNumber(option, 1)
	}
	switch valueType {
	case "NEW":
		return namePattern.MatchString(value) && declaration.Verb == ""
	case "RELAY", "USER":
		return declaration.Verb == strings.ToLower(valueType) && !hasSuffix
	case "CHAT":
		return (declaration.Verb == "user" || declaration.Verb == "group") && !hasSuffix
	case "DEVICE":
		return declaration.Verb == "user" && hasIndexBelow("devices")
	case "NODE":
		return declaration.Verb == "relay" && (suffix == "leader" || suffix == "follower" || hasIndexBelow("nodes"))
	case "HOST":
		return s.hasType(value, "DEVICE") || s.hasType(value, "NODE")
	case "NUMBER":
		_, err := strconv.ParseUint(value, 10, 62)
		return err == nil
	case "DURATION":
		_, err := ParseDuration(value)
		return err == nil
	}
	return true
}

// findDeclaration returns the zero Line if name is no relay, user or group.
func (s Schedule) findDeclaration(name string) Line {
	index := slices.IndexFunc(s.Declarations, func(line Line) bool {
		return strings.HasPrefix(declarationGrammars[line.Verb], "NEW") && line.Arguments[0] == name
	})
	if index < 0 {
		return Line{}
	}
	return s.Declarations[index]
}
