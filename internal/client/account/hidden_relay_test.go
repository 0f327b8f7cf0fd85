package account

import (
	"testing"

	"example.org/vostok/internal/address"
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
}
