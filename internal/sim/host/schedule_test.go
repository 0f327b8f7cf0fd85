package host

import (
	"fmt"
	"testing"
	"time"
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
