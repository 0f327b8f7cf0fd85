package holder

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

const (
	// concurrentCommits is the number of a batch's transactions that wait for the
	// store at one time. They share an fsync.
	concurrentCommits = 256
	// maxLoadedBytes bounds the blobs that the transactions of all batches have.
	maxLoadedBytes = 16 << 20
	// commitDelay is the real time in which the transactions of a batch gather. The first would otherwise commit alone.
	commitDelay = 10 * time.Millisecond
)

// commitTasks stores the outcome of each task in a transaction of its own, so that
// one that fails affects no other and its owner is charged.
func (s *Service) commitTasks(ctx context.Context, tasks []*task) {
	destinations := s.newDestinationCache()
	var commits sync.WaitGroup
	slots := make(chan struct{}, concurrentCommits)
	startCommit := func(t *task) {
		slots <- struct{}{}
		commits.Add(1)
		s.commitPool.Go(func() {
			defer commits.Done()
			if t.err == nil {
				t.err = s.commitTask(ctx, t, t.excludeFullDomains(destinations.canQueue))
			}
			if t.err == nil {
				s.compactGroups(ctx, t)
			}
			s.finishTask(ctx, t)
			<-slots
		})
	}
	var querying []*task
	for index, t := range tasks {
		t.destinations = destinations
		t.isOpen, t.hasLongOutage, tasks[index] = t.excludeFullDomains(destinations.isOpen), destinations.hasLongOutage, nil
		if now := s.clock.Now(); t.needsRound && !t.outcome.maySend && !t.upload.hasReady(t.isOpen, now) {
			t.notePause(now) // An outage has begun during the round, and no further one runs until it ends.
		}
		if t.err == nil && !t.isDirty && !t.outcome.maySend && !t.outcome.isReported && !t.hasLearned && !t.hasNewWaits && t.listCompactableGroups(s.clock.Now()) == nil {
			if t.next = t.computeWait(s.clock.Now()); !t.next.isFinished() {
				s.finishTask(ctx, t)
				continue
			}
		}
		if t.err == nil && t.outcome.maySend && s.mayRepeatAny(t, s.clock.Now()) {
			querying = append(querying, t)
		} else {
			startCommit(t)
		}
	}
	for len(querying) > 0 {
		var check precheck
		for ; len(querying) > 0 && !check.isFull(); querying = querying[1:] {
			s.addQueries(ctx, &check, querying[0], querying[0].excludeFullDomains(destinations.canQueue), s.clock.Now())
		}
		s.runPrecheck(ctx, check)
		for _, t := range check.tasks {
			startCommit(t)
		}
	}
	commits.Wait()
}

func (s *Service) commitTask(ctx context.Context, t *task, canQueue isOpenFunc) error {
	var ready []group
	now := s.clock.Now()
	if t.upload.applyEvidence(t.known, now); t.outcome.maySend {
		ready = slices.DeleteFunc(slices.Clone(t.upload.groups), func(entry group) bool {
			return !slices.ContainsFunc(entry.destinations, func(target destination) bool { return target.isReady(canQueue, now) })
		})
	}
	var unread []store.BlobID
	// Each transaction sends a bounded part, so that other writers wait for none long.
	for isFirst := true; isFirst || len(ready) > 0; isFirst = false {
		count := 0
		for recipientCount := 0; count < len(ready) && recipientCount < maxGroupRecipients; count++ {
			recipientCount += ready[count].recipientCount
		}
		if err := s.useBlobs(ctx, ready[:count], func(blobs map[store.BlobID][]byte) error {
			for _, entry := range ready[:count] {
				if blobs[entry.blob] == nil {
					unread = append(unread, entry.blob)
				}
			}
			return s.options.Store.UpdateWithin(store.WithOwner(ctx, t.entry.chargedTo), commitDelay, func(tx *store.Tx) error { return s.commitPart(tx, t, blobs, canQueue) })
		}); err != nil {
			return err
		}
		ready = ready[count:]
	}
	if t.hasSent {
		t.outcome.updateCounters()
		crashpoint.Reach("relay.outbox.after-release")
	} else if s.clock.Now().Before(t.leaseEnd) && slices.ContainsFunc(t.upload.groups, func(entry group) bool { return slices.Contains(unread, entry.blob) }) {
		// Otherwise the holder would claim again at once, and no other would get its turn. A group that a request has added meanwhile is no failure.
		return errors.New("no group with a ready recipient could be read")
	}
	return nil
}

// useBlobs reads the blobs of groups outside the transaction, once the queue has room for them.
// One that cannot be read holds up no other, and one that is lost has a nil entry.
func (s *Service) useBlobs(ctx context.Context, groups []group, use func(map[store.BlobID][]byte) error) error {
	if len(groups) == 0 {
		return use(nil)
	}
	var byteCount int64
	for _, entry := range groups {
		byteCount = min(byteCount+int64(entry.indexOffset+entry.indexLength), maxLoadedBytes)
	}
	if err := s.blobMemory.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer s.blobMemory.Release(byteCount)
	if err := s.options.Queue.WaitForRoom(ctx); err != nil {
		return err
	}
	blobs := map[store.BlobID][]byte{}
	if err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		for _, entry := range groups {
			if contents, err := reader.GetBlob(entry.blob); err == nil {
				blobs[entry.blob] = contents
			} else if s.acceptDamage(err) {
				blobs[entry.blob] = nil
			} else if !errors.Is(err, store.ErrBlobNotFound) {
				s.options.Logger.Error("cannot read a group of an upload", "error", err)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return use(blobs)
}

func (s *Service) commitPart(tx *store.Tx, t *task, blobs map[store.BlobID][]byte, canQueue isOpenFunc) error {
	row, found, err := tx.Get(t.entry.buildKey(tableUploads))
	if err != nil || !found {
		t.next = wait{}
		return err
	}
	u, now := t.upload, s.clock.Now()
	if !bytes.Equal(row, t.row) { // A request has changed the upload since the round began.
		if u, err = decodeUpload(t.entry.rowID, row, s.readIndexes(tx)); err == nil {
			_, err = s.refreshUpload(tx, u, t.known, now)
		}
		if err != nil {
			return err
		}
		u.waits = t.upload.waits
	}
	if t.outcome.isReported && t.outcome.reported.Includes(u.delivered) {
		u.needsReport = false
	}
	for index, entry := range u.groups {
		if contents, found := blobs[entry.blob]; found && contents == nil {
			u.groups[index].destinations = nil
		}
	}
	if t.outcome.maySend {
		u.postponeDomains(t.unverifiedDomains, now.Add(t.timers.round))
		if err := s.sendReady(tx, u, t, blobs, canQueue, now); err != nil {
			return err
		}
	}
	t.upload, u.publishedSequence = u, t.published
	if t.next = t.computeWait(now); t.hasSettled {
		t.next.until = now
	}
	if t.next.isFinished() {
		tx.Delete(u.buildKey(tableActive))
	} else {
		saveActiveRow(tx, u)
	}
	t.row, err = s.saveUpload(tx, u, row)
	return err
}

func (o outcome) updateCounters() {
	leaseCount.Add(1)
	if o.isForced {
		forcedCount.Add(1)
	}
	if o.isTakeover {
		takeoverCount.Add(1)
	}
}

// sendReady appends the ready recipients of the groups in blobs to the queue, under the lease of t.
func (s *Service) sendReady(tx *store.Tx, u *upload, t *task, blobs map[store.BlobID][]byte, canQueue isOpenFunc, now time.Time) error {
	u.needsReport = u.needsReport || t.outcome.hasClaim || u.usesRecords() && !t.outcome.isForced
	if !now.Before(t.leaseEnd) {
		return nil
	}
	message := envelope.Envelope{From: address.UpdateSender(s.options.Domain), Class: envelope.Update, SourceDomain: s.options.Domain}
	terms := queue.Terms{Owner: u.owner, IsTracked: true, NotAfter: s.options.Clock.Now().Add(t.leaseEnd.Sub(now))}
	terms.Origin.Reference = []byte(api.FormatUpdateReference(u.version))
	hasSent := false
	for _, entry := range u.groups {
		if blobs[entry.blob] == nil {
			continue
		}
		stored := queue.StoredUpdate{Blob: entry.blob, Contents: blobs[entry.blob], Selected: queue.NewSelection(entry.recipientCount)}
		targets := make([]*destination, 0, len(entry.destinations))
		for index := range entry.destinations {
			if target := &entry.destinations[index]; target.isReady(canQueue, now) {
				target.addTo(stored.Selected)
				targets = append(targets, target)
			}
		}
		if len(targets) == 0 {
			continue
		}
		ticket, err := s.options.Queue.AppendStored(tx, message, stored, terms)
		if err != nil {
			return err
		}
		for _, target := range targets {
			target.ticket, target.retryAt = ticket, time.Time{}
			for index := 0; index < len(target.recipients) && len(u.exceptions) > 0; index++ {
				delete(u.exceptions, target.recipients[index].getDeliveryTag())
			}
		}
		// The first attempts have most recipients, so the limit drops later ones.
		u.attempts, hasSent = append(u.attempts[:min(len(u.attempts), maxAttempts-1)], ticket), true
		t.hasSettled = t.hasSettled || len(targets) == 1 && targets[0].domain == s.options.Domain
	}
	if hasSent && !t.hasSent {
		t.hasSent = true
		u.sentAt, u.leaseEnd, u.leaseCount = now, t.leaseEnd, u.leaseCount+1
		if t.outcome.isForced {
			u.forcedCount++
		}
		if t.outcome.isTakeover {
			u.takeoverCount++
		}
	}
	return nil
}
