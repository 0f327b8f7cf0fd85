// Package mailbox stores the mail of a relay's accounts, and decides when it is
// accepted and when it is deleted.
//
// Start at [Service.Deliver]. Each account has one mailbox, whose messages have
// ascending UIDs. Mail is deleted when every linked device has acknowledged it
// ([Service.SetDeviceCursor]), when a client expunges it, or when it expires
// ([Service.Run]); never for quota, and never while a linked device lacks it.
package mailbox

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const (
	tableStates        = store.TableMailbox + iota // local part -> state
	tableMessages      = store.TableMessages       // local part, UID -> Message
	tableSourceUsage   = store.TableMailbox + iota // local part, sending relay -> bytes
	tableDeduplication                             // digest -> deliveryRecord
	tableValidity                                  // -> offset of every UIDVALIDITY
	tableSweep                                     // -> time and horizon of the last retention sweep
)

const day = 24 * time.Hour

// ErrNotFound is returned for an address that has no mailbox.
var ErrNotFound = errors.New("no such mailbox")

// Limits are the quotas and retention periods. A zero field means its value in
// [DefaultLimits].
type Limits struct {
	// ChatQuotaBytes bounds the chat in one mailbox.
	ChatQuotaBytes int64
	// UpdateQuotaBytes bounds the updates in one mailbox.
	UpdateQuotaBytes int64
	// ChatRetention is how long chat that no linked device lacks is kept,
	// counted only while the account logs in regularly.
	ChatRetention time.Duration
	// MaxRetention is how long any message that no linked device lacks is kept.
	MaxRetention time.Duration
	// DeviceIdleLimit is how long a silent device holds a message back.
	DeviceIdleLimit time.Duration
	// AccountIdleLimit is the time without a login after which an account is
	// deleted.
	AccountIdleLimit time.Duration
	// DeduplicationWindow is how long a retry is recognized.
	DeduplicationWindow time.Duration
}

// DefaultLimits returns the default of every limit.
func DefaultLimits() Limits { return Limits{}.applyDefaults() }

func (l Limits) applyDefaults() Limits {
	const threeYears = 1096 * day
	return Limits{
		ChatQuotaBytes:      cmp.Or(l.ChatQuotaBytes, 1<<30),
		UpdateQuotaBytes:    cmp.Or(l.UpdateQuotaBytes, 1<<30),
		ChatRetention:       cmp.Or(l.ChatRetention, 60*day),
		MaxRetention:        cmp.Or(l.MaxRetention, threeYears),
		DeviceIdleLimit:     cmp.Or(l.DeviceIdleLimit, 180*day),
		AccountIdleLimit:    cmp.Or(l.AccountIdleLimit, threeYears),
		DeduplicationWindow: cmp.Or(l.DeduplicationWindow, 45*day),
	}
}

// Dependencies are the collaborators of a Service. Logger and Limits are
// optional.
type Dependencies struct {
	Store    *store.Store
	Accounts *account.Service
	Clock    *clock.Clock
	Logger   *slog.Logger
	Limits   Limits
}

// AppendHook runs in the transaction that delivered message to draining
// mailboxes. The envelope lists only those, and uids has the new UID in each.
// The hook may call Deliver. An error aborts the transaction.
type AppendHook func(tx *store.Tx, uids []uint32, message envelope.Envelope) error

// Service manages all mailboxes of a relay. It is safe for concurrent use.
type Service struct {
	store     *store.Store
	accounts  *account.Service
	clock     *clock.Clock
	logger    *slog.Logger
	limits    Limits
	hooks     []AppendHook
	chatHooks []ChatHook
	watchers  watcherSet
	states    *store.Cache[*state] // by local part
}

// New returns a Service. Mail expires only while Run is running.
func New(dependencies Dependencies) *Service {
	s := &Service{
		store:    dependencies.Store,
		accounts: dependencies.Accounts,
		clock:    dependencies.Clock,
		logger:   cmp.Or(dependencies.Logger, slog.New(slog.DiscardHandler)),
		limits:   dependencies.Limits.applyDefaults(),
		states:   store.NewCache[*state](stateCacheBytes, stateBytes),
	}
	s.accounts.OnStateChange(func(tx *store.Tx, owner address.Address) { s.states.Remove(tx, owner.Local()) })
	return s
}

// OnAppend registers hook. Call it before the first delivery.
func (s *Service) OnAppend(hook AppendHook) { s.hooks = append(s.hooks, hook) }

// ChatHook runs in the transaction that appends a chat message to the mailboxes
// of recipients, draining or not, after each AppendHook.
type ChatHook func(tx *store.Tx, recipients []address.Address, message []byte) error

// OnChat registers hook. Call it before the first delivery.
func (s *Service) OnChat(hook ChatHook) { s.chatHooks = append(s.chatHooks, hook) }

// SetDraining starts or ends a period in which owner's mailbox reports each
// delivery to the hooks and deletes nothing. Only when it is full does it delete
// the mail that every linked device has.
func (s *Service) SetDraining(tx *store.Tx, owner address.Address, isDraining bool) error {
	current, err := s.loadState(tx, owner)
	if err != nil {
		return err
	}
	current.isDraining = isDraining
	return s.saveDevices(tx, current)
}

// Status summarizes a mailbox.
type Status struct {
	// UIDValidity changes whenever UIDs may have been reused (RFC 3501, section
	// 2.3.1.1).
	UIDValidity uint32
	// NextUID is greater than the UID of every message so far.
	NextUID      uint32
	MessageCount int
	ChatBytes    int64
	UpdateBytes  int64
}

// GetStatus returns the status of owner's mailbox, or ErrNotFound.
func (s *Service) GetStatus(reader store.Reader, owner address.Address) (Status, error) {
	holder, found, err := s.accounts.Get(reader, owner)
	if err != nil {
		return Status{}, err
	}
	if !found || holder.State == account.Deleted {
		return Status{}, ErrNotFound
	}
	offset, err := store.GetUint(reader, store.NewKey(tableValidity))
	if err != nil {
		return Status{}, err
	}
	current, err := s.loadState(reader, owner)
	if err != nil {
		return Status{}, err
	}
	return Status{
		UIDValidity:  uint32((uint64(holder.Nonce)+offset)%uidValidityCount) + 1,
		NextUID:      current.nextUID,
		MessageCount: current.messageCount,
		ChatBytes:    current.chatBytes,
		UpdateBytes:  current.updateBytes,
	}, nil
}

// uidValidityCount keeps UIDVALIDITY within a signed 32-bit integer, which some
// clients store it in.
const uidValidityCount = 1<<31 - 1

// ChangeUIDValidity gives every mailbox a new UIDVALIDITY. Call it after a
// restore from backup, which reuses UIDs. The step is random, so that two
// restores of one backup also differ.
func ChangeUIDValidity(tx *store.Tx) error {
	key := store.NewKey(tableValidity)
	offset, err := store.GetUint(tx, key)
	if err != nil {
		return err
	}
	tx.SetUint(key, offset+1+rand.Uint64N(uidValidityCount-1))
	return nil
}
