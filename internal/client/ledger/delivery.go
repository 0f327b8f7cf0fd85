package ledger

import (
	"cmp"
	"regexp"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/dsn"
)

// State says how far a delivery has got.
type State string

// The values of State.
const (
	// StatePending means that the recipient's relay is not known to have it.
	StatePending State = "pending"
	// StateRefused means that every listed address has refused it. It stays open.
	StateRefused State = "refused"
	// StateDelivered means that it has a valid receipt. It stays open.
	StateDelivered State = "delivered"
	// StateClosed means that the recipient's devices have fetched it, or that it has had a receipt and is no longer watched.
	StateClosed State = "closed"
	// StateCancelled means that the recipient must no longer get it.
	StateCancelled State = "cancelled"
)

// tooLargePattern matches the status codes of RFC 3463 in the text of a refusal.
var tooLargePattern = regexp.MustCompile(`(^|[ "])5\.(3\.4|2\.3)( |$)`)

// Delivery is what one device stores about one message or list version for one contact. Its JSON
// form is stored, and its times are on the device's clock. The zero value is a delivery that
// another device may have submitted.
type Delivery struct {
	// State and Reason are for display. Decide derives them, and Reason is empty while nothing has gone wrong.
	State  State  `json:"state,omitempty"`
	Reason string `json:"reason,omitempty"`
	// IsNew is true for a delivery that this device has written, and no relay has taken.
	IsNew bool `json:"is_new,omitempty"`
	// IsUnsent is true if another device has written it, and could not submit it. No copy is then under way.
	IsUnsent bool `json:"is_unsent,omitempty"`
	// MayBeSubmitted is true for a cancelled delivery until a query has shown whether a relay took it before a crash or a lost reply.
	MayBeSubmitted bool `json:"may_be_submitted,omitempty"`
	// Resend is the submission that an answer has called for.
	Resend Resend `json:"resend,omitzero"`
	// Targets has each address that the delivery was submitted to.
	Targets []Target `json:"targets,omitempty"`
	// TooLargeFor has the user's addresses whose relays have refused it for its size.
	TooLargeFor []address.Address `json:"too_large_for,omitempty"`
	SizeRetry   SizeRetry         `json:"size_retry,omitzero"`

	Receipt Receipt `json:"receipt,omitzero"`
	// IsAssumed is true for a handover whose only evidence is that the user's stock relay has reported nothing, and
	// for a pending delivery whose last notification of a delay is outdated.
	IsAssumed bool `json:"is_assumed,omitempty"`
	// AwaitsLink is true for a handover to a flagged address whose relay was unlinked. It is checked once that answers queries.
	AwaitsLink bool `json:"awaits_link,omitempty"`
	// IsUnverified is true for a handover of chat that the lineage of a Vostok relay has yet to confirm.
	IsUnverified bool `json:"is_unverified,omitempty"`
	// Copies has the positions at the recipient's other addresses. HasLostCopy is true once a relay has lost one of them.
	Copies      []Receipt `json:"copies,omitempty"`
	HasLostCopy bool      `json:"has_lost_copy,omitempty"`
	// FormerStoredAt is when the relay of Receipt first answered "stored" after its address had left the list.
	FormerStoredAt time.Time `json:"former_stored_at,omitzero"`
	// CheckedAt is the time of the first receipt or of the last recheck.
	CheckedAt    time.Time `json:"checked_at,omitzero"`
	RecheckCount int       `json:"recheck_count,omitempty"`
	AbsentSince  time.Time `json:"absent_since,omitzero"`
	Query        Query     `json:"query,omitzero"`
}

// Receipt says where a delivery was stored. Without a Position it stands for a handover to a server that answers no queries.
type Receipt struct {
	Address  address.Address `json:"address"`
	Position api.Position    `json:"position,omitzero"`
	// SentAt is set for mail that was sent without an ID, as by an earlier release. It is a Unix time before the arrival.
	SentAt int64 `json:"sent_at,omitempty"`
}

// IsHandover reports whether no query can confirm the receipt.
func (r Receipt) IsHandover() bool {
	return r.Address != "" && (r.Position == api.Position{} || r.SentAt != 0)
}

// Resend is a submission that is due. Via is the preferred route.
type Resend struct {
	To  []address.Address `json:"to"`
	Via address.Address   `json:"via,omitempty"`
}

// Query is the schedule of the queries about a delivery without a valid receipt.
type Query struct {
	// At is the time of the last query or submission. Count is the number of queries since Digest has changed.
	At    time.Time `json:"at,omitzero"`
	Count int       `json:"count,omitempty"`
	// RetryAfter is the delay that a busy relay has asked for.
	RetryAfter time.Duration `json:"retry_after,omitempty"`
	// Digest stands for the addresses, domain states and routes at that time. It is 0 before the first Decide.
	Digest uint32 `json:"digest,omitempty"`
}

// Problem is what has happened to the last submission to an address.
type Problem string

// The values of Problem.
const (
	ProblemNone     Problem = ""
	ProblemDelayed  Problem = "delayed"
	ProblemRefused  Problem = "refused"
	ProblemTooLarge Problem = "too_large"
)

// Target is the last submission of a delivery to one address.
type Target struct {
	Address address.Address `json:"address"`
	// Via is the user's address that it went through.
	Via         address.Address `json:"via,omitempty"`
	SubmittedAt time.Time       `json:"submitted_at,omitzero"`
	// Count is the number of submissions to Address.
	Count   int     `json:"count,omitempty"`
	Problem Problem `json:"problem,omitempty"`
	// Refusal is the text of the last refusal. It stays through further submissions, until one arrives.
	Refusal string `json:"refusal,omitempty"`
	// DelayedAt is when the last notification of a delay was read.
	DelayedAt time.Time `json:"delayed_at,omitzero"`
	// SizeLimit is the announced limit under which the last submission repeated one that was too large, or 0.
	SizeLimit int64 `json:"size_limit,omitempty"`
	// NextSizeLimit is the announced limit under which a repeat is planned. The submission moves it to SizeLimit.
	NextSizeLimit int64 `json:"next_size_limit,omitempty"`
}

func (t Target) isRefused() bool { return t.Problem == ProblemRefused || t.Problem == ProblemTooLarge }

// setRefusal records reason, which may come from another party.
func (t *Target) setRefusal(reason string) {
	t.Problem, t.Refusal = ProblemRefused, dsn.SanitizeText(cmp.Or(reason, "refused"))
	if tooLargePattern.MatchString(reason) {
		t.Problem = ProblemTooLarge
	}
}

// IsOpen reports whether the device still has to watch the delivery.
func (d Delivery) IsOpen() bool { return d.State != StateClosed && d.State != StateCancelled }

// ListLocations returns the addresses at which a copy may be: that of the receipt, or else the targets.
// Decide needs the states of their domains beside those of the listed addresses.
func (d Delivery) ListLocations() (locations []address.Address) {
	if d.Receipt.Address != "" {
		return []address.Address{d.Receipt.Address}
	}
	for _, target := range d.Targets {
		locations = append(locations, target.Address)
	}
	return locations
}

// GetTarget returns the zero value if the delivery was not submitted to the address to.
func (d Delivery) GetTarget(to address.Address) Target {
	if index := slices.IndexFunc(d.Targets, func(target Target) bool { return target.Address == to }); index >= 0 {
		return d.Targets[index]
	}
	return Target{}
}

// editTarget adds the target if it is missing. It leaves other copies of d unchanged.
func (d *Delivery) editTarget(to address.Address, edit func(*Target)) {
	d.Targets = slices.Clone(d.Targets)
	index := slices.IndexFunc(d.Targets, func(target Target) bool { return target.Address == to })
	if index < 0 {
		index, d.Targets = len(d.Targets), append(d.Targets, Target{Address: to})
	}
	edit(&d.Targets[index])
}

// RecordSubmission notes that the relay of via has taken the delivery for the address to, from any device.
func (d *Delivery) RecordSubmission(to, via address.Address, now time.Time) {
	d.editTarget(to, func(target *Target) {
		target.Via, target.SubmittedAt, target.Count, target.Problem = via, now, target.Count+1, ProblemNone
		target.SizeLimit, target.NextSizeLimit = target.NextSizeLimit, 0
	})
	if d.SizeRetry.Count > 0 {
		d.SizeRetry, d.Reason = SizeRetry{}, ""
	}
	d.IsNew, d.Resend, d.Receipt, d.AbsentSince, d.Query = false, Resend{}, Receipt{}, time.Time{}, Query{At: now}
	d.IsUnverified, d.Copies, d.HasLostCopy, d.FormerStoredAt = false, nil, false, time.Time{}
}

// AdoptSubmission returns the delivery that a sibling has submitted to targets through via. That proves no arrival.
func AdoptSubmission(targets []address.Address, via address.Address, now time.Time) Delivery {
	delivery := Delivery{IsUnsent: len(targets) == 0}
	for _, to := range targets {
		delivery.RecordSubmission(to, via, now)
	}
	return delivery
}

// RecordRefusal notes that the relay of via has refused a submission to the address to. After a
// refusal for its size, the submission stays due through the user's other relays.
func (d *Delivery) RecordRefusal(to, via address.Address, reason string, now time.Time) {
	if !tooLargePattern.MatchString(reason) {
		d.RecordSubmission(to, via, now)
		d.RecordProblem(to, true, reason)
	} else if !slices.Contains(d.TooLargeFor, via) {
		d.TooLargeFor, d.Reason = append(slices.Clip(d.TooLargeFor), via), dsn.SanitizeText(via.Domain()+": "+reason)
	}
}

// RecordDeferral notes that the user's relay has deferred a submission. Another device may succeed
// first, so a resend needs a new answer.
func (d *Delivery) RecordDeferral() { d.Resend = Resend{} }

// RecordReceipt saves receipt. Only a recheck restarts the timer of the rechecks.
func (d *Delivery) RecordReceipt(receipt Receipt, now time.Time) {
	if d.CheckedAt.IsZero() || receipt.IsHandover() != d.Receipt.IsHandover() {
		d.CheckedAt, d.RecheckCount = now, 0
	}
	d.IsNew, d.AwaitsLink, d.Resend, d.Receipt, d.AbsentSince, d.Targets = false, false, Resend{}, receipt, time.Time{}, slices.Clone(d.Targets)
	d.IsUnverified, d.FormerStoredAt = false, time.Time{}
	for index := range d.Targets {
		d.Targets[index].Problem, d.Targets[index].Refusal = ProblemNone, ""
	}
}

// RecordProblem notes that the last submission to the address to was refused for reason, or else that it is delayed.
func (d *Delivery) RecordProblem(to address.Address, isRefusal bool, reason string) {
	d.editTarget(to, func(target *Target) {
		if target.Problem = cmp.Or(target.Problem, ProblemDelayed); isRefusal {
			target.setRefusal(reason)
		}
	})
}

// RecordReport applies a delivery status notification about reported.Address. It voids a handover to that
// address, and makes a query due. A receipt with a position there is better evidence, and the report is then ignored.
func (d *Delivery) RecordReport(reported dsn.Recipient, now time.Time) {
	if reported.Action != dsn.Failed && reported.Action != dsn.Delayed || d.Receipt.Address == reported.Address && !d.Receipt.IsHandover() {
		return
	}
	if d.GetTarget(reported.Address).Count == 0 {
		d.editTarget(reported.Address, func(target *Target) { target.SubmittedAt, target.Count = now, 1 })
	}
	d.RecordProblem(reported.Address, reported.Action == dsn.Failed, cmp.Or(reported.Diagnostic, reported.Status, "no reason given"))
	if reported.Action == dsn.Delayed {
		d.editTarget(reported.Address, func(target *Target) { target.DelayedAt = now })
	}
	if d.Receipt.IsHandover() && d.Receipt.Address == reported.Address {
		d.Receipt = Receipt{}
	}
	d.Query.At = time.Time{}
}

// CopyForSibling returns what another device needs of d, with every timer started at now. That device
// gets a receipt with a position by its own query.
func (d Delivery) CopyForSibling(now time.Time) Delivery {
	if d.State == StateDelivered && !d.Receipt.IsHandover() {
		return Delivery{}
	}
	copied := Delivery{State: d.State, Reason: d.Reason, IsUnsent: d.IsNew || d.IsUnsent, Targets: slices.Clone(d.Targets), TooLargeFor: d.TooLargeFor, Receipt: d.Receipt, IsAssumed: d.IsAssumed, AwaitsLink: d.AwaitsLink, IsUnverified: d.IsUnverified}
	for index := range copied.Targets {
		copied.Targets[index].SubmittedAt = now
	}
	if d.Receipt.Address != "" {
		copied.CheckedAt = now
	}
	return copied
}
