package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/drainorder"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/slot"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
)

const tableAccounts = store.TableAccount // local part -> Account

// Rows of version 2 end before the restriction.
const rowVersion, unrestrictedRowVersion = 3, 2

// ErrDenied matches every error for which a retry with the same credentials
// cannot succeed. The text of such an error is safe to show to the peer.
var ErrDenied = errors.New("login denied")

// Errors that callers distinguish. Each matches ErrDenied.
var (
	ErrWrongPassword = fmt.Errorf("%w: wrong password, or the address is taken", ErrDenied)
	ErrRetired       = fmt.Errorf("%w: the address is retired", ErrDenied)
	ErrExists        = fmt.Errorf("%w: the address is taken", ErrDenied)
	ErrRestricted    = fmt.Errorf("%w: the operator of this relay has disabled the account", ErrDenied)
)

// State is the stage of an account's life. Its values are stored on disk.
type State byte

// The states of an account, in the order in which it passes through them.
const (
	// Active accounts send and receive mail.
	Active State = iota
	// Retired accounts can only fetch the mail that they already hold.
	Retired
	// Deleted accounts hold nothing and cannot log in.
	Deleted
)

// Restriction is what an operator has imposed on an account. Its values are stored
// on disk.
type Restriction byte

// The restrictions.
const (
	Unrestricted Restriction = iota
	// Suspended accounts cannot log in. They keep receiving mail.
	Suspended
	// Banned accounts can neither log in nor receive mail.
	Banned
)

// Account is the stored state of one address. Its times are readings of the
// service's clock.
type Account struct {
	Address     address.Address
	State       State
	Restriction Restriction
	// Nonce determines the mailbox's UIDVALIDITY. It differs when the address is
	// created again on a relay that lost its disk.
	Nonce uint32
	// LastLogin is accurate to one day.
	LastLogin time.Time
	// ActiveSince is the first login after the latest gap of 30 days.
	ActiveSince time.Time
	// RetiredAt is zero for an account that was never retired.
	RetiredAt time.Time

	verifier verifier
	// drainOrderKey is empty unless the password is a generated one.
	drainOrderKey []byte
}

// IsReceiving reports whether the account accepts mail.
func (a Account) IsReceiving() bool { return a.State == Active && a.Restriction != Banned }

// GetDrainOrderKey returns the key that verifies the account's drain orders. It
// is empty unless the password is a generated one.
func (a Account) GetDrainOrderKey() []byte { return a.drainOrderKey }

// Dependencies are the collaborators of a Service. Gate, Slots and FormatAdvice
// are optional.
type Dependencies struct {
	Store *store.Store
	// Clock is the relay's expiry clock.
	Clock  *clock.Clock
	Domain string
	Gate   Gate
	Slots  *slot.Schedule
	// IssuerKey authenticates issued credentials. It is secret, and must outlive the store.
	IssuerKey []byte
	// FormatAdvice returns what the owner of a retired address should know, or "".
	FormatAdvice func(store.Reader) (string, error)
}

// Service manages the accounts of one domain. It is safe for concurrent use.
type Service struct {
	store     *store.Store
	clock     *clock.Clock
	domain    string
	hasher    *hasher
	issuerKey []byte

	clients       clientLocks
	logins        loginCache
	activity      activityLog
	moveStepCount atomic.Int32
	slots         *slot.Schedule
	formatAdvice  func(store.Reader) (string, error)

	createHooks []func(*store.Tx, *Account) error
	stateHooks  []func(*store.Tx, address.Address)
	loginHooks  []func(*store.Tx, Account)
	gate        Gate
	// copies is nil without KeepCopies.
	copies *witness.Copies
}

// New returns a Service.
func New(dependencies Dependencies) *Service {
	return &Service{
		store: dependencies.Store, clock: dependencies.Clock, domain: dependencies.Domain, hasher: newHasher(),
		gate: cmp.Or[Gate](dependencies.Gate, openGate{}), formatAdvice: dependencies.FormatAdvice, issuerKey: dependencies.IssuerKey,
		slots:    cmp.Or(dependencies.Slots, slot.New(dependencies.Clock, dependencies.Domain)),
		activity: activityLog{startedAt: dependencies.Clock.Now(), seconds: map[uint64]int64{}},
	}
}

// Domain returns the domain of all accounts.
func (s *Service) Domain() string { return s.domain }

// Create adds an account, or returns ErrExists. It hashes the password inside the
// transaction, so it is meant for bulk loading. It takes a password of at least 22
// bytes to be generated, until the first login shows otherwise.
func (s *Service) Create(tx *store.Tx, owner address.Address, password string) error {
	const minBulkPasswordLength = 22
	account, err := s.buildAccount(context.Background(), owner, password, len(password) >= minBulkPasswordLength)
	if err != nil {
		return err
	}
	return s.insertAccount(tx, account)
}

func (s *Service) buildAccount(ctx context.Context, owner address.Address, password string, isRandom bool) (Account, error) {
	if err := s.CheckNewAddress(owner); err != nil {
		return Account{}, err
	}
	if err := checkPasswordLength(password); err != nil {
		return Account{}, err
	}
	now := s.clock.Now()
	account := Account{Address: owner, Nonce: rand.Uint32(), LastLogin: now, ActiveSince: now}
	return account, s.setPassword(ctx, &account, password, isRandom)
}

func checkPasswordLength(password string) error {
	if len(password) < minPasswordLength || len(password) > maxPasswordLength {
		return fmt.Errorf("%w: the password must have %d to %d bytes", ErrDenied, minPasswordLength, maxPasswordLength)
	}
	return nil
}

func (s *Service) setPassword(ctx context.Context, account *Account, password string, isRandom bool) (err error) {
	hashScheme := schemeArgon2id
	if account.drainOrderKey = nil; isRandom {
		hashScheme = schemeSHA256
		account.drainOrderKey = drainorder.DerivePublicKey(api.Credentials{Address: account.Address, Password: password})
	}
	account.verifier, err = s.hasher.newVerifier(ctx, hashScheme, password)
	return err
}

// Register is Create for an operator: it passes no Gate, and hashes outside the
// transaction, where a slow hash would delay all other writes.
func (s *Service) Register(ctx context.Context, owner address.Address, password string) error {
	account, err := s.buildAccount(ctx, owner, password, drainorder.IsGeneratedPassword(password))
	if err == nil {
		err = s.Recover(ctx, owner)
	}
	if err != nil {
		return err
	}
	return s.store.Update(ctx, func(tx *store.Tx) error { return s.insertAccount(tx, account) })
}

func (s *Service) insertAccount(tx *store.Tx, account Account) error {
	_, found, err := s.Get(tx.BypassCache(), account.Address)
	if err != nil {
		return err
	}
	if found {
		return ErrExists
	}
	if account.State == Active {
		if err := checkNotMinimal(tx); err != nil {
			return err
		}
	}
	for _, hook := range s.createHooks {
		if err := hook(tx, &account); err != nil {
			return err
		}
	}
	putAccount(tx, account)
	s.logins.recordChange(tx, account, true)
	tx.OnCommit(func() { signUpCount.Add(1) })
	return tx.AddUint(buildCountKey(account.State), 1)
}

var signUpCount = counter.New("sign_ups", "Accounts that were created.")

// CheckNewAddress returns an error that wraps ErrDenied if no account on this
// relay can have the address owner.
func (s *Service) CheckNewAddress(owner address.Address) error {
	switch local := owner.Local(); {
	case owner.Domain() != s.domain:
		return fmt.Errorf("%w: this relay serves only addresses at %s", ErrDenied, s.domain)
	case IsReserved(local):
		return fmt.Errorf("%w: the address is reserved", ErrDenied)
	case strings.Trim(local, "abcdefghijklmnopqrstuvwxyz0123456789._-") != "":
		return fmt.Errorf("%w: the local part may contain only letters, digits, '.', '_' and '-'", ErrDenied)
	}
	return nil
}

// IsReserved reports whether nobody can sign up with the given local part. The
// list has the relay's own senders, the role names of RFC 2142, and the names
// that certificate authorities accept as proof of control of a domain.
func IsReserved(local string) bool {
	return slices.Contains([]string{
		address.UpdateLocalPart, "mailer-daemon", "noreply", "no-reply", "root",
		"postmaster", "abuse", "noc", "security", "hostmaster", "webmaster", "admin", "administrator",
	}, local)
}

// Retire makes the address refuse mail. It does nothing to an account
// that is missing, retired or deleted.
func (s *Service) Retire(tx *store.Tx, owner address.Address) error {
	return s.modifyAccount(tx, owner, func(account *Account) {
		if account.State == Active {
			account.State, account.RetiredAt = Retired, s.clock.Now()
		}
	})
}

// Reactivate undoes Retire, except on a minimal relay.
func (s *Service) Reactivate(tx *store.Tx, owner address.Address) error {
	if err := checkNotMinimal(tx); err != nil {
		return err
	}
	return s.modifyAccount(tx, owner, func(account *Account) { account.State, account.RetiredAt = Active, time.Time{} })
}

// Restrict replaces the restriction of an account, unless it is missing or deleted.
func (s *Service) Restrict(tx *store.Tx, owner address.Address, restriction Restriction) error {
	return s.modifyAccount(tx, owner, func(account *Account) { account.Restriction = restriction })
}

// Delete erases everything about the account except that its address was used.
// The caller deletes the mail.
func (s *Service) Delete(tx *store.Tx, owner address.Address) error {
	return s.modifyAccount(tx, owner, func(account *Account) {
		*account = Account{Address: owner, State: Deleted}
	})
}

func (s *Service) modifyAccount(tx *store.Tx, owner address.Address, modify func(*Account)) error {
	account, found, err := s.Get(tx, owner)
	if err != nil || !found || account.State == Deleted {
		return err
	}
	previous := account
	modify(&account)
	putAccount(tx, account)
	s.logins.recordChange(tx, account, false)
	if account.State == previous.State && account.Restriction == previous.Restriction {
		for _, hook := range s.loginHooks {
			hook(tx, account)
		}
		return nil
	}
	for _, hook := range s.stateHooks {
		hook(tx, owner)
	}
	return errors.Join(tx.AddUint(buildCountKey(previous.State), -1), tx.AddUint(buildCountKey(account.State), 1))
}

// OnCreate registers hook to run before an account is stored. It may set the
// Nonce. Call it before the first transaction.
func (s *Service) OnCreate(hook func(tx *store.Tx, account *Account) error) {
	s.createHooks = append(s.createHooks, hook)
}

// OnLogin registers hook to run in each transaction that may have advanced an
// account's LastLogin. Call it before the first transaction.
func (s *Service) OnLogin(hook func(tx *store.Tx, account Account)) {
	s.loginHooks = append(s.loginHooks, hook)
}

// OnStateChange registers hook to run in the transaction that changes the State or
// the Restriction of an account. Call it before the first transaction.
func (s *Service) OnStateChange(hook func(tx *store.Tx, owner address.Address)) {
	s.stateHooks = append(s.stateHooks, hook)
}

// Get returns the account of owner, in any state.
func (s *Service) Get(reader store.Reader, owner address.Address) (account Account, found bool, err error) {
	if owner.Domain() != s.domain {
		return Account{}, false, nil
	}
	value, found, err := reader.Get(buildKey(owner))
	if err != nil || !found {
		return Account{}, false, err
	}
	account, err = decodeAccount(owner, value)
	return account, err == nil, err
}

// Scan visits the accounts that follow after, in a stable order and in any
// state. An empty after starts at the first account.
func (s *Service) Scan(reader store.Reader, after address.Address, visit func(Account) (more bool, err error)) error {
	upper := store.NewKey(tableAccounts).End()
	return reader.Scan(buildKey(after).End(), upper, func(key, value []byte) (bool, error) {
		local := store.NewKeyDecoder(key).ReadString()
		account, err := decodeAccount(address.Address(local+"@"+s.domain), value)
		if err != nil {
			return false, err
		}
		return visit(account)
	})
}

func buildKey(owner address.Address) store.Key {
	return store.NewKey(tableAccounts).AppendString(owner.Local())
}

func putAccount(tx *store.Tx, account Account) {
	tx.Set(buildKey(account.Address), store.NewEncoder(rowVersion).
		PutUint(uint64(account.State)).PutUint(uint64(account.Nonce)).
		PutTime(account.LastLogin).PutTime(account.ActiveSince).PutTime(account.RetiredAt).
		PutUint(uint64(account.verifier.scheme)).PutBytes(account.verifier.salt).PutBytes(account.verifier.digest).
		PutBytes(account.drainOrderKey).PutUint(uint64(account.Restriction)).Bytes())
}

func decodeAccount(owner address.Address, value []byte) (Account, error) {
	version := store.SelectVersion(value, unrestrictedRowVersion, rowVersion)
	row := store.NewDecoder(value, version)
	account := Account{
		Address: owner, State: State(row.ReadUint()), Nonce: uint32(row.ReadUint()),
		LastLogin: row.ReadTime(), ActiveSince: row.ReadTime(), RetiredAt: row.ReadTime(),
		verifier:      verifier{scheme: scheme(row.ReadUint()), salt: row.ReadBytes(), digest: row.ReadBytes()},
		drainOrderKey: row.ReadBytes(),
	}
	if version == rowVersion {
		account.Restriction = Restriction(row.ReadUint())
	}
	if err := row.Finish(); err != nil {
		return Account{}, fmt.Errorf("read account: %w", err)
	}
	return account, nil
}
