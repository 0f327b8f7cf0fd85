package move

import (
	"context"
	"crypto/hmac"
	"errors"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/drainorder"
)

// ErrOtherServer means that the server at a former domain does not have the mailbox.
var ErrOtherServer = errors.New("the server no longer has the account")

// PostRetirement sends a signed retirement without a login. A server that cannot prove that it
// has the account counts as one that lacks it.
func (c *Service) PostRetirement(ctx context.Context, login api.Credentials, version uint32) (api.DrainStatus, error) {
	signed, err := drainorder.SignRetirement(login, version)
	if err != nil {
		return api.DrainStatus{}, err
	}
	receipt, err := c.API.PostDrainOrder(ctx, login.Address.Domain(), api.DrainOrder{Signed: signed})
	if err != nil {
		return api.DrainStatus{}, err
	}
	if !hmac.Equal(receipt.Proof, drainorder.ComputeProof(drainorder.DerivePublicKey(login), signed)) {
		return api.DrainStatus{}, api.Errorf(api.CodeNotFound, "the server has not proved that it has the account")
	}
	return api.DrainStatus{Position: receipt.Position}, nil
}

// VerifyFormerRelay precedes each login after the end of a drain, so that a later owner of the domain does not get the
// password. It returns ErrOtherServer if the server cannot prove that it has the account, although the address's relay could.
func (c *Service) VerifyFormerRelay(ctx context.Context, a *announce.Account, login api.Credentials) error {
	domain, err := profile.Read(c.Profile, func(tx *store.Tx) (ledger.Domain, error) { return tx.GetDomain(login.Address.Domain()) })
	answersOrders := len(domain.Lineage) > 0 || a.Progress.Drains[login.Address].Receipt != api.Position{} || records.WasFlagged(a, login.Address)
	if err != nil || !answersOrders || !drainorder.IsGeneratedPassword(login.Password) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	if _, err = c.PostRetirement(ctx, login, 0); ledger.IsAccountUnknown(err) { // Version 0 changes nothing.
		return ErrOtherServer
	}
	return err
}
