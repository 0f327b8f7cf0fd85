package ledger

import (
	"math"
	"slices"

	"example.org/vostok/internal/api"
)

// A ban or a deletion of a mailbox changes no lineage. With several addresses, a receipt at one
// of them is therefore trusted only while no other has lost its copy.

// HasInvalidCopy reports whether a relay in domains runs, and may have lost one of Copies.
func (d Delivery) HasInvalidCopy(domains Domains) bool {
	return slices.ContainsFunc(d.Copies, func(copied Receipt) bool {
		return domains[copied.Address.Domain()].State == api.DomainUp && !domains.IsReceiptValid(copied)
	})
}

func (d *decider) needsCopyQuery() bool { return d.HasLostCopy || d.HasInvalidCopy(d.input.Domains) }

// recordCopies follows a query that has given a receipt. previous is the receipt from before it.
func (d *decider) recordCopies(previous Receipt) {
	if d.input.IsUpdate {
		return
	}
	earlier, hadLostCopy := append(slices.Clip(d.Copies), previous), d.HasLostCopy
	d.Copies, d.HasLostCopy = nil, false
	for _, listed := range d.input.Addresses {
		domain, answers := d.input.Domains[listed.Address.Domain()], d.input.Answers[listed.Address]
		if listed.Address == d.Receipt.Address || len(domain.Lineage) == 0 {
			continue
		}
		// Without a position, the copy may be on its way. The end of the running epoch then causes a query.
		copied := Receipt{Address: listed.Address, Position: api.Position{Epoch: domain.Lineage.GetEpoch(), Sequence: math.MaxUint64}}
		earlierIndex := slices.IndexFunc(earlier, func(each Receipt) bool { return each.Address == listed.Address && !each.IsHandover() })
		storedIndex := slices.IndexFunc(answers, func(answer Answer) bool {
			return answer.Status == api.DeliveryStored && domain.Lineage.Contains(answer.Position)
		})
		switch {
		case storedIndex >= 0:
			copied.Position = answers[storedIndex].Position
		case earlierIndex < 0:
		case domain.State != api.DomainUp:
			copied = earlier[earlierIndex]
		case hadLostCopy, !domain.Lineage.Contains(api.Position{Epoch: earlier[earlierIndex].Position.Epoch}),
			earlier[earlierIndex].Position.Sequence != math.MaxUint64 && !domain.Lineage.Contains(earlier[earlierIndex].Position):
			d.HasLostCopy = true
		}
		d.Copies = append(d.Copies, copied)
	}
}
