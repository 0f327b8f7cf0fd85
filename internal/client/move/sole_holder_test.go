package move_test

import (
	"testing"

	"example.org/vostok/internal/simtest"
)

// The holder leaves a claim and no report.
func TestLossOfASoleHolderAfterItsReleaseCostsNoSecondSet(t *testing.T) {
	const start = offlineMover + "0s move alice new\n"
	for name, steps := range map[string]string{
		"restored":                            "5m backup new\n14m restore new",
		"rolled back":                         "5m backup new\n14m rollback new",
		"rolled back, a contact's relay down": "5m backup new\n14m kill far for=4m\n14m5s rollback new",
		"erased, a contact's relay down":      "14m kill far for=10m\n15m erase new\n16m online alice for=40m",
		"silent, a contact's relay down":      "14m kill far for=20m\n14m1s partition new for=40m\n16m online alice for=50m",
	} {
		t.Run(name, func(t *testing.T) {
			if counts := runStrictly(t, start+steps, simtest.Options{}).Summary.Counters; counts["second_update_payloads"]+counts["repeated_update_copies"] > 0 {
				t.Errorf("the counters are %v, expected no second payload and no repeated copy", counts)
			}
		})
	}
}
