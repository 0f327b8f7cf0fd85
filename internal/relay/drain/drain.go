package drain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/keytable"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/schedule"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
	"example.org/vostok/internal/timing"
)

// startGraceDivisor sets the part of Options.Duration for which a relay retires no
// address after it starts, so that senders can retry what waited during an outage.
const startGraceDivisor = 120

// timerBatchSize drains advance per commit, so that a thousand new ones a second keep
// up with commits that take 200 ms. Each may have prefetched maxBatchBytes.
const timerBatchSize = 256

// Queue is the part of [queue.Queue] that the drain uses.
type Queue interface {
	Append(tx *store.Tx, message envelope.Envelope, terms queue.Terms) (queue.Ticket, error)
	HandleResults(kind queue.Kind, handler queue.ResultHandler)
	GetDestination(domain string) queue.Destination
	HasLost(domain string, firstSequence, lastSequence uint64) bool
	CancelForwards(tx *store.Tx, owner address.Address, domain string) error
	SetBanned(tx *store.Tx, owner address.Address, isBanned bool)
}

// Options are the dependencies and settings of a Service.
type Options struct {
	Store     *store.Store
	Accounts  *account.Service
	Mailboxes *mailbox.Service
	Queue     Queue
	// Clock is the relay's expiry clock.
	Clock  *clock.Clock
	Logger *slog.Logger
	// Duration is the length of a drain. Raising it extends those that are running.
	Duration time.Duration
	// GetClosingDate returns the date of an announced shutdown, or zero.
	GetClosingDate func(store.Reader) (time.Time, error)
	// GetClosingExpiry, unless nil, is GetClosingDate on the expiry clock.
	GetClosingExpiry func(store.Reader) (time.Time, error)
	// AdmitRecipients, unless nil, limits the rate of the copies that a drain makes
	// beyond the first of each message. Those over the limit wait.
	AdmitRecipients func(owner address.Address, recipientCount int) error
	// QueryMailbox, unless nil, returns the present answer of recipient's relay for each of ids.
	QueryMailbox func(ctx context.Context, recipient address.Address, ids []api.DeliveryID) []api.DeliveryAnswer
	// MemoryBytes, unless zero, lowers the limit on the memory for the targets of all
	// drains. Beyond it, a forward reads the row of its drain.
	MemoryBytes int64
}

// Service runs all drains of a relay. Its methods are safe for concurrent use.
// They return an [*api.Error] for a request that they refuse, and return only
// after their effect is durable.
type Service struct {
	options        Options
	timers         *schedule.Schedule
	retiresFrom    time.Time
	prefetches     sync.Map // address.Address -> prefetchedMail
	countCache     countCache
	wakeLossScan   chan struct{}
	relianceChecks chan relianceCheck
	fetchChecks    chan address.Address
	// These are nil without KeepCopies.
	copies    *witness.Copies
	wallClock *clock.Clock

	// The remaining fields belong to the transaction that is running.
	routes       *keytable.Cache[route] // by local part
	loadedTx     *store.Tx
	loadedStates map[address.Address]*state
	idleBatches  *sliceBatches
}

// New returns the service, and registers it for the new mail of
// options.Mailboxes. Call it before the first delivery.
func New(options Options) *Service {
	s := &Service{
		options: options, routes: keytable.NewCache[route](int(min(cmp.Or(options.MemoryBytes, maxMemoryBytes), maxMemoryBytes))),
		retiresFrom:  options.Clock.Now().Add(options.Duration / startGraceDivisor),
		wakeLossScan: make(chan struct{}, 1), relianceChecks: make(chan relianceCheck, maxRelianceChecks),
		fetchChecks: make(chan address.Address, maxRelianceChecks),
	}
	s.NoteLoss() // The previous run may have ended before its scan.
	s.timers = schedule.New(options.Store, options.Clock, options.Logger, tableTimers, s.handleTimer)
	s.timers.SetBatchSize(timerBatchSize)
	s.timers.SetPrefetch(func(ctx context.Context, reference []byte) {
		owner := address.Address(reference)
		s.prefetches.Store(owner, s.prefetchBacklog(ctx, owner, nil))
	})
	options.Mailboxes.SetForwarder(s)
	options.Mailboxes.OnChat(s.applyMailedOrder)
	options.Mailboxes.OnChat(s.recordBounce)
	options.Queue.HandleResults(queue.KindDrain, s.recordOutcomes)
	options.Queue.HandleResults(queue.KindForwardedSlices, s.recordSliceOutcomes)
	return s
}

// Run forwards backlogs and retires addresses until ctx is done.
func (s *Service) Run(ctx context.Context) error {
	ctx = store.WithOwner(ctx, "task:drains")
	var scanner sync.WaitGroup
	defer scanner.Wait()
	scanner.Go(func() { s.preloadRoutes(ctx); s.runLossScans(ctx) })
	for range relianceCheckerCount {
		scanner.Go(func() { s.runRelianceChecks(ctx) })
	}
	return s.timers.Run(ctx)
}

// startPeriod makes the drain of current last for the whole duration from now.
func (s *Service) startPeriod(tx *store.Tx, current *state) {
	current.startedAt = s.options.Clock.Now()
	current.endsAt = current.startedAt.Add(s.options.Duration)
	s.timers.Add(tx, current.endsAt, []byte(current.owner))
}

// setForwarding leaves the backlog to the caller.
func (s *Service) setForwarding(tx *store.Tx, current *state, forwardTo []address.Address) error {
	if !current.isActive() {
		current.forwardedUID, current.fetchCheckState = 0, fetchCheckState{}
		s.startPeriod(tx, current)
		if err := s.options.Mailboxes.SetDraining(tx, current.owner, true); err != nil {
			return err
		}
	}
	status, err := s.options.Mailboxes.GetStatus(tx, current.owner)
	if err := errors.Join(err, applySliceRefusals(tx, current)); err != nil {
		return err
	}
	if status.MessageCount == 0 {
		status.NextUID = 0
	}
	if current.setTargets(forwardTo, status.NextUID) && status.MessageCount > 0 {
		current.chargeReplay(s.options.Clock.Now())
	}
	return nil
}

func (s *Service) stopForwarding(tx *store.Tx, current *state) error {
	if !current.isActive() {
		return nil
	}
	current.startedAt, current.endsAt, current.targets, current.isOverride = time.Time{}, time.Time{}, nil, false
	return s.options.Mailboxes.SetDraining(tx, current.owner, false)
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
		current, err := s.loadState(reader, owner)
		if err := errors.Join(err, s.checkNotRetired(reader, owner)); err != nil {
			return err
		}
		if !current.isActive() {
			return api.Errorf(api.CodeNotFound, "the address is not draining")
		}
		status, err = s.describeState(reader, current)
		return err
	})
	status.Position = s.options.Store.GetPosition()
	return status, err
}

func (s *Service) describeState(reader store.Reader, current *state) (api.DrainStatus, error) {
	closingDate, err := s.options.GetClosingDate(reader)
	status := api.DrainStatus{ForwardTo: []address.Address{}, HasBacklog: current.hasBacklog(), ClosingDate: closingDate}
	if current.isActive() {
		earliestEnd, useErr := s.computeEndOfUse(reader, current)
		err = errors.Join(err, useErr)
		status.EndsIn = api.Duration(max(getLatest(s.getEnd(current), earliestEnd).Sub(s.options.Clock.Now()), 0))
	}
	for _, entry := range current.targets {
		status.ForwardTo, status.PendingCount = append(status.ForwardTo, entry.address), status.PendingCount+int(entry.pendingCount)
		if entry.problem != "" && status.Problem == "" {
			status.Problem = fmt.Sprintf("%s answers %s", entry.address, entry.problem)
		}
	}
	if index := slices.IndexFunc(current.targets, func(entry target) bool { return entry.hasRefusedImport() }); index >= 0 && status.Problem == "" {
		status.Problem = fmt.Sprintf("%s has refused imported mail", current.targets[index].address)
	}
	return status, err
}

// getEnd returns the time from which an active drain may retire its address.
func (s *Service) getEnd(current *state) time.Time {
	startedAt := current.startedAt
	if startedAt.IsZero() {
		startedAt = current.endsAt.Add(-min(s.options.Duration, defaultDuration))
	}
	return getLatest(current.endsAt, startedAt.Add(s.options.Duration), s.retiresFrom)
}

func getLatest(latest time.Time, others ...time.Time) time.Time {
	for _, other := range others {
		if other.After(latest) {
			latest = other
		}
	}
	return latest
}

// handleTimer does whatever is due for a drain. The address is retired only after
// its backlog is in the queue, or has waited as long as the queue would have kept it.
func (s *Service) handleTimer(tx *store.Tx, reference []byte) error {
	stored, _ := s.prefetches.LoadAndDelete(address.Address(reference))
	prefetched, _ := stored.(prefetchedMail)
	return s.modifyState(tx, address.Address(reference), func(current *state) error {
		if !current.isActive() {
			s.requestFetchCheck(tx, current)
			return nil
		}
		s.replaySkippedMail(tx, current, nil)
		if err := errors.Join(s.extendWhileInUse(tx, current), s.forwardBacklog(tx, current, prefetched)); err != nil {
			return err
		}
		now, isChecking := s.options.Clock.Now(), s.requestFetchCheck(tx, current)
		if end := s.getEnd(current); now.Before(end) {
			if !now.Before(current.endsAt) {
				s.timers.Add(tx, end, reference)
			}
			return nil
		} else if s.copies.HasUnreadSettings() { // The store may have lost the drain's stop.
			s.timers.Add(tx, now.Add(unreadCopyDelay), reference)
			return nil
		}
		if (isChecking || current.hasBacklog()) && now.Sub(s.getEnd(current)) < timing.QueueLifetime {
			s.scheduleRetry(tx, current)
			return nil
		}
		// The result is permanent, so a target that is only restarting must count.
		current.forwardedUID = s.getForwardedUID(current, timing.OutageThreshold)
		if hasQuarantinedMail, err := s.options.Mailboxes.HasQuarantinedMail(tx, current.owner); err != nil {
			return err
		} else if hasQuarantinedMail && len(current.targets) > 0 { // It will return too late to be forwarded.
			current.forwardedUID = 0
		}
		tx.OnCommit(func() { crashpoint.Reach("relay.drain.after-retirement") })
		return s.retireAddress(tx, current)
	})
}

func (s *Service) retireAddress(tx *store.Tx, current *state) error {
	current.fetchCheckState = fetchCheckState{}
	return errors.Join(s.stopForwarding(tx, current), s.options.Accounts.Retire(tx, current.owner), s.putCopy(tx, current, phaseRetired))
}

func (s *Service) isDown(entry target) bool {
	return !s.options.Queue.GetDestination(entry.address.Domain()).DownSince.IsZero()
}
