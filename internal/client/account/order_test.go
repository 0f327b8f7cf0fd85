package account

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
)

func TestChangeThatIsDatedAheadDoesNotFollowALaterRetirement(t *testing.T) {
	state := newState(t, "a@one.test", "b@two.test")
	applyChange(t, state, "ahead", 7200, "", "b@two.test")
	applyChange(t, state, "retirement", 60, "c@three.test", "a@one.test")
	state.Changes[2].RetiresLocator = true
	applyChange(t, state, "behind", 30, "d@four.test")
	for mailbox, expected := range map[address.Address]bool{"a@one.test": true, "b@two.test": true, "other@one.test": true, "c@three.test": false, "d@four.test": false} {
		require.Equal(t, expected, state.IsListHiddenFromWriter([]address.Address{mailbox}), mailbox)
	}
}

func TestChangesSinceATimeIncludeLaterOnesWithEarlierDates(t *testing.T) {
	state := newState(t, "a@one.test", "b@two.test")
	applyChange(t, state, "ahead", 7200, "", "b@two.test")
	applyChange(t, state, "second", 60, "c@three.test", "a@one.test")
	applyChange(t, state, "third", 120, "d@four.test", "c@three.test")
	require.Equal(t, state.Changes[1:], state.ListChangesSince(state.GetLatestListTime()))
	require.Equal(t, []address.Address{"d@four.test", "c@three.test", "a@one.test"}, state.ListAddressesSince(state.GetLatestListTime()))
}
