package check

import "fmt"

const (
	maxExampleCount  = 5
	maxExampleLength = 300
)

// The keys of Summary.Counters.
const (
	// CounterMovers counts users with a saved change.
	CounterMovers = "movers"
	// CounterChangesSaved counts the changes that contacts are owed.
	CounterChangesSaved = "changes_saved"
	// CounterDecryptedDeliveries counts deliveries that were decrypted with the
	// recipient's own key. The others were matched to a decrypted payload.
	CounterDecryptedDeliveries = "deliveries_decrypted_by_recipient"
	// CounterAppliedDeliveries counts pairs of a contact and a mover where a
	// device of the contact stored the final list.
	CounterAppliedDeliveries = "deliveries_applied_by_client"
	// CounterAppliedByDevices counts pairs of a device and a mover where the
	// device stored the final list.
	CounterAppliedByDevices = "final_lists_applied_by_devices"
	// CounterAppliedAtUnknownTime counts changes that only the audit saw applied.
	CounterAppliedAtUnknownTime = "changes_applied_at_unknown_time"
	// CounterMergedCopies counts the slices for several addresses of a contact that
	// drains have forwarded to one mailbox.
	CounterMergedCopies = "update_copies_merged_by_forwarding"
	// CounterSplitSets counts the versions that took further messages, because a limit
	// of the protocol made a device upload some contacts again.
	CounterSplitSets = "sets_split_by_failover"
	// CounterRepeatedCopies counts all other further copies of a version in one mailbox.
	CounterRepeatedCopies = "repeated_update_copies"
	// CounterSecondPayloads counts further payloads of a version in any mailboxes of
	// a contact. Each was sent by another holder, or uploaded again.
	CounterSecondPayloads = "second_update_payloads"
	// CounterFetchedUpdateBytes sums the sizes of all fetched updates.
	CounterFetchedUpdateBytes = "fetched_update_bytes"
	// CounterInjectedUpdates counts fetched updates that a fault made.
	CounterInjectedUpdates = "injected_updates_fetched"
	// CounterPairsNotJudged counts pairs of a mover and a contact without a verdict, as the sum of the
	// next five. It lacks the pairs whose contact was on a lost host, which no other host knows.
	CounterPairsNotJudged = "pairs_not_judged"
	// CounterPairsWithLostMover counts those whose mover was on a lost host.
	CounterPairsWithLostMover = "pairs_not_judged_mover_lost"
	// CounterPairsWithLostRelay counts those that failed while a relay of either user was on one.
	CounterPairsWithLostRelay = "pairs_not_judged_relay_lost"
	// CounterPairsAwaitingRelease counts those whose holder still waited for two lost record relays.
	CounterPairsAwaitingRelease = "pairs_not_judged_record_relays_lost"
	// CounterPairsNotAudited counts those whose contact the audit skipped.
	CounterPairsNotAudited = "pairs_not_judged_not_audited"
	// CounterPairsWithFailedAudit counts those whose contact's audit failed.
	CounterPairsWithFailedAudit = "pairs_not_judged_audit_failed"
	// CounterChatNotJudged counts the messages without a verdict, because of a lost relay or a recipient without an audit.
	CounterChatNotJudged = "chat_not_judged"
	// CounterUsersNotAudited counts the users for whom the audit had no time.
	CounterUsersNotAudited = "users_not_audited"
	// CounterUsersWithFailedAudit counts the users whose audit failed. A run with any must not pass.
	CounterUsersWithFailedAudit = "users_audit_failed"
	// CounterChatResends counts, for each message and recipient, the submissions after the first.
	// One to some members of a group counts for all.
	CounterChatResends = "chat_resends"
	// CounterChatViaOldAddress counts stored messages that were sent to a removed address.
	CounterChatViaOldAddress = "chat_via_old_address"
)

// The keys of Summary.Maxima.
const (
	// MaximumUpdateBytes is the size of the largest fetched update.
	MaximumUpdateBytes = "update_bytes"
	// MaximumKeyPackets is the largest number of key packets in a fetched update.
	MaximumKeyPackets = "key_packets_per_update"
)

// Result is the verdict on one promise.
type Result struct {
	Checked    int64 `json:"checked"`
	Violations int64 `json:"violations"`
	// Examples describes the first few violations.
	Examples []string `json:"examples,omitempty"`
}

func (r *Result) addViolation(format string, arguments ...any) {
	r.Violations++
	if len(r.Examples) < maxExampleCount {
		r.Examples = append(r.Examples, fmt.Sprintf("%.*s", maxExampleLength, fmt.Sprintf(format, arguments...)))
	}
}

func (r *Result) merge(other *Result) {
	r.Checked += other.Checked
	r.Violations += other.Violations
	r.Examples = append(r.Examples, other.Examples...)
	r.Examples = r.Examples[:min(len(r.Examples), maxExampleCount)]
}

// Promises holds the verdicts on the five promises, and on four rules that follow from them.
type Promises struct {
	// Reach checks pairs of a mover and an eligible contact.
	Reach Result `json:"reach"`
	// NoRegression checks stored lists.
	NoRegression Result `json:"no_regression"`
	// Drain checks chat messages.
	Drain Result `json:"drain"`
	// Budget checks the versions that a contact got from a mover.
	Budget Result `json:"budget"`
	// Privacy checks fetched updates.
	Privacy Result `json:"privacy"`
	// NoRepeats checks the copies of a version in a contact's mailboxes.
	NoRepeats Result `json:"no_repeats"`
	// Forwarding checks unfetched mail in the mailboxes of removed addresses.
	Forwarding Result `json:"forwarding"`
	// DevicesAgree checks the own lists and the sent messages of a user's devices.
	DevicesAgree Result `json:"devices_agree"`
	// Status checks the reported counts of reached contacts.
	Status Result `json:"status"`
}

// NamedResult is a Result with the name of its promise.
type NamedResult struct {
	Name string
	*Result
}

// List returns the verdicts in the order of the promises.
func (p *Promises) List() []NamedResult {
	return []NamedResult{
		{"reach", &p.Reach}, {"no_regression", &p.NoRegression}, {"drain", &p.Drain},
		{"budget", &p.Budget}, {"privacy", &p.Privacy}, {"no_repeats", &p.NoRepeats},
		{"forwarding", &p.Forwarding}, {"devices_agree", &p.DevicesAgree}, {"status", &p.Status},
	}
}

// Summary is the mergeable result of one or more hosts. Its JSON encoding stays
// below 50 kB.
type Summary struct {
	Promises Promises `json:"promises"`
	// ContactDeliveries counts the updates found in eligible contacts'
	// mailboxes, at most one for each mover, contact and burst.
	ContactDeliveries int64            `json:"contact_deliveries"`
	FaultsFired       map[string]int64 `json:"faults_fired"`
	// SecondSets counts the contacts with an exempt second set, and Exemptions all
	// other exempt failures. The keys are the causes.
	SecondSets map[string]int64 `json:"second_sets"`
	Exemptions map[string]int64 `json:"excused"`
	Counters   map[string]int64 `json:"counters"`
	Maxima     map[string]int64 `json:"maxima"`
	// FaultEffects has the keys of history.Event.GetFaultKey, and NoFault.
	FaultEffects map[string]FaultEffect `json:"fault_effects,omitempty"`
	// ChatByFault has the samples of ChatLatency that began while one key's faults alone, or their aftermath, were on the path.
	ChatByFault map[string]Histogram `json:"chat_by_fault,omitempty"`

	SaveToApplied    Histogram `json:"save_to_applied"`
	ReleaseToApplied Histogram `json:"release_to_applied"`
	ChatLatency      Histogram `json:"chat_latency"`
	// The healthy histograms have the samples without a fault on their path, and the
	// faulty ones the others. HealthyPeakChat covers the messages of Options.Peak.
	HealthySaveToApplied Histogram `json:"healthy_save_to_applied"`
	FaultySaveToApplied  Histogram `json:"faulty_save_to_applied"`
	HealthyChat          Histogram `json:"healthy_chat"`
	FaultyChat           Histogram `json:"faulty_chat"`
	HealthyPeakChat      Histogram `json:"healthy_peak_chat"`
	// MoverChat covers the messages between two users who have both left a dead relay. A latency
	// counts from the later of the two moves, if the message was sent before that.
	MoverChat Histogram `json:"mover_chat"`

	// RecipientOrder and ChunkMembership test uploads against the contacts' activity.
	RecipientOrder  ChiSquared `json:"recipient_order"`
	ChunkMembership ChiSquared `json:"chunk_membership"`
}

// NewSummary returns the summary of no hosts.
func NewSummary() *Summary {
	return &Summary{
		FaultsFired: map[string]int64{}, SecondSets: map[string]int64{}, Exemptions: map[string]int64{},
		Counters: map[string]int64{}, Maxima: map[string]int64{},
	}
}

// Merge adds the summary of other hosts to s, which must come from NewSummary
// or from a Checker.
func (s *Summary) Merge(other *Summary) {
	otherResults := other.Promises.List()
	for index, result := range s.Promises.List() {
		result.merge(otherResults[index].Result)
	}
	s.ContactDeliveries += other.ContactDeliveries
	addCounts(s.FaultsFired, other.FaultsFired)
	addCounts(s.SecondSets, other.SecondSets)
	addCounts(s.Exemptions, other.Exemptions)
	addCounts(s.Counters, other.Counters)
	for key, effect := range other.FaultEffects {
		s.addEffect(key, effect)
	}
	for key, added := range other.ChatByFault {
		total := s.ChatByFault[key]
		total.Merge(added)
		setEntry(&s.ChatByFault, key, total)
	}
	s.RecipientOrder.merge(other.RecipientOrder)
	s.ChunkMembership.merge(other.ChunkMembership)
	for name, value := range other.Maxima {
		s.Maxima[name] = max(s.Maxima[name], value)
	}
	s.SaveToApplied.Merge(other.SaveToApplied)
	s.ReleaseToApplied.Merge(other.ReleaseToApplied)
	s.ChatLatency.Merge(other.ChatLatency)
	s.HealthySaveToApplied.Merge(other.HealthySaveToApplied)
	s.FaultySaveToApplied.Merge(other.FaultySaveToApplied)
	s.HealthyChat.Merge(other.HealthyChat)
	s.FaultyChat.Merge(other.FaultyChat)
	s.HealthyPeakChat.Merge(other.HealthyPeakChat)
	s.MoverChat.Merge(other.MoverChat)
}

func addCounts(total, counts map[string]int64) {
	for name, count := range counts {
		total[name] += count
	}
}
