package imapd_test

import (
	"strings"
	"testing"
)

// Delta Chat fetches after a SELECT only if UIDNEXT has changed, and takes a further
// EXISTS in that response for the count. It would see such a message only with the next one.
func TestSelectReportsNoMessageBeyondItsNextUID(t *testing.T) {
	const messageCount = 500
	s := startServer(t, 0)
	c := s.connect(loginCommand)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for index := range messageCount {
			s.deliverMessage(index + 1)
		}
	}()
	defer func() { <-finished }()
	for {
		if reply := c.runCommand("SELECT INBOX"); strings.Count(reply, " EXISTS\r\n") != 1 {
			t.Fatalf("the response is %q, expected one EXISTS", reply)
		}
		select {
		case <-finished:
			return
		default:
		}
	}
}
