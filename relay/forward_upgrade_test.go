package relay_test

import (
	"testing"

	"example.org/vostok/relay/relaytest"
)

// In the store in the archive, release 7266670 has queued two forwards of alice's drain
// to an address that does not exist.
func TestForwardOfStoreFormat2ReportsToItsDrain(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	installStore(t, relays, "testdata/forwards-format2.zip")
	relays.Restart(0)
	relays.WaitUntil("the target has refused the forwards", func() bool { return relays.GetStatus(0).QueuedDeliveries == 0 })
	if info := waitForAccountState(t, relays, "alice@relay1.test", "draining"); info.UnfetchedMessages != 2 {
		t.Fatalf("the account is %+v, expected 2 unfetched messages", info)
	}
}
