package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
)

func TestRestoredProfileAssignsNoUsedMessageID(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	alice.sendText(bob, "first", types.MessageStateSubmitted)
	syncInTurn(bob)
	backup := bob.writeBackup()
	alice.sendText(bob, "second", types.MessageStateSubmitted)
	syncInTurn(bob)
	lastID := bob.findMessageID("second")
	bob = bob.restoreFrom(backup, false)
	alice.sendText(bob, "third", types.MessageStateSubmitted)
	syncInTurn(bob)
	require.Greater(t, bob.findMessageID("third"), lastID)
	require.LessOrEqual(t, bob.findMessageID("first"), lastID) // The search covers both sides of the gap.
}

func TestRestoredDeviceLearnsATimerWhoseNoticeIsDeleted(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	backup := bob.writeBackup()
	require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
	syncInTurn(bob)
	bob.deleteFirstMessage()
	bob.importDevice(alice)
	phone := bob.restoreFrom(backup, true)
	phone.importDevice(alice)
	runComparison(phone, bob)
	timer, err := phone.GetTimer(types.Chat{Contact: alice.Fingerprint()})
	require.NoError(t, err)
	require.Equal(t, time.Hour, timer)
}

func TestMessageStoredUnderAFastClockExpiresAfterItsCorrection(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	syncInTurn(bob.openWithClockOffset(30*24*time.Hour), bob)
	bob.expectTexts("1", hourTimerText)
	relays.Clock().Jump(61 * time.Minute)
	bob.expectTexts(hourTimerText)
}
