package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/format"
	"go/token"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// entry has the fields of rpc.declaration.
type entry struct {
	comment string
	names   []string
	value   string
}

// generateDeclarations returns a file of package rpc with what reflection cannot read: comments, the
// names of parameters, and constants. A method or a field is listed as Type.Name.
func generateDeclarations(declarations []declaration) ([]byte, error) {
	entries := make(map[string]entry)
	for _, declared := range declarations {
		switch node := declared.node.(type) {
		case *ast.FuncDecl:
			addFunction(entries, node)
		case *ast.GenDecl:
			for _, spec := range node.Specs {
				addSpec(entries, node, spec)
			}
		}
	}
	output := bytes.NewBufferString(generatedHeader + "package rpc\n\nvar declarations = map[string]declaration{\n")
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		listed := entries[name]
		fmt.Fprintf(output, "%q: {\ncomment: %q,\n", name, strings.Join(strings.Fields(listed.comment), " "))
		if len(listed.names) > 0 {
			fmt.Fprintf(output, "names: %#v,\n", listed.names)
		}
		if listed.value != "" {
			fmt.Fprintf(output, "value: %q,\n", listed.value)
		}
		output.WriteString("},\n")
	}
	output.WriteString("}\n")
	return format.Source(output.Bytes())
}

func addFunction(entries map[string]entry, function *ast.FuncDecl) {
	name := function.Name.Name
	if !ast.IsExported(name) || name == "IsEvent" {
		return
	}
	if function.Recv != nil {
		name = getReceiverName(function) + "." + name
	} else {
		name = "client." + name
	}
	added := entry{comment: function.Doc.Text()}
	for _, field := range function.Type.Params.List {
		for _, parameter := range field.Names {
			added.names = append(added.names, parameter.Name)
		}
	}
	entries[name] = added
}

func getReceiverName(method *ast.FuncDecl) string {
	receiver := method.Recv.List[0].Type
	if pointer, isPointer := receiver.(*ast.StarExpr); isPointer {
		receiver = pointer.X
	}
	return fmt.Sprint(receiver)
}

func addSpec(entries map[string]entry, parent *ast.GenDecl, spec ast.Spec) {
	switch spec := spec.(type) {
	case *ast.TypeSpec:
		if !spec.Name.IsExported() {
			return
		}
		entries[spec.Name.Name] = entry{comment: parent.Doc.Text(), names: entries[spec.Name.Name].names}
		if structType, isStruct := spec.Type.(*ast.StructType); isStruct {
			for _, field := range structType.Fields.List {
				if field.Doc != nil && len(field.Names) > 0 {
					entries[spec.Name.Name+"."+field.Names[0].Name] = entry{comment: field.Doc.Text()}
				}
			}
		}
	case *ast.ValueSpec:
		if !spec.Names[0].IsExported() {
			return
		}
		added := entry{comment: spec.Doc.Text()}
		if !parent.Lparen.IsValid() {
			added.comment = parent.Doc.Text()
		}
		if literal, isLiteral := spec.Values[0].(*ast.BasicLit); isLiteral && literal.Kind == token.STRING && spec.Type != nil {
			added.value, _ = strconv.Unquote(literal.Value) // The parser has checked it.
			owner := entries[fmt.Sprint(spec.Type)]
			owner.names = append(owner.names, spec.Names[0].Name)
			entries[fmt.Sprint(spec.Type)] = owner
		}
		entries[spec.Names[0].Name] = added
	}
}

// generateEventTypes returns a file of package eventlog that lists the types with a method IsEvent.
func generateEventTypes(types []declaration) ([]byte, error) {
	output := bytes.NewBufferString(generatedHeader + "package eventlog\n\nimport (\n\"reflect\"\n\n\"example.org/vostok/client/types\"\n)\n\n" +
		"// EventTypes has every type that implements types.Event.\nvar EventTypes = []reflect.Type{\n")
	for _, declared := range types {
		if method, isFunction := declared.node.(*ast.FuncDecl); isFunction && method.Name.Name == "IsEvent" {
			fmt.Fprintf(output, "reflect.TypeFor[types.%s](),\n", getReceiverName(method))
		}
	}
	output.WriteString("}\n")
	return format.Source(output.Bytes())
}
