package records

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/ratelimit"
	"example.org/vostok/internal/relay/schedule"
	"example.org/vostok/internal/relay/slot"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

const (
	tableRecords = store.TableRecord + iota // key -> row
	tableUsage                              // authenticating relay -> bytes
	tableTimers
	tableListings // domain -> whether it is suggested
)

const (

	// overheadBytes is charged for each record on top of its ciphertext.
	overheadBytes = 256
	// An account can look up 5,000 contacts on four relays three times an hour,
	// and write the largest record to eight relays 64 times a day.
	accountOperationsPerHour = 60000
	accountBytesPerDay       = 64 << 20
	// The cache of lookups and the subscriptions of other relays get these parts of
	// the size of Options.Memory, in addition to it.
	lookupMemoryDivisor, subscriptionMemoryDivisor = 4, 16
	defaultBufferBytes                             = 256 << 20
)

var (
	operationCount      = counter.New("record_operations", "Reads and writes of this relay's records.")
	readCount           = counter.New("record_reads", "Reads of this relay's records, without those of GET.")
	signatureCheckCount = counter.New("record_signature_checks", "Signatures of records that were verified.")
)

// Options are the dependencies and settings of a Service. All are required.
type Options struct {
	Domain string
	Store  *store.Store
	Slots  *slot.Schedule
	// Peers sends requests that other relays can attribute to Domain.
	Peers peer.Caller
	// Clock times the limits. ExpiryClock ends the lifetime of a record.
	Clock, ExpiryClock *clock.Clock
	Logger             *slog.Logger
	// RelayQuotaBytes bounds what one other operator's relays can store here.
	// They can write that much per hour.
	RelayQuotaBytes int64
	// IdentifyClient describes the origin of an account's request.
	IdentifyClient func(context.Context) Client
	// Memory, unless nil, is charged for the large requests of other relays.
	Memory *budget.Budget
}

// Service is the record store of one relay. It is safe for concurrent use.
type Service struct {
	lookups           *lookupService
	subscriptions     *subscriptions
	verified          verifiedSet
	batcher           batcher
	options           Options
	ownPayer          payer
	timers            *schedule.Schedule
	accountOperations *ratelimit.Limiter[address.Address]
	accountBytes      *ratelimit.Limiter[address.Address]
	relayBytes        *ratelimit.Limiter[string]
	accountGrowth     *ratelimit.Limiter[address.Address]
	clientGrowth      *ratelimit.Limiter[string]
	// directory is nil until OpenDirectory.
	directory *Directory

	mutex   sync.Mutex
	waiters map[record.Key]*waiter
	// silentUntil has the relays whose last exchange timed out.
	silentUntil map[string]time.Time
}

// New returns the record store in options.Store.
func New(options Options) *Service {
	s := &Service{
		options:           options,
		accountOperations: ratelimit.New[address.Address](options.Clock, accountOperationsPerHour, time.Hour),
		accountBytes:      ratelimit.New[address.Address](options.Clock, accountBytesPerDay, 24*time.Hour),
		relayBytes:        ratelimit.New[string](options.Clock, int(options.RelayQuotaBytes), time.Hour),
		accountGrowth:     ratelimit.New[address.Address](options.Clock, accountGrowthPerDay, 24*time.Hour),
		clientGrowth:      ratelimit.New[string](options.Clock, clientGrowthPerDay, 24*time.Hour),
		waiters:           map[record.Key]*waiter{},
		silentUntil:       map[string]time.Time{},
	}
	s.ownPayer = s.newPayer(options.Domain)
	bufferBytes := cmp.Or(options.Memory.GetStats().Total, defaultBufferBytes)
	s.lookups, s.subscriptions = newLookupService(s, options.ExpiryClock, bufferBytes/lookupMemoryDivisor), newSubscriptions(bufferBytes/subscriptionMemoryDivisor)
	s.timers = schedule.New(options.Store, options.ExpiryClock, options.Logger, tableTimers, s.expireRecord)
	return s
}

// Run deletes expired records and maintains the directory until ctx is done. Lookups then fail.
func (s *Service) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	defer s.lookups.stop()
	if s.directory != nil {
		workers.Go(func() { s.directory.run(ctx) })
	}
	return s.timers.Run(ctx)
}

// GetDirectory returns the result of OpenDirectory.
func (s *Service) GetDirectory() *Directory { return s.directory }

// Get returns the record under key, or nil.
func (s *Service) Get(ctx context.Context, key record.Key) (*record.Record, error) {
	var stored row
	err := s.options.Store.View(ctx, func(reader store.Reader) (err error) {
		stored, err = loadRow(reader, key)
		return err
	})
	return s.dropForgery(key, stored).getRecord(), err
}

// payer is an authenticating relay.
type payer struct {
	domain, registeredDomain string
	// isExempt is true for this relay.
	isExempt bool
}

func (s *Service) newPayer(domain string) payer {
	return payer{domain, address.GetRegisteredDomain(domain), domain == s.options.Domain}
}

// Apply runs validated operations on this relay's store, in order and in one
// transaction. authenticatingRelay is the authenticated domain that writes are charged to.
func (s *Service) Apply(ctx context.Context, authenticatingRelay string, operations []api.RecordOperation) ([]api.RecordResult, error) {
	return s.applyFor(ctx, s.newPayer(authenticatingRelay), operations)
}

func (s *Service) applyFor(ctx context.Context, charged payer, operations []api.RecordOperation) ([]api.RecordResult, error) {
	results := make([]api.RecordResult, len(operations))
	hasWrites := false
	isVerified, isDeferred := make([]bool, len(operations)), s.findDeferrableWrites(ctx, charged, operations)
	operationCount.Add(len(operations))
	for index, operation := range operations {
		if results[index].Error = s.checkOperation(charged, operation); operation.Write == nil {
			readCount.Add(1)
			results[index].IsWatched = operation.Watch && s.subscriptions.subscribe(charged.domain, operation.Key)
		} else if results[index].Error == nil && !isDeferred[index] {
			if isVerified[index] = true; !operation.IsVerified || !charged.isExempt {
				results[index].Error = s.verifyWrite(operation)
			}
		}
		hasWrites = hasWrites || operation.Write != nil && results[index].Error == nil
	}
	// tx is nil if no operation writes.
	applyOperations := func(reader store.Reader, tx *store.Tx) error {
		for index, operation := range operations {
			if operation.IfPreviousWritten && results[index-1].Error != nil {
				results[index].Error = cmp.Or(results[index].Error, api.Errorf(api.CodeConflict, "the previous write has failed"))
			}
			if results[index].Error != nil {
				continue
			}
			stored, err := loadRow(reader, operation.Key)
			if err == nil && operation.Write != nil {
				results[index], err = s.writeRecord(tx, charged, operation, stored, isVerified[index])
			} else if stored.Sequence > operation.KnownSequence || stored.Sequence == operation.KnownSequence && !operation.IgnoresUnchanged {
				stored = s.dropForgery(operation.Key, stored)
				isWatched := results[index].IsWatched
				results[index] = buildReadResult(stored.Sequence, stored.getRecord(), operation.KnownSequence)
				results[index].IsWatched = isWatched
			}
			if err != nil {
				return err
			}
			chargeResults(ctx, results[index:index+1])
		}
		return nil
	}
	if !hasWrites {
		return results, s.options.Store.View(ctx, func(reader store.Reader) error { return applyOperations(reader, nil) })
	}
	err := s.options.Store.UpdateWithin(ctx, s.options.Slots.AddCommit(charged.domain, !charged.isExempt), func(tx *store.Tx) error { return applyOperations(tx, tx) })
	crashpoint.Reach("relay.records.after-write")
	return results, err
}

// buildReadResult needs stored only if sequence, which is 0 for no record, exceeds knownSequence.
func buildReadResult(sequence uint64, stored *record.Record, knownSequence uint64) api.RecordResult {
	if sequence > knownSequence {
		return api.RecordResult{Record: stored}
	}
	return api.RecordResult{Unchanged: sequence != 0 && sequence == knownSequence}
}

// checkOperation does the checks that need neither a transaction nor the signature.
func (s *Service) checkOperation(charged payer, operation api.RecordOperation) *api.Error {
	switch {
	case operation.Relay != s.options.Domain:
		return api.Errorf(api.CodeInvalidRequest, "relay is %s, expected %s", operation.Relay, s.options.Domain)
	case operation.Write == nil:
		return nil
	case !charged.isExempt && !s.relayBytes.Allow(charged.registeredDomain, countChargedBytes(*operation.Write)):
		return api.Errorf(api.CodeRateLimited, "%s has written more than %d bytes of records in an hour", charged.domain, s.options.RelayQuotaBytes)
	}
	return nil
}

// canReplace reports whether the conditions of a write hold for stored.
func canReplace(operation api.RecordOperation, stored row) bool {
	isExpected := operation.IfSequence == nil || *operation.IfSequence == stored.Sequence
	return isExpected && operation.Write.Sequence > stored.Sequence || operation.Write.Equal(stored.Record)
}

// writeRecord takes an isVerified of false only for a write that findDeferrableWrites has returned.
func (s *Service) writeRecord(tx *store.Tx, charged payer, operation api.RecordOperation, stored row, isVerified bool) (api.RecordResult, error) {
	written, now := *operation.Write, s.options.ExpiryClock.Now()
	usageKey := buildUsageKey(charged.registeredDomain)
	usage, err := store.GetUint(tx, usageKey)
	if err != nil {
		return api.RecordResult{}, err
	}
	hasRoom := charged.isExempt || s.checkGrowth(charged.registeredDomain, int64(usage), operation) == nil
	// The key may have got another record since. A fallback enlarges the row.
	if !isVerified && stored.Sequence != 0 && (!canDeferVerification(operation, stored) || !hasRoom || operation.MustNotGrow) {
		if refusal := s.verifyWrite(operation); refusal != nil {
			return api.RecordResult{Error: refusal}, nil
		}
		isVerified = true
	}
	if !canReplace(operation, stored) {
		if valid := s.dropForgery(operation.Key, stored); !canReplace(operation, valid) {
			return api.RecordResult{Record: valid.getRecord(), Error: api.Errorf(api.CodeConflict, "the stored sequence is %d", valid.Sequence)}, nil
		}
	}
	// A full quota still admits a change that does not make a record larger.
	isLarger := stored.Sequence == 0 || len(written.Ciphertext) > len(stored.Ciphertext)
	if isLarger && operation.MustNotGrow {
		return api.RecordResult{Error: api.Errorf(api.CodeRateLimited, "your account or your IP address has added too many bytes of records today")}, nil
	}
	if isLarger && !hasRoom {
		return api.RecordResult{Error: s.checkGrowth(charged.registeredDomain, int64(usage), operation)}, nil
	}
	if stored.Sequence == 0 {
		s.timers.Add(tx, now.Add(timing.RecordLifetime), operation.Key[:])
	}
	saved, key := row{Record: written, authenticatingRelay: charged.registeredDomain, writtenAt: now, isUnverified: !isVerified}, operation.Key
	if !isVerified {
		saved.fallback = stored.Record
	}
	saveRow(tx, key, saved)
	tx.OnCommit(func() {
		s.subscriptions.recordWrite(key)
		s.notifyWaiters(key)
	})
	var result api.RecordResult
	if stored.Sequence != 0 {
		result.ReplacedBytes = countChargedBytes(stored.Record)
	}
	return result, errors.Join(refundRecord(tx, stored), tx.AddUint(usageKey, saved.countUsedBytes()))
}

func refundRecord(tx *store.Tx, stored row) error {
	if stored.Sequence == 0 {
		return nil
	}
	return tx.AddUint(buildUsageKey(stored.authenticatingRelay), -stored.countUsedBytes())
}

// expireRecord handles the one timer of a record.
func (s *Service) expireRecord(tx *store.Tx, reference []byte) error {
	key := record.Key(reference)
	stored, err := loadRow(tx, key)
	if err != nil {
		return err
	}
	if expiresAt := stored.writtenAt.Add(timing.RecordLifetime); s.options.ExpiryClock.Now().Before(expiresAt) {
		s.timers.Add(tx, expiresAt, reference)
		return nil
	}
	tx.Delete(buildKey(key))
	return refundRecord(tx, stored)
}
