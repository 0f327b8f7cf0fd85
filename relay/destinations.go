package relay

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// DestinationStatus describes the mail that waits for one other relay.
type DestinationStatus struct {
	Domain           string `json:"domain"`
	QueuedDeliveries uint64 `json:"queued_deliveries"`
	// DeferredDeliveries counts those of them that the destination has asked to
	// get later, for instance because a mailbox is full.
	DeferredDeliveries uint64 `json:"deferred_deliveries"`
	// HeldUpdates counts the due updates that enter the queue once the destination takes them.
	HeldUpdates uint64 `json:"held_updates"`
	// Reason says what the deliveries are waiting for. It can quote the peer.
	Reason string `json:"reason"`
	// FailingSince is zero unless the destination is unreachable.
	FailingSince time.Time `json:"failing_since,omitzero"`
}

// listDestinations returns every domain with queued mail or held updates, the greatest sum first.
func (set *services) listDestinations() []DestinationStatus {
	destinations, heldCounts := []DestinationStatus{}, set.holder.CountUnqueued()
	for _, stats := range set.queue.Stats().Destinations {
		status := DestinationStatus{
			Domain: stats.Domain, QueuedDeliveries: uint64(stats.PendingDeliveries), DeferredDeliveries: uint64(stats.DeferredDeliveries),
			HeldUpdates: heldCounts[stats.Domain], FailingSince: stats.FailingSince, Reason: "being sent",
		}
		if !stats.FailingSince.IsZero() {
			status.Reason = formatOutage(stats.FailingSince) + ": " + stats.LastError
		} else if stats.LastError != "" {
			status.Reason = "deferred by the destination: " + stats.LastError
		}
		destinations = append(destinations, status)
		delete(heldCounts, stats.Domain)
	}
	for domain, heldCount := range heldCounts {
		status := DestinationStatus{Domain: domain, HeldUpdates: heldCount, FailingSince: set.queue.GetDestination(domain).DownSince, Reason: "waiting for a retry"}
		if !status.FailingSince.IsZero() {
			status.Reason = formatOutage(status.FailingSince)
		}
		destinations = append(destinations, status)
	}
	slices.SortFunc(destinations, func(a, b DestinationStatus) int {
		return cmp.Or(cmp.Compare(b.QueuedDeliveries+b.HeldUpdates, a.QueuedDeliveries+a.HeldUpdates), cmp.Compare(a.Domain, b.Domain))
	})
	return destinations
}

func formatOutage(start time.Time) string {
	return fmt.Sprintf("unreachable since %s UTC", start.UTC().Format(time.DateTime))
}
