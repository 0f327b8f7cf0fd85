package move_test

import (
	"testing"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/simtest"
	"example.org/vostok/internal/simtest/schedule"
)

func runWithoutVerdict(t *testing.T, text string) simtest.Result {
	parsed, err := schedule.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	result := simtest.Run(t, parsed, simtest.Options{})
	if result.Summary == nil {
		t.Fatalf("the run has no summary: %q", result.Violations)
	}
	return result
}

// Each address of a contact gets its own key packet and ID, so that no relay can pair them.
func TestKnownIssueTwoAddressesDrainIntoOneMailbox(t *testing.T) {
	summary := runWithoutVerdict(t, offlineMover+"0s add carol second\n20m move alice new\n21m move carol spare\n1h sync bob").Summary
	copyCount := summary.Counters[check.CounterRepeatedCopies] + summary.Counters[check.CounterMergedCopies]
	knownissue.ExpectFailure(t, copyCount == 0, "%d further copies", copyCount)
}

func TestKnownIssueOnlyHolderStopsWhileAllDevicesAreOff(t *testing.T) {
	exemptions := runWithoutVerdict(t, offlineMover+"0s move alice new\n5m kill new for=2h").Summary.Exemptions
	knownissue.ExpectFailure(t, len(exemptions) == 0, "the updates are late: %v", exemptions)
}

// The device crashes in its second change, and uploads it when the standby's deferral has ended.
func TestKnownIssueUploadAfterTheDeferralCostsASecondSet(t *testing.T) {
	summary := runWithoutVerdict(t, withStandby+"4m crash alice client.announce.before-upload for=25m\n5m add alice spare\n31m sync alice\n1h sync bob").Summary
	knownissue.ExpectFailure(t, len(summary.SecondSets) == 0, "the second sets are %v, expected none", summary.SecondSets)
}
