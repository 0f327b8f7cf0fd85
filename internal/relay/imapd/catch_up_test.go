package imapd_test

import (
	"strings"
	"testing"
)

func TestOnlyANewDeltaChatDeviceStartsACatchUp(t *testing.T) {
	const deltaChatID, otherID, selectCommand = `ID ("name" "Delta Chat")`, `ID ("name" "mbsync")`, "SELECT INBOX"
	s := startServer(t, 2)
	expectCount := func(description string, c *testConnection, set string, expectedCount int) {
		t.Helper()
		if reply := c.runCommand("UID FETCH " + set + " (RFC822.SIZE)"); strings.Count(reply, "RFC822.SIZE") != expectedCount {
			t.Errorf("%s: the response is %q, expected %d messages", description, reply, expectedCount)
		}
	}
	expectCount("another client", s.connect(loginCommand, otherID, selectCommand), "3:502", 0)
	expectCount("a device that is behind", s.connect(loginCommand, deltaChatID, selectCommand), "2:501", 1)
	expectCount("a device that is current", s.connect(loginCommand, deltaChatID, selectCommand, "NOOP"), "3:502", 0)
	expectCount("a new device", s.connect(loginCommand, deltaChatID, selectCommand), "3:502", 2)
	expectCount("another client during the catch-up", s.connect(loginCommand, otherID, selectCommand), "3:502", 0)

	reconnected := s.connect(loginCommand, deltaChatID, selectCommand)
	expectCount("a download", reconnected, "2", 1)
	if reply := reconnected.runCommand("IDLE\r\nDONE"); !strings.Contains(reply, "* 2 EXISTS") {
		t.Errorf("the response to IDLE is %q, expected an EXISTS", reply)
	}
	if reply := reconnected.runCommand("IDLE\r\nDONE"); strings.Contains(reply, "EXISTS") {
		t.Errorf("the response to the second IDLE is %q, expected no EXISTS", reply)
	}
	expectCount("the first search of a later session", reconnected, "3:502", 2)
	expectCount("its second search", reconnected, "3:502", 0)
}
