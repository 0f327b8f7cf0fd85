package account_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

func TestGuessesFromASharedAddressLockOutOnlyGuessablePasswords(t *testing.T) {
	for password, expected := range map[string]error{mailboxtest.Password: nil, "short-one": account.ErrLimited} {
		f := mailboxtest.New(t, mailbox.Limits{})
		accounts := account.New(account.Dependencies{Store: f.Store, Clock: f.Clock, Domain: mailboxtest.Domain, Gate: &countingGate{limit: 1}})
		if err := accounts.Register(t.Context(), alice, password); err != nil {
			t.Fatal(err)
		}
		ctx := account.WithRemoteAddress(t.Context(), "192.0.2.1:1000")
		for _, refusal := range []error{account.ErrWrongPassword, account.ErrLimited} {
			if err := accounts.Authenticate(ctx, alice, "W7ZK2WMX4JTB6RVC3HNY5DPLGF"); !errors.Is(err, refusal) {
				t.Errorf("a guess returned %v, expected %v", err, refusal)
			}
		}
		if _, err := accounts.Login(ctx, alice, password); !errors.Is(err, expected) {
			t.Errorf("the login with %q returned %v, expected %v", password, err, expected)
		}
	}
}

func TestLoginSucceedsOnAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		database, err := store.Open("store", store.Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && isFull.Load() {
				return syscall.ENOSPC
			}
			return nil
		}))})
		if err != nil {
			t.Fatal(err)
		}
		timeSource := clock.System()
		accounts := account.New(account.Dependencies{Store: database, Clock: timeSource, Domain: mailboxtest.Domain})
		if err := accounts.Register(t.Context(), alice, mailboxtest.Password); err != nil {
			t.Fatal(err)
		}
		timeSource.Jump(2 * account.LoginResolution)
		synctest.Wait()
		isFull.Store(true)
		var writer sync.WaitGroup
		var writeErr error
		writer.Go(func() { writeErr = accounts.Register(t.Context(), "blocked00@relay.test", mailboxtest.Password) })
		time.Sleep(time.Second)
		_, loginErr := accounts.Login(t.Context(), alice, mailboxtest.Password)
		isFull.Store(false)
		writer.Wait()
		if err := errors.Join(loginErr, writeErr, database.Close()); err != nil {
			t.Error(err)
		}
	})
}
