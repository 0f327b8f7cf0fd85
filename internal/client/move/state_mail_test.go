package move_test

import (
	"errors"
	"testing"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/engine"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/relay/relaytest"
)

func TestStateMailWithOutdatedDevicesKeepsTheRequest(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	device, err := engine.Create(t.Context(), t.TempDir(), relays.Domain(0), types.Options{Network: relays.Network()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = device.Close() })
	outdated, outdatedErr := device.Records.ReadAccount()
	updateErr := device.Records.UpdateAccount(t.Context(), func(tx *store.Tx, stored *announce.Account, _ time.Time) error {
		stored.State.PutDevice(account.Device{ID: profile.GenerateDeviceID()})
		return move.RequestStateMail(tx)
	})
	current, err := device.Records.ReadAccount()
	if err := errors.Join(outdatedErr, updateErr, err); err != nil {
		t.Fatal(err)
	}
	for _, mailed := range []*announce.Account{outdated, current} {
		mailErr := move.MailAccountState(device.Moves, t.Context(), mailed)
		isRequested, err := profile.Read(device.Profile, func(tx *store.Tx) (bool, error) { return profile.LoadJSONState[bool](tx, move.StateMailRequestName) })
		if err := errors.Join(mailErr, err); err != nil || isRequested != (mailed == outdated) {
			t.Errorf("after a mail with %d devices, the request is %t, expected %t; error %v", len(mailed.State.Devices), isRequested, mailed == outdated, err)
		}
	}
}
