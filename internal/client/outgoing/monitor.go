package outgoing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

const (
	// progressDelay is the time from a submission to the request for its progress.
	// Most messages have arrived by then, and a burst shares the request.
	progressDelay = 3 * time.Second
	// defaultMaxLatency is how long a message may be queued before it counts as delayed.
	defaultMaxLatency = 10 * time.Second
	// ticketLifetime is how long a relay is sure to know a ticket.
	ticketLifetime = ledger.ReopenWindow - 24*time.Hour
	// The least real durations of the two, because sockets do not follow a time scale.
	minRealProgressDelay = 200 * time.Millisecond
	minRealMaxLatency    = 2 * time.Second
)

// surveyBackoff spaces the surveys after a delay or a failure. Its maximum is their
// interval otherwise.
var surveyBackoff = clock.Backoff{Initial: 5 * time.Second, Max: 10 * time.Minute}

// Monitor collects evidence from the relay of one mailbox. It asks about each new
// submission within seconds. A survey also covers the delayed ones, the destinations of
// the last 30 days, and losses. A Monitor is not safe for concurrent use.
type Monitor struct {
	service *Service
	login   api.Credentials
	owner   profile.Address

	askedAt, nextSurvey time.Time
	// surveyCount is the number of surveys since the last new delay or failure.
	surveyCount int
	isFailing   bool
}

// NewMonitor returns a Monitor whose first survey is due.
func (c *Service) NewMonitor(mailbox store.Mailbox) *Monitor {
	return &Monitor{service: c, login: profile.GetCredentials(mailbox), owner: mailbox.Address, surveyCount: 1 << 10}
}

func (c *Service) scaleAtLeast(duration, minRealDuration time.Duration) time.Duration {
	return max(duration, time.Duration(float64(minRealDuration)*c.Clock.Scale()))
}

// Reconcile makes the request that is due, and returns when the next one is. force
// makes a survey due. The caller has read the mailbox to its end. A failure of the relay is recorded, and is no error.
func (m *Monitor) Reconcile(ctx context.Context, force bool) (next time.Time, err error) {
	c := m.service
	for {
		var state store.RelayState
		oldest, err := profile.Read(c.Profile, func(tx *store.Tx) (_ time.Time, err error) {
			if state, err = tx.GetRelayState(m.owner); err != nil {
				return time.Time{}, err
			}
			return tx.GetOldestSubmission(m.owner)
		})
		if err != nil {
			return time.Time{}, err
		}
		now := c.Clock.Now()
		if isFailing := !state.FailingSince.IsZero(); isFailing != m.isFailing {
			m.isFailing = isFailing
			m.restartSurveys(now)
		}
		isSurvey := force || !m.nextSurvey.After(now) || m.askedAt.After(now)
		if next = m.nextSurvey; !isSurvey && !oldest.IsZero() && !m.isFailing {
			if oldest.Before(m.askedAt) || oldest.After(now) {
				oldest = m.askedAt
			}
			next = clock.Earliest(next, oldest.Add(c.scaleAtLeast(progressDelay, minRealProgressDelay)))
		}
		if !isSurvey && next.After(now) {
			return next, nil
		}
		if _, err := m.check(ctx, isSurvey, false); err != nil {
			return time.Time{}, err
		}
		if force = false; isSurvey {
			m.nextSurvey = c.Clock.Now().Add(max(surveyBackoff.Delay(m.surveyCount), c.scaleAtLeast(0, minRealProgressDelay)))
			m.surveyCount++
		}
	}
}

func (m *Monitor) restartSurveys(now time.Time) {
	if m.surveyCount = 0; m.nextSurvey.After(now) {
		m.nextSurvey = clock.Earliest(m.nextSurvey, now.Add(surveyBackoff.Initial))
	}
}

// Survey makes one survey, for a caller that schedules nothing and has read the mailbox
// to its end. It makes no request unless there is something to ask.
func (m *Monitor) Survey(ctx context.Context) error {
	_, err := m.check(ctx, true, false)
	return err
}

// Inspect makes one survey for a caller that has not read the mailbox. A relay that does not
// answer as a Vostok relay gives a profile.RelayFailure, which is not recorded.
func (m *Monitor) Inspect(ctx context.Context) (isMailboxFull bool, err error) {
	report, err := m.check(ctx, true, true)
	return report.IsMailboxFull, err
}

// inquiry is what one check asks.
type inquiry struct {
	state   store.RelayState
	tickets []api.Ticket
	domains []string
	// claimIDs has the ID of each stored claim, by domain.
	claimIDs map[string]int64
	// localTicket is among tickets. No mark covers the mail between two users of one relay,
	// but a relay that has lost any has lost the newest.
	localTicket api.Ticket
	// includesMailbox also makes a request necessary.
	includesMailbox bool
	// hasRecentChange does too, because an incident can void the updates of a relay change.
	hasRecentChange bool
	// hasDrainingTickets does too: a removed address watches no domain, but its relay knows their losses.
	hasDrainingTickets bool
	outcomes           []ledger.Outcome
}

func (m *Monitor) prepareInquiry(tx *store.Tx, isSurvey bool) (q inquiry, err error) {
	if q.state, err = tx.GetRelayState(m.owner); err != nil {
		return q, err
	}
	if q.outcomes = []ledger.Outcome{ledger.OutcomeSubmitted}; isSurvey {
		q.outcomes = append(q.outcomes, ledger.OutcomeDelayed)
	}
	attempts, err := m.listAttempts(tx, q.outcomes)
	for _, attempt := range attempts {
		if attempt.Ticket != "" {
			q.tickets = append(q.tickets, attempt.Ticket)
		} else {
			q.domains = append(q.domains, m.owner.Domain()) // For applyOwnGaps.
		}
		q.domains = append(q.domains, attempt.To.Domain())
	}
	if isSurvey {
		domains, domainsErr := m.listWatchedDomains(tx)
		stored, accountErr := records.LoadAccount(tx)
		if accountErr != nil {
			return q, accountErr
		}
		q.hasRecentChange = slices.Contains(stored.State.ListAddresses(), m.owner) &&
			len(stored.State.ListChangesSince(m.service.Clock.Now().Add(-ledger.ReopenWindow))) > 0
		// A stock relay has no epoch, and reports no losses.
		if !slices.Contains(stored.State.ListAddresses(), m.owner) && q.state.Epoch != "" {
			if q.hasDrainingTickets, accountErr = tx.HasDeliveredAttempts(m.owner); accountErr != nil {
				return q, accountErr
			}
		}
		var ticketErr error
		if q.localTicket, ticketErr = tx.GetNewestLocalTicket(m.owner, m.service.Clock.Now().Add(-ticketLifetime)); q.localTicket != "" {
			q.tickets = append(q.tickets, q.localTicket)
		}
		err, q.domains = errors.Join(err, domainsErr, ticketErr), append(q.domains, domains...)
	}
	slices.Sort(q.tickets)
	slices.Sort(q.domains)
	q.tickets, q.domains = slices.Compact(q.tickets), slices.Compact(q.domains)
	if err == nil && len(q.domains) > 0 {
		q.claimIDs, err = tx.ListClaimIDs(m.owner)
	}
	return q, err
}

// listWatchedDomains returns the domains whose death would reopen mail. They include those
// of the draining addresses. Only a current relay watches.
func (m *Monitor) listWatchedDomains(tx *store.Tx) (domains []string, err error) {
	mailboxes, err := tx.ListMailboxes()
	for _, mailbox := range mailboxes {
		if mailbox.Draining && mailbox.Address == m.owner {
			return nil, nil
		} else if mailbox.Draining {
			domains = append(domains, mailbox.Address.Domain())
		}
	}
	recent, recentErr := tx.ListAttemptedDomains(m.service.Clock.Now())
	return append(domains, recent...), errors.Join(err, recentErr)
}

func (m *Monitor) listAttempts(tx *store.Tx, outcomes []ledger.Outcome) (attempts []store.Attempt, err error) {
	for _, outcome := range outcomes {
		listed, err := tx.ListOpenAttempts(m.owner, outcome)
		if err != nil {
			return nil, err
		}
		attempts = append(attempts, listed...)
	}
	return attempts, nil
}

func (m *Monitor) check(ctx context.Context, isSurvey, isInspection bool) (api.ProgressReport, error) {
	c := m.service
	m.askedAt = c.Clock.Now()
	q, err := profile.Read(c.Profile, func(tx *store.Tx) (inquiry, error) { return m.prepareInquiry(tx, isSurvey) })
	if q.includesMailbox = isInspection; err != nil || !isInspection && !q.hasRecentChange && !q.hasDrainingTickets && len(q.domains)+len(q.tickets) == 0 && q.state.FailingSince.IsZero() {
		return api.ProgressReport{}, err
	}
	report, failure := m.requestReport(ctx, q)
	isAnswered := failure == nil
	isUnsupported := errors.Is(failure, api.ErrUnsupported) || api.HasCode(failure, api.CodeInvalidRequest)
	// A relay with an epoch may have a gap to report, so silence counts only after its answer.
	isSilenceEvidence := !isInspection && (isAnswered || isUnsupported || q.state.Epoch == "")
	switch {
	case isAnswered:
	case isInspection:
		return report, profile.RelayFailure{Err: failure}
	case len(q.tickets) == 0:
		// A relay without tickets may have no API at all. Its mailbox shows that it works.
		failure = nil
	case isUnsupported:
		// The relay was replaced by one that does not know tickets.
		report.Messages, failure = make(map[api.Ticket]api.MessageProgress), nil
		for _, ticket := range q.tickets {
			report.Messages[ticket] = api.MessageProgress{IsUnknown: true}
		}
	}
	if err := c.RecordRelayResult(ctx, m.owner, failure); err != nil || failure != nil {
		return report, cmp.Or(err, ctx.Err())
	}
	ownGaps := report.Gaps[m.owner.Domain()]
	if !isSurvey {
		// Reading the attempts of whole domains would slow down a busy sender. But a claim covers no lost mail.
		maps.DeleteFunc(report.Gaps, func(domain string, _ []api.Gap) bool { return report.Destinations[domain].Claim == nil })
	}
	relayTime := report.Time
	if isAnswered && relayTime.IsZero() {
		relayTime = m.requestRelayTime(ctx, q)
	}
	hasLocalLoss := q.localTicket != "" && isAnswered && report.Messages[q.localTicket].IsUnknown
	err = c.Store.Update(ctx, func(tx *store.Tx) error {
		// A relay that is back on an old disk may show that in nothing else.
		if slices.ContainsFunc(q.tickets, func(ticket api.Ticket) bool { return report.Messages[ticket].IsUnknown }) {
			if err := c.Hooks.HandleRestore(tx, m.owner); err != nil {
				return err
			}
		}
		if isAnswered {
			if err := errors.Join(m.applyIncidents(tx, report), m.applyDestinations(tx, report), m.applyReplacements(tx, report),
				m.applyGaps(tx, report), m.applyOwnGaps(tx, ownGaps, report),
				m.applyCopyArrivals(tx, ownGaps, relayTime)); err != nil {
				return err
			}
		}
		return errors.Join(m.applyProgress(tx, q, report, isSilenceEvidence), c.reviewDue(tx))
	})
	if err == nil && hasLocalLoss {
		_, err = m.check(ctx, false, isInspection)
	}
	return report, err
}

// requestReport makes as many requests as the limits require, and merges the answers.
func (m *Monitor) requestReport(ctx context.Context, q inquiry) (api.ProgressReport, error) {
	merged := api.ProgressReport{Messages: make(map[api.Ticket]api.MessageProgress), Destinations: make(map[string]api.Destination), Gaps: make(map[string][]api.Gap)}
	for isFirst := true; isFirst || len(q.tickets) > 0 || len(q.domains) > 0; isFirst = false {
		ticketCount, domainCount := min(len(q.tickets), api.MaxProgressTickets), min(len(q.domains), api.MaxProgressDomains)
		request := api.ProgressRequest{Tickets: q.tickets[:ticketCount], Domains: q.domains[:domainCount], KnownIncidents: q.state.Incidents, IncludesMailbox: q.includesMailbox}
		request.IncludesClaims, request.KnownClaims = domainCount > 0, maps.Clone(q.claimIDs)
		maps.DeleteFunc(request.KnownClaims, func(domain string, _ int64) bool { return !slices.Contains(request.Domains, domain) })
		q.tickets, q.domains = q.tickets[ticketCount:], q.domains[domainCount:]

		requestCtx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
		report, err := m.service.API.GetProgress(requestCtx, m.login, request)
		cancel()
		if err != nil {
			return api.ProgressReport{}, fmt.Errorf("ask for progress: %w", err)
		}
		merged.Time = report.Time
		merged.Incidents, merged.Losses, merged.LostPeriods, merged.IsMailboxFull = report.Incidents, report.Losses, report.LostPeriods, report.IsMailboxFull
		for _, domain := range request.Domains {
			merged.Destinations[domain] = report.Destinations[domain]
		}
		maps.Copy(merged.Messages, report.Messages)
		maps.Copy(merged.Gaps, report.Gaps)
	}
	for domain, periods := range merged.LostPeriods {
		merged.Gaps[domain] = ledger.PrependLostPeriods(merged.Gaps[domain], periods)
	}
	return merged, nil
}

// applyIncidents handles what the relay or its peers have lost.
func (m *Monitor) applyIncidents(tx *store.Tx, report api.ProgressReport) error {
	c, owner := m.service, m.owner
	state, err := tx.GetRelayState(owner)
	if err != nil {
		return err
	}
	if state.Incidents != report.Incidents {
		tx.NotifyWatcher()
		tx.OnCommit(c.Hooks.HandleIncident)
	}
	domains := make(map[string]bool)
	for _, lost := range report.Losses {
		for _, domain := range lost {
			domains[domain] = true
		}
	}
	for domain := range domains {
		attempts, err := tx.ListConfirmedAttempts(owner, domain)
		err = errors.Join(err, editAttempts(tx, attempts, func(attempt *ledger.Attempt) {
			if slices.Contains(report.Losses[attempt.Ticket], domain) {
				attempt.SetOutcome(ledger.OutcomeLost, "", c.Clock.Now())
			}
		}))
		if err != nil {
			return err
		}
	}
	state.Incidents = report.Incidents
	return tx.PutRelayState(owner, state)
}

func (m *Monitor) applyDestinations(tx *store.Tx, report api.ProgressReport) error {
	now := m.service.Clock.Now()
	for domain, reported := range report.Destinations {
		previous, found, err := tx.GetDestination(domain, m.owner)
		if err != nil {
			return err
		}
		destination := previous
		if reported.Claim != nil { // The transfer of a large claim must not make it cover later mail.
			reported.Claim.Age += api.Duration(max(now.Sub(m.askedAt), 0))
			if err := profile.SaveJSONState(tx, clockLeadStateName, max(m.computeClockLead(report), 0)); err != nil {
				return err
			}
		}
		destination.Apply(reported, now)
		if destination == previous && (found || !reported.IsConnected) {
			continue
		}
		isDown := !destination.DownSince.IsZero()
		if isDown && previous.DownSince.IsZero() {
			m.restartSurveys(now)
		}
		needsReview := !found || destination.IsDead != previous.IsDead || isDown == previous.DownSince.IsZero()
		if err := tx.PutDestination(domain, destination, needsReview); err != nil {
			return err
		}
		if destination.ForwardedAllAt.After(previous.ForwardedAllAt) || destination.Claim != previous.Claim {
			if err := tx.RequestReviewOfForwards(domain); err != nil {
				return err
			}
		}
	}
	return nil
}

// clockLeadStateName holds the result of computeClockLead at the last claim, or 0 if that was negative.
const clockLeadStateName = "claim_clock_lead"

// computeClockLead returns how far the device's clock is at least ahead of the relay's, or 0 if they
// differ by under a minute. It is negative for a slow clock.
func (m *Monitor) computeClockLead(report api.ProgressReport) time.Duration {
	if lead := m.askedAt.Sub(report.Time); !report.Time.IsZero() && lead.Abs() >= time.Minute {
		return lead
	}
	return 0
}

// applyOwnGaps reopens a sibling's submissions that the relay of the mailbox may have lost from its
// queue. HandleRestore misses those whose copy comes later, through another mailbox.
func (m *Monitor) applyOwnGaps(tx *store.Tx, gaps []api.Gap, report api.ProgressReport) error {
	if !slices.ContainsFunc(gaps, func(gap api.Gap) bool { return gap.IsLoss }) {
		return nil
	}
	now, lead := m.service.Clock.Now(), m.computeClockLead(report)
	attempts, err := tx.ListOpenAttempts(m.owner, ledger.OutcomeSubmitted)
	return errors.Join(err, editAttempts(tx, attempts, func(attempt *ledger.Attempt) {
		if slices.ContainsFunc(gaps, func(gap api.Gap) bool {
			return attempt.IsLostFromQueue(gap, now) || attempt.Count == 1 && attempt.IsLostFromQueue(gap, now.Add(-lead))
		}) {
			attempt.SetOutcome(ledger.OutcomeLost, "", now)
		}
	}))
}

// applyGaps finds the losses that no ticket reveals, whichever relay the mail went through.
func (m *Monitor) applyGaps(tx *store.Tx, report api.ProgressReport) error {
	now, lead := m.service.Clock.Now(), m.computeClockLead(report)
	facts, err := tx.LoadFacts()
	if err != nil {
		return err
	}
	for domain, gaps := range report.Gaps {
		for _, gap := range gaps {
			attempts, err := tx.ListAttemptsInPeriod(domain, now.Add(-time.Duration(gap.StartAgo)-ledger.ReportDelay-max(lead, 0)), now.Add(-time.Duration(gap.EndAgo)-min(lead, 0)))
			err = errors.Join(err, editAttempts(tx, attempts, func(attempt *ledger.Attempt) {
				// Other clocks than the device's date the first attempt of a sibling.
				mayBeAdopted := gap.IsLoss && attempt.Ticket == "" && attempt.Count == 1
				// On a slow clock, such an attempt from before a harmless outage seems to be inside it.
				if !gap.IsLoss && facts.IsWorking(attempt.Via) && report.Time.After(now) && !facts.IsLostInGap(*attempt, gap, report.Time) {
					return
				}
				// On a fast clock, so does one from after it. Its date has whole seconds, and is on the clock of
				// this relay only if no other can have delivered the copy.
				if !gap.IsLoss && facts.IsWorking(attempt.Via) && len(facts.Relays) == 1 && lead > 0 && attempt.SubmittedAt.Add(time.Second).After(report.Time.Add(-time.Duration(gap.EndAgo))) && attempt.Ticket == "" {
					return
				}
				if facts.IsLostInGap(*attempt, gap, now) || facts.IsLostInGap(attempt.ShiftSubmission(lead), gap, now) ||
					mayBeAdopted && facts.IsLostInGap(*attempt, gap, now.Add(-lead)) {
					attempt.SetOutcome(ledger.OutcomeLost, "", now)
				}
			}))
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *Monitor) applyProgress(tx *store.Tx, q inquiry, report api.ProgressReport, isSilenceEvidence bool) error {
	c := m.service
	facts, err := tx.LoadFacts()
	if err != nil {
		return err
	}
	attempts, err := m.listAttempts(tx, q.outcomes)
	// An attempt that was adopted during the request must not escape applyOwnGaps.
	hasOwnGaps := slices.Contains(q.domains, m.owner.Domain())
	now, maxLatency := c.Clock.Now(), c.scaleAtLeast(cmp.Or(c.Options.Announcement.LookupDelay, defaultMaxLatency), minRealMaxLatency)
	return errors.Join(err, editAttempts(tx, attempts, func(attempt *ledger.Attempt) {
		previous, destination := attempt.Outcome, report.Destinations[attempt.To.Domain()]
		if progress, found := report.Messages[attempt.Ticket]; found && attempt.Ticket != "" {
			attempt.ApplyProgress(progress, destination, maxLatency, now)
			attempt.ApplyClaim(progress, facts.SummarizeDestination(attempt.To.Domain()).Claim)
		} else if isSilenceEvidence && hasOwnGaps {
			attempt.ApplySilence(destination, now)
		}
		if attempt.Outcome == ledger.OutcomeDelayed && previous != ledger.OutcomeDelayed {
			m.restartSurveys(now)
		}
	}))
}

// HandleRestore reopens the attempts without a ticket that the relay of owner may
// have lost with its state. The relay itself says so about the others.
func (c *Service) HandleRestore(tx *store.Tx, owner profile.Address) error {
	attempts, err := c.NewMonitor(store.Mailbox{Address: owner}).listAttempts(tx, []ledger.Outcome{ledger.OutcomeSubmitted, ledger.OutcomeDelayed})
	err = errors.Join(err, profile.SaveJSONState(tx, buildRestoreStateName(owner), c.Clock.Now()))
	return errors.Join(err, c.reopenLocalAttempts(tx, owner), editAttempts(tx, attempts, func(attempt *ledger.Attempt) {
		if attempt.Ticket == "" {
			attempt.SetOutcome(ledger.OutcomeLost, "", c.Clock.Now())
		}
	}))
}

// reopenLocalAttempts withdraws the evidence that the relay of owner gave about its own users.
// The next check tells the tickets that it still knows from those that it has lost.
func (c *Service) reopenLocalAttempts(tx *store.Tx, owner profile.Address) error {
	attempts, err := tx.ListConfirmedAttempts(owner, owner.Domain())
	now := c.Clock.Now()
	tx.Notify(store.TopicProgress)
	return errors.Join(err, editAttempts(tx, attempts, func(attempt *ledger.Attempt) {
		switch {
		case now.Sub(attempt.SubmittedAt) > ticketLifetime:
		case attempt.Ticket == "":
			attempt.SetOutcome(ledger.OutcomeLost, "", now)
		default:
			attempt.SetOutcome(ledger.OutcomeSubmitted, "", now)
		}
	}))
}
