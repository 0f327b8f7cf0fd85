package intake_test

import (
	"fmt"
	"slices"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

type recordingQueue struct{ recipients []address.Address }

func (q *recordingQueue) Enqueue(_ *store.Tx, message envelope.Envelope, _ queue.Origin) error {
	q.recipients = append(q.recipients, message.Recipients...)
	return nil
}

// closingMailboxes store mail and defer it, as a closing relay does.
type closingMailboxes struct{ *mailbox.Service }

func (m closingMailboxes) Deliver(tx *store.Tx, message envelope.Envelope) ([]envelope.Result, error) {
	results, err := m.Service.Deliver(tx, message)
	return append([]envelope.Result{envelope.NewResult(450, "4.2.1 not fetched")}, results[1:]...), err
}

func TestOnlyTheAuthorOfANewlyStoredMessageIsNotified(t *testing.T) {
	checkNotifications(t, func(service *mailbox.Service) intake.Mailboxes { return service })
	checkNotifications(t, func(service *mailbox.Service) intake.Mailboxes { return closingMailboxes{service} })
}

func checkNotifications(t *testing.T, wrapMailboxes func(*mailbox.Service) intake.Mailboxes) {
	const author, bystander address.Address = "author@other.test", "bystander@other.test"
	const first, second, third address.Address = "first0000@relay.test", "second000@relay.test", "third0000@relay.test"
	f, outgoing := mailboxtest.New(t, mailbox.Limits{}, first, second, third), &recordingQueue{}
	for index, step := range [][2]address.Address{{author, first}, {author, first}, {bystander, second}, {author, third}} {
		shared, err := intake.PrepareSharedReply(t.Context(), f.Store, envelope.Envelope{
			From: step[0], Recipients: []address.Address{step[1], address.Address(fmt.Sprint("unknown", index, "@relay.test"))}, Class: envelope.Chat,
			SourceDomain: author.Domain(), DeduplicationKey: []byte("key"), Data: []byte("From: <" + author + ">\r\nMessage-ID: <1@localhost>\r\n\r\ntext"),
		})
		f.Update(func(tx *store.Tx) error {
			if err == nil {
				_, err = shared.Deliver(tx, wrapMailboxes(f.Mailboxes), outgoing, f.Clock.Now())
			}
			return err
		})
	}
	if expected := []address.Address{author, author}; !slices.Equal(outgoing.recipients, expected) {
		t.Errorf("the notifications went to %v, expected %v", outgoing.recipients, expected)
	}
}
