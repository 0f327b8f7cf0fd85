package imapd_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/mailbatch"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

// readBatches returns the entries of the batches before a line that starts with prefix, and that line.
func (c *testConnection) readBatches(prefix string) (entries []mailbatch.Entry, line string) {
	c.t.Helper()
	for !strings.HasPrefix(line, prefix) {
		line = c.readThrough("")
		var size int
		if _, err := fmt.Sscanf(line, "* XVOSTOK BATCH {%d}", &size); err != nil {
			continue
		}
		batch := make([]byte, size)
		if _, err := io.ReadFull(c.reader, batch); err != nil {
			c.t.Fatal(err)
		}
		parsed, err := mailbatch.Parse(batch)
		if err != nil {
			c.t.Fatal(err)
		}
		entries = append(entries, parsed...)
	}
	return entries, strings.TrimSpace(line)
}

// expectBatch runs XVOSTOK BATCH, and checks the UIDs of its entries and its completion.
func (c *testConnection) expectBatch(afterUID uint32, expectedCompletion string, expectedUIDs ...uint32) []mailbatch.Entry {
	c.t.Helper()
	fmt.Fprintf(c.conn, "tag XVOSTOK BATCH %d\r\n", afterUID)
	entries, completion := c.readBatches("tag ")
	var uids []uint32
	for _, entry := range entries {
		uids = append(uids, entry.UID)
	}
	if completion != expectedCompletion || !slices.Equal(uids, expectedUIDs) {
		c.t.Fatalf("the batch above UID %d has %v and ends with %q, expected %v and %q", afterUID, uids, completion, expectedUIDs, expectedCompletion)
	}
	return entries
}

func listUIDs(first, last uint32) (uids []uint32) {
	for uid := first; uid <= last; uid++ {
		uids = append(uids, uid)
	}
	return uids
}

func newUpdate(payload string, recipients ...address.Address) envelope.Envelope {
	update := envelope.Envelope{From: address.UpdateSender("origin.test"), Class: envelope.Update, Recipients: recipients, Data: []byte(payload)}
	for _, recipient := range recipients {
		update.KeyPackets = append(update.KeyPackets, []byte("key packet of "+recipient.Local()+strings.Repeat(".", 80)))
	}
	return update
}

func newChat(size int) envelope.Envelope {
	return envelope.Envelope{Recipients: []address.Address{alice}, Data: bytes.Repeat([]byte("x"), size)}
}

func TestBatchAssemblesToTheBytesOfFetchAndHasNothingOfOtherRecipients(t *testing.T) {
	s := startServer(t, 1)
	var others []address.Address
	s.Update(func(tx *store.Tx) (err error) {
		for index := 0; index < 60 && err == nil; index++ {
			others = append(others, address.Address(fmt.Sprintf("other%d@%s", index, mailboxtest.Domain)))
			err = s.Accounts.Create(tx, others[index], mailboxtest.Password)
		}
		return err
	})
	// The key packet lies next to the payload, within the same read, and beyond that.
	for index, precedingCount := range []int{0, 20, 59} {
		s.Deliver(newUpdate(strings.Repeat(fmt.Sprint("payload ", index), 150), slices.Insert(slices.Clone(others), precedingCount, alice)...))
	}
	s.Deliver(newChat(mailbatch.MaxMessageBytes))
	c := s.connect(loginCommand, "SELECT INBOX")
	for _, entry := range c.expectBatch(0, "tag OK completed", listUIDs(1, 5)...) {
		if isSlice := entry.MessageID != ""; isSlice != (2 <= entry.UID && entry.UID <= 4) || bytes.Contains(entry.AppendTo(nil), []byte("other")) {
			t.Errorf("UID %d is sent as %.300q, expected a slice exactly for an update, and no other recipient", entry.UID, entry.AppendTo(nil))
		}
		raw := entry.Assemble()
		c.expectReply(fmt.Sprintf("UID FETCH %d (INTERNALDATE BODY.PEEK[])", entry.UID),
			fmt.Sprintf("INTERNALDATE %q BODY[] {%d}\r\n%s)", entry.ArrivedAt.Format("02-Jan-2006 15:04:05 -0700"), len(raw), raw))
	}
}

func TestBatchEndsAtItsLimitsAndSaysWhereToContinue(t *testing.T) {
	s := startServer(t, 0)
	var updates []envelope.Envelope
	for index := range mailbatch.MaxEntries + 1 {
		updates = append(updates, newUpdate(fmt.Sprint("payload ", index), alice))
	}
	s.Update(func(tx *store.Tx) error {
		_, err := s.Mailboxes.DeliverBatch(tx, updates)
		return err
	})
	s.Deliver(newChat(mailbatch.MaxMessageBytes + 1))
	for index := range 10 {
		s.Deliver(newChat(mailbatch.MaxMessageBytes - index))
	}
	c := s.connect(loginCommand)
	c.expectReply("XVOSTOK BATCH 0", "tag BAD")
	c.expectReply("SELECT INBOX", "tag OK")
	c.expectBatch(0, "tag OK [XMORE 512] completed", listUIDs(1, 512)...)
	large := c.expectBatch(512, "tag OK [XMORE 522] completed", listUIDs(513, 522)...)[1]
	if large.OmittedBytes != mailbatch.MaxMessageBytes+1 || len(large.Data) > 0 {
		t.Errorf("the large message has %d bytes and omits %d, expected 0 and %d", len(large.Data), large.OmittedBytes, mailbatch.MaxMessageBytes+1)
	}
	c.expectBatch(522, "tag OK completed", 523, 524)
	c.expectBatch(524, "tag OK completed")
	c.expectBatch(1<<32-1, "tag OK completed")
	for _, command := range []string{"XVOSTOK BATCH", "XVOSTOK BATCH -1", "XVOSTOK BATCH 4294967296", "XVOSTOK BATCH 1 2", "XVOSTOK PUSH 1 MIME"} {
		c.expectReply(command, "tag BAD")
	}
}

func TestBatchAcknowledgesNothingAndSkipsDeletedMail(t *testing.T) {
	s := startServer(t, 3)
	c := s.connect(loginCommand, "SELECT INBOX")
	c.expectBatch(0, "tag OK completed", 1, 2, 3)
	c.expectUntagged("UID SEARCH UNSEEN", "SEARCH 1 2 3")
	s.Acknowledge(alice, "phone", 2)
	c.expectBatch(0, "tag OK completed", 3)
}

func TestBatchQuarantinesAnUnreadableSlice(t *testing.T) {
	s := startServer(t, 0)
	s.Deliver(newUpdate("payload", alice))
	s.UnreadableOffset.Store(1)
	c := s.connect(loginCommand, "SELECT INBOX")
	c.expectBatch(0, "tag OK completed")
	c.expectReply("SELECT INBOX", "* 0 EXISTS", "[XQUARANTINED]")
}

func TestBatchHasANoticeForADamagedSlice(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	f.Deliver(newUpdate("damaged payload", alice))
	f.Deliver(newUpdate("intact payload", alice))
	f.DamageText("damaged payload")
	entries := serveFixture(t, f).connect(loginCommand, "SELECT INBOX").expectBatch(0, "tag OK completed", 1, 2)
	expected := f.ReadMessages(alice)
	if first := entries[0]; first.MessageID != "" || !strings.Contains(string(first.Data), "damaged") || string(entries[1].Assemble()) != expected[1] {
		t.Errorf("the entries are %+v, expected a damage notice and the intact slice", entries)
	}
}

func TestPushUsesBatchesOnRequest(t *testing.T) {
	s := startServer(t, 2)
	c := s.connect(loginCommand, "SELECT INBOX")
	fmt.Fprint(c.conn, "tag XVOSTOK PUSH 2 BATCH\r\n")
	backlog, _ := c.readBatches("tag OK")
	s.Deliver(newUpdate("payload", alice))
	pushed, _ := c.readBatches("* XVOSTOK BATCH")
	if len(backlog) != 1 || string(backlog[0].Data) != formatMessage(2) || len(pushed) != 1 || pushed[0].UID != 3 || string(pushed[0].Data) != "payload" {
		t.Errorf("the backlog is %+v and the push %+v, expected message 2 and slice 3", backlog, pushed)
	}
}
