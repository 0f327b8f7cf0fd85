package account_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

const alice address.Address = "alice@" + mailboxtest.Domain

func TestFirstLoginCreatesAccountDurably(t *testing.T) {
	for _, password := range []string{"short-one", mailboxtest.Password} {
		f := mailboxtest.New(t, mailbox.Limits{})
		if err := f.Accounts.Authenticate(t.Context(), alice, password); err != nil {
			t.Fatal(err)
		}
		f.SimulatePowerLoss()
		if err := f.Accounts.Authenticate(t.Context(), alice, password+"x"); !errors.Is(err, account.ErrWrongPassword) {
			t.Errorf("wrong password returned %v, expected ErrWrongPassword", err)
		}
		if err := f.Accounts.Authenticate(t.Context(), alice, password); err != nil {
			t.Errorf("second login returned %v", err)
		}
		f.View(func(reader store.Reader) error {
			return reader.Scan(nil, nil, func(key, value []byte) (bool, error) {
				if bytes.Contains(value, []byte(password)) {
					t.Errorf("row %x holds the password", key)
				}
				return true, nil
			})
		})
	}
}

func TestConcurrentSignUpsHaveOneWinner(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{})
	var successCount atomic.Int32
	var logins sync.WaitGroup
	for index := range 16 {
		logins.Go(func() {
			if f.Accounts.Authenticate(t.Context(), alice, fmt.Sprint(mailboxtest.Password, index)) == nil {
				successCount.Add(1)
			}
		})
	}
	logins.Wait()
	if successCount.Load() != 1 {
		t.Fatalf("%d different passwords were accepted, expected 1", successCount.Load())
	}
}

func TestSignUpRefusalsNameTheCause(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{})
	for _, test := range []struct {
		owner              address.Address
		password, expected string
	}{
		{"alice@other.test", mailboxtest.Password, "only addresses at relay.test"},
		{address.UpdateSender(mailboxtest.Domain), mailboxtest.Password, "reserved"},
		{"mailer-daemon@relay.test", mailboxtest.Password, "reserved"},
		{"a+b@relay.test", mailboxtest.Password, "only letters"},
		{alice, "12345678", "9 to 1024 bytes"},
		{alice, strings.Repeat("x", 1025), "9 to 1024 bytes"},
	} {
		err := f.Accounts.Authenticate(t.Context(), test.owner, test.password)
		if !errors.Is(err, account.ErrDenied) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("sign-up of %s returned %v, expected ErrDenied with %q", test.owner, err, test.expected)
		}
	}
}

func TestRetiredAddressIsNeverReused(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	f.Update(func(tx *store.Tx) error { return f.Accounts.Retire(tx, alice) })
	if err := f.Accounts.Authenticate(t.Context(), alice, mailboxtest.Password); !errors.Is(err, account.ErrRetired) {
		t.Errorf("Authenticate returned %v, expected ErrRetired", err)
	}
	if holder, err := f.Accounts.Login(t.Context(), alice, mailboxtest.Password); err != nil || holder.State != account.Retired {
		t.Errorf("Login returned state %v and %v, expected a retired account", holder.State, err)
	}
	f.Update(func(tx *store.Tx) error { return f.Accounts.Delete(tx, alice) })
	for _, password := range []string{mailboxtest.Password, "someone else's long password"} {
		if _, err := f.Accounts.Login(t.Context(), alice, password); !errors.Is(err, account.ErrRetired) {
			t.Errorf("Login to a deleted account returned %v, expected ErrRetired", err)
		}
	}
	err := f.Store.Update(t.Context(), func(tx *store.Tx) error { return f.Accounts.Create(tx, alice, mailboxtest.Password) })
	if !errors.Is(err, account.ErrExists) {
		t.Errorf("Create returned %v, expected ErrExists", err)
	}
}
