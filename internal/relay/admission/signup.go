package admission

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

const (
	tableSignUpMode   = store.Table(0xd0) + iota // -> index in signUpModes
	tableInvitations                             // digest of the token -> Invitation
	tableSignUpCounts                            // -> dailyCounts
)

const invitationVersion = 1

// SignUpMode says who can create an account.
type SignUpMode string

// The modes. An operator can create accounts in each.
const (
	SignUpOpen         SignUpMode = "open"
	SignUpByInvitation SignUpMode = "invitation"
	SignUpClosed       SignUpMode = "closed"
)

// signUpModes is in the order of the values that are stored on disk.
var signUpModes = []SignUpMode{SignUpOpen, SignUpByInvitation, SignUpClosed}

var errInvalidInvitation = fmt.Errorf("%w without a valid invitation", account.ErrSignUpsClosed)

// Capacity says whether a relay takes new users.
type Capacity struct {
	Shutdown shutdown.State
	SignUp   SignUpMode
	// FreeAccounts is the number of further sign-ups that the relay accepts. It is 0 unless anyone can create one.
	FreeAccounts uint64
	// ActiveAccounts is 0 during a shutdown.
	ActiveAccounts uint64
	// IsMachineFull means that sign-ups are deferred for lack of connections or disk space.
	IsMachineFull bool
	isFull        bool
}

// GetCapacity returns the current capacity.
func (g *Gate) GetCapacity(ctx context.Context) (capacity Capacity, err error) {
	err = g.store.ViewLocal(ctx, func(reader store.Reader) error {
		modeIndex, err := store.GetUint(reader, store.NewKey(tableSignUpMode))
		if err != nil {
			return err
		}
		capacity.SignUp = signUpModes[min(modeIndex, uint64(len(signUpModes)-1))]
		if capacity.Shutdown, err = shutdown.Load(reader); err != nil || capacity.Shutdown.Notice != nil {
			return err
		}
		activeCount, countErr := account.Count(reader, account.Active)
		signUps, err := g.loadSignUpCounts(reader)
		capacity.ActiveAccounts = activeCount
		allowedCount, servableCount := uint64(max(int64(g.limits.Load().Accounts)-int64(activeCount), 0)), g.computeMachineCapacity(signUps)
		if capacity.isFull, capacity.IsMachineFull = allowedCount == 0, servableCount == 0; capacity.SignUp == SignUpOpen {
			capacity.FreeAccounts = min(allowedCount, servableCount)
		}
		return errors.Join(countErr, err)
	})
	return capacity, err
}

// CountSignUp follows the creation of an account that AdmitSignUp has admitted, in its transaction.
// It fails if concurrent sign-ups have used up the capacity since.
func (g *Gate) CountSignUp(tx *store.Tx) error {
	activeCount, countErr := account.Count(tx, account.Active)
	signUps, err := g.loadSignUpCounts(tx)
	if err = errors.Join(countErr, err); err != nil {
		return err
	}
	if err := g.explainLackOfRoom(int64(activeCount) > int64(g.limits.Load().Accounts), g.computeMachineCapacity(signUps) == 0); err != nil {
		g.refusedSignUps.Add(1)
		return err
	}
	signUps.today++
	putSignUpCounts(tx, signUps)
	return nil
}

func (g *Gate) explainLackOfRoom(isFull, isMachineFull bool) error {
	switch {
	case isFull:
		return fmt.Errorf("%w, because it has reached its limit of %d", account.ErrSignUpsClosed, g.limits.Load().Accounts)
	case isMachineFull:
		return &LimitError{"this relay has no capacity for a new account now", signUpRetryDelay}
	}
	return nil
}

// SetSignUpMode takes effect at once, and is durable.
func (g *Gate) SetSignUpMode(ctx context.Context, mode SignUpMode) error {
	modeIndex := slices.Index(signUpModes, mode)
	if modeIndex < 0 {
		return fmt.Errorf("sign-up mode is %q, expected one of %q", mode, signUpModes)
	}
	return g.store.Update(ctx, func(tx *store.Tx) error { return g.saveSignUpMode(tx, uint64(modeIndex)) })
}

func (g *Gate) checkCapacity(ctx context.Context) (needsInvitation bool, err error) {
	switch capacity, err := g.GetCapacity(ctx); {
	case err != nil:
		return false, err
	case capacity.Shutdown.Notice != nil:
		return false, fmt.Errorf("%w, because it shuts down on %s", account.ErrSignUpsClosed, capacity.Shutdown.Notice.Date.Format(time.DateOnly))
	case capacity.SignUp == SignUpClosed:
		return false, account.ErrSignUpsClosed
	default:
		return capacity.SignUp == SignUpByInvitation, g.explainLackOfRoom(capacity.isFull, capacity.IsMachineFull)
	}
}

// AdmitSignUp refuses a new account if the relay is closed, full or shutting down,
// or if the client has made too many. It uses up the invitation of ctx, if the relay
// requires one.
func (g *Gate) AdmitSignUp(ctx context.Context) error {
	needsInvitation, err := g.checkCapacity(ctx)
	if from := getOrigin(ctx); err == nil && from.isLimited {
		if delay := g.signUps.Take(from.client, 1); delay > 0 {
			err = newLimitError(delay, "your IP address has exceeded %d new accounts per hour", g.limits.Load().SignUpsPerHour)
		}
	}
	if err == nil && needsInvitation {
		err = g.useInvitation(ctx)
	}
	if err != nil {
		g.refusedSignUps.Add(1)
	}
	return err
}

// Invitation lets its holders create accounts while sign-up is by invitation.
type Invitation struct {
	RemainingUses uint64    `json:"uses"`
	ExpiresAt     time.Time `json:"expires_at"`
}

type invitationKey struct{}

// WithInvitation returns a context whose sign-up presents token.
func WithInvitation(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, invitationKey{}, token)
}

func buildInvitationKey(token string) store.Key {
	digest := sha256.Sum256([]byte(token))
	return store.NewKey(tableInvitations).AppendString(string(digest[:]))
}

func putInvitation(tx *store.Tx, key []byte, invitation Invitation) {
	if invitation.RemainingUses == 0 {
		tx.Delete(key)
		return
	}
	tx.Set(key, store.NewEncoder(invitationVersion).PutUint(invitation.RemainingUses).PutTime(invitation.ExpiresAt).Bytes())
}

func decodeInvitation(value []byte) (Invitation, error) {
	row := store.NewDecoder(value, invitationVersion)
	return Invitation{row.ReadUint(), row.ReadTime()}, row.Finish()
}

// CreateInvitation returns the token of a new invitation, and deletes the expired ones.
func (g *Gate) CreateInvitation(ctx context.Context, invitation Invitation) (token string, err error) {
	token = rand.Text()
	return token, g.store.Update(ctx, func(tx *store.Tx) error {
		table := store.NewKey(tableInvitations)
		err := tx.Scan(table, table.End(), func(key, value []byte) (bool, error) {
			stored, err := decodeInvitation(value)
			if err == nil && !g.clock.Now().Before(stored.ExpiresAt) {
				tx.Delete(slices.Clone(key))
			}
			return true, err
		})
		putInvitation(tx, buildInvitationKey(token), invitation)
		return errors.Join(err, g.copies.PutSet(tx, invitationsCopyName, string(buildInvitationKey(token))))
	})
}

// RevokeInvitation returns an error unless token was a stored invitation.
func (g *Gate) RevokeInvitation(ctx context.Context, token string) error {
	return g.store.Update(ctx, func(tx *store.Tx) error {
		_, found, err := tx.Get(buildInvitationKey(token))
		if err == nil && !found {
			return errors.New("the invitation is unknown or used up")
		}
		tx.Delete(buildInvitationKey(token))
		return errors.Join(err, g.copies.PutSet(tx, invitationsCopyName, string(buildInvitationKey(token))))
	})
}

func (g *Gate) useInvitation(ctx context.Context) error {
	token, _ := ctx.Value(invitationKey{}).(string)
	if token == "" {
		return errInvalidInvitation
	}
	return g.store.Update(ctx, func(tx *store.Tx) error {
		key := buildInvitationKey(token)
		value, found, err := tx.Get(key)
		if err != nil || !found {
			return cmp.Or(err, errInvalidInvitation)
		}
		invitation, err := decodeInvitation(value)
		if err != nil || !g.clock.Now().Before(invitation.ExpiresAt) {
			return cmp.Or(err, errInvalidInvitation)
		}
		invitation.RemainingUses--
		putInvitation(tx, key, invitation)
		if invitation.RemainingUses > 0 { // This use must not undo a revocation that a restore has lost.
			return g.copies.PutSet(tx, invitationsCopyName)
		}
		return g.copies.PutSet(tx, invitationsCopyName, string(key))
	})
}
