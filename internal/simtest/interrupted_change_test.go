package simtest

import (
	"context"
	"slices"
	"testing"

	"example.org/vostok/client"
)

// The checker would exempt a second set here as change_published_late. The device returns
// before the first version's deferral ends, so none is necessary.
func TestInterruptedChangeThatResumesInTimeCostsNoSecondSet(t *testing.T) {
	const text = `
relay old
relay new
relay other
relay spare
relay fifth
relay sixth
user alice old
user bob new
contacts alice bob
0s   crash alice client.move.after-publish count=2 for=23m11s
1m   add alice new
+48s remove alice old
`
	summary := RunText(t, text, Options{}).Summary
	if summary.FaultsFired["crash"] != 1 || len(summary.SecondSets) > 0 {
		t.Errorf("the faults are %v and the second sets %v, expected one crash and none", summary.FaultsFired, summary.SecondSets)
	}
}

func TestListIsRecordedAlthoughACrashHidesItsSave(t *testing.T) {
	const text = `
relay old
relay new
relay other
relay spare
user alice old
user bob other
contacts alice bob
0s crash alice client.move.after-publish count=1 for=1m
1s move alice new
`
	var proposedDomains []string
	saveCount := 0
	RunText(t, text, Options{OnEvent: func(_ string, event client.Event) {
		switch event := event.(type) {
		case client.ChangeProposed:
			proposedDomains = append(proposedDomains, event.Addresses[0].Domain())
		case client.ChangeSaved:
			saveCount++
		}
	}})
	if !slices.Equal(proposedDomains, []string{"new.test"}) || saveCount != 0 {
		t.Errorf("the proposals are %q, and %d changes were saved, expected one proposal of new.test and no save", proposedDomains, saveCount)
	}
}

// A locator can name the address from the first request on, and its record relay may be the only one with the account record.
func TestDeviceCompletesAChangeThatNoReachableRelayHas(t *testing.T) {
	const text = `
relay old
relay new
relay other
relay spare
user alice old
user bob other
contacts alice bob
0s crash alice client.locator.before-write count=1 for=1m
1s move alice new
`
	summary := RunText(t, text, Options{Inspect: func(w *World) {
		requireNoError(w.UseClient("bob", func(_ context.Context, bob *client.Client) error {
			alice, err := bob.GetContact(w.GetFingerprint("alice"))
			if err == nil && (len(alice.Addresses) != 1 || alice.Addresses[0].Domain() != "new.test") {
				t.Errorf("the contact has the addresses %v, expected one on new.test", alice.Addresses)
			}
			return err
		}))
	}}).Summary
	if summary.FaultsFired["crash"] != 1 {
		t.Errorf("the faults are %v, expected one crash", summary.FaultsFired)
	}
}
