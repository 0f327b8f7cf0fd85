package engine

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/invitation"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

func TestInviteLinkLastsUntilAnyDeviceWithdrawsIt(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		// change returns the device that answers afterwards.
		change  func(*testDevice) *testDevice
		isValid bool
	}{
		"reset on a sibling": {func(d *testDevice) *testDevice {
			require.NoError(d.t, d.linkSibling().WithdrawInviteLink(""))
			return d
		}, false},
		"restore": {func(d *testDevice) *testDevice { return d.restoreBackup(false) }, true},
		"reset after the backup": {func(d *testDevice) *testDevice {
			backup := d.writeBackup()
			require.NoError(d.t, d.WithdrawInviteLink(""))
			return d.restoreFrom(backup, false)
		}, false},
		"made by schema version 3 without a locator": {func(d *testDevice) *testDevice {
			text, err := d.GetInviteLink("")
			link, parseErr := invitation.Parse(text)
			require.NoError(d.t, errors.Join(err, parseErr, d.Store.Update(d.t.Context(), func(tx *store.Tx) error {
				return tx.PutInvitation(store.Invitation{Token: link.Token, Scope: fmt.Sprint(d.DeviceID, record.Key{})})
			})))
			return d
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, 1, relaytest.Options{})
			alice, bob := createTestDevice(t, relays, 0), createTestDevice(t, relays, 0)
			link, err := alice.GetInviteLink("")
			require.NoError(t, err)
			alice = test.change(alice)
			_, err = bob.Join(t.Context(), link)
			require.NoError(t, err)
			exchangeMail(alice, bob)
			if _, err := bob.GetContact(alice.Fingerprint()); (err == nil) != test.isValid {
				t.Errorf("GetContact returned %v, expected isValid = %t", err, test.isValid)
			}
		})
	}
}

func TestInviteLinkOutlivesItsRelayUnlessItIsWithdrawn(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		move    func(*testDevice)
		isValid bool
	}{
		"move": {func(d *testDevice) { d.moveTo(1) }, true},
		"move on a sibling": {func(d *testDevice) {
			d.linkSibling().moveTo(1)
			syncDevices(d)
		}, true},
		"reset before the move": {func(d *testDevice) {
			require.NoError(d.t, d.WithdrawInviteLink(""))
			d.moveTo(1)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, 3, relaytest.Options{})
			alice, bob := createTestDevice(t, relays, 0), createTestDevice(t, relays, 2)
			text, err := alice.GetInviteLink("")
			link, parseErr := invitation.Parse(text)
			require.NoError(t, errors.Join(err, parseErr))
			test.move(alice)
			relays.Stop(0)
			if found, err := bob.Records.LookUpInviter(t.Context(), link.Locator); err != nil || (len(found) > 0) != test.isValid {
				t.Fatalf("LookUpInviter = %v, %v; expected addresses = %t", found, err, test.isValid)
			}
			if !test.isValid {
				return
			}
			_, err = bob.Join(t.Context(), text)
			require.NoError(t, err)
			relays.WaitUntil("both are contacts", func() bool {
				_, _ = alice.Sync(t.Context()), bob.Sync(t.Context()) // The old relay fails.
				_, aliceErr := alice.GetContact(bob.Fingerprint())
				_, bobErr := bob.GetContact(alice.Fingerprint())
				return aliceErr == nil && bobErr == nil
			})
		})
	}
}

func TestStatusListsAJoinUntilTheInviterAnswers(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice, bob := createTestDevice(t, relays, 0), createTestDevice(t, relays, 0)
	link, err := alice.GetInviteLink("")
	require.NoError(t, err)
	joined, err := bob.Join(t.Context(), link)
	require.NoError(t, err)
	if status, err := bob.GetStatus(t.Context()); err != nil || len(status.PendingJoins) != 1 || status.PendingJoins[0] != joined {
		t.Errorf("GetStatus has the joins %+v and the error %v, expected %+v", status.PendingJoins, err, joined)
	}
	exchangeMail(alice, bob)
	if status, err := bob.GetStatus(t.Context()); err != nil || len(status.PendingJoins) != 0 {
		t.Errorf("GetStatus has the joins %+v and the error %v, expected none", status.PendingJoins, err)
	}
}

func TestWithdrawalOfALinkFailsUntilARestoreCannotUndoIt(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, alice, _ := startChat(t, 2)
	withdrawn, err := alice.GetInviteLink("")
	require.NoError(t, err)
	backup := alice.writeBackup()
	relays.Stop(0)
	if err := alice.WithdrawInviteLink(""); !errors.Is(err, errUnpublishedWithdrawal) {
		t.Fatalf("WithdrawInviteLink without a relay returned %v, expected errUnpublishedWithdrawal", err)
	}
	if current, err := alice.GetInviteLink(""); err != nil || current == withdrawn {
		t.Errorf("GetInviteLink returned the withdrawn link, or the error %v", err)
	}
	relays.Restart(0)
	relays.WaitUntil("the relays have a withdrawal", func() bool { return alice.WithdrawInviteLink("") == nil })
	if current, err := alice.restoreFrom(backup, false).GetInviteLink(""); err != nil || current == withdrawn {
		t.Errorf("GetInviteLink of the restored device returned the withdrawn link, or the error %v", err)
	}
}
