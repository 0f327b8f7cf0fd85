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
	copies.RegisterSetting(invitationsCopyName, applyInvitationsCopy)
}

func (g *Gate) saveSignUpMode(tx *store.Tx, modeIndex uint64) error {
	tx.SetUint(store.NewKey(tableSignUpMode), modeIndex)
	return g.copies.Put(tx, signUpModeCopyName, store.NewEncoder(copyVersion).PutUint(modeIndex).Bytes())
}

// putInvitationsCopy follows a change of an invitation. The copy has the table's keys and rows.
func (g *Gate) putInvitationsCopy(tx *store.Tx) error {
	table, rows, rowCount := store.NewKey(tableInvitations), store.NewEncoder(copyVersion), uint64(0)
	err := tx.Scan(table, table.End(), func(key, value []byte) (bool, error) {
		rows.PutBytes(key[len(table):]).PutBytes(value)
		rowCount++
		return true, nil
	})
	return errors.Join(err, g.copies.Put(tx, invitationsCopyName, store.NewEncoder(copyVersion).PutUint(rowCount).PutBytes(rows.Bytes()).Bytes()))
}

func applyInvitationsCopy(tx *store.Tx, value []byte) error {
	table, fields := store.NewKey(tableInvitations), store.NewDecoder(value, copyVersion)
	err := tx.Scan(table, table.End(), func(key, _ []byte) (bool, error) {
		tx.Delete(slices.Clone(key))
		return true, nil
	})
	rowCount, rows := fields.ReadUint(), store.NewDecoder(fields.ReadBytes(), copyVersion)
	for range rowCount {
		tx.Set(slices.Concat(table, rows.ReadBytes()), rows.ReadBytes())
	}
	return errors.Join(err, fields.Finish(), rows.Finish())
}
