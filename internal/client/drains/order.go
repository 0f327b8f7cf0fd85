package drains

import (
	"context"
	"crypto/hmac"

	"example.org/vostok/internal/api"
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

// postRetirement sends the order of obligation without a login. A server that cannot prove that it
// has the account counts as one that lacks it.
func (c *Service) postRetirement(ctx context.Context, obligation Obligation) (api.DrainStatus, error) {
	signed, err := drainorder.SignRetirement(obligation.Login, obligation.Goal.Request.Version)
	if err != nil {
		return api.DrainStatus{}, err
	}
	receipt, err := c.API.PostDrainOrder(ctx, obligation.Login.Address.Domain(), api.DrainOrder{Signed: signed})
	if err != nil {
		return api.DrainStatus{}, err
	}
	if !hmac.Equal(receipt.Proof, drainorder.ComputeProof(drainorder.DerivePublicKey(obligation.Login), signed)) {
		return api.DrainStatus{}, api.Errorf(api.CodeNotFound, "the server has not proved that it has the account")
	}
	return api.DrainStatus{Position: receipt.Position}, nil
}
