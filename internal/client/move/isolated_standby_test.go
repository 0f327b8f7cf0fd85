package move_test

import (
	"testing"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/simtest"
)

// The standby forces its release to its own user, and can report that only once the first holder reaches it again.
func TestStandbyThatWasCutOffCausesNoRepeat(t *testing.T) {
	result := simtest.RunText(t, `
relay old
relay new
relay third
relay fourth
relay fifth
user alice old offline
user bob old
contacts alice bob
0s  add alice new
11m partition old for=14m`, simtest.Options{})
	if count := result.Summary.Counters[check.CounterRepeatedCopies]; count != 0 {
		t.Errorf("%d repeated copies, expected none", count)
	}
}
