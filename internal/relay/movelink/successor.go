package movelink

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

const (
	// arrivalLifetime is the shortest lifetime of a ticket.
	arrivalLifetime = (ticketWeeks - 1) * week
	// The delay after a failed redemption is a quarter of the time since the sign-up, within these limits.
	minRetryDelay, maxRetryDelay = time.Second, 10 * time.Minute
	// repeatInterval separates the redemptions after a success. They start the drain again if the origin is restored from a backup.
	repeatInterval        = 24 * time.Hour
	concurrentRedemptions = 256
)

// stage is the progress of an arrival. Its values are stored on disk.
type stage uint64

const (
	stageSignedUp stage = iota
	stageSelected
	stageRedeemed
)

// arrival is an account that was created with a move link.
type arrival struct {
	formerAddress address.Address
	ticket        ticket
	// createdAt is on the expiry clock.
	createdAt time.Time
	stage     stage
}

func loadArrival(reader store.Reader, owner address.Address) (_ arrival, found bool, _ error) {
	value, found, err := reader.Get(buildKey(tableArrivals, owner))
	if err != nil || !found {
		return arrival{}, false, err
	}
	row := store.NewDecoder(value, 1)
	return arrival{address.Address(row.ReadString()), ticket{row.ReadUint(), row.ReadString()}, row.ReadTime(), stage(row.ReadUint())}, true, row.Finish()
}

func (a arrival) save(tx *store.Tx, owner address.Address) {
	tx.Set(buildKey(tableArrivals, owner), store.NewEncoder(1).PutString(a.formerAddress.String()).
		PutUint(a.ticket.Generation).PutString(a.ticket.Code).PutTime(a.createdAt).PutUint(uint64(a.stage)).Bytes())
}

// IssueAccount is [account.Service.IssueAccount] with the token of a move link. It creates no account, and
// returns an [*api.Error], unless the origin accepts token. It calls the origin only for an admitted sign-up.
func (s *Service) IssueAccount(ctx context.Context, seed, token string) (_ account.Account, password string, err error) {
	var created arrival
	name, code, err := splitToken(token)
	if err == nil {
		created.formerAddress, err = address.Parse(name)
	}
	if err != nil {
		return account.Account{}, "", api.Errorf(api.CodeForbidden, "%v", ErrInvalidToken)
	}
	ctx = account.WithSignUpHook(ctx, func(tx *store.Tx, owner address.Address) error {
		created.createdAt = s.options.ExpiryClock.Now()
		created.save(tx, owner)
		s.timers.Add(tx, created.createdAt.Add(arrivalLifetime), []byte(owner))
		tx.OnCommit(func() { crashpoint.Reach("relay.movelink.after-sign-up") })
		return nil
	})
	return s.options.Accounts.IssueAccountIf(ctx, seed, func(ctx context.Context) error {
		origin := created.formerAddress.Domain()
		result, err := s.callRelay(ctx, origin, request{Operation: operationCheck, Address: created.formerAddress, Code: code})
		if errors.Is(err, ErrInvalidToken) {
			return api.Errorf(api.CodeForbidden, "%v", err)
		} else if err != nil {
			s.options.Logger.Debug("cannot check a move link", "error", err)
			return api.Errorf(api.CodeUnavailable, "%s cannot confirm the move link now; try again later", origin)
		}
		created.ticket = result.Ticket
		return nil
	})
}

// IsAwaitingSelection reports whether the mailbox of owner needs ConfirmSelection.
func (s *Service) IsAwaitingSelection(reader store.Reader, owner address.Address) (bool, error) {
	current, found, err := loadArrival(reader, owner)
	return found && current.stage == stageSignedUp, err
}

// ConfirmSelection starts the redemption for owner, durably. Call it once the app has read
// the response to a SELECT, because Delta Chat skips all mail that precedes its first.
func (s *Service) ConfirmSelection(ctx context.Context, owner address.Address) error {
	return s.options.Accounts.UpdateForMove(ctx, func(tx *store.Tx) error {
		current, found, err := loadArrival(tx, owner)
		if err == nil && found && current.stage == stageSignedUp {
			current.stage = stageSelected
			current.save(tx, owner)
			s.timers.Add(tx, time.Unix(1, 0), []byte(owner)) // It precedes all repeats.
			tx.OnCommit(func() { crashpoint.Reach("relay.movelink.after-selection") })
		}
		return err
	})
}

// redeemTicket precedes each call of scheduleNextAttempt, outside its transaction. After a crash both run again.
func (s *Service) redeemTicket(ctx context.Context, reference []byte) {
	owner := address.Address(reference)
	var current arrival
	err := s.options.Store.View(ctx, func(reader store.Reader) (err error) {
		current, _, err = loadArrival(reader, owner)
		return err
	})
	if err != nil || current.stage == stageSignedUp {
		return
	}
	_, err = s.callRelay(ctx, current.formerAddress.Domain(), request{Operation: operationRedeem, Address: current.formerAddress, Ticket: current.ticket, Target: owner})
	if isRefused := errors.Is(err, ErrInvalidToken); isRefused || err == nil && current.stage == stageSelected {
		err = s.options.Store.Update(ctx, func(tx *store.Tx) error {
			if current.stage = stageRedeemed; isRefused {
				tx.Delete(buildKey(tableArrivals, owner))
			} else {
				current.save(tx, owner)
			}
			return nil
		})
	}
	if err != nil {
		s.options.Logger.Debug("cannot redeem a move link", "error", err)
	}
}

func (s *Service) scheduleNextAttempt(tx *store.Tx, reference []byte) error {
	owner, now := address.Address(reference), s.options.ExpiryClock.Now()
	current, found, err := loadArrival(tx, owner)
	switch age := now.Sub(current.createdAt); {
	case err != nil || !found:
	case age >= arrivalLifetime:
		tx.Delete(buildKey(tableArrivals, owner))
	case current.stage == stageRedeemed:
		s.timers.Add(tx, now.Add(repeatInterval), reference)
	case current.stage == stageSelected:
		s.timers.Add(tx, now.Add(min(max(age/4, minRetryDelay), maxRetryDelay)), reference)
	}
	return err
}
