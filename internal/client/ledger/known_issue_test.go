package ledger

import (
	"testing"
	"time"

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
