package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
)

func TestDrainStartsWithoutDeviceWhenOldRelayReturns(t *testing.T) {
	for _, noForward := range []bool{false, true} {
		t.Run(fmt.Sprint("NoForward=", noForward), func(t *testing.T) {
			f := startMoveFixture(t, 2)
			mover, oldLogin := f.seedUser(nil)
			f.Stop(0)
			result := f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{NoForward: noForward}))
			mover.requireSync() // The second failure must not repeat the order.
			f.Restart(0)
			f.Clock().Jump(time.Hour)
			f.WaitUntilSettled()

			if noForward {
				if messageCount := len(f.FetchMail(oldLogin)); messageCount != 0 {
					t.Errorf("the old relay got %d messages, expected none", messageCount)
				}
				return
			}
			var status api.DrainStatus
			f.WaitUntil("the drain has started", func() bool {
				status, _ = f.API().GetDrain(t.Context(), oldLogin)
				return status.EndsIn > 0
			})
			f.WaitUntilSettled()
			if messageCount := len(f.FetchMail(oldLogin)); messageCount != 1 || !slices.Equal(status.ForwardTo, result.Addresses) {
				t.Errorf("the old mailbox has %d messages and forwards to %v, expected 1 and %v", messageCount, status.ForwardTo, result.Addresses)
			}
			mover.requireSync()
			if messages, err := mover.ListMessages(client.MessageQuery{}); err != nil || len(messages) != 0 {
				t.Errorf("the device stored %+v with error %v, expected no message", messages, err)
			}
		})
	}
}

func TestDrainOrderTellsSiblingThatHasNoAccountRecord(t *testing.T) {
	f := startMoveFixture(t, 2)
	mover, oldLogin := f.seedUser(nil)
	sibling := f.linkSibling(mover)
	f.Stop(0)
	result := f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	f.Restart(0)
	f.Clock().Jump(time.Hour)
	f.WaitUntil("the order has arrived", func() bool { return len(f.FetchMail(oldLogin)) > 0 })

	sibling.refusePath(api.PathPrefix + "/record")
	sibling.requireSync()
	if addresses := sibling.requireStatus().Addresses; !slices.Equal(addresses, result.Addresses) {
		t.Errorf("the sibling has the addresses %v, expected %v", addresses, result.Addresses)
	}
}

// submissionFilter fails a TLS handshake that asks for submission on the HTTPS port.
type submissionFilter struct {
	net.Conn
	isDown *atomic.Bool
}

func (f submissionFilter) Write(data []byte) (int, error) {
	if f.isDown.Load() && strings.Contains(string(data), "\x00\x05\x04"+network.ProtocolSMTP) {
		return 0, errors.New("submission is down")
	}
	return f.Conn.Write(data)
}

func TestMoveIsNotQueuedUntilItsDrainStartsWithoutTheDevice(t *testing.T) {
	f := startMoveFixture(t, 2)
	var isSubmissionDown atomic.Bool
	relays := f.Network.Network().WithDialer(func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
		if isSubmissionDown.Load() && hostPort == f.Addr(1, network.Submission).String() {
			return nil, errors.New("submission is down")
		}
		return new(net.Dialer).DialContext(ctx, protocol, hostPort)
	}).WithConnectionWrapper(func(socket net.Conn) net.Conn { return submissionFilter{socket, &isSubmissionDown} })
	mover := f.openDevice(func(directory string, options client.Options) (*client.Client, error) {
		options.Network = relays
		return client.Create(t.Context(), directory, f.Domain(0), options)
	})
	f.createContactOf(mover, 1)
	f.Stop(0)
	isSubmissionDown.Store(true)
	mover.refusePath(api.PathMessages)
	result, err := mover.Move(t.Context(), f.Domain(1), client.MoveOptions{})
	f.requireSuccess(err)
	status, err := mover.GetStatus(t.Context())
	f.requireSuccess(err)
	if result.State != client.ChangeStateSaved || !strings.Contains(result.Problem, "forward") || status.State != client.ChangeStateSaved {
		t.Errorf("the result is %+v and the state %q, expected a saved change with a drain that has not started", result, status.State)
	}
	isSubmissionDown.Store(false)
	f.requireSuccess(mover.Sync(t.Context()))
	if status, err = mover.GetStatus(t.Context()); err != nil || status.State != client.ChangeStateQueued {
		t.Errorf("after the order, the state is %q and the error %v, expected queued", status.State, err)
	}
}
