package drain_test

import (
	"fmt"
	"maps"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
)

func TestForwardsKeepTheirIDsUnlessTheyMustNotBeFound(t *testing.T) {
	targets, chatID, updateID := []address.Address{firstTarget, secondTarget}, api.DeliveryID{1}, api.DeliveryID{2}
	for mode, expected := range map[string]map[string]api.DeliveryID{
		"plain":    {"chat": chatID, "update": updateID},
		"hidden":   {"chat": {}, "update": {}},
		"override": {"chat": chatID, "update": {}},
	} {
		for _, isBacklog := range []bool{false, true} {
			t.Run(fmt.Sprint(mode, " backlog=", isBacklog), func(t *testing.T) {
				runScriptedDrain(t, func(d *scriptedDrain) {
					// The other recipient has no mailbox, and shifts the index of the IDs.
					recipients := []address.Address{"other@" + address.Address(drainedAddress.Domain()), drainedAddress}
					deliverMail := func() {
						d.Deliver(envelope.Envelope{
							From: "author@other.test", SourceDomain: "other.test", Recipients: recipients, DeliveryIDs: []api.DeliveryID{{9}, chatID},
							Data: []byte("chat"), DeduplicationKey: []byte("chat"),
						})
						update := newSlices("update", drainedAddress, 2)
						update.Recipients, update.DeliveryIDs, update.IsForwarded = recipients, []api.DeliveryID{{9}, updateID}, true
						d.Deliver(update)
					}
					if isBacklog {
						deliverMail()
					}
					var err error
					if mode == "override" {
						_, err = d.drains.Override(d.t.Context(), drainedAddress, targets)
					} else {
						_, err = d.drains.Start(d.t.Context(), drainedAddress, api.DrainRequest{ForwardTo: targets, StripsIDs: mode == "hidden"})
					}
					if err != nil {
						d.t.Fatal(err)
					}
					if !isBacklog {
						deliverMail()
					}
					d.settleForwards(nil)
					for _, target := range targets {
						ids := map[string]api.DeliveryID{}
						for _, forward := range d.forwards {
							if forward.target == target {
								ids[forward.text] = forward.id
							}
						}
						if !maps.Equal(ids, expected) {
							d.t.Errorf("%s got the IDs %v, expected %v", target, ids, expected)
						}
					}
				})
			})
		}
	}
}
