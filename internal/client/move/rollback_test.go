package move_test

import (
	"testing"

	"example.org/vostok/internal/simtest"
)

// The holder delivers to a mailbox on the standby, and then returns to an old disk.
const rolledBackHolder = network + "user alice old\nuser dave old offline\ncontacts alice dave\n" +
	"0s add alice new\n5m backup new\n6m backup old\n20m rollback new\n25m sync alice\n"

func TestUpdateIsSentAgainAfterARollbackOfBothHolders(t *testing.T) {
	simtest.RunText(t, rolledBackHolder+"30m rollback old\n35m sync alice", simtest.Options{})
}

func TestRestartAfterARollbackOfTheHolderRepeatsNoUpdate(t *testing.T) {
	result := runWithoutVerdict(t, rolledBackHolder+"30m power_loss old for=2m\n35m sync alice")
	if len(result.Violations) > 0 || result.Summary.ContactDeliveries != 1 {
		t.Errorf("%d deliveries and the violations %q, expected 1 and none", result.Summary.ContactDeliveries, result.Violations)
	}
}

// No device has seen the holder list the delivery.
func TestTwoUnobservedRollbacksLoseNoUpdate(t *testing.T) {
	result := runWithoutVerdict(t, network+"user alice old offline\nuser dave far offline\ncontacts alice dave\n"+
		"0s add alice new\n5m backup new\n6m backup far\n20m rollback new\n30m rollback far\n35m sync alice")
	if result.Summary.ContactDeliveries == 0 {
		t.Errorf("no mailbox has the update: %q", result.Violations)
	}
}
