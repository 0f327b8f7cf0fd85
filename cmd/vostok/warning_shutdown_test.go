package main

import (
	"strings"
	"testing"

	"example.org/vostok/client"
)

func TestShutdownAdviceKeepsHealthyAddresses(t *testing.T) {
	closing, alsoClosing := client.ShutdownNotice{Relay: "old.test", SuggestedRelays: []string{"new.test"}}, client.ShutdownNotice{Relay: "other.test"}
	both := []client.Address{"a@old.test", "b@other.test"}
	for expected, advice := range map[string]string{
		"'vostok address remove b@other.test' keeps": suggestLeaving(alsoClosing, []client.ShutdownNotice{alsoClosing}, both),
		"'vostok move' keeps":                        suggestLeaving(closing, []client.ShutdownNotice{closing}, both),
		"'vostok move' picks":                        suggestLeaving(closing, []client.ShutdownNotice{closing}, both[:1]),
		"run 'vostok move RELAY'":                    suggestLeaving(alsoClosing, []client.ShutdownNotice{closing, alsoClosing}, both),
	} {
		if !strings.HasPrefix(advice, expected) {
			t.Errorf("advice is %q, expected it to start with %q", advice, expected)
		}
	}
}
