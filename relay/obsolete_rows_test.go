package relay_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/relay/relaytest"
)

// Release 8252bf8 wrote the store.
func TestUpgradeDeletesTheRowsOfProgressReports(t *testing.T) {
	t.Parallel()
	prefixes := map[string]store.Key{
		"receipts":            store.NewKey(store.TableQueue + 6),
		"local delivery time": store.NewKey(store.TableQueue + 14),
		"gaps":                store.NewKey(store.TableMailbox + 15).AppendByte(1),
		"unconfirmed drains":  store.NewKey(store.TableDrain + 5),
	}
	requireRows := func(database *store.Store, areExpected bool) {
		t.Helper()
		for name, prefix := range prefixes {
			hasRows := false
			require.NoError(t, database.View(t.Context(), func(reader store.Reader) error {
				return reader.Scan(prefix, prefix.End(), func(_, _ []byte) (bool, error) { hasRows = true; return false, nil })
			}))
			if hasRows != areExpected {
				t.Errorf("the store has rows of %s: %t, expected %t", name, hasRows, areExpected)
			}
		}
	}
	relays := relaytest.Start(t, 1, relaytest.Options{})
	installStoreAt(t, relays, 0, "testdata/drains-format4.zip")
	database, err := store.Open(filepath.Join(relays.Config(0).Directory, "store"), store.Options{})
	require.NoError(t, err)
	requireRows(database, true)
	require.NoError(t, database.Close())
	relays.Restart(0)
	requireRows(relays.Server(0).GetStore(), false)
}
