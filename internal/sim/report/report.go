package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/check"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/sim/activity"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/timeline"
)

// CounterFailedChanges is the key in Report.Counters of the attempts to add an address
// that returned an error.
const CounterFailedChanges = "failed_change_attempts"

// CounterSkippedMailboxes is the key in Report.Counters of the former mailboxes that the audit
// did not read, because the current ones had every update.
const CounterSkippedMailboxes = "former_mailboxes_skipped"

// Report is the content of report.json.
type Report struct {
	Version int `json:"version"`
	Run
	// StartedAt is the real time at which the first host started.
	StartedAt time.Time `json:"started_at,omitzero"`
	// UnfiredFaults has the index of each of Run.Faults that never took effect.
	UnfiredFaults []int `json:"unfired_faults,omitempty"`
	// Passed is true if every host reported or was lost, with no error and no violation, and
	// every fault that is not optional took effect.
	Passed       bool     `json:"passed"`
	MissingHosts []int    `json:"missing_hosts"`
	Errors       []string `json:"errors,omitempty"`
	// LostHosts failed during the run. JudgedShare is the share of the pairs of a mover
	// and a contact with a verdict; it assumes that the lost hosts had as many as the others.
	LostHosts   []int   `json:"lost_hosts,omitempty"`
	JudgedShare float64 `json:"judged_share"`
	// UnsettledHosts had a relay with work left when the audit began.
	UnsettledHosts []int `json:"unsettled_hosts,omitempty"`
	// ResumedHosts lost power and restarted their relays. Usage lacks what these had consumed before.
	ResumedHosts []int `json:"resumed_hosts,omitempty"`

	Promises    check.Promises   `json:"promises"`
	FaultsFired map[string]int64 `json:"faults_fired"`
	// FaultResults say what each fault did.
	FaultResults []FaultResult `json:"fault_results,omitempty"`
	// SecondSets and Exemptions count what faults explain, by cause.
	SecondSets        map[string]int64 `json:"second_sets"`
	Exemptions        map[string]int64 `json:"excused"`
	ContactDeliveries int64            `json:"contact_deliveries"`
	Usage

	// AuditedShare is the share of the pairs whose contact's mailboxes were read. The rates and the figures
	// per delivery use EstimatedDeliveries, which is ContactDeliveries divided by it.
	AuditedShare        float64 `json:"audited_share"`
	EstimatedDeliveries int64   `json:"estimated_deliveries"`

	DeliveriesPerRelayCPUSecond float64 `json:"deliveries_per_relay_cpu_second"`
	DeliveriesPerSecond         float64 `json:"deliveries_per_second"`
	FederationBytesPerDelivery  float64 `json:"federation_bytes_per_delivery"`
	StoredBytesPerDelivery      float64 `json:"stored_bytes_per_delivery"`
	// DeliveriesPerRelayCPUSecondWithFetch also counts the relays' CPU time in PhaseAudit, divided by AuditedShare.
	DeliveriesPerRelayCPUSecondWithFetch float64 `json:"deliveries_per_relay_cpu_second_with_fetch"`
	// SustainedDeliveriesPerSecond leaves out the first and the last tenth of the deliveries.
	SustainedDeliveriesPerSecond float64 `json:"sustained_deliveries_per_second"`
	// RelayPeakCores is the highest CPU use of one relay process in one interval of Timeline.
	RelayPeakCores float64 `json:"relay_peak_cores"`

	SaveToApplied    Latency `json:"save_to_applied_seconds"`
	ReleaseToApplied Latency `json:"release_to_applied_seconds"`
	ChatLatency      Latency `json:"chat_latency_seconds"`
	// ChangeLatency is from a user's command until a relay has queued the announcement.
	ChangeLatency Latency `json:"change_latency_seconds"`
	// QuietChatLatency is from before the first wave, and PeakChatLatency from
	// the time in which announcements are released.
	QuietChatLatency Latency `json:"quiet_chat_latency_seconds"`
	PeakChatLatency  Latency `json:"peak_chat_latency_seconds"`
	// The healthy latencies have the samples with no fault on their path, and the faulty ones the others.
	HealthySaveToApplied   Latency `json:"healthy_save_to_applied_seconds"`
	FaultySaveToApplied    Latency `json:"faulty_save_to_applied_seconds"`
	HealthyChatLatency     Latency `json:"healthy_chat_latency_seconds"`
	FaultyChatLatency      Latency `json:"faulty_chat_latency_seconds"`
	HealthyPeakChatLatency Latency `json:"healthy_peak_chat_latency_seconds"`
	// MoverChatLatency is between two users who have both left a dead relay, from the send or the later move.
	MoverChatLatency Latency `json:"mover_chat_latency_seconds"`
	// SuddenDeath is nil if MoverChatLatency has no sample.
	SuddenDeath *SuddenDeath `json:"sudden_death,omitempty"`
	// RecordReads summarizes Timeline.RecordReads.
	RecordReads timeline.RecordReadSummary `json:"record_reads"`

	// AutomaticMoves is nil without an automatic wave.
	AutomaticMoves *AutomaticMoves `json:"automatic_moves,omitempty"`

	Timeline timeline.Timeline `json:"timeline"`
	// HostPhases say when the hosts finished each phase, and what their machines did.
	HostPhases []activity.Phase `json:"host_phases,omitempty"`

	// RecipientOrder and ChunkMembership test uploads against the contacts' activity.
	RecipientOrder  ShuffleTest `json:"recipient_order_test"`
	ChunkMembership ShuffleTest `json:"chunk_membership_test"`

	Counters map[string]int64 `json:"counters"`
	Maxima   map[string]int64 `json:"maxima"`
}

// ShuffleTest is the result of a statistical test.
type ShuffleTest struct {
	// Score is the distance from chance, in standard deviations.
	Score            float64 `json:"score"`
	DegreesOfFreedom int64   `json:"degrees_of_freedom"`
}

func summarizeShuffle(test check.ChiSquared) ShuffleTest {
	return ShuffleTest{computeRatio(test.ComputeScore(), 1), test.DegreesOfFreedom}
}

// Latency summarizes a distribution, on the scenario's clock.
type Latency struct {
	P50 Seconds `json:"p50"`
	P99 Seconds `json:"p99"`
	Max Seconds `json:"max"`
	// Count includes the Unfinished samples, which rank as infinite.
	Count      int64 `json:"count"`
	Unfinished int64 `json:"unfinished"`
}

func summarizeLatency(histogram *check.Histogram) Latency {
	return Latency{
		P50:   Seconds(histogram.ComputeQuantile(0.50)),
		P99:   Seconds(histogram.ComputeQuantile(0.99)),
		Max:   Seconds(histogram.ComputeQuantile(1)),
		Count: histogram.Count(), Unfinished: histogram.Unfinished,
	}
}

// Seconds is a latency that may be infinite. JSON has no infinity, so that
// value is encoded as null.
type Seconds float64

// MarshalJSON implements json.Marshaler.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(s), 1) {
		return []byte("null"), nil
	}
	return fmt.Appendf(nil, "%.4f", float64(s)), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Seconds) UnmarshalJSON(data []byte) error {
	*s = Seconds(math.Inf(1)) // Decoding null leaves it unchanged.
	return json.Unmarshal(data, (*float64)(s))
}

func (s Seconds) String() string {
	if math.IsInf(float64(s), 1) {
		return "unfinished"
	}
	return fmt.Sprintf("%.3f s", float64(s))
}

// Merge combines the host files in the directories and below them, and skips copies. It returns
// an error for unreadable or inconsistent files; see Report.Err for the verdict.
func Merge(directories ...string) (*Report, error) {
	report := &Report{Version: formatVersion, MissingHosts: []int{}}
	total, userHostCount := check.NewSummary(), 0
	seen, isLost, firedCounts, visited := map[int]bool{}, map[int]bool{}, map[int]int64{}, map[uint64]bool{}
	var logs []*activity.Log
	for _, directory := range directories {
		err := visitHosts(directory, visited, func(host Host) error {
			if len(seen) == 0 {
				report.Run = host.Run
			}
			if actual, expected := host.Run.describe(), report.describe(); actual != expected {
				return fmt.Errorf("is from the run %s, but earlier files are from %s", actual, expected)
			}
			if seen[host.Index] {
				return fmt.Errorf("host %d appears twice, with different results", host.Index)
			}
			seen[host.Index] = true
			if !host.HasOnlyRelays {
				userHostCount++
			}
			if host.IsUnsettled {
				report.UnsettledHosts = append(report.UnsettledHosts, host.Index)
			}
			if host.IsResumed {
				report.ResumedHosts = append(report.ResumedHosts, host.Index)
			}
			report.StartedAt = clock.Earliest(report.StartedAt, host.StartedAt)
			for index, count := range host.FiredCounts {
				firedCounts[index] += count
			}
			total.Merge(host.Check)
			report.addAutomaticMoves(host.AutomaticMoves)
			for _, index := range host.LostHosts {
				isLost[index] = true
			}
			report.merge(host.Usage)
			if host.Timeline != nil {
				report.Timeline.Merge(host.Timeline)
			}
			if host.Activity != nil {
				logs = append(logs, host.Activity)
			}
			for _, message := range host.Errors {
				report.Errors = append(report.Errors, fmt.Sprintf("host %d: %s", host.Index, message))
			}
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("read host results: %w", err)
		}
	}
	if len(seen) == 0 {
		return nil, fmt.Errorf("no file named %s is in %s", HostFilePattern, strings.Join(directories, ", "))
	}
	for index := range report.HostCount {
		if !seen[index] && isLost[index] {
			report.LostHosts = append(report.LostHosts, index)
		} else if !seen[index] {
			report.MissingHosts = append(report.MissingHosts, index)
		}
	}
	for index := range report.Faults {
		// A host that was lost or has resumed may have fired the fault.
		if firedCounts[index] == 0 && len(report.LostHosts)+len(report.ResumedHosts) == 0 {
			report.UnfiredFaults = append(report.UnfiredFaults, index)
		}
	}
	total.Settle()
	slices.Sort(report.UnsettledHosts)
	report.HostPhases = activity.Summarize(logs, hostPhaseNames)
	if slices.Sort(report.ResumedHosts); len(report.ResumedHosts) > 0 {
		report.Notes = append(report.Notes, fmt.Sprintf("%d hosts lost power and resumed. The CPU time, operations and bytes of their relays count only from then.", len(report.ResumedHosts)))
	}
	report.setResults(total, float64(userHostCount)/float64(max(report.HostCount-report.RelayHostCount, 1)))
	report.setFaultResults(total, firedCounts)
	return report, nil
}

func (r Run) describe() string {
	return fmt.Sprintf("%q (seed %d, host count %d, time scale %g, commit %s)", r.Scenario, r.Seed, r.HostCount, r.TimeScale, cmp.Or(r.Commit, "unknown"))
}

// setResults takes the summary of the hosts that reported, which have reportedShare of the users.
func (r *Report) setResults(total *check.Summary, reportedShare float64) {
	r.Promises, r.FaultsFired, r.ContactDeliveries = total.Promises, total.FaultsFired, total.ContactDeliveries
	r.SecondSets, r.Exemptions, r.Counters, r.Maxima = total.SecondSets, total.Exemptions, total.Counters, total.Maxima
	r.RecipientOrder, r.ChunkMembership = summarizeShuffle(total.RecipientOrder), summarizeShuffle(total.ChunkMembership)
	r.SaveToApplied = summarizeLatency(&total.SaveToApplied)
	r.ReleaseToApplied = summarizeLatency(&total.ReleaseToApplied)
	r.ChatLatency, r.ChangeLatency = summarizeLatency(&total.ChatLatency), summarizeLatency(&r.Timeline.Changes)
	r.QuietChatLatency, r.PeakChatLatency = summarizeLatency(&r.Timeline.QuietChat), summarizeLatency(&r.Timeline.PeakChat)
	r.RelayPeakCores = r.Timeline.GetPeakRelayCores()
	r.setRatios(reportedShare)
	if judged := float64(r.Promises.Reach.Checked); judged > 0 {
		r.JudgedShare = reportedShare * judged / max(judged+float64(r.Counters[check.CounterPairsNotJudged]), 1)
	}
	r.HealthySaveToApplied, r.FaultySaveToApplied = summarizeLatency(&total.HealthySaveToApplied), summarizeLatency(&total.FaultySaveToApplied)
	r.HealthyChatLatency, r.FaultyChatLatency = summarizeLatency(&total.HealthyChat), summarizeLatency(&total.FaultyChat)
	r.HealthyPeakChatLatency = summarizeLatency(&total.HealthyPeakChat)
	r.MoverChatLatency, r.RecordReads = summarizeLatency(&total.MoverChat), r.Timeline.SummarizeRecordReads()
	r.SuddenDeath = summarizeSuddenDeath(total)
	r.Passed = r.Err() == nil
}

// setRatios scales the audited deliveries to the whole run, because Usage covers all deliveries.
func (r *Report) setRatios(reportedShare float64) {
	r.AuditedShare = reportedShare
	if unread := r.Counters[check.CounterPairsNotAudited] + r.Counters[check.CounterPairsWithFailedAudit]; unread > 0 {
		r.AuditedShare *= 1 - float64(unread)/float64(max(r.Promises.Reach.Checked+r.Counters[check.CounterPairsNotJudged], unread))
	}
	if r.AuditedShare == 0 {
		return
	}
	deliveries := float64(r.ContactDeliveries) / r.AuditedShare
	r.EstimatedDeliveries = int64(math.Round(deliveries))
	r.SustainedDeliveriesPerSecond = math.Round(r.Timeline.ComputeSustainedRate() / r.AuditedShare)
	r.DeliveriesPerRelayCPUSecond = computeRatio(deliveries, r.RelayCPUSeconds)
	r.DeliveriesPerRelayCPUSecondWithFetch = computeRatio(deliveries, r.RelayCPUSeconds+r.getAuditCPUSeconds()/r.AuditedShare)
	r.DeliveriesPerSecond = computeRatio(deliveries, r.WindowSeconds)
	r.FederationBytesPerDelivery = computeRatio(float64(r.FederationBytes), deliveries)
	r.StoredBytesPerDelivery = computeRatio(float64(r.RelayStoredBytes), deliveries)
}

// computeRatio rounds to one decimal, and returns 0 for a divisor of 0.
func computeRatio(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(10*dividend/divisor) / 10
}

// Err returns why the run failed, or nil if it passed.
func (r *Report) Err() error {
	var problems []string
	if count := len(r.UnsettledHosts); count > 0 {
		problems = append(problems, fmt.Sprintf("the wait for the relays to settle ended with mail still queued, or other work left, on %d of %d hosts, "+
			"starting with host %d, so a delivery that the audit did not find may be late and not lost", count, r.HostCount, r.UnsettledHosts[0]))
	}
	if count := len(r.MissingHosts); count > 0 {
		problems = append(problems, fmt.Sprintf("results are missing for %d of %d hosts, starting with host %d", count, r.HostCount, r.MissingHosts[0]))
	}
	if count := r.Counters[check.CounterUsersWithFailedAudit]; count > 0 {
		problems = append(problems, "no verdict on "+formatAmount(count, "user")+" whose audit failed")
	}
	if r.Promises.Reach.Checked == 0 && r.Counters[check.CounterPairsNotJudged] > 0 {
		problems = append(problems, "no pair of a mover and a contact was judged")
	}
	for _, promise := range r.Promises.List() {
		if promise.Violations > 0 {
			problems = append(problems, fmt.Sprintf("violations of %s: %d", promise.Name, promise.Violations))
		}
	}
	if len(r.Errors) > 0 {
		problems = append(problems, r.Errors[0])
	}
	problems = append(problems, r.AutomaticMoves.listFailures()...)
	if unfired := r.describeUnfiredFaults(false); problems == nil && unfired != "" {
		return errors.New("these faults never took effect: " + unfired)
	} else if problems == nil {
		return nil
	}
	return errors.New(strings.Join(problems, "; "))
}

// describeUnfiredFaults names the optional or the other UnfiredFaults as --set does, or returns "".
func (r *Report) describeUnfiredFaults(isOptional bool) string {
	var names []string
	for _, index := range r.UnfiredFaults {
		if r.Faults[index].IsOptional == isOptional {
			names = append(names, fmt.Sprintf("%s (%s)", history.FormatFaultKey(index), r.Faults[index].Kind))
		}
	}
	return strings.Join(names, ", ")
}

// Write saves report.json and report.html in directory.
func (r *Report) Write(directory string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return fmt.Errorf("encode report: %w", err)
	}
	page, err := r.renderHTML()
	if err != nil {
		return fmt.Errorf("render report: %w", err)
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return fmt.Errorf("create report directory: %w", err)
	}
	return errors.Join(
		atomicfile.Write(filepath.Join(directory, "report.json"), append(data, '\n'), 0o644),
		atomicfile.Write(filepath.Join(directory, "report.html"), page, 0o644),
	)
}
