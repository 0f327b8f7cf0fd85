package mailbox_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
)

// Only a deletion clears the flag.
func TestKnownIssueMailboxStaysFullAfterItsQuotaIsRaised(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{ChatQuotaBytes: 10}, alice)
	f.Deliver(newChat("0123456789", alice))
	f.Deliver(newChat("deferred", alice))
	require.True(t, f.GetStatus(alice).IsFull)
	f.Mailboxes.SetQuotas(1<<30, f.Mailboxes.GetLimits().UpdateQuotaBytes)
	requireElements(t, f.Deliver(newChat("deferred", alice)), envelope.Delivered)
	knownissue.ExpectFailure(t, !f.GetStatus(alice).IsFull, "IsFull is true with 18 bytes of 1 GiB, expected false")
}
