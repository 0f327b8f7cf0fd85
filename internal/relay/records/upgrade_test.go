package records_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/records"
	"example.org/vostok/internal/relay/store"
)

// Each line of the file has a release, and the key and the value of a row from the store of a relay that ran it.
func TestRowsOfEarlierReleasesKeepTheirRecords(t *testing.T) {
	text, err := os.ReadFile("testdata/earlier-rows.txt")
	if err != nil {
		t.Fatal(err)
	}
	database, err := store.Open("/store", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close() //nolint:errcheck // The store is in memory.
	service := records.New(records.Options{
		Domain: ownRelay, Store: database, Clock: clock.System(), ExpiryClock: clock.System(), Logger: slog.New(slog.DiscardHandler),
	})
	for line := range strings.Lines(string(text)) {
		var commit string
		var rowKey, value []byte
		if _, err := fmt.Sscanf(line, "%s %x %x", &commit, &rowKey, &value); err != nil {
			t.Fatal(err)
		}
		if err := database.Update(t.Context(), func(tx *store.Tx) error { tx.Set(rowKey, value); return nil }); err != nil {
			t.Fatal(err)
		}
		key := record.Key(rowKey[len(rowKey)-len(record.Key{}):])
		stored, err := service.Get(t.Context(), key)
		if err != nil || stored == nil || stored.Verify(key) != nil || !bytes.Contains(value, stored.Ciphertext) {
			t.Errorf("%s: Get = %v, %v; expected the record of the row with a valid signature", commit, stored, err)
		}
	}
}
