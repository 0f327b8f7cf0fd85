package relay_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// requireMinimizeRefusal expects that the original stays usable, and that target stays empty.
func (n closingNetwork) requireMinimizeRefusal(expected string) {
	n.t.Helper()
	n.Stop(0)
	target := n.t.TempDir()
	_, err := relay.Minimize(n.t.Context(), n.Config(0).Directory, target, relay.MinimizeOptions{})
	require.ErrorContains(n.t, err, expected)
	if entries, err := os.ReadDir(target); err != nil || len(entries) > 0 {
		n.t.Errorf("the target has %v, with the error %v", entries, err)
	}
	n.Restart(0)
}

func TestMinimizeDiscardsTheOutgoingQueueOnlyOnRequest(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	n.Stop(1)
	require.NoError(t, n.SubmitMail(n.owner, relaytest.NewMail(t, n.owner.Address), n.sender.Address))
	n.requireMinimizeRefusal("1 deliveries and 0 relay changes")
	summary, err := json.Marshal(n.minimizeAndSwitch(relay.MinimizeOptions{DiscardsQueue: true}))
	if require.NoError(t, err); !strings.Contains(string(summary), `"queued_deliveries":1`) {
		t.Errorf("the summary is %s, expected 1 queued delivery", summary)
	}
}

// A subscriber has removed the old address, so the copy on the minimal relay would never be fetched.
func TestMinimizeDropsNoQueuedForwardOfASubscriber(t *testing.T) {
	for name, isSubscriber := range map[string]bool{"subscriber": true, "other account": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, 2, relaytest.Options{})
			n := closingNetwork{relays, t, relays.CreateAccount(0), relays.CreateAccount(0)}
			if isSubscriber {
				subscribeAccount(t, relays, n.owner)
			}
			n.announceShutdown(40 * day)
			n.Stop(1)
			_, err := n.Server(0).SetForward(t.Context(), relay.Forward{Address: n.owner.Address.String(), ForwardTo: []string{"target@relay2.test"}})
			require.NoError(t, err)
			message := n.submitChat(n.sender)
			n.WaitUntil("the forward is queued", func() bool { return n.GetStatus(0).QueuedDeliveries > 0 })
			if isSubscriber {
				n.requireMinimizeRefusal("wait for other relays")
			} else if summary := n.switchToMinimalRelay(); summary.QueuedDeliveries != 1 || !n.containsMail(message) {
				t.Errorf("the summary is %+v, expected 1 queued forward whose message is kept", summary)
			}
		})
	}
}

func TestRemovedDeviceStaysUnlinkedOnTheMinimalRelay(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	require.NoError(t, n.API().PutDevice(t.Context(), n.owner, "the-phone", n.GetLastCursor(n.owner), "the-laptop"))
	require.NoError(t, n.API().DeleteDevice(t.Context(), n.owner, "the-laptop"))
	n.switchToMinimalRelay()
	require.NoError(t, n.API().PutDevice(t.Context(), n.owner, "the-phone", n.GetLastCursor(n.owner), "the-laptop"))
	if count := len(n.FetchMail(n.owner)); count != 0 {
		t.Errorf("%d messages wait for a removed device", count)
	}
}

// requireSealed expects the relay in directory to refuse to start.
func (n closingNetwork) requireSealed(directory string) {
	n.t.Helper()
	config, err := relay.LoadConfig(directory)
	require.NoError(n.t, err)
	relay, err := relay.Start(n.t.Context(), config, relay.Options{Network: n.Network.Network()})
	if err == nil {
		require.NoError(n.t, relay.Close())
	}
	require.ErrorContains(n.t, err, "`vostok relay minimize` has replaced the relay")
}

// A relay that does not start confirms no chat and no update, whatever its drains and its notice are.
func TestMinimizeSealsTheOriginalAndItsLaterBackups(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	_, err := n.API().PutDrain(t.Context(), n.owner, api.DrainRequest{Version: 1})
	require.NoError(t, err)
	message, original, restored := n.submitChat(n.sender), n.Config(0).Directory, t.TempDir()
	n.WaitUntilSettled()
	n.switchToMinimalRelay()
	n.Stop(0)
	n.requireSealed(original)

	var archive bytes.Buffer
	_, err = relay.Backup(t.Context(), original, &archive)
	require.NoError(t, err)
	_, err = relay.Restore(t.Context(), restored, &archive)
	require.NoError(t, err)
	n.requireSealed(restored)

	target := filepath.Join(t.TempDir(), "minimal")
	_, err = relay.Minimize(t.Context(), restored, target, relay.MinimizeOptions{})
	require.NoError(t, err)
	if n.Reconfigure(0, func(config *relay.Config) { config.Directory = target }); !n.containsMail(message) {
		t.Error("a second minimal relay lacks the unfetched message of the sealed one")
	}
}
