package queue

import (
	"testing"
	"time"

	"example.org/vostok/internal/relay/envelope"
)

func TestWholeUpdateHasOnlyOneRecipient(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.modify(func() { f.replyCodes[alice], f.replyCodes[bob] = envelope.CodeSendWhole, envelope.CodeSendWhole })
		ticket := f.enqueue(envelope.Update, "text", alice, bob)
		time.Sleep(time.Minute)
		f.requireProgress(ticket, "")
		f.requireCopies("text", 1, alice, bob)
		f.modify(func() {
			if sequence := f.outcomes[formatDelivery("text", alice)][0].Sequence; sequence == f.outcomes[formatDelivery("text", bob)][0].Sequence {
				t.Errorf("both recipients got the message %d, expected one for each", sequence)
			}
		})
	})
}
