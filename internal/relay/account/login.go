package account

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/drainorder"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
)

const (
	// LoginResolution is the accuracy of LastLogin. It bounds the writes caused by
	// logins to one per account in this period.
	LoginResolution = 24 * time.Hour
	// inactivityGap is the time without a login that restarts ActiveSince.
	inactivityGap  = 30 * 24 * time.Hour
	ipv6ClientBits = 64
)

// Authenticate checks the password of an active account, and creates the
// account durably if the address was never used. An error that does not match
// ErrDenied is temporary.
func (s *Service) Authenticate(ctx context.Context, owner address.Address, password string) error {
	account, err := s.Login(ctx, owner, password)
	if err == nil && account.State != Active {
		return s.ExplainRetirement(ctx)
	}
	return err
}

// ExplainRetirement returns ErrRetired with the advice. Delta Chat shows it in its connectivity view.
func (s *Service) ExplainRetirement(ctx context.Context) error {
	var advice string
	if s.formatAdvice != nil {
		_ = s.store.ViewLocal(ctx, func(reader store.Reader) (err error) { // The refusal stands without it.
			advice, err = s.formatAdvice(reader)
			return err
		})
	}
	if advice == "" {
		return ErrRetired
	}
	return fmt.Errorf("%w; %s", ErrRetired, advice)
}

// Login is like Authenticate, but also accepts a retired account. Use it for
// operations that fetch or acknowledge mail.
func (s *Service) Login(ctx context.Context, owner address.Address, password string) (Account, error) {
	return s.logIn(ctx, owner, password, false, func(ctx context.Context) error { return s.admitCreation(ctx, owner, password) })
}

// logIn creates a missing account unless admit returns an error. isIssuing means that the credentials are
// new. Otherwise issued ones belong to an account that the relay has lost, and takes back whatever its capacity.
func (s *Service) logIn(ctx context.Context, owner address.Address, password string, isIssuing bool, admit func(context.Context) error) (account Account, err error) {
	account, found, err := s.findAccount(ctx, owner)
	if err == nil {
		err = s.admitLogin(ctx, account.verifier, password)
	}
	var lookup witness.Lookup
	if err == nil {
		account, found, lookup, err = s.findRecoveredAccount(ctx, owner, found, account)
	}
	if err != nil {
		return Account{}, err
	}
	if !found {
		if !lookup.IsComplete() && !s.IsIssuedAddress(owner) && !s.isIssuedPassword(owner, password) {
			return Account{}, errUnverifiedName
		}
		if err := admit(ctx); err != nil {
			return Account{}, err
		}
		account, err = s.signUp(ctx, owner, password, isIssuing || !s.isIssuedPassword(owner, password), lookup)
		if errors.Is(err, ErrExists) || err == nil && lookup.HasCopies() { // A copy may have restricted the account.
			return s.Login(ctx, owner, password)
		}
		return account, err
	}
	if account.State == Deleted {
		return Account{}, s.ExplainRetirement(ctx)
	}
	checked := account.verifier
	if err := s.checkPassword(ctx, &account, password); err != nil {
		return Account{}, err
	}
	if account.Restriction != Unrestricted {
		return Account{}, ErrRestricted
	}
	s.NoteActivity(owner)
	if account.verifier.scheme == checked.scheme && s.clock.Now().Sub(account.LastLogin) < LoginResolution {
		return account, nil
	}
	err = s.store.Update(ctx, func(tx *store.Tx) error {
		return s.modifyAccount(tx, owner, func(stored *Account) {
			stored.verifier, stored.drainOrderKey = account.verifier, account.drainOrderKey
			s.recordLogin(stored)
		})
	})
	if errors.Is(err, store.ErrDiskFull) { // The next login repeats the write.
		return account, nil
	}
	return account, err
}

// CheckAccess returns an error that matches ErrDenied if owner could no longer log
// in. A connection calls it before it acts for an account that has logged in to this
// Service earlier, which usually takes no read.
func (s *Service) CheckAccess(reader store.Reader, owner address.Address) error {
	return s.checkAccess(reader, owner, Retired)
}

// CheckSubmission is CheckAccess for sending mail, which a retired account cannot.
func (s *Service) CheckSubmission(reader store.Reader, owner address.Address) error {
	return s.checkAccess(reader, owner, Active)
}

// checkAccess denies an account whose state follows lastState.
func (s *Service) checkAccess(reader store.Reader, owner address.Address, lastState State) error {
	if !s.logins.mayBeDenied(owner) {
		return nil
	}
	account, found, err := s.Get(reader, owner)
	switch {
	case err != nil:
		return err
	case !found || account.State > lastState:
		return ErrRetired
	case account.Restriction != Unrestricted:
		return ErrRestricted
	}
	return nil
}

// admitLogin exempts a correct generated password from the limit of wrong ones. Nobody
// guesses it, and its owner may share an IP address with a guesser.
func (s *Service) admitLogin(ctx context.Context, expected verifier, password string) error {
	err := s.gate.AdmitLogin(ctx)
	if err != nil && expected.scheme == schemeSHA256 && drainorder.IsGeneratedPassword(password) && s.hasher.checkPassword(ctx, expected, password) == nil {
		return nil
	}
	return err
}

// checkPassword also replaces a hash that is of the wrong scheme for the password.
//
// Each client has one check at a time. Its parallel guesses therefore all count
// against its limit, and its slow hashes take turns with those of other clients.
func (s *Service) checkPassword(ctx context.Context, account *Account, password string) error {
	needsRehash := (account.verifier.scheme == schemeSHA256) != drainorder.IsGeneratedPassword(password)
	unlock, err := s.clients.lock(ctx, account.verifier.scheme != schemeSHA256)
	if err != nil {
		return err
	}
	defer unlock()
	if err := s.admitLogin(ctx, account.verifier, password); err != nil {
		return err
	}
	if account.verifier.scheme != schemeIssued {
		err = s.hasher.checkPassword(ctx, account.verifier, password)
	} else if !s.isIssuedPassword(account.Address, password) {
		err = ErrWrongPassword
	}
	if errors.Is(err, ErrWrongPassword) {
		s.gate.RecordWrongPassword(ctx)
	}
	if err != nil || !needsRehash {
		return err
	}
	return s.setPassword(ctx, account, password, drainorder.IsGeneratedPassword(password))
}

// RecordActivity advances LastLogin for an account whose connection stays open.
func (s *Service) RecordActivity(tx *store.Tx, owner address.Address) error {
	return s.modifyAccount(tx, owner, s.recordLogin)
}

func (s *Service) recordLogin(account *Account) {
	now := s.clock.Now()
	if now.Sub(account.LastLogin) > inactivityGap {
		account.ActiveSince = now
	}
	account.LastLogin = now
}

func (s *Service) signUp(ctx context.Context, owner address.Address, password string, isNew bool, lookup witness.Lookup) (Account, error) {
	unlock, err := s.clients.lock(ctx, !drainorder.IsGeneratedPassword(password))
	if err != nil {
		return Account{}, err
	}
	account, err := s.buildAccount(ctx, owner, password, drainorder.IsGeneratedPassword(password))
	if unlock(); err != nil {
		return Account{}, err
	}
	return account, s.UpdateForMove(ctx, func(tx *store.Tx) error {
		// The address may belong to an account that damage has erased.
		if loss, err := store.GetLoss(tx); err != nil {
			return err
		} else if loss != "" {
			return fmt.Errorf("this relay accepts no new accounts until its operator has checked its storage; %w", ErrLimited)
		}
		err := s.insertAccount(tx, account)
		if err == nil {
			err = lookup.Apply(tx)
		}
		if err == nil && isNew {
			err = s.gate.CountSignUp(tx)
		}
		if hook, found := ctx.Value(signUpHookKey{}).(SignUpHook); found && err == nil {
			err = hook(tx, owner)
		}
		return err
	})
}

// SignUpHook runs in the transaction that has created the account of owner.
type SignUpHook func(tx *store.Tx, owner address.Address) error

type signUpHookKey struct{}

// WithSignUpHook returns a context with which Login calls hook if it creates the account.
func WithSignUpHook(ctx context.Context, hook SignUpHook) context.Context {
	return context.WithValue(ctx, signUpHookKey{}, hook)
}

// clientLocks has two locks per client, for fast and for slow hashes, so that the
// users of a shared IP address do not wait behind one another's slow hashes.
type clientLocks struct {
	mutex sync.Mutex
	locks map[clientKey]*clientLock
}

type clientKey struct {
	client netip.Prefix
	isSlow bool
}

type clientLock struct {
	held      chan struct{}
	userCount int
}

func (c *clientLocks) lock(ctx context.Context, isSlow bool) (unlock func(), err error) {
	key := clientKey{isSlow: isSlow}
	if remote, err := netip.ParseAddrPort(GetRemoteAddress(ctx)); err == nil {
		ip := remote.Addr().Unmap().WithZone("")
		key.client = netip.PrefixFrom(ip, min(ip.BitLen(), ipv6ClientBits)).Masked()
	}
	entry := c.addUser(key, 1)
	select {
	case entry.held <- struct{}{}:
		return func() { <-entry.held; c.addUser(key, -1) }, nil
	case <-ctx.Done():
		c.addUser(key, -1)
		return nil, ctx.Err()
	}
}

func (c *clientLocks) addUser(key clientKey, delta int) *clientLock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.locks[key]
	if entry == nil {
		if c.locks == nil {
			c.locks = map[clientKey]*clientLock{}
		}
		entry = &clientLock{held: make(chan struct{}, 1)}
		c.locks[key] = entry
	}
	if entry.userCount += delta; entry.userCount == 0 {
		delete(c.locks, key)
	}
	return entry
}
