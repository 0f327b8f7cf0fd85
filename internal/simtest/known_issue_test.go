package simtest

import (
	"fmt"
	"testing"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/simtest/runner"
	"example.org/vostok/internal/simtest/schedule"
)

// TestKnownIssueSchedules runs the schedules of the open bugs. Only the runtime overlay
// replays them exactly, so only with it does a violation of another promise fail the test.
func TestKnownIssueSchedules(t *testing.T) {
	for _, issue := range must(runner.ReadKnownIssues("testdata/known-issues")) {
		t.Run(issue.Name, func(t *testing.T) {
			violations := Run(t, must(schedule.Parse(issue.Text)), Options{}).Violations
			if HasOverlay() && !issue.CoversViolations(violations) {
				t.Errorf("the violations are %q, expected only the promises that the first line names", violations)
			}
			knownissue.ExpectFailure(t, len(violations) == 0, "%q", violations)
		})
	}
}

// The update is up to 35 s late, depending on the alignment of the releases, and in time with about one seed in eight.
func TestKnownIssueStandbyWithoutALeaseIsLateAfterAFurtherUpload(t *testing.T) {
	const text = `
settings no_record_relays round_trip=10ms seed=%d
relay r0
relay r1
relay r2
relay r4
user bob r2 offline
user carol r1 offline
user dave r2 offline
user frank r0
contacts frank bob carol dave
9m37.23s  move dave r4
9m37.23s  move dave r1 stay=2m
10m26.89s add frank r4
22m23.21s partition r1 for=40m from=r4
24m30.39s add carol r4
`
	var violations []string
	for seed := 1; seed <= 12 && len(violations) == 0; seed++ {
		violations = Run(t, must(schedule.Parse(fmt.Sprintf(text, seed))), Options{}).Violations
	}
	if len(violations) > 0 && runner.GetPromise(violations[0]) != "reach" {
		t.Errorf("the violations are %q, expected one of reach", violations)
	}
	knownissue.ExpectFailure(t, len(violations) == 0, "%q", violations)
}
