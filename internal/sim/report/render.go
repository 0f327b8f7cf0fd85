package report

import (
	"bytes"
	"cmp"
	_ "embed" // for the page template
	"fmt"
	"html/template"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"example.org/vostok/internal/check"
)

// maxShownErrors limits the errors on the page; report.json has all.
const maxShownErrors = 10

//go:embed report.html.tmpl
var pageTemplate string

// table is one section of the text and of the HTML report.
type table struct {
	Header []string
	Rows   [][]string
}

func (t *table) addRow(cells ...any) {
	row := make([]string, len(cells))
	for index, cell := range cells {
		row[index] = fmt.Sprint(cell)
	}
	t.Rows = append(t.Rows, row)
}

func buildCountTable(subject, unit string, counts map[string]int64) table {
	result := table{Header: []string{subject, unit}}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		result.addRow(name, counts[name])
	}
	return result
}

// listPromises returns the verdicts, those with violations first.
func (r *Report) listPromises() []check.NamedResult {
	promises := r.Promises.List()
	slices.SortStableFunc(promises, func(a, b check.NamedResult) int { return cmp.Compare(min(b.Violations, 1), min(a.Violations, 1)) })
	return promises
}

func (r *Report) buildPromiseTable() table {
	promises := table{Header: []string{"Promise", "Checked", "Violations"}}
	for _, promise := range r.listPromises() {
		promises.addRow(promise.Name, promise.Checked, promise.Violations)
	}
	return promises
}

// buildPhaseTable has a column for each phase, and a row for each operation.
func (r *Report) buildPhaseTable(operations []string) table {
	result := table{Header: []string{"Relays, by phase"}}
	seconds, cpuSeconds := []any{"seconds"}, []any{"CPU-seconds"}
	for _, phase := range r.Phases {
		result.Header = append(result.Header, phase.Name)
		seconds, cpuSeconds = append(seconds, fmt.Sprintf("%.0f", phase.Seconds)), append(cpuSeconds, fmt.Sprintf("%.1f", phase.RelayCPUSeconds))
	}
	if len(r.Phases) > 0 {
		result.addRow(seconds...)
		result.addRow(cpuSeconds...)
	}
	for _, name := range operations {
		row, total := []any{name}, int64(0)
		for _, phase := range r.Phases {
			row, total = append(row, abbreviateCount(phase.Operations[name])), total+phase.Operations[name]
		}
		if total != 0 {
			result.addRow(row...)
		}
	}
	return result
}

// buildMainTables returns the sections that both formats show after the promises.
func (r *Report) buildMainTables() []table {
	latencies := table{Header: []string{"Latency", "Samples", "p50", "p99", "Max"}}
	addLatency := func(name string, latency Latency) {
		if latency.Count > 0 {
			latencies.addRow(name, latency.Count, latency.P50, latency.P99, latency.Max)
		}
	}
	addLatency("relay change", r.ChangeLatency)
	addLatency("save to applied", r.SaveToApplied)
	addLatency("release to applied", r.ReleaseToApplied)
	addLatency("chat", r.ChatLatency)
	addLatency("chat, quiet", r.QuietChatLatency)
	addLatency("chat, at peak", r.PeakChatLatency)
	addLatency("chat, both left a dead relay", r.MoverChatLatency)
	if r.FaultySaveToApplied.Count+r.FaultyChatLatency.Count > 0 {
		addLatency("save to applied, healthy path", r.HealthySaveToApplied)
		addLatency("save to applied, faulty path", r.FaultySaveToApplied)
		addLatency("chat, healthy path", r.HealthyChatLatency)
		addLatency("chat, faulty path", r.FaultyChatLatency)
		addLatency("chat, healthy path, at peak", r.HealthyPeakChatLatency)
	}
	costs := table{Header: []string{"Measurement", "Value"}}
	costs.addRow("contact deliveries", r.ContactDeliveries)
	scaled := r.getScaledSuffix()
	if scaled != "" {
		costs.addRow("contact deliveries"+scaled, r.EstimatedDeliveries)
	}
	costs.addRow("applied by a real client", r.Counters[check.CounterAppliedDeliveries])
	costs.addRow("failed attempts to add an address", r.Counters[CounterFailedChanges])
	costs.addRow("measured window", fmt.Sprintf("%.1f s", r.WindowSeconds))
	costs.addRow("sustained deliveries per second"+scaled, fmt.Sprintf("%.0f", r.SustainedDeliveriesPerSecond))
	costs.addRow("peak cores of the busiest relay", r.RelayPeakCores)
	costs.addRow("record reads per second", r.RecordReads)
	costs.addRow("relay CPU", fmt.Sprintf("%.1f s", r.RelayCPUSeconds))
	costs.addRow("deliveries per relay CPU-second"+scaled, r.DeliveriesPerRelayCPUSecond)
	costs.addRow("the same, with the audit's fetch"+scaled, r.DeliveriesPerRelayCPUSecondWithFetch)
	costs.addRow("former mailboxes that the audit skipped", r.Counters[CounterSkippedMailboxes])
	costs.addRow("federation bytes per delivery"+scaled, r.FederationBytesPerDelivery)
	costs.addRow("stored bytes per delivery"+scaled, r.StoredBytesPerDelivery)
	costs.addRow("peak memory of the largest relay", fmt.Sprintf("%d MiB", r.RelayPeakMemoryBytes>>20))
	return slices.DeleteFunc([]table{
		r.AutomaticMoves.buildTable(), r.SuddenDeath.buildTable(), latencies, costs, r.buildFinishTable(), r.buildLoadTable(), r.buildPhaseTable(slices.Sorted(maps.Keys(r.Operations))),
	}, func(section table) bool { return len(section.Rows) == 0 })
}

func (r *Report) buildNodeTable() table {
	nodes := table{Header: []string{"Relay node", "Initial accounts", "CPU-seconds", "Peak memory, MiB", "Disk, MiB"}}
	for _, node := range r.RelayNodes {
		nodes.addRow(node.Name, node.AccountCount, node.CPUSeconds, node.PeakMemoryBytes>>20, node.DiskBytes>>20)
	}
	return nodes
}

// listProblems returns the host errors and the examples of violations.
func (r *Report) listProblems() []string {
	problems := slices.Clone(r.Errors)
	if r.AutomaticMoves != nil {
		problems = append(problems, r.AutomaticMoves.Examples...)
	}
	for _, promise := range r.Promises.List() {
		for _, example := range promise.Examples {
			problems = append(problems, promise.Name+": "+example)
		}
	}
	return problems
}

func (r *Report) describeVerdict() string {
	if err := r.Err(); err != nil {
		return "Failed: " + err.Error() + "."
	}
	verdict := "Passed: no violations."
	if r.isPartial() {
		verdict = fmt.Sprintf("Passed: no violations in the %.1f%% of the pairs that were judged.", 100*r.JudgedShare)
	}
	if exemptCount, secondSetCount := sumCounts(r.Exemptions), sumCounts(r.SecondSets); exemptCount+secondSetCount > 0 {
		verdict += fmt.Sprintf(" Exempt from the checks: %d deliveries and %d second sets.", exemptCount, secondSetCount)
	}
	if unfired := r.describeUnfiredFaults(true); unfired != "" {
		verdict += " These optional faults never took effect: " + unfired + "."
	}
	return verdict
}

func (r *Report) isPartial() bool {
	return len(r.LostHosts) > 0 || r.Counters[check.CounterUsersNotAudited]+r.Counters[check.CounterUsersWithFailedAudit]+r.Counters[check.CounterPairsNotJudged] > 0
}

// getScaledSuffix returns the end of the label of a figure that uses EstimatedDeliveries.
func (r *Report) getScaledSuffix() string {
	if r.AuditedShare == 0 || r.AuditedShare == 1 {
		return ""
	}
	return " (scaled)"
}

// describeScaling explains the figures with getScaledSuffix, or returns "".
func (r *Report) describeScaling() string {
	if r.getScaledSuffix() == "" {
		return ""
	}
	text := fmt.Sprintf("The audit read the mailboxes of %.1f%% of the pairs, and found %s deliveries. Figures marked as scaled use the estimate of %s for all pairs, "+
		"and divide the audit's CPU time by the same share. The plot of reached contacts is not scaled.",
		100*r.AuditedShare, formatCount(r.ContactDeliveries), formatCount(r.EstimatedDeliveries))
	if len(r.LostHosts)+len(r.MissingHosts) > 0 {
		text += " The CPU time and the bytes of relays on lost or missing hosts are not counted."
	}
	return text
}

// describeCoverage says which pairs have no verdict, or returns "".
func (r *Report) describeCoverage() string {
	if !r.isPartial() {
		return ""
	}
	text := fmt.Sprintf("%.1f%% of the pairs of a mover and a contact were judged.", 100*r.JudgedShare)
	if len(r.LostHosts) > 0 {
		text += fmt.Sprintf(" %d of %d hosts were lost, and nobody could count the pairs whose contact was on one.", len(r.LostHosts), r.HostCount)
	}
	if count := r.Counters[check.CounterUsersNotAudited]; count > 0 {
		text += fmt.Sprintf(" The audit had no time for %s, chosen at random.", formatAmount(count, "user"))
	}
	var unjudged []string
	for _, cause := range []struct{ counter, noun, reason string }{
		{check.CounterPairsWithLostMover, "pair", "whose mover was on a lost host"},
		{check.CounterPairsWithLostRelay, "pair", "whose update was late or missing after the loss of a relay of either user"},
		{check.CounterPairsAwaitingRelease, "pair", "whose update was missing, but not yet due after the loss of two record relays"},
		{check.CounterPairsNotAudited, "pair", "whose contact was not audited"},
		{check.CounterPairsWithFailedAudit, "pair", "whose contact's audit failed"},
		{check.CounterChatNotJudged, "chat message", "with a lost relay or a recipient who was not audited"},
	} {
		if count := r.Counters[cause.counter]; count > 0 {
			unjudged = append(unjudged, formatAmount(count, cause.noun)+" "+cause.reason)
		}
	}
	if unjudged != nil {
		text += " Without a verdict: " + strings.Join(unjudged, "; ") + "."
	}
	var untested []string
	for _, result := range r.FaultResults {
		if result.FiredCount == 0 && result.Key != result.Kind && len(r.LostHosts) > 0 {
			untested = append(untested, formatFaultTitle(result.Key, result.Kind))
		}
	}
	if untested != nil {
		text += " These faults were skipped, or ran only on lost hosts: " + strings.Join(untested, ", ") + "."
	}
	return text
}

// formatCount separates the thousands.
func formatCount(count int64) string {
	if count < 1000 {
		return fmt.Sprint(count)
	}
	return fmt.Sprintf("%s,%03d", formatCount(count/1000), count%1000)
}

// abbreviateCount returns at most 7 characters, so that a row of them fits on a phone.
func abbreviateCount(count int64) string {
	if count < 1e7 {
		return fmt.Sprint(count)
	}
	return formatNumber(float64(count))
}

// formatAmount takes a noun with a regular plural.
func formatAmount(count int64, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return formatCount(count) + " " + noun
}

func sumCounts(counts map[string]int64) (total int64) {
	for _, count := range counts {
		total += count
	}
	return total
}

func (r *Report) describeStart() string {
	if r.StartedAt.IsZero() {
		return "an unknown time"
	}
	return r.StartedAt.UTC().Format("2006-01-02 15:04:05 UTC")
}

// Print writes the report as text.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintf(w, "Scenario %s, started at %s\n\n", r.describe(), r.describeStart())
	for _, section := range append([]table{r.buildPromiseTable()}, r.buildMainTables()...) {
		columns := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
		for _, row := range slices.Insert(section.Rows, 0, section.Header) {
			fmt.Fprintln(columns, strings.Join(row, "\t"))
		}
		_ = columns.Flush() // Like fmt.Fprint, Print leaves write errors to w.
		fmt.Fprintln(w)
	}
	for _, fault := range r.describeFaults() {
		fmt.Fprintf(w, "%s: %s\n", fault.Title, strings.Join(fault.Sentences, " "))
	}
	for _, exemption := range r.listExemptions() {
		fmt.Fprintf(w, "Exempt: %s (%s). %s\n", exemption.Subject, exemption.Key, exemption.Reason)
	}
	if coverage := r.describeCoverage(); coverage != "" {
		fmt.Fprintln(w, coverage)
	}
	if scaling := r.describeScaling(); scaling != "" {
		fmt.Fprintln(w, scaling)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(w, "Note:", note)
	}
	for _, problem := range r.listProblems() {
		fmt.Fprintln(w, problem)
	}
	fmt.Fprintln(w, r.describeVerdict())
}

func (r *Report) renderHTML() ([]byte, error) {
	page, err := template.New("report").Funcs(template.FuncMap{"formatCount": formatCount}).Parse(pageTemplate)
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	err = page.Execute(&output, map[string]any{
		"Report":     r,
		"Plots":      buildPlots(&r.Timeline),
		"Start":      r.describeStart(),
		"Verdict":    r.describeVerdict(),
		"Promises":   r.listPromises(),
		"Coverage":   r.describeCoverage(),
		"Scaling":    r.describeScaling(),
		"Scaled":     r.getScaledSuffix(),
		"Exemptions": r.listExemptions(),
		"Faults":     r.describeFaults(),
		"Errors":     r.Errors[:min(len(r.Errors), maxShownErrors)],
		"Tables": append(r.buildMainTables(), r.buildNodeTable(),
			buildCountTable("Counter", "Value", r.Counters), buildCountTable("Maximum", "Value", r.Maxima)),
	})
	return output.Bytes(), err
}
