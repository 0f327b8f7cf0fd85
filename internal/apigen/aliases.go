package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/format"
	"go/token"
	"strings"
)

// generateAliases returns a file of package client with an alias for each type and constant of package types.
// The comment of a struct's alias contains its definition, because go doc does not follow aliases.
func generateAliases(types []declaration) ([]byte, error) {
	output := bytes.NewBufferString(generatedHeader + "package client\n\nimport \"example.org/vostok/client/types\"\n")
	for _, declared := range types {
		node, isGeneral := declared.node.(*ast.GenDecl)
		if !isGeneral || node.Tok == token.IMPORT {
			continue
		}
		output.WriteString("\n" + prefixLines("// ", node.Doc.Text()))
		switch spec := node.Specs[0].(type) {
		case *ast.TypeSpec:
			if _, isStruct := spec.Type.(*ast.StructType); isStruct {
				output.WriteString("//\n" + prefixLines("//\t", declared.source))
			}
			fmt.Fprintf(output, "type %s = types.%[1]s\n", spec.Name)
		case *ast.ValueSpec:
			fmt.Fprintf(output, "%s (\n", node.Tok)
			for _, spec := range node.Specs {
				value := spec.(*ast.ValueSpec)
				fmt.Fprintf(output, "%s%s = types.%[2]s\n", prefixLines("// ", value.Doc.Text()), value.Names[0])
			}
			output.WriteString(")\n")
		}
	}
	return format.Source(output.Bytes())
}

func prefixLines(prefix, text string) string {
	var output strings.Builder
	for line := range strings.Lines(text) {
		output.WriteString(prefix + strings.TrimSuffix(line, "\n") + "\n")
	}
	return output.String()
}
