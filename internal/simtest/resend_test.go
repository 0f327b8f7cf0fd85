package simtest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/relay/counter"
)

// countResends returns the further submissions of chat, and the further copies of updates.
func countResends(summary *check.Summary) int64 {
	return summary.Counters[check.CounterChatResends] + summary.Counters[check.CounterRepeatedCopies] + summary.Counters[check.CounterSecondPayloads]
}

func TestLosslessFaultCausesNoResendAndNoQuery(t *testing.T) {
	const contactCount, messagesPerContact = 6, 5
	for name, test := range map[string]struct{ relayOptions, fault string }{
		"restart of the recipients' relay":     {"", "kill other for=5s"},
		"power loss of the recipients' relay":  {"", "power_loss other for=5s"},
		"long outage of the recipients' relay": {"", "kill other for=25m"},
		"restart of the sender's relay":        {"", "kill new for=5s"},
		"election":                             {"nodes=3", "kill other.leader for=1m"},
		"paused leader":                        {"nodes=3", "pause other.leader for=1m"},
		"power loss of the leader":             {"nodes=3", "power_loss other.leader for=1m"},
		"empty disk of the leader":             {"nodes=3", "erase other.leader"},
		"restart of all nodes":                 {"nodes=3", "kill other for=5s"},
	} {
		t.Run(name, func(t *testing.T) {
			text := &strings.Builder{}
			fmt.Fprintf(text, "relay old\nrelay new\nrelay other %s\nrelay spare\nrelay fifth\nuser alice old devices=2\n", test.relayOptions)
			for index := range contactCount {
				fmt.Fprintf(text, "user u%d other offline\ncontacts alice u%[1]d\n", index)
			}
			text.WriteString("0s move alice new now\n")
			for index := range contactCount * messagesPerContact {
				fmt.Fprintf(text, "+10s send alice.%d u%d\n", index%2, index%contactCount)
			}
			var before, after map[string]uint64
			summary := RunText(t, text.String(), Options{Script: func(w *World) {
				time.Sleep(30 * time.Minute)
				before = counter.GetAll()
				if err := w.Do(test.fault); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Hour)
				after = counter.GetAll()
			}}).Summary
			if before["queries_received"] == 0 || summary.Promises.Drain.Checked != contactCount*messagesPerContact {
				t.Fatalf("%d IDs were queried for %d messages before the fault, expected queries for %d", before["queries_received"], summary.Promises.Drain.Checked, contactCount*messagesPerContact)
			}
			queryCount, uploadCount := after["queries_received"]-before["queries_received"], after["uploads"]-before["uploads"]
			if queryCount != 0 || uploadCount != 0 || countResends(summary) != 0 {
				t.Errorf("the fault caused %d queried IDs, %d uploads and %d resends, expected none", queryCount, uploadCount, countResends(summary))
			}
		})
	}
}

// The faults meet batches that are in flight, and queries for their receipts.
func TestElectionsDuringChatCauseNoResend(t *testing.T) {
	const messageCount = 120
	text := &strings.Builder{}
	text.WriteString("relay home nodes=3\nrelay other nodes=3\nrelay spare\nuser alice home\nuser bob other offline\nuser carol other\ncontacts alice bob\ncontacts alice carol\n")
	for index := range messageCount {
		sentAt := time.Minute + time.Duration(index)*time.Second
		fmt.Fprintf(text, "%v send alice %s\n", sentAt, []string{"bob", "carol"}[index%2])
		if round := index / 20; index%20 == 10 {
			fmt.Fprintf(text, "%v %s other.leader for=8s\n", sentAt+time.Duration(round)*30*time.Millisecond, []string{"kill", "pause", "power_loss"}[round%3])
		}
	}
	summary := RunText(t, text.String(), Options{}).Summary
	if summary.Promises.Drain.Checked != messageCount || countResends(summary) != 0 {
		t.Errorf("%d messages caused %d resends, expected %d without any", summary.Promises.Drain.Checked, countResends(summary), messageCount)
	}
}

// Every user writes to every other before the notice, during the moves and after the closing. The
// devices return after the first recheck is due.
func TestCleanShutdownResendsUnderOneInAThousandDeliveries(t *testing.T) {
	text := declareMovers(func(index int) string { return []string{"", "offline", "devices=2", "devices=2 offline"}[index%4] })
	text.WriteString("20m notice old in=2h suggest=new0\n140m close old\n3h jump 16d\n")
	for index := range moverCount {
		fmt.Fprintf(text, "%v move u%d new%d\n", 21*time.Minute+time.Duration(index)*150*time.Second, index, index%3)
	}
	for _, start := range []time.Duration{0, 22 * time.Minute, 45 * time.Minute, 150 * time.Minute} {
		for index := range moverCount * moverCount {
			if sender, recipient := index%moverCount, index/moverCount; sender != recipient {
				fmt.Fprintf(text, "%v send u%d u%d\n", start+time.Duration(index)*4*time.Second, sender, recipient)
			}
		}
	}
	summary := RunText(t, text.String(), Options{}).Summary
	deliveryCount := summary.Promises.Drain.Checked + summary.ContactDeliveries
	t.Logf("%d resends in %d deliveries: %v", countResends(summary), deliveryCount, summary.Counters)
	if expected := int64(5 * moverCount * (moverCount - 1)); deliveryCount != expected || countResends(summary)*1000 >= deliveryCount {
		t.Errorf("expected %d deliveries, with under 0.1%% resends", expected)
	}
}
