package drains

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
)

// LastFetch is one attempt to read the mailbox of an ended drain to its end.
type LastFetch struct {
	// PostponedUntil is on the device's clock, and zero if the attempt is due.
	PostponedUntil time.Time

	service *Service
	account *announce.Account
	owner   profile.Address
	// mayAcceptMail is true if the relay was not known to have retired the address.
	mayAcceptMail bool
}

// PlanLastFetch returns the next attempt for the closing mailbox of owner.
func (c *Service) PlanLastFetch(owner profile.Address) (LastFetch, error) {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return LastFetch{}, err
	}
	drain, now := a.Progress.Drains[owner], c.Records.GetCorrectedTime(a)
	attempt := LastFetch{service: c, account: a, owner: owner, mayAcceptMail: drain.NeedsRetirement()}
	if dueAt := drain.ComputeLastFetchTime(now); dueAt.After(now) {
		attempt.PostponedUntil = records.ConvertToDeviceTime(a, dueAt)
	}
	return attempt, nil
}

// VerifyRelay is move.Service.VerifyFormerRelay, and precedes the login.
func (f LastFetch) VerifyRelay(ctx context.Context, password string) error {
	return f.service.Moves.VerifyFormerRelay(ctx, f.account, api.Credentials{Address: f.owner, Password: password})
}

// RecordLoginFailure postpones the next attempt. It ends the attempts at a server that does not have the account.
// A refused login may be a suspension, so it ends them only once the relay would have deleted the mail.
func (f LastFetch) RecordLoginFailure(ctx context.Context, cause error) error {
	isRefusalFinal := errors.Is(cause, fetch.ErrLoginRefused) && f.account.Progress.Drains[f.owner].LastFetch.Count >= ledger.MaxLastFetchRefusals
	if (isRefusalFinal || errors.Is(cause, move.ErrOtherServer)) && !f.mayAcceptMail {
		f.service.Logger.Warn("this device no longer fetches a former address", "relay", f.owner.Domain(), "error", cause)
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
