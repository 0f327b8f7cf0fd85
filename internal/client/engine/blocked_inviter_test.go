package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeyRequestIsNotRepeatedToABlockedInviter(t *testing.T) {
	_, alice, _, _ := startGroup(t)
	inviter := createTestDevice(t, alice.relays, 1)
	link, err := inviter.GetInviteLink("")
	require.NoError(t, err)
	_, err = alice.Join(t.Context(), link)
	require.NoError(t, err)
	alice.importDevice(inviter)
	require.NoError(t, alice.Block(inviter.Fingerprint()))

	alice.relays.Clock().Jump(time.Hour)
	_, err = alice.SubmitHandshakes(t.Context())
	require.NoError(t, err)
	alice.relays.WaitUntilSettled()
	a, err := inviter.Records.ReadAccount()
	require.NoError(t, err)
	if count := len(alice.relays.FetchMail(a.ListMailboxes()[0].Credentials)); count != 1 {
		t.Errorf("the inviter has %d mails, expected only the request from before the block", count)
	}
}
