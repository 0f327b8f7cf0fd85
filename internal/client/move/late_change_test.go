package move_test

import (
	"context"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/simtest"
	"example.org/vostok/relay"
)

// checkForwarding fails t unless the relay old has former in the state draining, with targetCount targets.
func checkForwarding(t *testing.T, w *simtest.World, former address.Address, targetCount int) {
	t.Helper()
	info, err := w.GetServer("old").ManageAccount(context.WithoutCancel(t.Context()), relay.AccountRequest{Address: former.String(), Action: relay.AccountShow})
	if err != nil || info.State != "draining" || len(info.ForwardTo) != targetCount {
		t.Errorf("the account is %+v with error %v, expected a drain with %d targets", info, err, targetCount)
	}
}

func checkChangeState(t *testing.T, w *simtest.World, device string, expected client.ChangeState) {
	t.Helper()
	if status := getStatus(t, w, device); status.State != expected {
		t.Errorf("%s has the state %q with the problem %q, expected %q", device, status.State, status.Problem, expected)
	}
}

// moveAndCrash saves a move of alice.0 that no relay is told to drain, and returns the former address.
func moveAndCrash(t *testing.T, w *simtest.World) address.Address {
	former := getStatus(t, w, "alice.0").Addresses[0]
	runSteps(t, w, "crash alice.0 client.move.after-save for=1s")
	_ = w.Do("move alice.0 new stay=0s") // The crash fails it.
	time.Sleep(time.Minute)
	return former
}

func TestSiblingDrainsAnAddressWhoseRemovalIsOver31DaysOld(t *testing.T) {
	runScriptWithoutVerdict(t, twoDevices, func(w *simtest.World) {
		former := moveAndCrash(t, w)
		runSteps(t, w, "jump 32d", "sync alice.1 stay=0s")
		checkForwarding(t, w, former, 1)
	})
}

func TestLateChangeIsSavedUntilItsRelayAnswers(t *testing.T) {
	runScriptWithoutVerdict(t, offlineMover, func(w *simtest.World) {
		former := moveAndCrash(t, w)
		runSteps(t, w, "jump 32d", "kill old for=20m", "sync alice stay=0s")
		time.Sleep(15 * time.Minute)
		checkChangeState(t, w, "alice", client.ChangeStateSaved)
		time.Sleep(10 * time.Minute)
		runSteps(t, w, "sync alice stay=0s")
		checkForwarding(t, w, former, 1)
		checkChangeState(t, w, "alice", client.ChangeStateServed)
	})
}

// The summary of the release carries the confirmation to the account record.
func TestSiblingNeedsNoAnswerFromARelayThatHasConfirmedTheDrain(t *testing.T) {
	runScriptWithoutVerdict(t, twoDevices, func(w *simtest.World) {
		runSteps(t, w, "move alice.0 new")
		time.Sleep(2 * time.Hour)
		runSteps(t, w, "sync alice.0", "jump 40d", "destroy old")
		_ = w.Do("sync alice.1") // It may fail at the former relay.
		runSteps(t, w, "sync alice.1")
		checkChangeState(t, w, "alice.1", client.ChangeStateServed)
	})
}

func TestRelayThatHasLostAnEndedDrainGetsNoLaterList(t *testing.T) {
	runScriptWithoutVerdict(t, "settings no_record_relays\n"+offlineMover, func(w *simtest.World) {
		former := getStatus(t, w, "alice").Addresses[0]
		runSteps(t, w, "backup old", "move alice new now stay=0s")
		time.Sleep(time.Minute)
		runSteps(t, w, "jump 40d", "restore old")
		time.Sleep(time.Minute)
		runSteps(t, w, "move alice second stay=0s", "sync alice stay=0s")
		checkForwarding(t, w, former, 0)
	})
}

func TestBlockDuringALongOutageOfTheHolderStopsTheUpdate(t *testing.T) {
	runScriptWithoutVerdict(t, offlineMover, func(w *simtest.World) {
		runSteps(t, w, "kill far for=30m", "move alice new now stay=0s")
		time.Sleep(5 * time.Minute)
		runSteps(t, w, "sync alice stay=0s", "kill new for=20m", "block alice carol stay=0s")
		getStatus(t, w, "alice")
		_ = w.Do("sync alice stay=0s") // It fails at the holder.
		time.Sleep(40 * time.Minute)
		runSteps(t, w, "sync carol")
		requireContactDomain(t, w, "carol", "old")
	})
}

func TestSiblingLearnsLateThatTheDrainWasConfirmed(t *testing.T) {
	runScriptWithoutVerdict(t, twoDevices, func(w *simtest.World) {
		runSteps(t, w, "move alice.0 new stay=0s")
		time.Sleep(time.Minute)
		runSteps(t, w, "jump 40d", "destroy old")
		_ = w.Do("sync alice.1") // It may fail at the former relay.
		_ = w.Do("sync alice.0")
		time.Sleep(2 * time.Hour)
		runSteps(t, w, "sync alice.0") // It writes the summary of the release.
		runSteps(t, w, "sync alice.1")
		checkChangeState(t, w, "alice.1", client.ChangeStateServed)
	})
}

func TestKnownIssueSiblingMissesTheDrainOfAnOfflineMover(t *testing.T) {
	runScriptWithoutVerdict(t, twoDevices, func(w *simtest.World) {
		runSteps(t, w, "move alice.0 new stay=0s")
		time.Sleep(time.Minute)
		runSteps(t, w, "jump 40d", "destroy old")
		_ = w.Do("sync alice.1") // It may fail at the former relay.
		runSteps(t, w, "sync alice.1")
		state := getStatus(t, w, "alice.1").State
		knownissue.ExpectFailure(t, state != client.ChangeStateSaved, "alice.1 has the state %q after a finished drain", state)
	})
}
