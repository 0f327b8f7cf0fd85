package drains

import (
	"context"

	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/format/drainorder"
)

// mailDrainOrder hands the request of obligation to a current relay, which retries its
// delivery while the device is offline. The mail holds the account state, because
// the old relay has missed the write of the account record too, and may be the only
// one through which a sibling can learn of the change.
func (c *Service) mailDrainOrder(ctx context.Context, a *announce.Account, obligation Obligation) error {
	mail, err := c.Moves.BuildStateMail(a.State)
	if err != nil {
		return err
	}
	if mail.CleartextFields, err = drainorder.FormatField(obligation.Login, obligation.Goal.Request); err != nil {
		return err
	}
	mail.AddRecipient(mail.Certificate, []profile.Address{obligation.Login.Address})
	ctx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	_, _, err = c.Outgoing.SubmitMail(ctx, mail)
	return err
}
