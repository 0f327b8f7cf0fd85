package account

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

func TestHidingCoversEveryAddressOnTheRelay(t *testing.T) {
	state := newState(t, "a@one.test")
	applyChange(t, state, "first", 1, "b@two.test", "a@one.test")
	applyChange(t, state, "second", 2, "c@one.test", "b@two.test")
	applyChange(t, state, "third", 3, "d@three.test", "c@one.test")
	state.Changes[3].Unforwarded = true
	requireHidden := func(expected map[address.Address]bool) {
		t.Helper()
		for mailbox, isHidden := range expected {
			if state.IsUnforwarded(mailbox) != isHidden || state.IsHiddenFrom(mailbox) != isHidden {
				t.Errorf("%s: IsUnforwarded is %t and IsHiddenFrom %t, expected %t", mailbox, state.IsUnforwarded(mailbox), state.IsHiddenFrom(mailbox), isHidden)
			}
		}
	}
	requireHidden(map[address.Address]bool{"a@one.test": true, "b@two.test": false, "c@one.test": true})
	applyChange(t, state, "return", 4, "e@one.test", "d@three.test")
	requireHidden(map[address.Address]bool{"a@one.test": false, "c@one.test": true})
	applyChange(t, state, "addition", 5, "c@one.test", "e@one.test")
	applyChange(t, state, "ordinary", 6, "f@two.test", "c@one.test")
	requireHidden(map[address.Address]bool{"c@one.test": false})
}

func TestUnforwardedChangeCoversEarlierRelaysExceptItsTarget(t *testing.T) {
	state := newState(t, "a@one.test")
	applyChange(t, state, "first", 1, "b@two.test", "a@one.test")
	applyChange(t, state, "second", 2, "c@three.test", "b@two.test")
	hiding := Change{ID: "hiding", Time: state.Changes[2].Time, Unforwarded: true, Added: []api.Credentials{{Address: "d@two.test"}}, Removed: []address.Address{"c@three.test"}}
	require.NoError(t, state.AddChange(hiding))
	for mailbox, isHidden := range map[address.Address]bool{"a@one.test": true, "b@two.test": false, "c@three.test": true} {
		require.Equal(t, isHidden, state.IsUnforwarded(mailbox), mailbox)
	}
	require.Equal(t, api.ID("first"), state.IndexRemovals()["a@one.test"].ID)
}

func TestAddressThatIsAddedAgainHasTheLaterPassword(t *testing.T) {
	state := newState(t, "a@one.test")
	login := api.Credentials{Address: "a@one.test", Password: "later"}
	require.NoError(t, state.AddChange(Change{ID: "again", Time: state.Changes[0].Time, Added: []api.Credentials{login}}))
	found, _ := state.FindCredentials(login.Address)
	require.Equal(t, login, found)
}
