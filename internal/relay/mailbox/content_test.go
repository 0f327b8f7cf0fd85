package mailbox_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

func getMessage(f *mailboxtest.Fixture, uid uint32) (message mailbox.Message) {
	f.View(func(reader store.Reader) (err error) {
		message, _, err = f.Mailboxes.GetMessage(reader, alice, uid)
		return err
	})
	return message
}

func TestLargeMessageIsStoredAndReadByItsHandle(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	content := bytes.Repeat([]byte("0123456789"), store.ChunkBytes/3)
	message := newChat("", alice, bob)
	body, err := f.Store.WriteBody(t.Context(), bytes.NewReader(content))
	requireElements(t, []error{err}, nil)
	message.Data, message.Body = nil, body
	f.Deliver(message)
	f.Acknowledge(bob, "phone", 1)
	opened, err := f.Mailboxes.OpenMessage(t.Context(), getMessage(f, 1))
	requireElements(t, []error{err}, nil)
	if read, err := io.ReadAll(opened); err != nil || !bytes.Equal(read, content) || f.GetStatus(alice).ChatBytes != body.Size {
		t.Fatalf("read %d bytes with error %v, expected %d", len(read), err, len(content))
	}
}

type damagedReader struct {
	store.Reader
	err error
}

func (r damagedReader) GetBlob(store.BlobID) ([]byte, error) { return nil, r.err }

func TestDamagedBodyBecomesANoticeOnlyIfNoNodeCanRepairIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		f.Deliver(newChat("text", alice))
		message, mailboxes := getMessage(f, 1), f.Mailboxes
		f.View(func(reader store.Reader) error {
			repairable, lost := damagedReader{reader, store.ErrCorrupt}, damagedReader{reader, store.ErrBlobLost}
			for range 2 {
				if _, err := mailboxes.ReadMessage(repairable, message); !errors.Is(err, store.ErrCorrupt) || errors.Is(err, mailbox.ErrDamaged) {
					t.Errorf("a read during the repair returned %v, expected a temporary error", err)
				}
				time.Sleep(time.Hour)
			}
			if raw, err := mailboxes.ReadMessage(lost, message); err != nil || !strings.Contains(string(raw), "damaged a message from carol@other.test") {
				t.Errorf("the read of a lost body returned %q and %v, expected a notice", raw, err)
			}
			if _, err := mailboxes.ReadEnvelope(lost, message); !errors.Is(err, mailbox.ErrDamaged) {
				t.Errorf("a drain's read returned %v, expected ErrDamaged", err)
			}
			if raw, err := mailboxes.ReadMessage(reader, message); err != nil || string(raw) != "text" {
				t.Errorf("a read after the repair returned %q and %v", raw, err)
			}
			return nil
		})
	})
}
