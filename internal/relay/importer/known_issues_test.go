package importer_test

import (
	"testing"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/importer"
)

func TestKnownIssueImportOmitsOtherFolders(t *testing.T) {
	f := newFixture(t)
	writeFiles(t, f.directory, alice, fileSet{"password": passwordHash, "new/a": "a", ".Archive/cur/b:2,S": "b"})
	summary, err := importer.Run(t.Context(), f.getOptions())
	requireNoError(t, err)
	knownissue.ExpectFailure(t, summary.Messages == 2, "%d of 2 messages were imported: %v", summary.Messages, summary.Problems)
}
