package drains

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/drainorder"
)

// ErrOtherServer means that the server at a former domain does not have the mailbox.
var ErrOtherServer = errors.New("the server no longer has the account")

// LastFetch is one attempt to read the mailbox of an ended drain to its end.
type LastFetch struct {
	// PostponedUntil is on the device's clock, and zero if the attempt is due.
	PostponedUntil time.Time

	service *Service
	owner   profile.Address
	// mayAcceptMail is true if the relay was not known to have retired the address.
	mayAcceptMail bool
	// isFlagged is true if the relay is known to answer posted orders.
	isFlagged bool
}

// PlanLastFetch returns the next attempt for the closing mailbox of owner.
func (c *Service) PlanLastFetch(owner profile.Address) (LastFetch, error) {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return LastFetch{}, err
	}
	drain, now := a.Progress.Drains[owner], c.Records.GetCorrectedTime(a)
	attempt := LastFetch{service: c, owner: owner, mayAcceptMail: drain.NeedsRetirement()}
	domain, err := profile.Read(c.Profile, func(tx *store.Tx) (ledger.Domain, error) { return tx.GetDomain(owner.Domain()) })
	attempt.isFlagged = len(domain.Lineage) > 0 || drain.Receipt != api.Position{} || records.WasFlagged(a, owner)
	if dueAt := drain.ComputeLastFetchTime(now); dueAt.After(now) {
		attempt.PostponedUntil = records.ConvertToDeviceTime(a, dueAt)
	}
	return attempt, err
}

// VerifyRelay precedes the login, so that a later owner of the domain does not get the password. It returns
// ErrOtherServer if the server cannot prove that it has the account, although the address's relay could.
func (f LastFetch) VerifyRelay(ctx context.Context, password string) error {
	if !f.isFlagged || !drainorder.IsGeneratedPassword(password) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	_, err := f.service.postRetirement(ctx, Obligation{Login: api.Credentials{Address: f.owner, Password: password}}) // Version 0 changes nothing.
	if ledger.IsAccountUnknown(err) {
		return ErrOtherServer
	}
	return err
}

// RecordLoginFailure postpones the next attempt. A refusal ends the attempts instead, unless the relay
// has not confirmed the retirement, as during a suspension of the account.
func (f LastFetch) RecordLoginFailure(ctx context.Context, cause error) error {
	if (errors.Is(cause, fetch.ErrLoginRefused) || errors.Is(cause, ErrOtherServer)) && !f.mayAcceptMail {
		return f.Finish(ctx)
	}
	return f.service.Records.UpdateAccount(ctx, func(_ *store.Tx, a *announce.Account, now time.Time) error {
		editDrain(a, f.owner, func(drain *ledger.Drain) {
			drain.LastFetch = ledger.FetchFailures{Count: drain.LastFetch.Count + 1, At: now}
		})
		return nil
	})
}

// Finish makes the device forget the mailbox.
func (f LastFetch) Finish(ctx context.Context) error {
	return f.service.Store.Update(ctx, func(tx *store.Tx) error { return tx.DeleteClosingMailbox(f.owner) })
}
