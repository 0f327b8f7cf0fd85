package drain_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

func (d *scriptedDrain) overrideTargets(targets ...address.Address) {
	d.t.Helper()
	_, err := d.drains.Override(d.t.Context(), drainedAddress, targets)
	require.NoError(d.t, err)
}

func (d *scriptedDrain) followList(addresses ...address.Address) {
	d.Update(func(tx *store.Tx) error { return d.drains.FollowRelayList(tx, drainedAddress, addresses, time.Now()) })
}

func (d *scriptedDrain) restrictAccount(restriction account.Restriction) {
	d.Update(func(tx *store.Tx) error { return d.drains.Restrict(tx, drainedAddress, restriction) })
}

// requireStateAfter lets duration pass, and checks the state of the account.
func (d *scriptedDrain) requireStateAfter(duration time.Duration, expected account.State) {
	d.t.Helper()
	time.Sleep(duration)
	synctest.Wait()
	var holder account.Account
	d.View(func(reader store.Reader) (err error) {
		holder, _, err = d.Accounts.Get(reader, drainedAddress)
		return err
	})
	require.Equal(d.t, expected, holder.State)
}

func (d *scriptedDrain) logIn() {
	_, err := d.Accounts.Login(d.t.Context(), drainedAddress, mailboxtest.Password)
	require.NoError(d.t, err)
}

func TestOverrideRetiresNoAddressInUse(t *testing.T) {
	t.Parallel()
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.overrideTargets(firstTarget)
		disconnect := d.Mailboxes.Watch(drainedAddress, func(mailbox.Change) {})
		d.requireStateAfter(70*day, account.Active)
		disconnect()
		d.requireStateAfter(29*day, account.Active)
		d.logIn()
		d.requireStateAfter(29*day, account.Active)
		d.deliverChat("late")
		d.requireForwards(nil, "late")
		d.requireStateAfter(2*day, account.Retired)
	})
}

func TestUseExtendsNoOverrideBeyondTheClosingDate(t *testing.T) {
	t.Parallel()
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.runLocked(func() { d.closesAt = time.Now().Add(40 * day) })
		d.overrideTargets(firstTarget)
		defer d.Mailboxes.Watch(drainedAddress, func(mailbox.Change) {})()
		d.requireStateAfter(39*day, account.Active)
		d.requireStateAfter(2*day, account.Retired)
	})
}

func TestOperatorDoesNotUndoTheRemovalOfAnAddress(t *testing.T) {
	t.Parallel()
	removals := map[string]func(*scriptedDrain){
		"by a device":     func(d *scriptedDrain) { d.requestDrain(firstTarget) },
		"by a relay list": func(d *scriptedDrain) { d.followList(firstTarget) },
	}
	commands := map[string]func(*scriptedDrain){
		"stop":              func(d *scriptedDrain) { d.overrideTargets() },
		"redirect and stop": func(d *scriptedDrain) { d.overrideTargets(secondTarget); d.overrideTargets() },
		"ban and resume":    func(d *scriptedDrain) { d.restrictAccount(account.Banned); d.restrictAccount(account.Unrestricted) },
	}
	for removalName, removeAddress := range removals {
		for commandName, runCommand := range commands {
			t.Run(removalName+", "+commandName, func(t *testing.T) {
				t.Parallel()
				runScriptedDrain(t, func(d *scriptedDrain) {
					removeAddress(d)
					time.Sleep(2 * day)
					runCommand(d)
					d.deliverChat("after the command")
					d.requireForwards(nil)
					d.requireStateAfter(27*day, account.Active)
					d.requireStateAfter(2*day, account.Retired)
				})
			})
		}
	}
}

func TestStoppedForwardRestoresTheStateOfTheAddress(t *testing.T) {
	t.Parallel()
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.overrideTargets(firstTarget)
		d.overrideTargets()
		d.requireStateAfter(40*day, account.Active)

		d.requestDrain(firstTarget)
		d.requireStateAfter(31*day, account.Retired)
		d.overrideTargets(firstTarget)
		d.overrideTargets(secondTarget)
		d.requireStateAfter(day, account.Active)
		d.overrideTargets()
		d.requireStateAfter(0, account.Retired)

		d.overrideTargets(firstTarget)
		time.Sleep(day)
		d.logIn()
		d.overrideTargets()
		d.requireStateAfter(40*day, account.Active)
	})
}

func TestAddedTargetOfAnOverrideGetsOnlyUnconfirmedMail(t *testing.T) {
	for _, age := range []time.Duration{0, 2 * day} {
		runScriptedDrain(t, func(d *scriptedDrain) {
			d.followList(firstTarget)
			d.deliverChat("confirmed")
			d.requireForwards(nil, "confirmed")
			d.fetchFrom(firstTarget)
			time.Sleep(age)
			d.deliverChat("pending")
			d.followList(firstTarget, secondTarget)
			d.requireForwards(nil, "pending", "pending")
			if age == 0 { // Until the fetch is reported, the removal repeats the last day.
				time.Sleep(9 * day)
			}
			d.followList(secondTarget)
			time.Sleep(10 * day)
			d.requireForwards(nil)
		})
	}
}

func TestReplacedTargetOfARelayListIsTrustedExceptForItsLastDay(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.followList(firstTarget)
		d.deliverChat("old")
		d.requireForwards(nil, "old")
		time.Sleep(2 * day)
		d.deliverChat("recent")
		d.requireForwards(nil, "recent")
		d.followList(secondTarget)
		d.requireForwards(nil, "recent")
		d.overrideTargets(firstTarget) // An operator may be correcting a wrong target.
		d.requireForwards(nil, "old", "recent")
	})
}

func TestSkippedMailIsForwardedIfTheEarlierTargetIsDead(t *testing.T) {
	for _, test := range []struct {
		age       time.Duration
		isRemoved bool
	}{{0, false}, {2 * day, false}, {2 * day, true}} { // A removal forwards recent mail at once.
		runScriptedDrain(t, func(d *scriptedDrain) {
			d.followList(firstTarget)
			d.deliverChat("confirmed")
			d.requireForwards(nil, "confirmed")
			time.Sleep(test.age)
			if d.followList(firstTarget, secondTarget); test.isRemoved {
				d.followList(secondTarget)
			}
			d.requireForwards(nil)
			time.Sleep(5 * time.Minute) // The queue notices the outage.
			d.runLocked(func() { d.deadDomain = firstTarget.Domain() })
			d.requireForwards(nil, "confirmed")
			time.Sleep(10 * day)
			d.requireForwards(nil)
		})
	}
}

func TestAddressThatIsAddedAgainRemembersItsDeliveredMail(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.followList(firstTarget)
		d.deliverChat("during the drain")
		d.requireForwards(nil, "during the drain")
		d.requireDeliveredUID(1)
		d.followList(firstTarget, drainedAddress)
		d.deliverChat("after the return")
		d.requireForwards(nil)
		d.requireDeliveredUID(1)
		d.View(func(reader store.Reader) error {
			holder, _, accountErr := d.Accounts.Get(reader, drainedAddress)
			usage, err := d.drains.GetUsage(reader, holder)
			require.Equal(t, 1, usage.Mailbox.UnfetchedCount)
			return errors.Join(accountErr, err)
		})
		d.followList(firstTarget)
		d.requireForwards(nil, "after the return")
	})
}

func TestRelayListEndsTheDrainOfAMoveLinkOnlyWithoutItsTarget(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.Update(func(tx *store.Tx) error { return d.drains.FollowMoveLink(tx, drainedAddress, firstTarget) })
		d.followList(drainedAddress, firstTarget)
		d.deliverChat("with both addresses")
		d.requireForwards(nil, "with both addresses")
		d.followList(drainedAddress)
		d.deliverChat("with the old address")
		d.requireForwards(nil)
	})
}

// Delta Chat forgets a handshake within a day, so a repeated join request can undo a removal.
func TestKnownIssueListThatReplacesTheOnlyTargetRepeatsItsLastDay(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.followList(firstTarget)
		d.deliverChat("join request")
		d.requireForwards(nil, "join request")
		time.Sleep(12 * time.Hour)
		d.followList(secondTarget)
		knownissue.ExpectFailure(d.t, len(d.settleForwards(nil)) == 0, "the new target gets mail that the earlier one has confirmed")
	})
}
