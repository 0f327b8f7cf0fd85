package move

import (
	"context"
	"crypto/hmac"
	"errors"
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/drainorder"
)

// ErrOtherServer means that the server at a former domain does not have the mailbox. It is a refusal.
var ErrOtherServer error = api.Errorf(api.CodeUnauthorized, "the server at this domain has not proved that it is the relay of your account")

// ErrNoRelay means that a server without the API answers at the domain of a Vostok relay. It may be a maintenance page.
var ErrNoRelay = errors.New("another web server answers instead of the relay")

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
	return c.checkOrderKey(ctx, login)
}

// checkOrderKey returns nil if the server proves that it has the account of login, whose password must be a generated one.
func (c *Service) checkOrderKey(ctx context.Context, login api.Credentials) error {
	switch _, err := c.PostRetirement(ctx, login, 0); { // Version 0 changes nothing.
	case errors.Is(err, api.ErrUnsupported):
		return ErrNoRelay
	case ledger.IsAccountUnknown(err):
		return ErrOtherServer
	default:
		return err
	}
}

// SelectLoginPin returns the pinned identity that the relay of login has to prove before it gets the password, or "".
// That is required if the address is removed, or if a sibling may have removed it long ago.
func (c *Service) SelectLoginPin(login api.Credentials) (string, error) {
	return profile.Read(c.Profile, func(tx *store.Tx) (string, error) {
		mailboxes, listErr := tx.ListMailboxes()
		progress, _, err := tx.GetMailboxProgress(login.Address)
		isCurrent := slices.Contains(mailboxes, store.Mailbox{Address: login.Address, Password: login.Password})
		mayHaveMissedDrain, absenceErr := c.Records.MayHaveMissedDrain(tx, progress.AcknowledgedAt)
		if err = errors.Join(listErr, err, absenceErr); err != nil || isCurrent && !mayHaveMissedDrain {
			return "", err
		}
		state, err := records.LoadSharedState(tx)
		if err != nil {
			return "", err
		}
		if known, _ := state.FindCredentials(login.Address); known != login || isCurrent && !state.HasSiblings() {
			return "", nil
		}
		return records.SelectRelayPin(tx, state, login.Address)
	})
}

// GuardLogin implements profile.Profile.VerifyLogin. It asks the relay for a proof of the result of SelectLoginPin.
func (c *Service) GuardLogin(ctx context.Context, login api.Credentials) error {
	pin, err := c.SelectLoginPin(login)
	if err != nil || pin == "" {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	switch isProved, err := c.checkIdentity(ctx, login.Address.Domain(), pin); {
	case errors.Is(err, api.ErrUnsupported):
		return ErrNoRelay
	case isProved || err != nil:
		return err
	case drainorder.IsGeneratedPassword(login.Password): // The relay may have been set up anew while the address was current.
		return c.checkOrderKey(ctx, login)
	}
	return ErrOtherServer
}

func (c *Service) checkIdentity(ctx context.Context, domain, pin string) (isProved bool, _ error) {
	select {
	case result := <-c.identityChecks.DoChan(domain+" "+pin, func() (any, error) { return c.requestIdentityProof(ctx, domain, pin) }):
		isCallerFailure := errors.Is(result.Err, context.Canceled) || errors.Is(result.Err, context.DeadlineExceeded) || errors.Is(result.Err, profile.ErrRelaySkipped)
		if result.Shared && isCallerFailure && ctx.Err() == nil {
			return c.requestIdentityProof(ctx, domain, pin)
		}
		return result.Val.(bool), result.Err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}
