package move

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
)

// applyReopenings adds reopenings to the account of the pass.
func (p *pass) applyReopenings(reopenings []account.Reopening) {
	if len(reopenings) > 0 && p.account.State.PutRelease(account.Release{Version: p.evidence.Version, Reopenings: reopenings}) {
		p.tagContacts()
	}
}

func (p *pass) reopenTargets(lost []announce.Target) {
	p.applyReopenings(announce.BuildReopenings(lost, p.account.State.GetRelease(), p.keys.newTagger()))
}

// applyLosses reopens the domains whose loss of this version a holder reports.
func (p *pass) applyLosses() {
	var reopenings []account.Reopening
	tagger := p.keys.newTagger()
	for _, report := range p.evidence.Reports {
		for index := 0; report.Upload != nil && index < len(report.Upload.Losses); index++ {
			loss := report.Upload.Losses[index]
			reopenings = append(reopenings, account.Reopening{Scope: tagger.ComputeTextTag(loss.Domain), Incident: tagger.ComputeTextTag(loss.ID)})
		}
	}
	p.applyReopenings(reopenings)
}

// applyLocalLosses reopens what the holders have lost from their own mailboxes. The pass has
// asked every relay. A loss counts if a second set of answers shows it too.
func (p *pass) applyLocalLosses(ctx context.Context) {
	listLost := func() []announce.Target {
		return p.evidence.ListLostLocalDeliveries(p.account, p.book, p.answers, p.GetTimers(), p.getTime())
	}
	isSuspected := map[announce.Target]bool{}
	for _, target := range listLost() {
		isSuspected[target] = true
	}
	if len(isSuspected) == 0 {
		return
	}
	// A draining relay that got only the hedge delay may have made those deliveries for a sibling.
	p.askAgain(ctx, func(first announce.Answer) bool { return first.Err == nil || errors.Is(first.Err, context.Canceled) })
	p.reopenTargets(slices.DeleteFunc(listLost(), func(target announce.Target) bool { return !isSuspected[target] }))
}

// observeUnmonitoredDomains asks one of the account's relays about the domains on which no
// holder reports. The device's own failed requests alone do not show a death.
func (p *pass) observeUnmonitoredDomains(ctx context.Context) {
	domains, candidates := p.evidence.ListUnmonitoredDomains(p.book), p.account.ListHolderCandidates()
	expired := slices.DeleteFunc(p.evidence.ListDomainsAfterExpiry(p.account, p.book, p.getTime()), func(domain string) bool { return slices.Contains(domains, domain) })
	domains = append(domains, expired...)
	var observer *announce.Answer
	for _, answer := range p.answers {
		if answer.Err == nil && slices.Contains(candidates, answer.Mailbox) && (observer == nil || observer.IsCutOff && !answer.IsCutOff) {
			observer = &answer
		}
	}
	report := api.ProgressReport{Destinations: map[string]api.Destination{}, Gaps: map[string][]api.Gap{}}
	switch {
	case len(domains) == 0:
	case observer != nil:
		err := p.requestDestinations(ctx, observer.Mailbox, domains, report)
		// The request has only started the probes of an observer that had forgotten an outage.
		unknown := slices.DeleteFunc(domains, func(domain string) bool {
			destination := report.Destinations[domain]
			return destination.IsConnected || destination.DownFor != nil || p.evidence.Outages[domain].Since.IsZero()
		})
		if err == nil && len(unknown) > 0 && SleepRealTime(ctx, p.Records.GetHedgeDelay()) == nil {
			err = p.requestDestinations(ctx, observer.Mailbox, unknown, report)
		}
		if p.LogFailure(ctx, "ask a relay about the relays that have updates", err); err != nil {
			return
		}
	case slices.ContainsFunc(p.answers, announce.Answer.IsUnsupported):
		// A stock relay shows only that the device is online.
		for _, domain := range domains {
			if p.evidence.IsFailingForDevice(domain) {
				report.Destinations[domain] = api.Destination{}
			}
		}
	default:
		return
	}
	for _, domain := range expired {
		// Otherwise the end of a relay would repeat the updates of all past moves.
		if age := report.Destinations[domain].ConnectedAgo; age != nil && p.account.HaveUploadsExpired(p.getTime().Add(-time.Duration(*age))) {
			delete(report.Destinations, domain)
		}
	}
	p.evidence.ApplyObservations(report.Destinations, p.getTime())
	p.applyGaps(ctx, report.Gaps)
}

// applyGaps reopens the deliveries that overlap a loss. It verifies the clock first: on one that
// has been set forward, every past loss seems to follow the release, or even the delivery.
func (p *pass) applyGaps(ctx context.Context, gaps map[string][]api.Gap) {
	hasOverlap := len(p.evidence.ListDeliveriesInGaps(p.account, p.book, gaps, p.GetTimers(), p.getTime())) > 0
	if !hasOverlap && !slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(gaps))...), func(gap api.Gap) bool { return gap.IsLoss }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, p.Clock.ShortenTimeout(profile.AccountRequestTimeout))
	defer cancel()
	offset := p.Records.SelectClockOffset(ctx, p.account, map[string]time.Duration{})
	if hasOverlap || offset < p.account.Progress.ClockOffset {
		p.reopenTargets(p.evidence.ListDeliveriesInGaps(p.account, p.book, gaps, p.GetTimers(), p.Clock.Now().Add(offset)))
	}
}

// requestDestinations copies what the relay of observer knows about domains into the maps of merged.
func (p *pass) requestDestinations(ctx context.Context, observer announce.Mailbox, domains []string, merged api.ProgressReport) error {
	ctx, cancel := context.WithTimeout(ctx, p.Clock.ShortenTimeout(profile.AccountRequestTimeout))
	defer cancel()
	for batch := range slices.Chunk(domains, api.MaxProgressDomains) {
		report, err := p.API.GetProgress(ctx, observer.Credentials, api.ProgressRequest{Domains: batch})
		if err != nil {
			return err
		}
		maps.Copy(merged.Destinations, report.Destinations)
		maps.Copy(merged.Gaps, report.Gaps)
	}
	return nil
}
