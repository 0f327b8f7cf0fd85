package move_test

import (
	"context"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/simtest"
)

// requireUpdateAt runs schedule, and fails t unless dave has alice's address on new at deadline.
func requireUpdateAt(t *testing.T, schedule string, deadline time.Duration) {
	t.Helper()
	simtest.RunText(t, schedule, simtest.Options{Script: func(w *simtest.World) {
		time.Sleep(deadline)
		runSteps(t, w, "sync dave")
		requireContactDomain(t, w, "dave", "new")
	}})
}

func TestUpdateThatNoHolderMonitorsIsSentAgain(t *testing.T) {
	const (
		onHolder  = onlineMover + "user dave new offline\ncontacts alice dave\n0s add alice new\n"
		onStandby = onlineMover + "user dave old offline\ncontacts alice dave\n0s add alice new\n11m kill new for=5m\n"
		elsewhere = onlineMover + "user dave second offline\ncontacts alice dave\n0s add alice new\n"
	)
	for name, schedule := range map[string]string{
		"holder is restored with a contact pending": onHolder + "5m backup new\n11m kill far for=25m\n20m restore new",
		"holder is restored twice":                  onHolder + "5m backup new\n20m restore new\n50m restore new",
		"holder is restored after a late contact": onlineMover + "user dave new offline\nknows dave alice\n0s add alice new\n" +
			"15m backup new\n20m import alice dave\n30m restore new",
		"standby is restored":                      onStandby + "12m backup old\n20m restore old",
		"standby dies":                             onStandby + "20m destroy old\n21m move dave spare stay=0s",
		"holder dies, then the contact's relay":    elsewhere + "20m destroy new\n25m destroy second\n26m move dave spare stay=0s",
		"holder dies, contact's relay is restored": elsewhere + "5m backup second\n20m destroy new\n30m restore second",
		"holder crashes, contact's relay is restored": elsewhere + "5m backup second\n6m crash new relay.outbox.before-report for=5m\n" +
			"14m restore second",
	} {
		t.Run(name, func(t *testing.T) { requireUpdateAt(t, schedule, 80*time.Minute) })
	}
}

func TestDeathOfAHolderIsNoticed(t *testing.T) {
	t.Run("no relay reaches two record relays", func(t *testing.T) {
		requireUpdateAt(t, "relay old\nrelay new\nuser alice old\nuser dave new offline\ncontacts alice dave\n"+
			"0s add alice new\n20m destroy new\n21m move dave old stay=0s", time.Hour)
	})
	t.Run("observer restarts between two syncs", func(t *testing.T) {
		requireUpdateAt(t, withStandby+"user dave new offline\ncontacts alice dave\n20m destroy new\n21m move dave spare stay=0s\n"+
			"40m kill old for=1s\n41m sync alice\n60m kill old for=1s\n61m sync alice", 70*time.Minute)
	})
}

func TestDeliveriesOfADrainingHolderArePolled(t *testing.T) {
	requireUpdateAt(t, onlineMover+"user dave second offline\ncontacts alice dave\n0s no_outbound new for=20m\n1s move alice new\n"+
		"150m destroy second\n151m move dave spare now stay=0s", 185*time.Minute)
}

func TestStandbyThatWasDownGetsTheUploadDuringTheHold(t *testing.T) {
	requireUpdateAt(t, offlineMover+"user dave second offline\ncontacts alice dave\n0s kill old for=1m\n1s add alice new stay=8m\n10m destroy new", 30*time.Minute)
}

func TestContactWhoMovesDuringTheHoldIsUploadedAtTheNewAddress(t *testing.T) {
	requireUpdateAt(t, offlineMover+"user dave second offline\ncontacts alice dave\n0s move alice new\n1m move dave spare now\n3m sync alice\n5m destroy second", 30*time.Minute)
}

func TestChangeIsSavedWhileARedirectNeedsTheDevice(t *testing.T) {
	const schedule = offlineMover + "0s move alice new\n1m move carol spare now\n11m destroy far\n14m sync alice"
	simtest.RunText(t, schedule, simtest.Options{Script: func(w *simtest.World) {
		time.Sleep(15 * time.Minute)
		if status := getStatus(t, w, "alice"); status.State != client.ChangeStateSaved {
			t.Errorf("the state is %q, expected saved", status.State)
		}
	}})
}

func TestSummaryCoversOnlyUploadedContacts(t *testing.T) {
	requireUpdateAt(t, twoDevices+"user dave second offline\nknows dave alice\n0s move alice.0 new now no_forward\n2h sync alice.0\n"+
		"130m import alice.1 dave stay=0s\n131m kill new for=5m\n132m sync alice.1\n140m online alice.1", 170*time.Minute)
}

func TestWaitUntilServedLooksUpUnreachedContacts(t *testing.T) {
	const schedule = offlineMover + "user dave old offline\ncontacts alice dave\n"
	simtest.RunText(t, schedule, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "destroy old", "move dave second stay=0s", "move alice new stay=0s")
		err := w.UseClient("alice", func(ctx context.Context, profile *client.Client) error {
			status, err := profile.WaitUntilServed(ctx, nil)
			if status.Contacts.Pending > 0 {
				t.Errorf("the contacts are %+v, expected none pending", status.Contacts)
			}
			return err
		})
		if err != nil {
			t.Error(err)
		}
	}})
}

func TestRestoreOfAHolderRepeatsNothingOnTheStandby(t *testing.T) {
	const schedule = network + "user alice old\nuser dave old offline\ncontacts alice dave\n0s add alice new\n5m backup new\n20m restore new\n30m sync alice"
	runStrictly(t, schedule, simtest.Options{})
}
