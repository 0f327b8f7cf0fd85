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

type damagedReader struct{ store.Reader }

func (damagedReader) GetBlob(store.BlobID) ([]byte, error) { return nil, store.ErrCorrupt }

func TestDamagedBodyBecomesANoticeUnlessItIsRepairedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		f.Deliver(newChat("text", alice))
		message := getMessage(f, 1)
		mailboxes := mailbox.New(mailbox.Dependencies{Store: f.Store, Accounts: f.Accounts, Clock: f.Clock, RepairTimeout: time.Minute})
		f.View(func(reader store.Reader) error {
			for range 2 { // The repair in between restarts the timeout.
				if _, err := mailboxes.ReadMessage(damagedReader{reader}, message); !errors.Is(err, store.ErrCorrupt) || errors.Is(err, mailbox.ErrDamaged) {
					t.Errorf("the first read returned %v, expected a temporary error", err)
				}
				time.Sleep(time.Minute)
				if raw, err := mailboxes.ReadMessage(damagedReader{reader}, message); err != nil || !strings.Contains(string(raw), "damaged a message from carol@other.test") {
					t.Errorf("a later read returned %q and %v, expected a notice", raw, err)
				}
				if _, err := mailboxes.ReadEnvelope(damagedReader{reader}, message); !errors.Is(err, mailbox.ErrDamaged) {
					t.Errorf("a drain's read returned %v, expected ErrDamaged", err)
				}
				if raw, err := mailboxes.ReadMessage(reader, message); err != nil || string(raw) != "text" {
					t.Errorf("a read after the repair returned %q and %v", raw, err)
				}
			}
			return nil
		})
	})
}
