package account

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
)

const creationSeconds = 1_800_000_000

func newState(t rapid.TB, mailboxes ...address.Address) *State {
	var logins []api.Credentials
	for _, mailbox := range mailboxes {
		logins = append(logins, api.Credentials{Address: mailbox, Password: "secret"})
	}
	state, err := New(logins, nil, time.Unix(creationSeconds, 0))
	if err != nil {
		t.Fatal(err)
	}
	return state
}

// applyChange saves a change at the given number of seconds after the creation.
func applyChange(t rapid.TB, state *State, id api.ID, seconds int, added address.Address, removed ...address.Address) {
	change := Change{ID: id, Time: Timestamp(creationSeconds+seconds) * 1000, Removed: removed}
	if added != "" {
		change.Added = []api.Credentials{{Address: added, Password: "secret"}}
	}
	if err := state.AddChange(change); err != nil {
		t.Fatal(err)
	}
}

func encode(t rapid.TB, state *State) []byte {
	encoded, err := state.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func mergeCopies(states ...*State) *State {
	merged := states[0].Clone()
	for _, state := range states[1:] {
		merged.Merge(state)
	}
	return merged
}

// drawEdit makes one random edit on a device whose clock may be a day off.
func drawEdit(t *rapid.T, state *State, id api.ID) {
	seconds := rapid.SampledFrom([]int{-86400, 0, 0, 1, 2, 86400}).Draw(t, "seconds")
	before, added := state.ListAddresses(), address.Address(string(id)+"@relay.test")
	var expected []address.Address
	switch kind := rapid.IntRange(0, 4).Draw(t, "kind"); {
	case kind == 0:
		applyChange(t, state, id, seconds, added, before...)
		expected = []address.Address{added}
	case kind == 1 && len(before) < api.MaxAddresses:
		applyChange(t, state, id, seconds, added)
		expected = append([]address.Address{added}, before...)
	case kind == 2 && len(before) > 1:
		index := rapid.IntRange(0, len(before)-1).Draw(t, "index")
		applyChange(t, state, id, seconds, "", before[index])
		expected = slices.Delete(before, index, index+1)
	case kind == 3:
		tag := release.Tag(rapid.IntRange(1, 3).Draw(t, "tag"))
		summary := &Summary{DeliveredCount: rapid.IntRange(1, 2).Draw(t, "count"), Undelivered: release.TagSet{tag}}
		state.PutRelease(Release{Version: state.RequiredVersion(), Summary: summary, Reopenings: []Reopening{{Scope: tag, Incident: 1}}})
		expected = before
	default:
		state.PutDevice(Device{ID: "device-1", LinkedAt: Timestamp(seconds), Unlinked: rapid.Bool().Draw(t, "unlinked")})
		expected = before
	}
	if actual := state.ListAddresses(); !slices.Equal(actual, expected) {
		t.Fatalf("list is %v, expected %v: an edit must win over everything that its device knew", actual, expected)
	}
}

func TestDevicesConvergeAndVersionsGrow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		initial := newState(t, "a@old.test", "b@old.test", "c@old.test")
		devices := []*State{initial.Clone(), initial.Clone(), initial.Clone()}
		for step := range rapid.IntRange(1, 30).Draw(t, "step_count") {
			state := rapid.SampledFrom(devices).Draw(t, "device")
			changeCount, version := len(state.Changes), state.Version()
			if rapid.Bool().Draw(t, "merge") {
				state.Merge(rapid.SampledFrom(devices).Draw(t, "source"))
			} else {
				drawEdit(t, state, api.ID(fmt.Sprintf("edit-%04d", step)))
			}
			if grew := len(state.Changes) > changeCount; grew != (state.Version() > version) {
				t.Fatalf("version went from %d to %d while the changes went from %d to %d", version, state.Version(), changeCount, len(state.Changes))
			}
			if count := len(state.ListAddresses()); count < 1 || count > api.MaxAddresses {
				t.Fatalf("list has %d addresses", count)
			}
		}
		a, b, c := devices[0], devices[1], devices[2]
		expected := encode(t, mergeCopies(a, b, c))
		for _, merged := range []*State{mergeCopies(c, b, a), mergeCopies(a, mergeCopies(c, b)), mergeCopies(b, b, a, c, a)} {
			if actual := encode(t, merged); !bytes.Equal(actual, expected) {
				t.Fatalf("merge order changed the state from %s to %s", expected, actual)
			}
		}
		if parsed, err := Parse(expected); err != nil || parsed.Merge(mergeCopies(a, b, c)) {
			t.Fatalf("encoding lost information (error %v)", err)
		}
	})
}

func TestConcurrentMovesKeepBothAddresses(t *testing.T) {
	first := newState(t, "a@old.test")
	second := first.Clone()
	applyChange(t, first, "change-1", 10, "b@one.test", "a@old.test")
	applyChange(t, second, "change-2", 11, "c@two.test", "a@old.test")
	if list := mergeCopies(first, second).ListAddresses(); !slices.Equal(list, []address.Address{"c@two.test", "b@one.test"}) {
		t.Fatalf("list is %v", list)
	}
}

func TestConcurrentRemovalsLeaveOneAddress(t *testing.T) {
	first := newState(t, "a@one.test", "b@two.test")
	second := first.Clone()
	applyChange(t, first, "change-1", 10, "", "a@one.test")
	applyChange(t, second, "change-2", 11, "", "b@two.test")
	merged := mergeCopies(first, second)
	if list := merged.ListAddresses(); !slices.Equal(list, []address.Address{"b@two.test"}) || !merged.HasConcurrentChanges() {
		t.Fatalf("list is %v, concurrent = %t", list, merged.HasConcurrentChanges())
	}
}

func TestAddChangeRefusesInvalidEdits(t *testing.T) {
	valid := NewTimestamp(time.Unix(creationSeconds, 0))
	added := []api.Credentials{{Address: "new@b.test"}}
	full := newState(t, "1@a.test", "2@a.test", "3@a.test", "4@a.test", "5@a.test")
	for _, test := range []struct {
		state    *State
		change   Change
		expected string
	}{
		{newState(t, "1@a.test"), Change{Time: valid, Removed: []address.Address{"1@a.test"}}, "last address"},
		{full, Change{Time: valid, Removed: []address.Address{"6@a.test"}}, "not a current address"},
		{full, Change{Time: valid, Added: added}, "at most 5"},
		{full, Change{Time: valid}, "neither adds nor removes"},
		{newState(t, "1@a.test"), Change{Time: math.MaxUint32 * 1000, Added: added}, "check the clock"},
	} {
		if err := test.state.AddChange(test.change); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected it to contain %q", err, test.expected)
		}
	}
}

func TestOneWrongClockIsOutvoted(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, test := range []struct {
		relayOffsets []time.Duration
		expected     time.Duration
	}{
		{[]time.Duration{year}, 0},
		{[]time.Duration{-year}, -year},
		{[]time.Duration{year, 0}, 0},
		{[]time.Duration{-year, 0}, 0},
		{[]time.Duration{year, year}, year},
	} {
		if actual := SelectClockOffset(test.relayOffsets); actual != test.expected {
			t.Errorf("offsets %v give %v, expected %v", test.relayOffsets, actual, test.expected)
		}
	}
}

// The drain of an address that was removed long ago has ended, so it must not return.
func TestStaleRemovalOfTheLastAddressRevivesNoRetiredOne(t *testing.T) {
	const month = 31 * 24 * 3600
	awake := newState(t, "kept@a.test")
	applyChange(t, awake, "add-second", 10, "second@b.test")
	asleep := awake.Clone()
	applyChange(t, awake, "add-third", 20, "third@c.test")
	applyChange(t, awake, "move-back", 30, "", "second@b.test", "third@c.test")
	applyChange(t, asleep, "remove-kept", month, "", "kept@a.test")
	if list := mergeCopies(awake, asleep).ListAddresses(); !slices.Equal(list, []address.Address{"kept@a.test"}) {
		t.Errorf("the list is %v, expected the address that was removed last", list)
	}
}

const formatOneVector = `{"format":1,"changes":[{"sequence":0,"time":1800000000000,"added":[{"address":"a@old.test","password":"p"}]},` +
	`{"id":"change-1","sequence":1,"time":1800000010500,"added":[{"address":"b@new.test","password":"q"}],"removed":["a@old.test"]}]}`

func TestFormatOneStaysReadable(t *testing.T) {
	state, err := Parse([]byte(formatOneVector))
	if err != nil {
		t.Fatal(err)
	}
	if list := state.ListAddresses(); !slices.Equal(list, []address.Address{"b@new.test"}) || state.Version() != creationSeconds+11 {
		t.Fatalf("list is %v at version %d", list, state.Version())
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(formatOneVector))
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := Parse(data)
		if err != nil {
			return
		}
		if count := len(state.ListAddresses()); count < 1 || count > api.MaxAddresses {
			t.Fatalf("list has %d addresses", count)
		}
		if _, err := Parse(encode(t, state)); err != nil {
			t.Fatalf("accepted state does not survive encoding: %v", err)
		}
	})
}
