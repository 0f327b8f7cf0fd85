package run

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/peer"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/internal/sim/scenario"
	"example.org/vostok/internal/testbinary"
	"example.org/vostok/internal/testutil"
)

var executable string

func TestMain(m *testing.M) { testbinary.Run(m, &executable) }

func loadScenario(t *testing.T, name string, overrides ...string) *scenario.Scenario {
	t.Helper()
	settings, err := scenario.Load("../../../scenarios/" + name)
	if err == nil {
		settings, err = settings.ApplyOverrides(overrides)
	}
	if err != nil {
		t.Fatal(err)
	}
	return settings
}

// requireCompleteReport verifies that the run passed, and that it checked every
// delivery and every chat message of the scenario.
func requireCompleteReport(t *testing.T, settings *scenario.Scenario, result *report.Report, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if !result.Passed {
		var text strings.Builder
		result.Print(&text)
		t.Fatal(text.String())
	}
	users := population.New(settings)
	var deliveryCount, messageCount int64
	for user := range users.GetUserCount() {
		deliveryCount += int64(len(users.ListAnnouncers(user)))
		messageCount += int64(len(users.ListSentMessages(user)))
	}
	if promises := result.Promises; promises.Reach.Checked != deliveryCount || result.ContactDeliveries < deliveryCount || promises.Drain.Checked != messageCount {
		t.Errorf("found %d deliveries and checked %+v, expected %d deliveries and %d messages", result.ContactDeliveries, promises, deliveryCount, messageCount)
	}
	for _, promise := range result.Promises.List() {
		if promise.Checked == 0 && !slices.Contains([]string{"forwarding", "devices_agree", "status"}, promise.Name) {
			t.Errorf("the promise %s was never checked", promise.Name)
		}
	}
}

func TestSmokeScenario(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	settings, directory := loadScenario(t, "smoke"), t.TempDir()
	var last Progress
	result, err := Run(t.Context(), settings, Options{
		Executable: executable, ReportDirectory: directory, CPUProfileDirectory: directory,
		OnProgress: func(progress Progress) { last = progress },
	})
	requireCompleteReport(t, settings, result, err)
	last.Expected.AuditedByClient, last.Expected.SkippedMailboxes = max(last.Actual.AuditedByClient, 1), max(last.Actual.SkippedMailboxes, 1)
	if last.Phase != PhaseCheck || last.Actual != last.Expected {
		t.Errorf("the last progress is %+v", last)
	}
	if result.Counters[check.CounterChatViaOldAddress] == 0 {
		t.Error("no chat message went to an old address")
	}
	profiles, _ := filepath.Glob(filepath.Join(directory, "relay1.test.release.*.pprof"))
	if len(profiles) != 1 {
		t.Fatalf("CPU profiles of relay1.test in the release phase = %q, expected one", profiles)
	}
	for name, expected := range map[string]string{"report.json": `"contacts_reached"`, "report.html": "<polyline", filepath.Base(profiles[0]): "\x1f\x8b"} {
		if content, err := os.ReadFile(filepath.Join(directory, name)); err != nil || !strings.Contains(string(content), expected) {
			t.Errorf("%s lacks %q, error %v", name, expected, err)
		}
	}
}

// listLoopbackHosts gives each host its own loopback address, so that the ports
// after its first one are free too.
func listLoopbackHosts(t *testing.T, count, firstIndex int) (hosts []peer.Address) {
	t.Helper()
	const port = 9000
	for index := range count {
		processID := os.Getpid()
		candidate := peer.Address{Host: net.IPv4(127, byte(processID>>8)|1, byte(processID), byte(firstIndex+index)).String(), Port: port}
		hosts = append(hosts, candidate)
	}
	return hosts
}

func TestHostsShareARunWithoutACoordinator(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	settings := loadScenario(t, "mixed", "hosts.relay_cores=1", "hosts.seed_horizon=1s", "audit.apply_share=0", "audit.apply_time=1h")
	hosts, directory := listLoopbackHosts(t, 3, 1), t.TempDir()
	var workers sync.WaitGroup
	for index := range hosts {
		workers.Go(func() {
			options := Options{Executable: executable, ReportDirectory: directory, Hosts: hosts, HostIndex: index}
			if _, err := ExecuteShare(t.Context(), settings, options); err != nil {
				t.Errorf("host %d: %v", index, err)
			}
		})
	}
	workers.Wait()
	result, err := report.Merge(directory)
	requireCompleteReport(t, settings, result, err)
	gathered, err := report.Merge(filepath.Join(directory, report.CopiesDirectoryName))
	requireCompleteReport(t, settings, gathered, err)
	if page, err := os.ReadFile(filepath.Join(directory, "report.html")); err != nil || !strings.Contains(string(page), "Passed: no violations") {
		t.Errorf("the coordinator's report is %s with error %v, expected a pass", page, err)
	}
	if count := result.Counters[check.CounterAppliedDeliveries]; count != result.Promises.Reach.Checked {
		t.Errorf("clients applied %d deliveries, expected all %d within audit.apply_time", count, result.Promises.Reach.Checked)
	}
	if len(result.RelayNodes) == 0 || result.RelayNodes[0].AccountCount == 0 || result.RelayNodes[0].DiskBytes == 0 {
		t.Errorf("relay nodes are %+v, expected their accounts and disk use", result.RelayNodes)
	}
}

func TestCancelledRunRemovesItsWorkDirectory(t *testing.T) {
	temporary := t.TempDir()
	t.Setenv("TMPDIR", temporary)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := Run(ctx, loadScenario(t, "smoke"), Options{Executable: executable, OnProgress: func(progress Progress) {
		if progress.Actual != (host.Counts{}) {
			cancel()
		}
	}})
	if entries, _ := os.ReadDir(temporary); !errors.Is(err, context.Canceled) || len(entries) > 0 {
		t.Fatalf("error is %v and %v remain, expected a cancellation and no files", err, entries)
	}
}

func TestWorkDirectoryMustBeEmpty(t *testing.T) {
	if _, err := Run(t.Context(), loadScenario(t, "smoke"), Options{WorkDirectory: "."}); err == nil || !strings.Contains(err.Error(), "is not empty") {
		t.Fatalf("error is %v, expected a refusal of the directory", err)
	}
}

func TestEveryPairOfMoversChatsAfterSuddenDeath(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	settings := loadScenario(t, "sudden-death")
	result, err := Run(t.Context(), settings, Options{Executable: executable})
	requireCompleteReport(t, settings, result, err)
	if len(result.Exemptions) > 0 || result.ChatLatency.Count < result.Promises.Drain.Checked || result.ChatLatency.Max > 30*60 {
		t.Errorf("chat latency is %+v with the exemptions %v, expected every message on an online device within 30 simulated minutes",
			result.ChatLatency, result.Exemptions)
	}
}

func TestLostHostLeavesAVerdictOnTheOtherPairs(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const lostIndex = 0
	// Host 0 has relay 1, which the users leave, and it computes the rounds' results.
	// The moment of the loss decides which of the holders' timeouts expire, and so how long the test takes.
	settings := loadScenario(t, "smoke", "time_scale=10", "timers.hold=40s", "settle_timeout=30m", "chat.duration=70s", "chat.messages_per_second=0.8")
	hosts, directory := listLoopbackHosts(t, 3, 10), t.TempDir()
	var workers sync.WaitGroup
	for index := range hosts {
		workers.Go(func() {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			_, err := ExecuteShare(ctx, settings, Options{
				Executable: executable, ReportDirectory: directory, Hosts: hosts, HostIndex: index, SilenceTimeout: 5 * time.Second,
				OnProgress: func(progress Progress) {
					if index == lostIndex && progress.Actual.Changes > 0 {
						cancel()
					}
				},
			})
			if (err != nil) != (index == lostIndex) {
				t.Errorf("host %d returned %v", index, err)
			}
		})
	}
	workers.Wait()
	result, err := report.Merge(directory)
	if err != nil {
		t.Fatal(err)
	}
	if !result.Passed || !slices.Equal(result.LostHosts, []int{lostIndex}) || result.JudgedShare <= 0 || result.JudgedShare > 0.67 {
		t.Errorf("the verdict is %v with the lost hosts %v on %v of the pairs; promises: %+v", result.Err(), result.LostHosts, result.JudgedShare, result.Promises)
	}
	if losses := result.FaultResults; len(losses) == 0 || losses[0].Key != check.HostLossKind || !slices.Equal(losses[0].Targets, []string{"host 0 (relay1.test, relay4.test)"}) {
		t.Errorf("the faults' results are %+v, expected the loss of host 0 with its relays first", losses)
	}
	if _, err := os.Stat(filepath.Join(directory, "report.json")); err != nil {
		t.Errorf("the next host has not replaced the coordinator: %v", err)
	}
}

func TestPartitionCutsDevicesOff(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	settings := loadScenario(t, "smoke", "time_scale=10", "timers.hold=40s", "settle_timeout=30m", "network.round_trip=20ms", "chat.file_share=0.2", "chat.file_bytes=100000")
	settings.Waves[0].NoticeAt.Duration = time.Millisecond
	settings.Faults = []scenario.Fault{
		{Kind: "relay_partition", Count: 1, Targets: 1, Relays: settings.Waves[0].PopularRelays[:1], Duration: scenario.Duration{Duration: time.Minute}},
		{Kind: "relay_partition", Count: 1, Targets: 1, Relays: []int{1}, From: 3, Duration: scenario.Duration{Duration: time.Minute}},
	}
	result, err := Run(t.Context(), settings, Options{Executable: executable})
	requireCompleteReport(t, settings, result, err)
	// No user can sign up on the partitioned relay, so the last update follows the partition.
	if reached := result.Timeline.ContactsReached; int64(len(reached))*result.Timeline.IntervalSeconds < 100 || result.FaultsFired["relay_partition"] < 2 || result.FaultyChatLatency.Count == 0 {
		t.Errorf("contacts were reached in the seconds %v, with the faults %v and the latency %+v", reached, result.FaultsFired, result.FaultyChatLatency)
	}
	// The partitions end together, so a delay can count for either.
	if first, second := result.FaultResults[0], result.FaultResults[1]; first.FiredCount != 1 || first.AffectedUsers+second.AffectedUsers == 0 {
		t.Errorf("the faults' results are %+v and %+v, expected that the first fired once, and that they delayed users", first, second)
	}
	if result.Operations["commits"] == 0 || len(result.Phases) < 3 || result.Phases[len(result.Phases)-1].Name != report.PhaseAudit {
		t.Errorf("the operations are %v and the phases %+v", result.Operations, result.Phases)
	}
}

func TestInterruptedRunReplacesTheEarlierReport(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for _, name := range []string{"report.json", "report.html", "host-0.json", "host-1.json"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte("Passed"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, runErr := Run(ctx, loadScenario(t, "smoke"), Options{Executable: executable, ReportDirectory: directory, OnProgress: func(Progress) { cancel() }})
	page, readErr := os.ReadFile(filepath.Join(directory, "report.html"))
	merged, err := report.Merge(directory)
	if err := errors.Join(readErr, err); err != nil || runErr == nil {
		t.Fatalf("Run = %v, and reading its results = %v; expected only the first to fail", runErr, err)
	}
	if merged.Passed || merged.StartedAt.IsZero() || merged.Commit == "" || !strings.Contains(string(page), "the run did not complete") {
		t.Errorf("passed is %t, the start %v and the commit %q, with the page %s", merged.Passed, merged.StartedAt, merged.Commit, page)
	}
}

func TestFaultThatNeverFiresFailsTheRun(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	settings := loadScenario(t, "smoke")
	// No simulated user exports a device.
	settings.Faults = []scenario.Fault{
		{Kind: "client_crash_point", Count: 1, Targets: 1, Duration: scenario.Duration{Duration: time.Second}, Points: []string{"client.device.after-reserve"}},
		{Kind: "client_wrong_clock", Count: 1, Targets: 1, Offset: scenario.Duration{Duration: time.Second}, IsOptional: true},
	}
	result, err := Run(t.Context(), settings, Options{Executable: executable})
	if err != nil {
		t.Fatal(err)
	}
	if result.Passed || !slices.Contains(result.UnfiredFaults, 0) {
		t.Errorf("passed is %t with the unfired faults %v, expected a failure for fault 0", result.Passed, result.UnfiredFaults)
	}
	for _, drawn := range result.Timeline.Faults {
		if drawn.Kind == "client_wrong_clock" && !drawn.IsPermanent {
			t.Errorf("the timeline has %+v, expected a permanent fault", drawn)
		}
	}
}

func TestFaultOfALeaderWaitsForAnElection(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	settings := loadScenario(t, "smoke", "relays.replicated=[5]", "time_scale=10", "timers.hold=40s", "settle_timeout=30m")
	hitNode := func(kind scenario.FaultKind, node scenario.NodeRole, at, duration time.Duration) scenario.Fault {
		return scenario.Fault{Kind: kind, Count: 1, Targets: 1, Relays: []int{5}, Node: node, At: scenario.Duration{Duration: at}, Duration: scenario.Duration{Duration: duration}}
	}
	// The first two faults leave one node until long after the start of the third.
	settings.Faults = []scenario.Fault{
		hitNode("relay_kill", scenario.RoleFollower, 0, 2*time.Minute),
		hitNode("relay_kill", scenario.RoleLeader, 10*time.Second, 110*time.Second),
		hitNode("relay_pause", scenario.RoleLeader, 50*time.Second, time.Second),
	}
	result, err := Run(t.Context(), settings, Options{Executable: executable})
	if err != nil {
		t.Fatal(err)
	}
	if len(result.UnfiredFaults) > 0 {
		t.Errorf("the faults %v never took effect, expected all to", result.UnfiredFaults)
	}
}
