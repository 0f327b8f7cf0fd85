package simtest

import (
	"fmt"
	"strings"
	"testing"

	"example.org/vostok/internal/check"
)

const moverCount = 16

// declareMovers puts moverCount users, who all know each other, on the relay old.
func declareMovers(getOptions func(index int) string) *strings.Builder {
	text := &strings.Builder{}
	text.WriteString("relay old\nrelay new0\nrelay new1\nrelay new2\nrelay spare\n")
	for index := range moverCount {
		fmt.Fprintf(text, "user u%d old %s\n", index, getOptions(index))
		for other := range index {
			fmt.Fprintf(text, "contacts u%d u%d\n", index, other)
		}
	}
	return text
}

func TestPoliteDrainHasUnderOnePercentOfLateOrRepeatedSlices(t *testing.T) {
	text := declareMovers(func(index int) string { return []string{"", "offline", "devices=2", "devices=2 offline"}[index%4] })
	text.WriteString("0s notice old in=90m suggest=new0\n")
	for index := range moverCount {
		fmt.Fprintf(text, "+150s move u%d new%d\n", index, index%3)
	}
	text.WriteString("90m close old\n")
	summary := RunText(t, text.String(), Options{}).Summary
	extraCount := summary.Counters[check.CounterRepeatedCopies] + summary.Counters[check.CounterMergedCopies] + summary.Counters[check.CounterSecondPayloads]
	for _, count := range summary.Exemptions {
		extraCount += count
	}
	t.Logf("%d late or repeated slices in %d deliveries", extraCount, summary.ContactDeliveries)
	if summary.ContactDeliveries != moverCount*(moverCount-1) || extraCount*100 >= summary.ContactDeliveries {
		t.Errorf("expected %d deliveries, with under 1%% late or repeated", moverCount*(moverCount-1))
	}
}

func TestMoversChatWithin30SecondsAfterSuddenDeath(t *testing.T) {
	for name, option := range map[string]string{"refusing": "", "silent": "silent"} {
		t.Run(name, func(t *testing.T) {
			text := declareMovers(func(int) string { return "" })
			fmt.Fprintf(text, "0s destroy old %s\n", option)
			for index := range moverCount {
				fmt.Fprintf(text, "+10s move u%d new%d\n", index, index%3)
			}
			// One message per pair, before the release: none has told its sender the new address.
			delay := "+30s"
			for index := range moverCount {
				for other := range index {
					fmt.Fprintf(text, "%s send u%d u%d\n", delay, index, other)
					delay = "+1s"
				}
			}
			latency := RunText(t, text.String(), Options{}).Summary.MoverChat
			t.Logf("%d messages, p50 %.1f s, p99 %.1f s of virtual time", latency.Count(), latency.ComputeQuantile(0.5), latency.ComputeQuantile(0.99))
			if latency.Count() != moverCount*(moverCount-1)/2 || latency.ComputeQuantile(0.99) > 30 {
				t.Errorf("expected %d messages with a p99 of at most 30 s", moverCount*(moverCount-1)/2)
			}
		})
	}
}
