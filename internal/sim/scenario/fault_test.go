package scenario

import (
	"strings"
	"testing"
)

func TestInvalidFaultNamesItsKey(t *testing.T) {
	const header = `version = 1
name = "test"
relays.count = 3
accounts.count = 10
contacts.mean = 2
[[waves]]
relay = 1
[[faults]]
`
	for fault, expected := range map[string]string{
		`kind = "kill"`:                                `faults[0].kind is "kill"`,
		`kind = "client_gone_silent"`:                  "faults[0].kind",
		"kind = 'relay_kill'\nrelays = [4]":            "faults[0].relays is 4",
		"kind = 'relay_kill'\nnode = 'primary'":        "faults[0].node",
		"kind = 'relay_kill'\ncount = -1":              "faults[0].count is -1",
		"kind = 'relay_kill'\nspread = '-1s'":          "faults[0].spread",
		"kind = 'client_kill'\nrelays = [1]":           "targets no relay",
		`kind = "client_crash_point"`:                  "faults[0].points is missing",
		`kind = "relay_gone_silent"`:                   "faults[0].relays is missing",
		`kind = "relay_slow_disk"`:                     "faults[0].delay is missing",
		"kind = 'relay_lost_replies'\nprobability = 2": "faults[0].probability is 2",
		"kind = 'calendar_jump'\noffset = '-1h'":       "positive offset",
	} {
		if _, err := Parse([]byte(header + fault)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected it to contain %q", fault, err, expected)
		}
	}
}
