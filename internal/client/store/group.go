package store

import (
	"encoding/json"

	"example.org/vostok/internal/client/group"
)

func decodeGroup(row rowScanner) (*group.Group, error) {
	encoded, err := decodeColumn[[]byte](row)
	if err != nil {
		return nil, err
	}
	state := new(group.Group)
	return state, json.Unmarshal(encoded, state)
}

// GetGroup returns the group with the given ID.
func (tx *Tx) GetGroup(id string) (state *group.Group, found bool, err error) {
	return getRow(tx, decodeGroup, "SELECT state FROM groups WHERE id = ?", id)
}

// ListGroups returns all groups, in order of ID.
func (tx *Tx) ListGroups() ([]*group.Group, error) {
	return listRows(tx, decodeGroup, "SELECT state FROM groups ORDER BY id")
}

// PutGroup inserts or replaces a group.
func (tx *Tx) PutGroup(state *group.Group) error {
	encoded, err := json.Marshal(state)
	if err != nil {
		return err
	}
	_, err = tx.execute("INSERT OR REPLACE INTO groups (id, state) VALUES (?, ?)", state.ID, encoded)
	return err
}
