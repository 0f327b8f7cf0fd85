package importer_test

import (
	"testing"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

func TestMailWithAnUnparsableAuthorCountsAsUnfetched(t *testing.T) {
	f := newFixture(t)
	writeFiles(t, f.directory, alice, fileSet{"password": passwordHash, "new/a": "From: <john.doe.@stock.test>\r\nMessage-ID: <id@localhost>\r\n\r\ntext\r\n"})
	f.runImport()
	f.View(func(reader store.Reader) error {
		summary, err := f.Mailboxes.Summarize(reader, account.Account{Address: alice}, 0)
		if summary.UnfetchedCount != 1 {
			t.Errorf("the summary is %+v, expected 1 unfetched message", summary)
		}
		return err
	})
}
