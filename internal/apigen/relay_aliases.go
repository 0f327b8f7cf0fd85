package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/format"
	"path"
	"path/filepath"
	"slices"
)

// relayAliases are the structs of lower packages that the API of package relay contains.
var relayAliases = []struct{ name, directory, target, comment string }{
	{"AccountCounts", "internal/relay/drain", "AccountCounts", "is the result of Server.GetCensus."},
	{"Awareness", "internal/relay/shutdown", "Awareness", "says how many of the users who have not moved know of the shutdown."},
	{"BackupSummary", "internal/relay/backup", "Summary", "describes a backup."},
	{"ClusterStatus", "internal/relay/replica", "Status", "is the state of the nodes of a three-node relay."},
	{"ImportCounts", "internal/relay/importer", "Summary", "is embedded in ImportSummary."},
	{"ImportProblem", "internal/relay/importer", "Problem", "is an element of ImportCounts.Problems."},
	{"InvitationTerms", "internal/relay/admission", "Invitation", "is embedded in Invitation."},
	{"MailboxTotals", "internal/relay/mailbox", "Totals", "is embedded in RestoreSummary."},
	{"NodeMember", "internal/relay/replica", "Member", "is embedded in NodeStatus."},
	{"NodeReport", "internal/relay/replica", "Report", "is embedded in NodeStatus."},
	{"NodeStatus", "internal/relay/replica", "NodeStatus", "is an element of ClusterStatus.Nodes."},
	{"ShutdownNotice", "internal/api", "ShutdownNotice", "is the date on which a relay closes, with the relays that its users can move to.\n" +
		"The caller sets Date, SuggestedRelays and Message."},
}

// generateRelayAliases returns a file of package relay with relayAliases. As in package client, each
// comment contains the definition.
func generateRelayAliases(moduleDirectory string) ([]byte, error) {
	var imports, aliases bytes.Buffer
	for _, alias := range relayAliases {
		declarations, err := parseFiles(filepath.Join(moduleDirectory, alias.directory, "*.go"))
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(declarations, func(declared declaration) bool { return getTypeName(declared.node) == alias.target })
		if index < 0 {
			return nil, fmt.Errorf("%s has no type %s", alias.directory, alias.target)
		}
		fmt.Fprintf(&imports, "%q\n", "example.org/vostok/"+alias.directory)
		fmt.Fprintf(&aliases, "\n%s//\n%stype %s = %s.%s\n", prefixLines("// ", alias.name+" "+alias.comment),
			prefixLines("//\t", declarations[index].source), alias.name, path.Base(alias.directory), alias.target)
	}
	// format.Source sorts the imports and removes their duplicates.
	return format.Source(fmt.Appendf(nil, "%spackage relay\n\nimport (\n%s)\n%s", generatedHeader, &imports, &aliases))
}

// getTypeName returns "" unless node declares a type.
func getTypeName(node ast.Decl) string {
	if general, isGeneral := node.(*ast.GenDecl); isGeneral && len(general.Specs) > 0 {
		if spec, isType := general.Specs[0].(*ast.TypeSpec); isType {
			return spec.Name.Name
		}
	}
	return ""
}
