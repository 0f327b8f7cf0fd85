package host

import (
	"fmt"
	"testing"
	"time"

	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
)

func TestActionsAreGroupedIntoVisits(t *testing.T) {
	var actions []action
	for _, seconds := range [][2]int{{1, 0}, {1, 0}, {5, 10}, {7, 0}, {14, 3}, {20, 0}} {
		actions = append(actions, action{at: time.Duration(seconds[0]) * time.Second, stayOnline: time.Duration(seconds[1]) * time.Second})
	}
	var actual string
	for _, current := range groupVisits(actions) {
		actual += fmt.Sprintf("running %v:", current.isRunning)
		for _, next := range current.actions {
			actual += " " + next.at.String()
		}
		actual += "\n"
	}
	if expected := "running false: 1s 1s\nrunning true: 5s 7s 14s 17s\nrunning false: 20s\n"; actual != expected {
		t.Fatalf("visits are\n%sexpected\n%s", actual, expected)
	}
}

func TestMoverIsOnlineBeforeAndAfterTheChange(t *testing.T) {
	settings, err := scenario.Parse([]byte(`version = 1
name = "online"
relays = { count = 2 }
accounts = { count = 10 }
contacts = { mean = 2 }
waves = [{ relay = 1, start = "10m", online_before = "4m", stay_online = "1m" }]`))
	if err != nil {
		t.Fatal(err)
	}
	visits := (&Host{users: population.New(settings)}).listVisits(DeviceID{})
	if len(visits) != 1 || !visits[0].isRunning {
		t.Fatalf("visits are %+v, expected one that is running", visits)
	}
	var times []time.Duration
	for _, next := range visits[0].actions {
		times = append(times, next.at)
	}
	if actual, expected := fmt.Sprint(times), "[6m0s 10m0s 11m0s]"; actual != expected {
		t.Errorf("the actions are at %s, expected %s", actual, expected)
	}
}
