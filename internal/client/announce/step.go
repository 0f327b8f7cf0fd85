package announce

import (
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
)

// Action is the kind of a [Step].
type Action int

// The actions. Each says which fields of [Result] the caller fills.
const (
	// ActionWait ends the pass. The next one is due at Step.Until, or when the
	// account state changes.
	ActionWait Action = iota
	// ActionReadRecipients selects the eligible contacts: Result.Digest.
	ActionReadRecipients
	// ActionSyncRecord merges the account state with the copy of the account
	// record on each of Step.Hosts, atomically per copy: Result.Copies.
	ActionSyncRecord
	// ActionProbe checks that the relay accepts Step.Login: Result.Err.
	ActionProbe
	// ActionObserve gets the status: Result.Status and Result.Err, as for all
	// actions below.
	ActionObserve
	// ActionUpload creates the announcement with the current list and the
	// contacts of the last ActionReadRecipients.
	ActionUpload
	// ActionAmend changes the held announcement.
	ActionAmend
	// ActionCancel cancels the announcement unless it exceeds Step.Version.
	ActionCancel
)

// RecipientsEdit says what an amendment does with the chunks.
type RecipientsEdit int

// The values of RecipientsEdit.
const (
	// RecipientsKeep leaves the chunks as they are.
	RecipientsKeep RecipientsEdit = iota
	// RecipientsReplace uploads this device's eligible set.
	RecipientsReplace
	// RecipientsMerge also keeps the held recipients that this device does not
	// know; see [MergeRecipients].
	RecipientsMerge
)

// Step is one action for the caller to perform. Fields that its action does not
// need are zero.
type Step struct {
	Action       Action
	Announcement account.Announcement
	Login        api.Credentials
	// Version is the version of the list to upload, or the limit of a
	// cancellation. In an amendment, 0 keeps the content.
	Version    uint32
	Recipients RecipientsEdit
	IfRevision uint64
	// ReleaseAfter is nil in an amendment that keeps the release time.
	ReleaseAfter    *api.Duration
	ReleaseDeadline api.Duration
	// IsRetry asks for a short pause first, in which a relay can restart.
	IsRetry bool
	Hosts   []string
	// SkipsSlowCopies is set while a relay may hold an announcement; see MayEndAfter.
	SkipsSlowCopies bool
	// Rechecks are requests to repeat while the step is slow. The first status
	// ends the step, and is its only result: Result.Recovered.
	Rechecks []Recheck
	// Until is zero if nothing is left to do.
	Until time.Time
}

// MayEndAfter reports whether ActionSyncRecord, once it has result, should wait
// only briefly for the other copies and return them as pending. state is the
// one that the step merges. A change that [ApplySiblingWrite] merges meanwhile
// has the same effect.
func (s Step) MayEndAfter(result CopyResult, state *account.State) bool {
	return s.SkipsSlowCopies && result.Err == nil || result.State != nil && !state.Includes(result.State)
}

// Result is the outcome of a [Step].
type Result struct {
	Digest []byte
	// Copies has one entry for each of Step.Hosts.
	Copies []CopyResult
	// Holder is this device, if ActionProbe has found a relay without an outbox,
	// or if this device holds the announcement of the step.
	Holder api.ID
	// Status and Err are the return values of the [api.Client] method.
	Status api.AnnouncementStatus
	Err    error
	// Recovered has an ID if one of Step.Rechecks has ended the step.
	Recovered Report
}

// IsAnswered reports whether the step succeeded, or failed with a status from its relay.
func (r Result) IsAnswered() bool { return r.Err == nil || r.Status.State != "" }
