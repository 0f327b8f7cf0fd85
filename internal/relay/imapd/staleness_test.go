package imapd_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/imapd"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

// deposableLog is the log of a store that only reads.
type deposableLog struct {
	store.Log
	isDeposed    atomic.Bool
	confirmCount atomic.Int32
}

func (l *deposableLog) Confirm(context.Context) error {
	if l.confirmCount.Add(1); l.isDeposed.Load() {
		return errors.New("another node leads")
	}
	return nil
}

// connectToDeposableServer returns a connection that has selected the mailbox.
func connectToDeposableServer(t *testing.T) (*testConnection, *deposableLog) {
	f, log := mailboxtest.New(t, mailbox.Limits{}, alice), new(deposableLog)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	database := f.Store.GetDisk().NewStore(log)
	server := imapd.New(imapd.Dependencies{
		Store: database, Accounts: f.Accounts, Mailboxes: f.Mailboxes, Gate: admission.New(f.Store, f.Clock, nil, admission.Limits{}), Logger: slog.New(slog.DiscardHandler),
	})
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		if err := errors.Join(server.Close(), <-served, database.Close()); err != nil {
			t.Error(err)
		}
	})
	return (&testServer{t: t, endpoint: listener.Addr().String()}).connect(loginCommand, "SELECT INBOX"), log
}

func TestCommandsThatArriveTogetherShareOneConfirmation(t *testing.T) {
	c, log := connectToDeposableServer(t)
	log.confirmCount.Store(0)
	c.expectReply("SELECT INBOX\r\nsecond NOOP\r\nthird UID FETCH 1:* FLAGS", "tag OK")
	c.readThrough("third OK")
	if count := log.confirmCount.Load(); count != 1 {
		t.Errorf("three commands in one write took %d confirmations, expected 1", count)
	}
}

func TestDeposedLeaderReportsNothingAboutTheMailbox(t *testing.T) {
	c, log := connectToDeposableServer(t)
	log.isDeposed.Store(true)
	for _, command := range []string{"NOOP", "UID SEARCH ALL", `GETQUOTA ""`, "UID EXPUNGE 1", "XVOSTOK PUSH 1", "XVOSTOK BATCH 0", "IDLE"} {
		c.expectReply(command, "tag NO [UNAVAILABLE]")
	}
	c.expectAbort("UID FETCH 1:* FLAGS", "[UNAVAILABLE] temporary failure, try again later")
}

// expectAbort expects command to end in a way that no client can take for an empty result.
func (c *testConnection) expectAbort(command, reason string) {
	c.t.Helper()
	if _, err := io.WriteString(c.conn, "tag "+command+"\r\n"); err != nil {
		c.t.Fatal(err)
	}
	expected := "* BYE " + reason + "\r\n* "
	if reply, err := io.ReadAll(c.reader); string(reply) != expected {
		c.t.Errorf("%s got %q and %v, expected %q", command, reply, err, expected)
	}
}

func TestExpungeFindsMailThatAnotherSessionFlaggedBeforeItWasReported(t *testing.T) {
	s := startServer(t, 0)
	first := s.connect(loginCommand, "SELECT INBOX")
	s.deliverMessage(1)
	s.connect(loginCommand, "SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`)
	first.expectReply("EXPUNGE", "* 1 EXISTS")
	first.expectReply("EXPUNGE", "* 1 EXPUNGE")
}
