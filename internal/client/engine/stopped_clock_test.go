package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/clock"
)

// openWithUptime is openWithClockOffset on a system whose uptime stands at uptime.
func (d *testDevice) openWithUptime(offset time.Duration, uptime clock.Uptime) *testDevice {
	other := &testDevice{t: d.t, relays: d.relays, directory: d.directory}
	options := other.buildOptions()
	options.Clock = clock.New(clock.Settings{Offset: offset, ReadUptime: func() clock.Uptime { return uptime }})
	return other.adoptClient(Open(d.directory, options))
}

// queueAndAdvanceClock queues "1" under a 1-hour timer at the start of the boot "a". The sender next
// syncs at uptime, when its clock and the relays' read 2 hours later.
func queueAndAdvanceClock(t *testing.T, uptime clock.Uptime) (alice, bob *testDevice) {
	relays, alice, bob := startChat(t, 2)
	require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
	syncInTurn(alice, bob)
	_, err := alice.openWithUptime(0, clock.Uptime{BootID: "a"}).QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "1"})
	require.NoError(t, err)
	relays.Clock().Jump(2 * time.Hour)
	alice = alice.openWithUptime(2*time.Hour, uptime)
	syncInTurn(alice, bob)
	return alice, bob
}

func TestCorrectionOfAStoppedClockExpiresNoUnsentMessage(t *testing.T) {
	alice, bob := queueAndAdvanceClock(t, clock.Uptime{BootID: "a", Elapsed: 40 * time.Minute})
	alice.expectTexts("1", hourTimerText)
	bob.expectTexts("1", hourTimerText)
	alice.Clock.Jump(20 * time.Minute)
	alice.expectTexts(hourTimerText)
}

func TestUnsentMessageExpiresWhenItsTimeHasPassed(t *testing.T) {
	alice, bob := queueAndAdvanceClock(t, clock.Uptime{BootID: "a", Elapsed: 2 * time.Hour})
	alice.expectTexts(hourTimerText)
	bob.expectTexts(hourTimerText)
}

// The device gets the same input if it was off for 2 hours after the message, which must then not be sent.
func TestStoppedClockAndRebootKeepAnUnsentMessageAsFailed(t *testing.T) {
	alice, bob := queueAndAdvanceClock(t, clock.Uptime{BootID: "b"})
	syncInTurn(alice, bob)
	bob.expectTexts(hourTimerText)
	alice.expectTexts("1", hourTimerText)
	alice.expectStates(types.MessageStateSubmitted, types.MessageStateFailed)
	alice.Clock.Jump(time.Hour)
	alice.relays.Clock().Jump(time.Hour)
	syncDevices(alice)
	require.False(t, alice.hasRowWithText(bob.Fingerprint().String(), "1"))
}
