package engine

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// The backup is older than the move, so the restored relay has an active address that nobody fetches.
func TestDeviceRetiresItsFormerAddressAgainAfterARestore(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const week = 7 * 24 * time.Hour
	for name, isForgotten := range map[string]bool{"watched": false, "forgotten": true} {
		t.Run(name, func(t *testing.T) {
			relays, alice, bob := startChat(t, 3)
			former, directory := bob.getFirstLogin().Address, relays.Config(1).Directory
			var archive bytes.Buffer
			_, err := relay.Backup(t.Context(), directory, &archive)
			require.NoError(t, err)
			bob.moveTo(2)
			relays.WaitUntil("the device has stopped fetching the former address", func() bool {
				relays.Clock().Jump(week)
				syncDevices(bob)
				mailboxes, err := profile.Read(bob.Profile, (*store.Tx).ListMailboxes)
				return err == nil && len(mailboxes) == 1
			})
			if isForgotten {
				require.NoError(t, bob.Drains.ForgetAddress(t.Context(), former.String()))
			}
			relays.Stop(1)
			require.NoError(t, os.RemoveAll(directory))
			_, err = relay.Restore(t.Context(), directory, &archive)
			require.NoError(t, err)
			relays.Restart(1)
			// Alice has not read the update.
			alice.sendText(bob, "after the restore", types.MessageStateSubmitted)
			relays.WaitUntilSettled()
			getState := func() relay.AccountInfo {
				info, err := relays.Server(1).ManageAccount(t.Context(), relay.AccountRequest{Address: former.String(), Action: relay.AccountShow})
				require.NoError(t, err)
				return info
			}
			for range 3 {
				relays.Clock().Jump(week + time.Hour)
				syncDevices(bob, bob)
			}
			if info := getState(); (info.State == "retired") == isForgotten || len(info.ForwardTo) > 0 {
				t.Fatalf("the account is %+v", info)
			}
			if !isForgotten {
				bob.waitForInbox("after the restore")
			}
		})
	}
}

func TestLaterOwnerOfAFormerDomainGetsNoList(t *testing.T) {
	relays, _, bob := startChat(t, 3)
	former := bob.getFirstLogin().Address
	relays.Stop(1)
	bob.moveTo(2)
	waitForDrain := func(description string, hasTimedOut bool) {
		relays.WaitUntil(description, func() bool {
			relays.Clock().Jump(6 * 24 * time.Hour)
			syncDevices(bob)
			a, err := bob.Records.ReadAccount()
			return err == nil && a.Progress.Drains[former].HasTimedOut() == hasTimedOut
		})
	}
	waitForDrain("the drain has timed out", true)
	relays.Clock().Jump(40 * 24 * time.Hour)
	relays.WaitUntil("the mailed order has expired", func() bool {
		relays.Clock().Jump(time.Hour)
		return relays.GetStatus(2).QueuedDeliveries == 0
	})
	restartWithOtherOwner(t, relays)
	waitForDrain("the new server has answered", false)
	syncDevices(bob, bob)
	if status := relays.GetStatus(1); status.Drains != 0 {
		t.Errorf("the later owner has %d drains, expected 0", status.Drains)
	}
	requireNoLogin(t, relays, former)
}

// requireNoLogin fails if relay 1, which creates an account at its first login, has got the password of former.
func requireNoLogin(t *testing.T, relays *relaytest.Network, former profile.Address) {
	t.Helper()
	if info, err := relays.Server(1).ManageAccount(t.Context(), relay.AccountRequest{Address: former.String(), Action: relay.AccountShow}); err == nil {
		t.Errorf("the later owner has the account %+v, expected no login", info)
	}
}

// restartWithOtherOwner gives the domain of the stopped relay 1 to a new server.
func restartWithOtherOwner(t *testing.T, relays *relaytest.Network) {
	t.Helper()
	replaceDKIMKey(t, relays)
	restartWithEmptyStore(t, relays, 1)
}

// restartWithEmptyStore keeps the keys of a stopped relay.
func restartWithEmptyStore(t *testing.T, relays *relaytest.Network, relayIndex int) {
	t.Helper()
	directory := relays.Config(relayIndex).Directory
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "store")), os.RemoveAll(filepath.Join(directory, relay.StoreMarkerName))))
	relays.Restart(relayIndex)
}

func TestDeviceThatMissedTheWholeDrainGivesALaterOwnerNoList(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, returning := range []string{"mover", "informed sibling", "uninformed sibling"} {
		for firstCall, call := range map[string]func(*testDevice){
			"sync": func(d *testDevice) { _ = d.Sync(d.t.Context()) }, // An uninformed sibling may fail at its former address.
			"status": func(d *testDevice) {
				_, err := d.GetStatus(d.t.Context())
				require.NoError(d.t, err)
			},
		} {
			t.Run(returning+"/"+firstCall, func(t *testing.T) {
				relays, _, bob := startChat(t, 3)
				former, sibling := bob.getFirstLogin().Address, bob.linkSibling()
				syncDevices(sibling, bob)
				bob.moveTo(2)
				device := sibling
				switch returning {
				case "mover":
					device = bob
				case "informed sibling":
					syncDevices(sibling, sibling)
				}
				relays.WaitUntilSettled()
				relays.Stop(1)
				relays.Clock().Jump(40 * 24 * time.Hour)
				restartWithOtherOwner(t, relays)
				call(device)
				for range 3 {
					_ = device.Sync(t.Context()) // The assertion on the addresses covers a lasting failure.
					relays.Clock().Jump(time.Hour)
				}
				status, err := device.GetStatus(t.Context())
				require.NoError(t, err)
				if drainCount := relays.GetStatus(1).Drains; drainCount != 0 || len(status.Drains) != 0 || status.Addresses[0].Domain() != relays.Domain(2) {
					t.Errorf("the later owner has %d drains, expected 0; the device has the addresses %v and the drains %+v", drainCount, status.Addresses, status.Drains)
				}
				if returning != "uninformed sibling" { // For that one it is the current relay.
					requireNoLogin(t, relays, former)
				}
			})
		}
	}
}

// In the first case the device cannot tell a later owner from its current relay that was set up anew.
func TestKnownIssueLaterOwnerGetsThePasswordWithoutAProof(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testing.T, *relaytest.Network) (returning *testDevice, former profile.Address){
		"no relay tells a sibling of the move": func(t *testing.T, relays *relaytest.Network) (*testDevice, profile.Address) {
			mover := createTestDevice(t, relays, 1)
			former, sibling := mover.getFirstLogin().Address, mover.linkSibling()
			syncDevices(sibling, mover)
			mover.moveTo(0)
			relays.Stop(0)
			return sibling, former
		},
		"the relay had no identity key": func(t *testing.T, relays *relaytest.Network) (*testDevice, profile.Address) {
			mover := createTestDevice(t, relays, 1)
			require.NoError(t, mover.Records.UpdateAccount(t.Context(), func(_ *store.Tx, a *announce.Account, _ time.Time) error {
				a.State.RelayPins = nil
				return nil
			}))
			former := mover.getFirstLogin().Address
			mover.moveTo(0)
			return mover, former
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, 2, relaytest.Options{})
			device, former := prepare(t, relays)
			relays.Stop(1)
			relays.Clock().Jump(10 * 24 * time.Hour)
			restartWithOtherOwner(t, relays)
			for range 3 {
				_ = device.Sync(t.Context()) // It fails at a stopped relay.
				relays.Clock().Jump(time.Hour)
			}
			_, err := relays.Server(1).ManageAccount(t.Context(), relay.AccountRequest{Address: former.String(), Action: relay.AccountShow})
			knownissue.ExpectFailure(t, err != nil, "the later owner has the account %s, expected no login", former)
		})
	}
}

func TestFirstSyncAfterTheWholeDrainStartsItOnARelayThatHasReturned(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	relays.Stop(1)
	bob.moveTo(2)
	relays.Clock().Jump(40 * 24 * time.Hour)
	relays.WaitUntil("the mailed order has expired", func() bool {
		relays.Clock().Jump(time.Hour) // Longer steps could add up to the lifetime of an idle account.
		return relays.GetStatus(2).QueuedDeliveries == 0
	})
	relays.Restart(1)
	alice.sendText(bob, "to the former address", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	bob.syncAndExpectInbox("to the former address")
	if drainCount := relays.GetStatus(1).Drains; drainCount != 1 {
		t.Errorf("the former relay has %d drains, expected 1", drainCount)
	}
}
