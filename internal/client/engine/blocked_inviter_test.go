package engine

import (
	"testing"
	"time"
)

func TestKeyRequestIsNotRepeatedToABlockedInviter(t *testing.T) {
	_, alice, _, _ := startGroup(t)
	inviter := createTestDevice(t, alice.relays, 1)
	link, err := inviter.GetInviteLink("")
	requireNoError(t, err)
	_, err = alice.Join(t.Context(), link)
	requireNoError(t, err)
	alice.importDevice(inviter)
	requireNoError(t, alice.Block(inviter.Fingerprint()))

	alice.relays.Clock().Jump(time.Hour)
	_, err = alice.SubmitHandshakes(t.Context())
	requireNoError(t, err)
	alice.relays.WaitUntilSettled()
	a, err := inviter.Records.ReadAccount()
	requireNoError(t, err)
	if count := len(alice.relays.FetchMail(a.ListMailboxes()[0].Credentials)); count != 1 {
		t.Errorf("the inviter has %d mails, expected only the request from before the block", count)
	}
}
