package outbox

import (
	"time"

	"example.org/vostok/internal/api"
)

// State is what a relay knows about one announcement, apart from its payloads
// and addresses. The zero value is an unknown announcement. Its methods are the
// whole state machine: they do no I/O, read no clock and return a new value.
//
// An announcement is released by the one transition whose result
// [State.IsReleased] while its receiver is not.
type State struct {
	// Stage is empty for an unknown announcement.
	Stage    api.AnnouncementState
	Revision uint64
	Version  uint32
	// Digest is the client's digest of the recipients.
	Digest string

	// UpdatedAt is the time of the last upload or amendment while the
	// announcement is held, and afterwards the time at which Stage changed.
	UpdatedAt time.Time
	// ReleaseAt is when a held announcement is released.
	ReleaseAt time.Time
	// Deadline is the latest ReleaseAt that an amendment can set.
	Deadline time.Time
	// Hold is the longest hold time that the client has requested.
	Hold time.Duration

	ChunkCount int
	// RecipientCount counts the addresses in all chunks.
	RecipientCount int
	Progress       Progress
}

// Progress counts recipients by their last outcome.
type Progress struct {
	Delivered, Refused, Deferred int
}

// Exists reports whether the relay has the announcement or its tombstone.
func (s State) Exists() bool { return s.Stage != "" }

// IsReleased reports whether the chunks have been handed to the queue.
func (s State) IsReleased() bool { return s.Stage == api.StateReleased || s.Stage == api.StateDone }

// IsServed reports whether every recipient has had a delivery attempt. The
// receipt is sent by the transition that makes it true.
func (s State) IsServed() bool {
	return s.IsReleased() && s.Progress.Delivered+s.Progress.Refused+s.Progress.Deferred == s.RecipientCount
}

// Upload creates the announcement if it is unknown. Otherwise it returns s and
// a conflict.
func (s State) Upload(upload api.Announcement, now time.Time) (State, error) {
	if s.Exists() {
		return s, s.newConflict(now, "announcement exists in state %s", s.Stage)
	}
	s = State{
		Stage:     api.StateHeld,
		Revision:  1,
		Version:   upload.Content.Version,
		UpdatedAt: now,
		Deadline:  now.Add(time.Duration(upload.ReleaseDeadline)),
	}
	return s.withRecipients(upload.Recipients).withHold(upload.ReleaseAfter, now), nil
}

// Amend applies an amendment to a held announcement. If a precondition fails,
// it returns s and an [*api.Error].
func (s State) Amend(amendment api.Amendment, now time.Time) (State, error) {
	switch {
	case !s.Exists():
		return s, newNotFoundError()
	case s.Stage != api.StateHeld:
		return s, s.newConflict(now, "announcement is %s, expected held", s.Stage)
	case amendment.IfRevision != s.Revision:
		return s, s.newConflict(now, "if_revision is %d, but the announcement has revision %d", amendment.IfRevision, s.Revision)
	case amendment.Content != nil && amendment.Content.Version <= s.Version:
		return s, s.newConflict(now, "content.version is %d, expected more than %d", amendment.Content.Version, s.Version)
	}
	s.Revision++
	s.UpdatedAt = now
	if amendment.Content != nil {
		s.Version = amendment.Content.Version
	}
	if amendment.Recipients != nil {
		s = s.withRecipients(*amendment.Recipients)
	}
	if amendment.ReleaseAfter != nil {
		s = s.withHold(*amendment.ReleaseAfter, now)
	}
	return s, nil
}

// Cancel turns an unknown announcement, or a held one with a version of at most
// maxVersion, into a tombstone. It leaves any other as it is.
func (s State) Cancel(maxVersion uint32, now time.Time) State {
	if s.Exists() && (s.Stage != api.StateHeld || s.Version > maxVersion) {
		return s
	}
	return State{Stage: api.StateCancelled, Revision: s.Revision, Version: s.Version, UpdatedAt: now}
}

// Restart describes the last start of the relay.
type Restart struct {
	At time.Time
	// Grace is how long after At the relay waits for cancellations.
	Grace time.Duration
}

// Advance releases a held announcement that is due.
//
// While the relay was down, a device may have uploaded the announcement
// elsewhere. So one that no device has written since the restart is postponed
// until the grace period ends, which is never longer than its own hold time.
func (s State) Advance(now time.Time, restart Restart) State {
	if s.Stage != api.StateHeld || now.Before(s.ReleaseAt) {
		return s
	}
	graceEnd := restart.At.Add(min(restart.Grace, s.Hold))
	// If now precedes the restart, the clock was set back and the grace is over.
	if s.UpdatedAt.Before(restart.At) && !now.Before(restart.At) && now.Before(graceEnd) {
		s.ReleaseAt = graceEnd
		return s
	}
	return s.release(now)
}

// AddProgress adds delta to the counters of a released announcement. A deferred
// recipient that gets a final outcome counts as -1 in delta.Deferred.
func (s State) AddProgress(delta Progress, now time.Time) State {
	if s.Stage != api.StateReleased {
		return s
	}
	s.Progress.Delivered += delta.Delivered
	s.Progress.Refused += delta.Refused
	s.Progress.Deferred += delta.Deferred
	if s.countPending() == 0 {
		s.Stage, s.UpdatedAt = api.StateDone, now
	}
	return s
}

// GetStatus returns what the API reports about an announcement that exists.
func (s State) GetStatus(now time.Time) api.AnnouncementStatus {
	status := api.AnnouncementStatus{
		State:      s.Stage,
		Revision:   s.Revision,
		Version:    s.Version,
		ChunkCount: s.ChunkCount,
		Delivered:  s.Progress.Delivered,
		Pending:    s.countPending(),
		Refused:    s.Progress.Refused,
		Served:     s.IsServed(),
	}
	if s.Digest != "" {
		status.RecipientsDigest = []byte(s.Digest)
	}
	if s.Stage == api.StateHeld {
		status.ReleaseIn = api.Duration(max(s.ReleaseAt.Sub(now), 0))
	}
	return status
}

func (s State) countPending() int {
	return s.RecipientCount - s.Progress.Delivered - s.Progress.Refused
}

func (s State) withRecipients(recipients api.Recipients) State {
	s.Digest = string(recipients.Digest)
	s.ChunkCount = len(recipients.Chunks)
	s.RecipientCount = 0
	for _, chunk := range recipients.Chunks {
		s.RecipientCount += len(chunk.Recipients)
	}
	return s
}

// withHold sets the release time, and releases at once if it has passed.
func (s State) withHold(releaseAfter api.Duration, now time.Time) State {
	s.Hold = max(s.Hold, time.Duration(releaseAfter))
	s.ReleaseAt = now.Add(time.Duration(releaseAfter))
	if s.Deadline.Before(s.ReleaseAt) {
		s.ReleaseAt = s.Deadline
	}
	if now.Before(s.ReleaseAt) {
		return s
	}
	return s.release(now)
}

func (s State) release(now time.Time) State {
	s.Stage, s.UpdatedAt = api.StateReleased, now
	return s.AddProgress(Progress{}, now) // Without recipients, it is done.
}

func (s State) newConflict(now time.Time, format string, arguments ...any) error {
	conflict := api.Errorf(api.CodeConflict, format, arguments...)
	conflict.Announcement = new(s.GetStatus(now))
	return conflict
}

func newNotFoundError() error {
	return api.Errorf(api.CodeNotFound, "announcement does not exist")
}
