package client_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/internal/network"
)

func TestSendAndMoveOpenOneConnectionToTheOldRelay(t *testing.T) {
	f := startMoveFixture(t, 6)
	var mutex sync.Mutex
	var dialed []network.Service
	relays := f.Network.Network().WithDialer(func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
		for _, service := range []network.Service{network.HTTPS, network.IMAP, network.Submission} {
			if mutex.Lock(); hostPort == f.Addr(0, service).String() {
				dialed = append(dialed, service)
			}
			mutex.Unlock()
		}
		return new(net.Dialer).DialContext(ctx, protocol, hostPort)
	})
	directory := t.TempDir()
	user, err := client.Create(t.Context(), directory, f.Domain(0), client.Options{Network: relays})
	f.requireSuccess(err)
	contact := f.createContactOf(&recordingDevice{Client: user, fixture: f}, 2)
	importSibling(f, user, "laptop")
	f.requireSuccess(user.Close())

	checkCommand := func(name string, run func(*client.Client) error) {
		mutex.Lock()
		dialed = nil
		mutex.Unlock()
		device, err := client.Open(directory, client.Options{Network: relays})
		f.requireSuccess(err)
		f.requireSuccess(run(device))
		f.requireSuccess(device.Close())
		if !slices.Equal(dialed, []network.Service{network.IMAP}) {
			t.Errorf("%s has connected to %v, expected only IMAP", name, dialed)
		}
	}
	checkCommand("send", func(device *client.Client) error {
		_, err := device.Send(t.Context(), contact.Fingerprint(), "text")
		return err
	})
	checkCommand("move", func(device *client.Client) error {
		f.requireQueued(device.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
		return nil
	})
}
