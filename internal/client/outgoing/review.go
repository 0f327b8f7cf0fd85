package outgoing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
)

const (
	// maxReviewsPerTransaction keeps other writers of the profile from waiting long.
	maxReviewsPerTransaction = 2000
	// defaultMaxLatency is how long a message may be queued before it counts as delayed.
	defaultMaxLatency = 10 * time.Second
	// minRealMaxLatency is its least real duration, because sockets do not follow a time scale.
	minRealMaxLatency = 2 * time.Second
)

// reviewer decides on deliveries within one transaction. It reads each contact and
// each domain once, so that its work grows with the number of deliveries alone.
type reviewer struct {
	service *Service
	tx      *store.Tx
	// input has the part that is the same for all deliveries.
	input    ledger.Input
	contacts map[profile.Fingerprint]recipient
	account  *records.StoredAccount
	// answers has those of the last query.
	answers map[store.DeliveryKey]ledger.Answers
}

// recipient is a contact with their parsed certificate, which is nil for ledger.KeyMissing.
type recipient struct {
	certificate *cert.Certificate
	key         ledger.KeyState
	addresses   []ledger.ListedAddress
	listedAt    time.Time
	// mayShowRepeats is as in ledger.Input.
	mayShowRepeats bool
	// lastReadMessage is the result of loadLastReadMessage, if mayShowRepeats.
	lastReadMessage int64
	// isBlocked is from the account state. The address book follows it only once the waiting mail is read.
	isBlocked bool
}

func (c *Service) newReviewer(tx *store.Tx) (*reviewer, error) {
	stored, accountErr := records.LoadAccount(tx)
	ownRelays, err := tx.LoadOwnRelays()
	return &reviewer{service: c, tx: tx, account: stored, contacts: make(map[profile.Fingerprint]recipient), input: ledger.Input{
		Now: c.Clock.Now(), Jitter: c.GetJitter(), OwnRelays: ownRelays, Domains: make(ledger.Domains),
		MaxLatency: max(cmp.Or(c.Options.Announcement.LookupDelay, defaultMaxLatency), time.Duration(float64(minRealMaxLatency)*c.Clock.Scale())),
	}}, errors.Join(accountErr, err)
}

func (r *reviewer) getRecipient(fingerprint profile.Fingerprint) (recipient, error) {
	known, found := r.contacts[fingerprint]
	if found {
		return known, nil
	}
	contact, found, err := r.tx.GetContact(fingerprint)
	if found {
		known.certificate, err = r.service.Chat.ParseCertificate(contact)
	} else if fingerprint == store.Siblings {
		known.certificate, err = profile.GetOwnCertificate(r.tx)
		contact.Addresses = r.input.OwnRelays.ListRoutes("")
		slices.Sort(contact.Addresses)
	}
	if known.key = ledger.KeyMissing; err == nil && known.certificate != nil {
		if known.key = ledger.KeyUsable; !r.service.Chat.CanEncryptTo(known.certificate, r.input.Now) {
			known.key = ledger.KeyUnusable
		}
		known.isBlocked = slices.ContainsFunc(r.account.State.Blocks, func(block account.Block) bool {
			return block.Contact == fingerprint && block.IsBlocked && block.Overrides(contact.BlockRevision)
		})
		// A change that hides the list changes the IDs, which the former relay must not learn.
		if contact.Version != 0 && known.certificate.Salt() == 0 {
			known.listedAt = time.Unix(int64(contact.Version), 0)
		}
		for _, listed := range contact.Addresses {
			known.addresses = append(known.addresses, ledger.ListedAddress{Address: listed, IsFlagged: known.certificate.IsFlagged(listed)})
			err = cmp.Or(err, r.tx.LoadDomains(r.input.Domains, listed.Domain()))
		}
		if known.mayShowRepeats = mayShowRepeats(known.certificate); known.mayShowRepeats && err == nil {
			known.lastReadMessage, err = loadLastReadMessage(r.tx, fingerprint)
		}
	}
	r.contacts[fingerprint] = known
	return known, err
}

// decideDeliveries returns the decisions on deliveries of message, from the present ownRelays.
func (r *reviewer) decideDeliveries(message store.Message, deliveries []store.Delivery) ([]ledger.Decision, error) {
	var recipients []profile.Fingerprint
	for _, delivery := range deliveries {
		if delivery.Contact != store.Siblings {
			recipients = append(recipients, delivery.Contact)
		}
	}
	allowed, err := r.service.Chat.FilterRecipients(r.tx, message, recipients, r.input.Now)
	if err != nil {
		return nil, err
	}
	if message.From == "" && r.account.State.IsCancelled(message.MessageID) {
		allowed = nil
	}
	decisions := make([]ledger.Decision, len(deliveries))
	for index, delivery := range deliveries {
		known, err := r.getRecipient(delivery.Contact)
		for _, location := range delivery.ListLocations() {
			err = cmp.Or(err, r.tx.LoadDomains(r.input.Domains, location.Domain()))
		}
		if err != nil {
			return nil, err
		}
		input := r.input
		input.Key, input.Addresses, input.ListedAt, input.Answers = known.key, known.addresses, known.listedAt, r.answers[delivery.DeliveryKey]
		input.WrittenAt, input.Size, input.MayShowRepeats = message.SentAt, estimateMinimumSize(message), known.mayShowRepeats
		input.IsUnread = message.Kind == store.KindShown && known.lastReadMessage > 0 && message.ID > known.lastReadMessage
		if r.account.State.IsHiddenFrom(delivery.Receipt.Address) {
			input.ListedAt = time.Time{} // The state of that domain is not kept up to date.
		}
		// allowed is in the order of deliveries.
		isAllowed := len(allowed) > 0 && allowed[0] == delivery.Contact
		if input.IsExcluded = !isAllowed || known.isBlocked; isAllowed {
			allowed = allowed[1:]
		} else if delivery.Contact == store.Siblings {
			input.IsExcluded = !r.needsCopy(message)
		}
		decisions[index] = ledger.Decide(delivery.Delivery, input)
	}
	return decisions, nil
}

// estimateMinimumSize counts two base64 encodings of each file, that of MIME and that of the armor.
func estimateMinimumSize(message store.Message) (size int64) {
	for _, attachment := range message.Details.Attachments {
		size += int64(attachment.Size) * 16 / 9
	}
	return size
}

// needsCopy reports whether the user's other devices must get message.
func (r *reviewer) needsCopy(message store.Message) bool {
	return r.account.State.HasLinkedSiblings(r.service.GetDeviceID()) && !message.IsDeleted(r.input.Now)
}

// reviewDeliveries stores the decisions on deliveries of message, and updates its state. It reports whether one is queued.
func (r *reviewer) reviewDeliveries(message *store.Message, deliveries []store.Delivery) (isQueued bool, err error) {
	decisions, err := r.decideDeliveries(*message, deliveries)
	if err != nil {
		return false, err
	}
	for index, decision := range decisions {
		if err := r.putDecision(deliveries[index].DeliveryKey, decision); err != nil {
			return false, err
		}
		isQueued, message.From = isQueued || len(decision.SendTo) > 0, cmp.Or(message.From, decision.SubmittedVia)
	}
	return isQueued, r.updateState(message)
}

// putDecision forgets the siblings' copy once a mailbox has it. This device fetches it too, so a
// later loss shows in its cursor, and causes a comparison with the siblings.
func (r *reviewer) putDecision(key store.DeliveryKey, decision ledger.Decision) error {
	if key.Contact != store.Siblings {
		return r.tx.PutDecision(key, decision)
	}
	if !decision.IsOpen() || decision.State == ledger.StateDelivered {
		return r.tx.DeleteDelivery(key)
	}
	decision.IsUnreached, decision.NeedsLookup = false, false
	return r.tx.PutDecision(key, decision)
}

// updateState derives the state of message from its deliveries, and deletes those once they have closed.
func (r *reviewer) updateState(message *store.Message) error {
	summary, err := r.tx.SummarizeDeliveries(message.ID)
	if err != nil {
		return err
	}
	// A message that has left the device may have arrived before it was cancelled, unless it was
	// refused. An amendment has been applied already, so it stays queued for the siblings.
	previous, failedCount := *message, summary.RefusedCount
	if message.From == "" && message.Target == "" {
		failedCount = summary.FailedCount
	}
	hasFailed := failedCount > 0 && failedCount == summary.Count
	switch {
	case hasFailed && message.Details.MayHaveExpired:
		message.State, message.Failure = types.MessageStateFailed, "its timer may have ended before it could be sent; send it again if it is still current"
	case hasFailed:
		message.State, message.Failure = types.MessageStateFailed, cmp.Or(summary.Failure, "the recipient is blocked or has left, or the message was deleted")
	case summary.QueuedCount > 0 || message.From == "":
		message.State, message.Failure = types.MessageStateQueued, ""
	default:
		message.State, message.Failure = types.MessageStateSubmitted, ""
	}
	if hasFailed && previous.State != types.MessageStateFailed && r.isShown(*message) {
		r.service.EmitOnCommit(r.tx, types.MessageFailed{Message: chat.NewMessage(*message)})
	}
	if message.From == "" && summary.Count > 0 && summary.CancelledCount == summary.Count {
		err = r.publishCancellation(*message)
	} else if summary.ClosedCount > 0 && summary.ClosedCount+summary.CancelledCount == summary.Count && (summary.AbandonedCount == 0 || !r.isShown(*message)) {
		if summary.CancelledCount > 0 {
			err = chat.DropUnsentRecipients(r.tx, message.ID)
		}
		err = errors.Join(err, r.tx.DeleteDeliveries(message.ID))
	}
	if err != nil || message.State == previous.State && message.Failure == previous.Failure {
		return err
	}
	return r.tx.SetSubmissionResult(*message)
}

func (r *reviewer) isShown(message store.Message) bool {
	return message.Kind == store.KindShown && !message.IsDeleted(r.input.Now)
}

// visitMessages calls visit for each message of keys, with those of its deliveries that still exist.
func visitMessages(tx *store.Tx, keys []store.DeliveryKey, visit func(store.Message, []store.Delivery) error) error {
	slices.SortStableFunc(keys, func(a, b store.DeliveryKey) int { return cmp.Compare(a.Message, b.Message) })
	for len(keys) > 0 {
		message, err := requireMessage(tx, keys[0].Message)
		var deliveries []store.Delivery
		for ; err == nil && len(keys) > 0 && keys[0].Message == message.ID; keys = keys[1:] {
			delivery, found, deliveryErr := tx.GetDelivery(keys[0])
			if err = deliveryErr; found {
				deliveries = append(deliveries, delivery)
			}
		}
		if err == nil && len(deliveries) > 0 {
			err = visit(message, deliveries)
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

// Review decides on every delivery whose inputs have changed. It uses no network.
func (c *Service) Review(ctx context.Context) error {
	for {
		keys, err := profile.Read(c.Profile, func(tx *store.Tx) ([]store.DeliveryKey, error) {
			return tx.ListChangedDeliveries(maxReviewsPerTransaction)
		})
		if err != nil || len(keys) == 0 {
			return err
		}
		if err := c.commitDecisions(ctx, keys, nil); err != nil {
			return err
		}
	}
}

// commitDecisions decides on keys in one transaction. asked has the answers of a query, and may be nil.
func (c *Service) commitDecisions(ctx context.Context, keys []store.DeliveryKey, asked map[store.DeliveryKey]askedDelivery) error {
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		r, err := c.newReviewer(tx)
		if err != nil {
			return err
		}
		r.answers = make(map[store.DeliveryKey]ledger.Answers)
		return visitMessages(tx, keys, func(message store.Message, deliveries []store.Delivery) error {
			for _, delivery := range deliveries {
				// Another process may have submitted it since, which voids an "absent".
				if entry := asked[delivery.DeliveryKey]; entry.queriedAt.Equal(delivery.Query.At) {
					r.answers[delivery.DeliveryKey] = entry.answers
				}
			}
			_, err := r.reviewDeliveries(&message, deliveries)
			return err
		})
	})
}
