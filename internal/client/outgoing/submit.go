package outgoing

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
)

const (
	// submitLockName is the lock that keeps two processes from submitting the
	// same queued work.
	submitLockName = "submit"
	// submitLockTimeout is in real time. The holder of the lock may be waiting
	// for a relay that does not answer.
	submitLockTimeout = 10 * time.Second
	// submitLockInterval is how often a waiter checks whether the holder has done its work.
	submitLockInterval = 25 * time.Millisecond

	// A batch shares its round trips and its commit, and ends at either limit.
	maxBatchMessages = 32
	maxBatchSize     = 4 << 20
)

// Reconcile judges the deliveries whose facts have changed, and tries each queued
// contact change, message and mail copy once. It returns when time alone makes more
// work due, or zero.
func (c *Service) Reconcile(ctx context.Context) (next time.Time, err error) {
	isWaiting, waitEnd := c.deferrals.listWaiting(c.Clock.Now())
	submitErr := c.submit(ctx, false, isWaiting)
	_, retryAt := c.deferrals.listWaiting(c.Clock.Now())
	next, err = profile.Read(c.Profile, (*store.Tx).GetNextReviewTime)
	if submitErr != nil && !next.After(c.Clock.Now()) {
		next = time.Time{} // The caller's backoff applies.
	}
	return clock.Earliest(next, clock.Earliest(waitEnd, retryAt)), errors.Join(submitErr, err)
}

// SubmitOutgoing is Reconcile for a caller that schedules nothing. It waits for no backoff.
func (c *Service) SubmitOutgoing(ctx context.Context) error {
	return c.submit(ctx, false, make(map[int64]bool))
}

// SubmitNew is SubmitOutgoing for a user who waits. It ends once every message has had its
// first submission, by any process, and adds at most one batch of repeats.
func (c *Service) SubmitNew(ctx context.Context) error {
	isWaiting, _ := c.deferrals.listWaiting(c.Clock.Now())
	return c.submit(ctx, true, isWaiting)
}

// lockSubmission returns a nil unlock if no work is left for the caller.
func (c *Service) lockSubmission(ctx context.Context, isNewOnly bool) (unlock func(), err error) {
	hasWork := (*store.Tx).HasOutgoingWork
	for deadline := time.Now().Add(submitLockTimeout); ; {
		if found, err := profile.Read(c.Profile, hasWork); err != nil || !found {
			return nil, err
		}
		lockContext, cancel := context.WithTimeout(ctx, submitLockInterval)
		unlock, err = c.Store.Lock(lockContext, submitLockName)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil || time.Now().After(deadline) {
			return unlock, err
		}
		if isNewOnly {
			hasWork = (*store.Tx).HasNewMessages // The holder of the lock takes them first.
		}
	}
}

// submit skips the messages in isDeferred, and adds those that the relay defers.
func (c *Service) submit(ctx context.Context, isNewOnly bool, isDeferred map[int64]bool) error {
	if err := c.Review(ctx); err != nil {
		return err
	}
	if hasWork, err := profile.Read(c.Profile, (*store.Tx).HasOutgoingWork); err != nil || !hasWork {
		return err
	}
	// This precedes the lock, because a backlog can take minutes.
	if err := c.Hooks.ReadBeforeSending(ctx); err != nil {
		return err
	}
	unlock, err := c.lockSubmission(ctx, isNewOnly)
	if unlock == nil {
		return err
	}
	defer unlock()

	// Contacts go first, so that a sibling knows the recipient of a message.
	syncErr := c.submitContactChanges(ctx)
	if syncErr != nil && !errors.Is(syncErr, submit.ErrDeferred) && !errors.Is(syncErr, submit.ErrRefused) {
		return syncErr
	}
	if err := c.submitQueuedMessages(ctx, isNewOnly, isDeferred); err != nil || isNewOnly {
		return errors.Join(syncErr, err)
	}
	return errors.Join(syncErr, c.uploadMailCopies(ctx))
}

// submission is one attempt at the queued deliveries of a message.
type submission struct {
	message int64
	// queued has every delivery that was queued, and targets the addresses of those
	// that this submission is for.
	queued  []store.DeliveryKey
	targets map[profile.Fingerprint][]profile.Address
}

// batch has a mail for each submission. via is the preferred route, or empty.
type batch struct {
	via         profile.Address
	submissions []submission
	mails       []Mail
}

// submitQueuedMessages goes through the queue, new messages first. It stops when none
// of the user's relays works. A crash before a result is recorded submits the
// message again, under the same Message-ID.
func (c *Service) submitQueuedMessages(ctx context.Context, isNewOnly bool, isDeferred map[int64]bool) (deferralErr error) {
	for isFirst := true; ; isFirst = false {
		next, err := profile.Read(c.Profile, func(tx *store.Tx) (batch, error) { return c.prepareBatch(tx, isDeferred, isFirst || !isNewOnly) })
		if err != nil || len(next.submissions) == 0 {
			return errors.Join(deferralErr, err)
		}
		result, err := c.submitBatch(ctx, next.via, next.mails)
		if err != nil {
			return err
		}
		crashpoint.Reach("client.send.after-submit")
		if err := c.Store.Update(context.WithoutCancel(ctx), func(tx *store.Tx) error { return c.recordBatch(tx, next, result) }); err != nil {
			return err
		}
		for index, transactions := range result.transactions {
			message := next.submissions[index].message
			for _, sent := range transactions {
				if sent.Err != nil && !errors.Is(sent.Err, submit.ErrRefused) {
					deferralErr, isDeferred[message] = sent.Err, true
				}
			}
			c.deferrals.record(message, isDeferred[message], c.Clock.Now())
		}
	}
}

// prepareBatch judges the queued deliveries afresh. The batch is empty at the end of
// the queue.
func (c *Service) prepareBatch(tx *store.Tx, isDeferred map[int64]bool, includesRepeats bool) (next batch, err error) {
	ids, err := tx.ListQueuedMessages(maxBatchMessages+len(isDeferred), includesRepeats)
	if ids = slices.DeleteFunc(ids, func(id int64) bool { return isDeferred[id] }); err != nil || len(ids) == 0 {
		return next, err
	}
	r, reviewerErr := c.newReviewer(tx)
	hasSiblings, err := c.HasSiblings(tx)
	if err := errors.Join(reviewerErr, err); err != nil {
		return next, err
	}
	size := 0
	for _, id := range ids[:min(len(ids), maxBatchMessages)] {
		if size >= maxBatchSize {
			break
		}
		if err := r.addSubmission(&next, id, hasSiblings); err != nil {
			return next, err
		}
		size += next.mails[len(next.mails)-1].estimateSize()
	}
	return next, nil
}

// addSubmission leaves the deliveries that need another route to a later batch.
func (r *reviewer) addSubmission(next *batch, id int64, hasSiblings bool) error {
	message, messageErr := requireMessage(r.tx, id)
	queued, err := r.tx.ListDeliveries(id, true)
	if err := errors.Join(messageErr, err); err != nil {
		return err
	}
	added := submission{message: id, queued: queued, targets: make(map[profile.Fingerprint][]profile.Address)}
	var recipients []profile.Fingerprint
	isCopyLost := !r.facts.IsWorking(message.From)
	verdicts, err := r.judge(message, queued)
	if err != nil {
		return err
	}
	for index, key := range queued {
		verdict := verdicts[index]
		if next.via = cmp.Or(next.via, verdict.Via); len(verdict.SendTo) > 0 && (verdict.Via == "" || verdict.Via == next.via) {
			added.targets[key.Contact], recipients = verdict.SendTo, append(recipients, key.Contact)
			isCopyLost = isCopyLost || verdict.NeedsCopy
		}
	}
	// The first submission has the siblings' copy, which may have died with its relay.
	needsCopy := hasSiblings && !message.IsDeleted(r.now) && (message.From == "" || len(recipients) > 0 && isCopyLost)
	var mail Mail
	if len(recipients) > 0 || needsCopy {
		content, err := r.service.Chat.Compose(r.tx, message, message.From != "")
		if err == nil {
			mail, err = r.service.NewMail(r.tx, content)
		}
		if err != nil {
			return err
		}
	}
	for _, fingerprint := range recipients {
		mail.AddRecipient(r.contacts[fingerprint].certificate, added.targets[fingerprint])
	}
	if needsCopy {
		if mail.addOwnDevices(); len(recipients) > 0 {
			mail.copyRecipients = mail.Certificate.RelayList().Addresses
		}
	}
	// No attempt records a repeated copy, so it would go out with each retry for the deferred recipients.
	mail.isDivisible = !needsCopy || message.From == ""
	next.submissions, next.mails = append(next.submissions, added), append(next.mails, mail)
	return nil
}

func (c *Service) recordBatch(tx *store.Tx, sent batch, result batchResult) error {
	r, err := c.newReviewer(tx)
	if err != nil {
		return err
	}
	tx.Notify(store.TopicProgress)
	for index, next := range sent.submissions {
		if err := r.recordSubmission(next, result.via, result.transactions[index]); err != nil {
			return err
		}
	}
	return nil
}

func (r *reviewer) recordSubmission(next submission, via profile.Address, transactions []transaction) error {
	results := make(map[profile.Address]*transaction)
	var accepted []profile.Address
	for index, sent := range transactions {
		if sent.Err != nil && !errors.Is(sent.Err, submit.ErrRefused) {
			continue
		}
		for _, to := range sent.recipients {
			if results[to] = &transactions[index]; sent.Err == nil && !slices.Contains(sent.Refused, to) {
				accepted = append(accepted, to)
			}
		}
	}
	for _, key := range next.queued {
		if err := r.recordAttempts(key, next.targets[key.Contact], via, results); err != nil {
			return err
		}
	}
	message, err := requireMessage(r.tx, next.message)
	if err == nil {
		err = r.review(&message, next.queued)
	}
	// A message that has nobody to go to counts as submitted, unless it has failed.
	hasNoRecipient := len(transactions) == 0 && message.From == "" && message.State == store.MessageQueued
	if err != nil || len(results) == 0 && !hasNoRecipient {
		return err
	}
	message.From = via
	if err := errors.Join(r.tx.SetSubmissionResult(message), r.updateState(&message)); err != nil {
		return err
	}
	if (len(accepted) > 0 || hasNoRecipient) && r.isShown(message) {
		r.service.EmitOnCommit(r.tx, chat.MessageSubmitted{Message: chat.NewMessage(message), Recipients: accepted})
	}
	return nil
}

// recordAttempts skips the targets without a result, which stay queued.
func (r *reviewer) recordAttempts(key store.DeliveryKey, targets []profile.Address, via profile.Address, results map[profile.Address]*transaction) error {
	attempts, err := r.tx.ListAttempts(key)
	for _, to := range targets {
		sent := results[to]
		if sent == nil {
			continue
		}
		var previous ledger.Attempt
		if index := slices.IndexFunc(attempts, func(attempt ledger.Attempt) bool { return attempt.To == to }); index >= 0 {
			previous = attempts[index]
		}
		attempt := ledger.NewAttempt(previous, to, via, api.ParseSubmissionReply(sent.Reply), r.now)
		switch {
		case sent.Err != nil:
			attempt.SetOutcome(ledger.OutcomeRefused, sent.Err.Error(), r.now)
		case slices.Contains(sent.Refused, to):
			attempt.SetOutcome(ledger.OutcomeRefused, "refused by "+via.Domain(), r.now)
		}
		err = errors.Join(err, r.tx.PutAttempt(store.Attempt{DeliveryKey: key, Attempt: attempt}))
	}
	return err
}
