package imapd_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"
	"github.com/emersion/go-imap/v2/imapserver"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

func TestMetadataQuotaAndID(t *testing.T) {
	s := startServer(t, 1)
	c := s.connect(`ID ("name" "Delta Chat" "os" NIL)`, loginCommand)
	c.expectUntagged(`GETMETADATA "" (/shared/comment /shared/admin /SHARED/vendor/limit)`, `METADATA "" (/shared/comment "a \"relay\"" /shared/vendor/limit "1000")`)
	c.expectUntagged(`GETMETADATA (DEPTH 1) "" /shared`, `METADATA "" (/shared/comment "a \"relay\"")`)
	c.expectReply(`GETMETADATA (MAXSIZE 4 DEPTH infinity) "" /shared`, `(/shared/vendor/limit "1000")`, "OK [METADATA LONGENTRIES 9]")
	c.expectUntagged(`GETQUOTAROOT "INBOX"`, `QUOTAROOT INBOX ""`, `QUOTA "" (STORAGE 1 1048576)`)
	token := strings.Repeat("t", 4096)
	c.expectUntagged(fmt.Sprintf("SETMETADATA \"INBOX\" (/private/devicetoken {%d+}\r\n%s)", len(token), token))
	if stored := <-s.tokens; stored != token {
		t.Errorf("stored token has %d bytes, expected %d", len(stored), len(token))
	}
	c.expectReply(`SETMETADATA INBOX (/private/devicetoken "x`+token+`")`, "NO [METADATA MAXSIZE 4096]")
	c.expectReply(`SETMETADATA "" (/shared/comment "mine")`, "NO [NOPERM]")
}

func TestPushSendsEachMessageOnceWithoutIdle(t *testing.T) {
	s := startServer(t, 3)
	c := s.connect(loginCommand, "SELECT INBOX")
	if reply := c.runCommand("XVOSTOK PUSH 3"); strings.Count(reply, "FETCH") != 1 || !strings.Contains(reply, formatMessage(3)+")\r\ntag OK") {
		t.Fatalf("reply is %q, expected the backlog from UID 3", reply)
	}
	s.deliverMessage(4)
	if pushed := c.readThrough(")"); !strings.HasPrefix(pushed, "* 4 EXISTS\r\n* 4 FETCH (UID 4 ") || !strings.Contains(pushed, formatMessage(4)) {
		t.Fatalf("pushed %q, expected message 4", pushed)
	}
	s.Deliver(envelope.Envelope{Recipients: []address.Address{alice}, Data: bytes.Repeat([]byte("x"), 300<<10)})
	if pushed := c.readThrough("* 5 FETCH"); !strings.HasSuffix(pushed, "RFC822.SIZE 307200)\r\n") {
		t.Fatalf("pushed %.200q, expected the size of message 5 without its content", pushed)
	}
	c.expectUntagged("XVOSTOK API PUT \"/path?a=1\" {4+}\r\nbody", "XVOSTOK API 201 {35}\r\nalice@relay.test PUT /path?a=1 body")
	c.expectUntagged("UNSELECT")
	s.deliverMessage(6)
	c.expectUntagged("NOOP")
}

func TestAsyncRequestsDelayNeitherMailNorCommands(t *testing.T) {
	s := startServer(t, 0)
	c := s.connect(loginCommand, "SELECT INBOX", "XVOSTOK PUSH 1")
	fmt.Fprint(c.conn, strings.Repeat("slow XVOSTOK ASYNC GET /slow \"\"\r\n", 4))
	c.expectReply(`XVOSTOK ASYNC GET /slow ""`, "tag NO [LIMIT]")
	s.deliverMessage(1)
	c.readThrough(")")
	s.slowResponses <- struct{}{}
	if reply := c.readThrough("slow OK"); !strings.HasPrefix(reply, "* XVOSTOK ASYNC slow 201 {27}\r\nalice@relay.test GET /slow \r\nslow OK") {
		t.Errorf("reply is %q, expected the response and the completion", reply)
	}
	c.expectReply("XVOSTOK ASYNC PUT /large {20000+}\r\n"+strings.Repeat("x", 20000), "* XVOSTOK ASYNC tag 201 {20028}", "tag OK")
}

func TestRefusedLiteralIsNeverTakenForCommands(t *testing.T) {
	c := startServer(t, 1).connect(loginCommand, "SELECT INBOX")
	const payload = "x LOGOUT\r\n"
	for _, prefix := range []string{"APPEND Sent", "UNKNOWN", "NOOP", "CREATE", "FETCH 1 (", "APPEND INBOX {1+}\r\nx"} {
		if reply := c.runCommand(fmt.Sprintf("%s {%d+}\r\n%s {%[2]d+}\r\n%[3]s", prefix, len(payload), payload)); !strings.HasPrefix(reply, "tag ") {
			t.Fatalf("%s: reply is %q, expected only a refusal", prefix, reply)
		}
		c.expectUntagged("NOOP")
	}
}

func TestOversizedCommandsAreRefused(t *testing.T) {
	s := startServer(t, 1)
	c := s.connect(loginCommand, "SELECT INBOX")
	c.expectReply("SEARCH "+strings.Repeat("NOT ", 12_000)+"ALL", "tag NO [LIMIT]", "64 keys")
	c.expectReply("SEARCH "+strings.Repeat("(", 12_000), "tag NO [LIMIT]")
	c.expectReply("FETCH 1 ("+strings.Repeat("BODY[] ", 20)+"UID)", "tag BAD", "16 items")
	c.expectUntagged("FETCH "+strings.Repeat("1,", 30_000)+"1 UID", "1 FETCH (UID 1)")
	c.expectReply("SELECT {70000}", "tag BAD", "65536 bytes")
	s.connect().expectReply("LOGIN {9000}", "tag BAD", "8192 bytes")
}

func TestExpungeSeesFlagsOfOtherSessionsAndKeptMail(t *testing.T) {
	s := startServer(t, 4)
	s.Acknowledge(alice, "phone", 0)
	c := s.connect(loginCommand, "SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "EXPUNGE")
	s.deliverMessage(5)
	s.connect(loginCommand, "SELECT INBOX", `STORE 3,5 +FLAGS (\Deleted)`)
	s.Update(func(tx *store.Tx) error { return s.Mailboxes.RemoveDevice(tx, alice, "phone") })
	c.expectUntagged("EXPUNGE", "3 EXPUNGE", "1 EXPUNGE", "3 EXISTS")
	c.expectUntagged("CLOSE")
	c.expectReply("SELECT INBOX", "* 2 EXISTS", "[UIDNEXT 6]")
	c.expectUntagged("FETCH 1:* UID", "1 FETCH (UID 2)", "2 FETCH (UID 4)")
}

const nestedMessage = "From: =?utf-8?q?Zo=C3=AB?= <zoe@a.test>\r\nTo: b@b.test,\r\n c@c.test\r\nSubject: nested\r\nContent-Type: multipart/mixed; boundary=outer\r\n\r\n" +
	"preamble\r\n--outer\r\nContent-Type: text/plain\r\n\r\nfirst\r\n--outerwear\r\n\r\n" +
	"--outer\r\nContent-Type: message/rfc822\r\n\r\nSubject: inner\r\nContent-Type: multipart/alternative; boundary=inner\r\n\r\n" +
	"--inner\r\nContent-Type: text/html\r\n\r\n<p>\r\n--inner--\r\n" +
	"--outer\r\nContent-Type: application/octet-stream\r\nContent-Disposition: attachment; filename=a.bin\r\n\r\ndata\r\n--outer--\r\nepilogue\r\n"

// The library's client parses the responses, and its server side is the reference.
func TestSectionsAndStructureAgreeWithGoIMAP(t *testing.T) {
	s := startServer(t, 0)
	s.Deliver(envelope.Envelope{Recipients: []address.Address{alice}, Data: []byte(nestedMessage)})
	client := imapclient.New(s.dial(), nil)
	if err := client.Login(alice.String(), mailboxtest.Password).Wait(); err != nil {
		t.Fatal(err)
	}
	if _, err := client.Select("INBOX", nil).Wait(); err != nil {
		t.Fatal(err)
	}
	options := &imap.FetchOptions{Envelope: true, BodyStructure: &imap.FetchItemBodyStructure{Extended: true}, BodySection: []*imap.FetchItemBodySection{
		{Specifier: imap.PartSpecifierHeader}, {Specifier: imap.PartSpecifierText, Partial: &imap.SectionPartial{Offset: 3, Size: 20}},
		{Specifier: imap.PartSpecifierHeader, HeaderFields: []string{"to", "X-None"}}, {Specifier: imap.PartSpecifierHeader, HeaderFieldsNot: []string{"To"}},
		{Part: []int{1}}, {Part: []int{2}}, {Part: []int{2, 1}}, {Part: []int{2}, Specifier: imap.PartSpecifierHeader},
		{Part: []int{3}, Specifier: imap.PartSpecifierMIME}, {Part: []int{3}}, {Part: []int{4}},
	}}
	messages, err := client.Fetch(imap.SeqSetNum(1), options).Collect()
	if err != nil || len(messages) != 1 {
		t.Fatalf("FETCH returned %d messages and %v", len(messages), err)
	}
	for _, section := range options.BodySection {
		if actual, expected := messages[0].FindBodySection(section), imapserver.ExtractBodySection(strings.NewReader(nestedMessage), section); !bytes.Equal(actual, expected) {
			t.Errorf("section %+v is %q, expected %q", section, actual, expected)
		}
	}
	summarize := func(structure imap.BodyStructure) (summary string) {
		structure.Walk(func(path []int, part imap.BodyStructure) bool {
			if summary += fmt.Sprintln(path, part.MediaType(), part.Disposition()); len(path) > 0 {
				summary += fmt.Sprintln(part.(*imap.BodyStructureSinglePart).Size)
			}
			return true
		})
		return summary
	}
	if actual, expected := summarize(messages[0].BodyStructure), summarize(imapserver.ExtractBodyStructure(strings.NewReader(nestedMessage))); actual != expected {
		t.Errorf("structure is\n%s, expected\n%s", actual, expected)
	}
	if parsed := messages[0].Envelope; parsed.Subject != "nested" || parsed.From[0].Name != "Zoë" || parsed.To[1].Addr() != "c@c.test" {
		t.Errorf("envelope is %+v", parsed)
	}
}

// FuzzMessageStructure checks that every stored message yields responses that a
// client can parse.
func FuzzMessageStructure(f *testing.F) {
	f.Add(nestedMessage)
	f.Add("Content-Type: multipart/mixed; boundary=b\n\n--b\n--b\nContent-Type: message/rfc822\n\n--b--")
	f.Fuzz(func(t *testing.T, data string) {
		s := startServer(t, 0)
		s.Deliver(envelope.Envelope{Recipients: []address.Address{alice}, Data: []byte(data + "x")})
		client := imapclient.New(s.dial(), nil)
		client.Login(alice.String(), mailboxtest.Password)
		client.Select("INBOX", nil)
		messages, err := client.Fetch(imap.SeqSetNum(1), &imap.FetchOptions{
			Envelope: true, BodyStructure: &imap.FetchItemBodyStructure{Extended: true},
			BodySection: []*imap.FetchItemBodySection{{}, {Part: []int{2, 1}}, {Specifier: imap.PartSpecifierHeader, HeaderFieldsNot: []string{"To"}}},
		}).Collect()
		if err != nil || len(messages) != 1 || string(messages[0].BodySection[0].Bytes) != data+"x" {
			t.Fatalf("FETCH returned %d messages and %v", len(messages), err)
		}
	})
}

func TestSuspensionAppliesToAnOpenSession(t *testing.T) {
	s := startServer(t, 1)
	c := s.connect(loginCommand, "SELECT INBOX")
	s.Update(func(tx *store.Tx) error { return s.Accounts.Restrict(tx, alice, account.Suspended) })
	c.expectAbort("FETCH 1 BODY[]", "[AUTHENTICATIONFAILED] login denied: the operator of this relay has disabled the account")
}
