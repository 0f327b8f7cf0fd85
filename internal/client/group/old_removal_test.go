package group

import (
	"testing"
	"time"

	"example.org/vostok/internal/format/pgpmime"
)

func TestOldRemovalIsNamedAgainAfterAStaleView(t *testing.T) {
	now, informed, stale := start.Add(70*24*time.Hour), newTestGroup(0, 1, 2), newTestGroup(0, 1, 2)
	informed.SetMember(formatFingerprint(2), true, start.Add(time.Minute))
	informed.Merge(transmit(stale, 1), formatFingerprint(0), now, true)
	message := pgpmime.Message{Date: now, Headers: map[string]string{}}
	informed.EncodeHeaders(&message)
	stale.UpdatedAt = now.Unix()
	stale.Merge(Decode(message, formatFingerprint(0)), formatFingerprint(1), now, true)
	if stale.HasMember(formatFingerprint(2)) {
		t.Errorf("members are %v, expected none who was removed", stale.ListMembers())
	}
}
