package engine

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// replaceDKIMKey gives the stopped relay 1 a key of its own.
func replaceDKIMKey(t *testing.T, relays *relaytest.Network) {
	t.Helper()
	keyPEM, err := relay.GenerateDKIMKey()
	require.NoError(t, err)
	config := relays.Config(1)
	require.NoError(t, os.WriteFile(filepath.Join(config.Directory, config.DKIM.KeyFile), keyPEM, 0o600))
}

// createWithChosenPassword returns a device on relay 1, for whose address the relay has no order key.
func createWithChosenPassword(t *testing.T, relays *relaytest.Network) *testDevice {
	device := &testDevice{t: t, relays: relays, directory: t.TempDir()}
	return device.adoptClient(Create(t.Context(), device.directory, "dclogin:chosenname@"+relays.Domain(1)+"?v=1&p=chosen-password", device.buildOptions()))
}

func TestLaterOwnerGetsNoPasswordOfAPinnedRelay(t *testing.T) {
	t.Parallel()
	createMover := func(t *testing.T, relays *relaytest.Network) *testDevice { return createTestDevice(t, relays, 1) }
	for name, test := range map[string]struct {
		create           func(*testing.T, *relaytest.Network) *testDevice
		absence          time.Duration
		returnsOnSibling bool
	}{
		"during the drain":                     {createMover, 48 * time.Hour, false},
		"chosen password during the drain":     {createWithChosenPassword, 48 * time.Hour, false},
		"chosen password after the drain":      {createWithChosenPassword, 40 * 24 * time.Hour, false},
		"no relay tells a sibling of the move": {createMover, 40 * 24 * time.Hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, 2, relaytest.Options{})
			mover := test.create(t, relays)
			former, returning := mover.getFirstLogin().Address, mover
			if test.returnsOnSibling {
				returning = mover.linkSibling()
				syncDevices(returning, mover)
			}
			if mover.moveTo(0); test.returnsOnSibling {
				relays.Stop(0)
			}
			relays.Stop(1)
			relays.Clock().Jump(test.absence)
			restartWithOtherOwner(t, relays)
			for range 3 {
				_ = returning.Sync(t.Context()) // It fails at the former address.
				_, err := returning.GetStatus(t.Context())
				require.NoError(t, err)
				relays.Clock().Jump(time.Hour)
			}
			requireNoLogin(t, relays, former)
		})
	}
}

func TestFormerRelayKeepsItsIdentity(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*testing.T, *relaytest.Network){
		"new DKIM key": func(t *testing.T, relays *relaytest.Network) {
			replaceDKIMKey(t, relays)
			relays.Restart(1)
		},
		"empty store": func(t *testing.T, relays *relaytest.Network) { restartWithEmptyStore(t, relays, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, 2, relaytest.Options{})
			mover := createWithChosenPassword(t, relays)
			relays.Stop(1)
			mover.moveTo(0)
			restart(t, relays)
			relays.Clock().Jump(slowRelayInterval) // Until then, failingRelayTimeout limits the proof and the Argon2 login in real time.
			syncDevices(mover)
			require.EqualValues(t, 1, relays.GetStatus(1).Drains)
		})
	}
}

func TestRelayThatReturnsAfter30DaysDrainsAChosenPassword(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	mover := createWithChosenPassword(t, relays)
	former := mover.getFirstLogin().Address
	relays.Stop(1)
	mover.moveTo(0)
	relays.WaitUntil("the drain has timed out", func() bool {
		relays.Clock().Jump(6 * 24 * time.Hour)
		syncDevices(mover)
		a, err := mover.Records.ReadAccount()
		return err == nil && a.Progress.Drains[former].HasTimedOut()
	})
	relays.Restart(1)
	relays.Clock().Jump(2 * time.Hour)
	syncDevices(mover)
	status, err := mover.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, []types.DrainStatus{{Address: former, EndsAt: status.Drains[0].EndsAt, Forwarding: true}}, status.Drains)
}

func TestHiddenMoveKeepsTheProofOfAnEarlierRelayWithoutAPin(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 4, relaytest.Options{})
	mover := createTestDevice(t, relays, 1)
	former, sibling := mover.getFirstLogin().Address, mover.linkSibling()
	syncDevices(sibling, mover)
	for _, device := range []*testDevice{mover, sibling} {
		require.NoError(t, device.Store.Update(t.Context(), func(tx *store.Tx) error {
			stored, err := records.LoadAccount(tx)
			require.NoError(t, err)
			stored.State.RelayPins[former.Domain()] = account.RelayPin{SignUpTime: math.MaxInt64} // It supersedes the pin in the record.
			return device.Records.SaveAccount(tx, stored)
		}))
	}
	mover.moveTo(0)
	relays.Stop(1)
	relays.Clock().Jump(40 * 24 * time.Hour)
	restartWithOtherOwner(t, relays)
	syncDevices(mover)
	_, err := mover.Move(t.Context(), relays.Domain(2), types.MoveOptions{NoForward: true})
	require.NoError(t, err)
	for range 2 {
		_ = sibling.Sync(t.Context()) // It may fail at the former address.
	}
	requireNoLogin(t, relays, former)
}

func TestReturningDeviceLogsInAtItsReinstalledRelayInALaterProcess(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 4, relaytest.Options{})
	device := createTestDevice(t, relays, 1)
	syncDevices(device.linkSibling(), device)
	relays.Stop(1)
	relays.Clock().Jump(31 * 24 * time.Hour)
	_ = device.Sync(t.Context()) // It fails at the current relay.
	require.NoError(t, device.Close())
	device.adoptClient(Open(device.directory, device.buildOptions()))
	restartWithOtherOwner(t, relays)
	require.NoError(t, device.VerifyLogin(t.Context(), device.getFirstLogin()))
}

func TestRelayThatWasReinstalledBeforeTheMoveDrainsAChosenPassword(t *testing.T) {
	t.Parallel()
	for name, isReinstalledFirst := range map[string]bool{"before the move": true, "after a move that the sibling has missed": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, 4, relaytest.Options{})
			mover := createWithChosenPassword(t, relays)
			former, sibling := mover.getFirstLogin(), mover.linkSibling()
			syncDevices(sibling, mover)
			if !isReinstalledFirst {
				mover.moveTo(0)
			}
			relays.Stop(1)
			relays.Clock().Jump(time.Hour)
			restartWithOtherOwner(t, relays)
			require.NoError(t, errors.Join(sibling.readRelayInfo(t.Context(), former.Address)))
			relays.Clock().Jump(time.Hour)
			if isReinstalledFirst {
				sibling.moveTo(0)
				require.NoError(t, sibling.VerifyLogin(t.Context(), former))
				return
			}
			require.NoError(t, sibling.Records.ReadRecordRelays(t.Context()))
			require.ErrorIs(t, sibling.VerifyLogin(t.Context(), former), move.ErrOtherServer)
		})
	}
}
