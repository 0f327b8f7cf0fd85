package server_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/server"
	"example.org/vostok/relay/relaytest"
)

func TestMinimizeReportsTheOutgoingQueue(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	n.Stop(1)
	requireNoError(t, n.SubmitMail(n.owner, relaytest.NewMail(t, n.owner.Address), n.sender.Address))
	summary, err := json.Marshal(n.switchToMinimalRelay())
	if requireNoError(t, err); !strings.Contains(string(summary), `"queued_deliveries":1`) {
		t.Errorf("the summary is %s, expected 1 queued delivery", summary)
	}
}

func TestRemovedDeviceStaysUnlinkedOnTheMinimalRelay(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	requireNoError(t, n.API().PutDevice(t.Context(), n.owner, "the-phone", n.GetLastCursor(n.owner), "the-laptop"))
	requireNoError(t, n.API().DeleteDevice(t.Context(), n.owner, "the-laptop"))
	n.switchToMinimalRelay()
	requireNoError(t, n.API().PutDevice(t.Context(), n.owner, "the-phone", n.GetLastCursor(n.owner), "the-laptop"))
	if count := len(n.FetchMail(n.owner)); count != 0 {
		t.Errorf("%d messages wait for a removed device", count)
	}
}

// returnFromMinimalRelay runs the minimal relay, on which the owner may move, and then the original again.
func (n closingNetwork) returnFromMinimalRelay() {
	original := n.Config(0)
	n.switchToMinimalRelay()
	n.Reconfigure(0, func(config *server.Config) { *config = original })
}

// waitForFirstReply reports whether the closing relay has deferred the sender's queued chat.
func (n closingNetwork) waitForFirstReply() (isDeferred bool) {
	n.WaitUntil("the chat is deferred or confirmed", func() bool {
		status := n.GetStatus(1)
		isDeferred = slices.ContainsFunc(status.Destinations, func(destination server.DestinationStatus) bool { return destination.DeferredDeliveries == 1 })
		return isDeferred || status.QueuedDeliveries == 0
	})
	return isDeferred
}

func TestMinimizedOriginalConfirmsChatOnlyAfterAFetch(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	n.returnFromMinimalRelay()
	n.Restart(0)
	message := n.submitChat(n.sender)
	if !n.waitForFirstReply() {
		t.Fatal("the original has confirmed chat for an owner who may have moved")
	}
	if !n.containsMail(message) {
		t.Error("the deferred chat is not in the mailbox")
	}
}

func TestKnownIssueMinimizedOriginalConfirmsChatAfterAWithdrawal(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	n.returnFromMinimalRelay()
	_, err := n.Server(0).SetShutdown(t.Context(), nil)
	requireNoError(t, err)
	n.submitChat(n.sender)
	knownissue.ExpectFailure(t, n.waitForFirstReply(), "the original has confirmed chat for an owner who may have moved")
}

func TestKnownIssueMinimizedOriginalConfirmsChatForADrainWithoutTargets(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	_, err := n.API().PutDrain(t.Context(), n.owner, api.DrainRequest{Version: 1})
	requireNoError(t, err)
	n.returnFromMinimalRelay()
	n.submitChat(n.sender)
	knownissue.ExpectFailure(t, n.waitForFirstReply(), "the original has confirmed chat for an owner whose device may have seen the address retired")
}

func TestKnownIssueMinimizedOriginalConfirmsUpdates(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	n.returnFromMinimalRelay()
	upload := relaytest.NewAnnouncer(t, n.sender.Address).BuildUpload(certtest.InitialVersion+1, 0, n.owner.Address)
	_, err := n.API().PutAnnouncement(t.Context(), n.sender, "announcement-1", upload)
	requireNoError(t, err)
	var status api.AnnouncementStatus
	var isDeferred bool
	n.WaitUntil("the update is deferred or confirmed", func() bool {
		status, err = n.API().GetAnnouncement(t.Context(), n.sender, "announcement-1", api.DetailNone)
		isDeferred = slices.ContainsFunc(n.GetStatus(1).Destinations, func(destination server.DestinationStatus) bool { return destination.DeferredDeliveries == 1 })
		return isDeferred || err == nil && status.Delivered > 0
	})
	knownissue.ExpectFailure(t, isDeferred, "the original has confirmed an update for an owner who may have moved")
}

func TestKnownIssueOriginalThatAnEarlierReleaseMinimizedConfirmsChat(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	n.returnFromMinimalRelay()
	requireNoError(t, os.Remove(filepath.Join(n.Config(0).Directory, "minimized"))) // dcdf494 writes no such file.
	n.Restart(0)
	n.submitChat(n.sender)
	knownissue.ExpectFailure(t, n.waitForFirstReply(), "the original has confirmed chat for an owner who may have moved")
}
