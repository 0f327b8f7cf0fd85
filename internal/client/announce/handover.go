package announce

import (
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
)

// No query finds an update that was sent without an ID, so it counts as handed over. The lineage
// of the contact's relay still shows whether that relay has lost it since.

// recordHandoverPosition keeps the first epoch of domain, because a later one may follow a loss.
func (e *Evidence) recordHandoverPosition(domain string, position api.Position) {
	if e.HandoverPositions == nil {
		e.HandoverPositions = map[string]api.Position{}
	}
	if known, found := e.HandoverPositions[domain]; !found || known.Epoch == position.Epoch && known.Sequence < position.Sequence {
		e.HandoverPositions[domain] = position
	}
}

// checkHandover replaces a handover whose position is lost with that invalid receipt, which causes a resend.
func (t *tracker) checkHandover(delivery *ledger.Delivery) {
	if !t.LacksIDs || !delivery.Receipt.IsHandover() {
		return
	}
	name := delivery.Receipt.Address.Domain()
	domain := t.input.Domains[name]
	if domain.State != api.DomainUp || len(domain.Lineage) == 0 {
		return
	}
	running := api.Position{Epoch: domain.Lineage.GetEpoch()}
	t.recordHandoverPosition(name, running)
	if position := t.HandoverPositions[name]; !domain.Lineage.Contains(position) {
		delivery.Receipt.Position, t.nextHandoverPositions[name] = position, running
	}
}
