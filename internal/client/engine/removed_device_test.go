package engine

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/devices"
)

func TestRemovedDeviceNeitherJoinsNorFetches(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling()
	_, removeErr := laptop.RemoveDevice(t.Context(), string(phone.DeviceID))
	link, err := bob.GetInviteLink("")
	require.NoError(t, errors.Join(removeErr, err))
	if _, err := phone.Join(t.Context(), link); !errors.Is(err, devices.ErrDeviceRemoved) {
		t.Errorf("Join returned %v, expected ErrDeviceRemoved", err)
	}
	bob.importDevice(laptop)
	bob.sendText(laptop, "1", types.MessageStateSubmitted)
	bob.relays.WaitUntilSettled()
	if err := phone.Sync(t.Context()); !errors.Is(err, devices.ErrDeviceRemoved) {
		t.Errorf("Sync returned %v, expected ErrDeviceRemoved", err)
	}
	phone.expectTexts()
}
