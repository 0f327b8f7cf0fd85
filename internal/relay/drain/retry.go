package drain

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// maxUIDRanges bounds the row of a drain. Past it, the closest ranges merge.
const maxUIDRanges = 32

// retryBackoff spaces the retries of one target.
var retryBackoff = clock.Backoff{Initial: replayInterval, Max: 24 * time.Hour}

// uidRange includes both ends.
type uidRange struct{ first, last uint32 }

var allUIDs = uidRange{1, math.MaxUint32}

// importedUID stands for all imported mail. That counts as unfetched here whatever its result,
// and earlier releases refuse all of it, so its refusal must not hold back other mail.
const importedUID = 0

// uidRanges is sorted and disjoint, and is never modified in place.
type uidRanges []uidRange

func (r uidRanges) containsUID(uid uint32) bool {
	return slices.ContainsFunc(r, func(each uidRange) bool { return each.first <= uid && uid <= each.last })
}

// addRange returns a superset of r and added.
func (r uidRanges) addRange(added uidRange) uidRanges {
	ranges := append(slices.Clone(r), added)
	slices.SortFunc(ranges, func(a, b uidRange) int { return cmp.Compare(a.first, b.first) })
	getDistance := func(index int) int64 { return int64(ranges[index+1].first) - int64(ranges[index].last) }
	for len(ranges) > 1 {
		closest := 0
		for index := range len(ranges) - 1 {
			if getDistance(index) < getDistance(closest) {
				closest = index
			}
		}
		if getDistance(closest) > 1 && len(ranges) <= maxUIDRanges {
			break
		}
		ranges[closest].last = max(ranges[closest].last, ranges[closest+1].last)
		ranges = slices.Delete(ranges, closest+1, closest+2)
	}
	return ranges
}

// retryState is what a target lacks although it was forwarded, and how that goes out again.
type retryState struct {
	// missingChat has the chat that the target has refused or lost since the last retry began.
	missingChat uidRanges
	// hasRefusedSlice is true if it has refused any slice since then.
	hasRefusedSlice bool
	// refusalSequence is that of the last sliceRefusal that was applied.
	refusalSequence uint64
	// isRetryRequested starts a retry at retryAt, or after the present backlog.
	isRetryRequested bool
	retryAt          time.Time
	retryCount       int
	// Below retryEndUID, the backlog has only retriedChat, and slices only with retriesSlices.
	retryEndUID   uint32
	retriedChat   uidRanges
	retriesSlices bool
	// sentQuarantinedUIDs has the quarantined slices that were forwarded before, and that no retry has missed.
	sentQuarantinedUIDs []uint32
	// firstSequence and lastSequence enclose the queue's sequences of the confirmed chat, or are zero.
	firstSequence, lastSequence uint64
}

// hasRefused reports whether the target lacks a delivered message that is neither queued nor in its backlog.
func (r *retryState) hasRefused() bool {
	return r.hasRefusedSlice || slices.ContainsFunc(r.missingChat, func(each uidRange) bool { return each.last != importedUID })
}

func (r *retryState) hasRefusedImport() bool { return r.missingChat.containsUID(importedUID) }

// needsFromBacklog reports whether message is still to be enqueued for the target.
func (t *target) needsFromBacklog(message mailbox.Message) bool {
	isRetried := t.retriesSlices
	if !message.IsSlice() {
		isRetried = t.retriedChat.containsUID(message.UID) || message.IsImported() && t.retriedChat.containsUID(importedUID)
	}
	return t.isInBacklog(message.UID) && (message.UID >= t.retryEndUID || isRetried)
}

// startRetries turns what a target lacks into its backlog, if that is requested and due. It
// leaves out the mail that every linked device has fetched.
func (s *Service) startRetries(tx *store.Tx, current *state) error {
	now := s.options.Clock.Now()
	for index := range current.targets {
		entry := &current.targets[index]
		if !entry.isRetryRequested || entry.hasBacklog() {
			continue
		} else if now.Before(entry.retryAt) {
			s.timers.Add(tx, entry.retryAt, []byte(current.owner))
			continue
		}
		status, err := s.options.Mailboxes.GetStatus(tx, current.owner)
		if err != nil {
			return err
		}
		if entry.backlogNext, err = s.findFirstUnfetchedUID(tx, current.owner); err != nil {
			return err
		}
		if entry.backlogEnd, entry.isReplay = status.NextUID, true; now.Sub(entry.retryAt) > retryBackoff.Max {
			entry.retryCount = 0
		}
		entry.retryState = retryState{
			retryAt: now.Add(retryBackoff.ComputeBound(entry.retryCount)), retryCount: entry.retryCount + 1,
			retryEndUID: status.NextUID, retriedChat: entry.missingChat, retriesSlices: entry.hasRefusedSlice,
			firstSequence: entry.firstSequence, lastSequence: entry.lastSequence, refusalSequence: entry.refusalSequence,
		}
		entry.clearSolvedProblem()
	}
	return nil
}

// findFirstUnfetchedUID returns the UID below which every linked device of owner has acknowledged all mail.
func (s *Service) findFirstUnfetchedUID(reader store.Reader, owner address.Address) (uint32, error) {
	devices, err := s.options.Mailboxes.ListDevices(reader, owner)
	if len(devices) == 0 {
		return 1, err
	}
	return slices.MinFunc(devices, func(a, b mailbox.Device) int { return cmp.Compare(a.Cursor, b.Cursor) }).Cursor + 1, err
}

// clearSolvedProblem ends the problem of a target that has all mail.
func (t *target) clearSolvedProblem() {
	if !t.lacksMail() {
		t.problem = ""
	}
}

func (r *retryState) encodeFields(row *store.Encoder) {
	for _, ranges := range []uidRanges{r.missingChat, r.retriedChat} {
		row.PutUint(uint64(len(ranges)))
		for _, each := range ranges {
			row.PutUint(uint64(each.first)).PutUint(uint64(each.last))
		}
	}
	row.PutBool(r.hasRefusedSlice).PutBool(r.isRetryRequested).PutTime(r.retryAt).PutUint(uint64(r.retryCount)).
		PutUint(uint64(r.retryEndUID)).PutBool(r.retriesSlices).PutUint(r.firstSequence).PutUint(r.lastSequence).PutUint(r.refusalSequence)
}

func decodeRetryState(row *store.Decoder) retryState {
	readRanges := func() (ranges uidRanges) {
		for range row.ReadCount() {
			ranges = append(ranges, uidRange{uint32(row.ReadUint()), uint32(row.ReadUint())})
		}
		return ranges
	}
	return retryState{
		missingChat: readRanges(), retriedChat: readRanges(),
		hasRefusedSlice: row.ReadBool(), isRetryRequested: row.ReadBool(), retryAt: row.ReadTime(), retryCount: int(row.ReadUint()),
		retryEndUID: uint32(row.ReadUint()), retriesSlices: row.ReadBool(), firstSequence: row.ReadUint(), lastSequence: row.ReadUint(),
		refusalSequence: row.ReadUint(),
	}
}
