package announce

import (
	"fmt"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/timing"
)

var firstMoveAt = time.Unix(1_800_000_000, 0)

// newMovedAccount returns an account with one move at each offset from firstMoveAt.
func newMovedAccount(t testing.TB, offsets ...time.Duration) *Account {
	state, err := account.New([]api.Credentials{{Address: "first@old.test"}}, nil, firstMoveAt.Add(-time.Hour))
	for index := 0; err == nil && index < len(offsets); index++ {
		err = state.AddChange(account.Change{
			ID: api.ID(fmt.Sprintf("change-%d", index)), Time: account.NewTimestamp(firstMoveAt.Add(offsets[index])),
			Added: []api.Credentials{{Address: address.Address(fmt.Sprintf("user%d@new.test", index))}}, Removed: state.ListAddresses(),
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return &Account{State: state}
}

func TestChangeDatedInThePastDoesNotShortenTheNextHold(t *testing.T) {
	burst := newMovedAccount(t, 0, -72*time.Hour, 21*time.Minute).ListRecentVersions(Timers{})[0]
	if actual, expected := burst.DueAt.Sub(firstMoveAt), 21*time.Minute+timing.Hold; actual != expected {
		t.Errorf("the release is at %v, expected %v", actual, expected)
	}
}

func TestClockThatWasAheadEndsNoChecks(t *testing.T) {
	var evidence Evidence
	assessment := &Assessment{View: View{Stage: StageReleased}}
	evidence.Finish(assessment, nil, Timers{}, firstMoveAt.AddDate(1, 0, 0))
	if isNeeded, next := evidence.NeedsRequests(newMovedAccount(t, 0), assessment, Timers{}, firstMoveAt); !isNeeded {
		t.Errorf("the next check is at %v, expected it at once", next)
	}
}
