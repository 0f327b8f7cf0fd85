// Package drain forwards the mail of a removed address and retires the address
// when its drain ends.
//
// Each message is handed to the queue exactly once per target: new mail in the
// transaction that stores it, and the backlog in transactions that also advance
// a cursor. Messages are forwarded unchanged, so the author's DKIM signature
// stays valid along a chain, and a loop ends at the first mailbox that
// recognizes the message. The mailbox keeps its own copy until the drain ends.
package drain

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/schedule"
	"example.org/vostok/internal/relay/store"
)

// Queue is the part of [queue.Queue] that the drain uses.
type Queue interface {
	Enqueue(tx *store.Tx, message envelope.Envelope, origin queue.Origin) error
}

// Options are the dependencies and settings of a Service. All are required.
type Options struct {
	Store     *store.Store
	Accounts  *account.Service
	Mailboxes *mailbox.Service
	Queue     Queue
	Clock     *clock.Clock
	Logger    *slog.Logger
	// Duration is the length of a new drain.
	Duration time.Duration
}

// Service runs all drains of a relay. Its methods are safe for concurrent use.
// They return an [*api.Error] for a request that they refuse, and return only
// after their effect is durable.
type Service struct {
	options  Options
	timers   *schedule.Schedule
	arrivals arrivalCounter
	// lacksOverrides spares deliveries a read once tableOverrideCount was seen
	// to be zero. Only transactions change it.
	lacksOverrides atomic.Bool
	// rows holds the state rows by local part, for the mail that arrives.
	rows *store.Cache[[]byte]
}

// New returns the service, and registers it for the new mail of
// options.Mailboxes. Call it before the first delivery.
func New(options Options) *Service {
	s := &Service{options: options, rows: store.NewCache[[]byte](rowCacheBytes, typicalRowBytes)}
	s.timers = schedule.New(options.Store, options.Clock, options.Logger, tableTimers, s.handleTimer)
	s.timers.SetPrefetch(func(ctx context.Context, reference []byte) { s.prefetchBacklog(ctx, address.Address(reference), nil) })
	options.Mailboxes.OnAppend(s.forwardNewMail)
	options.Mailboxes.OnChat(s.applyOrder)
	return s
}

// Run forwards backlogs and retires addresses until ctx is done.
func (s *Service) Run(ctx context.Context) error {
	var preloader sync.WaitGroup
	defer preloader.Wait()
	preloader.Go(func() { s.preloadRows(ctx) })
	return s.timers.Run(ctx)
}

// Start starts the drain of owner, or replaces its targets. A new target gets
// all mail that the mailbox holds. A request with an outdated version changes
// nothing.
func (s *Service) Start(ctx context.Context, owner address.Address, request api.DrainRequest) (status api.DrainStatus, err error) {
	if err := request.Validate(); err != nil {
		return status, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	s.prefetchBacklog(ctx, owner, request.ForwardTo)
	err = s.update(ctx, owner, func(tx *store.Tx, current *state) error {
		if request.Version >= current.version {
			current.version, current.isOverride = request.Version, false
			if err := s.startForwarding(tx, current, request.ForwardTo); err != nil {
				return err
			}
		}
		status = current.getStatus(s.options.Clock.Now())
		return nil
	})
	crashpoint.Reach("relay.drain.after-start")
	return status, err
}

func (s *Service) startForwarding(tx *store.Tx, current *state, forwardTo []address.Address) error {
	if err := s.setForwarding(tx, current, forwardTo); err != nil {
		return err
	}
	return s.forwardBacklog(tx, current)
}

// setForwarding leaves the backlog to the caller.
func (s *Service) setForwarding(tx *store.Tx, current *state, forwardTo []address.Address) error {
	if !current.isActive() {
		current.endsAt = s.options.Clock.Now().Add(s.options.Duration)
		s.timers.Add(tx, current.endsAt, []byte(current.owner))
		if err := s.options.Mailboxes.SetDraining(tx, current.owner, true); err != nil {
			return err
		}
	}
	status, err := s.options.Mailboxes.GetStatus(tx, current.owner)
	if err != nil {
		return err
	}
	current.setTargets(forwardTo, status.NextUID)
	return nil
}

// Stop ends the drain of owner, if there is one, and keeps the account. A
// request with an outdated version changes nothing.
func (s *Service) Stop(ctx context.Context, owner address.Address, version uint32) error {
	return s.update(ctx, owner, func(tx *store.Tx, current *state) error {
		if version < current.version {
			return nil
		}
		current.version = version
		return s.stopForwarding(tx, current)
	})
}

func (s *Service) stopForwarding(tx *store.Tx, current *state) error {
	if !current.isActive() {
		return nil
	}
	*current = state{owner: current.owner, version: current.version}
	return s.options.Mailboxes.SetDraining(tx, current.owner, false)
}

// update lets modify change the drain of an account that is not retired.
func (s *Service) update(ctx context.Context, owner address.Address, modify func(*store.Tx, *state) error) error {
	return s.options.Store.Update(ctx, func(tx *store.Tx) error {
		if err := s.checkNotRetired(tx, owner); err != nil {
			return err
		}
		return s.modifyState(tx, owner, func(current *state) error { return modify(tx, current) })
	})
}

func (s *Service) checkNotRetired(reader store.Reader, owner address.Address) error {
	holder, found, err := s.options.Accounts.Get(reader, owner)
	if err == nil && !found {
		return api.Errorf(api.CodeNotFound, "this relay has no such account")
	}
	if err == nil && holder.State != account.Active {
		return api.Errorf(api.CodeRetired, "the drain of the address has ended")
	}
	return err
}

// GetStatus returns the drain of owner.
func (s *Service) GetStatus(ctx context.Context, owner address.Address) (status api.DrainStatus, err error) {
	err = s.options.Store.View(ctx, func(reader store.Reader) error {
		current, err := loadState(reader, owner)
		if err := errors.Join(err, s.checkNotRetired(reader, owner)); err != nil {
			return err
		}
		if !current.isActive() {
			return api.Errorf(api.CodeNotFound, "the address is not draining")
		}
		status = current.getStatus(s.options.Clock.Now())
		return nil
	})
	return status, err
}

// Stats counts drains.
type Stats struct {
	// Active counts the addresses that are draining.
	Active uint64
	// Backlogs counts those of them with mail that is not yet in the queue.
	Backlogs uint64
	// Arrivals counts the mail for draining addresses.
	Arrivals Arrivals
}

// GetStats returns the current counts.
func (s *Service) GetStats(ctx context.Context) (stats Stats, err error) {
	stats.Arrivals = s.arrivals.getCounts(s.options.Clock.Now())
	err = s.options.Store.View(ctx, func(reader store.Reader) error {
		var activeErr, backlogsErr error
		stats.Active, activeErr = store.GetUint(reader, store.NewKey(tableActiveCount))
		stats.Backlogs, backlogsErr = store.GetUint(reader, store.NewKey(tableBacklogCount))
		return errors.Join(activeErr, backlogsErr)
	})
	return stats, err
}

// handleTimer does whatever is due for a drain. The address is retired only
// after its backlog is in the queue.
func (s *Service) handleTimer(tx *store.Tx, reference []byte) error {
	return s.modifyState(tx, address.Address(reference), func(current *state) error {
		if !current.isActive() {
			return nil
		}
		if err := s.forwardBacklog(tx, current); err != nil || current.hasBacklog {
			return err
		}
		if s.options.Clock.Now().Before(current.endsAt) {
			s.timers.Add(tx, current.endsAt, reference) // The clock may have stepped back.
			return nil
		}
		tx.OnCommit(func() { crashpoint.Reach("relay.drain.after-retirement") })
		return errors.Join(s.stopForwarding(tx, current), s.options.Accounts.Retire(tx, current.owner))
	})
}
