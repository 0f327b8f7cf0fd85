package simtest

import (
	"context"
	"slices"
	"strings"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/sim/history"
)

// An address must be replaced this long after its relay's notice or death: the documented
// period and an hour, plus the hour of the spread and two of the partners' probes after a death.
const (
	maxNoticeAge = 49 * time.Hour
	maxOutageAge = 76 * time.Hour
	// maxPlanDelay is how overdue a device's own plan may be after the final phase.
	maxPlanDelay = 45 * time.Minute
)

// checkAutomaticMoves reports each address that should have been replaced by the end of the final phase.
func (w *World) checkAutomaticMoves(events []history.Event) {
	if !w.schedule.GetSettings().HasOption("auto_move") {
		return
	}
	for _, owner := range w.accounts {
		// A device may know any list that one of them has had.
		usedDomains := address.Join(owner.initialAddresses, ",") + ","
		for _, event := range events {
			if event.User == owner.index && event.Kind != history.RecordRelaysSeen && strings.Contains(event.Text, "@") {
				usedDomains += event.Text + ","
			}
		}
		isSelectable := func(domain string) bool {
			running := w.GetServer(strings.TrimSuffix(domain, ".test"))
			return running != nil && must(running.GetStatus(context.Background())).Shutdown == nil && !strings.Contains(usedDomains, "@"+domain+",")
		}
		for _, d := range owner.devices {
			_ = d.runCommand(func(run *deviceRun) error { // A destroyed device has no state.
				for _, current := range must(run.client.ListAddresses()) {
					if slices.ContainsFunc(w.listDueTargets(current.Domain(), events), isSelectable) {
						w.reportFailure("%s still has the address %s, which it should have replaced", d.name, current)
					}
				}
				for _, move := range must(run.client.ListAutoMoves()) {
					if move.State == client.AutoMoveStatePlanned && startTime.Add(w.getElapsed()).Sub(move.At) > maxPlanDelay && slices.ContainsFunc(move.Targets, isSelectable) {
						w.reportFailure("%s has not made the automatic move %+v", d.name, move)
					}
				}
				return nil
			})
		}
	}
}

// listDueTargets returns the relays that the operator of domain has named, if its users must have left.
func (w *World) listDueTargets(domain string, events []history.Event) []string {
	if running := w.GetServer(strings.TrimSuffix(domain, ".test")); running != nil {
		if notice := must(running.GetStatus(context.Background())).Shutdown; notice != nil && startTime.Add(w.getElapsed()).Sub(notice.AnnouncedAt) > maxNoticeAge {
			return notice.SuggestedRelays
		}
	} else if slices.ContainsFunc(events, func(event history.Event) bool {
		return event.Flags&history.Permanent != 0 && event.Mailbox == history.Digest(domain) && w.getElapsed()-event.At > maxOutageAge
	}) {
		return w.listPartners(domain)
	}
	return nil
}

// listPartners returns all other relays if the schedule has the setting partners.
func (w *World) listPartners(domain string) (partners []string) {
	for _, declaration := range w.schedule.ListDeclarations("relay") {
		if other := declaration.Arguments[0] + ".test"; other != domain && w.schedule.GetSettings().HasOption("partners") {
			partners = append(partners, other)
		}
	}
	return partners
}
