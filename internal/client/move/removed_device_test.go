package move_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/simtest"
	"example.org/vostok/relay"
)

func TestRemovedDevicePublishesNoSavedChange(t *testing.T) {
	for _, command := range []string{"sync alice.1 stay=0s", "online alice.1 for=5m"} {
		t.Run(command, func(t *testing.T) {
			runScriptWithoutVerdict(t, twoDevices, func(w *simtest.World) {
				runSteps(t, w, "add alice.0 new stay=0s")
				time.Sleep(30 * time.Minute)
				runSteps(t, w, "sync alice.1 stay=0s", "partition alice.1 for=10m", "remove alice.1 new stay=0s")
				err := w.UseClient("alice.0", func(ctx context.Context, profile *client.Client) error {
					devices, err := profile.ListDevices()
					for _, device := range devices {
						if !device.Current {
							_, removeErr := profile.RemoveDevice(ctx, string(device.ID))
							err = errors.Join(err, removeErr)
						}
					}
					return err
				})
				if err != nil {
					t.Error(err)
				}
				time.Sleep(15 * time.Minute)
				_ = w.Do(command) // It fails, because the device is removed.
				time.Sleep(20 * time.Minute)
				runSteps(t, w, "sync alice.0", "sync bob")
				addresses := getStatus(t, w, "alice.0").Addresses
				info, err := w.GetServer("new").ManageAccount(context.WithoutCancel(t.Context()), relay.AccountRequest{Address: addresses[0].String(), Action: relay.AccountShow})
				if err != nil || len(addresses) != 2 || info.State != "active" {
					t.Errorf("alice.0 has the addresses %v and the account %+v with error %v, expected two active ones", addresses, info, err)
				}
				requireContactDomain(t, w, "bob", "new")
			})
		})
	}
}
