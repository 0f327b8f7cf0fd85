package drain

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

const (
	// A backlog transaction ends at either limit, which bounds its delay to others.
	maxBatchCopies = 128
	maxBatchBytes  = 256 << 10
	// A drain sends its backlog again at once for freeReplayCount changes of its
	// targets, and then once per replayInterval, to the targets of that moment. A
	// user's moves thus cost in proportion to their number, not to its square.
	freeReplayCount = 2
	replayInterval  = 5 * time.Minute
	// retryInterval is the wait after a limit has refused a forward.
	retryInterval = 20 * time.Second
)

// chargeReplay counts a replay, unless one is waiting, which it then joins.
func (s *state) chargeReplay(now time.Time) {
	if !now.Before(s.getReplayTime()) {
		s.replayDebtAt = getLatest(s.replayDebtAt, now).Add(replayInterval)
	}
}

// getReplayTime returns the time from which the latest replay may run.
func (s *state) getReplayTime() time.Time {
	return s.replayDebtAt.Add(-freeReplayCount * replayInterval)
}

func (s *Service) scheduleBacklog(tx *store.Tx, current *state) {
	s.timers.Add(tx, s.options.Clock.Now(), []byte(current.owner))
}

// scheduleRetry rounds its time, so that the retries of one drain share a timer.
func (s *Service) scheduleRetry(tx *store.Tx, current *state) {
	s.timers.Add(tx, s.options.Clock.Now().Truncate(retryInterval).Add(retryInterval), []byte(current.owner))
}

// listReadyTargets returns the targets whose backlog can advance now. At the drain's end the
// window no longer applies, because only the queue goes on retrying after the retirement.
func (s *Service) listReadyTargets(current *state) (ready []*target) {
	now := s.options.Clock.Now()
	isReplayDue, hasEnded := !now.Before(current.getReplayTime()), current.isActive() && !now.Before(s.getEnd(current))
	for index := range current.targets {
		if entry := &current.targets[index]; entry.hasBacklog() && (hasEnded || !entry.isWindowFull()) && (isReplayDue || !entry.isReplay) {
			ready = append(ready, entry)
		}
	}
	return ready
}

// listBatch returns the next messages of the backlog, in one scan for all targets.
func (s *Service) listBatch(reader store.Reader, owner address.Address, targets []*target) (batch []mailbox.Message, hasMore bool, err error) {
	var firstUID, endUID uint32 = math.MaxUint32, 0
	for _, entry := range targets {
		firstUID, endUID = min(firstUID, entry.backlogNext), max(endUID, entry.backlogEnd)
	}
	if len(targets) == 0 {
		return nil, false, nil
	}
	var byteCount int64
	err = s.options.Mailboxes.Scan(reader, owner, firstUID, func(message mailbox.Message) (bool, error) {
		if message.UID >= endUID {
			return false, nil
		}
		if hasMore = len(batch)*len(targets) >= maxBatchCopies || byteCount >= maxBatchBytes; !hasMore {
			batch, byteCount = append(batch, message), byteCount+message.Size
		}
		return !hasMore, nil
	})
	return batch, hasMore, err
}

// prefetchedMail has messages by UID, with their data.
type prefetchedMail map[uint32]envelope.Envelope

// prefetchBacklog reads the next batch of the backlog, for the targets forwardTo
// unless that is nil, so that the disk delays no transaction. It quarantines the unreadable
// messages, which so delay no others, and join the backlog again when they return.
func (s *Service) prefetchBacklog(ctx context.Context, owner address.Address, forwardTo []address.Address) (prefetched prefetchedMail) {
	var unreadable []mailbox.Message
	// The transaction that follows reports any error.
	_ = s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		current, err := s.loadState(reader, owner)
		if err != nil {
			return err
		}
		if forwardTo != nil {
			current.setTargets(forwardTo, math.MaxUint32)
		}
		batch, _, err := s.listBatch(reader, owner, s.listReadyTargets(current))
		prefetched = make(prefetchedMail, len(batch))
		for _, message := range batch {
			if stored, err := s.options.Mailboxes.ReadEnvelope(reader, message); err == nil {
				prefetched[message.UID] = stored
			} else if errors.Is(err, store.ErrUnreadable) {
				unreadable = append(unreadable, message)
			}
		}
		return err
	})
	for _, message := range unreadable {
		if s.options.Mailboxes.QuarantineMessage(ctx, message) != nil {
			break // The backlog waits at the message, and its retry comes here again.
		}
	}
	return prefetched
}

// forwardBacklog enqueues one batch of the backlog, advances the cursors, and
// schedules the next batch. The caller saves current.
func (s *Service) forwardBacklog(tx *store.Tx, current *state, prefetched prefetchedMail) error {
	// A forward refers to the stored message, and lets a full mailbox delete it.
	defer tx.UseReserve(store.HalfReserve)()
	if err := s.startRetries(tx, current); err != nil {
		return err
	}
	if replayTime := current.getReplayTime(); current.hasBacklog() && s.options.Clock.Now().Before(replayTime) {
		s.timers.Add(tx, replayTime, []byte(current.owner))
	}
	targets := s.listReadyTargets(current)
	isLimited, err := s.forwardBatch(tx, current, targets, prefetched)
	// The queue refuses a message as a whole, although its limit may concern only one target.
	for index := 0; isLimited && len(targets) > 1 && index < len(targets) && err == nil; index++ {
		_, err = s.forwardBatch(tx, current, targets[index:index+1], prefetched)
	}
	return err
}

// forwardBatch is forwardBacklog for targets. isLimited means that the queue has refused a message.
func (s *Service) forwardBatch(tx *store.Tx, current *state, targets []*target, prefetched prefetchedMail) (isLimited bool, _ error) {
	batch, hasMore, err := s.listBatch(tx, current.owner, targets)
	if err != nil {
		return false, err
	}
	freeCount := 1
	if slices.ContainsFunc(targets, func(entry *target) bool { return entry.isReplay }) {
		freeCount = 0
	}
	if len(batch) > 0 && tx.CheckSpace() != nil || !s.admitCopies(current.owner, len(batch)*(len(targets)-freeCount)) {
		s.scheduleRetry(tx, current)
		return false, nil
	}
	// A mailbox that has deleted an update would store it again when the later target drains into it. If no earlier target
	// stays, all updates go out: their senders would otherwise repeat those whose forward to the former target is delayed.
	var firstSliceUID uint32
	keepsTarget := slices.ContainsFunc(current.targets, func(entry target) bool { return !entry.hasBacklog() })
	if keepsTarget && slices.ContainsFunc(batch, func(message mailbox.Message) bool { return message.IsSlice() }) {
		if firstSliceUID, err = s.findFirstUnfetchedUID(tx, current.owner); err != nil {
			return false, err
		}
	}
	var untrackedBytes int64
	for index, message := range batch {
		// One slice of each batch is tracked for all, which keeps a long backlog
		// within the window.
		var trackedBytes int64
		if untrackedBytes += message.Size; !message.IsSlice() || index == len(batch)-1 && hasMore {
			trackedBytes, untrackedBytes = untrackedBytes, 0
		}
		if !message.IsSlice() || message.UID >= firstSliceUID {
			err = s.forwardStored(tx, current, targets, message, trackedBytes, prefetched)
		}
		if errors.Is(err, queue.ErrLimited) || errors.Is(err, store.ErrCorrupt) {
			s.scheduleRetry(tx, current)
			return errors.Is(err, queue.ErrLimited), nil
		} else if err != nil {
			return false, err
		}
		for _, entry := range targets {
			entry.backlogNext = max(entry.backlogNext, message.UID+1)
		}
	}
	if hasMore {
		s.scheduleBacklog(tx, current)
		tx.OnCommit(func() { crashpoint.Reach("relay.drain.between-backlog-batches") })
		return false, nil
	}
	for _, entry := range targets {
		entry.backlogNext, entry.backlogEnd, entry.isReplay = 0, 0, false
		if entry.clearSolvedProblem(); entry.isRetryRequested {
			s.scheduleBacklog(tx, current)
		}
	}
	return false, nil
}

// forwardStored sends message to those of targets that lack it, tracked unless
// trackedBytes is zero. It skips a message that no relay would take.
func (s *Service) forwardStored(tx *store.Tx, current *state, targets []*target, message mailbox.Message, trackedBytes int64, prefetched prefetchedMail) (err error) {
	targets = slices.DeleteFunc(slices.Clone(targets), func(entry *target) bool {
		// A local delivery would keep the unverified author of imported mail.
		return !entry.needsFromBacklog(message) || message.IsImported() && entry.address.Domain() == current.owner.Domain()
	})
	if len(targets) == 0 || !message.IsImported() && !message.IsForwardable() {
		return nil
	}
	stored, found := prefetched[message.UID]
	if !found {
		if stored, err = s.options.Mailboxes.ReadEnvelope(tx, message); errors.Is(err, mailbox.ErrDamaged) {
			return nil
		} else if err != nil {
			return err
		}
	}
	if message.IsImported() {
		stored.SourceDomain = envelope.UnverifiedSource
		if isEncrypted, err := startsEncrypted(tx, stored); !isEncrypted {
			return err
		}
	} else if !stored.IsSliced() && len(stored.DeduplicationKey) == 0 && !s.identifyMessage(current.owner, &stored) {
		return nil
	}
	if trackedBytes > 0 {
		return s.appendTracked(tx, current, targets, stored, message.UID, trackedBytes)
	}
	return s.appendForward(tx, current.addressTo(stored, targets), queue.Terms{Owner: current.owner, Origin: sliceOrigin})
}

// startsEncrypted reports whether message is encrypted, as far as the first chunk of a Body shows.
// A stock relay also stores cleartext. A lost Body counts as that.
func startsEncrypted(reader store.Reader, message envelope.Envelope) (bool, error) {
	if !message.HasBody() {
		return pgpmime.CheckEncrypted(message.Data) == nil, nil
	}
	start, err := reader.GetBlobRange(message.Body.ID, 0, min(message.Body.Size, store.ChunkBytes))
	if errors.Is(err, store.ErrBlobLost) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	rest, _ := io.Pipe()
	_ = rest.Close() // It never fails.
	return errors.Is(pgpmime.CheckEncryptedStream(io.MultiReader(bytes.NewReader(start), rest)), io.ErrClosedPipe), nil
}

// identifyMessage sets the deduplication key of a message from store format 2. That
// version also stored uploads in the name of other accounts, which must not get this
// relay's signature.
func (s *Service) identifyMessage(owner address.Address, message *envelope.Envelope) (isValid bool) {
	header, err := mailauth.ParseHeader(message.Data)
	if err != nil || message.From == owner && header.From != owner && header.From.Domain() == owner.Domain() {
		s.options.Logger.Warn("drain skips a message with an invalid header")
		return false
	}
	message.SourceDomain, message.DeduplicationKey = header.From.Domain(), header.ComputeDeduplicationKey()
	return true
}
