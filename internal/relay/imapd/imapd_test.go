package imapd_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/imapd"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
)

const (
	alice        address.Address = "alice@" + mailboxtest.Domain
	loginCommand                 = "LOGIN " + string(alice) + " " + mailboxtest.Password
)

type testServer struct {
	*mailboxtest.Fixture
	t        *testing.T
	endpoint string
	tokens   chan string
	// slowResponses lets one request for /slow finish.
	slowResponses chan struct{}
}

// failingWriter fails the test if the server logs an error.
type failingWriter struct{ t *testing.T }

func (w failingWriter) Write(entry []byte) (int, error) {
	w.t.Errorf("server logged: %s", entry)
	return len(entry), nil
}

func startServer(t *testing.T, messageCount int) *testServer {
	result := serveFixture(t, mailboxtest.New(t, mailbox.Limits{}, alice))
	for index := range messageCount {
		result.deliverMessage(index + 1)
	}
	return result
}

func serveFixture(t *testing.T, f *mailboxtest.Fixture) *testServer {
	memory := budget.New(64 << 20)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	result := &testServer{f, t, listener.Addr().String(), make(chan string, 100), make(chan struct{})}
	server := imapd.New(imapd.Dependencies{
		Store: f.Store, Accounts: f.Accounts, Mailboxes: f.Mailboxes, MaxMessageBytes: 1 << 20,
		Gate: admission.New(f.Store, f.Clock, memory, admission.Limits{}), Memory: memory,
		Logger: slog.New(slog.NewTextHandler(failingWriter{t}, nil)),
		ServerMetadata: map[string]func(context.Context) string{
			"/shared/admin":        func(context.Context) string { return "" },
			"/shared/comment":      func(context.Context) string { return `a "relay"` },
			"/shared/vendor/limit": func(context.Context) string { return "1000" },
		},
		AddDeviceToken: func(_ context.Context, _ address.Address, token string) error {
			result.tokens <- token
			return nil
		},
		ServeAPI: func(request *http.Request, holder account.Account) (int, []byte) {
			body, _ := io.ReadAll(request.Body)
			if request.URL.Path == "/slow" {
				select {
				case <-result.slowResponses:
				case <-request.Context().Done():
				}
			}
			return http.StatusCreated, fmt.Appendf(nil, "%s %s %s %s", holder.Address, request.Method, request.URL, body)
		},
	})
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		if err := errors.Join(server.Close(), <-served); err != nil {
			t.Error(err)
		}
		if held := memory.GetStats().Held; held != 0 {
			t.Errorf("%d bytes are still reserved", held)
		}
	})
	return result
}

func formatMessage(number int) string {
	return fmt.Sprintf("Message-ID: <%d@test>\r\nSubject:  [...]\r\n\r\nbody %d\r\n", number, number)
}

func (s *testServer) deliverMessage(number int) {
	s.Deliver(envelope.Envelope{Recipients: []address.Address{alice}, Data: []byte(formatMessage(number))})
}

type testConnection struct {
	t      *testing.T
	conn   *net.TCPConn
	reader *bufio.Reader
}

func (s *testServer) dial() net.Conn {
	conn, err := net.Dial("tcp", s.endpoint)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { conn.Close() })
	if err := conn.SetDeadline(time.Now().Add(time.Minute)); err != nil {
		s.t.Fatal(err)
	}
	return conn
}

// connect opens a connection and runs commands, which must succeed.
func (s *testServer) connect(commands ...string) *testConnection {
	conn := s.dial()
	c := &testConnection{s.t, conn.(*net.TCPConn), bufio.NewReader(conn)}
	c.readThrough("* OK")
	for _, command := range commands {
		c.expectReply(command, "tag OK")
	}
	return c
}

// readThrough returns the lines up to and including one that starts with prefix.
func (c *testConnection) readThrough(prefix string) string {
	c.t.Helper()
	var reply strings.Builder
	for {
		line, err := c.reader.ReadString('\n')
		reply.WriteString(line)
		if err != nil {
			c.t.Fatalf("expected a line with the prefix %q, got %q and %v", prefix, reply.String(), err)
		}
		if strings.HasPrefix(line, prefix) {
			return reply.String()
		}
	}
}

func (c *testConnection) runCommand(command string) string {
	c.t.Helper()
	fmt.Fprintf(c.conn, "tag %s\r\n", command)
	return c.readThrough("tag ")
}

// expectReply checks that the reply contains each of fragments.
func (c *testConnection) expectReply(command string, fragments ...string) {
	c.t.Helper()
	reply := c.runCommand(command)
	for _, fragment := range fragments {
		if !strings.Contains(reply, fragment) {
			c.t.Fatalf("%s: reply %q lacks %q", command, reply, fragment)
		}
	}
}

// expectUntagged checks that the command succeeds with exactly the given
// untagged responses.
func (c *testConnection) expectUntagged(command string, responses ...string) {
	c.t.Helper()
	expected := ""
	for _, response := range responses {
		expected += "* " + response + "\r\n"
	}
	if reply := c.runCommand(command); !strings.HasPrefix(reply, expected+"tag OK") {
		c.t.Fatalf("%s: reply is %q, expected %q and OK", command, reply, expected)
	}
}

func TestDeltaChatDialogue(t *testing.T) {
	s := startServer(t, 2)
	c := s.connect(loginCommand)
	c.expectReply("CAPABILITY", " IDLE")
	c.expectReply(`SELECT "INBOX"`, "* 2 EXISTS", "[UIDNEXT 3]", fmt.Sprintf("[UIDVALIDITY %d]", s.GetStatus(alice).UIDValidity))
	c.expectReply("UID FETCH 1:500 (UID RFC822.SIZE BODY.PEEK[HEADER.FIELDS (MESSAGE-ID)])",
		fmt.Sprintf("* 2 FETCH (UID 2 RFC822.SIZE %d ", len(formatMessage(2))), "Message-ID: <2@test>\r\n\r\n)")
	c.expectReply("UID FETCH 1 (FLAGS BODY.PEEK[])", "FLAGS ()", formatMessage(1)+")")
	c.expectUntagged(`UID STORE 1 +FLAGS (\Deleted)`, `1 FETCH (UID 1 FLAGS (\Deleted))`)
	c.expectUntagged("CLOSE")
	c.expectReply("SELECT inbox", "* 1 EXISTS", "[UIDNEXT 3]")
	c.expectUntagged("FETCH 1:* UID", "1 FETCH (UID 2)")
}

func TestIdleReportsDeliveriesAndDeletions(t *testing.T) {
	s := startServer(t, 0)
	c := s.connect(loginCommand, "SELECT INBOX")
	s.deliverMessage(1) // between SELECT and IDLE
	fmt.Fprint(c.conn, "tag IDLE\r\n")
	c.readThrough("* 1 EXISTS")
	s.deliverMessage(2)
	c.readThrough("* 2 EXISTS")
	s.Acknowledge(alice, "phone", 1)
	s.deliverMessage(3)
	c.readThrough("* 1 EXPUNGE")
	c.readThrough("* 2 EXISTS")
	fmt.Fprint(c.conn, "DONE\r\n")
	c.readThrough("tag OK")
	c.expectUntagged("FETCH 1:* UID", "1 FETCH (UID 2)", "2 FETCH (UID 3)")
}

func TestIdleReportsEverySliceWithItsExactSize(t *testing.T) {
	s := startServer(t, 0)
	c := s.connect(loginCommand, "SELECT INBOX")
	fmt.Fprint(c.conn, "tag IDLE\r\n")
	c.readThrough("+")
	for count := 1; count <= 2; count++ { // The second wake-up is delayed.
		s.Deliver(envelope.Envelope{
			From: address.UpdateSender("other.test"), Recipients: []address.Address{alice}, Class: envelope.Update,
			Data: []byte("payload"), KeyPackets: [][]byte{[]byte("key packet")},
		})
		c.readThrough(fmt.Sprintf("* %d EXISTS", count))
	}
	fmt.Fprint(c.conn, "DONE\r\n")
	c.readThrough("tag OK")
	size := len(s.ReadMessages(alice)[0])
	c.expectUntagged("FETCH 1 RFC822.SIZE", fmt.Sprintf("1 FETCH (UID 1 RFC822.SIZE %d)", size))
	c.expectUntagged(fmt.Sprintf("SEARCH NOT SMALLER %d", size), "SEARCH 1 2")
}

func TestLargeMessageAndLogoutArriveWhole(t *testing.T) {
	s := startServer(t, 0)
	raw := formatMessage(1) + strings.Repeat("0123456789abcdef\r\n", 20_000)
	s.Deliver(envelope.Envelope{Recipients: []address.Address{alice}, Data: []byte(raw)})
	c := s.connect(loginCommand, "SELECT INBOX")
	c.expectReply("FETCH 1 BODY.PEEK[]", raw+")")
	c.expectReply("LOGOUT", "* BYE", "tag OK")
}

func TestSequenceNumbersStayValidUntilExpungeIsReported(t *testing.T) {
	s := startServer(t, 5)
	c := s.connect(loginCommand, "SELECT INBOX")
	s.connect(loginCommand, "SELECT INBOX", `STORE 2,3,5 +FLAGS.SILENT (\Deleted)`, "UID EXPUNGE 2,5")
	s.deliverMessage(6)
	c.expectUntagged("FETCH 2:4 UID", "3 FETCH (UID 3)", "4 FETCH (UID 4)", "6 EXISTS")
	c.expectUntagged("NOOP", "5 EXPUNGE", "2 EXPUNGE")
	c.expectUntagged("EXPUNGE", "2 EXPUNGE")
	c.expectUntagged("FETCH 1:* UID", "1 FETCH (UID 1)", "2 FETCH (UID 4)", "3 FETCH (UID 6)")
}

func TestExpungeKeepsMailThatLinkedDeviceLacks(t *testing.T) {
	s := startServer(t, 1)
	s.Acknowledge(alice, "phone", 0)
	s.connect(loginCommand, "SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "CLOSE").expectReply("SELECT INBOX", "* 1 EXISTS")
}

func TestNumberSets(t *testing.T) {
	s := startServer(t, 600)
	s.Acknowledge(alice, "phone", 2)
	c := s.connect(loginCommand, "SELECT INBOX")
	c.expectUntagged("UID FETCH 900:* UID", "598 FETCH (UID 600)")
	c.expectUntagged("UID FETCH 4:1,3,601:4294967295 UID", "1 FETCH (UID 3)", "2 FETCH (UID 4)")
	c.expectUntagged("FETCH *:597,598,4294967295 UID", "597 FETCH (UID 599)", "598 FETCH (UID 600)")
	reply := c.runCommand("UID FETCH 1:258,260:* BODY.PEEK[]")
	for number := 3; number <= 600; number++ {
		if count := strings.Count(reply, formatMessage(number)); (count == 1) != (number != 259) {
			t.Fatalf("message %d was sent %d times", number, count)
		}
	}
}

func TestFlagsAndSearch(t *testing.T) {
	s := startServer(t, 3)
	c := s.connect(loginCommand, "EXAMINE INBOX", "FETCH 1 BODY[]")
	c.expectReply(`STORE 1 +FLAGS (\Seen)`, "tag NO", "read-only")
	c.expectReply("SELECT INBOX", "tag OK")
	c.expectReply("FETCH 2 (BODY[TEXT] ENVELOPE BODYSTRUCTURE INTERNALDATE)", `FLAGS (\Seen)`, "body 2", `"<2@test>"`)
	c.expectUntagged(`STORE 3 FLAGS (\flagged \Draft keyword)`, `3 FETCH (UID 3 FLAGS (\Flagged \Draft))`)
	c.expectUntagged(`STORE 3 -FLAGS (\Draft)`, `3 FETCH (UID 3 FLAGS (\Flagged))`)
	c.expectUntagged("STATUS INBOX (MESSAGES UNSEEN)", "STATUS INBOX (MESSAGES 3 UNSEEN 2)")
	c.expectUntagged("SEARCH UNSEEN", "SEARCH 1 3")
	c.expectUntagged("UID SEARCH OR SEEN FLAGGED NOT UID 3:* SINCE 1-Jan-2020 LARGER 5", "SEARCH 2")
	c.expectUntagged("SEARCH BEFORE 1-Jan-2020", "SEARCH")
	c.expectReply("SEARCH NOT TEXT hello", "tag NO [CANNOT]")
}

func TestAppendStoresEqualBytesOnce(t *testing.T) {
	s := startServer(t, 0)
	c := s.connect(loginCommand, "SELECT INBOX")
	formatAppend := func(from address.Address, payloadBytes int) string {
		payload := append(binary.BigEndian.AppendUint32([]byte{0xd2, 0xff}, uint32(payloadBytes)), make([]byte, payloadBytes)...)
		data := pgpmime.Envelope{From: from, MessageID: "1", KeyPackets: [][]byte{{0xc1, 1, 3}}, Payload: payload}.Encode()
		return fmt.Sprintf("APPEND INBOX (\\Seen) \"01-Jan-2026 00:00:00 +0000\" {%d+}\r\n%s", len(data), data)
	}
	for index, command := range []string{formatAppend(alice, 10), formatAppend(alice, 600<<10)} {
		c.expectReply(command, fmt.Sprintf("* %d EXISTS\r\ntag OK [APPENDUID %d %[1]d]", index+1, s.GetStatus(alice).UIDValidity))
		c.expectUntagged(command)
		_, data, _ := strings.Cut(command, "\r\n")
		c.expectReply("FETCH * BODY.PEEK[]", data+")")
	}
	c.expectReply("APPEND INBOX {27+}\r\nFrom: a@b.test\r\n\r\ncleartext", "tag NO", "encryption needed")
	c.expectReply("APPEND INBOX {1048577}", "tag NO [TOOBIG]")
}

func TestRefusalsNameTheCause(t *testing.T) {
	c := startServer(t, 0).connect()
	c.expectReply("SELECT INBOX", "tag BAD")
	c.expectReply("LOGIN alice password", "[AUTHENTICATIONFAILED]", "not a valid mail address")
	c.expectReply(loginCommand+"x", "[AUTHENTICATIONFAILED]", "wrong password")
	c.expectReply("LOGIN New@Relay.Test "+mailboxtest.Password, "tag OK")
	c.expectReply("SELECT Sent", "tag NO [NONEXISTENT]")
	c.expectReply("CREATE Sent", "tag NO", "only mailbox")
	c.expectUntagged(`LIST "" "in*%*"`, `LIST (\Noinferiors) "/" INBOX`)
	c.expectUntagged(`LIST "" "` + strings.Repeat("*", 1000) + `y"`)
}

// FuzzSession checks that no input makes a session panic or hang, or damages
// the mailbox.
func FuzzSession(f *testing.F) {
	for _, seed := range []string{
		"a UID FETCH 1:* (BODY[1.2.MIME]<3.9> BODYSTRUCTURE ENVELOPE)\r\n", "a FETCH 0:* BODY[]<9999.1>\r\n",
		"a STORE 1:9 FLAGS (\\Deleted)\r\nb UID EXPUNGE 2:*\r\n", "a IDLE\r\nNOT DONE\r\nb CLOSE\r\nc FETCH 1 UID\r\n",
		"a SEARCH OR 1:* NOT (UID $ KEYWORD x)\r\n", "a APPEND INBOX {50+}\r\ntruncated", "a SELECT x\r\nb EXPUNGE\r\n",
		"a XVOSTOK PUSH 1\r\nb XVOSTOK API GET / {2}\r\nxy\r\n", "a GETMETADATA (DEPTH 1) \"\" (/shared)\r\nb STATUS INBOX (UNSEEN)\r\n",
		"a FETCH 1 (RFC822.HEADER BODY[HEADER.FIELDS.NOT (\"a b\" {1+}\r\nc)] FULL)\r\nb LIST {1}\r\n% \"\\\"\"\r\n",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		s := startServer(t, 3)
		c := s.connect(loginCommand, "SELECT INBOX")
		go func() {
			fmt.Fprint(c.conn, input)
			_ = c.conn.CloseWrite() // fails if the server has closed the connection
		}()
		if _, err := io.Copy(io.Discard, c.reader); err != nil {
			if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
				t.Fatal("the session did not end with its input")
			}
		}
		if actual, expected := len(s.ReadMessages(alice)), s.GetStatus(alice).MessageCount; actual != expected {
			t.Fatalf("the mailbox holds %d messages, and its status says %d", actual, expected)
		}
	})
}
