package ledger

import (
	"errors"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/knownissue"
)

// The progress of a ticket does not show that the message went over SMTP, and so has no mark.
func TestKnownIssueRestoreLosesChatThatWentOverSMTP(t *testing.T) {
	attempt := NewAttempt(Attempt{}, old, first, "ticket", now.Add(-time.Hour))
	attempt.ApplyProgress(api.MessageProgress{}, api.Destination{IsConnected: true}, time.Minute, now)
	gap := api.Gap{StartAgo: api.Duration(2 * time.Hour), EndAgo: api.Duration(time.Minute), IsLoss: true}
	facts := Facts{Relays: []Relay{{Address: first, IsCurrent: true}}}
	knownissue.ExpectFailure(t, facts.IsLostInGap(attempt, gap, now), "the message counts as delivered")
}

func TestKnownIssueRelayThatReturnsAfter30DaysGetsNoDrain(t *testing.T) {
	var drain Drain
	goal := DrainGoal{Request: api.DrainRequest{Version: 1, ForwardTo: []address.Address{first}}}
	for index := range 32 {
		drain.ApplyReply(goal, DrainReply{Err: errors.New("timeout"), IsDeviceOnline: true}, now.Add(time.Duration(index)*day))
	}
	knownissue.ExpectFailure(t, drain.NeedsDevice(goal), "no request is due for the drain %+v", drain)
}
