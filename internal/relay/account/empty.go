package account

import "example.org/vostok/internal/relay/store"

// IsTableEmpty reports whether the store has never had an account.
func IsTableEmpty(reader store.Reader) (bool, error) {
	isEmpty, table := true, store.NewKey(tableAccounts)
	err := reader.Scan(table, table.End(), func(_, _ []byte) (bool, error) {
		isEmpty = false
		return false, nil
	})
	return isEmpty, err
}
