package simtest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/relay/counter"
)

const lateContactCount = 4

// declareLateContacts gives alice lateContactCount offline contacts on the relay old.
func declareLateContacts(aliceOptions string) *strings.Builder {
	text := &strings.Builder{}
	fmt.Fprintf(text, "relay home\nrelay old\nrelay r1\nrelay r2\nrelay r3\nrelay r4\nrelay r5\nuser alice home %s\n", aliceOptions)
	for index := range lateContactCount {
		fmt.Fprintf(text, "user u%d old offline\ncontacts alice u%[1]d\n", index)
	}
	return text
}

// runAndCount returns how much each counter has grown between the times start and end.
func runAndCount(t *testing.T, text string, start, end time.Duration) (summary *check.Summary, counts map[string]uint64) {
	summary = RunText(t, text, Options{Script: func(*World) {
		time.Sleep(start)
		before := counter.GetAll()
		time.Sleep(end - start)
		counts = counter.GetAll()
		for name := range counts {
			counts[name] -= before[name]
		}
	}}).Summary
	return summary, counts
}

// The checker exempts a second set after a holder's long outage, so this test asserts that none occurs.
func TestBurstOfThreeMovesCostsOneSetAlthoughItIsLate(t *testing.T) {
	for name, faults := range map[string]string{
		"slow holders":         "11m latency r2 8s for=19m\n11m latency r3 8s for=19m\n",
		"dead holders":         "11m kill r2 for=40m\n11m kill r3 for=40m\n",
		"paused contact relay": "11m pause old for=20m\n",
	} {
		t.Run(name, func(t *testing.T) {
			text := declareLateContacts("offline").String() + "0s move alice r1\n4m move alice r2\n9m move alice r3\n" + faults
			summary := RunText(t, text, Options{}).Summary
			if len(summary.SecondSets) > 0 || summary.ContactDeliveries != lateContactCount {
				t.Errorf("%d deliveries and the second sets %v, expected %d and none", summary.ContactDeliveries, summary.SecondSets, lateContactCount)
			}
		})
	}
}

func TestDelayedForwardCausesNoResendAndNoLookup(t *testing.T) {
	text := declareLateContacts("")
	text.WriteString("0s move alice r1\n")
	for index := range lateContactCount {
		fmt.Fprintf(text, "%ds move u%d r2\n", 240+index, index)
	}
	text.WriteString("11m partition old from=r2 for=40m\n")
	summary, counts := runAndCount(t, text.String(), 11*time.Minute, 50*time.Minute)
	if counts["queries_received"] == 0 || counts["uploads"] != 0 || counts["record_lookups"] != 0 || countResends(summary) != 0 {
		t.Errorf("%d queried IDs, %d uploads, %d lookups and %d resends, expected only queries", counts["queries_received"], counts["uploads"], counts["record_lookups"], countResends(summary))
	}
}

func TestHeldUpdateCausesLookupsOnlyInALongOutage(t *testing.T) {
	for outage, expectsLookups := range map[time.Duration]bool{4 * time.Minute: false, 8 * time.Minute: true} {
		text := fmt.Sprintf("%s0s move alice r1\n11m30s kill old for=%v\n", declareLateContacts(""), outage)
		_, counts := runAndCount(t, text, 11*time.Minute, 30*time.Minute)
		if counts["record_lookups"] > 0 != expectsLookups {
			t.Errorf("an outage of %v caused %d lookups, expected any = %t", outage, counts["record_lookups"], expectsLookups)
		}
	}
}
