package account

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

func TestEveryInputChangesADeliveryID(t *testing.T) {
	key := DeliveryKey{1}
	ids := map[api.DeliveryID]bool{}
	for index, id := range []api.DeliveryID{
		key.DeriveChatID("A", 0, "m"), DeliveryKey{2}.DeriveChatID("A", 0, "m"), key.DeriveChatID("B", 0, "m"),
		key.DeriveChatID("A", 1, "m"), key.DeriveChatID("A", 0, "n"),
		key.DeriveUpdateID(1, 0, 1), key.DeriveUpdateID(2, 0, 1), key.DeriveUpdateID(1, 1, 1), key.DeriveUpdateID(1, 0, 2),
	} {
		if ids[id] {
			t.Errorf("ID %d repeats an earlier one", index)
		}
		ids[id] = true
	}
}

func TestFlagsAndSaltFollowTheChanges(t *testing.T) {
	created := time.Unix(1_800_000_000, 0)
	state, err := New([]api.Credentials{{Address: "a@one.test"}}, nil, created, "a@one.test")
	if err != nil {
		t.Fatal(err)
	}
	addChange := func(state *State, added address.Address, change Change) {
		t.Helper()
		change.ID, change.Time, change.Added = api.ID(added), NewTimestamp(created), []api.Credentials{{Address: added}}
		if err := state.AddChange(change); err != nil {
			t.Fatal(err)
		}
	}
	addChange(state, "b@two.test", Change{})
	if flagged := state.ListFlaggedAddresses(); !slices.Equal(flagged, []address.Address{"a@one.test"}) || state.GetSalt() != 0 || state.PredatesSalt("a@one.test") {
		t.Errorf("before a hiding change: flagged %v, salt %d", flagged, state.GetSalt())
	}
	sibling := state.Clone()
	addChange(state, "c@three.test", Change{Unforwarded: true, Flags: map[address.Address]bool{"a@one.test": false, "b@two.test": true}})
	if flagged := state.ListFlaggedAddresses(); !slices.Equal(flagged, []address.Address{"b@two.test"}) || state.GetSalt() == 0 {
		t.Errorf("after a hiding change: flagged %v, salt %d", flagged, state.GetSalt())
	}
	if !state.PredatesSalt("b@two.test") || state.PredatesSalt("c@three.test") {
		t.Error("expected exactly the addresses from before the hiding change to predate the salt")
	}
	addChange(sibling, "d@four.test", Change{RetiresLocator: true})
	ownSalt := state.GetSalt()
	if state.Merge(sibling); state.GetSalt() == ownSalt || state.GetSalt() == sibling.GetSalt() {
		t.Error("the merge of two hiding changes keeps the salt of one")
	}
}

func TestIDsAreConvertedAcrossEachHidingChange(t *testing.T) {
	created := time.Unix(1_800_000_000, 0)
	state, err := New([]api.Credentials{{Address: "a@one.test"}}, nil, created)
	if err != nil {
		t.Fatal(err)
	}
	deriveID := func(state *State) api.DeliveryID { return DeliveryKey{1}.DeriveChatID("A", state.GetSalt(), "m") }
	received := map[address.Address]api.DeliveryID{"a@one.test": deriveID(state)}
	addAddress := func(state *State, added address.Address, isHiding bool) {
		t.Helper()
		change := Change{ID: api.ID(added), Time: NewTimestamp(created), Added: []api.Credentials{{Address: added}}, RetiresLocator: isHiding}
		if err := state.AddChange(change); err != nil {
			t.Fatal(err)
		}
		received[added] = deriveID(state)
	}
	checkConversions := func() {
		t.Helper()
		for mailbox, id := range received {
			ids := []api.DeliveryID{id}
			if state.ConvertIDs(mailbox, ids); ids[0] != deriveID(state) {
				t.Errorf("after %d changes, the ID of %s becomes %s, expected %s", len(state.Changes), mailbox, ids[0], deriveID(state))
			}
		}
	}
	addAddress(state, "b@two.test", true)
	checkConversions()
	addAddress(state, "c@three.test", true)
	checkConversions()
	sibling := state.Clone()
	addAddress(state, "d@four.test", true)
	addAddress(sibling, "e@five.test", false)
	state.Merge(sibling)
	checkConversions()
}

func TestNoIDCrossesAHidingChangeOfAnEarlierRelease(t *testing.T) {
	created := time.Unix(1_800_000_000, 0)
	state, err := New([]api.Credentials{{Address: "a@one.test"}}, nil, created)
	if err != nil {
		t.Fatal(err)
	}
	state.Merge(&State{Changes: []Change{{
		ID: "earlier", Sequence: 1, Time: NewTimestamp(created), RetiresLocator: true,
		Added: []api.Credentials{{Address: "b@two.test"}}, Removed: []address.Address{"a@one.test"},
	}}})
	if !state.PredatesSalt("a@one.test") || state.CanConvertIDs("a@one.test") {
		t.Error("the IDs of the former address may be forwarded or uploaded, expected neither")
	}
	if state.PredatesSalt("b@two.test") || !state.CanConvertIDs("b@two.test") {
		t.Error("the IDs of the new address are withheld, expected them to follow a later move")
	}
}
