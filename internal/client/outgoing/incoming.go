package outgoing

import (
	"slices"

	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/dsn"
)

// ApplyReport records a delivery status notification. It may name an address that is no target: a sibling has used
// an older list than this device assumed, or the report has overtaken the record of the submission.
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
