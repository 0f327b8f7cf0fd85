package client

import (
	"context"

	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/format/drainorder"
)

// mailDrainOrder hands the request of step to a current relay, which retries its
// delivery while the device is offline. The mail holds the account state, because
// the old relay has missed the write of the account record too, and may be the only
// one through which a sibling can learn of the change.
func (c *Client) mailDrainOrder(ctx context.Context, a *announce.Account, step announce.DrainStep) error {
	mail, err := c.buildStateMail(a.State)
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
