package rpc

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/client/eventlog"
	"example.org/vostok/internal/client/jsonform"
)

// interfaceVersion follows semantic versioning.
const interfaceVersion = "1.0.0"

// object is a part of the OpenRPC document.
type object = map[string]any

// schemaBuilder collects the JSON Schemas of named types.
type schemaBuilder struct {
	schemas object
	// isInput is true for the types of parameters, whose fields are all optional.
	isInput bool
	err     error
}

// describeInterface returns the OpenRPC document. It fails if a method has a type without a JSON form.
func describeInterface() (json.RawMessage, error) {
	builder := &schemaBuilder{schemas: object{}}
	var methods []object
	for _, name := range slices.Sorted(maps.Keys(getMethods())) {
		methods = append(methods, builder.describeMethod(getMethods()[name]))
	}
	errorObjects := object{}
	for _, kind := range errorKinds {
		errorObjects[kind.name] = object{"code": kind.code, "message": cmp.Or(kind.description, describeClientError(kind.name))}
	}
	document, err := json.Marshal(object{
		"openrpc":    "1.3.2",
		"info":       object{"title": "Vostok client", "version": interfaceVersion},
		"methods":    methods,
		"components": object{"schemas": builder.schemas, "errors": errorObjects},
	})
	return document, errors.Join(builder.err, err)
}

func (b *schemaBuilder) describeMethod(m *method) object {
	parameters := []object{}
	b.isInput = true
	for _, parameter := range m.parameters {
		parameters = append(parameters, object{"name": parameter.name, "required": !parameter.isOptional, "schema": b.describeType(parameter.goType)})
	}
	b.isInput = false
	result := object{"type": "null"}
	if m.resultType != nil {
		result = b.describeType(m.resultType)
	}
	return object{"name": m.name, "description": translateComment(m.comment), "params": parameters, "result": object{"name": "result", "schema": result}}
}

func (b *schemaBuilder) describeType(goType reflect.Type) object {
	switch goType {
	case reflect.TypeFor[json.RawMessage]():
		return object{}
	case reflect.TypeFor[[]byte]():
		return object{"type": "string", "contentEncoding": "base64"}
	case reflect.TypeFor[time.Time]():
		return object{"type": "string", "format": "date-time"}
	case reflect.TypeFor[time.Duration]():
		return object{"type": "number", "minimum": 0, "title": "seconds"}
	}
	name := goType.Name()
	if _, isDeclared := declarations[name]; !isDeclared {
		return b.defineType(goType)
	}
	if b.schemas[name] == nil {
		b.schemas[name] = addDescription(b.defineType(goType), name)
	}
	return object{"$ref": "#/components/schemas/" + name}
}

func (b *schemaBuilder) defineType(goType reflect.Type) object {
	if scalarType := jsonform.GetScalarType(goType); scalarType != "" {
		var values []object
		for _, constant := range declarations[goType.Name()].names {
			values = append(values, addDescription(object{"const": declarations[constant].value}, constant))
		}
		if len(values) > 0 {
			return object{"type": scalarType, "oneOf": values}
		}
		return object{"type": scalarType}
	}
	switch kind := goType.Kind(); {
	case kind == reflect.Pointer:
		return b.describeType(goType.Elem())
	case kind == reflect.Slice:
		return object{"type": "array", "items": b.describeType(goType.Elem())}
	case kind == reflect.Map && goType.Key().Kind() == reflect.String:
		return object{"type": "object", "additionalProperties": b.describeType(goType.Elem())}
	case kind == reflect.Struct:
		return b.defineStruct(goType)
	case goType == reflect.TypeFor[client.Event]():
		var events []object
		for _, eventType := range eventlog.EventTypes {
			events = append(events, b.describeType(eventType))
		}
		return object{"oneOf": events}
	}
	b.err = errors.Join(b.err, fmt.Errorf("type %s has no JSON form; replace its method in handlers", goType))
	return object{}
}

func (b *schemaBuilder) defineStruct(goType reflect.Type) object {
	properties, required := object{}, []string{}
	if goType.Implements(reflect.TypeFor[client.Event]()) {
		properties[jsonform.EventTypeField] = object{"const": jsonform.ToSnakeCase(goType.Name())}
		required = append(required, jsonform.EventTypeField)
	}
	for _, field := range jsonform.ListFields(goType) {
		properties[field.JSONName] = addDescription(b.describeType(field.Type), goType.Name()+"."+field.Name)
		if !field.IsOptional && !b.isInput {
			required = append(required, field.JSONName)
		}
	}
	return object{"type": "object", "properties": properties, "required": required}
}

func addDescription(schema object, goName string) object {
	if comment := declarations[goName].comment; comment != "" {
		schema["description"] = translateComment(comment)
	}
	return schema
}

// describeClientError returns the comment of the variable of package client that has the error name.
func describeClientError(name string) string {
	for goName, declared := range declarations {
		if suffix, isError := strings.CutPrefix(goName, "Err"); isError && jsonform.ToSnakeCase(suffix) == name {
			return translateComment(declared.comment)
		}
	}
	return ""
}

var (
	goNamePattern    = regexp.MustCompile(`\b(?:[A-Z]\w+\.)?[A-Za-z]\w+`)
	camelCasePattern = regexp.MustCompile(`^[A-Za-z][a-z]+[A-Z]`)
	properNames      = []string{"OpenPGP", "OpenRPC", "SubjectPublicKeyInfo"}
)

// translateComment replaces the Go names in comment with those of this interface.
func translateComment(comment string) string {
	comment = strings.NewReplacer("until ctx ends", "until it is cancelled", "ctx ends", "it is cancelled", "returns nil", "returns null", " is nil ", " is absent ").Replace(comment)
	return goNamePattern.ReplaceAllStringFunc(comment, func(word string) string {
		qualifier, name, isQualified := strings.Cut(word, ".")
		declared, isDeclared := declarations[word]
		_, isMethod := getMethods()[getMethodName(word)]
		switch {
		case isQualified && qualifier == "Client":
			return getMethodName(name)
		case isQualified:
			return qualifier + "." + jsonform.ToSnakeCase(name)
		case declared.value != "":
			return strconv.Quote(declared.value)
		case isDeclared && strings.HasPrefix(word, "Err"):
			return jsonform.ToSnakeCase(strings.TrimPrefix(word, "Err"))
		case !isDeclared && (isMethod || camelCasePattern.MatchString(word) && !slices.Contains(properNames, word)):
			return getMethodName(word)
		}
		return word
	})
}
