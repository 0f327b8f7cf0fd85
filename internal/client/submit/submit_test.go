package submit

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/emersion/go-smtp"

	"example.org/vostok/internal/address"
)

// serveReplies answers RCPT with the code that is the recipient's local part,
// and the end of the data with dataCode.
func serveReplies(connection net.Conn, dataCode int) {
	defer connection.Close()
	fmt.Fprint(connection, "220 ready\r\n")
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		switch line := lines.Text(); {
		case strings.HasPrefix(line, "RCPT TO:<"):
			fmt.Fprintf(connection, "%s reply\r\n", line[len("RCPT TO:<"):][:3])
		case line == "DATA":
			fmt.Fprint(connection, "354 continue\r\n")
		case line == ".":
			fmt.Fprintf(connection, "%d reply\r\n", dataCode)
		}
	}
}

func TestRepliesAreClassified(t *testing.T) {
	for _, test := range []struct {
		recipients string
		dataCode   int
		expected   string
	}{
		{"250", 250, "accepted"},
		{"550 250", 250, "accepted"},
		{"550 550", 250, "refused"},
		{"", 250, "refused"},
		{"250", 552, "refused"},
		{"250 450", 250, "deferred"},
		{"250", 451, "deferred"},
		{"421", 250, "relay failure"},
	} {
		clientSide, serverSide := net.Pipe()
		go serveReplies(serverSide, test.dataCode)
		if _, err := bufio.NewReader(clientSide).ReadString('\n'); err != nil {
			t.Fatal(err)
		}
		var recipients []address.Address
		for code := range strings.FieldsSeq(test.recipients) {
			recipients = append(recipients, address.Address(code+"@relay.test"))
		}
		s := session{connection: clientSide, client: smtp.NewClient(clientSide)}
		refused, err := s.sendRecipients(recipients)
		if err == nil {
			err = s.sendData([]byte("body\r\n"))
			if len(refused) != strings.Count(test.recipients, "550") {
				t.Errorf("RCPT %q: refused = %v", test.recipients, refused)
			}
		}
		clientSide.Close()

		actual := "relay failure"
		switch {
		case err == nil:
			actual = "accepted"
		case errors.Is(err, ErrRefused):
			actual = "refused"
		case errors.Is(err, ErrDeferred):
			actual = "deferred"
		}
		if actual != test.expected {
			t.Errorf("RCPT %q, DATA %d: %s (%v), expected %s", test.recipients, test.dataCode, actual, err, test.expected)
		}
	}
}
