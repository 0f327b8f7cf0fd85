package simtest

import (
	"testing"

	"example.org/vostok/internal/check"
)

// The checker exempts any outage over 6 minutes, after which a holder that is cut off forces
// its release. A stopped one forces nothing, and its standby has to wait for the takeover.
func TestStoppedHolderCausesNoRepeatBeforeTheTakeover(t *testing.T) {
	for _, point := range []string{"relay.outbox.before-release", "relay.outbox.after-release", "relay.queue.after-send", "relay.outbox.before-report"} {
		t.Run(point, func(t *testing.T) {
			summary := RunText(t, twoUsers+"relay fifth\n0s add alice new\n11m crash new "+point+" for=10m\n30m sync bob", Options{}).Summary
			if copyCount := summary.Counters[check.CounterRepeatedCopies]; summary.FaultsFired["crash"] != 1 || copyCount > 0 {
				t.Errorf("the faults are %v with %d repeated copies, expected one crash and none", summary.FaultsFired, copyCount)
			}
		})
	}
}
