package check

import "fmt"

const (
	maxExampleCount  = 5
	maxExampleLength = 200
)

// The keys of Summary.Counters.
const (
	// CounterMovers counts users with a saved change.
	CounterMovers = "movers"
	// CounterChangesSaved counts the changes that contacts are owed.
	CounterChangesSaved = "changes_saved"
	// CounterChangesLostWithDevice counts changes whose only copy was on a lost device.
	CounterChangesLostWithDevice = "changes_lost_with_device"
	// CounterChunks counts uploaded chunks that were not cancelled.
	CounterChunks = "chunks"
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
	// CounterRepeatedCopies counts further copies of an update in one mailbox.
	CounterRepeatedCopies = "repeated_update_copies"
	// CounterFetchedUpdateBytes sums the sizes of all fetched updates.
	CounterFetchedUpdateBytes = "fetched_update_bytes"
	// CounterInjectedUpdates counts fetched updates that a fault made.
	CounterInjectedUpdates = "injected_updates_fetched"
	// CounterUnreachableContacts counts eligible contacts with no mailbox left.
	CounterUnreachableContacts = "unreachable_contacts"
	// CounterUnreachableChat counts messages to users with no mailbox left.
	CounterUnreachableChat = "chat_to_unreachable_users"
	// CounterRedirections counts uploads that repeat an update to a contact who moved.
	CounterRedirections = "redirections"
	// CounterUncheckedBetweenHosts counts deliveries between hosts that a loss of
	// data might excuse. Neither host can tell, so they are not judged.
	CounterUncheckedBetweenHosts = "unchecked_between_hosts"
	// CounterSecondUpdatesBetweenHosts counts contacts who got a second set from
	// another host in a run with faults. The mover's host judges the set.
	CounterSecondUpdatesBetweenHosts = "second_updates_between_hosts"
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

// Promises holds the five verdicts. Checked counts pairs of a mover and an
// eligible contact for Reach, stored lists for NoRegression, chat messages for
// Drain, bursts for Budget, and fetched updates for Privacy.
type Promises struct {
	Reach        Result `json:"reach"`
	NoRegression Result `json:"no_regression"`
	Drain        Result `json:"drain"`
	Budget       Result `json:"budget"`
	Privacy      Result `json:"privacy"`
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
		{"budget", &p.Budget}, {"privacy", &p.Privacy},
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
	// SecondSets and Excused count what faults explain, by cause.
	SecondSets map[string]int64 `json:"second_sets"`
	Excused    map[string]int64 `json:"excused"`
	Counters   map[string]int64 `json:"counters"`
	Maxima     map[string]int64 `json:"maxima"`

	SaveToApplied    Histogram `json:"save_to_applied"`
	ReleaseToApplied Histogram `json:"release_to_applied"`
	ChatLatency      Histogram `json:"chat_latency"`

	// RecipientOrder and ChunkMembership test uploads against the contacts' activity.
	RecipientOrder  ChiSquared `json:"recipient_order"`
	ChunkMembership ChiSquared `json:"chunk_membership"`

	UpdateLedger Ledger `json:"update_ledger"`
	ChatLedger   Ledger `json:"chat_ledger"`
}

// NewSummary returns the summary of no hosts.
func NewSummary() *Summary {
	return &Summary{
		FaultsFired: map[string]int64{}, SecondSets: map[string]int64{}, Excused: map[string]int64{},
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
	addCounts(s.Excused, other.Excused)
	addCounts(s.Counters, other.Counters)
	s.RecipientOrder.merge(other.RecipientOrder)
	s.ChunkMembership.merge(other.ChunkMembership)
	for name, value := range other.Maxima {
		s.Maxima[name] = max(s.Maxima[name], value)
	}
	s.SaveToApplied.Merge(other.SaveToApplied)
	s.ReleaseToApplied.Merge(other.ReleaseToApplied)
	s.ChatLatency.Merge(other.ChatLatency)
	s.UpdateLedger.merge(&other.UpdateLedger)
	s.ChatLedger.merge(&other.ChatLedger)
}

func addCounts(total, counts map[string]int64) {
	for name, count := range counts {
		total[name] += count
	}
}

// Settle judges the deliveries between hosts and the statistical tests. Call it
// once, after the last Merge.
//
// The merged summary does not say whether the recipient of a missing delivery
// was online, so each one counts as an unfinished latency.
func (s *Summary) Settle() {
	s.settleShuffle()
	missingUpdates := s.UpdateLedger.settle(&s.Promises.Reach, "the final list")
	s.SaveToApplied.Unfinished += missingUpdates
	s.ReleaseToApplied.Unfinished += missingUpdates
	s.ChatLatency.Unfinished += s.ChatLedger.settle(&s.Promises.Drain, "a chat message")
}
