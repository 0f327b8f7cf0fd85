package store

import (
	"errors"
	"testing"
)

func TestCopyOfUnverifiedMailIsKeptOnce(t *testing.T) {
	err := createStore(t, t.TempDir()).Update(t.Context(), func(tx *Tx) (err error) {
		for _, raw := range []string{"A: 1\r\n\r\n1", "A: 1\r\n\r\n2", "B: 2\r\nA: 1\r\n\r\n1"} {
			err = errors.Join(err, tx.PutUnverifiedMail(UnverifiedMail{KeyID: 1, Raw: []byte(raw)}))
		}
		count, _, countErr := getRow(tx, decodeColumn[int], "SELECT count(*) FROM unverified_mail")
		if count != 2 {
			t.Errorf("%d mails are kept, expected 2", count)
		}
		return errors.Join(err, countErr)
	})
	if err != nil {
		t.Fatal(err)
	}
}
