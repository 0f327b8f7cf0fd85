package relay_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// deliverUpdate returns the update as the owner fetches it.
func (n closingNetwork) deliverUpdate(version uint32) []byte {
	upload := relaytest.NewAnnouncer(n.t, n.sender.Address).BuildUpload(version, 0, n.owner.Address)
	_, err := n.API().PutUpload(n.t.Context(), n.sender, upload)
	require.NoError(n.t, err)
	n.WaitUntilSettled()
	messages := n.FetchMail(n.owner)
	return messages[len(messages)-1]
}

func TestMinimalRelayKeepsUnfetchedUpdates(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, hasDevice := range map[string]bool{"with a linked device": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			n := startClosingNetwork(t, 40*day)
			earlier := n.deliverUpdate(certtest.InitialVersion + 1)
			if hasDevice {
				require.NoError(t, n.API().PutDevice(t.Context(), n.owner, "the-phone", n.GetLastCursor(n.owner)))
			}
			later := n.deliverUpdate(certtest.InitialVersion + 2)
			if !bytes.Contains(later, []byte("keyupdate@")) || slices.Equal(earlier, later) {
				t.Fatalf("the last message is %q, expected the second update", later)
			}
			summary := n.switchToMinimalRelay()
			if !n.containsMail(later) || n.containsMail(earlier) == hasDevice || summary.DamagedMessages != 0 {
				t.Errorf("the summary is %+v, expected the minimal relay to have exactly the unacknowledged updates", summary)
			}
		})
	}
}

// The relay has no witness, which would skip UIDs too, and possibly while the test runs.
func TestUnsealedOriginalReusesNoUIDOfItsMinimalRelay(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	n := closingNetwork{Network: relays, t: t, owner: relays.CreateAccount(0), sender: relays.CreateAccount(0)}
	n.announceShutdown(40 * day)
	original := n.Config(0)
	n.switchToMinimalRelay()
	before := n.GetLastCursor(n.owner)
	require.NoError(t, os.Remove(filepath.Join(original.Directory, "minimized")))
	n.Reconfigure(0, func(config *relay.Config) { *config = original })
	n.submitChat(n.sender)
	n.WaitUntilSettled()
	after := n.GetLastCursor(n.owner)
	if after.UIDValidity != before.UIDValidity || after.UID <= before.UID {
		t.Errorf("the cursor went from %+v to %+v, expected only a greater UID", before, after)
	}
	if n.Restart(0); n.GetLastCursor(n.owner) != after {
		t.Errorf("a restart has changed the cursor %+v", after)
	}
}

func TestMinimalRelayConfirmsFetchedAndUnfetchedMail(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	fetched := newTestDelivery(t, n.Network, n.sender, n.owner.Address).submit()
	fetched.waitForAnswer("stored")
	require.NoError(t, n.API().PutDevice(t.Context(), n.owner, "the-phone", api.DeviceCursor{}))
	require.NoError(t, n.API().PutDevice(t.Context(), n.owner, "the-phone", n.GetLastCursor(n.owner)))
	unfetched := newTestDelivery(t, n.Network, n.sender, n.owner.Address).submit()
	unfetched.waitForAnswer("stored")
	n.switchToMinimalRelay()
	answers, err := n.Server(0).FindDeliveries(t.Context(), api.DeliveryQuery{Address: n.owner.Address, IDs: []api.DeliveryID{fetched.id, unfetched.id}})
	require.NoError(t, err)
	for index, answer := range answers[0] {
		if answer.Status != api.DeliveryStored && answer.Status != api.DeliveryFetched {
			t.Errorf("the answer for delivery %d is %+v, expected stored or fetched", index, answer)
		}
	}
}

// A minimal relay lacks the mail that was fetched or forwarded, so senders must ask again.
func TestMinimalRelayInvalidatesTheReceiptsOfItsOriginal(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	position := n.Server(0).GetStore().GetPosition()
	n.switchToMinimalRelay()
	requireLineageContains(t, n.Network, position, false)
}

func TestRelayIsMinimizableOnlyAfterItsDateWhenStoppingIsSafe(t *testing.T) {
	n := startClosingNetwork(t, 20*day)
	requireResult := func(reason string, expected bool) {
		t.Helper()
		if verdict := n.getFullStatus().Verdict; n.Server(0).IsMinimizable(t.Context()) != expected {
			t.Fatalf("%s, IsMinimizable is %t with the verdict %+v", reason, !expected, verdict)
		}
	}
	n.Clock().Jump(19 * day)
	requireResult("before the date", false)
	beforeJump := n.Clock().Now()
	n.Clock().Jump(2 * day)
	n.FetchMail(n.owner)
	requireResult("with an active user", false)
	n.WaitUntil("the uptime is saved", func() bool { return n.Server(0).HasSavedClock(t.Context(), beforeJump.Add(day)) })
	n.Restart(0) // This ends the user's connection for certain.
	n.Clock().Jump(10 * day)
	requireResult("with a dormant user", true)
	n.Minimize(0)
	requireResult("on the minimal relay", false)
}

func TestWrongWallClockMakesNoRelayMinimizable(t *testing.T) {
	n := startClosingNetwork(t, 90*day)
	n.submitChat(n.sender)
	n.WaitUntilSettled()
	requireResult := func(reason string, expected bool) {
		t.Helper()
		n.requireReasons()
		if n.Server(0).IsMinimizable(t.Context()) != expected {
			t.Fatalf("%s, IsMinimizable is %t", reason, !expected)
		}
	}
	// A restart after a Jump could lose that uptime, which is saved in the background.
	n.Clock().Step(400 * day)
	n.RestartWithoutWitnesses(0)
	n.Clock().Jump(10 * day)
	requireResult("80 days before the date", false)
	n.Clock().Jump(81 * day)
	requireResult("with unfetched chat a day after the date", false)
	n.Clock().Jump(7 * day)
	requireResult("8 days after the date", true)
}

func TestMinimalRelayChangesOnlyItsSuggestionsAndMessage(t *testing.T) {
	n := startClosingNetwork(t, day)
	date := n.GetStatus(0).Shutdown.Date
	n.Clock().Jump(2 * day)
	n.Minimize(0)
	for _, refused := range []*relay.ShutdownNotice{nil, {Date: date.Add(90 * day)}} {
		_, err := n.Server(0).SetShutdown(t.Context(), refused)
		require.ErrorContains(t, err, "cannot be withdrawn or postponed")
	}
	result, err := n.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: date, SuggestedRelays: []string{"relay2.test"}, Message: "Thanks"})
	require.NoError(t, err)
	if current := n.GetStatus(0).Shutdown; len(result.Warnings) > 0 || len(current.SuggestedRelays) != 1 || current.Message != "Thanks" {
		t.Errorf("the notice is %+v with the warnings %q, expected the suggestion, the message and no warning", current, result.Warnings)
	}
}
