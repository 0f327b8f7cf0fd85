package mailbox

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
)

const (
	// recoveryPeriod is how long after a loss of commits an unknown address may be
	// an account that the relay has forgotten.
	recoveryPeriod = 30 * day
	// UIDs skip minUIDSkip, plus uidSkipFactor times the square root of the lost
	// seconds: 216,000 for a day. A larger skip has a price, because Delta Chat steps
	// through it with one FETCH per 500 UIDs. The second term also separates two
	// restores of one backup.
	minUIDSkip    = 1 << 16
	uidSkipFactor = 512
	maxLostTime   = 3650 * day
	// A crash is frequent, and nearly never a rollback. Its skip is 2,200 after 5 minutes, and reaches the maximum after 18 hours.
	minCrashUIDSkip, crashUIDSkipFactor, maxCrashUIDSkip = 1 << 10, 128, 1 << 15
	// uidValidityCount keeps UIDVALIDITY within a signed 32-bit integer, which some
	// clients store it in.
	uidValidityCount = 1<<31 - 1
)

// incarnation is a period in which the relay has lost no commit.
type incarnation struct {
	id uint64
	// nonce is that of new accounts. An account that a restore has erased thus has
	// its former UIDVALIDITY when it is created again.
	nonce uint32
	// uidSkip is the sum of the skips of all incarnations so far.
	uidSkip uint64
	// recoveredAt is on the expiry clock, and zero in the first incarnation.
	recoveredAt time.Time
	// validityOffset is what the restores of store format 2 have added to UIDVALIDITY.
	validityOffset uint64
}

func loadIncarnation(reader store.Reader) (current incarnation, err error) {
	if current.validityOffset, err = store.GetUint(reader, store.NewKey(tableValidity)); err != nil {
		return current, err
	}
	value, found, err := reader.Get(store.NewKey(tableIncarnation))
	if err != nil || !found {
		return current, err
	}
	row := store.NewDecoder(value, 1)
	current.id, current.nonce, current.uidSkip, current.recoveredAt = row.ReadUint(), uint32(row.ReadUint()), row.ReadUint(), row.ReadTime()
	return current, row.Finish()
}

// saveWithNewID also draws the nonce of a new relay. One that has run with store format 2
// keeps the nonce 0, which a restore of a backup from that time gives it again.
func (e *incarnation) saveWithNewID(tx *store.Tx) error {
	lastSweep, err := loadLastSweep(tx)
	if e.id == 0 && lastSweep.IsZero() {
		e.nonce = rand.Uint32()
	}
	e.id = rand.Uint64() | 1
	e.saveRow(tx)
	return err
}

func (e *incarnation) saveRow(tx *store.Tx) {
	tx.Set(store.NewKey(tableIncarnation), store.NewEncoder(1).PutUint(e.id).PutUint(uint64(e.nonce)).PutUint(e.uidSkip).PutTime(e.recoveredAt).Bytes())
}

// EnsureIncarnation starts the first incarnation of a store that has none, so that its copies share the
// UIDVALIDITY of new accounts. No Service may be using the store.
func EnsureIncarnation(tx *store.Tx) error {
	current, err := loadIncarnation(tx)
	if err != nil || current.id != 0 {
		return err
	}
	return current.saveWithNewID(tx)
}

// BeginIncarnation prepares a store that may have lost commits, such as one from a backup.
// No Service may be using it.
//
// Each mailbox keeps its UIDVALIDITY, since Delta Chat answers a new one by skipping
// all waiting mail, and continues above the UIDs that the lost commits can have used.
// Devices learn of the loss from [Status.Incarnation].
func BeginIncarnation(tx *store.Tx) error {
	_, err := BeginIncarnationAfter(tx, 0)
	return err
}

// BeginIncarnationAfter is BeginIncarnation for a store that may have lost an incarnation too. lostSkip is
// the uidSkip that the call for that incarnation has returned.
func BeginIncarnationAfter(tx *store.Tx, lostSkip uint64) (uidSkip uint64, err error) {
	current, incarnationErr := loadIncarnation(tx)
	last, uptimeErr := uptime.Load(tx)
	if last.Time.IsZero() && uptimeErr == nil {
		last.Time, uptimeErr = GetLatestActivity(tx)
		last.SavedAt = last.Time.Add(-sweepInterval)
	}
	if err := errors.Join(incarnationErr, uptimeErr); err != nil {
		return 0, err
	}
	if current.recoveredAt = last.Time; last.Time.IsZero() {
		current.recoveredAt, last.SavedAt = time.Now(), time.Now()
	}
	current.uidSkip = max(current.uidSkip, lostSkip) + minUIDSkip + uint64(uidSkipFactor*math.Sqrt(min(time.Since(last.SavedAt).Abs(), maxLostTime).Seconds()))
	tx.ResetOrigin()
	return current.uidSkip, current.saveWithNewID(tx)
}

// MigrateOrigin is the step to store format 5 that keeps what an earlier release has known of losses. It
// precedes uptime.NewMigration. The relay then reports none, so senders repeat no mail that has no delivery ID.
func MigrateOrigin(tx *store.Tx, _ []byte) (next []byte, _ error) {
	current, incarnationErr := loadIncarnation(tx)
	hasLoss, err := uptime.HasLossGap(tx)
	if current.uidSkip == 0 && current.validityOffset == 0 && !hasLoss {
		tx.ClearOrigin()
	}
	return nil, errors.Join(incarnationErr, err)
}

// ContinueAbove is BeginIncarnationAfter, unless an incarnation has already skipped far enough beyond lostSkip.
func ContinueAbove(tx *store.Tx, lostSkip uint64) error {
	current, err := loadIncarnation(tx)
	if err == nil && (current.uidSkip < lostSkip+minUIDSkip || current.recoveredAt.IsZero()) {
		_, err = BeginIncarnationAfter(tx, lostSkip)
	}
	return err
}

// SkipUIDsAfterCrash prepares a store that may be a snapshot of a running relay. The skip covers the
// time since the last saved reading of the clock. No Service may be using the store.
func SkipUIDsAfterCrash(tx *store.Tx) error {
	current, incarnationErr := loadIncarnation(tx)
	last, uptimeErr := uptime.Load(tx)
	isEmpty, err := account.IsTableEmpty(tx) // A trial start must not renumber the mail of a later import.
	if err := errors.Join(incarnationErr, uptimeErr, err); err != nil || isEmpty || last.SavedAt.IsZero() {
		return err
	}
	skip := uint64(crashUIDSkipFactor * math.Sqrt(time.Since(last.SavedAt).Abs().Seconds()))
	return RaiseUIDSkip(tx, current.uidSkip+min(max(skip, minCrashUIDSkip), maxCrashUIDSkip))
}

// RaiseUIDSkip makes every mailbox continue as if the incarnations had skipped at least uidSkip UIDs.
// No Service may be using the store.
func RaiseUIDSkip(tx *store.Tx, uidSkip uint64) error {
	current, err := loadIncarnation(tx)
	if err == nil && current.uidSkip < uidSkip {
		current.uidSkip = uidSkip
		current.saveRow(tx)
	}
	return err
}

// Load reads what the service keeps in memory. It first converts the mailboxes of store
// format 2 or 3, and starts the first incarnation of a new store. A relay calls it before it serves,
// while no transaction uses the service.
func (s *Service) Load(ctx context.Context) error {
	var current incarnation
	var isConverted bool
	err := s.store.View(ctx, func(reader store.Reader) (err error) {
		if current, err = loadIncarnation(reader); err == nil {
			_, isConverted, err = reader.Get(store.NewKey(tableConversion))
		}
		return err
	})
	if err == nil && !isConverted {
		if err = s.convertMailboxes(ctx); err == nil {
			err = s.store.Update(ctx, func(tx *store.Tx) error {
				if tx.SetUint(store.NewKey(tableConversion), 1); current.id == 0 {
					return current.saveWithNewID(tx)
				}
				return nil
			})
		}
	}
	if err != nil {
		return err
	}
	s.incarnation.Store(&current)
	return s.store.ViewLocal(ctx, func(reader store.Reader) error {
		var preloader sync.WaitGroup
		var hasHeaders bool
		preloader.Go(func() { hasHeaders = s.preloadHeaders(ctx, reader) })
		// After an error, HasQuarantinedMail reads the rows of each mailbox.
		quarantined, listErr := s.listQuarantined(reader, store.NewKey(tableQuarantine))
		s.isQuarantineUnused.Store(listErr == nil && len(quarantined) == 0)
		loaded, err := s.journal.load(reader)
		if preloader.Wait(); hasHeaders {
			s.completeHeaders(loaded, current.uidSkip)
		}
		return err
	})
}

func (s *Service) getIncarnation(reader store.Reader) (incarnation, error) {
	if loaded := s.incarnation.Load(); loaded != nil {
		return *loaded, nil
	}
	return loadIncarnation(reader)
}

// GetIncarnation returns [Status.Incarnation]. Load must have returned.
func (s *Service) GetIncarnation() string {
	if loaded := s.incarnation.Load(); loaded != nil {
		return loaded.formatID()
	}
	return ""
}

// GetUIDSkip returns the sum of the skips of all incarnations. Load must have returned.
func (s *Service) GetUIDSkip() uint64 { return s.incarnation.Load().uidSkip }

func (e *incarnation) formatID() string { return strconv.FormatUint(e.id, 16) }

// HasLostCommits reports whether the store has had more than one incarnation.
func HasLostCommits(reader store.Reader) (bool, error) {
	current, err := loadIncarnation(reader)
	return !current.recoveredAt.IsZero(), err
}

// isRecovering reports whether the relay may have lost accounts recently.
func (s *Service) isRecovering(current incarnation) bool {
	return !current.recoveredAt.IsZero() && s.expiryClock.Now().Sub(current.recoveredAt) < recoveryPeriod
}

// initializeMailbox is the accounts' creation hook. A new account may be one that the
// relay has lost, or will lose, so each has the same UIDVALIDITY and starts after all skips.
func (s *Service) initializeMailbox(tx *store.Tx, holder *account.Account) error {
	current, err := s.getIncarnation(tx)
	if err != nil {
		return err
	}
	s.headers.Put(tx, holder.Address.Local(), newHeader()).recordAccount(holder)
	if current.id != 0 {
		holder.Nonce = current.nonce
	}
	return nil
}
