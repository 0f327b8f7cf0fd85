package smtpd

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

func expectCode(t *testing.T, description string, code, expected int) {
	t.Helper()
	if code != expected {
		t.Errorf("%s: reply code is %d, expected %d", description, code, expected)
	}
}

// summarizeReports returns "ID recipient action status" for each recipient of
// each notification, sorted.
func summarizeReports(t *testing.T, messages []envelope.Envelope) (lines []string) {
	t.Helper()
	for _, message := range messages {
		report, err := dsn.Parse(message.Data)
		require.NoError(t, err)
		for _, recipient := range report.Recipients {
			lines = append(lines, fmt.Sprint(report.MessageID, " ", recipient.Address, " ", recipient.Action, " ", recipient.Status))
		}
	}
	slices.Sort(lines)
	return lines
}

func TestSubmissionAcceptsEveryRecipientAndReportsFailuresLater(t *testing.T) {
	f := newFixture(t)
	data := buildMessage(alice, "m1@localhost", 10)
	code := f.sendMail(f.logIn(alice), "Alice@ONE.test", data, "nobody@one.test", "Bob@Two.test", "nobody@two.test", "a@missing.test")
	expectCode(t, "submission", code, 250)
	if received := f.waitForMail(bob, 1, 0)[0]; !strings.HasSuffix(string(received.Data), data) || received.Class != envelope.Chat {
		t.Errorf("bob received %s %q, expected the chat message", received.Class, received.Data)
	}
	f.waitForMail(alice, 2, 0)
	expected := []string{
		"m1@localhost a@missing.test delayed 4.1.2",
		"m1@localhost a@missing.test failed 5.1.2",
		"m1@localhost nobody@one.test failed 5.1.1",
		"m1@localhost nobody@two.test failed 5.1.1",
	}
	if reports := summarizeReports(t, f.waitForMail(alice, 4, time.Hour)); !slices.Equal(reports, expected) {
		t.Errorf("reports are %q, expected %q", reports, expected)
	}
}

func TestDeadRelayCausesADelayReportAndThenAFailureReport(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.relays[bob.Domain()].inbound.Close())
	start := f.clock.Now()
	expectCode(t, "submission", f.sendMail(f.logIn(alice), alice, buildMessage(alice, "m1", 10), bob), 250)
	f.waitForMail(alice, 1, 10*time.Second)
	if age := f.clock.Now().Sub(start); age < queue.DelayThreshold {
		t.Errorf("the first report came after %s, expected at least %s", age, queue.DelayThreshold)
	}
	expected := []string{"m1 bob@two.test delayed 4.4.1", "m1 bob@two.test failed 5.4.7"}
	if reports := summarizeReports(t, f.waitForMail(alice, 2, timing.QueueLifetime/10)); !slices.Equal(reports, expected) {
		t.Errorf("reports are %q, expected %q", reports, expected)
	}
}

func TestFullMailboxDelaysOnlyItsOwner(t *testing.T) {
	f := newFixture(t)
	const dave = "dave@two.test"
	f.createAccount(dave)
	client := f.logIn(alice)
	expectCode(t, "first message", f.sendMail(client, alice, buildMessage(alice, "m1", maxMessageBytes/2), bob), 250)
	f.waitForMail(bob, 1, 0)
	expectCode(t, "second message", f.sendMail(client, alice, buildMessage(alice, "m2", maxMessageBytes/2), bob, dave), 250)
	expected := []string{"m2 bob@two.test delayed 4.2.2"}
	if reports := summarizeReports(t, f.waitForMail(alice, 1, 10*time.Second)); !slices.Equal(reports, expected) {
		t.Errorf("reports are %q, expected %q", reports, expected)
	}
	if count := len(f.readMailbox(dave)); count != 1 {
		t.Errorf("dave has %d messages, expected 1", count)
	}
}

func TestSubmissionTiesTheSenderToTheLogin(t *testing.T) {
	f := newFixture(t)
	const other = "other@one.test"
	data := buildMessage(alice, "m1", 10)
	expectCode(t, "no login", f.sendMail(f.dialSubmission(alice.Domain()), alice, data, alice), 530)
	expectCode(t, "other reverse path", f.sendMail(f.logIn(alice), other, data, alice), 553)
	expectCode(t, "null reverse path", f.sendMail(f.logIn(alice), "", data, alice), 553)
	expectCode(t, "other From field", f.sendMail(f.logIn(alice), alice, buildMessage(other, "m1", 10), alice), 554)
	expectCode(t, "two From fields", f.sendMail(f.logIn(alice), alice, "From: "+other+"\r\n"+data, alice), 554)
	for _, login := range [][3]string{
		{"", alice.String(), "the-wrong-password"},
		{"", "keyupdate@one.test", testPassword},
		{"", "mailer-daemon@one.test", testPassword},
		{"", bob.String(), testPassword},
		{"", "alice", testPassword},
		{other, alice.String(), testPassword},
	} {
		err := f.dialSubmission(alice.Domain()).Auth(sasl.NewPlainClient(login[0], login[1], login[2]))
		expectCode(t, fmt.Sprintf("login %q", login), getReplyCode(t, err), 535)
	}
	if messages := f.readMailbox(alice); len(messages) != 0 {
		t.Errorf("%d refused messages were delivered", len(messages))
	}
}

func TestBothServersRefuseCleartextAndOversizedMail(t *testing.T) {
	f := newFixture(t)
	for data, expected := range map[string]int{
		"From: alice@one.test\r\n\r\nhello\r\n":    523,
		buildMessage(alice, "m1", maxMessageBytes): 552,
	} {
		expectCode(t, "submission", f.sendMail(f.logIn(alice), alice, data, bob), expected)
		expectCode(t, "inbound", f.sendMail(f.dialInbound(bob.Domain()), alice, f.signMessage(alice.Domain(), data), bob), expected)
	}
	expectCode(t, "no header", f.sendMail(f.logIn(alice), alice, "\x00\xff", bob), 554)
}

func TestInboundRefusesRelayingAndUnauthenticatedMail(t *testing.T) {
	f := newFixture(t)
	data := buildMessage(alice, "m1", 10)
	signed := f.signMessage(alice.Domain(), data)
	signedByOther := strings.Replace(f.signMessage(carol.Domain(), buildMessage(carol, "m1", 10)), carol.String(), alice.String(), 1)
	expectCode(t, "foreign recipient", f.sendMail(f.dialInbound(bob.Domain()), alice, signed, carol), 550)
	expectCode(t, "unknown recipient", f.sendMail(f.dialInbound(bob.Domain()), alice, signed, "nobody@two.test"), 550)
	expectCode(t, "no signature", f.sendMail(f.dialInbound(bob.Domain()), alice, data, bob), 554)
	expectCode(t, "signature by another domain", f.sendMail(f.dialInbound(bob.Domain()), carol, signedByOther, bob), 554)
	cleartext, err := f.network.Dial(t.Context(), bob.Domain(), network.SMTP)
	require.NoError(t, err)
	defer cleartext.Close()
	expectCode(t, "no TLS", f.sendMail(smtp.NewClient(cleartext), alice, signed, bob), 530)
	if messages := f.readMailbox(bob); len(messages) != 0 {
		t.Errorf("%d refused messages were delivered", len(messages))
	}
}

func TestRetriesAreStoredOnce(t *testing.T) {
	f := newFixture(t)
	update := buildMessage(address.UpdateSender(alice.Domain()), "u1", 10)
	inbound, submission := f.dialInbound(bob.Domain()), f.logIn(alice)
	for attempt := range 3 {
		retry := fmt.Sprintf("Received: attempt %d\r\n", attempt) + f.signMessage(alice.Domain(), update)
		expectCode(t, "inbound", f.sendMail(inbound, "", retry, bob), 250)
		expectCode(t, "submission", f.sendMail(submission, alice, buildMessage(alice, "m1", 10), alice), 250)
	}
	if messages := f.readMailbox(bob); len(messages) != 1 || messages[0].Class != envelope.Update || messages[0].From == "" {
		t.Errorf("bob has %+v, expected one update with a sender", messages)
	}
	if count := len(f.readMailbox(alice)); count != 1 {
		t.Errorf("alice has %d messages, expected 1", count)
	}
}

func TestForwardedMailPassesTheNextRelay(t *testing.T) {
	f := newFixture(t)
	const neighbor = "neighbor@two.test"
	expectCode(t, "remote sender", f.sendMail(f.logIn(alice), alice, buildMessage(alice, "m1", 10), bob), 250)
	expectCode(t, "local sender", f.sendMail(f.logIn(neighbor), neighbor, buildMessage(neighbor, "m2", 10), bob), 250)
	relay := f.relays[bob.Domain()]
	for _, message := range f.waitForMail(bob, 2, 0) {
		message.From, message.Recipients = bob, []address.Address{carol}
		require.NoError(t, relay.Store.Update(t.Context(), func(tx *store.Tx) error {
			return relay.Queue.Enqueue(tx, message, queue.Origin{})
		}))
	}
	for _, message := range f.waitForMail(carol, 2, 0) {
		if count := strings.Count(string(message.Data), "DKIM-Signature:"); count != 1 {
			t.Errorf("forwarded message has %d signatures, expected 1", count)
		}
	}
}

func TestInboundRewritesABounceAndKeepsOnlyTheSendersDomain(t *testing.T) {
	f := newFixture(t)
	buildBounce := func(failed ...address.Address) string {
		report := dsn.Report{MessageID: "original@localhost"}
		for _, recipient := range failed {
			report.Recipients = append(report.Recipients, dsn.Recipient{Address: recipient, Action: dsn.Failed, Status: "5.1.1"})
		}
		return "Vostok-Shutdown: withdrawn\r\n" + string(dsn.Format(report, bob, f.clock.Now()))
	}
	valid := f.signMessage("two.test", buildBounce(bob, carol))
	for _, attempt := range []struct {
		name         string
		from         address.Address
		data         string
		expectedCode int
	}{
		{"unsigned", "", buildBounce(bob), 554},
		{"about another domain", "", f.signMessage("two.test", buildBounce(carol)), 523},
		{"with a reverse path", bob, valid, 523},
		{"valid", "", valid, 250},
		{"repeated", "", valid, 250},
	} {
		if code := f.sendMail(f.dialInbound("one.test"), attempt.from, attempt.data, alice); code != attempt.expectedCode {
			t.Errorf("%s: reply code is %d, expected %d", attempt.name, code, attempt.expectedCode)
		}
	}
	stored := f.readMailbox(alice)
	if len(stored) != 1 || strings.Contains(string(stored[0].Data), "Vostok-Shutdown") {
		t.Fatalf("mailbox has %v, expected one rewritten report", stored)
	}
	report, err := dsn.Parse(stored[0].Data)
	if err != nil || report.MessageID != "original@localhost" || len(report.Recipients) != 1 || report.Recipients[0].Address != bob {
		t.Errorf("report is %+v, %v; expected the failure of %s alone", report, err, bob)
	}
}

func TestInboundPostmasterFailsNoOtherRecipient(t *testing.T) {
	f := newFixture(t)
	data := f.signMessage("two.test", buildMessage(bob, "first", 10))
	if code := f.sendMail(f.dialInbound("one.test"), bob, data, "postmaster@one.test", alice); code != 250 || len(f.readMailbox(alice)) != 1 {
		t.Errorf("with another recipient: reply code is %d, expected 250 and a delivery", code)
	}
	if code := f.sendMail(f.dialInbound("one.test"), bob, data, "postmaster@one.test"); code != 550 {
		t.Errorf("alone: reply code is %d, expected 550", code)
	}
}
