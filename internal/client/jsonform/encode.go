package jsonform

import (
	"encoding/json"
	"reflect"
	"time"

	"example.org/vostok/client/types"
)

// The range of RFC 3339, in any time zone. The sender of a message can claim a time outside it.
var (
	minTime = time.Time{}
	maxTime = time.Date(9999, time.December, 30, 0, 0, 0, 0, time.UTC)
)

// Encode returns the JSON form of value.
func Encode(value any) (json.RawMessage, error) {
	return json.Marshal(convertValue(reflect.ValueOf(value)))
}

// convertValue returns a value that encoding/json gives the JSON form of value.
func convertValue(value reflect.Value) any {
	if kind := value.Kind(); kind == reflect.Invalid || (kind == reflect.Pointer || kind == reflect.Interface) && value.IsNil() {
		return nil
	}
	switch typed := value.Interface().(type) {
	case json.RawMessage:
		return typed
	case []byte:
		return append([]byte{}, typed...)
	case time.Duration:
		return typed.Seconds()
	case error:
		return typed.Error()
	case time.Time:
		if typed.Before(minTime) {
			return minTime
		} else if typed.After(maxTime) {
			return maxTime
		}
		return typed
	}
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		return convertValue(value.Elem())
	case reflect.Slice:
		elements := make([]any, value.Len())
		for index := range elements {
			elements[index] = convertValue(value.Index(index))
		}
		return elements
	case reflect.Map:
		object := make(map[string]any, value.Len())
		for key, element := range value.Seq2() {
			object[key.String()] = convertValue(element)
		}
		return object
	case reflect.Struct:
		return convertStruct(value)
	}
	return value.Interface()
}

func convertStruct(value reflect.Value) map[string]any {
	object := make(map[string]any)
	if value.Type().Implements(reflect.TypeFor[types.Event]()) {
		object[EventTypeField] = ToSnakeCase(value.Type().Name())
	}
	for _, field := range ListFields(value.Type()) {
		if element := value.FieldByIndex(field.Index); !field.IsOptional || !isEmpty(element) {
			object[field.JSONName] = convertValue(element)
		}
	}
	return object
}

func isEmpty(value reflect.Value) bool {
	if moment, isTime := value.Interface().(time.Time); isTime {
		return moment.IsZero()
	}
	return value.IsZero() || (value.Kind() == reflect.Slice || value.Kind() == reflect.Map) && value.Len() == 0
}
