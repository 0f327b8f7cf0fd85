package account

import (
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

func TestDevicesConvergeOnAutomaticChangesAndTheirSetting(t *testing.T) {
	createState := func(changeTime, settingTime Timestamp, isOn bool) *State {
		state, err := New([]api.Credentials{{Address: "me@old.test"}}, nil, time.Unix(1, 0))
		if err == nil {
			err = state.AddChange(Change{ID: "auto-0001", Time: changeTime, Added: []api.Credentials{{Address: "me@new.test"}}, Removed: []address.Address{"me@old.test"}})
		}
		if err != nil {
			t.Fatal(err)
		}
		state.AutoMove.Set(isOn, settingTime)
		return state
	}
	for name, test := range map[string]struct {
		other         *State
		expectedIsOff bool
	}{
		"the same ID at another time": {createState(9000, 7, true), false},
		"a later setting":             {createState(5000, 8, false), true},
		"an earlier setting":          {createState(5000, 6, false), false},
		"a simultaneous setting":      {createState(5000, 7, false), true},
	} {
		own := createState(5000, 7, true)
		if own.Digest() == test.other.Digest() {
			t.Errorf("%s: the digests are equal, so the devices would not exchange their states", name)
		}
		merged := own.Clone()
		merged.Merge(test.other)
		if test.other.Merge(own); merged.Digest() != test.other.Digest() || merged.AutoMove.IsOff != test.expectedIsOff || len(merged.ListAddresses()) != 1 {
			t.Errorf("%s: the merges are %+v and %+v, expected them to be equal, with one address and IsOff %t", name, merged, test.other, test.expectedIsOff)
		}
	}
}
