package ledger

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
)

func TestGapReopensOnlyUnmarkedChat(t *testing.T) {
	facts := Facts{Relays: []Relay{{Address: first, IsCurrent: true}}}
	for _, unmarked := range [][]string{nil, {old.Domain()}} {
		for _, isLoss := range []bool{false, true} {
			attempt := NewAttempt(Attempt{}, old, first, "ticket", now.Add(-time.Hour))
			attempt.ApplyProgress(api.MessageProgress{Unmarked: unmarked}, api.Destination{IsConnected: true}, time.Minute, now)
			gap := api.Gap{StartAgo: api.Duration(2 * time.Hour), EndAgo: api.Duration(time.Minute), IsLoss: isLoss}
			if isLost := facts.IsLostInGap(attempt, gap, now); isLost != (unmarked != nil) {
				t.Errorf("IsLostInGap is %t for unmarked=%v and isLoss=%t", isLost, unmarked, isLoss)
			}
			if facts.IsLostInGap(attempt, gap, now.Add(3*time.Hour)) {
				t.Errorf("a later gap reopens the attempt for unmarked=%v and isLoss=%t", unmarked, isLoss)
			}
		}
	}
}
