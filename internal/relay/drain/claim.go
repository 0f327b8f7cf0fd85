package drain

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// claimTimeout is how long GetClaim waits for a scan of the accounts.
const claimTimeout = 500 * time.Millisecond

// datedClaim has no Age. takenAt is the start of its scan, on the expiry clock.
type datedClaim struct {
	api.ForwardClaim
	takenAt time.Time
}

// IsClosing reports whether a shutdown is announced.
func (s *Service) IsClosing() bool {
	var closingDate time.Time
	err := s.options.Store.ViewLocal(context.Background(), func(reader store.Reader) (err error) {
		closingDate, err = s.options.GetClosingDate(reader)
		return err
	})
	return err == nil && !closingDate.IsZero()
}

// GetClaim scans the accounts. A large relay returns the result of an earlier scan, or nil.
func (s *Service) GetClaim(ctx context.Context) *api.ForwardClaim {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	select {
	case s.claimRequests <- cancel:
		<-ctx.Done()
	case <-ctx.Done():
	}
	latest := s.claim.Load()
	if latest == nil {
		return nil
	}
	claim := latest.ForwardClaim
	claim.Age = api.Duration(s.options.Clock.Now().Sub(latest.takenAt))
	return &claim
}

// runClaimScans serves claimRequests until ctx ends. It reuses a claim as long as a census.
func (s *Service) runClaimScans(ctx context.Context) {
	for expiresAt := time.Now(); ; {
		select {
		case endWait := <-s.claimRequests:
			if start := time.Now(); !start.Before(expiresAt) {
				if err := s.renewClaim(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrClosed) {
					s.options.Logger.Warn("cannot list the addresses with unforwarded chat", "error", err)
				}
				expiresAt = start.Add(censusReuseFactor * time.Since(start))
			}
			endWait()
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) renewClaim(ctx context.Context) error {
	next := &datedClaim{takenAt: s.options.Clock.Now()}
	// A replaced leader lacks the mail that its successor has stored.
	if err := s.options.Store.View(ctx, func(store.Reader) error { return nil }); err != nil {
		return err
	}
	var exceptions []address.Address
	if err := s.options.Mailboxes.VisitAccounts(ctx, func(reader store.Reader, holder account.Account) error {
		isException, err := s.hasUnforwardedChat(reader, holder)
		if isException {
			exceptions = append(exceptions, holder.Address)
		}
		return err
	}, nil); err != nil {
		return err
	}
	next.ID, next.Exceptions = next.takenAt.UnixMilli(), api.BuildExceptions(exceptions)
	s.claim.Store(next)
	return nil
}

// hasUnforwardedChat is public through the claim. For an address that does not forward, it
// therefore considers only a dormant account, as the reply to mail does: it must not show when a user fetches.
func (s *Service) hasUnforwardedChat(reader store.Reader, holder account.Account) (bool, error) {
	current, err := s.loadState(reader, holder.Address)
	switch {
	case err != nil:
		return false, err
	case current.hasUnconfirmedMail() || slices.ContainsFunc(current.targets, s.hasLostChat):
		return true, nil
	case len(current.targets) > 0 || holder.State == account.Deleted:
		return false, nil
	}
	summary, err := s.options.Mailboxes.Summarize(reader, holder, current.forwardedUID)
	return summary.IsDormant && summary.UnfetchedCount > 0, err
}
