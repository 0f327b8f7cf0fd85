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

// Bob's key selects his record relays. With about three keys in ten they include r1 and not r2, so only r1 takes his locator.
func TestKnownIssueRollbackLosesTheOnlyLocator(t *testing.T) {
	const text = `
settings seed=%d
relay r0
relay r1
relay r2
relay r3
relay r4
relay r5
user alice r0 offline
user bob r0 offline
contacts alice bob
10m     destroy r0
11m     backup r1
12m     kill r3 for=5m
12m     kill r4 for=5m
12m     kill r5 for=5m
13m     move bob r2 stay=0s
14m     rollback r1
20m     move alice r2 stay=2h
3h      sync bob
`
	var violations []string
	for seed := 1; seed <= 60 && len(violations) == 0; seed++ {
		violations = Run(t, must(schedule.Parse(fmt.Sprintf(text, seed))), Options{}).Violations
	}
	if len(violations) > 0 && runner.GetPromise(violations[0]) != "reach" {
		t.Errorf("the violations are %q, expected one of reach", violations)
	}
	knownissue.ExpectFailure(t, len(violations) == 0, "%q", violations)
}
