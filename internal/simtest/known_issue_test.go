package simtest

import (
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
