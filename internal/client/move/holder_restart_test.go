package move_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/simtest"
)

func TestContactOnADeadRelayStaysPendingAfterARestartOfTheHolder(t *testing.T) {
	runScriptWithoutVerdict(t, offlineMover+"1m move alice new\n20m destroy far\n1h kill new for=10s", func(w *simtest.World) {
		for _, delay := range []time.Duration{59 * time.Minute, 2 * time.Minute} {
			time.Sleep(delay)
			runSteps(t, w, "sync alice stay=0s")
			if counts := getStatus(t, w, "alice").Contacts; counts.Reached != 1 || counts.Pending != 1 {
				t.Errorf("after a further %v the contacts are %+v, expected a reached and a pending one", delay, counts)
			}
		}
	})
}
