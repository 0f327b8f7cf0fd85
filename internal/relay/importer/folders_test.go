package importer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/importer"
)

func TestImportMergesFoldersAndReportsDiscardedMail(t *testing.T) {
	f := newFixture(t)
	writeFiles(t, f.directory, alice, fileSet{
		"password": passwordHash, "new/a": "inbox", ".Archive/cur/a:2,S": "archived", ".Archive.2025/cur/a:2,S": "nested", ".Sent/cur/b:2,S": "sent",
		".Trash/cur/c:2,S": "deleted", ".Trash.Old/cur/d:2,S": "deleted", ".Junk/new/e": "junk", ".Drafts/cur/f:2,D": "draft",
		".Spam/new/g": "junk", ".INBOX.Trash/cur/h:2,S": "deleted", ".Deleted Messages/cur/i:2,S": "deleted", ".INBOX.DeltaChat/new/j": "chat",
	})
	for _, expectedCount := range []int{5, 0} {
		summary, err := importer.Run(t.Context(), f.getOptions())
		require.NoError(t, err)
		if summary.Messages != expectedCount || summary.DeletedMessages != 0 || len(summary.Problems) != 1 ||
			!strings.Contains(summary.Problems[0].Cause, `["Deleted Messages" "Drafts" "INBOX.Trash" "Junk" "Spam" "Trash" "Trash.Old"]`) {
			t.Errorf("the summary is %+v, expected %d new messages and one problem that names 7 folders", summary, expectedCount)
		}
	}
}
