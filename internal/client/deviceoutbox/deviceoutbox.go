// Package deviceoutbox holds announcements on the device, for an account whose
// relay is a stock chatmail relay and has no outbox.
//
// An [Entry] answers the requests that a relay's outbox would answer, so the
// announcement loop is the same for both. It keeps no chunks while it is held:
// the device builds them at the release, and then submits each as one ordinary
// message. The package does no I/O.
package deviceoutbox

import (
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
)

// A stock relay accepts 60 messages a minute from an account, in bursts of 10.
// Updates take half of the burst and four fifths of the rate, so chat still passes.
const (
	burstSize      = 5
	submitInterval = 1250 * time.Millisecond
)

// ComputePause returns how long to wait before a submission that follows
// submittedCount others without a break.
func ComputePause(submittedCount int) time.Duration {
	if submittedCount < burstSize {
		return 0
	}
	return submitInterval
}

// Message is one chunk, ready for submission. A retry sends the same bytes, so
// receivers can drop the repetition.
type Message struct {
	Recipients []address.Address `json:"recipients"`
	Data       []byte            `json:"data"`
}

// Entry is one announcement. The zero value is an announcement that was never
// uploaded.
type Entry struct {
	State    api.AnnouncementState `json:"state"`
	Revision uint64                `json:"revision"`
	Version  uint32                `json:"version"`
	// Digest is that of the eligible set that the loop last offered.
	Digest    []byte    `json:"digest,omitempty"`
	ReleaseAt time.Time `json:"release_at,omitzero"`
	Deadline  time.Time `json:"deadline,omitzero"`

	ChunkCount int `json:"chunk_count,omitempty"`
	// Pending holds the chunks that the relay has not accepted yet.
	Pending []Message `json:"pending,omitempty"`
	// AcceptedCount and Refused are the outcomes for the addresses of the other chunks.
	AcceptedCount int               `json:"accepted_count,omitempty"`
	Refused       []address.Address `json:"refused,omitempty"`
}

// Upload starts the hold, unless the entry exists already.
func (e *Entry) Upload(version uint32, digest []byte, releaseAfter, deadline time.Duration, now time.Time) {
	if e.State == "" {
		*e = Entry{State: api.StateHeld, Deadline: now.Add(deadline)}
		e.Amend(version, digest, &releaseAfter, now)
	}
}

// Amend changes a held entry. A nil releaseAfter keeps the release time.
func (e *Entry) Amend(version uint32, digest []byte, releaseAfter *time.Duration, now time.Time) {
	if e.State != api.StateHeld {
		return
	}
	e.Revision++
	e.Version, e.Digest = max(e.Version, version), digest
	if releaseAfter != nil {
		e.ReleaseAt = clock.Earliest(now.Add(*releaseAfter), e.Deadline)
	}
}

// Cancel leaves a tombstone, unless the entry is released or exceeds maxVersion.
func (e *Entry) Cancel(maxVersion uint32) {
	if e.State == "" || (e.State == api.StateHeld && e.Version <= maxVersion) {
		*e = Entry{State: api.StateCancelled, Revision: e.Revision, Version: e.Version}
	}
}

// IsDue reports whether the hold has ended. A release time that is further
// ahead than maxHold shows that the clock was set back, and also ends it.
func (e *Entry) IsDue(maxHold time.Duration, now time.Time) bool {
	return e.State == api.StateHeld && (!now.Before(e.ReleaseAt) || e.ReleaseAt.Sub(now) > maxHold)
}

// Release ends the hold, with the messages to submit.
func (e *Entry) Release(messages []Message) {
	e.State, e.ChunkCount, e.Pending = api.StateReleased, len(messages), messages
	e.finishIfEmpty()
}

// Accept records that the relay has accepted Pending[index] for all of its
// recipients except refused.
func (e *Entry) Accept(index int, refused []address.Address) {
	e.AcceptedCount += len(e.Pending[index].Recipients) - len(refused)
	e.Refused = append(e.Refused, refused...)
	e.Pending = slices.Delete(e.Pending, index, index+1)
	e.finishIfEmpty()
}

func (e *Entry) finishIfEmpty() {
	if len(e.Pending) == 0 {
		e.State = api.StateDone
	}
}

// GetStatus returns what a relay would answer. An address counts as delivered
// once the stock relay has accepted its chunk, because no more can be learned.
func (e *Entry) GetStatus(detail api.Detail, now time.Time) (api.AnnouncementStatus, error) {
	if e.State == "" {
		return api.AnnouncementStatus{}, api.Errorf(api.CodeNotFound, "this device does not hold the announcement")
	}
	status := api.AnnouncementStatus{
		State: e.State, Revision: e.Revision, Version: e.Version, RecipientsDigest: e.Digest,
		ChunkCount: e.ChunkCount, Delivered: e.AcceptedCount, Refused: len(e.Refused), Served: e.State == api.StateDone,
	}
	if e.State == api.StateHeld {
		status.ReleaseIn = api.Duration(max(e.ReleaseAt.Sub(now), 0))
	}
	for _, message := range e.Pending {
		for _, recipient := range message.Recipients {
			status.Undelivered = append(status.Undelivered, api.UndeliveredRecipient{Address: recipient})
		}
	}
	status.Pending = len(status.Undelivered)
	for _, recipient := range e.Refused {
		status.Undelivered = append(status.Undelivered, api.UndeliveredRecipient{Address: recipient, Refused: true})
	}
	if detail != api.DetailUndelivered {
		status.Undelivered = nil
	}
	return status, nil
}
