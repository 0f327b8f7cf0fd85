package mailbox_test

import (
	"errors"
	"testing"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

// collectedReader is a state whose blobs have been deleted, and their files removed.
type collectedReader struct{ store.Reader }

func (collectedReader) GetBlobRange(store.BlobID, int64, int64) ([]byte, error) {
	return nil, store.ErrBlobNotFound
}

func TestReaderOfAnEarlierStateFollowsARewrittenPack(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	update := newChat("payload", alice, bob)
	update.Class, update.KeyPackets = envelope.Update, [][]byte{[]byte("for alice"), []byte("for bob")}
	f.Deliver(update)
	expected := f.ReadMessages(bob)
	f.View(func(earlier store.Reader) error {
		deleted, _, deletedErr := f.Mailboxes.GetMessage(earlier, alice, 1)
		kept, _, keptErr := f.Mailboxes.GetMessage(earlier, bob, 1)
		f.Acknowledge(alice, "phone", 1)
		if err := errors.Join(deletedErr, keptErr, f.Mailboxes.CollectPacks(t.Context())); err != nil {
			return err
		}
		if _, err := f.Mailboxes.ReadMessage(collectedReader{earlier}, deleted); !errors.Is(err, store.ErrBlobNotFound) {
			t.Errorf("reading the deleted slice returned %v, expected %v", err, store.ErrBlobNotFound)
		}
		actual, err := f.Mailboxes.ReadMessage(collectedReader{earlier}, kept)
		requireElements(t, []string{string(actual)}, expected...)
		return err
	})
}
