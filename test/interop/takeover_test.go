package interop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The standby's payload is for its own domain, which the core checks against From.
func TestDeltaChatAppliesTheUpdateOfAStandby(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	added, err := p.alice.AddAddress(t.Context(), p.relays.Domain(2))
	require.NoError(t, err)
	if holder := p.alice.getStatus().OutboxRelay; holder != p.relays.Domain(2) {
		t.Fatalf("the holder is %s, expected %s", holder, p.relays.Domain(2))
	}
	p.relays.Stop(2) // Alice makes no further request.
	p.relays.Clock().Jump(14 * time.Minute)
	p.bob.waitForAddresses(p.aliceContactID, added.Addresses...)
	p.bob.sendText(p.chatID, "after the takeover")
	p.relays.Restart(2)
	p.alice.waitForTexts("after the takeover")
}
