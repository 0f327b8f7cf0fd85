package relay_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// startRelaysWithReadFault starts two relays, whose reads of the returned file or directory fail with EIO.
func startRelaysWithReadFault(t *testing.T) (*relaytest.Network, *atomic.Value) {
	var unreadablePath atomic.Value
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && (unreadablePath.Load() == operation.Path || unreadablePath.Load() == filepath.Dir(operation.Path)) {
			return syscall.EIO
		}
		return nil
	}))
	relays := relaytest.Start(t, 2, relaytest.Options{ConfigureOptions: func(_ int, options *relay.Options) { options.FS = fileSystem }})
	return relays, &unreadablePath
}

func TestUnreadableMessageBlocksNoMailAndReturns(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, outcome := range []string{"readable", "drained", "minimized", "abandoned"} {
		t.Run(outcome, func(t *testing.T) {
			t.Parallel()
			relays, unreadablePath := startRelaysWithReadFault(t)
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
				_, err := n.Server(0).SetForward(t.Context(), relay.Forward{Address: n.owner.Address.String(), ForwardTo: []string{logins[1].Address.String()}})
				require.NoError(t, err)
				n.WaitUntilSettled()
				unreadablePath.Store("")
			case "minimized":
				n.announceShutdown(40 * day)
				n.switchToMinimalRelay()
			case "abandoned":
				_, err := n.Server(0).AcceptDamage(t.Context())
				require.NoError(t, err)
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

func TestLastFetchWaitsForAQuarantinedMessage(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	relays, unreadablePath := startRelaysWithReadFault(t)
	createDevice := func() *client.Client {
		device, err := client.Create(t.Context(), t.TempDir(), relays.Domain(0), client.Options{Network: relays.Network()})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, device.Close()) })
		return device
	}
	mover, sender, appLogin := createDevice(), createDevice(), relays.CreateAccount(0)
	card, err := mover.ExportContact()
	require.NoError(t, err)
	_, err = sender.ImportContacts(bytes.NewReader(card))
	require.NoError(t, err)
	_, err = mover.Move(t.Context(), relays.Domain(1), client.MoveOptions{NoForward: true})
	require.NoError(t, err)
	_, err = relays.API().PutDrain(t.Context(), appLogin, api.DrainRequest{Version: 1})
	require.NoError(t, err)
	_, err = sender.Send(t.Context(), mover.Fingerprint(), "during the drain")
	require.NoError(t, err)
	mail := relaytest.NewMail(t, appLogin.Address)
	require.NoError(t, relays.SubmitMail(appLogin, mail, appLogin.Address))
	relays.WaitUntilSettled()
	relays.Clock().Jump(32 * day)
	relays.WaitUntil("both addresses are retired", func() bool { return relays.GetStatus(0).RetiredAddresses == 2 })
	relays.Restart(0)
	unreadablePath.Store(filepath.Join(relays.Config(0).Directory, "store", "segments"))

	if _, err := relaytest.FetchMail(t.Context(), relays.Network(), appLogin); err == nil {
		t.Error("the FETCH that quarantined mail of a retired address succeeded")
	}
	syncAndCountMessages := func() int {
		require.NoError(t, mover.Sync(t.Context()))
		messages, err := mover.ListMessages(client.MessageQuery{})
		require.NoError(t, err)
		return len(messages)
	}
	for range 4 {
		if count := syncAndCountMessages(); count != 0 {
			t.Fatalf("the device has %d messages despite the read error, expected 0", count)
		}
	}
	unreadablePath.Store("")
	relays.WaitUntil("the device has the message", func() bool {
		relays.Clock().Jump(time.Minute)
		return syncAndCountMessages() == 1
	})
}
