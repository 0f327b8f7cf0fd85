package engine

import (
	"strings"
	"testing"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/network"
)

func TestOverloadedRelayIsNoReasonToMove(t *testing.T) {
	advice := describeRelayProblem([]types.RelayStatus{{Address: "user@relay.test", Problem: "connect to relay.test (imap): " + network.ErrOverloaded.Error()}})
	if !strings.Contains(advice, "relay.test is overloaded") || strings.Contains(advice, "vostok move") {
		t.Errorf("the advice is %q, expected one that names the overload and no move", advice)
	}
}
