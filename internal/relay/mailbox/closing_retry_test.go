package mailbox_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

// The client disconnects after a FETCH without PEEK, so no command confirms the flag.
func TestClosingRelayConfirmsARetryOnTheSeenFlagOfAFetch(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	f.Mailboxes = mailbox.New(mailbox.Dependencies{
		Store: f.Store, Accounts: f.Accounts, Clock: f.Clock, ExpiryClock: f.Clock,
		GetClosingDate: func(store.Reader) (time.Time, error) { return f.Clock.Now().Add(-time.Hour), nil },
	})
	require.NoError(t, f.Mailboxes.Load(t.Context()))
	message := newChat("text", alice)
	message.DeduplicationKey = []byte("key")
	for range 2 {
		requireElements(t, f.Deliver(message), envelope.Deferred)
	}
	f.Update(func(tx *store.Tx) error {
		return f.Mailboxes.SetSeenBeforeFetch(tx, alice, []uint32{1}, func(uint32, mailbox.Flags) {})
	})
	requireElements(t, f.Deliver(message), envelope.Delivered)
	requireElements(t, f.ReadMessages(alice), "text")
}
