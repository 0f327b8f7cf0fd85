package smtpd

import (
	"bufio"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/envelope"
)

var loginCommands = "EHLO client\r\nAUTH PLAIN " + base64.StdEncoding.EncodeToString([]byte("\x00"+alice+"\x00"+testPassword)) + "\r\n"

// sendScript writes all of script without waiting for a reply, and returns the
// codes of the replies that precede the end of the connection.
func sendScript(t testing.TB, connection net.Conn, script string) (codes []int) {
	t.Helper()
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	go func() {
		if _, err := io.WriteString(connection, script); err == nil {
			_ = connection.(*tls.Conn).CloseWrite() // It fails if the server has closed the connection.
		}
	}()
	for replies := textproto.NewReader(bufio.NewReader(connection)); ; {
		code, _, err := replies.ReadResponse(0)
		if timeout, isNetworkError := err.(net.Error); isNetworkError && timeout.Timeout() { //nolint:errorlint // It is not wrapped.
			t.Fatalf("the session did not end with its input; replies are %v", codes)
		} else if err != nil {
			return codes
		}
		codes = append(codes, code)
	}
}

func (f *fixture) runSubmissionScript(t testing.TB, script string) []int {
	t.Helper()
	connection, err := f.network.DialTLS(t.Context(), alice.Domain(), network.Submission)
	require.NoError(t, err)
	return sendScript(t, connection, loginCommands+script)[3:]
}

func formatEnvelope(recipients ...address.Address) string {
	return "MAIL FROM:<" + alice.String() + "> BODY=8BITMIME\r\nRCPT TO:<" + address.Join(recipients, ">\r\nRCPT TO:<") + ">\r\n"
}

func formatChunk(data, marker string) string {
	return fmt.Sprintf("BDAT %d%s\r\n%s", len(data), marker, data)
}

func TestPipelinedMessagesAreAnsweredAndStoredInOrder(t *testing.T) {
	f := newFixture(t)
	var script strings.Builder
	var expectedCodes []int
	var expectedMessages []string
	for index := range 80 {
		data, code := buildMessage(alice, fmt.Sprint("m", index), 10), 250
		if index%7 == 3 {
			data, code = "From: alice@one.test\r\n\r\nQUIT\r\n", 523
		} else {
			expectedMessages = append(expectedMessages, data)
		}
		script.WriteString(formatEnvelope(alice, alice) + formatChunk(data[:9], "") + formatChunk(data[9:], " LAST"))
		expectedCodes = append(expectedCodes, 250, 250, 250, 250, code)
	}
	if codes := f.runSubmissionScript(t, script.String()+"QUIT\r\n"); !slices.Equal(codes, append(expectedCodes, 221)) {
		t.Errorf("replies are %v, expected %v and 221", codes, expectedCodes)
	}
	stored := f.readMailbox(alice)
	if !slices.EqualFunc(stored, expectedMessages, func(message envelope.Envelope, data string) bool { return string(message.Data) == data }) {
		t.Errorf("the mailbox has %d messages, expected %d in their order", len(stored), len(expectedMessages))
	}
}

func TestNoByteOfARefusedMessageIsACommand(t *testing.T) {
	f := newFixture(t)
	valid, oversized := buildMessage(alice, "m1", 10), strings.Repeat("QUIT\r\n", maxMessageBytes/5)
	for name, test := range map[string]struct {
		script   string
		expected []int
	}{
		"chunk without MAIL": {formatChunk("QUIT\r\n", "") + formatChunk("QUIT\r\n", " LAST"), []int{503, 503}},
		"oversized chunk":    {formatEnvelope(alice) + formatChunk(oversized, "") + formatChunk("QUIT\r\n", " LAST"), []int{250, 250, 552, 503}},
		"oversized data":     {formatEnvelope(alice) + "DATA\r\n" + oversized + ".\r\n", []int{250, 250, 354, 552}},
		"aborted chunks":     {formatEnvelope(alice) + formatChunk(valid, "") + "RSET\r\n", []int{250, 250, 250, 250}},
		"bare line feeds":    {formatEnvelope(alice) + "DATA\r\nx\n.\nQUIT\r\nx\n.\r\nQUIT\r\n.\nQUIT\r\n.\r\n", []int{250, 250, 354, 554}},
		"declared size":      {"MAIL FROM:<alice@one.test> SIZE=99999999\r\n", []int{552}},
	} {
		if codes := f.runSubmissionScript(t, test.script+"NOOP\r\n"); !slices.Equal(codes, append(test.expected, 250)) {
			t.Errorf("%s: replies are %v, expected %v and 250", name, codes, test.expected)
		}
	}
	if codes := f.runSubmissionScript(t, formatEnvelope(alice)+fmt.Sprintf("BDAT %d LAST\r\n%s", len(valid)+1, valid)); slices.Contains(codes[2:], 250) {
		t.Errorf("a truncated chunk got the replies %v", codes)
	}
	if messages := f.readMailbox(alice); len(messages) != 0 {
		t.Errorf("%d refused messages were delivered", len(messages))
	}
}

func TestDotsAreUnstuffedAtEveryBufferOffset(t *testing.T) {
	f := newFixture(t)
	client := f.logIn(alice)
	for padding := readBufferBytes - 12; padding < readBufferBytes+2; padding++ {
		data := "X: " + strings.Repeat("x", padding) + "\r\n.Dotted: 1\r\n" + buildMessage(alice, fmt.Sprint(padding), 1)
		expectCode(t, "submission", f.sendMail(client, alice, data, alice), 250)
		if stored := f.readMailbox(alice); string(stored[len(stored)-1].Data) != data {
			t.Fatalf("the message with a line of %d bytes was changed", padding+3)
		}
	}
}

func TestStartTLSDropsInjectedCommands(t *testing.T) {
	f := newFixture(t)
	socket, err := f.network.Dial(t.Context(), bob.Domain(), network.SMTP)
	require.NoError(t, err)
	replies := textproto.NewReader(bufio.NewReader(socket))
	fmt.Fprint(socket, "STARTTLS\r\nEHLO injected\r\n")
	for range 2 {
		_, _, err = replies.ReadResponse(220)
		require.NoError(t, err)
	}
	script := "MAIL FROM:<>\r\nEHLO client\r\nMAIL FROM:<>\r\nRCPT TO:<Postmaster>\r\nRCPT TO:<@route.test:bob@two.test>\r\nAUTH PLAIN\r\n"
	if codes, expected := sendScript(t, tls.Client(socket, f.network.TLSConfig(bob.Domain())), script), []int{503, 250, 250, 250, 250, 502}; !slices.Equal(codes, expected) {
		t.Errorf("replies are %v, expected %v", codes, expected)
	}
}

func TestInboundUnknownRecipientFailsNoOther(t *testing.T) {
	f := newFixture(t)
	data := f.signMessage("two.test", buildMessage(bob, "first", 10))
	if code := f.sendMail(f.dialInbound("one.test"), bob, data, "nobody@one.test", alice); code != 250 || len(f.readMailbox(alice)) != 1 {
		t.Errorf("reply code is %d, expected 250 and a delivery", code)
	}
}

// FuzzSession checks that no input makes a session panic or hang, or stores cleartext.
func FuzzSession(f *testing.F) {
	shared := newFixture(f)
	data := buildMessage(alice, "m1", 10)
	f.Add(formatEnvelope(alice) + "DATA\r\n" + data + ".\r\nRSET\r\nVRFY a\r\nAUTH PLAIN\r\n")
	f.Add(formatEnvelope(alice, "postmaster@one.test") + formatChunk(data, "") + formatChunk("", " LAST") + "STARTTLS\r\n")
	f.Fuzz(func(t *testing.T, script string) {
		relays := *shared
		relays.t = t
		relays.runSubmissionScript(t, script)
		for _, message := range relays.readMailbox(alice) {
			if message.From != "" && !strings.Contains(string(message.Data), "-----BEGIN PGP MESSAGE-----") {
				t.Fatalf("stored %q", message.Data)
			}
		}
	})
}

func TestRecipientTakesOnlyAWellFormedDeliveryID(t *testing.T) {
	script := "MAIL FROM:<" + alice.String() + ">\r\n"
	for _, parameter := range []string{"XID=0123456789abcdef", "xid=0123456789ABCDEF", "XID=0123", "XID=0123456789abcdeg", "XID", "NOTIFY=NEVER"} {
		script += "RCPT TO:<" + alice.String() + "> " + parameter + "\r\n"
	}
	if codes, expected := newFixture(t).runSubmissionScript(t, script), []int{250, 250, 250, 501, 501, 555, 555}; !slices.Equal(codes, expected) {
		t.Errorf("replies are %v, expected %v", codes, expected)
	}
}

func TestIDsStayWithTheirRecipients(t *testing.T) {
	var message envelope.Envelope
	setRecipients(&message, []recipient{{"c@x", api.DeliveryID{3}}, {"a@x", api.DeliveryID{}}, {`"bad"`, api.DeliveryID{9}}, {"b@x", api.DeliveryID{}}, {"a@x", api.DeliveryID{1}}})
	message, refusals := splitMalformed(message)
	if !slices.Equal(message.Recipients, []address.Address{"a@x", "b@x", "c@x"}) || !slices.Equal(message.DeliveryIDs, []api.DeliveryID{{1}, {}, {3}}) || len(refusals) != 1 {
		t.Errorf("the recipients are %v with the IDs %v and %d refusals", message.Recipients, message.DeliveryIDs, len(refusals))
	}
}
