package move_test

import (
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/simtest"
)

// The move to spare is the first over 30 days after the hidden one, and second still holds the update for carol.
func TestHolderFromBeforeAKeyRotationSendsNothingAfterABlock(t *testing.T) {
	// A kill copies the disk file by file, so it must not meet the compactions that follow a jump. No timer is due at this offset.
	const expiryDuration = time.Minute + 7*time.Millisecond
	for name, test := range map[string]struct{ settings, fault string }{
		"holder answers":   {"", ""},
		"holder is down":   {"", "kill second for=20m"},
		"no record relays": {"settings no_record_relays\n", ""},
	} {
		t.Run(name, func(t *testing.T) {
			runScriptExemptingReach(t, test.settings+offlineMover, "carol", func(w *simtest.World) {
				runSteps(t, w, "move alice new now retire_locator")
				time.Sleep(10 * time.Minute)
				runSteps(t, w, "sync carol", "jump 26d")
				time.Sleep(expiryDuration)
				runSteps(t, w, "kill far for=45m", "move alice second now")
				time.Sleep(10 * time.Minute)
				runSteps(t, w, "jump 5d")
				if time.Sleep(expiryDuration); test.fault != "" {
					runSteps(t, w, test.fault)
				}
				runSteps(t, w, "move alice spare now", "block alice carol", "sync alice")
				if state := getStatus(t, w, "alice").State; state == client.ChangeStateSaved {
					t.Errorf("the state is %s, expected a later one", state)
				}
				time.Sleep(90 * time.Minute)
				runSteps(t, w, "sync carol")
				requireContactDomain(t, w, "carol", "new")
			})
		})
	}
}

func TestContactWhoRestoresABackupAfterAHiddenMoveGetsTheListByWriting(t *testing.T) {
	runScriptWithoutVerdict(t, offlineMover, func(w *simtest.World) {
		runSteps(t, w, "backup carol", "move alice new now retire_locator")
		time.Sleep(10 * time.Minute)
		runSteps(t, w, "sync carol")
		time.Sleep(time.Hour)
		runSteps(t, w, "restore carol")
		time.Sleep(time.Minute)
		runSteps(t, w, "sync carol")
		requireContactDomain(t, w, "carol", "old")
		runSteps(t, w, "send carol alice")
		time.Sleep(time.Minute)
		runSteps(t, w, "sync alice")
		time.Sleep(10 * time.Minute)
		runSteps(t, w, "sync carol")
		requireContactDomain(t, w, "carol", "new")
	})
}
