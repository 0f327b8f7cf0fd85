package outgoing

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/client/types"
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

// Reconcile decides on the deliveries whose inputs have changed, and tries each queued contact change,
// message and mail copy once. It returns when the backoff of a deferred message ends, or zero.
func (c *Service) Reconcile(ctx context.Context) (next time.Time, err error) {
	isWaiting, waitEnd := c.deferrals.listWaiting(c.Clock.Now())
	err = c.submit(ctx, false, isWaiting)
	_, retryAt := c.deferrals.listWaiting(c.Clock.Now())
	return clock.Earliest(waitEnd, retryAt), err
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
				// A refusal by another route than the preferred one may leave the message queued for that.
				if sent.Err != nil && (!errors.Is(sent.Err, submit.ErrRefused) || next.via != "" && next.via != result.via) {
					deferralErr, isDeferred[message] = sent.Err, true
				}
			}
			c.deferrals.record(message, isDeferred[message], c.Clock.Now())
		}
	}
}

// prepareBatch decides on the queued deliveries afresh. The batch is empty at the end of
// the queue.
func (c *Service) prepareBatch(tx *store.Tx, isDeferred map[int64]bool, includesRepeats bool) (next batch, err error) {
	ids, err := tx.ListQueuedMessages(maxBatchMessages+len(isDeferred), includesRepeats)
	if ids = slices.DeleteFunc(ids, func(id int64) bool { return isDeferred[id] }); err != nil || len(ids) == 0 {
		return next, err
	}
	r, err := c.newReviewer(tx)
	if err != nil {
		return next, err
	}
	size := 0
	for _, id := range ids[:min(len(ids), maxBatchMessages)] {
		if size >= maxBatchSize {
			break
		}
		count := len(next.mails)
		if err := r.addSubmission(&next, id); err != nil {
			return next, err
		} else if len(next.mails) > count {
			size += next.mails[count].estimateSize()
		}
	}
	return next, nil
}

// newCopyDelivery returns the delivery of message to the siblings, which is stored with the first submission.
func newCopyDelivery(message int64) store.Delivery {
	return store.Delivery{DeliveryKey: store.DeliveryKey{Message: message, Contact: store.Siblings}, Delivery: ledger.Delivery{IsNew: true}}
}

// addSubmission leaves the deliveries that need another route to a later batch.
func (r *reviewer) addSubmission(next *batch, id int64) error {
	message, messageErr := requireMessage(r.tx, id)
	queued, err := r.tx.ListDeliveries(id, true)
	if err := errors.Join(messageErr, err); err != nil {
		return err
	}
	if message.From == "" && r.needsCopy(message) {
		queued = append(queued, newCopyDelivery(id))
	}
	decisions, err := r.decideDeliveries(message, queued)
	if err != nil {
		return err
	}
	added := submission{message: id, targets: make(map[profile.Fingerprint][]profile.Address)}
	var recipients []profile.Fingerprint
	needsOtherRoute := false
	for index, decision := range decisions {
		added.queued, next.via = append(added.queued, queued[index].DeliveryKey), cmp.Or(next.via, decision.Via)
		if decision.Via != "" && decision.Via != next.via {
			needsOtherRoute = true
		} else if contact := queued[index].Contact; len(decision.SendTo) > 0 {
			added.targets[contact], recipients = decision.SendTo, append(recipients, contact)
		}
	}
	if needsOtherRoute && (len(recipients) == 0 || message.From == "") {
		return nil
	}
	var mail Mail
	if len(recipients) > 0 {
		if mail, err = r.composeMail(message, recipients, added.targets); err != nil {
			return err
		}
	}
	next.submissions, next.mails = append(next.submissions, added), append(next.mails, mail)
	return nil
}

// composeMail returns the mail of message for recipients, whose addresses are in targets. Of two recipients at one
// address, only the last has an ID, and the query of the other then causes a resend.
func (r *reviewer) composeMail(message store.Message, recipients []profile.Fingerprint, targets map[profile.Fingerprint][]profile.Address) (Mail, error) {
	content, err := r.service.Chat.Compose(r.tx, message, message.From != "")
	if err != nil {
		return Mail{}, err
	}
	content.Headers[chat.HeaderDeliveryIDs] = "1"
	mail, err := r.service.NewMail(r.tx, content)
	mail.ids, mail.isDivisible = make(map[profile.Address]api.DeliveryID), true
	hasHiddenList := r.account.State.GetSalt() != 0
	for _, contact := range recipients {
		certificate := r.contacts[contact].certificate
		mail.AddRecipient(certificate, targets[contact])
		for _, to := range targets[contact] {
			mail.ids[to] = r.deriveID(r.account.State, message, contact, to)
		}
		mail.requestsReceipt = mail.requestsReceipt || r.contacts[contact].mayShowRepeats && message.Kind == store.KindShown
		hasHiddenList = hasHiddenList || certificate.Salt() != 0
	}
	// Whoever a list is hidden from may have seen the Message-ID together with an old address.
	if hasHiddenList && message.From != "" {
		mail.content.Alias = r.service.newAlias(message.ID)
	}
	return mail, err
}

func (c *Service) recordBatch(tx *store.Tx, sent batch, result batchResult) error {
	r, err := c.newReviewer(tx)
	if err != nil {
		return err
	}
	for index, next := range sent.submissions {
		if err := r.recordSubmission(next, result.via, result.transactions[index]); err != nil {
			return err
		}
	}
	return nil
}

func (r *reviewer) recordSubmission(next submission, via profile.Address, transactions []transaction) error {
	// refusals has the addresses with a final reply: nil if the relay has accepted the mail for it.
	refusals := make(map[profile.Address]error)
	var accepted []profile.Address
	for _, sent := range transactions {
		if sent.Err != nil && !errors.Is(sent.Err, submit.ErrRefused) {
			continue
		}
		for _, to := range sent.recipients {
			if refusals[to] = sent.Err; sent.Err == nil && slices.Contains(sent.Refused, to) {
				refusals[to] = errors.New("refused by " + via.Domain())
			} else if sent.Err == nil {
				accepted = append(accepted, to)
			}
		}
	}
	var deliveries []store.Delivery
	for _, key := range next.queued {
		delivery, found, err := r.tx.GetDelivery(key)
		if err != nil {
			return err
		} else if found {
			r.recordReplies(&delivery.Delivery, next.targets[key.Contact], via, refusals)
			deliveries = append(deliveries, delivery)
		}
	}
	message, err := requireMessage(r.tx, next.message)
	if err != nil {
		return err
	}
	isQueued, err := r.reviewDeliveries(&message, deliveries)
	// A message that has nobody to go to counts as submitted, unless it has failed.
	hasNoRecipient := len(transactions) == 0 && message.From == "" && message.State == types.MessageStateQueued
	if err != nil || len(accepted) == 0 && !hasNoRecipient && (len(refusals) == 0 || isQueued) {
		return err
	}
	var copies []store.Delivery
	if targets := next.targets[store.Siblings]; len(targets) > 0 && message.From == "" {
		copies = append(copies, newCopyDelivery(message.ID))
		r.recordReplies(&copies[0].Delivery, targets, via, refusals)
	}
	message.From = via
	if err := r.tx.SetSubmissionResult(message); err != nil {
		return err
	}
	if _, err := r.reviewDeliveries(&message, copies); err != nil {
		return err
	}
	if (len(accepted) > 0 || hasNoRecipient) && r.isShown(message) {
		r.service.EmitOnCommit(r.tx, types.MessageSubmitted{Message: chat.NewMessage(message), Recipients: accepted})
	}
	return nil
}

// recordReplies applies the reply of the relay of via for each of targets. One that refusals lacks was deferred.
func (r *reviewer) recordReplies(delivery *ledger.Delivery, targets []profile.Address, via profile.Address, refusals map[profile.Address]error) {
	for _, to := range targets {
		switch refusal, isFinal := refusals[to]; {
		case !isFinal:
			delivery.RecordDeferral()
		case refusal != nil:
			delivery.RecordRefusal(to, via, refusal.Error(), r.input.Now)
			if ledger.IsSizeRefusal(refusal.Error()) && !errors.Is(refusal, submit.ErrAboveLimit) {
				delivery.SizeRetry.WasUploaded = true
			}
		default:
			delivery.RecordSubmission(to, via, r.input.Now)
		}
	}
}
