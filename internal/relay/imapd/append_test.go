package imapd_test

import (
	"fmt"
	"testing"

	"example.org/vostok/internal/format/pgpmime"
)

func TestAppendStoresAMessageWhoseEarlierCopyIsDeleted(t *testing.T) {
	s := startServer(t, 0)
	c := s.connect(loginCommand, "SELECT INBOX")
	data := pgpmime.Envelope{From: alice, MessageID: "1", KeyPackets: [][]byte{{0xc1, 1, 3}}, Payload: []byte{0xd2, 2, 1, 0}}.Encode()
	appendCommand := fmt.Sprintf("APPEND INBOX {%d+}\r\n%s", len(data), data)
	const storeCommand = `STORE 1 +FLAGS (\Deleted)`
	for _, commands := range [][]string{{appendCommand, storeCommand, "EXPUNGE", appendCommand}, {storeCommand, appendCommand, "EXPUNGE"}, {appendCommand}} {
		for _, command := range commands {
			c.expectReply(command, "tag OK")
		}
		if count := s.GetStatus(alice).MessageCount; count != 1 {
			t.Fatalf("the mailbox has %d messages after %.12q, expected 1", count, commands)
		}
	}
}
