package outgoing

import (
	"cmp"
	"slices"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/dsn"
)

// AdoptMessage takes on the deliveries of a message that a sibling has sent, so that this device can finish
// them. firstAddresses has the address by which the copy names a recipient, if that is the first one that it went to.
// A copy proves no delivery. But no relay can be asked about one without hasIDs, so that counts as handed over.
func (c *Service) AdoptMessage(tx *store.Tx, message store.Message, recipients []profile.Fingerprint, firstAddresses map[profile.Fingerprint]profile.Address, hasIDs bool) error {
	for _, fingerprint := range recipients {
		if fingerprint == c.Fingerprint() {
			continue
		}
		contact, _, err := tx.GetContact(fingerprint)
		targets := contact.Addresses
		if first := firstAddresses[fingerprint]; first != "" && slices.Index(targets, first) != 0 {
			targets = []profile.Address{first}
		}
		delivery := store.Delivery{DeliveryKey: store.DeliveryKey{Message: message.ID, Contact: fingerprint}}
		for _, to := range targets {
			delivery.RecordSubmission(to, message.From, c.Clock.Now())
		}
		if !hasIDs && len(targets) > 0 {
			delivery.RecordHandover(targets[0], c.Clock.Now())
		}
		if err := cmp.Or(err, tx.PutDelivery(delivery)); err != nil {
			return err
		}
	}
	return nil
}

// ApplyReport records a delivery status notification. It may name an address that is no target: a sibling has used
// an older list than AdoptMessage assumed, or the report has overtaken the record of the submission.
func (c *Service) ApplyReport(tx *store.Tx, report dsn.Report) error {
	message, found, err := c.findMessage(tx, report.MessageID)
	if err != nil || !found {
		return err
	}
	deliveries, err := tx.ListDeliveries(message.ID, false)
	if err != nil {
		return err
	}
	for _, delivery := range deliveries {
		contact, _, err := tx.GetContact(delivery.Contact)
		known, isReported := slices.Concat(contact.Addresses, contact.FormerAddresses, delivery.ListLocations()), false
		for _, reported := range report.Recipients {
			if delivery.IsOpen() && slices.Contains(known, reported.Address) {
				delivery.RecordReport(reported, c.Clock.Now())
				isReported = true
			}
		}
		if err == nil && isReported {
			err = tx.PutDelivery(delivery)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
