package store

import "fmt"

// State is a named value that its owner encodes and decodes as a whole.
type State struct {
	// Format is the version of the encoding of Value.
	Format int
	Value  []byte
}

// GetState returns the value stored under name.
func (tx *Tx) GetState(name string) (state State, found bool, err error) {
	return getRow(tx, func(row rowScanner) (state State, err error) {
		err = row.Scan(&state.Format, &state.Value)
		return state, err
	}, "SELECT format, value FROM state WHERE name = ?", name)
}

// RequireState returns the value stored under name. It fails if there is none,
// or if its format is not the given one.
func (tx *Tx) RequireState(name string, format int) ([]byte, error) {
	state, found, err := tx.GetState(name)
	switch {
	case err != nil:
		return nil, err
	case !found:
		return nil, fmt.Errorf("%w in %s is damaged: state %q is missing", ErrDatabase, tx.store.directory, name)
	case state.Format != format:
		return nil, fmt.Errorf("state %q of the %w in %s has format %d, but this program supports %d",
			name, ErrDatabase, tx.store.directory, state.Format, format)
	}
	return state.Value, nil
}

// PutState stores state under name.
func (tx *Tx) PutState(name string, state State) error {
	_, err := tx.execute("INSERT OR REPLACE INTO state (name, format, value) VALUES (?, ?, coalesce(?, x''))",
		name, state.Format, state.Value)
	return err
}

// DeleteState removes the value stored under name, if there is one.
func (tx *Tx) DeleteState(name string) error {
	_, err := tx.execute("DELETE FROM state WHERE name = ?", name)
	return err
}
