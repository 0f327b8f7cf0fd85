package host

import (
	"fmt"
	"io"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/internal/client/move"
)

func TestOnlyTheRefusalToRemoveTheLastWorkingAddressIsExpected(t *testing.T) {
	refusal := fmt.Errorf("remove: %w", move.ErrNoReachableAddress)
	for _, test := range []struct {
		err      error
		kept     client.Address
		expected bool
	}{
		{refusal, "alice@gone.test", true},
		{refusal, "alice@running.test", false},
		{io.ErrUnexpectedEOF, "alice@gone.test", false},
		{nil, "alice@gone.test", false},
	} {
		const removed = "alice@old.test"
		actual := isExpectedRefusal(test.err, []client.Address{removed, test.kept}, removed, func(domain string) bool { return domain == "gone.test" })
		if actual != test.expected {
			t.Errorf("error %v with %s kept gives %t, expected %t", test.err, test.kept, actual, test.expected)
		}
	}
}
