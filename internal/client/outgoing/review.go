package outgoing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/drainorder"
	"example.org/vostok/internal/format/dsn"
)

// maxReviewsPerTransaction keeps other writers of the profile from waiting long.
const maxReviewsPerTransaction = 2000

// reviewer judges deliveries within one transaction. It reads each
// contact once, so that its work grows with the number of deliveries alone.
type reviewer struct {
	service  *Service
	tx       *store.Tx
	now      time.Time
	facts    ledger.Facts
	contacts map[profile.Fingerprint]recipient
	// blocks is from the account state. The address book follows it only once the waiting mail is read.
	blocks  []account.Block
	account *records.StoredAccount
}

// recipient is a contact with their parsed certificate, which is nil for KeyMissing.
type recipient struct {
	ledger.Recipient
	certificate *cert.Certificate
}

func (c *Service) newReviewer(tx *store.Tx) (*reviewer, error) {
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return nil, err
	}
	facts, factsErr := tx.LoadFacts()
	facts.DrainOrderKeys = deriveDrainOrderKeys(stored.State, facts)
	facts.LastAdopted, err = profile.LoadJSONState[map[string]time.Time](tx, lastAdoptedStateName)
	err = errors.Join(factsErr, err)
	return &reviewer{service: c, tx: tx, now: c.Clock.Now(), facts: facts, blocks: stored.State.Blocks, account: stored, contacts: make(map[profile.Fingerprint]recipient)}, err
}

func deriveDrainOrderKeys(state *account.State, facts ledger.Facts) map[profile.Address][]byte {
	keys := make(map[profile.Address][]byte)
	for _, change := range state.Changes {
		for _, login := range change.Added {
			if facts.SummarizeDestination(login.Address.Domain()).Claim.Exceptions != "" {
				keys[login.Address] = drainorder.DerivePublicKey(login)
			}
		}
	}
	return keys
}

func (r *reviewer) getRecipient(fingerprint profile.Fingerprint) (recipient, error) {
	known, found := r.contacts[fingerprint]
	if found {
		return known, nil
	}
	contact, found, err := r.tx.GetContact(fingerprint)
	if known.Key = ledger.KeyMissing; found {
		if known.certificate, err = r.service.Chat.ParseCertificate(contact); err != nil {
			return known, err
		}
		known.Key, known.Addresses = ledger.KeyUsable, contact.Addresses
		known.IsExcluded = slices.ContainsFunc(r.blocks, func(block account.Block) bool {
			return block.Contact == fingerprint && block.IsBlocked && block.Overrides(contact.BlockRevision)
		})
		if !r.service.Chat.CanEncryptTo(known.certificate, r.now) {
			known.Key = ledger.KeyUnusable
		}
		if contact.Version != 0 {
			known.ListedAt, known.MovedAt = time.Unix(int64(contact.Version), 0), contact.GetMoveTime()
		}
		if len(contact.FormerAddresses) > 0 && len(r.facts.Destinations) > 0 {
			err = r.loadListHistory(&known.Recipient, contact)
		}
	}
	r.contacts[fingerprint] = known
	return known, err
}

// loadListHistory sets the EarlierLists of known, and converts the dates of all its lists to the
// device's clock, which dates the claims that they are compared with.
func (r *reviewer) loadListHistory(known *ledger.Recipient, contact store.Contact) error {
	lead, leadErr := profile.LoadJSONState[time.Duration](r.tx, clockLeadStateName)
	if !contact.ListReceivedAt.IsZero() {
		// A list that has arrived before its date shows that the relay's clock is the wrong one.
		lead = max(lead-max(known.ListedAt.Sub(contact.ListReceivedAt), 0), 0)
	}
	lists, err := r.tx.ListEarlierLists(contact.Fingerprint)
	for index := range lists {
		lists[index].At = lists[index].At.Add(lead)
	}
	if known.EarlierLists = lists; !known.ListedAt.IsZero() {
		known.ListedAt = known.ListedAt.Add(lead)
	}
	return errors.Join(leadErr, err)
}

// judge returns the verdicts on deliveries of one message, from the present facts.
func (r *reviewer) judge(message store.Message, keys []store.DeliveryKey) ([]ledger.Verdict, error) {
	recipients := make([]profile.Fingerprint, len(keys))
	for index, key := range keys {
		recipients[index] = key.Contact
	}
	allowed, err := r.service.Chat.FilterRecipients(r.tx, message, recipients, r.now)
	if err != nil {
		return nil, err
	}
	if message.From == "" && r.account.State.IsCancelled(message.MessageID) {
		allowed = nil
	}
	verdicts := make([]ledger.Verdict, len(keys))
	for index, key := range keys {
		known, recipientErr := r.getRecipient(key.Contact)
		attempts, err := r.tx.ListAttempts(key)
		if err := errors.Join(recipientErr, err); err != nil {
			return nil, err
		}
		// allowed is in the order of keys.
		if len(allowed) == 0 || allowed[0] != key.Contact {
			known.IsExcluded = true
		} else {
			allowed = allowed[1:]
		}
		verdicts[index] = ledger.Judge(known.Recipient, attempts, r.facts, r.now)
	}
	return verdicts, nil
}

// review stores the verdicts on deliveries of one message, and updates its state.
func (r *reviewer) review(message *store.Message, keys []store.DeliveryKey) error {
	verdicts, err := r.judge(*message, keys)
	if err != nil {
		return err
	}
	for index, verdict := range verdicts {
		if err := r.tx.PutVerdict(keys[index], verdict); err != nil {
			return err
		}
		for _, attempt := range verdict.Attempts {
			if err := r.tx.PutAttempt(store.Attempt{DeliveryKey: keys[index], Attempt: attempt}); err != nil {
				return err
			}
		}
		if verdict.NeedsLookup {
			r.tx.Notify(store.TopicLookup)
		}
		if len(verdict.SendTo) > 0 || !verdict.ReviewAt.IsZero() {
			r.tx.Notify(store.TopicOutgoing)
		}
	}
	return r.updateState(message)
}

// updateState derives the state of message from its deliveries.
func (r *reviewer) updateState(message *store.Message) error {
	summary, err := r.tx.SummarizeDeliveries(message.ID)
	if err != nil {
		return err
	}
	// A message that has left the device may have arrived before it was cancelled, unless every attempt
	// was refused. An amendment has been applied already, so it stays queued for the siblings.
	previous, failedCount := *message, summary.RefusedCount
	if message.From == "" && message.Target == "" {
		failedCount += summary.CancelledCount
	} else if message.From != "" && summary.CancelledCount > 0 && failedCount+summary.CancelledCount == summary.Count {
		attempts, err := r.tx.ListMessageAttempts(message.ID)
		if err != nil {
			return err
		}
		if len(attempts) > 0 && !slices.ContainsFunc(attempts, func(attempt store.Attempt) bool { return attempt.Outcome != ledger.OutcomeRefused }) {
			failedCount, summary.Reason = summary.Count, cmp.Or(previous.Failure, summary.Reason)
		}
	}
	hasFailed := failedCount > 0 && failedCount == summary.Count
	switch {
	case hasFailed:
		message.State, message.Failure = store.MessageFailed, summary.Reason
	case summary.QueuedCount > 0 || message.From == "":
		message.State, message.Failure = store.MessageQueued, ""
	default:
		message.State, message.Failure = store.MessageSubmitted, ""
	}
	if hasFailed && previous.State != store.MessageFailed && r.isShown(*message) {
		r.service.EmitOnCommit(r.tx, chat.MessageFailed{Message: chat.NewMessage(*message)})
	}
	if message.From == "" && summary.Count > 0 && summary.CancelledCount == summary.Count {
		if err := r.publishCancellation(*message); err != nil {
			return err
		}
	}
	if message.State == previous.State && message.Failure == previous.Failure {
		return nil
	}
	return r.tx.SetSubmissionResult(*message)
}

func (r *reviewer) isShown(message store.Message) bool {
	return message.Kind == store.KindShown && !message.IsDeleted(r.now)
}

// reviewDue judges the next deliveries whose facts have changed.
func (c *Service) reviewDue(tx *store.Tx) error {
	keys, err := tx.ListDueReviews(c.Clock.Now(), maxReviewsPerTransaction)
	if err != nil || len(keys) == 0 {
		return err
	}
	r, err := c.newReviewer(tx)
	if err != nil {
		return err
	}
	keysByMessage := make(map[int64][]store.DeliveryKey)
	for _, key := range keys {
		keysByMessage[key.Message] = append(keysByMessage[key.Message], key)
	}
	for _, id := range slices.Sorted(maps.Keys(keysByMessage)) {
		message, err := requireMessage(tx, id)
		if err == nil {
			err = r.review(&message, keysByMessage[id])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// requireMessage also returns hidden and deleted rows.
func requireMessage(tx *store.Tx, id int64) (store.Message, error) {
	message, found, err := tx.GetMessage(id)
	if err == nil && !found {
		err = fmt.Errorf("profile is damaged: message %d has deliveries but no row", id)
	}
	return message, err
}

// Review judges every delivery whose facts have changed. It uses no network.
func (c *Service) Review(ctx context.Context) error {
	for {
		keys, err := profile.Read(c.Profile, func(tx *store.Tx) ([]store.DeliveryKey, error) { return tx.ListDueReviews(c.Clock.Now(), 1) })
		if err != nil || len(keys) == 0 {
			return err
		}
		if err := c.Store.Update(ctx, c.reviewDue); err != nil {
			return err
		}
	}
}

// editAttempts stores the attempts that edit changes, and requests their review.
func editAttempts(tx *store.Tx, attempts []store.Attempt, edit func(*ledger.Attempt)) error {
	for _, attempt := range attempts {
		previous := attempt.Attempt
		if edit(&attempt.Attempt); attempt.Attempt == previous {
			continue
		}
		if err := errors.Join(tx.PutAttempt(attempt), tx.RequestReview(attempt.DeliveryKey)); err != nil {
			return err
		}
	}
	return nil
}

// maxSiblingClockLead keeps a relay whose clock is far behind from making a message too old to repeat.
const maxSiblingClockLead = 24 * time.Hour

// AdoptMessage takes on the deliveries of a message that a sibling has sent, so that
// this device can finish them. firstAddresses has the address by which the message names a
// recipient, if that is the first one that it went to. arrivedAt is when the mailbox got the sibling's copy.
func (c *Service) AdoptMessage(tx *store.Tx, message store.Message, recipients []profile.Fingerprint, firstAddresses map[profile.Fingerprint]profile.Address, arrivedAt time.Time) error {
	submittedAt := message.SentAt
	if submittedAt.After(message.StoredAt) {
		submittedAt = message.StoredAt
	}
	facts, err := tx.LoadFacts()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(facts.Relays, func(relay ledger.Relay) bool { return relay.Address != message.From }) {
		if err := recordCopyArrival(tx, message.ID, arrivedAt); err != nil {
			return err
		}
	}
	// A message that was written offline was submitted when its copy arrived, unless a drain has forwarded that.
	latestSubmission := clock.Earliest(arrivedAt, message.StoredAt)
	isDraining := slices.ContainsFunc(facts.Relays, func(relay ledger.Relay) bool { return relay.Address == message.From && !relay.IsCurrent })
	if arrivedAt.Before(submittedAt) || isDraining {
		latestSubmission = submittedAt
	}
	// If the copy has arrived before its date, either clock may be the wrong one.
	if lead := submittedAt.Sub(arrivedAt); lead > 0 && lead < maxSiblingClockLead {
		submittedAt = arrivedAt
	}
	if err := recordLastAdopted(tx, message.From, submittedAt, isDraining); err != nil {
		return err
	}
	for _, fingerprint := range recipients {
		if fingerprint == c.Fingerprint() {
			continue
		}
		key := store.DeliveryKey{Message: message.ID, Contact: fingerprint}
		addresses, err := findUsedAddresses(tx, fingerprint, firstAddresses[fingerprint])
		for _, to := range addresses {
			attempt := ledger.NewAttempt(ledger.Attempt{}, to, message.From, "", submittedAt)
			attempt.OutcomeAt = latestSubmission
			err = errors.Join(err, tx.PutAttempt(store.Attempt{DeliveryKey: key, Attempt: attempt}))
		}
		if err := errors.Join(err, tx.AdoptDelivery(key)); err != nil {
			return err
		}
	}
	return nil
}

// lastAdoptedStateName holds ledger.Facts.LastAdopted.
const lastAdoptedStateName = "last_adopted"

// recordLastAdopted raises the entry of via in ledger.Facts.LastAdopted to submittedAt, if that is a day later.
// It deletes that of a draining address, whose mail the device that removed it has judged.
func recordLastAdopted(tx *store.Tx, via profile.Address, submittedAt time.Time, isDraining bool) error {
	times, err := profile.LoadJSONState[map[string]time.Time](tx, lastAdoptedStateName)
	last, found := times[via.String()]
	switch {
	case err == nil && isDraining && found:
		delete(times, via.String())
	case err != nil || isDraining || submittedAt.Sub(last) < 24*time.Hour:
		return err
	case times == nil:
		times = map[string]time.Time{via.String(): submittedAt}
	default:
		times[via.String()] = submittedAt
	}
	return profile.SaveJSONState(tx, lastAdoptedStateName, times)
}

// recordCopyArrival sets the CopyArrivedAt of a message, unless it is deleted. It reads the row again,
// which amendments that arrived earlier may have changed.
func recordCopyArrival(tx *store.Tx, id int64, arrivedAt time.Time) error {
	message, found, err := tx.GetMessage(id)
	if err != nil || !found || message.IsDeleted(message.StoredAt) {
		return err
	}
	message.Details.CopyArrivedAt = arrivedAt
	return tx.SetMessageContent(message)
}

// findUsedAddresses returns the newest relay list of a recipient that starts with first, which may be
// empty for the current one. Of an unknown list it returns only first.
func findUsedAddresses(tx *store.Tx, fingerprint profile.Fingerprint, first profile.Address) ([]profile.Address, error) {
	contact, _, err := tx.GetContact(fingerprint)
	if err != nil || first == "" || slices.Index(contact.Addresses, first) == 0 {
		return contact.Addresses, err
	}
	lists, err := tx.ListEarlierLists(fingerprint)
	for _, list := range slices.Backward(lists) {
		if slices.Index(list.Addresses, first) == 0 {
			return list.Addresses, err
		}
	}
	return []profile.Address{first}, err
}

// ApplyReport records a delivery status notification.
func (c *Service) ApplyReport(tx *store.Tx, report dsn.Report) error {
	message, found, err := tx.FindOutgoingMessage(report.MessageID)
	if err != nil || !found {
		return err
	}
	attempts, err := tx.ListMessageAttempts(message.ID)
	if err != nil {
		return err
	}
	unmatched := make(map[profile.Address]dsn.Recipient)
	for _, reported := range report.Recipients {
		unmatched[reported.Address] = reported
	}
	matched := make(map[profile.Address]bool)
	err = editAttempts(tx, attempts, func(attempt *ledger.Attempt) {
		if reported, found := unmatched[attempt.To]; found {
			attempt.ApplyReport(reported, c.Clock.Now())
			matched[attempt.To] = true
		}
	})
	maps.DeleteFunc(unmatched, func(to profile.Address, _ dsn.Recipient) bool { return matched[to] })
	if err != nil || len(unmatched) == 0 {
		return err
	}
	return c.applyUnmatchedReports(tx, message, unmatched)
}

// applyUnmatchedReports handles addresses without an attempt: a sibling has used an
// older list than AdoptMessage assumed, or the report has overtaken the record of the
// submission.
func (c *Service) applyUnmatchedReports(tx *store.Tx, message store.Message, reports map[profile.Address]dsn.Recipient) error {
	keys, err := tx.ListDeliveries(message.ID, false)
	if err != nil {
		return err
	}
	for _, key := range keys {
		contact, _, contactErr := tx.GetContact(key.Contact)
		attempts, err := tx.ListAttempts(key)
		if err := errors.Join(contactErr, err); err != nil {
			return err
		}
		var reported []store.Attempt
		for _, to := range slices.Concat(contact.Addresses, contact.FormerAddresses) {
			if report, found := reports[to]; found {
				attempt := ledger.NewAttempt(ledger.Attempt{}, to, message.From, "", c.Clock.Now())
				attempt.ApplyReport(report, c.Clock.Now())
				reported = append(reported, store.Attempt{DeliveryKey: key, Attempt: attempt})
			}
		}
		isAssumption := func(attempt ledger.Attempt) bool {
			return attempt.Ticket == "" && (attempt.Outcome == ledger.OutcomeSubmitted || attempt.Outcome == ledger.OutcomeAssumed)
		}
		if len(reported) > 0 && len(slices.DeleteFunc(attempts, isAssumption)) == 0 {
			err = tx.DeleteAttempts(key)
		}
		for _, attempt := range reported {
			err = errors.Join(err, tx.PutAttempt(attempt), tx.RequestReview(key))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
