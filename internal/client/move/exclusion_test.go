package move_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/simtest"
	"example.org/vostok/internal/simtest/schedule"
)

func TestSiblingSendsNoUpdateToABlockedContact(t *testing.T) {
	for name, steps := range map[string]string{
		"contact adds an address": "0s online alice.1\n4m add carol spare",
		"sibling adds an address": "4m sync alice.1\n5m add alice.1 spare",
	} {
		t.Run(name, func(t *testing.T) {
			schedule := twoDevices + "1m block alice.0 carol stay=0s\n2m move alice.0 new retire_locator\n" + steps
			simtest.RunText(t, schedule, simtest.Options{Script: func(w *simtest.World) {
				time.Sleep(40 * time.Minute)
				runSteps(t, w, "sync carol")
				requireContactDomain(t, w, "carol", "old")
			}})
		})
	}
}

func TestChangeIsSavedUntilTheHolderHasABlock(t *testing.T) {
	runStrictly(t, offlineMover, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "move alice new", "block alice carol stay=0s")
		for _, expected := range []client.ChangeState{client.ChangeStateSaved, client.ChangeStateQueued} {
			if status := getStatus(t, w, "alice"); status.State != expected {
				t.Errorf("the state is %q, expected %q", status.State, expected)
			}
			runSteps(t, w, "sync alice")
		}
	}})
}

func TestContactDeletedDuringTheHoldGetsNoUpdateUntilImportedAgain(t *testing.T) {
	simtest.RunText(t, offlineMover, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "move alice new")
		err := w.UseClient("alice", func(ctx context.Context, profile *client.Client) error {
			contact, err := profile.FindContact("carol")
			return errors.Join(err, profile.DeleteContact(contact.Fingerprint), profile.Sync(ctx))
		})
		if err != nil {
			t.Error(err)
		}
		time.Sleep(20 * time.Minute)
		runSteps(t, w, "sync carol")
		requireContactDomain(t, w, "carol", "old")
		runSteps(t, w, "import alice carol")
		time.Sleep(5 * time.Minute)
		runSteps(t, w, "sync carol")
		requireContactDomain(t, w, "carol", "new")
	}})
}

func TestUnblockBeforeTheFirstUploadTakesEffect(t *testing.T) {
	requireUpdateAt(t, offlineMover+"user dave second offline\ncontacts alice dave\nblocks alice dave\n"+
		"0s crash alice client.move.after-save for=1s\n1s move alice new stay=0s\n1m unblock alice dave stay=0s\n2m sync alice", 30*time.Minute)
}

// alice.1 never gets the mail that tells of the exclusion, because its relay dies first.
func TestExclusionSurvivesTheDeathOfTheRelay(t *testing.T) {
	for name, test := range map[string]struct {
		exclude        func(*client.Client, client.Fingerprint) error
		laterSteps     []string
		expectedDomain string
	}{
		"block":                {(*client.Client).Block, nil, "old"},
		"deletion":             {(*client.Client).DeleteContact, nil, "old"},
		"block that is lifted": {(*client.Client).Block, []string{"unblock alice.0 carol", "sync alice.0"}, "new"},
		"import on the first":  {(*client.Client).DeleteContact, []string{"import alice.0 carol", "sync alice.0"}, "new"},
	} {
		t.Run(name, func(t *testing.T) {
			// The checker does not know of calls through UseClient.
			unreachedContact := ""
			if test.expectedDomain == "old" {
				unreachedContact = "carol"
			}
			runScriptExemptingReach(t, twoDevices, unreachedContact, func(w *simtest.World) {
				err := w.UseClient("alice.0", func(ctx context.Context, profile *client.Client) error {
					contact, err := profile.FindContact("carol")
					return errors.Join(err, test.exclude(profile, contact.Fingerprint), profile.PublishContactChanges(ctx))
				})
				if err != nil {
					t.Error(err)
				}
				runSteps(t, w, test.laterSteps...)
				runSteps(t, w, "destroy alice.0", "destroy old", "move alice.1 new retire_locator")
				time.Sleep(30 * time.Minute)
				runSteps(t, w, "sync carol")
				requireContactDomain(t, w, "bob", "new")
				requireContactDomain(t, w, "carol", test.expectedDomain)
			})
		})
	}
}

func runScriptWithoutVerdict(t *testing.T, text string, script func(*simtest.World)) simtest.Result {
	parsed, err := schedule.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return simtest.Run(t, parsed, simtest.Options{Script: script})
}

// runScriptExemptingReach fails t for each violation, except that alice's update reaches
// unreachedContact late or never. If that is empty, nothing is exempt.
func runScriptExemptingReach(t *testing.T, text, unreachedContact string, script func(*simtest.World)) simtest.Result {
	t.Helper()
	result := runScriptWithoutVerdict(t, text, script)
	for _, violation := range result.Violations {
		if !strings.HasPrefix(violation, "reach: alice to "+unreachedContact+":") {
			t.Error(violation)
		}
	}
	return result
}

// The upload has carol's new address, which alice.1 learns only from the mail that waits.
func TestBlockOnAStaleSiblingCoversTheContactsNewAddress(t *testing.T) {
	runScriptExemptingReach(t, twoDevices, "carol", func(w *simtest.World) {
		runSteps(t, w, "move carol spare now")
		time.Sleep(5 * time.Minute)
		runSteps(t, w, "move alice.0 new retire_locator")
		err := w.UseClient("alice.1", func(ctx context.Context, profile *client.Client) error {
			contact, err := profile.FindContact("carol")
			return errors.Join(err, profile.Block(contact.Fingerprint), profile.PublishContactChanges(ctx))
		})
		if err != nil {
			t.Error(err)
		}
		time.Sleep(30 * time.Minute)
		runSteps(t, w, "sync carol")
		requireContactDomain(t, w, "bob", "new")
		requireContactDomain(t, w, "carol", "old")
	})
}

func TestQueuedMessageDoesNotGoToAContactWhomTheAccountRecordBlocks(t *testing.T) {
	for _, command := range []string{"sync alice.1", "online alice.1 for=20m"} {
		t.Run(command, func(t *testing.T) {
			runScriptExemptingReach(t, twoDevices, "", func(w *simtest.World) {
				runSteps(t, w, "block alice.0 carol stay=0s", "sync alice.0", "destroy old", "send alice.1 carol stay=0s", "move alice.0 new retire_locator stay=0s", "destroy alice.0")
				_ = w.Do(command) // The dead relay can fail it.
				time.Sleep(30 * time.Minute)
				runSteps(t, w, "sync carol")
				requireContactDomain(t, w, "carol", "old")
			})
		})
	}
}
