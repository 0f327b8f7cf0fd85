package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdditionByADeltaChatMemberReversesTheirEarlierRemoval(t *testing.T) {
	const inviter, self = 1, 2
	for name, test := range map[string]struct {
		removedAt time.Duration
		isMember  bool
	}{"before the addition": {time.Minute, true}, "after it": {2 * time.Hour, false}} {
		t.Run(name, func(t *testing.T) {
			state := newTestGroup(0, inviter, self)
			state.SetMember(formatFingerprint(inviter), true, start.Add(test.removedAt))
			state.SetMember(formatFingerprint(self), true, start.Add(2*time.Minute))
			view := announceMember(newTestGroup(0, inviter), inviter, self, false, start.Add(time.Hour))
			view.IsCausal, view.FindMember(view.Sender).ChangedAt = false, 0 // Delta Chat does not list the sender.
			state.Merge(view, formatFingerprint(self), start.Add(3*time.Hour), true)
			require.True(t, state.HasMember(formatFingerprint(self)))
			require.Equal(t, test.isMember, state.HasMember(formatFingerprint(inviter)))
		})
	}
}
