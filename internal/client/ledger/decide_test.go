package ledger

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/dsn"
)

var (
	storedPosition = api.Position{Epoch: 1, Sequence: 5}
	upDomain       = Domain{State: api.DomainUp, Lineage: api.Lineage{{Epoch: 2}, {Epoch: 1, Sequence: 5}}}
	// rolledBackDomain has lost storedPosition.
	rolledBackDomain = Domain{State: api.DomainUp, Lineage: api.Lineage{{Epoch: 2}, {Epoch: 1, Sequence: 4}}}
)

// scenario is a delivery to a recipient whose only address is old.
type scenario struct {
	t *testing.T
	Decision
	input Input
}

func newScenario(t *testing.T) *scenario {
	return &scenario{t: t, Decision: Decision{Delivery: Delivery{IsNew: true}}, input: Input{
		Now: now, MaxLatency: 10 * time.Second, Addresses: []ListedAddress{{Address: old}},
		OwnRelays: OwnRelays{Relays: []Relay{{Address: first, IsCurrent: true}, {Address: second, IsCurrent: true}}},
		Domains:   Domains{old.Domain(): upDomain, moved.Domain(): upDomain},
	}}
}

func (s *scenario) advanceClock(duration time.Duration) { s.input.Now = s.input.Now.Add(duration) }

func (s *scenario) setState(to address.Address, state api.DomainState) {
	s.input.Domains[to.Domain()] = Domain{State: state, Lineage: s.input.Domains[to.Domain()].Lineage}
}

func (s *scenario) moveRecipient() { s.input.Addresses = []ListedAddress{{Address: moved}} }

// moveRecipientAfter is moveRecipient for a list that is signed once delay has passed.
func (s *scenario) moveRecipientAfter(delay time.Duration, isFlagged bool) {
	s.advanceClock(delay)
	s.input.Addresses, s.input.ListedAt = []ListedAddress{{moved, isFlagged}}, s.input.Now
}

func (s *scenario) submitDelivery() {
	s.RecordSubmission(s.input.Addresses[0].Address, first, s.input.Now)
	s.advanceClock(FirstQueryDelay)
}

// applyAnswers requires that a query is due, and answers it for the first listed address.
func (s *scenario) applyAnswers(answers ...Answer) {
	s.t.Helper()
	s.applyAnswersByAddress(Answers{s.input.Addresses[0].Address: answers})
}

// applyAnswersAfterMove requires a query that includes the former address. The new one lacks the delivery.
func (s *scenario) applyAnswersAfterMove(former Answer) {
	s.t.Helper()
	if actual := Decide(s.Delivery, s.input).FormerAddress; actual != old {
		s.t.Fatalf("FormerAddress is %q, expected %q", actual, old)
	}
	s.applyAnswersByAddress(Answers{moved: {newAnswer(api.DeliveryAbsent, "")}, old: {former}})
}

func (s *scenario) applyAnswersByAddress(answers Answers) {
	s.t.Helper()
	if s.Decision = Decide(s.Delivery, s.input); !s.NeedsQuery {
		s.t.Fatalf("no query is due: %+v", s.Decision)
	}
	input := s.input
	input.Answers = answers
	if s.Decision = Decide(s.Delivery, input); s.NeedsQuery {
		s.t.Fatalf("the answers %+v cause another query at once", answers)
	}
}

func (s *scenario) storeDelivery() {
	s.t.Helper()
	s.submitDelivery()
	s.applyAnswers(newAnswer(api.DeliveryStored, ""))
}

func (s *scenario) handOverDelivery() {
	s.t.Helper()
	s.input.Domains[old.Domain()] = Domain{State: api.DomainForeign}
	s.submitDelivery()
	s.applyAnswers(newAnswer(api.DeliveryHandedOver, ""))
}

func (s *scenario) bounceDelivery(diagnostic string) {
	s.RecordReport(dsn.Recipient{Address: old, Action: dsn.Failed, Diagnostic: diagnostic}, s.input.Now)
}

func (s *scenario) decideAgain() { s.Decision = Decide(s.Delivery, s.input) }

func newAnswer(status api.DeliveryStatus, cause api.DeliveryCause) Answer {
	answer := Answer{Via: first, DeliveryAnswer: api.DeliveryAnswer{Status: status, Cause: cause}}
	if status == api.DeliveryStored {
		answer.Position = storedPosition
	}
	return answer
}

func TestDecide(t *testing.T) {
	absent, queued := newAnswer(api.DeliveryAbsent, ""), newAnswer(api.DeliveryWait, api.CauseQueued)
	stored, handedOver := newAnswer(api.DeliveryStored, ""), newAnswer(api.DeliveryHandedOver, "")
	absentAtSecond, stock := Answer{Via: second, DeliveryAnswer: absent.DeliveryAnswer}, Answer{Via: first, IsStock: true}
	type outcome struct {
		state                                State
		sendTo, via                          address.Address
		needsQuery, isUnreached, needsLookup bool
	}
	pending, delivered := outcome{state: StatePending}, outcome{state: StateDelivered}
	unreached := outcome{state: StatePending, isUnreached: true}
	resent := outcome{state: StatePending, sendTo: old, via: first, needsLookup: true}
	sentToNewAddress := outcome{state: StatePending, sendTo: moved, via: first}
	for _, test := range []struct {
		name     string
		run      func(*scenario)
		expected outcome
	}{
		{"a new delivery is submitted", (*scenario).decideAgain, outcome{state: StatePending, sendTo: old}},
		{"an excluded delivery is cancelled", func(s *scenario) { s.input.IsExcluded = true; s.decideAgain() }, outcome{state: StateCancelled}},
		{"a missing key prevents the submission", func(s *scenario) { s.input.Key = KeyMissing; s.decideAgain() }, pending},
		{"an unusable key fails the submission", func(s *scenario) { s.input.Key = KeyUnusable; s.decideAgain() }, outcome{state: StateRefused}},
		{"the first query waits", func(s *scenario) { s.RecordSubmission(old, first, now); s.decideAgain() }, pending},
		{"stored keeps the delivery open", (*scenario).storeDelivery, delivered},
		{"fetched closes", func(s *scenario) { s.submitDelivery(); s.applyAnswers(newAnswer(api.DeliveryFetched, "")) }, outcome{state: StateClosed}},
		{"a valid receipt spares a forced query", func(s *scenario) {
			s.storeDelivery()
			s.input.IsForced = true
			s.advanceClock(13 * day)
			s.decideAgain()
		}, delivered},
		{"a recheck looks the recipient up", func(s *scenario) { s.storeDelivery(); s.advanceClock(15 * day); s.applyAnswers(stored) },
			outcome{state: StateDelivered, needsLookup: true}},
		{"a query between rechecks does not restart their timer", func(s *scenario) {
			s.storeDelivery()
			s.advanceClock(10 * day)
			s.moveRecipient()
			s.applyAnswers(stored)
			s.advanceClock(5 * day)
			s.decideAgain()
		}, outcome{state: StateDelivered, needsQuery: true}},
		{"a clock that is set back makes the recheck due", func(s *scenario) { s.storeDelivery(); s.advanceClock(-day); s.decideAgain() },
			outcome{state: StateDelivered, needsQuery: true}},
		{"absent at a recheck causes a resend", func(s *scenario) { s.storeDelivery(); s.advanceClock(15 * day); s.applyAnswers(absent) }, resent},
		{"a mailbox that is gone at a recheck causes lookups", func(s *scenario) {
			s.storeDelivery()
			s.advanceClock(15 * day)
			s.applyAnswers(newAnswer(api.DeliveryWait, api.CauseNoMailbox))
			s.decideAgain()
		}, unreached},
		{"a rollback causes a resend", func(s *scenario) {
			s.storeDelivery()
			s.input.Domains[old.Domain()] = rolledBackDomain
			s.applyAnswers(absent)
		}, resent},
		{"an outage causes lookups and no query", func(s *scenario) { s.storeDelivery(); s.setState(old, api.DomainDown); s.decideAgain() }, unreached},
		{"the receipt outlasts an outage", func(s *scenario) {
			s.storeDelivery()
			s.setState(old, api.DomainDown)
			s.decideAgain()
			s.setState(old, api.DomainUp)
			s.decideAgain()
		}, delivered},
		{"a foreign server invalidates the receipt", func(s *scenario) { s.storeDelivery(); s.setState(old, api.DomainForeign); s.decideAgain() }, unreached},
		// Mail that went over SMTP has its ID too, and so needs no rule of its own.
		{"a sibling's delivery that a rollback has lost is resent", func(s *scenario) {
			s.Delivery, s.input.Domains[old.Domain()] = Delivery{}, rolledBackDomain
			s.submitDelivery()
			s.applyAnswers(absent)
		}, resent},
		{"a restart before the first answer causes no resend", func(s *scenario) {
			s.submitDelivery()
			s.setState(old, api.DomainForeign)
			s.applyAnswers(newAnswer(api.DeliveryWait, api.CauseForeignServer))
			s.setState(old, api.DomainUp)
			s.applyAnswers(stored)
		}, delivered},
		{"a handover outlasts the replacement of a stock relay by a Vostok relay", func(s *scenario) {
			s.handOverDelivery()
			s.input.Domains[old.Domain()], s.input.IsForced = upDomain, true
			s.decideAgain()
		}, delivered},
		{"a second bounce fails a second handover", func(s *scenario) {
			for range 2 {
				s.handOverDelivery()
				s.bounceDelivery("550 no")
			}
			s.applyAnswers(handedOver)
		}, outcome{state: StateRefused, isUnreached: true}},
		{"a drain gets time to forward", func(s *scenario) { s.storeDelivery(); s.moveRecipient(); s.applyAnswers(absent) }, outcome{state: StatePending, needsLookup: true}},
		{"what a drain has not forwarded in time is resent", func(s *scenario) {
			s.storeDelivery()
			s.moveRecipient()
			s.applyAnswers(absent)
			s.advanceClock(ForwardDelay)
			s.applyAnswers(absent)
		}, sentToNewAddress},
		{"a dead relay forwards nothing", func(s *scenario) {
			s.storeDelivery()
			s.moveRecipient()
			s.setState(old, api.DomainDown)
			s.applyAnswers(absent)
		}, sentToNewAddress},
		{"an earlier address forwards past a dead relay", func(s *scenario) {
			s.storeDelivery()
			s.moveRecipient()
			s.setState(old, api.DomainDown)
			s.input.Drained, s.input.Domains["first.test"] = []address.Address{"bob@first.test"}, upDomain
			s.applyAnswers(absent)
		}, outcome{state: StatePending, needsLookup: true}},
		{"an earlier address on a dead relay forwards nothing", func(s *scenario) {
			s.storeDelivery()
			s.moveRecipient()
			s.setState(old, api.DomainDown)
			s.input.Drained, s.input.Domains["first.test"] = []address.Address{"bob@first.test"}, Domain{State: api.DomainDown}
			s.applyAnswers(absent)
		}, sentToNewAddress},
		{"a move of Delta Chat from a running stock relay closes an earlier handover", func(s *scenario) {
			s.input.MayShowRepeats = true
			s.handOverDelivery()
			s.moveRecipientAfter(2*day, false)
			s.applyAnswers(absent)
		}, outcome{state: StateClosed}},
		{"a move of Delta Chat from a running stock relay repeats what follows the last read receipt", func(s *scenario) {
			s.input.MayShowRepeats, s.input.IsUnread = true, true
			s.handOverDelivery()
			s.moveRecipientAfter(2*day, false)
			s.applyAnswers(absent)
			s.advanceClock(ForwardDelay)
			s.applyAnswers(absent)
		}, sentToNewAddress},
		{"a move of Vostok from a running stock relay repeats what the new relay does not know", func(s *scenario) {
			s.handOverDelivery()
			s.moveRecipientAfter(2*day, true)
			s.applyAnswers(absent)
			s.advanceClock(ForwardDelay)
			s.applyAnswers(absent)
		}, sentToNewAddress},
		{"a move from a dead stock relay repeats an earlier handover", func(s *scenario) {
			s.input.MayShowRepeats = true
			s.handOverDelivery()
			s.moveRecipientAfter(2*day, false)
			s.setState(old, api.DomainDown)
			s.applyAnswers(absent)
		}, sentToNewAddress},
		{"a handover at the time of a move is repeated, however late the list arrives", func(s *scenario) {
			s.input.MayShowRepeats = true
			s.handOverDelivery()
			s.moveRecipientAfter(time.Hour, false)
			s.advanceClock(5 * day)
			s.applyAnswers(absent)
			s.advanceClock(ForwardDelay)
			s.applyAnswers(absent)
		}, sentToNewAddress},
		{"a list from a fast clock closes no recent handover", func(s *scenario) {
			s.input.MayShowRepeats = true
			s.handOverDelivery()
			s.moveRecipientAfter(time.Hour, false)
			s.input.ListedAt = s.input.ListedAt.Add(3 * day)
			s.applyAnswers(absent)
			s.advanceClock(ForwardDelay)
			s.applyAnswers(absent)
		}, sentToNewAddress},
		{"a move without fetched IDs closes what was fetched at the former relay", func(s *scenario) {
			s.storeDelivery()
			s.moveRecipientAfter(2*day, false)
			s.applyAnswersAfterMove(stored)
			s.advanceClock(api.Week)
			s.applyAnswersAfterMove(newAnswer(api.DeliveryFetched, ""))
		}, outcome{state: StateClosed}},
		{"a move without fetched IDs keeps the receipt until the former relay can report a fetch", func(s *scenario) {
			s.storeDelivery()
			s.moveRecipientAfter(2*day, false)
			s.applyAnswersAfterMove(stored)
			s.decideAgain()
		}, delivered},
		{"a move without fetched IDs repeats what stays unfetched at the former relay", func(s *scenario) {
			s.storeDelivery()
			s.moveRecipientAfter(2*day, false)
			for _, delay := range []time.Duration{fetchReportDelay, ForwardDelay, 0} {
				s.applyAnswersAfterMove(stored)
				s.advanceClock(delay)
			}
		}, sentToNewAddress},
		{"a move without fetched IDs repeats what was in a banned mailbox", func(s *scenario) {
			s.storeDelivery()
			s.moveRecipientAfter(2*day, false)
			s.applyAnswersAfterMove(newAnswer(api.DeliveryWait, api.CauseNoMailbox))
			s.advanceClock(ForwardDelay)
			s.applyAnswersAfterMove(newAnswer(api.DeliveryWait, api.CauseNoMailbox))
		}, sentToNewAddress},
		{"a block closes a delivery with a valid receipt", func(s *scenario) { s.storeDelivery(); s.input.IsExcluded = true; s.decideAgain() }, outcome{state: StateClosed}},
		{"a block cancels a delivery whose relay has died", func(s *scenario) {
			s.storeDelivery()
			s.setState(old, api.DomainDown)
			s.input.IsExcluded = true
			s.applyAnswers(newAnswer(api.DeliveryWait, api.CauseDomainDown))
		}, outcome{state: StateCancelled}},
		{"a refusal for a missing mailbox fails without its bounce", func(s *scenario) {
			s.submitDelivery()
			refused := newAnswer(api.DeliveryWait, api.CauseNoMailbox)
			refused.Reason = "550 5.1.1 no such mailbox"
			s.applyAnswers(refused)
		}, outcome{state: StateRefused, isUnreached: true}},
		{"a bounce that follows a receipt does not fail the next outage", func(s *scenario) {
			s.storeDelivery()
			s.bounceDelivery("550 no")
			s.setState(old, api.DomainDown)
			s.decideAgain()
		}, unreached},
		{"a receipt for Delta Chat is rechecked daily", func(s *scenario) {
			s.input.MayShowRepeats = true
			s.storeDelivery()
			s.advanceClock(day)
			s.applyAnswers(newAnswer(api.DeliveryFetched, ""))
		}, outcome{state: StateClosed}},
		{"a move without fetched IDs closes no receipt that was rolled back", func(s *scenario) {
			s.storeDelivery()
			s.moveRecipientAfter(2*day, false)
			s.input.Domains[old.Domain()] = rolledBackDomain
			s.applyAnswers(absent)
		}, outcome{state: StatePending, needsLookup: true}},
		{"a move with fetched IDs closes no receipt", func(s *scenario) {
			s.storeDelivery()
			s.moveRecipientAfter(2*day, true)
			s.applyAnswers(absent)
		}, outcome{state: StatePending, needsLookup: true}},
		{"an address that has refused forwards nothing", func(s *scenario) {
			s.submitDelivery()
			s.bounceDelivery("550 retired")
			s.moveRecipient()
			s.applyAnswers(absent)
		}, sentToNewAddress},
		{"the user's relay queues for a new address that is down", func(s *scenario) {
			s.storeDelivery()
			s.moveRecipient()
			s.setState(old, api.DomainDown)
			s.setState(moved, api.DomainDown)
			s.applyAnswers(newAnswer(api.DeliveryWait, api.CauseDomainDown))
			if len(s.SendTo) > 0 {
				s.t.Error("the first answer causes a resend, though the user's own relay may be cut off")
			}
			s.advanceClock(ForwardDelay)
			s.applyAnswers(newAnswer(api.DeliveryWait, api.CauseDomainDown))
		}, sentToNewAddress},
		{"a running drain serves a new address that is down", func(s *scenario) {
			s.storeDelivery()
			s.moveRecipient()
			s.setState(moved, api.DomainDown)
			s.applyAnswers(newAnswer(api.DeliveryWait, api.CauseDomainDown))
			s.advanceClock(day)
			s.applyAnswers(newAnswer(api.DeliveryWait, api.CauseDomainDown))
		}, unreached},
		{"a full mailbox that lacks it gets a resend", func(s *scenario) {
			s.submitDelivery()
			s.applyAnswers(newAnswer(api.DeliveryWait, api.CauseMailboxFull))
		}, resent},
		{"a full disk gets a resend of chat", func(s *scenario) {
			s.submitDelivery()
			s.applyAnswers(newAnswer(api.DeliveryWait, api.CauseDiskFull))
		}, resent},
		{"a full disk gets no resend of an update", func(s *scenario) {
			s.input.IsUpdate = true
			s.submitDelivery()
			s.applyAnswers(newAnswer(api.DeliveryWait, api.CauseDiskFull))
		}, unreached},
		{"a delivery without known targets waits", func(s *scenario) { s.Delivery = Delivery{}; s.applyAnswers(absent) }, outcome{state: StatePending, needsLookup: true}},
		{"a queued delivery is not resent", func(s *scenario) { s.submitDelivery(); s.applyAnswers(queued, absentAtSecond) }, pending},
		{"a late delivery causes lookups", func(s *scenario) { s.submitDelivery(); s.advanceClock(time.Minute); s.applyAnswers(queued) }, unreached},
		{"a relay that cannot connect is bypassed", func(s *scenario) {
			s.submitDelivery()
			s.applyAnswers(Answer{Via: first, DomainState: api.DomainDown, DeliveryAnswer: queued.DeliveryAnswer}, absentAtSecond)
		}, outcome{state: StatePending, sendTo: old, via: second, needsLookup: true}},
		{"a busy relay causes no lookup and no forced query", func(s *scenario) {
			s.submitDelivery()
			s.applyAnswers(Answer{Via: first, DeliveryAnswer: api.DeliveryAnswer{Status: api.DeliveryRetryAfter, RetryAfter: api.Duration(time.Minute)}}, absentAtSecond)
			s.advanceClock(59 * time.Second)
			s.input.IsForced = true
			s.decideAgain()
		}, pending},
		{"submissions are limited", func(s *scenario) {
			for range MaxSubmissionCount {
				s.submitDelivery()
			}
			s.advanceClock(2 * day)
			s.applyAnswers(absent)
		}, pending},
		{"a handover causes a lookup after 30 days", func(s *scenario) { s.handOverDelivery(); s.advanceClock(31 * day); s.decideAgain() },
			outcome{state: StateDelivered, needsLookup: true}},
		{"a handover closes a day after the lookup", func(s *scenario) {
			s.handOverDelivery()
			s.advanceClock(31 * day)
			s.decideAgain()
			s.advanceClock(day)
			s.decideAgain()
		}, outcome{state: StateClosed}},
		{"a clock that is set back closes no handover", func(s *scenario) { s.handOverDelivery(); s.advanceClock(-day); s.decideAgain() }, delivered},
		{"a handover to a flagged address is no evidence", func(s *scenario) { s.handOverDelivery(); s.input.Addresses[0].IsFlagged = true; s.decideAgain() }, unreached},
		{"a bounce voids a handover", func(s *scenario) { s.handOverDelivery(); s.bounceDelivery("550 no"); s.applyAnswers(handedOver) },
			outcome{state: StateRefused, isUnreached: true}},
		{"a refusal is retried through the next relay", func(s *scenario) {
			s.handOverDelivery()
			s.bounceDelivery("550 no")
			s.advanceClock(RepeatBackoff.Initial)
			s.applyAnswers(handedOver, absentAtSecond)
		}, outcome{state: StateRefused, sendTo: old, via: second}},
		{"a bounce does not void a receipt", func(s *scenario) { s.storeDelivery(); s.bounceDelivery("550 no"); s.decideAgain() }, delivered},
		{"stored clears a refusal", func(s *scenario) { s.submitDelivery(); s.bounceDelivery("550 no"); s.applyAnswers(stored) }, delivered},
		{"a refused delivery is queried before its cancellation", func(s *scenario) {
			s.submitDelivery()
			s.applyAnswers(newAnswer(api.DeliveryAbsent, api.CauseRefused))
			s.input.IsExcluded = true
			s.applyAnswers(stored)
		}, outcome{state: StateClosed}},
		{"what is too large for the recipient is not resent", func(s *scenario) {
			s.submitDelivery()
			s.advanceClock(day)
			s.applyAnswers(newAnswer(api.DeliveryAbsent, api.CauseTooLarge), absentAtSecond)
		}, outcome{state: StateRefused, isUnreached: true}},
		{"what is too large for one own relay goes through the next", func(s *scenario) { s.RecordRefusal(old, first, "552 5.3.4 too large", now); s.decideAgain() },
			outcome{state: StatePending, sendTo: old, via: second}},
		{"what is too large for all own relays fails", func(s *scenario) {
			s.RecordRefusal(old, first, "552 5.3.4 too large", now)
			s.RecordRefusal(old, second, "552 5.3.4 too large", now)
			s.decideAgain()
		}, outcome{state: StateRefused}},
		{"a stock relay gets time to report", func(s *scenario) { s.submitDelivery(); s.applyAnswers(stock, absentAtSecond) }, pending},
		{"silence of a stock relay is a handover", func(s *scenario) {
			s.submitDelivery()
			s.advanceClock(ReportDelay)
			s.applyAnswers(stock, absentAtSecond)
		}, delivered},
		{"a move voids nothing for a user with only stock relays", func(s *scenario) { s.handOverDelivery(); s.moveRecipient(); s.applyAnswers(stock) }, delivered},
		{"a stock relay retries a bounce", func(s *scenario) {
			s.submitDelivery()
			s.bounceDelivery("550 no")
			s.advanceClock(ReportDelay)
			s.applyAnswers(stock)
		}, outcome{state: StateRefused, sendTo: old, via: first}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScenario(t)
			test.run(s)
			actual := outcome{state: s.State, via: s.Via, needsQuery: s.NeedsQuery, isUnreached: s.IsUnreached, needsLookup: s.NeedsLookup}
			if len(s.SendTo) > 0 {
				actual.sendTo = slices.Max(s.SendTo)
			}
			if actual != test.expected {
				t.Errorf("outcome is %+v, expected %+v; decision: %+v", actual, test.expected, s.Decision)
			}
			if !s.ReviewAt.IsZero() && !s.ReviewAt.After(s.input.Now) {
				t.Errorf("ReviewAt %v is not after %v", s.ReviewAt, s.input.Now)
			}
		})
	}
}

func TestRecheckIntervalsDouble(t *testing.T) {
	for isUpdate, expectedDays := range map[bool][]int{false: {14, 28, 56, 56, 56}, true: {14, 28, 56, 112, 112}} {
		s := newScenario(t)
		s.input.IsUpdate, s.input.Jitter = isUpdate, 0.3
		s.storeDelivery()
		for _, days := range expectedDays {
			if interval, least := s.ReviewAt.Sub(s.input.Now), time.Duration(days)*day; interval < least || interval > least+day {
				t.Fatalf("IsUpdate %v: the next recheck is in %v, expected %d days and up to one more", isUpdate, interval, days)
			}
			s.input.Now = s.ReviewAt
			s.applyAnswers(newAnswer(api.DeliveryStored, ""))
		}
	}
}

func TestRefusalIsRetriedAtDoublingIntervalsForAbout30Days(t *testing.T) {
	s, refused := newScenario(t), newAnswer(api.DeliveryAbsent, api.CauseRefused)
	var submissionTimes []time.Time
	for s.decideAgain(); s.input.Now.Sub(now) < 60*day; s.decideAgain() {
		if len(s.SendTo) > 0 {
			submissionTimes = append(submissionTimes, s.input.Now)
			s.submitDelivery()
		} else if s.NeedsQuery {
			s.applyAnswers(refused)
		} else {
			s.input.Now = s.ReviewAt
		}
	}
	for index, submittedAt := range submissionTimes[1:] {
		if interval, least := submittedAt.Sub(submissionTimes[index]), min(5*time.Minute<<min(index, 9), day); interval < least || interval > least+15*time.Minute {
			t.Errorf("retry %d follows after %v, expected %v and up to one query interval", index, interval, least)
		}
	}
	if total := slices.MaxFunc(submissionTimes, time.Time.Compare).Sub(now); s.State != StateRefused || total < 28*day || total > 32*day {
		t.Errorf("the state is %q after retries for %v, expected refused after about 30 days", s.State, total)
	}
}

func TestQueriesToABusyRelayBackOff(t *testing.T) {
	s, queryCount := newScenario(t), 0
	s.submitDelivery()
	for start := s.input.Now; s.input.Now.Sub(start) < 30*time.Minute; s.input.Now = s.ReviewAt {
		s.applyAnswers(Answer{Via: first, DeliveryAnswer: api.DeliveryAnswer{Status: api.DeliveryRetryAfter, RetryAfter: api.Duration(5 * time.Second)}})
		queryCount++
	}
	if queryCount > 10 {
		t.Errorf("%d queries in 30 minutes, expected at most 10", queryCount)
	}
}
