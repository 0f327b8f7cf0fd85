package client_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.org/vostok/client"
)

func importSibling(f *moveFixture, original *client.Client, name string) *client.Client {
	path := filepath.Join(f.t.TempDir(), "link")
	f.requireSuccess(original.ExportDevice(f.t.Context(), path))
	link, err := os.ReadFile(path)
	f.requireSuccess(err)
	sibling, err := client.ImportDevice(f.t.Context(), f.t.TempDir(), bytes.NewReader(link), name, client.Options{Network: f.Network.Network()})
	f.requireSuccess(err)
	f.t.Cleanup(func() { f.requireSuccess(sibling.Close()) })
	f.requireSuccess(original.Sync(f.t.Context()))
	return sibling
}

func TestRemovedDeviceNeitherSendsNorMovesNorRemoves(t *testing.T) {
	for name, act := range map[string]func(f *moveFixture, removed *client.Client, contact client.Fingerprint) error{
		"send": func(_ *moveFixture, removed *client.Client, contact client.Fingerprint) error {
			_, err := removed.Send(t.Context(), contact, "text")
			return err
		},
		"move": func(f *moveFixture, removed *client.Client, _ client.Fingerprint) error {
			_, err := removed.Move(t.Context(), f.Domain(1), client.MoveOptions{})
			return err
		},
		"remove": func(_ *moveFixture, removed *client.Client, _ client.Fingerprint) error {
			_, err := removed.RemoveDevice(t.Context(), "tablet")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startMoveFixture(t, 2)
			phone := f.createUser(0)
			contact := f.createContactOf(phone, 1)
			importSibling(f, phone.Client, "tablet")
			laptop := importSibling(f, phone.Client, "laptop")
			_, err := phone.RemoveDevice(t.Context(), "laptop")
			f.requireSuccess(err)
			if err := act(f, laptop, contact.Fingerprint()); !errors.Is(err, client.ErrDeviceRemoved) {
				t.Errorf("the removed device gets %v, expected ErrDeviceRemoved", err)
			}
		})
	}
}

func TestDevicesThatRemoveEachOtherOfflineLeaveOneWorking(t *testing.T) {
	f := startMoveFixture(t, 1)
	phone := f.createUser(0)
	laptop := importSibling(f, phone.Client, "laptop")
	devices, err := phone.ListDevices()
	f.requireSuccess(err)
	f.Stop(0)
	for _, device := range devices {
		remover := phone.Client
		if device.Current {
			remover = laptop
		}
		_, err := remover.RemoveDevice(t.Context(), string(device.ID))
		f.requireSuccess(err)
	}
	f.Restart(0)
	phone.requireSync()
	f.requireSuccess(laptop.Sync(t.Context()))
	if err := phone.Sync(t.Context()); !errors.Is(err, client.ErrDeviceRemoved) {
		t.Errorf("the other device syncs with %v, expected ErrDeviceRemoved", err)
	}
	f.requireSuccess(laptop.Sync(t.Context()))
}
