package client_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// linkSibling returns another device of the account of first.
func (f *moveFixture) linkSibling(first *recordingDevice) *recordingDevice {
	f.t.Helper()
	path := filepath.Join(f.t.TempDir(), "link")
	f.requireSuccess(first.ExportDevice(f.t.Context(), path))
	file, err := os.Open(path)
	f.requireSuccess(err)
	sibling := f.openDevice(func(directory string, options client.Options) (*client.Client, error) {
		return client.ImportDevice(f.t.Context(), directory, file, "sibling", options)
	})
	f.requireSuccess(file.Close())
	sibling.requireSync()
	return sibling
}

// startRunning calls Run until the test ends.
func (d *recordingDevice) startRunning() {
	ctx, stop := context.WithCancel(context.Background())
	finished := make(chan error, 1)
	go func() { finished <- d.Run(ctx) }()
	d.fixture.t.Cleanup(func() {
		stop()
		d.fixture.requireSuccess(<-finished)
	})
}

func (d *recordingDevice) hasAddresses(expected []client.Address) bool {
	addresses, err := d.ListAddresses()
	return err == nil && slices.Equal(addresses, expected)
}

func TestBudgetFourDevicesChangingAtOnceMakeOneSet(t *testing.T) {
	testutil.SkipIfShort(t)
	f := startMoveFixture(t, 6)
	devices := []*recordingDevice{f.createUser(0)}
	contact := f.createContactOf(devices[0], 5)
	for range 3 {
		devices = append(devices, f.linkSibling(devices[0]))
	}

	var changes sync.WaitGroup
	added := make([]client.Address, 3)
	for index := range added {
		changes.Go(func() {
			result, err := devices[index].AddAddress(t.Context(), f.Domain(1+index))
			if added[index] = result.Address; err != nil || result.State != client.ChangeStateQueued {
				t.Errorf("device %d: change returned %+v and error %v", index, result, err)
			}
		})
	}
	changes.Wait()
	f.releaseAll() // All devices are offline.

	for _, device := range devices {
		device.requireSync()
	}
	f.releaseAll()
	merged := devices[3].requireStatus()
	for _, expected := range added {
		if !slices.Contains(merged.Addresses, expected) {
			t.Errorf("the merged list %v lacks %s", merged.Addresses, expected)
		}
	}
	contact.requireList(devices[0], client.ChangeResult{Addresses: merged.Addresses, Version: merged.Version}, 1)
}

func TestRunningSiblingLearnsOfAMoveOffADeadRelay(t *testing.T) {
	f := startMoveFixture(t, 5)
	first := f.createUser(0)
	sibling := f.linkSibling(first)
	// A sibling that finds a change without an upload in its first pass takes over at once. To
	// exclude that case, the sibling reads the uploads only after the move has returned.
	hasMoved := make(chan struct{})
	sibling.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		if strings.HasPrefix(request.URL.Path, api.PathUploads) {
			<-hasMoved
			request = request.WithContext(t.Context())
		}
		return next.RoundTrip(request)
	})
	sibling.startRunning()
	f.Stop(0)
	result, err := first.Move(t.Context(), f.Domain(1), client.MoveOptions{})
	close(hasMoved)
	moved := f.requireQueued(result, err)
	f.WaitUntil("the sibling has the new address", func() bool { return sibling.hasAddresses(moved.Addresses) })
	f.WaitUntil("the sibling sees the queued announcement", func() bool { return sibling.requireStatus().State == client.ChangeStateQueued })
	if requests := sibling.takeRequests(); slices.ContainsFunc(requests, func(request string) bool { return strings.HasSuffix(request, "PUT uploads") }) {
		t.Errorf("the sibling uploaded the chunks too: %q", requests)
	}
}

func TestSiblingTakesOverFromALostDevice(t *testing.T) {
	f := startMoveFixture(t, 5)
	first := f.createUser(0)
	contact := f.createContactOf(first, 2)
	sibling := f.linkSibling(first)
	first.refusePath(api.PathUploads)
	moved, err := first.Move(t.Context(), f.Domain(1), client.MoveOptions{})
	if err != nil || moved.State != client.ChangeStateSaved {
		t.Fatalf("move returned %+v and error %v, expected the state saved", moved, err)
	}
	sibling.requireSync()
	f.releaseAll()
	contact.requireList(first, moved, 1)
}

func TestSiblingWithAWrongClockKeepsTheHold(t *testing.T) {
	f := startMoveFixture(t, 5)
	first := f.createUser(0)
	f.deviceClock = clock.System()
	sibling := f.linkSibling(first)
	f.deviceClock.Jump(365 * 24 * time.Hour)
	first.refusePath(api.PathUploads)
	_, err := first.Move(t.Context(), f.Domain(1), client.MoveOptions{})
	f.requireSuccess(err)
	sibling.requireSync()
	if remaining := sibling.requireStatus().ReleaseAt.Sub(f.deviceClock.Now()); remaining < 5*time.Minute || remaining > 12*time.Minute {
		t.Errorf("the release is in %v, expected about 12 minutes", remaining)
	}
}

func TestSiblingFindsTheAccountAfterItsOnlyRelayIsGone(t *testing.T) {
	f := startMoveFixture(t, 6)
	first := f.createUser(0)
	contact := f.createContactOf(first, 5)
	sleeping := f.linkSibling(first)
	f.requireQueued(first.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	f.releaseAll()
	f.Stop(0)
	f.Clock().Jump(60 * 24 * time.Hour)
	moved := f.requireQueued(first.Move(t.Context(), f.Domain(2), client.MoveOptions{Now: true}))
	f.WaitUntil("the update is served", func() bool { return first.requireStatus().State == client.ChangeStateServed })

	f.syncUntil("the device has the new address", []*recordingDevice{sleeping}, func() bool { return sleeping.hasAddresses(moved.Addresses) })
	sleeping.requireSync()
	f.Clock().Jump(time.Hour)
	contact.requireList(first, moved, 2)
	if status := sleeping.requireStatus(); status.State != client.ChangeStateServed {
		t.Errorf("status is %+v, expected the served change", status)
	}
}

func TestFailingChatFindsAContactWhoSentNoUpdate(t *testing.T) {
	f := startMoveFixture(t, 5)
	mover, writer := f.createUser(0), f.createUser(2)
	writer.importContact(mover)
	f.Stop(0)
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	_, err := writer.Send(t.Context(), mover.Fingerprint(), "are you there")
	f.requireSuccess(err)
	f.syncUntil("the message arrives at the new address", []*recordingDevice{writer, mover}, func() bool {
		messages, err := mover.ListMessages(client.MessageQuery{})
		return err == nil && len(messages) == 1
	})
}

// BenchmarkSiblingLearnsOfMove times a move from its start until a running
// sibling has the new address.
func BenchmarkSiblingLearnsOfMove(b *testing.B) {
	f := &moveFixture{Network: relaytest.Start(b, 6, relaytest.Options{}), t: b}
	first := f.createUser(0)
	sibling := f.linkSibling(first)
	sibling.startRunning()
	for index := 0; b.Loop(); index++ {
		moved := f.requireQueued(first.Move(b.Context(), f.Domain(1+index%2), client.MoveOptions{}))
		f.WaitUntil("the sibling has the new address", func() bool { return sibling.hasAddresses(moved.Addresses) })
	}
}
