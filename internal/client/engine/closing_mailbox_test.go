package engine

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/relay"
)

func TestFailuresAfterTheLoginGiveUpNoClosingMailbox(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	alice.sendText(bob, "last", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	login := bob.getFirstLogin()
	closing := store.Mailbox{Address: login.Address, Password: login.Password, Draining: true, Closing: true}
	require.NoError(t, bob.Store.Update(t.Context(), func(tx *store.Tx) error { return tx.PublishAccount([]byte{0}, nil) }))
	openAndDisconnect := func(ctx context.Context, mailbox store.Mailbox) (*mailboxReader, error) {
		reader, err := bob.openMailbox(ctx, mailbox)
		require.NoError(t, err)
		reader.Close()
		return reader, nil
	}
	for range 50 {
		if err := bob.syncMailbox(t.Context(), closing, openAndDisconnect); err == nil {
			t.Fatal("a closed connection was fetched")
		}
	}
	if mailboxes, err := profile.Read(bob.Profile, (*store.Tx).ListMailboxes); err != nil || len(mailboxes) != 1 {
		t.Errorf("ListMailboxes = %v, %v, expected the closing mailbox", mailboxes, err)
	}
}

func TestAddressThatWasSuspendedFor30DaysIsFetched(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	former := bob.getFirstLogin().Address
	applyAction := func(action relay.AccountAction) {
		_, err := relays.Server(1).ManageAccount(t.Context(), relay.AccountRequest{Address: former.String(), Action: action})
		require.NoError(t, err)
	}
	applyAction(relay.AccountSuspend)
	alice.sendText(bob, "during the suspension", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	bob.moveTo(2)
	for range 8 {
		relays.Clock().Jump(6 * 24 * time.Hour)
		syncDevices(bob)
	}
	applyAction(relay.AccountResume)
	bob.syncAndExpectInbox("during the suspension")
}

func TestClosingMailboxOnADeadRelayIsTriedWithBackoffUntilItReturns(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	alice.sendText(bob, "last", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	relays.Stop(1)
	login := bob.getFirstLogin()
	closing := store.Mailbox{Address: login.Address, Password: login.Password, Draining: true, Closing: true}
	require.NoError(t, bob.Store.Update(t.Context(), func(tx *store.Tx) error { return tx.PublishAccount([]byte{0}, nil) }))
	for range 60 {
		relays.Clock().Jump(25 * time.Hour)
		if err := bob.syncMailbox(t.Context(), closing, bob.openMailbox); err == nil {
			t.Fatal("a stopped relay was fetched, or was not tried after a day")
		}
	}
	require.NoError(t, bob.syncMailbox(t.Context(), closing, func(context.Context, store.Mailbox) (*mailboxReader, error) {
		return nil, errors.New("the device has connected during its backoff")
	}))
	relays.Restart(1)
	relays.Clock().Jump(25 * time.Hour)
	require.NoError(t, bob.syncMailbox(t.Context(), closing, bob.openMailbox))
	bob.waitForInbox("last")
	if mailboxes, err := profile.Read(bob.Profile, (*store.Tx).ListMailboxes); err != nil || len(mailboxes) != 0 {
		t.Errorf("ListMailboxes = %v, %v, expected none", mailboxes, err)
	}
}

func TestRefusedLoginGivesUpNoClosingMailbox(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	alice.sendText(bob, "last", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	login := bob.getFirstLogin()
	closing := store.Mailbox{Address: login.Address, Password: login.Password, Draining: true, Closing: true}
	require.NoError(t, bob.Store.Update(t.Context(), func(tx *store.Tx) error { return tx.PublishAccount([]byte{0}, nil) }))
	require.ErrorIs(t, bob.syncMailbox(t.Context(), closing, func(context.Context, store.Mailbox) (*mailboxReader, error) {
		return nil, fetch.ErrLoginRefused
	}), fetch.ErrLoginRefused)
	mailboxes, err := profile.Read(bob.Profile, (*store.Tx).ListMailboxes)
	require.NoError(t, err)
	require.Len(t, mailboxes, 1)
}
