package ledger

import (
	"errors"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/knownissue"
)

// Only the device with the ticket learns that the message has no mark.
func TestKnownIssueSiblingMissesARollbackOfChatThatWentOverSMTP(t *testing.T) {
	attempt := NewAttempt(Attempt{}, old, first, "", now.Add(-time.Hour))
	gap := api.Gap{StartAgo: api.Duration(2 * time.Hour), EndAgo: api.Duration(time.Minute)}
	facts := Facts{Relays: []Relay{{Address: first, IsCurrent: true}}}
	knownissue.ExpectFailure(t, facts.IsLostInGap(attempt, gap, now), "the message counts as delivered")
}

// Only a successful last fetch restarts the drain, and the device gives that up.
func TestKnownIssueRelayThatReturnsAfterTheLastFetchGetsNoDrain(t *testing.T) {
	var drain Drain
	goal := DrainGoal{Request: api.DrainRequest{Version: 1, ForwardTo: []address.Address{first}}}
	for index := range 32 {
		drain.ApplyReply(goal, DrainReply{Err: errors.New("timeout"), IsDeviceOnline: true}, now.Add(time.Duration(index)*day))
	}
	knownissue.ExpectFailure(t, drain.NeedsDevice(goal), "no request is due for the drain %+v", drain)
}
