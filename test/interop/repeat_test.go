package interop

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// countOpenAfterOutage stops the relay with relayIndex, and returns the number of contacts to whom the user would send something again.
func (u vostokUser) countOpenAfterOutage(relayIndex int) int {
	u.relays.Stop(relayIndex)
	u.relays.Clock().Jump(2 * time.Minute) // The user's relay then probes the other.
	require.NoError(u.t, u.Sync(u.t.Context()))
	status, err := u.GetStatus(u.t.Context())
	require.NoError(u.t, err)
	return len(status.Pending)
}

func TestChatThatDeltaChatHasReadIsNotSentAgainAfterItsRelayDies(t *testing.T) {
	t.Parallel()
	for name, isRead := range map[string]bool{"read": true, "unread": false} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.alice.sendText(p.bobFingerprint, "text")
			p.bob.waitForTexts(p.chatID, "text")
			expectedCount := 1
			if isRead {
				addresses, err := p.alice.ListAddresses()
				require.NoError(t, err)
				p.bob.markAllSeen(p.chatID)
				p.relays.WaitUntil("the read receipt has arrived", func() bool {
					account, err := p.relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountShow, Address: addresses[0].String()})
					return err == nil && account.Messages > 0
				})
				expectedCount = 0
			}
			require.NoError(t, p.alice.Sync(t.Context()))
			require.Empty(t, p.alice.listTexts())
			require.Equal(t, expectedCount, p.alice.countOpenAfterOutage(1))
		})
	}
}

func TestJoinRequestThatDeltaChatHasAnsweredIsNotSentAgain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	bob, alice := newDeltaChatUser(t, relays, 1, "Bob"), newVostokUser(t, relays, 0, "Alice")
	var chatID int
	var link string
	bob.callMethod(&chatID, "create_group_chat", "Choir", false)
	bob.callMethod(&link, "get_chat_securejoin_qr_code", chatID)
	invitation, err := alice.Join(t.Context(), link)
	require.NoError(t, err)
	alice.waitForMessages("Delta Chat has added the member", func([]client.Message) bool {
		group, _ := alice.GetGroup(invitation.Group)
		return slices.Contains(group.Members, alice.Fingerprint())
	})
	require.Zero(t, alice.countOpenAfterOutage(1))
}
