package move_test

import (
	"testing"

	"example.org/vostok/internal/knownissue"
)

// No device has seen the holder list the delivery.
func TestKnownIssueTwoUnobservedRollbacksLoseAnUpdate(t *testing.T) {
	result := runWithoutVerdict(t, network+"user alice old offline\nuser dave far offline\ncontacts alice dave\n"+
		"0s add alice new\n5m backup new\n6m backup far\n20m rollback new\n30m rollback far\n35m sync alice")
	knownissue.ExpectFailure(t, result.Summary.ContactDeliveries > 0, "no mailbox has the update: %q", result.Violations)
}
