package admission

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"example.org/vostok/internal/clock"
)

// readySocket always has a connection in its backlog.
type readySocket struct{ net.Listener }

func (readySocket) Accept() (net.Conn, error) { return &net.TCPConn{}, nil }
func (readySocket) Close() error              { return nil }

// startCall returns the channel for the result of call, once it has returned or blocked.
func startCall(call func() error) chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	synctest.Wait()
	return result
}

func requireAdmitted(t *testing.T, gate *Gate, bodySize int) (release func()) {
	t.Helper()
	release, err := gate.AdmitUpload(t.Context(), bodySize)
	if err != nil {
		t.Fatal(err)
	}
	return release
}

func TestUploadWaitsForActiveOnesOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := New(nil, clock.System(), Limits{})
		release := requireAdmitted(t, gate, 2*maxActiveUploadBytes)
		startUpload := func(ctx context.Context) chan error {
			return startCall(func() error {
				release, err := gate.AdmitUpload(ctx, 1)
				if err == nil {
					release()
				}
				return err
			})
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancelled, waiting := startUpload(ctx), startUpload(t.Context())
		cancel()
		if err := <-cancelled; !errors.Is(err, context.Canceled) {
			t.Errorf("a cancelled upload returned %v", err)
		}
		if synctest.Wait(); len(waiting) > 0 {
			t.Error("an upload was admitted above maxActiveUploadBytes")
		}
		release()
		if err := <-waiting; err != nil || gate.uploads.pendingBytes.Load() != 0 {
			t.Errorf("error is %v and pendingBytes is %d after all uploads", err, gate.uploads.pendingBytes.Load())
		}
	})
}

func TestPendingUploadsPauseTheListenerUntilReleaseOrClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := New(nil, clock.System(), Limits{})
		socket := gate.PaceListener(readySocket{})
		for _, expected := range []error{nil, net.ErrClosed} {
			release := requireAdmitted(t, gate, maxPendingUploadBytes)
			accepted := startCall(func() error {
				_, err := socket.Accept()
				return err
			})
			if len(accepted) > 0 {
				t.Fatal("Accept returned above maxPendingUploadBytes")
			}
			if expected == nil {
				release()
			} else {
				socket.Close()
			}
			if err := <-accepted; !errors.Is(err, expected) {
				t.Errorf("Accept returned %v, expected %v", err, expected)
			}
		}
	})
}
