package drain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

func (d *scriptedDrain) requireDeliveredUID(expected uint32) {
	d.t.Helper()
	d.View(func(reader store.Reader) error {
		uid, err := d.drains.GetDeliveredUID(reader, drainedAddress)
		require.Equal(d.t, expected, uid)
		return err
	})
}

func TestNoMailCountsAsDeliveredToASecondDevice(t *testing.T) {
	for _, sender := range []address.Address{drainedAddress, firstTarget} {
		runScriptedDrain(t, func(d *scriptedDrain) {
			d.followList(firstTarget)
			d.deliverChat("text")
			d.requireForwards(nil, "text")
			d.requireDeliveredUID(1)
			d.Deliver(envelope.Envelope{
				From: sender, SourceDomain: sender.Domain(), Recipients: []address.Address{drainedAddress}, Data: []byte("sync"), DeduplicationKey: []byte("sync"),
			})
			d.requireForwards(nil, "sync")
			d.requireDeliveredUID(0)
			d.requireStateAfter(31*day, account.Retired)
			d.requireDeliveredUID(0)
		})
	}
}
