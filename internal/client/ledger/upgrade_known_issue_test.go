package ledger

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/knownissue"
)

// The upgrade stores chat that an earlier release has delivered as a handover, which has no position.
func TestKnownIssueRestoreAfterTheUpgradeLosesEarlierChat(t *testing.T) {
	input := Input{
		Now: time.Unix(1_800_000_000, 0), Addresses: []ListedAddress{{Address: "bob@b.test"}},
		Domains: Domains{"b.test": {State: api.DomainUp, Lineage: api.Lineage{{Epoch: 1}}}},
	}
	decision := Decide(Delivery{State: StateDelivered, Receipt: Receipt{Address: "bob@b.test"}, CheckedAt: input.Now}, input)
	if !decision.Receipt.IsHandover() || decision.State != StateDelivered {
		t.Fatalf("the decision before the restore is %+v, expected a handover", decision)
	}
	input.Now, input.Domains["b.test"] = input.Now.Add(time.Hour), Domain{State: api.DomainUp, Lineage: api.Lineage{{Epoch: 2}}}
	decision = Decide(decision.Delivery, input)
	knownissue.ExpectFailure(t, decision.State != StateDelivered, "the message counts as delivered, although its relay has lost that epoch")
}
