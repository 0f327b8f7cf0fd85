package admission

import (
	"errors"
	"slices"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
)

const (
	signUpModeCopyName  = "sign-up mode"
	invitationsCopyName = "invitations"
	copyVersion         = 1
)

// KeepCopies puts each later sign-up mode and set of invitations in copies. Call it before the first transaction.
func (g *Gate) KeepCopies(copies *witness.Copies) {
	g.copies = copies
	copies.RegisterSetting(signUpModeCopyName, func(tx *store.Tx, value []byte) error {
		row := store.NewDecoder(value, copyVersion)
		tx.SetUint(store.NewKey(tableSignUpMode), row.ReadUint())
		return row.Finish()
	})
	copies.RegisterSet(invitationsCopyName, witness.Set{Encode: encodeInvitationsCopy, Apply: applyInvitationsCopy})
}

func (g *Gate) saveSignUpMode(tx *store.Tx, modeIndex uint64) error {
	tx.SetUint(store.NewKey(tableSignUpMode), modeIndex)
	return g.copies.Put(tx, signUpModeCopyName, store.NewEncoder(copyVersion).PutUint(modeIndex).Bytes())
}

// encodeInvitationsCopy returns the table's keys and rows.
func encodeInvitationsCopy(reader store.Reader) ([]byte, error) {
	table, rows, rowCount := store.NewKey(tableInvitations), store.NewEncoder(copyVersion), uint64(0)
	err := reader.Scan(table, table.End(), func(key, value []byte) (bool, error) {
		rows.PutBytes(key[len(table):]).PutBytes(value)
		rowCount++
		return true, nil
	})
	return store.NewEncoder(copyVersion).PutUint(rowCount).PutBytes(rows.Bytes()).Bytes(), err
}

func applyInvitationsCopy(tx *store.Tx, value []byte, changedKeys []string) error {
	table, fields := store.NewKey(tableInvitations), store.NewDecoder(value, copyVersion)
	err := tx.Scan(table, table.End(), func(key, _ []byte) (bool, error) {
		if !slices.Contains(changedKeys, string(key)) {
			tx.Delete(slices.Clone(key))
		}
		return true, nil
	})
	rowCount, rows := fields.ReadUint(), store.NewDecoder(fields.ReadBytes(), copyVersion)
	for range rowCount {
		if key, row := slices.Concat(table, rows.ReadBytes()), rows.ReadBytes(); !slices.Contains(changedKeys, string(key)) {
			tx.Set(key, row)
		}
	}
	return errors.Join(err, fields.Finish(), rows.Finish())
}
