package report

import (
	"testing"
	"time"

	"example.org/vostok/internal/check"
)

func TestSuddenDeathCountsOnlyTimelyDeliveries(t *testing.T) {
	total := check.NewSummary()
	if actual := summarizeSuddenDeath(total); actual != nil {
		t.Fatalf("a run without chat between movers has the summary %+v", actual)
	}
	total.Promises.Reach.Checked, total.Promises.Reach.Violations = 30, 1
	total.Exemptions = map[string]int64{"update_missing_sender_offline": 9, "chat_late_partition": 5}
	for _, latency := range []time.Duration{time.Second, 280 * time.Second, 301 * time.Second} {
		total.MoverChat.AddInterval(0, latency)
	}
	total.MoverChat.Unfinished++
	if actual, expected := *summarizeSuddenDeath(total), (SuddenDeath{TimelyUpdateShare: 0.66666, TimelyMoverChatShare: 0.5}); actual != expected {
		t.Errorf("the summary is %+v, expected %+v", actual, expected)
	}
}
