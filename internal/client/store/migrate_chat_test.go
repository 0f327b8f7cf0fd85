package store

import (
	"slices"
	"testing"
)

func TestReleasedProfileKeepsItsOrderAndFindsItsSigners(t *testing.T) {
	mustUpdate(t, openReleasedProfile(t), func(tx *Tx) error {
		var orders [2][]int64
		for index := range orders {
			err := tx.ScanMessages(MessageFilter{SenderOrder: index == 1}, func(message Message) error {
				orders[index] = append(orders[index], message.ID)
				return nil
			})
			if err != nil {
				return err
			}
		}
		if len(orders[0]) == 0 || !slices.Equal(orders[0], orders[1]) {
			t.Errorf("the senders' order is %v, expected %v", orders[1], orders[0])
		}
		certificates, err := listRows(tx, decodeCertificate, "SELECT certificate FROM contacts")
		for _, certificate := range certificates {
			signers, err := tx.ListSigners(certificate.PrimaryKey().KeyId)
			_, isAwaited, awaitedErr := tx.TakeAwaitedKey(certificate.Fingerprint())
			if err != nil || awaitedErr != nil || len(signers) != 1 || isAwaited {
				t.Errorf("%s has %d signers and isAwaited = %t; errors %v, %v", certificate.Fingerprint(), len(signers), isAwaited, err, awaitedErr)
			}
		}
		return err
	})
}
