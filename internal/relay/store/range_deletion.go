package store

import "slices"

// NewRangeDeletion returns a migration to format that deletes the rows in [lower, upper).
func NewRangeDeletion(format byte, name string, lower, upper Key) Migration {
	const maxStepRows = 1024
	return Migration{Format: format, Name: name, Step: func(tx *Tx, cursor []byte) (next []byte, err error) {
		if len(cursor) == 0 {
			cursor = lower
		}
		rowCount := 0
		err = tx.Scan(cursor, upper, func(key, _ []byte) (bool, error) {
			if rowCount++; rowCount > maxStepRows {
				next = slices.Clone(key)
			} else {
				tx.Delete(key)
			}
			return next == nil, nil
		})
		return next, err
	}}
}
