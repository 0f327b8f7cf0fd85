package jsonform

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/format/cert"
)

// maxArrayLength is far above the 5,000 contacts of a heavy user.
const maxArrayLength = 100_000

// Decode sets target, which has its zero value, from its JSON form. It refuses unknown fields, and
// leaves target unchanged for null. Its errors start with path, the name of the value.
func Decode(path string, encoded json.RawMessage, target reflect.Value) error {
	if string(encoded) == "null" {
		return nil
	}
	switch kind := target.Kind(); {
	case target.Type() == reflect.TypeFor[time.Time](), kind == reflect.Slice && target.Type().Elem().Kind() == reflect.Uint8:
	case kind == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return Decode(path, encoded, target.Elem())
	case kind == reflect.Struct:
		return decodeStruct(path, encoded, target)
	case kind == reflect.Slice:
		return decodeSlice(path, encoded, target)
	}
	if err := decodeScalar(encoded, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decodeScalar(encoded json.RawMessage, target reflect.Value) (err error) {
	switch pointer := target.Addr().Interface(); typed := pointer.(type) {
	case *time.Duration:
		var seconds float64
		if json.Unmarshal(encoded, &seconds) != nil || seconds < 0 || seconds >= math.MaxInt64/float64(time.Second) {
			return fmt.Errorf("expected a number of seconds from 0 to 292 years, got %.40s", encoded)
		}
		whole, fraction := math.Modf(seconds)
		*typed = time.Duration(whole)*time.Second + time.Duration(math.Round(fraction*float64(time.Second)))
	case *types.Address:
		err = json.Unmarshal(encoded, (*string)(typed)) // Its own decoder refuses an empty one.
	case *types.Fingerprint:
		if err = json.Unmarshal(encoded, typed); err == nil && *typed != "" {
			*typed, err = cert.ParseFingerprint(string(*typed))
		}
	default:
		err = json.Unmarshal(encoded, pointer)
	}
	if _, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch {
		return fmt.Errorf("expected %s, got %.40s", GetScalarType(target.Type()), encoded)
	}
	return err
}

// GetScalarType returns the JSON Schema type of a Go type that is no struct or list, or "" if it has none.
func GetScalarType(goType reflect.Type) string {
	switch zero := reflect.Zero(goType); {
	case goType == reflect.TypeFor[time.Duration]():
		return "number"
	case goType == reflect.TypeFor[time.Time](), goType == reflect.TypeFor[[]byte](), goType == reflect.TypeFor[error](), goType.Kind() == reflect.String:
		return "string"
	case goType.Kind() == reflect.Bool:
		return "boolean"
	case zero.CanInt(), zero.CanUint():
		return "integer"
	}
	return ""
}

func decodeStruct(path string, encoded json.RawMessage, target reflect.Value) error {
	var object map[string]json.RawMessage
	if json.Unmarshal(encoded, &object) != nil {
		return fmt.Errorf("%s: expected object, got %.40s", path, encoded)
	}
	if target.Type().Implements(reflect.TypeFor[types.Event]()) {
		delete(object, EventTypeField)
	}
	var names []string
	for _, field := range ListFields(target.Type()) {
		names = append(names, field.JSONName)
		if element, found := object[field.JSONName]; found {
			if err := Decode(path+"."+field.JSONName, element, target.FieldByIndex(field.Index)); err != nil {
				return err
			}
		}
	}
	return CheckNames(path, object, names)
}

// CheckNames returns an error if object has a key that is not among names.
func CheckNames(path string, object map[string]json.RawMessage, names []string) error {
	for name := range object {
		if !slices.Contains(names, name) {
			return fmt.Errorf("%s: unknown name %.40q, expected one of [%s]", path, name, strings.Join(names, ", "))
		}
	}
	return nil
}

func decodeSlice(path string, encoded json.RawMessage, target reflect.Value) error {
	elements, err := SplitArray(encoded, maxArrayLength)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	target.Set(reflect.MakeSlice(target.Type(), len(elements), len(elements)))
	for index, element := range elements {
		if err := Decode(fmt.Sprintf("%s[%d]", path, index), element, target.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

// SplitArray returns the elements of a JSON array. It fails once it has read more than maxLength.
func SplitArray(encoded []byte, maxLength int) (elements []json.RawMessage, err error) {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	if start, _ := decoder.Token(); start != json.Delim('[') {
		return nil, fmt.Errorf("expected array, got %.40s", encoded)
	}
	for decoder.More() {
		if len(elements) == maxLength {
			return nil, fmt.Errorf("expected at most %d elements", maxLength)
		}
		var element json.RawMessage
		if err := decoder.Decode(&element); err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	return elements, nil
}
