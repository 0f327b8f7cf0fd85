package drain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

func (d *scriptedDrain) requireDeliveredUID(expected uint32) {
	d.t.Helper()
	uid, err := d.drains.FindDeliveredUID(d.t.Context(), drainedAddress)
	require.NoError(d.t, err)
	require.Equal(d.t, expected, uid)
}

func TestNoMailCountsAsDeliveredToASecondDevice(t *testing.T) {
	for _, sender := range []address.Address{drainedAddress, firstTarget} {
		runScriptedDrain(t, func(d *scriptedDrain) {
			d.followList(firstTarget)
			d.deliverChat("text")
			d.requireForwards(nil, "text")
			d.requireDeliveredUID(1)
			d.deliverOwnMail(sender)
			d.requireForwards(nil, "sync")
			d.requireDeliveredUID(0)
			d.requireStateAfter(31*day, account.Retired)
			d.requireDeliveredUID(0)
		})
	}
}

// failFirstTarget sets the cause with which the probes of firstTarget are answered.
func (d *scriptedDrain) failFirstTarget(cause api.DeliveryCause) {
	d.runLocked(func() { d.probeCauses = map[address.Address]api.DeliveryCause{firstTarget: cause} })
}

func TestMailOfAFailedTargetDoesNotCountAsDelivered(t *testing.T) {
	for _, cause := range []api.DeliveryCause{api.CauseDomainDown, api.CauseNoMailbox} {
		runScriptedDrain(t, func(d *scriptedDrain) {
			d.followList(firstTarget)
			d.deliverChat("unfetched")
			d.requireForwards(nil, "unfetched")
			d.requireDeliveredUID(1)
			d.failFirstTarget(cause)
			d.requireDeliveredUID(0)
			d.followList(firstTarget, drainedAddress) // The list may precede the app's first search.
			d.requireDeliveredUID(0)
		})
	}
}

func TestSkippedMailIsForwardedIfTheEarlierTargetHasNoMailbox(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.followList(firstTarget)
		d.deliverChat("unfetched")
		d.requireForwards(nil, "unfetched")
		d.failFirstTarget(api.CauseNoMailbox)
		d.followList(firstTarget, secondTarget)
		d.requireForwards(nil, "unfetched")
		d.followList(secondTarget)
		time.Sleep(time.Hour)
		d.requireForwards(nil)
	})
}

func TestLastDayOfSkippedMailIsForwardedWhenTheEarlierTargetIsRemoved(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.followList(firstTarget)
		d.deliverChat("old")
		d.requireForwards(nil, "old")
		time.Sleep(2 * day)
		d.deliverChat("recent")
		d.requireForwards(nil, "recent")
		d.followList(firstTarget, secondTarget)
		d.deliverChat("later")
		d.requireForwards(nil, "later", "later")
		time.Sleep(3 * day)
		d.followList(secondTarget)
		d.requireForwards(nil, "recent")
		time.Sleep(time.Hour)
		d.requireForwards(nil)
	})
}

func TestRepeatedMoveLinkKeepsTheTargetOfARelayList(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.followList(secondTarget)
		for range 2 {
			d.Update(func(tx *store.Tx) error { return d.drains.FollowMoveLink(tx, drainedAddress, firstTarget) })
		}
		status, err := d.drains.GetStatus(t.Context(), drainedAddress)
		require.NoError(t, err)
		require.Equal(t, []address.Address{secondTarget, firstTarget}, status.ForwardTo)
	})
}

// The relay cannot tell the device that adds the address again from one that has missed a move.
func TestKnownIssueSeveralDevicesGetForwardedMailAgainAtTheOldAddress(t *testing.T) {
	runScriptedDrain(t, func(d *scriptedDrain) {
		d.followList(firstTarget)
		d.deliverOwnMail(drainedAddress)
		d.requireForwards(nil, "sync")
		d.followList(firstTarget, drainedAddress)
		uid, err := d.drains.FindDeliveredUID(t.Context(), drainedAddress)
		require.NoError(t, err)
		knownissue.ExpectFailure(t, uid == 1, "the catch-up includes mail that the target has confirmed")
	})
}

func (d *scriptedDrain) deliverOwnMail(sender address.Address) {
	d.Deliver(envelope.Envelope{
		From: sender, SourceDomain: sender.Domain(), Recipients: []address.Address{drainedAddress}, Data: []byte("sync"), DeduplicationKey: []byte("sync"),
	})
}
