package account

import (
	"strconv"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/knownissue"
)

// The state keeps every change, because the version and the merge count them.
func TestKnownIssueAccountMakesNoMoveAfter1000Changes(t *testing.T) {
	state := newState(t, "a@one.test")
	for index := 1; index < MaxChanges; index++ {
		added, removed := address.Address("b@two.test"), address.Address("a@one.test")
		if index%2 == 0 {
			added, removed = removed, added
		}
		applyChange(t, state, api.ID(strconv.Itoa(index)), index, added, removed)
	}
	err := state.CheckEdit(1, state.ListAddresses())
	knownissue.ExpectFailure(t, err == nil, "a further move fails: %v", err)
}
