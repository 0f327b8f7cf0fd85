package report

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/sim/timeline"
)

func makeHost(index, hostCount int) Host {
	summary := check.NewSummary()
	summary.ContactDeliveries = 1000
	summary.Promises.Reach.Checked = 1000
	summary.FaultsFired["kill"] = 1
	return Host{
		Run: Run{Scenario: "<flood>", Seed: 1, HostCount: hostCount, TimeScale: 1}, Index: index, Check: summary,
		Usage: Usage{WindowSeconds: 10, RelayCPUSeconds: 2, FederationBytes: 5000, Phases: []Phase{{Name: PhaseRelease, RelayCPUSeconds: 2}, {Name: PhaseAudit, RelayCPUSeconds: 3}}},
	}
}

// mergeHosts saves each host in a subdirectory of its own.
func mergeHosts(t *testing.T, hosts ...Host) (*Report, error) {
	t.Helper()
	directory := t.TempDir()
	for index, host := range hosts {
		if err := WriteHost(filepath.Join(directory, fmt.Sprint(index)), host); err != nil {
			t.Fatal(err)
		}
	}
	return Merge(directory)
}

func writeReport(t *testing.T, hosts ...Host) (encoded []byte, page string) {
	t.Helper()
	report, err := mergeHosts(t, hosts...)
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	if err := report.Write(directory); err != nil {
		t.Fatal(err)
	}
	encoded, jsonErr := os.ReadFile(filepath.Join(directory, "report.json"))
	html, htmlErr := os.ReadFile(filepath.Join(directory, "report.html"))
	if jsonErr != nil || htmlErr != nil {
		t.Fatal(jsonErr, htmlErr)
	}
	return encoded, string(html)
}

func TestReportHasTheDocumentedFields(t *testing.T) {
	encoded, page := writeReport(t, makeHost(0, 2), makeHost(1, 2))
	var document any
	if err := json.Unmarshal(encoded, &document); err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]any{
		"passed": true, "contact_deliveries": 2000.0, "relay_cpu_seconds": 4.0, "federation_bytes": 10000.0,
		"deliveries_per_relay_cpu_second": 500.0, "deliveries_per_second": 200.0, "faults_fired.kill": 2.0,
		"deliveries_per_relay_cpu_second_with_fetch": 200.0,
		"promises.reach.checked":                     2000.0, "promises.no_regression.violations": 0.0, "promises.drain.violations": 0.0,
		"promises.budget.violations": 0.0, "promises.privacy.checked": 0.0,
		"save_to_applied_seconds.p50": 0.0, "release_to_applied_seconds.p99": 0.0, "chat_latency_seconds.max": 0.0,
	} {
		actual := document
		for name := range strings.SplitSeq(path, ".") {
			object, _ := actual.(map[string]any)
			actual = object[name]
		}
		if actual != expected {
			t.Errorf("%s is %v, expected %v", path, actual, expected)
		}
	}
	if strings.Contains(page, "<flood>") || !strings.Contains(page, "&lt;flood&gt;") {
		t.Error("report.html does not escape the scenario name")
	}
}

func TestUnfinishedLatencySurvivesJSON(t *testing.T) {
	host := makeHost(0, 1)
	host.Check.ChatLatency.Unfinished = 1
	encoded, _ := writeReport(t, host)
	var report Report
	if err := json.Unmarshal(encoded, &report); err != nil || !math.IsInf(float64(report.ChatLatency.Max), 1) {
		t.Errorf("maximum is %v, expected infinity; error %v", report.ChatLatency.Max, err)
	}
}

func TestMissingHostFailsTheReport(t *testing.T) {
	report, err := mergeHosts(t, makeHost(0, 3), makeHost(2, 3))
	if err != nil {
		t.Fatal(err)
	}
	if report.Passed || report.Err() == nil || !slices.Equal(report.MissingHosts, []int{1}) {
		t.Errorf("passed is %t with missing hosts %v, expected a failure for host 1", report.Passed, report.MissingHosts)
	}
}

func TestViolationOrHostErrorFailsTheReport(t *testing.T) {
	violated, failed := makeHost(0, 1), makeHost(0, 1)
	violated.Check.Promises.Drain.Violations = 1
	failed.Errors = []string{"a client process exited"}
	for expected, host := range map[string]Host{"violations of drain: 1": violated, "host 0: a client process exited": failed} {
		report, err := mergeHosts(t, host)
		if err != nil {
			t.Fatal(err)
		}
		var text strings.Builder
		report.Print(&text)
		if report.Passed || !strings.Contains(text.String(), "Failed: "+expected) {
			t.Errorf("passed is %t, expected the failure %q in:\n%s", report.Passed, expected, &text)
		}
	}
}

func TestInconsistentHostsAreRefused(t *testing.T) {
	otherSeed := makeHost(1, 2)
	otherSeed.Run.Seed++
	otherResult := makeHost(0, 2)
	otherResult.Check.ContactDeliveries++
	for expected, second := range map[string]Host{"appears twice": otherResult, "seed 2": otherSeed} {
		if _, err := mergeHosts(t, makeHost(0, 2), second); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestCopyOfAHostFileCountsOnce(t *testing.T) {
	report, err := mergeHosts(t, makeHost(0, 2), makeHost(1, 2), makeHost(1, 2))
	if err != nil || !report.Passed || report.ContactDeliveries != 2000 {
		t.Fatalf("the report is %+v with error %v, expected a pass with 2000 deliveries", report, err)
	}
}

func FuzzParseHost(f *testing.F) {
	f.Add([]byte(`{"version":1,"run":{"host_count":1},"check":{"chat_latency":{"buckets":{"3":1}},"counters":{"chunks":2}}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		host, err := parseHost(data)
		if err != nil {
			return
		}
		total := check.NewSummary()
		total.Merge(host.Check)
		total.Settle()
		var report Report
		report.setResults(total, 1)
		if _, err := report.renderHTML(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestHostThatOthersSawFailLeavesItsPairsUnjudged(t *testing.T) {
	survivor := makeHost(0, 2)
	survivor.LostHosts, survivor.Check.Counters[check.CounterPairsNotJudged] = []int{1}, 1000
	report, err := mergeHosts(t, survivor)
	if err != nil || !report.Passed || report.JudgedShare != 0.25 || !strings.Contains(report.describeVerdict(), "25.0%") || !strings.Contains(report.describeCoverage(), "1 of 2 hosts") {
		t.Fatalf("the report is %+v with error %v, expected a pass on a quarter of the pairs", report, err)
	}
}

func TestCoverageCountsEachCauseAndNamesTheSkippedFaults(t *testing.T) {
	report := Report{LostHosts: []int{1}, Counters: map[string]int64{
		check.CounterPairsWithLostMover: 1200, check.CounterPairsWithLostRelay: 2, check.CounterPairsAwaitingRelease: 3, check.CounterPairsNotAudited: 4, check.CounterChatNotJudged: 5,
	}, FaultResults: []FaultResult{{Key: "faults.0", Kind: "relay_kill", FiredCount: 1}, {Key: "faults.1", Kind: "relay_kill"}, {Key: check.NoFault, Kind: check.NoFault}}}
	for _, expected := range []string{"1,200 pairs whose mover", "2 pairs whose update was late", "3 pairs whose update was missing", "4 pairs whose contact", "5 chat messages", "lost hosts: relay_kill (faults.1)."} {
		if coverage := report.describeCoverage(); !strings.Contains(coverage, expected) {
			t.Errorf("the coverage is %q, expected it to contain %q", coverage, expected)
		}
	}
}

func TestPageStartsWithTheBrokenPromiseAndThePlots(t *testing.T) {
	host := makeHost(0, 1)
	host.Check.Promises.Status = check.Result{Checked: 1, Violations: 1, Examples: []string{"<overstated>"}}
	host.Timeline = &timeline.Timeline{
		IntervalSeconds: 1, ChatCount: timeline.Series{1, 1, 0, 1}, ChatTotalMilliseconds: timeline.Series{10, 10, 0, 90_000}, ChatMaxMilliseconds: timeline.Series{10, 10, 0, 9},
		Faults: []timeline.Fault{{Key: "relay_gone_silent", Kind: "relay_gone_silent", Target: "relay7.test", StartSeconds: 2, EndSeconds: 2, IsPermanent: true}},
	}
	_, page := writeReport(t, host)
	requireInOrder(t, page, "<b>status</b>", "&lt;overstated&gt;", "<b>reach</b>", "relay7, permanently", "(logarithmic)", `class="mark"`, `class="permanent"`, "<table>")
	if count := strings.Count(page, "<polyline"); count != 4 {
		t.Errorf("the page has %d lines, expected two series with a gap in each", count)
	}
}

func TestPageExplainsExemptionsAndThenEachFault(t *testing.T) {
	var hosts []Host
	for index := range 2 {
		host := makeHost(index, 2)
		host.Run.Faults, host.FiredCounts = []ConfiguredFault{{Kind: "relay_kill"}, {Kind: "client_pause", IsOptional: true}}, []int64{int64(index), 0}
		host.Check.Exemptions["update_late_holder_down"] = 3
		host.Check.FaultEffects = map[string]check.FaultEffect{"faults.0": {
			DelayedUpdates: 600, AffectedUsers: 4, ResentChat: 1, Recovery: time.Duration(10+index) * time.Second,
			LongestDelay: time.Duration(90-index) * time.Second, Slowest: fmt.Sprint("<update ", index, ">"),
		}}
		var latencies check.Histogram
		latencies.AddInterval(0, time.Duration(3-index)*time.Second)
		host.Check.ChatByFault = map[string]check.Histogram{"faults.0": latencies}
		hosts = append(hosts, host)
	}
	hosts[1].Timeline = &timeline.Timeline{Faults: []timeline.Fault{{Key: "faults.0", Kind: "relay_kill", Target: "relay2.test node 1", StartSeconds: 60, EndSeconds: 120}}}
	_, page := writeReport(t, hosts...)
	requireInOrder(t, page, "6 late updates", "The relays that had the mail were down", "<b>reach</b>",
		"relay_kill (faults.0)", "Fired 1 time on relay2 node 1, between 1m0s and 2m0s.", "Delayed: 1,200 updates. The slowest took 1m30s: &lt;update 0&gt;.",
		"p99 3", "of 2 arrivals.", "Affected: 8 users.", "Repeated: 2 chat submissions.", "ended 11s after the fault did", "client_pause (faults.1)", "on no host")
}

func requireInOrder(t *testing.T, page string, texts ...string) {
	t.Helper()
	position := 0
	for _, expected := range texts {
		offset := strings.Index(page[position:], expected)
		if offset < 0 {
			t.Fatalf("%q is missing or too early in:\n%s", expected, page)
		}
		position += offset
	}
}

func TestFaultThatNeverFiredFailsTheReportUnlessOptional(t *testing.T) {
	for _, isOptional := range []bool{false, true} {
		first, second := makeHost(0, 2), makeHost(1, 2)
		first.Run.Faults = []ConfiguredFault{{Kind: "relay_kill"}, {Kind: "relay_kill", IsOptional: isOptional}, {Kind: "client_pause"}}
		second.Run.Faults, first.FiredCounts, second.FiredCounts = first.Run.Faults, []int64{1, 0, 0}, []int64{0, 0, 2}
		report, err := mergeHosts(t, first, second)
		if err != nil {
			t.Fatal(err)
		}
		if verdict := report.describeVerdict(); report.Passed != isOptional || !strings.HasSuffix(verdict, "never took effect: faults.1 (relay_kill).") {
			t.Errorf("isOptional is %t: passed is %t, with the verdict %q", isOptional, report.Passed, verdict)
		}
	}
}

func TestFailedAuditFailsTheReportAndIsNotJudged(t *testing.T) {
	host := makeHost(0, 1)
	host.Check.Counters = map[string]int64{check.CounterUsersWithFailedAudit: 2, check.CounterPairsWithFailedAudit: 250, check.CounterPairsNotJudged: 250}
	_, page := writeReport(t, host)
	requireInOrder(t, page, "verdict failed", "no verdict on 2 users whose audit failed", "80.0% of the pairs", "250 pairs whose contact&#39;s audit failed")
}

func TestVerdictStartsWithTheExpiredSettleTimeout(t *testing.T) {
	unsettled := makeHost(1, 2)
	unsettled.IsUnsettled, unsettled.Check.Promises.Reach.Violations = true, 3
	_, page := writeReport(t, makeHost(0, 2), unsettled)
	requireInOrder(t, page, "Failed: the wait for the relays to settle ended with mail still queued", "1 of 2 hosts, starting with host 1", "violations of reach: 3")
}

func TestRatiosAreScaledFromTheAuditedShare(t *testing.T) {
	host := makeHost(0, 2)
	host.LostHosts, host.Usage.RelayStoredBytes = []int{1}, 8000
	host.Check.Counters = map[string]int64{check.CounterPairsNotAudited: 900, check.CounterPairsWithFailedAudit: 100, check.CounterPairsNotJudged: 1000}
	host.Timeline = &timeline.Timeline{IntervalSeconds: 1, ContactsReached: timeline.Series{500, 500}}
	encoded, page := writeReport(t, host)
	var report Report
	if err := json.Unmarshal(encoded, &report); err != nil {
		t.Fatal(err)
	}
	actual := []float64{
		report.AuditedShare, float64(report.ContactDeliveries), float64(report.EstimatedDeliveries), report.DeliveriesPerRelayCPUSecond, report.DeliveriesPerRelayCPUSecondWithFetch,
		report.DeliveriesPerSecond, report.SustainedDeliveriesPerSecond, report.FederationBytesPerDelivery, report.StoredBytesPerDelivery,
	}
	if expected := []float64{0.25, 1000, 4000, 2000, 285.7, 400, 2000, 1.3, 2}; !slices.Equal(actual, expected) {
		t.Errorf("the figures are %v, expected %v", actual, expected)
	}
	requireInOrder(t, page, "mailboxes of 25.0% of the pairs", "estimate of 4,000", "Per relay CPU-second (scaled)", "stored bytes per delivery (scaled)")
	if _, page := writeReport(t, makeHost(0, 1)); strings.Contains(page, "scaled") {
		t.Error("the report of a complete audit has scaled figures")
	}
}
