package store

import (
	"errors"
	"testing"
)

func TestStatementAfterAFullDiskIsNotCommitted(t *testing.T) {
	s := createStore(t, t.TempDir())
	if _, err := s.connection.ExecContext(t.Context(), "PRAGMA max_page_count = 1"); err != nil {
		t.Fatal(err)
	}
	err := s.Update(t.Context(), func(tx *Tx) error {
		return errors.Join(tx.PutAttachmentData(1, 0, make([]byte, 15<<10)), tx.PutState("large", State{Value: make([]byte, 1<<20)}),
			tx.PutTimer(string(make([]byte, 1<<20)), Timer{}), tx.PutState("small", State{}))
	})
	if !errors.Is(err, ErrDatabase) {
		t.Fatalf("Update = %v, expected ErrDatabase", err)
	}
	err = s.Update(t.Context(), func(tx *Tx) error {
		_, found, err := tx.GetState("small")
		if found {
			t.Error("a statement of the failed transaction is committed")
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
