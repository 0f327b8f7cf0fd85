package server_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/server"
	"example.org/vostok/relay/relaytest"
)

func TestUnreadableMessageBlocksNoMailAndReturns(t *testing.T) {
	for _, outcome := range []string{"readable", "drained", "minimized", "abandoned"} {
		t.Run(outcome, func(t *testing.T) {
			t.Parallel()
			var unreadablePath atomic.Value
			fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && unreadablePath.Load() == operation.Path {
					return syscall.EIO
				}
				return nil
			}))
			relays := relaytest.Start(t, 2, relaytest.Options{ConfigureOptions: func(_ int, options *server.Options) { options.FS = fileSystem }})
			n := closingNetwork{relays, t, relays.CreateAccount(0), relays.CreateAccount(1)}
			unreadable := n.submitChat(n.sender)
			n.WaitUntilSettled()
			n.Stop(0)
			path, _, _ := findStoredMail(t, n.Config(0).Directory, unreadable)
			n.Restart(0) // The next start reads only later segments.
			later := n.submitChat(n.owner)
			n.WaitUntilSettled()
			unreadablePath.Store(path)
			for range 2 {
				if n.Restart(0); !n.containsMail(later) || len(n.FetchMail(n.owner)) != 1 {
					t.Fatal("the mailbox does not serve exactly the intact message")
				}
			}
			if census := n.getFullStatus().Census; census.UnfetchedMessages != 1 {
				t.Errorf("the census is %+v, expected 1 unfetched message", census)
			}
			isExpected := func(raw []byte) bool { return bytes.HasSuffix(raw, unreadable) }
			logins := []api.Credentials{n.owner}
			switch outcome {
			case "readable":
				unreadablePath.Store("")
			case "drained":
				logins = append(logins, n.CreateAccount(1))
				_, err := n.Server(0).SetForward(t.Context(), server.Forward{Address: n.owner.Address.String(), ForwardTo: []string{logins[1].Address.String()}})
				requireNoError(t, err)
				n.WaitUntilSettled()
				unreadablePath.Store("")
			case "minimized":
				n.announceShutdown(40 * day)
				n.switchToMinimalRelay()
			case "abandoned":
				_, err := n.Server(0).AcceptDamage(t.Context())
				requireNoError(t, err)
				isExpected = func(raw []byte) bool {
					_, isDamage := notice.ParseDamage(n.Domain(0), raw)
					return isDamage
				}
			}
			for _, login := range logins {
				n.WaitUntil("the message or its notice arrives", func() bool {
					n.Clock().Jump(time.Second)
					return slices.ContainsFunc(n.FetchMail(login), isExpected)
				})
			}
			if outcome == "abandoned" && !n.containsMail(later) {
				t.Error("the intact message was not fetched after AcceptDamage")
			}
		})
	}
}
