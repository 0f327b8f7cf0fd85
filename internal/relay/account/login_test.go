package account_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

// countingGate refuses all logins after limit wrong passwords.
type countingGate struct {
	limit      int32
	wrongCount atomic.Int32
}

func (g *countingGate) CountSignUp(*store.Tx) error         { return nil }
func (g *countingGate) AdmitSignUp(context.Context) error   { return nil }
func (g *countingGate) RecordWrongPassword(context.Context) { g.wrongCount.Add(1) }
func (g *countingGate) AdmitLogin(context.Context) error {
	if g.wrongCount.Load() >= g.limit {
		return account.ErrLimited
	}
	return nil
}

func TestParallelGuessesStopAtTheLimit(t *testing.T) {
	for _, password := range []string{"short-one", mailboxtest.Password} {
		f, gate := mailboxtest.New(t, mailbox.Limits{}), &countingGate{limit: 3}
		accounts := account.New(account.Dependencies{Store: f.Store, Clock: f.Clock, Domain: mailboxtest.Domain, Gate: gate})
		if err := accounts.Register(t.Context(), alice, password); err != nil {
			t.Fatal(err)
		}
		var guesses sync.WaitGroup
		for index := range 500 {
			guesses.Go(func() {
				ctx := account.WithRemoteAddress(t.Context(), fmt.Sprint("192.0.2.1:", 1000+index))
				if err := accounts.Authenticate(ctx, alice, fmt.Sprint("wrong guess ", index)); err == nil {
					t.Error("a wrong password was accepted")
				}
			})
		}
		if guesses.Wait(); gate.wrongCount.Load() != gate.limit {
			t.Errorf("%d guesses were checked, expected %d", gate.wrongCount.Load(), gate.limit)
		}
	}
}

// Version 2 rows have a fast hash, and a drain order key, for every long password.
func TestLoginReplacesTheFastHashOfAPassphrase(t *testing.T) {
	const passphrase, salt = "correct horse battery staple", "0123456789abcdef"
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	key, digest, now := store.NewKey(store.TableAccount).AppendString(alice.Local()), sha256.Sum256([]byte(salt+passphrase)), f.Clock.Now()
	f.Update(func(tx *store.Tx) error {
		tx.Set(key, store.NewEncoder(2).PutUint(0).PutUint(7).PutTime(now).PutTime(now).PutUint(0).
			PutUint(1).PutString(salt).PutBytes(digest[:]).PutBytes(digest[:]).Bytes())
		return nil
	})
	for range 2 {
		f.SimulatePowerLoss()
		if err := f.Accounts.Authenticate(t.Context(), alice, passphrase); err != nil {
			t.Fatal(err)
		}
	}
	f.View(func(reader store.Reader) error {
		value, _, err := reader.Get(key)
		if bytes.Contains(value, digest[:]) {
			t.Error("the row still has the fast hash")
		}
		return err
	})
	if err := f.Accounts.Authenticate(t.Context(), alice, passphrase+"!"); !errors.Is(err, account.ErrWrongPassword) {
		t.Errorf("a wrong password returned %v, expected ErrWrongPassword", err)
	}
}
