package drain

import (
	"context"
	"crypto/sha256"
	"math"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// A backlog transaction ends at either limit, which bounds its delay to others.
const (
	maxBatchMessages = 64
	maxBatchBytes    = 1 << 20
)

// forwardNewMail is the mailbox's append hook. The slices of all draining
// recipients are forwarded together, so each new relay gets the payload once.
func (s *Service) forwardNewMail(tx *store.Tx, uids []uint32, message envelope.Envelope) error {
	var sliceIndexes []int
	var sliceTargets []address.Address
	for index, owner := range message.Recipients {
		targets, err := s.listDirectTargets(tx, owner, message, uids[index])
		if err != nil {
			return err
		}
		if message.IsSliced() {
			sliceIndexes, sliceTargets = append(sliceIndexes, slices.Repeat([]int{index}, len(targets))...), append(sliceTargets, targets...)
		} else if err := s.enqueueForward(tx, owner, targets, message); err != nil {
			return err
		}
	}
	return s.enqueueSlices(tx, message, sliceIndexes, sliceTargets)
}

// listDirectTargets returns the targets that get a new message now. It leaves
// the others to the backlog.
func (s *Service) listDirectTargets(tx *store.Tx, owner address.Address, message envelope.Envelope, uid uint32) (targets []address.Address, err error) {
	current, err := s.loadCachedState(tx, owner)
	if err != nil {
		return nil, err
	}
	if current.isActive() {
		s.countArrival(tx, message)
	}
	for _, entry := range current.targets {
		if !entry.isInBacklog(uid) {
			targets = append(targets, entry.address)
		}
	}
	if len(targets) < len(current.targets) && !current.hasBacklog {
		err = s.modifyState(tx, owner, func(stored *state) error { s.scheduleBacklog(tx, stored); return nil })
	}
	return targets, err
}

// enqueueSlices sends the slice at each of indexes to the matching target.
func (s *Service) enqueueSlices(tx *store.Tx, message envelope.Envelope, indexes []int, targets []address.Address) error {
	if len(targets) == 0 {
		return nil
	}
	message = message.SelectRecipients(indexes...)
	// A deduplication key ends a loop. It costs a row, so only a second forward has one.
	if message.IsForwarded {
		digest := sha256.Sum256(message.Data)
		message.DeduplicationKey = digest[:16]
	}
	message.Recipients, message.IsForwarded = targets, true
	return s.options.Queue.Enqueue(tx, message, queue.Origin{Kind: queue.KindNone})
}

func (s *Service) scheduleBacklog(tx *store.Tx, current *state) {
	current.hasBacklog = true
	s.timers.Add(tx, s.options.Clock.Now(), []byte(current.owner))
}

// forwardBacklog enqueues one batch of the backlog and advances the cursors. It
// schedules the next batch if there is one.
func (s *Service) forwardBacklog(tx *store.Tx, current *state) error {
	current.hasBacklog = false
	hasMore, err := s.scanBacklog(tx, current, func(message mailbox.Message) error { return s.forwardStored(tx, current, message) })
	if hasMore {
		s.scheduleBacklog(tx, current)
		tx.OnCommit(func() { crashpoint.Reach("relay.drain.between-backlog-batches") })
	}
	return err
}

// prefetchBacklog reads the next batch of the backlog, for the targets forwardTo
// unless that is nil. The reads that miss the caches then delay no other write.
func (s *Service) prefetchBacklog(ctx context.Context, owner address.Address, forwardTo []address.Address) {
	// The transaction that follows reports any error.
	_ = s.options.Store.View(ctx, func(reader store.Reader) error {
		current, err := loadState(reader, owner)
		if err != nil {
			return err
		}
		if forwardTo != nil {
			current.setTargets(forwardTo, math.MaxUint32)
		}
		_, err = s.scanBacklog(reader, &current, func(message mailbox.Message) error {
			if !message.IsSlice() { // Only payloads stay in a cache.
				return nil
			}
			_, err := s.options.Mailboxes.ReadEnvelope(reader, message)
			return err
		})
		return err
	})
}

// scanBacklog visits the messages of the next batch of the backlog.
func (s *Service) scanBacklog(reader store.Reader, current *state, visit func(mailbox.Message) error) (hasMore bool, err error) {
	var firstUID, endUID uint32 = math.MaxUint32, 0
	for _, entry := range current.targets {
		if entry.backlogNext < entry.backlogEnd {
			firstUID, endUID = min(firstUID, entry.backlogNext), max(endUID, entry.backlogEnd)
		}
	}
	if endUID == 0 {
		return false, nil
	}
	var messageCount, byteCount int64
	err = s.options.Mailboxes.Scan(reader, current.owner, firstUID, func(message mailbox.Message) (bool, error) {
		if message.UID >= endUID {
			return false, nil
		}
		if hasMore = messageCount >= maxBatchMessages || byteCount >= maxBatchBytes; hasMore {
			return false, nil
		}
		messageCount, byteCount = messageCount+1, byteCount+message.Size
		return true, visit(message)
	})
	return hasMore, err
}

func (s *Service) forwardStored(tx *store.Tx, current *state, message mailbox.Message) error {
	var recipients []address.Address
	for index, entry := range current.targets {
		if entry.isInBacklog(message.UID) {
			recipients = append(recipients, entry.address)
		}
		current.targets[index].backlogNext = max(entry.backlogNext, message.UID+1)
	}
	if len(recipients) == 0 {
		return nil
	}
	stored, err := s.options.Mailboxes.ReadEnvelope(tx, message)
	if err != nil {
		return err
	}
	if stored.IsSliced() {
		return s.enqueueSlices(tx, stored, make([]int, len(recipients)), recipients)
	}
	return s.enqueueForward(tx, current.owner, recipients, stored)
}

// enqueueForward sends message on to recipients. A failure is not reported to
// the author: the message is delivered, and a report would name the new address.
func (s *Service) enqueueForward(tx *store.Tx, owner address.Address, recipients []address.Address, message envelope.Envelope) error {
	// A delivery status notification is not encrypted, so the next relay would
	// refuse it. Devices fetch it from this mailbox.
	if len(recipients) == 0 || message.From == "" {
		return nil
	}
	if len(message.DeduplicationKey) == 0 {
		header, err := mailauth.ParseHeader(message.Data)
		if err != nil {
			// Every relay refuses such a message, so it must not block the drain.
			s.options.Logger.Warn("drain skips a message with an invalid header")
			return nil
		}
		message.SourceDomain, message.DeduplicationKey = header.From.Domain(), header.ComputeDeduplicationKey()
	}
	message.From, message.Recipients = owner, recipients
	return s.options.Queue.Enqueue(tx, message, queue.Origin{Kind: queue.KindNone})
}
