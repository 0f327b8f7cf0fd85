package mailbox

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const (
	sweepInterval      = day
	sweepRetryInterval = time.Minute
	// maxHorizonStep bounds how far the time that sweeps go by advances from
	// one sweep to the next. A clock that is wrong by years would otherwise
	// delete every account at once.
	maxHorizonStep = 3 * day
	// sweepPageSize bounds the rows that one transaction of a sweep examines,
	// and so its delay to other writes.
	sweepPageSize = 256
)

// Run applies the retention rules once a day, and preloads the mailbox states
// once many deliveries have missed the cache. It returns nil when ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var preloader sync.WaitGroup
	defer preloader.Wait()
	preloader.Go(func() { s.preloadStates(ctx) })
	for {
		next, err := s.sweepIfDue(ctx)
		if err != nil && ctx.Err() == nil {
			s.logger.Error("retention sweep failed", "error", err)
			next = s.clock.Now().Add(sweepRetryInterval)
		}
		if ctx.Err() != nil || s.clock.WaitUntil(ctx, next, nil) != nil {
			return nil
		}
	}
}

// sweepIfDue returns the time of the next sweep. The schedule is durable, so
// restarts neither repeat nor postpone sweeps.
func (s *Service) sweepIfDue(ctx context.Context) (time.Time, error) {
	key := store.NewKey(tableSweep)
	var lastSweep, horizon time.Time
	err := s.store.View(ctx, func(reader store.Reader) error {
		value, found, err := reader.Get(key)
		if err != nil || !found {
			return err
		}
		row := store.NewDecoder(value, 1)
		lastSweep, horizon = row.ReadTime(), row.ReadTime()
		return row.Finish()
	})
	if err != nil {
		return time.Time{}, err
	}
	now := s.clock.Now()
	if now.Sub(lastSweep).Abs() < sweepInterval {
		return lastSweep.Add(sweepInterval), nil
	}
	if lastSweep.IsZero() { // a new relay has nothing to expire
		horizon = now
	} else {
		horizon = clock.Earliest(now, horizon.Add(maxHorizonStep))
		if err := s.Sweep(ctx, horizon); err != nil {
			return time.Time{}, err
		}
	}
	return now.Add(sweepInterval), s.store.Update(ctx, func(tx *store.Tx) error {
		tx.Set(key, store.NewEncoder(1).PutTime(now).PutTime(horizon).Bytes())
		return nil
	})
}

// Sweep applies the retention rules to every account and delivery record, as of
// the time now.
func (s *Service) Sweep(ctx context.Context, now time.Time) error {
	var after address.Address
	err := s.updateInPages(ctx, func(tx *store.Tx, isPageOpen func() bool) error {
		return s.accounts.Scan(tx, after, func(holder account.Account) (bool, error) {
			after = holder.Address
			return isPageOpen(), s.sweepAccount(tx, holder, now)
		})
	})
	if err != nil {
		return err
	}
	lower := store.NewKey(tableDeduplication)
	upper := lower.End()
	return s.updateInPages(ctx, func(tx *store.Tx, isPageOpen func() bool) error {
		return tx.Scan(lower, upper, func(key, value []byte) (bool, error) {
			lower = store.Key(key).End()
			record, err := decodeDeliveryRecord(key, value)
			if err == nil && now.Sub(record.updated) > s.limits.DeduplicationWindow {
				tx.Delete(key)
			}
			return isPageOpen(), err
		})
	})
}

// updateInPages runs sweepPage in one transaction after another, until one ends
// before its page is full. sweepPage calls isPageOpen once per row.
func (s *Service) updateInPages(ctx context.Context, sweepPage func(tx *store.Tx, isPageOpen func() bool) error) error {
	for {
		rowCount := 0
		err := s.store.Update(ctx, func(tx *store.Tx) error {
			return sweepPage(tx, func() bool {
				rowCount++
				return rowCount < sweepPageSize
			})
		})
		if err != nil || rowCount < sweepPageSize {
			return err
		}
	}
}

func (s *Service) sweepAccount(tx *store.Tx, holder account.Account, now time.Time) error {
	if holder.State == account.Deleted {
		return nil
	}
	// Only a mailbox that the sweep changes enters the cache.
	current, err := rebuildState(tx.BypassCache(), holder.Address)
	if err != nil {
		return err
	}
	deviceCount, messageCount := len(current.devices), current.messageCount
	if err := s.unlinkIdleDevices(tx, current, now); err != nil {
		return err
	}
	// The mail of a retired account is older than its retirement, so after
	// DeviceIdleLimit only a device that is still making progress holds it.
	isAbandoned := holder.State == account.Retired && now.Sub(holder.RetiredAt) > s.limits.DeviceIdleLimit &&
		(current.messageCount == 0 || len(current.devices) == 0)
	if isAbandoned || now.Sub(holder.LastLogin) > s.limits.AccountIdleLimit {
		return s.deleteAccount(tx, current)
	}
	if err := s.expireMessages(tx, current, holder, now); err != nil {
		return err
	}
	if len(current.devices) == deviceCount && current.messageCount == messageCount {
		return nil
	}
	return s.saveDevices(tx, current)
}

// unlinkIdleDevices removes each device that has been silent, and has lacked a
// message, for DeviceIdleLimit. A device that lacks nothing has no reason to
// report, so silence alone does not count.
func (s *Service) unlinkIdleDevices(tx *store.Tx, current *state, now time.Time) error {
	var scanErr error
	current.devices = slices.DeleteFunc(current.devices, func(device Device) (isIdle bool) {
		if scanErr != nil || now.Sub(device.LastSeen) <= s.limits.DeviceIdleLimit {
			return false
		}
		scanErr = current.scanMessages(tx, device.Cursor+1, func(oldestLacked Message) (bool, error) {
			isIdle = now.Sub(oldestLacked.Received) > s.limits.DeviceIdleLimit
			return false, nil
		})
		if isIdle {
			current.recordUnlink(device.ID)
		}
		return isIdle
	})
	return scanErr
}

// expireMessages deletes old mail. With a linked device there is none to
// delete: every remaining message is one that some device lacks.
func (s *Service) expireMessages(tx *store.Tx, current *state, holder account.Account, now time.Time) error {
	if len(current.devices) > 0 || current.isDraining {
		return nil
	}
	// Chat expires only after the account has been logging in for the whole
	// retention period, so a user who returns after years still finds it.
	expiresChat := holder.LastLogin.Sub(holder.ActiveSince) > s.limits.ChatRetention
	return current.scanMessages(tx, 0, func(message Message) (bool, error) {
		isExpiredChat := expiresChat && message.Class == envelope.Chat && holder.LastLogin.Sub(message.Received) > s.limits.ChatRetention
		age := now.Sub(message.Received)
		if isExpiredChat || age > s.limits.MaxRetention {
			return true, current.deleteMessage(tx, message)
		}
		// Later messages are younger, so only chat among them can have expired.
		return expiresChat && current.chatBytes > 0 && age > s.limits.ChatRetention, nil
	})
}

func (s *Service) deleteAccount(tx *store.Tx, current *state) error {
	if err := current.deleteMessagesThrough(tx, math.MaxUint32); err != nil {
		return err
	}
	current.devices = nil
	s.saveState(tx, current)
	return s.accounts.Delete(tx, current.owner)
}

// GetLatestActivity returns an upper bound of the times in a store that has no
// expiry clock yet, or zero for a new store.
func GetLatestActivity(reader store.Reader) (time.Time, error) {
	value, found, err := reader.Get(store.NewKey(tableSweep))
	if err != nil || !found {
		return time.Time{}, err
	}
	row := store.NewDecoder(value, 1)
	lastSweep, _ := row.ReadTime(), row.ReadTime()
	return lastSweep.Add(sweepInterval), row.Finish()
}
