package relay

import (
	"slices"

	"example.org/vostok/internal/relay/store"
)

// copiedTables are copied to a minimal relay row by row, so none may refer to a blob.
// TestEveryTableIsCopiedRebuiltOrDropped has the name of each, and the fate of all others.
var copiedTables = []store.Table{
	store.TableAccount + 7,    // the identity key
	store.TableMailbox + 7,    // the counts of mail to old addresses
	store.TableQueue + 11,     // blocked domains
	store.TableQueue + 12,     // banned accounts
	store.TableFederation + 1, // marks, without which the drains of other relays forward all their mail again
	store.TableRelay + 12,     // the operator's pages
	store.TableShutdown + 2,   // the postmaster's key
	store.TableShutdown + 3,   // subscribers
	store.TableShutdown + 4,   // their index
	store.TableCertificate,    // the ACME account and its certificates
}

func (m *minimization) copyTables(reader store.Reader) error {
	for _, table := range copiedTables {
		prefix := store.NewKey(table)
		err := reader.Scan(prefix, prefix.End(), func(key, value []byte) (bool, error) {
			key, value = slices.Clone(key), slices.Clone(value)
			return true, m.addStep(len(key)+len(value), func(tx *store.Tx) error {
				tx.Set(key, value)
				return nil
			})
		})
		if err != nil {
			return err
		}
	}
	return m.commit()
}
