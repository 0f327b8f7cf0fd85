package drain_test

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

func TestOnlyTheForwardIDOfADelayedSliceIsToBeRetried(t *testing.T) {
	updateID := api.DeliveryID{2}
	for name, test := range map[string]struct {
		laggingDomain string
		stripsIDs     bool
		expected      api.DeliveryStatus
	}{
		"no backlog":               {"", false, api.DeliveryAbsent},
		"backlog":                  {firstTarget.Domain(), false, api.DeliveryRetryAfter},
		"backlog of a hidden move": {firstTarget.Domain(), true, api.DeliveryAbsent},
	} {
		t.Run(name, func(t *testing.T) {
			runScriptedDrain(t, func(d *scriptedDrain) {
				_, err := d.drains.Start(d.t.Context(), drainedAddress, api.DrainRequest{ForwardTo: []address.Address{firstTarget, secondTarget}, StripsIDs: test.stripsIDs})
				if err != nil {
					d.t.Fatal(err)
				}
				d.settleForwards(nil)
				update := newSlices("update", drainedAddress, 1)
				update.DeliveryIDs = []api.DeliveryID{updateID}
				d.Deliver(update)
				d.runLocked(func() { d.laggingDomain = test.laggingDomain })

				ids := []api.DeliveryID{updateID.DeriveForwardID(firstTarget), updateID.DeriveForwardID(secondTarget), api.DeliveryID{3}.DeriveForwardID(firstTarget), updateID}
				answers, err := d.drains.FindDeliveries(d.t.Context(), []api.DeliveryQuery{{Address: drainedAddress, IDs: ids}})
				if err != nil {
					d.t.Fatal(err)
				}
				for index, expected := range []api.DeliveryStatus{test.expected, api.DeliveryAbsent, api.DeliveryAbsent, api.DeliveryStored} {
					if status := answers[0][index].Status; status != expected {
						d.t.Errorf("ID %d is %s, expected %s", index, status, expected)
					}
				}
			})
		})
	}
}

func TestQueryNeedsNoMemoryForTheSlicesThatItDoesNotAskAbout(t *testing.T) {
	const updateCount, packetCount = 250, 200
	runScriptedDrain(t, func(d *scriptedDrain) {
		_, err := d.drains.Start(d.t.Context(), drainedAddress, api.DrainRequest{ForwardTo: []address.Address{firstTarget}})
		require.NoError(d.t, err)
		for index := range updateCount {
			update := newSlices(fmt.Sprint("update", index), drainedAddress, packetCount)
			for packet := range update.Recipients {
				update.DeliveryIDs = append(update.DeliveryIDs, api.DeliveryID{1, byte(index), byte(packet)})
			}
			d.Deliver(update)
		}
		d.runLocked(func() { d.laggingDomain = firstTarget.Domain() })
		query := api.DeliveryQuery{Address: drainedAddress, IDs: []api.DeliveryID{api.DeliveryID{1, 5, 5}.DeriveForwardID(firstTarget)}}
		synctest.Wait()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		answers, err := d.drains.FindDeliveries(d.t.Context(), []api.DeliveryQuery{query})
		runtime.ReadMemStats(&after)
		require.NoError(d.t, err)
		require.Equal(d.t, api.DeliveryRetryAfter, answers[0][0].Status)
		require.Less(d.t, after.TotalAlloc-before.TotalAlloc, uint64(2<<20))
	})
}
