package main

import (
	"strings"
	"testing"

	"example.org/vostok/client"
)

func TestStolenKeyIsSuspectedOnlyWithoutAnotherDevice(t *testing.T) {
	devices := []client.Device{{Current: true}, {Name: "phone"}}
	for deviceCount, expected := range map[int]bool{1: true, 2: false} {
		warning := describeAdoptedAddresses([]client.Address{"user@new.test"}, devices[:deviceCount])
		if strings.Contains(warning, "someone else has your key") != expected || !strings.Contains(warning, "user@new.test") {
			t.Errorf("the warning with %d devices is %q", deviceCount, warning)
		}
	}
}
