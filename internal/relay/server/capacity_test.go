package server_test

import (
	"slices"
	"strings"
	"testing"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/server"
)

func TestAdvertisedCapacityFollowsTheMachineAndOverloadIsReported(t *testing.T) {
	const connectionLimit = 5
	relays := startLimitedRelay(t, func(limits *server.LimitsConfig) { limits.Connections = connectionLimit })
	requireState := func(expectedFreeCount uint64, expectsProblem bool) {
		t.Helper()
		var freeCount uint64
		relays.WaitUntil("the relay accepts a request", func() bool {
			info, err := relays.API().GetInfo(t.Context(), relays.Domain(0))
			freeCount = info.FreeAccounts
			return err == nil
		})
		status, err := relays.Server(0).GetFullStatus(t.Context())
		requireNoError(t, err)
		hasProblem := slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, "limit of 5 connections") })
		if freeCount != expectedFreeCount || hasProblem != expectsProblem {
			t.Errorf("the relay advertises %d accounts and has the problems %q, expected %d and an overload: %t", freeCount, status.Problems, expectedFreeCount, expectsProblem)
		}
	}
	requireState(2*connectionLimit, false)
	var closeFunctions []func() error
	for range connectionLimit + 1 {
		connection, err := relays.Network().Dial(t.Context(), relays.Domain(0), network.SMTP)
		requireNoError(t, err)
		_, _ = connection.Read(make([]byte, 1)) // The greeting or the refusal.
		closeFunctions = append(closeFunctions, connection.Close)
	}
	for _, closeConnection := range closeFunctions {
		requireNoError(t, closeConnection())
	}
	requireState(1, true)
}
