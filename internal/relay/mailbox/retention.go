package mailbox

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const (
	sweepInterval = day
	retryInterval = time.Minute
	// sweepPageSize bounds the rows that one view of a sweep examines.
	sweepPageSize = 256
	// cleanupDelay lets the steps of a cleanup share the commits of other work.
	cleanupDelay = 10 * time.Millisecond
)

// Run does the service's background work: indexing, long deletions, the daily
// retention rules, and the collection of packs. It returns nil when ctx ends.
func (s *Service) Run(ctx context.Context) error {
	ctx = store.WithOwner(ctx, backgroundOwner)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.runCollector(ctx) })
	tasks.Go(func() { s.runIndexer(ctx) })
	tasks.Go(func() { s.runCleanups(ctx) })
	tasks.Go(func() { s.runFetchRecorder(ctx) })
	tasks.Go(func() { s.runQuarantine(ctx) })
	for {
		next, err := s.sweepIfDue(ctx)
		if err != nil {
			s.logError(ctx, "retention sweep failed", err)
			next = s.expiryClock.Now().Add(retryInterval)
		}
		if s.expiryClock.WaitUntil(ctx, next, nil) != nil {
			return nil
		}
	}
}

func (s *Service) logError(ctx context.Context, message string, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrClosed) {
		s.logger.Error(message, "error", err)
	}
}

func loadLastSweep(reader store.Reader) (time.Time, error) {
	value, found, err := reader.Get(store.NewKey(tableSweep))
	if err != nil || !found {
		return time.Time{}, err
	}
	version := store.SelectVersion(value, 1, 2)
	row := store.NewDecoder(value, version)
	lastSweep := row.ReadTime()
	if version == 1 {
		row.ReadTime()
	}
	return lastSweep, row.Finish()
}

// GetLatestActivity returns an upper bound of the times in a store that has no
// expiry clock yet, or zero for a new store.
func GetLatestActivity(reader store.Reader) (time.Time, error) {
	lastSweep, err := loadLastSweep(reader)
	if lastSweep.IsZero() {
		return lastSweep, err
	}
	return lastSweep.Add(sweepInterval), err
}

// sweepIfDue returns the time of the next sweep. The schedule is durable, so
// restarts neither repeat nor postpone sweeps.
func (s *Service) sweepIfDue(ctx context.Context) (time.Time, error) {
	var lastSweep time.Time
	err := s.store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		lastSweep, err = loadLastSweep(reader)
		return err
	})
	now := s.expiryClock.Now()
	if err != nil || now.Sub(lastSweep).Abs() < sweepInterval {
		return lastSweep.Add(sweepInterval), err
	}
	if !lastSweep.IsZero() { // A new relay has nothing to expire.
		if err := s.Sweep(ctx, now); err != nil {
			return time.Time{}, err
		}
	}
	return now.Add(sweepInterval), s.store.Update(ctx, func(tx *store.Tx) error {
		tx.Set(store.NewKey(tableSweep), store.NewEncoder(2).PutTime(now).Bytes())
		return nil
	})
}

// Sweep applies the retention rules to every account and delivery record, as of the
// time now on the expiry clock. It finds what has expired in views, and deletes it in
// small transactions.
func (s *Service) Sweep(ctx context.Context, now time.Time) error {
	var due []sweepPlan
	err := s.VisitAccounts(ctx, func(reader store.Reader, holder account.Account) error {
		plan, err := s.planSweep(reader, holder, now, 0)
		if plan.isDue() {
			due = append(due, plan)
		}
		return err
	}, func() (err error) {
		for _, plan := range due {
			err = errors.Join(err, s.sweepAccount(ctx, plan, now))
		}
		due = nil
		return err
	})
	if err != nil {
		return err
	}
	return s.sweepDeliveryRecords(ctx, now)
}

// VisitAccounts calls visit for every account, in one short view after another, and
// endPage, unless it is nil, after each view.
func (s *Service) VisitAccounts(ctx context.Context, visit func(store.Reader, account.Account) error, endPage func() error) (err error) {
	var after address.Address
	for count := sweepPageSize; count == sweepPageSize && err == nil; {
		count = 0
		err = s.viewSequentially(ctx, func(reader store.Reader) error {
			return s.accounts.Scan(reader, after, func(holder account.Account) (bool, error) {
				after, count = holder.Address, count+1
				return count < sweepPageSize, visit(reader, holder)
			})
		})
		if err == nil && endPage != nil {
			err = endPage()
		}
	}
	return err
}

// VisitAccountsConcurrently is VisitAccounts on a few goroutines, in no order. The reader may have a later state than the account.
func (s *Service) VisitAccountsConcurrently(ctx context.Context, visit func(store.Reader, account.Account) error) error {
	const workerCount = 4
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	var page []account.Account
	err := s.VisitAccounts(ctx, func(_ store.Reader, holder account.Account) error {
		page = append(page, holder)
		return nil
	}, func() error {
		holders := page
		page = make([]account.Account, 0, sweepPageSize)
		workers.Go(func() error {
			return s.viewSequentially(ctx, func(reader store.Reader) (err error) {
				for index := 0; index < len(holders) && err == nil; index++ {
					err = visit(reader, holders[index])
				}
				return err
			})
		})
		return nil
	})
	return cmp.Or(workers.Wait(), err)
}

func (s *Service) viewSequentially(ctx context.Context, read func(store.Reader) error) error {
	return s.store.ViewLocal(ctx, func(reader store.Reader) error { return store.ReadSequentially(reader, read) })
}

func (s *Service) sweepDeliveryRecords(ctx context.Context, now time.Time) (err error) {
	lower := store.NewKey(tableDeduplication)
	upper := lower.End()
	for count := maxDeletions; count == maxDeletions && err == nil; {
		var expired []store.Key
		count = 0
		err = s.store.ViewLocal(ctx, func(reader store.Reader) error {
			return reader.Scan(lower, upper, func(key, value []byte) (bool, error) {
				lower, count = store.Key(key).AppendByte(0), count+1
				if now.Sub(store.NewDecoder(value, 1).ReadTime()) > s.limits.Load().DeduplicationWindow {
					expired = append(expired, slices.Clone(key))
				}
				return count < maxDeletions, nil
			})
		})
		if err == nil && len(expired) > 0 {
			err = s.store.UpdateWithin(ctx, cleanupDelay, func(tx *store.Tx) error {
				for _, key := range expired {
					tx.Delete(key)
				}
				return nil
			})
		}
	}
	return err
}

// sweepPlan is the next step of the retention rules for one account.
type sweepPlan struct {
	owner address.Address
	// isConnected means that an open connection counts as a login.
	isConnected    bool
	deletesAccount bool
	// hasLeftovers means that a long deletion was interrupted, or that fetched IDs have expired.
	hasLeftovers bool
	idleDevices  []Device
	expiredUIDs  []uint32
}

func (p sweepPlan) isDue() bool {
	return p.isConnected || p.deletesAccount || p.hasLeftovers || len(p.idleDevices)+len(p.expiredUIDs) > 0
}

// planSweep looks for expired messages from firstUID on.
func (s *Service) planSweep(reader store.Reader, holder account.Account, now time.Time, firstUID uint32) (sweepPlan, error) {
	plan := sweepPlan{owner: holder.Address}
	current, err := s.loadState(reader, holder.Address)
	if err != nil {
		return plan, err
	}
	if holder.State == account.Deleted {
		plan.hasLeftovers = current.messageCount > 0 || current.fetchedIDCount > 0
		return plan, nil
	}
	if now.Sub(holder.LastLogin) > account.LoginResolution && s.watchers.contains(holder.Address) {
		plan.isConnected = true
	}
	hasExpiredIDs, err := hasFetchedIDsBefore(reader, current.handle, getFirstKeptWeek(now))
	if err != nil {
		return plan, err
	}
	plan.hasLeftovers = hasExpiredIDs ||
		current.messageCount > 0 && (current.firstUID <= current.getAcknowledgedUID() || current.indexedUID < current.getFetchedUID())
	if plan.idleDevices, err = s.listIdleDevices(reader, current, now); err != nil {
		return plan, err
	}
	// The mail of a retired account is older than its retirement, so after
	// DeviceIdleLimit only a device that is still making progress holds it.
	isAbandoned := holder.State == account.Retired && now.Sub(holder.RetiredAt) > s.limits.Load().DeviceIdleLimit &&
		(current.messageCount == 0 || len(current.devices) == len(plan.idleDevices))
	plan.deletesAccount = isAbandoned || now.Sub(holder.LastLogin) > s.limits.Load().AccountIdleLimit && !plan.isConnected && !current.isDraining
	// With a linked device, every remaining message is one that some device lacks.
	if len(current.devices) == len(plan.idleDevices) && !current.isDraining && current.messageCount > 0 {
		plan.expiredUIDs, err = s.listExpiredUIDs(reader, current, holder, now, firstUID)
	}
	return plan, err
}

// listIdleDevices returns each device that has been silent, and has lacked a
// message, for DeviceIdleLimit. A device that lacks nothing has no reason to
// report, so silence alone does not count.
func (s *Service) listIdleDevices(reader store.Reader, current *state, now time.Time) (idle []Device, err error) {
	for _, device := range current.devices {
		if err == nil && now.Sub(device.LastSeen) > s.limits.Load().DeviceIdleLimit {
			err = s.scanMessages(reader, current.handle, device.Cursor+1, func(oldestLacked *Message) (bool, error) {
				if now.Sub(oldestLacked.storedAt) > s.limits.Load().DeviceIdleLimit {
					idle = append(idle, device)
				}
				return false, nil
			})
		}
	}
	return idle, err
}

// listExpiredUIDs returns at most maxDeletions.
func (s *Service) listExpiredUIDs(reader store.Reader, current *state, holder account.Account, now time.Time, firstUID uint32) (uids []uint32, err error) {
	// Chat expires only after the account has been logging in for the whole
	// retention period, so a user who returns after years still finds it.
	expiresChat := holder.LastLogin.Sub(holder.ActiveSince) > s.limits.Load().ChatRetention
	err = s.scanMessages(reader, current.handle, firstUID, func(message *Message) (bool, error) {
		isExpiredChat := expiresChat && message.Class == envelope.Chat && holder.LastLogin.Sub(message.storedAt) > s.limits.Load().ChatRetention
		age := now.Sub(message.storedAt)
		if isExpiredChat || age > s.limits.Load().MaxRetention {
			uids = append(uids, message.UID)
			return len(uids) < maxDeletions, nil
		}
		// Later messages are younger, so only chat among them can have expired.
		return expiresChat && current.chatBytes > 0 && age > s.limits.Load().ChatRetention, nil
	})
	return uids, err
}

// sweepAccount carries out plan, and the plans that follow it.
func (s *Service) sweepAccount(ctx context.Context, plan sweepPlan, now time.Time) error {
	for {
		var hasLeftovers bool
		err := s.store.UpdateWithin(ctx, cleanupDelay, func(tx *store.Tx) (err error) {
			hasLeftovers, err = s.applySweepPlan(tx, plan, now)
			return err
		})
		if err == nil && hasLeftovers {
			err = s.deleteLeftovers(ctx, plan.owner, now)
		}
		if err != nil || len(plan.expiredUIDs) < maxDeletions || plan.deletesAccount {
			return err
		}
		err = s.store.ViewLocal(ctx, func(reader store.Reader) error {
			holder, _, err := s.accounts.Get(reader, plan.owner)
			if err == nil {
				plan, err = s.planSweep(reader, holder, now, plan.expiredUIDs[maxDeletions-1]+1)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
}

// applySweepPlan leaves out what a login, a link or a drain since the plan has outdated.
func (s *Service) applySweepPlan(tx *store.Tx, plan sweepPlan, now time.Time) (hasLeftovers bool, err error) {
	if plan.isConnected {
		if err := s.accounts.RecordActivity(tx, plan.owner); err != nil {
			return false, err
		}
	}
	if plan.deletesAccount {
		holder, _, err := s.accounts.Get(tx, plan.owner)
		if err == nil {
			plan, err = s.planSweep(tx, holder, now, math.MaxUint32)
		}
		if err != nil || !plan.deletesAccount {
			return false, err
		}
		return true, s.DeleteAccount(tx, plan.owner)
	}
	if len(plan.idleDevices)+len(plan.expiredUIDs) == 0 {
		return plan.hasLeftovers, nil
	}
	current, err := s.loadState(tx, plan.owner)
	if err != nil {
		return false, err
	}
	for _, idle := range plan.idleDevices {
		if index := current.findDevice(idle.ID); index >= 0 && now.Sub(current.devices[index].LastSeen) > s.limits.Load().DeviceIdleLimit {
			current.devices = slices.Delete(current.devices, index, index+1)
			current.recordUnlink(idle.ID)
		}
	}
	current.putDevices(tx)
	var recordErr error
	err = s.deleteMessages(tx, current.handle, plan.expiredUIDs, func(message *Message) bool {
		isDeleted := len(current.devices) == 0 && !current.isDraining
		if isDeleted && message.IsUnfetchedChat() { // Its sender may still wait for a confirmation.
			recordErr = errors.Join(recordErr, removeFromDeliveryRecord(tx, message))
		}
		return isDeleted
	})
	return plan.hasLeftovers || len(current.devices) > 0, errors.Join(err, recordErr)
}

// DeleteAccount deletes an account at once, and its mail in the background.
func (s *Service) DeleteAccount(tx *store.Tx, owner address.Address) error {
	if err := s.accounts.Delete(tx, owner); err != nil {
		return err
	}
	tx.Delete(buildOwnerKey(tableDevices, owner))
	if err := s.SetDraining(tx, owner, false); err != nil {
		return err
	}
	current, err := s.openMailbox(tx, owner)
	if err == nil {
		_, err = s.deleteEverything(tx, current)
	}
	return err
}

// deleteThrough deletes the messages up to and including lastUID. It leaves all but
// the first maxDeletions to runCleanups, or to the next sweep after a restart.
func (s *Service) deleteThrough(tx *store.Tx, current handle, lastUID uint32) (hasMore bool, err error) {
	if lastUID < current.firstUID {
		return false, nil
	}
	if hasMore, err = s.deleteOldest(tx, current, func(message *Message) bool { return message.UID <= lastUID }); hasMore {
		s.scheduleCleanup(tx, current.owner)
	}
	return hasMore, err
}

func (s *Service) scheduleCleanup(tx *store.Tx, owner address.Address) {
	tx.OnCommit(func() {
		s.cleanups.add(owner)
		signal(s.cleanupNeeded)
	})
}

// deleteEverything deletes one step of the mail and the fetched index of a deleted account.
func (s *Service) deleteEverything(tx *store.Tx, current handle) (hasMore bool, err error) {
	hasMoreIDs, err := s.deleteFetchedIDs(tx, current, math.MaxUint32)
	if err != nil {
		return false, err
	}
	if hasMoreIDs {
		s.scheduleCleanup(tx, current.owner)
	}
	hasMore, err = s.deleteThrough(tx, current, math.MaxUint32)
	return hasMore || hasMoreIDs, err
}

// deleteLeftovers deletes all of a deleted account. Of another, it deletes the mail that every device
// has, and the fetched IDs that have expired at the time now.
func (s *Service) deleteLeftovers(ctx context.Context, owner address.Address, now time.Time) (err error) {
	for hasMore := true; hasMore && err == nil; {
		err = s.store.UpdateWithin(ctx, cleanupDelay, func(tx *store.Tx) error {
			holder, _, err := s.accounts.Get(tx.BypassCache(), owner)
			if err != nil {
				return err
			}
			current, err := s.loadState(tx, owner)
			if err != nil {
				return err
			}
			if holder.State == account.Deleted {
				hasMore, err = s.deleteEverything(tx, current.handle)
			} else if hasMore, err = s.applyAcknowledgements(tx, current); err == nil && !hasMore {
				hasMore, err = s.deleteFetchedIDs(tx, current.handle, getFirstKeptWeek(now))
			}
			return err
		})
	}
	return err
}

// runCleanups finishes long deletions.
func (s *Service) runCleanups(ctx context.Context) {
	for {
		select {
		case <-s.cleanupNeeded:
		case <-ctx.Done():
			return
		}
		for _, owner := range s.cleanups.takeAll() {
			s.logError(ctx, "cannot delete mail", s.deleteLeftovers(ctx, owner, s.expiryClock.Now()))
		}
	}
}

type ownerSet struct {
	mutex  sync.Mutex
	owners map[address.Address]bool
}

func (o *ownerSet) add(owner address.Address) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.owners == nil {
		o.owners = map[address.Address]bool{}
	}
	o.owners[owner] = true
}

func (o *ownerSet) takeAll() []address.Address {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	owners := slices.Sorted(maps.Keys(o.owners))
	o.owners = nil
	return owners
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
