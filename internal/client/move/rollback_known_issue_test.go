package move_test

import (
	"testing"

	"example.org/vostok/internal/knownissue"
)

// The holder delivers to a mailbox on the standby, and both then return to an old disk.
func TestKnownIssueRollbackOfBothHoldersLosesAnUpdate(t *testing.T) {
	result := runWithoutVerdict(t, network+"user alice old\nuser dave old offline\ncontacts alice dave\n"+
		"0s add alice new\n5m backup new\n6m backup old\n20m rollback new\n25m sync alice\n30m rollback old\n35m sync alice")
	knownissue.ExpectFailure(t, result.Summary.ContactDeliveries > 0, "no mailbox has the update: %q", result.Violations)
}
