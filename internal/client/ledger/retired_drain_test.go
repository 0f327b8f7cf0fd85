package ledger

import (
	"errors"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/timing"
)

func TestRelayThatHasRetiredAnAddressAfterAFailureSupportsDrains(t *testing.T) {
	goal, start := DrainGoal{Request: api.DrainRequest{Version: 1, ForwardTo: []address.Address{"alice@new.test"}}}, time.Unix(1, 0)
	var drain Drain
	drain.ApplyReply(goal, DrainReply{Err: errors.New("connection refused"), IsOrdered: true}, start)
	drain.ApplyReply(goal, DrainReply{Err: api.Errorf(api.CodeRetired, "the drain has ended")}, start.Add(timing.DrainDuration))
	if drain.IsUnsupported() || !drain.Ended {
		t.Errorf("the drain is %+v, expected an ended and supported one", drain)
	}
}
