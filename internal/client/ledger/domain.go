package ledger

import (
	"math"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// Domain is the latest report of the user's relays about a domain.
type Domain struct {
	State api.DomainState
	// Lineage is the last one that the domain has returned. It stays through every other State.
	Lineage api.Lineage
}

// FollowLineage returns the lineage to store once the domain has returned reported. If that lacks the stored
// epoch, the relay has had a loss, whatever its origin and the clocks say.
func (d Domain) FollowLineage(reported api.Lineage) api.Lineage {
	origin := d.Lineage.GetOrigin()
	if len(d.Lineage) > 0 && !reported.Contains(api.Position{Epoch: d.Lineage.GetEpoch()}) && !d.Lineage.Contains(api.Position{Epoch: reported.GetEpoch()}) {
		origin = math.MaxInt64
	}
	return reported.WithOrigin(origin)
}

// Domains has the reports by domain. A domain without an entry has api.DomainUnknown.
type Domains map[string]Domain

// IsReceiptValid reports whether the relay of receipt.Address runs, and still has the commit of receipt.
// While it is unlinked, its last lineage decides.
func (d Domains) IsReceiptValid(receipt Receipt) bool {
	domain := d[receipt.Address.Domain()]
	return (domain.State == api.DomainUp || domain.State == api.DomainUnlinked) && !receipt.IsHandover() && domain.Lineage.Contains(receipt.Position)
}

// mayHaveLost reports whether the relay of receipt may have lost mail without an ID, which it took by the Unix time storedBy.
func (d Domains) mayHaveLost(receipt Receipt, storedBy int64) bool {
	switch domain := d[receipt.Address.Domain()]; {
	case receipt.SentAt == 0 || domain.State != api.DomainUp:
		return false
	case uint64(receipt.SentAt) < domain.Lineage.GetOrigin():
		return true
	case receipt.Position.Epoch != 0:
		return !domain.Lineage.Contains(receipt.Position)
	default:
		crashedRunStart := domain.Lineage.GetCrashedRunStart()
		return crashedRunStart != 0 && crashedRunStart <= uint64(storedBy)
	}
}

// IsFlagged reports whether only an answer of the relay of listed is evidence.
func (d Domains) IsFlagged(listed ListedAddress) bool {
	return listed.IsFlagged || len(d[listed.Address.Domain()].Lineage) > 0
}

// isUnreachable reports whether the relay of listed is down, or was replaced by another mail server.
func (d Domains) isUnreachable(listed ListedAddress) bool {
	state := d[listed.Address.Domain()].State
	return state == api.DomainDown || state == api.DomainForeign && d.IsFlagged(listed)
}

// ListedAddress is an address in a recipient's newest known list.
type ListedAddress struct {
	Address address.Address
	// IsFlagged is true if the signed list says that the relay answers queries.
	IsFlagged bool
}

// Answer is what one of the user's relays has said about one delivery at one address.
type Answer struct {
	Via address.Address
	// IsStock is true if the relay of Via works, but answers no queries. The fields below are then zero.
	IsStock bool
	// DomainState is that of the queried address, as the relay of Via sees it.
	DomainState api.DomainState
	api.DeliveryAnswer
}

// Answers has the answers about one delivery, by queried address.
type Answers map[address.Address][]Answer
