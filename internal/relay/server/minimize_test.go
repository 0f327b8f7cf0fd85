package server_test

import (
	"encoding/json"
	"strings"
	"testing"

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
