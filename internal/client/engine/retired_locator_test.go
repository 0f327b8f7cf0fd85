package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/relay/relaytest"
)

// The phone has read every copy of the account record before the laptop retires the locator. One record relay
// misses that change, so the phone's compare-and-swap succeeds there, and only the other copies show the conflict.
func TestRecordRelayThatMissedARetirementGetsNoLaterAddressUnderTheRetiredLocator(t *testing.T) {
	t.Parallel()
	const staleRelayIndex = 3
	relays := relaytest.Start(t, 6, relaytest.Options{Configure: suggestRecordRelays("relay4.test", "relay5.test", "relay6.test")})
	laptop := createTestDevice(t, relays, 0)
	phone := laptop.linkSibling()
	syncDevices(laptop, phone, laptop)
	before, err := phone.Records.ReadAccount()
	require.NoError(t, err)
	retiredKey, _, err := phone.Records.SealLocator(before)
	require.NoError(t, err)
	expected, err := relays.API().GetRecord(t.Context(), relays.Domain(staleRelayIndex), retiredKey)
	if err != nil || expected == nil {
		t.Fatalf("GetRecord = %v, %v; expected the first locator", expected, err)
	}

	phone.Options.OnEvent = func(event types.Event) {
		if _, isProposal := event.(types.ChangeProposed); isProposal {
			relays.Stop(staleRelayIndex)
			laptop.retireLocator(1)
			relays.Restart(staleRelayIndex)
		}
	}
	phone.moveTo(2)
	syncDevices(phone)
	if addresses, err := phone.ListAddresses(); err != nil || len(addresses) != 2 {
		t.Fatalf("ListAddresses = %v, %v; expected the new addresses of both devices", addresses, err)
	}
	actual, err := relays.API().GetRecord(t.Context(), relays.Domain(staleRelayIndex), retiredKey)
	if err != nil || actual == nil {
		t.Fatalf("GetRecord = %v, %v; expected the retired locator", actual, err)
	}
	if actual.Sequence>>32 != expected.Sequence>>32 {
		t.Errorf("the retired locator has the version %d, expected %d", actual.Sequence>>32, expected.Sequence>>32)
	}
}
