package ledger

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

const (
	first, second address.Address = "me@first.test", "me@second.test"
	old, moved    address.Address = "you@old.test", "you@moved.test"
)

var now = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

func TestLookupsStartAtOnceAndMeetTheDeadlineFor30Days(t *testing.T) {
	lookups, causes := Lookups{}, map[cert.Fingerprint]int64{"A": 1}
	for current := now; current.Sub(now) < 29*day; {
		if due, _ := lookups.Plan(causes, nil, false, current); len(due) != 1 {
			t.Fatalf("no lookup is due after %v", current.Sub(now))
		}
		lookups.Record("A", 1, current)
		due, next := lookups.Plan(causes, nil, false, current)
		if len(due) > 0 || next.Sub(current) > 15*time.Minute {
			t.Fatalf("after %v, %v are due and the next lookup is in %v; expected none, and at most 15m", current.Sub(now), due, next.Sub(current))
		}
		current = next
	}
	last := lookups["A"].LastAt
	if due, _ := lookups.Plan(map[cert.Fingerprint]int64{"A": 2}, nil, false, last); len(due) != 1 {
		t.Error("a new failure is not looked up at once")
	}
}

func FuzzParseInventory(f *testing.F) {
	f.Add(NewInventory([]Item{NewItem("a"), NewItem("b")}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		inventory, err := ParseInventory(encoded)
		if err != nil {
			return
		}
		if parsed, err := ParseInventory(inventory.Encode()); err != nil || !slices.Equal(parsed, inventory) || !parsed.Includes(inventory) {
			t.Errorf("a second parse gives %v and %v, expected %v", parsed, err, inventory)
		}
	})
}
