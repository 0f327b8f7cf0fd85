// Package jsonform gives every type of the client API one JSON form, for JSON-RPC and the event log.
//
// It is that of encoding/json for a type with tags. Adding tags to the others would change
// what existing Go programs marshal, so this package has these further rules:
//
//   - A field without a tag has its name in snake case.
//   - A time.Duration is a number of seconds, an error is its text, and an event has a "type".
//   - A nil slice or map is empty, and a nil pointer or interface is omitted.
//   - A field that only a Go program can fill, such as a callback, has no JSON form.
package jsonform

import (
	"cmp"
	"log/slog"
	"reflect"
	"regexp"
	"strings"
	"sync"

	"example.org/vostok/client/types"
)

// EventTypeField is the field of an event that has the name of its type in snake case.
const EventTypeField = "type"

// Field is a struct field that has a JSON form.
type Field struct {
	reflect.StructField
	JSONName string
	// IsOptional means that Encode omits an empty value.
	IsOptional bool
}

var (
	wordBoundary  = regexp.MustCompile(`([a-z0-9])([A-Z])|([A-Z])([A-Z][a-z]{2})`)
	fieldsByType  sync.Map
	goOnlyTargets = map[reflect.Type]bool{
		reflect.TypeFor[*types.Network](): true, reflect.TypeFor[*types.Clock](): true, reflect.TypeFor[*slog.Logger](): true,
	}
)

// ToSnakeCase converts a Go name, such as UIDValidity or messageIDs.
func ToSnakeCase(name string) string {
	return strings.ToLower(wordBoundary.ReplaceAllString(name, "$1${3}_$2$4"))
}

// ListFields returns the fields of a struct type that have a JSON form.
func ListFields(structType reflect.Type) []Field {
	if cached, found := fieldsByType.Load(structType); found {
		return cached.([]Field)
	}
	var fields []Field
	for _, field := range reflect.VisibleFields(structType) {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		kind := field.Type.Kind()
		if field.IsExported() && !field.Anonymous && name != "-" && kind != reflect.Func && !goOnlyTargets[field.Type] {
			isOptional := strings.Contains(options, "omit") || kind == reflect.Pointer || field.Type == reflect.TypeFor[error]()
			fields = append(fields, Field{field, cmp.Or(name, ToSnakeCase(field.Name)), isOptional})
		}
	}
	fieldsByType.Store(structType, fields)
	return fields
}
