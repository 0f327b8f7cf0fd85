package outgoing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/dsn"
)

const (
	// DeliveryLifetime is how long the device waits for a report about a submitted
	// message. Relays give up after 30 days.
	DeliveryLifetime = 60 * 24 * time.Hour
	// LostSubmissionWindow is how long before its last submission a relay that has
	// died may have held messages without the device knowing. Relays report a
	// delay after 5 minutes.
	LostSubmissionWindow = time.Hour
)

// addAddresses returns list with those of additions that it lacks.
func addAddresses(list []profile.Address, additions ...profile.Address) []profile.Address {
	for _, entry := range additions {
		if !slices.Contains(list, entry) {
			list = append(list, entry)
		}
	}
	return list
}

// removeAddresses returns a copy of list without removals.
func removeAddresses(list, removals []profile.Address) []profile.Address {
	return slices.DeleteFunc(slices.Clone(list), func(entry profile.Address) bool { return slices.Contains(removals, entry) })
}

func recordFailedAddress(delivery *store.Delivery, failed profile.Address, isRefused bool) {
	delivery.Failed = addAddresses(delivery.Failed, failed)
	if isRefused {
		delivery.Refused = addAddresses(delivery.Refused, failed)
	}
}

// updateDeliveries calls edit for each delivery of message, and draws the
// consequences for those that it reports as changed: a delivery whose addresses
// have all failed is queued again if the contact has another, and is otherwise
// left for a lookup. It stores and returns the message with its resulting state;
// reason explains a failure.
func (c *Service) updateDeliveries(tx *store.Tx, message store.Message, reason string, edit func(*store.Delivery, store.Contact) bool) (store.Message, error) {
	deliveries, err := tx.ListDeliveries(message.ID)
	if err != nil {
		return message, err
	}
	queuedCount, refusedCount := 0, 0
	for _, delivery := range deliveries {
		contact, _, err := tx.GetContact(delivery.Contact)
		if err != nil {
			return message, err
		}
		if edit(&delivery, contact) {
			delivery.FailingSince = time.Time{}
			switch {
			case delivery.Queued || len(removeAddresses(delivery.Tried, delivery.Failed)) > 0:
			case len(removeAddresses(contact.Addresses, delivery.Tried)) > 0:
				delivery.Queued = true
			default:
				delivery.FailingSince = delivery.SubmittedAt
				tx.NotifyWatcher()
			}
			if err := tx.PutDelivery(delivery); err != nil {
				return message, err
			}
		}
		if delivery.Queued {
			queuedCount++
		} else if len(removeAddresses(delivery.Tried, delivery.Refused)) == 0 {
			refusedCount++
		}
	}

	switch {
	case queuedCount > 0:
		message.State, message.Failure = store.MessageQueued, ""
	case refusedCount == 0 || refusedCount < len(deliveries):
		message.State, message.Failure = store.MessageSubmitted, ""
	case message.State != store.MessageFailed:
		message.State, message.Failure = store.MessageFailed, reason
		c.EmitOnCommit(tx, chat.MessageFailed{Message: chat.NewMessage(message)})
	}
	return message, tx.SetSubmissionResult(message)
}

// ApplyReport records a delivery status notification. A report about a message
// of another device has no effect, because this one has no deliveries for it.
func (c *Service) ApplyReport(tx *store.Tx, report dsn.Report) error {
	message, found, err := tx.FindOutgoingMessage(report.MessageID)
	if err != nil || !found || len(report.Recipients) == 0 {
		return err
	}
	first := report.Recipients[0]
	reason := fmt.Sprintf("%s: %s", first.Address, dsn.SanitizeText(cmp.Or(first.Diagnostic, first.Status)))
	_, err = c.updateDeliveries(tx, message, reason, func(delivery *store.Delivery, contact store.Contact) (changed bool) {
		// A report can arrive before the submission is recorded in Tried.
		known := delivery.Tried
		if delivery.Queued {
			known = slices.Concat(known, contact.Addresses, contact.FormerAddresses)
		}
		for _, recipient := range report.Recipients {
			if slices.Contains(known, recipient.Address) && (recipient.Action == dsn.Failed || recipient.Action == dsn.Delayed) {
				recordFailedAddress(delivery, recipient.Address, recipient.Action == dsn.Failed)
				changed = true
			}
		}
		return changed
	})
	return err
}

// RequeueUndelivered queues the messages again that have not reached a contact
// whose addresses have just changed.
func (c *Service) RequeueUndelivered(tx *store.Tx, contact profile.Fingerprint) error {
	tx.Notify(store.TopicOutgoing) // A message may be waiting for this key.
	messageIDs, err := tx.ListFailedMessages(contact)
	if err != nil {
		return err
	}
	for _, id := range messageIDs {
		message, _, err := tx.GetMessage(id)
		if err != nil {
			return err
		}
		_, err = c.updateDeliveries(tx, message, message.Failure, func(delivery *store.Delivery, _ store.Contact) bool {
			return delivery.Contact == contact
		})
		if err != nil {
			return err
		}
	}
	return nil
}
