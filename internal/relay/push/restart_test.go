package push_test

import (
	"testing"
	"time"
)

func TestRestartRepeatsOnlyPendingCalls(t *testing.T) {
	runWithTokens(t, []string{"openpgp:failing"}, func(f *fixture) {
		f.deliverFrom("bob@other.test")
		f.expectCalls(map[string]int{"openpgp:failing": 1})
		for range 2 {
			f.stopService()
			f.SimulatePowerLoss()
			f.startService()
			time.Sleep(10 * time.Minute)
			f.expectCalls(map[string]int{"openpgp:failing": 3})
		}
	})
}
