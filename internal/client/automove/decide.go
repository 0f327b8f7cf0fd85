package automove

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/timing"
)

const (
	day = 24 * time.Hour

	defaultSpread       = 48 * time.Hour
	defaultUrgentSpread = time.Hour
	defaultMinOutage    = 3 * day
	// minRelaxedNotice leaves a whole drain after the last move of defaultSpread.
	minRelaxedNotice = defaultSpread + timing.DrainDuration
	// maxLeadTime is the start of a spread in which nobody moves: online users are told first,
	// and an operator can still correct a notice.
	maxLeadTime = 5 * time.Minute
	// minChangeInterval is how long an address from an automatic move stays at least.
	minChangeInterval = day
	// siblingDelay separates the attempts of an account's devices, so that normally only one does the work.
	siblingDelay = 20 * time.Second

	// infoInterval is the greatest age of what a device knows about a relay.
	infoInterval = day
	// restartTolerance keeps a relay's restart from sending all of its online users to its partners.
	restartTolerance = 10 * time.Minute
	// minAskInterval also applies while a device is offline.
	minAskInterval = time.Minute
)

// Connection is what the device has seen of one of its mailboxes.
type Connection struct {
	// FailingSince is zero if the last attempt succeeded.
	FailingSince time.Time
	// WasOnline is true if the running process has been connected before.
	WasOnline bool
}

// Input has everything that Decide depends on. All times are on the device's clock.
type Input struct {
	Now time.Time
	// Secret is the same on all of the account's devices.
	Secret [32]byte
	Device api.ID
	State  *account.State
	// ClockOffset is how far the times of State are ahead of the device's clock.
	ClockOffset time.Duration
	// Relays is by domain.
	Relays      map[string]Relay
	Connections map[address.Address]Connection
	Options     types.AutoMoveOptions
}

// Decision is about one current address.
type Decision struct {
	Address address.Address
	// AskAt is when to read the info of its relay again, and if that fails, the reports of Observers.
	AskAt     time.Time
	Observers []string
	// IsFailing is true if the device cannot log in to the mailbox.
	IsFailing bool

	// Cause is empty if no move is planned. The remaining fields are then zero.
	Cause types.AutoMoveCause
	// DueAt is the same on all devices. This one starts at StartAt.
	DueAt, StartAt time.Time
	// Targets are the relays to try, in order.
	Targets []string
	// OnlyRemoves means that there is no target, but that the user has an address on a suggested relay.
	OnlyRemoves bool
}

// IsPossible reports whether the decision names a change. Otherwise a Cause only warns.
func (d Decision) IsPossible() bool { return len(d.Targets) > 0 || d.OnlyRemoves }

// Decide returns a decision for each current address. Before a caller acts on one, it merges the account
// record, asks the relay and the observers again, and repeats the call.
func Decide(input Input) (decisions []Decision) {
	options := &input.Options
	if options.IsDisabled {
		return nil
	}
	options.Spread, options.UrgentSpread = cmp.Or(options.Spread, defaultSpread), cmp.Or(options.UrgentSpread, defaultUrgentSpread)
	options.MinOutage = cmp.Or(options.MinOutage, defaultMinOutage)
	for _, current := range input.State.ListAddresses() {
		decisions = append(decisions, input.decide(current))
	}
	return decisions
}

func (input Input) decide(current address.Address) Decision {
	relay, connection := input.Relays[current.Domain()], input.Connections[current]
	if relay.isNoticeWithdrawn() {
		relay.Notice = nil
	}
	seed := hmac.New(sha256.New, input.Secret[:])
	seed.Write([]byte(current))
	random := rand.New(rand.NewChaCha8([32]byte(seed.Sum(nil))))
	// The account has the same position in each period over which moves are spread.
	position := random.Float64()
	spread := func(start time.Time, period time.Duration) time.Time {
		leadTime := min(maxLeadTime, period/12)
		return start.Add(leadTime + time.Duration(position*float64(period-leadTime)))
	}

	decision := Decision{Address: current, IsFailing: !connection.FailingSince.IsZero()}
	// The device's own failure proves nothing: it may be offline.
	isSilent := decision.IsFailing && !relay.HasAnswered && !relay.AskedAt.Before(connection.FailingSince)
	var outageDueAt time.Time
	cause := types.AutoMoveCauseOutage
	if report := relay.Outage; isSilent && report != nil {
		if report.Duration > 0 {
			outageDueAt = spread(relay.AskedAt.Add(input.Options.MinOutage-time.Duration(report.Duration)), input.Options.UrgentSpread)
		}
		// Devices that have missed the notice return at different times, and need no spread.
		if date := report.ClosingDate; relay.Notice == nil && !date.IsZero() && (outageDueAt.IsZero() || date.Before(outageDueAt)) {
			outageDueAt, cause = date, types.AutoMoveCauseShutdown
		}
	}
	if decision.IsFailing && !input.State.AutoMove.IsOff {
		decision.Observers = input.listObservers(current.Domain())
	}
	decision.AskAt = input.computeAskTime(relay, connection, len(decision.Observers) > 0)

	dueAt := outageDueAt
	if notice := relay.Notice; notice != nil {
		noticeDueAt := spread(notice.Date, input.Options.UrgentSpread)
		if remaining := notice.Date.Sub(notice.AnnouncedAt); len(notice.SuggestedRelays) > 0 && remaining >= minRelaxedNotice {
			noticeDueAt = spread(notice.AnnouncedAt, input.Options.Spread)
		} else if len(notice.SuggestedRelays) > 0 {
			noticeDueAt = spread(notice.AnnouncedAt, max(min(input.Options.UrgentSpread, remaining), 0))
		}
		if noticeDueAt = noticeDueAt.Add(-relay.ClockOffset); dueAt.IsZero() || noticeDueAt.Before(dueAt) {
			dueAt, cause = noticeDueAt, types.AutoMoveCauseShutdown
		}
	}
	// The second half of the account's changes is reserved for the user.
	if dueAt.IsZero() || input.State.AutoMove.IsOff || !input.State.CanReplaceRecordRelays() {
		return decision
	}
	if added := input.State.Changes[input.State.FindAddition(current)]; added.IsAutomatic() {
		// A change that is dated in the future must not block the move until then.
		if addedAt := added.Time.Time().Add(-input.ClockOffset); addedAt.Sub(input.Now) < minChangeInterval && dueAt.Sub(addedAt) < minChangeInterval {
			dueAt = addedAt.Add(minChangeInterval)
		}
	}
	decision.Cause, decision.DueAt = cause, dueAt.Truncate(time.Second)
	decision.StartAt = dueAt.Add(time.Duration(max(slices.Index(input.State.ListLinkedDevices(), input.Device), 0)) * siblingDelay)
	// From then on, a sibling that has missed the notice moves too, and must select the same relay.
	isGone := isSilent && (!outageDueAt.IsZero() && !outageDueAt.After(input.Now) || relay.Notice != nil && !relay.Notice.Date.After(input.Now.Add(relay.ClockOffset)))
	decision.Targets, decision.OnlyRemoves = input.selectTargets(current.Domain(), random.Uint64(), isGone)
	return decision
}

// computeAskTime takes hasObservers, which is true if the mailbox fails and other relays can report on it.
func (input Input) computeAskTime(relay Relay, connection Connection, hasObservers bool) time.Time {
	routineAt := relay.AskedAt.Add(infoInterval)
	switch {
	case relay.AskedAt.IsZero() || relay.AskedAt.After(input.Now.Add(minAskInterval)): // The clock was set back.
		return input.Now
	case !hasObservers:
		return routineAt
	case relay.AskedAt.Before(connection.FailingSince) && connection.WasOnline:
		return connection.FailingSince.Add(restartTolerance)
	case relay.AskedAt.Before(connection.FailingSince):
		return clock.Earliest(connection.FailingSince, input.Now)
	case !relay.HasAnswered && relay.Outage == nil:
		return relay.AskedAt.Add(minAskInterval)
	case relay.HasAnswered || relay.Outage.Duration == 0:
		// The observers notice an outage later than a device does, so the interval grows with its age.
		return clock.Earliest(routineAt, relay.AskedAt.Add(max(relay.AskedAt.Sub(connection.FailingSince), restartTolerance)))
	}
	return routineAt
}

// listPartners returns those of the relay at domain: from its last answer, or else from the sign-up of a sibling.
func (input Input) listPartners(domain string) []string {
	if relay := input.Relays[domain]; relay.HasEverAnswered || len(relay.Partners) > 0 {
		return relay.Partners
	}
	for _, change := range slices.Backward(input.State.Changes) {
		if len(change.Added) > 0 && change.Added[0].Address.Domain() == domain {
			return change.Partners
		}
	}
	return nil
}

// listObservers returns the partners of the relay at domain, and the user's other relays.
func (input Input) listObservers(domain string) []string {
	observers := slices.DeleteFunc(slices.Clone(input.listPartners(domain)), input.State.HasLeft)
	for _, other := range input.State.ListAddresses() {
		if other.Domain() != domain && !slices.Contains(observers, other.Domain()) {
			observers = append(observers, other.Domain())
		}
	}
	return observers
}

// selectTargets returns the suggestions of the relay at domain, then its partners, and then those of the user's
// other relays, without the relays on which the user has or had an address. If it is gone, the suggestions come last.
func (input Input) selectTargets(domain string, seed uint64, isGone bool) (targets []string, onlyRemoves bool) {
	var ownDomains []string
	for _, current := range input.State.ListAddresses() {
		ownDomains = append(ownDomains, current.Domain())
	}
	addTargets := func(domains []string, weights map[string]uint64) {
		var weighted []move.Target
		for _, candidate := range slices.Sorted(slices.Values(domains)) {
			weighted = append(weighted, move.Target{Domain: candidate, Weight: weights[candidate]})
		}
		for _, candidate := range move.OrderTargets(rand.New(rand.NewPCG(seed, 0)), weighted) {
			if !slices.Contains(ownDomains, candidate) && !input.State.HasLeft(candidate) && !slices.Contains(targets, candidate) {
				targets = append(targets, candidate)
			}
		}
	}
	notice := cmp.Or(input.Relays[domain].Notice, &api.ShutdownNotice{})
	if !isGone {
		addTargets(notice.SuggestedRelays, notice.Weights)
	}
	for _, own := range append([]string{domain}, ownDomains...) {
		addTargets(input.listPartners(own), nil)
	}
	addTargets(notice.SuggestedRelays, notice.Weights)
	return targets, len(targets) == 0 && slices.ContainsFunc(notice.SuggestedRelays, func(suggested string) bool {
		return slices.Contains(ownDomains, suggested) && input.Relays[suggested].Notice == nil
	})
}
