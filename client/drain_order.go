package client

import (
	"context"

	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/drainorder"
	"example.org/vostok/internal/pgpmime"
)

// mailDrainOrder hands the request of step to a current relay, which retries its
// delivery while the device is offline. The mail has no text, so the devices
// that fetch it store nothing.
func (c *Client) mailDrainOrder(ctx context.Context, step announce.DrainStep) error {
	mail, err := readProfile(c, func(tx *store.Tx) (outgoingMail, error) {
		return c.newOutgoingMail(tx, pgpmime.Message{MessageID: pgpmime.NewMessageID(), Date: c.clock.Now()})
	})
	if err != nil {
		return err
	}
	if mail.cleartextFields, err = drainorder.FormatField(step.Login, step.Request); err != nil {
		return err
	}
	mail.addRecipient(mail.certificate, []Address{step.Login.Address})
	ctx, cancel := context.WithTimeout(ctx, accountRequestTimeout)
	defer cancel()
	_, _, err = c.submitMail(ctx, mail)
	return err
}
