package drain

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// claimTimeout is how long GetClaim waits for a scan of the accounts.
const claimTimeout = 500 * time.Millisecond

// fetchResolution is how precisely the claims, which are public, show when a user has fetched.
const fetchResolution = time.Hour

// datedClaim has no Age. takenAt is the start of its scan, on the expiry clock.
type datedClaim struct {
	api.ForwardClaim
	takenAt time.Time
	// isException has the addresses of Exceptions.
	isException map[address.Address]bool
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
	next := &datedClaim{takenAt: s.options.Clock.Now(), isException: map[address.Address]bool{}}
	next.ID = next.takenAt.UnixMilli()
	var wasException map[address.Address]bool
	if previous := s.claim.Load(); previous != nil && previous.takenAt.Truncate(fetchResolution).Equal(next.takenAt.Truncate(fetchResolution)) {
		wasException = previous.isException
	}
	// A replaced leader lacks the mail that its successor has stored.
	if err := s.options.Store.View(ctx, func(store.Reader) error { return nil }); err != nil {
		return err
	}
	if err := s.options.Mailboxes.VisitAccounts(ctx, func(reader store.Reader, holder account.Account) error {
		current, err := s.loadState(reader, holder.Address)
		if err != nil || holder.State == account.Deleted {
			return err
		}
		// Quarantined mail is in no backlog until it returns.
		hasQuarantinedMail, err := s.options.Mailboxes.HasQuarantinedMail(reader, holder.Address)
		if err != nil {
			return err
		}
		if current.isActive() && (len(current.targets) == 0 || hasQuarantinedMail) {
			next.isException[api.FormatUpdateException(holder.Address)] = true
		}
		if isException, err := s.needsSenderException(reader, holder); err != nil {
			return err
		} else if isException {
			next.isException[api.FormatSenderException(holder.Address, holder.GetDrainOrderKey(), next.ID)] = true
		}
		isException, err := s.hasUnforwardedChat(reader, holder, current, wasException[holder.Address])
		if isException || hasQuarantinedMail {
			next.isException[holder.Address] = true
		}
		return err
	}, nil); err != nil {
		return err
	}
	next.Exceptions = api.BuildExceptions(slices.Collect(maps.Keys(next.isException)))
	s.claim.Store(next)
	return nil
}

// needsSenderException reports whether holder has undelivered chat, and may have a device that reads
// claims. Without a drain order key the entry is public, so it then takes a linked device.
func (s *Service) needsSenderException(reader store.Reader, holder account.Account) (bool, error) {
	isUndelivered, err := s.options.Queue.HasUndeliveredChat(reader, holder.Address)
	if err != nil || !isUndelivered || len(holder.GetDrainOrderKey()) > 0 {
		return isUndelivered, err
	}
	devices, err := s.options.Mailboxes.ListDevices(reader, holder.Address)
	return len(devices) > 0, err
}

// hasUnforwardedChat reports whether holder has unfetched chat that a target lacks, or that has no
// target. With wasException, a fetch does not change the result.
func (s *Service) hasUnforwardedChat(reader store.Reader, holder account.Account, current *state, wasException bool) (bool, error) {
	var forwardedUID uint32
	if !current.hasUnconfirmedMail() && !slices.ContainsFunc(current.targets, s.hasLostChat) && !slices.ContainsFunc(current.targets, s.isDown) {
		if forwardedUID = current.forwardedUID; len(current.targets) > 0 {
			return false, nil
		}
	}
	if wasException {
		return true, nil
	}
	summary, err := s.options.Mailboxes.Summarize(reader, holder, forwardedUID)
	return summary.UnfetchedCount > 0, err
}
