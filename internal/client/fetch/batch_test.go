package fetch

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/format/mailbatch"
)

const unknownCommand = "TAG BAD unknown command\r\n"

// formatBatch has a message of 4 bytes for each of uids.
func formatBatch(uids ...uint32) string {
	var entries []mailbatch.Entry
	for _, uid := range uids {
		entries = append(entries, mailbatch.Entry{UID: uid, Data: []byte("body")})
	}
	return formatEntries(entries...)
}

func formatEntries(entries ...mailbatch.Entry) string {
	var batch []byte
	for _, entry := range entries {
		entry.ArrivedAt = time.Date(2027, 1, 8, 11, 0, 0, 0, time.UTC)
		batch = entry.AppendTo(batch)
	}
	return fmt.Sprintf("* XVOSTOK BATCH {%d}\r\n%s\r\n", len(batch), batch)
}

func TestLoginCursorCheckAndFetchTakeOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := startPrefetchingSession(t, "XVOSTOK", 6, new(uint32(3)),
			exchange{"UID FETCH 3 ", formatListed(3, "BODY[]<0>", "other") + completion}, exchange{"XVOSTOK BATCH 3", formatBatch(4) + formatBatch(5) + completion})
		if isValid, err := session.CheckCursor(t.Context(), 7, 3, "digest"); isValid || err != nil {
			t.Errorf("CheckCursor = %v, %v; expected false for another message", isValid, err)
		}
		expectBatches(t, session, 3, "4:4 5:4 |")
		if session.connection.tagCount != 4 {
			t.Errorf("the session has sent %d commands, expected the 4 of the login", session.connection.tagCount)
		}
	})
}

func TestFetchFromBatches(t *testing.T) {
	const largeSize = maxSmallSize + 1
	cursorCheck := exchange{"UID FETCH 3 ", completion}
	for name, test := range map[string]struct {
		capability       string
		cursor, afterUID uint32
		script           []exchange
		expected         string
	}{
		"continues after XMORE, also without messages": {"XVOSTOK", 0, 0, []exchange{
			{"XVOSTOK BATCH 0", formatBatch(1) + "TAG OK [XMORE 2] done\r\n"}, {"XVOSTOK BATCH 2", "TAG OK [XMORE 4] done\r\n"}, {"XVOSTOK BATCH 4", formatBatch(5) + completion},
		}, "1:4 |5:4 |"},
		"drops the prefetch after a reset of the cursor": {"XVOSTOK", 3, 0, []exchange{
			cursorCheck, {"XVOSTOK BATCH 3", formatBatch(4, 5) + completion}, {"XVOSTOK BATCH 0", formatBatch(1) + "TAG OK [XMORE 1] done\r\n"}, {"XVOSTOK BATCH 1", formatBatch(2, 5) + completion},
		}, "1:4 |2:4 5:4 |"},
		"covers mail that was announced before the call": {"XVOSTOK", 3, 3, []exchange{
			cursorCheck, {"XVOSTOK BATCH 3", formatBatch(5) + "* 6 EXISTS\r\n" + completion}, {"XVOSTOK BATCH 5", formatBatch(6) + completion},
		}, "5:4 |6:4 |"},
		"downloads a large message": {"XVOSTOK", 0, 0, []exchange{
			{"XVOSTOK BATCH 0", formatEntries(mailbatch.Entry{UID: 1, OmittedBytes: largeSize}) + formatBatch(2) + completion},
			{"UID FETCH 1 ", formatFetch(1, "", "BODY[]", strings.Repeat("x", largeSize)) + completion},
		}, fmt.Sprintf("1:%d |2:4 |", largeSize)},
		"uses FETCH on a stock relay": {"IDLE", 3, 0, []exchange{
			{"UID FETCH 3 ", formatListed(3, "BODY[]<0>", "body") + completion}, {"XVOSTOK BATCH 3", unknownCommand}, {"UID FETCH 1:", formatListed(3, "BODY[]<0>", "body") + completion},
		}, "3:4 |"},
		"uses FETCH on an older relay, also for announced mail": {"XVOSTOK", 5, 5, []exchange{
			{"UID FETCH 5 ", "* 6 EXISTS\r\n" + completion}, {"XVOSTOK BATCH 5", unknownCommand}, {"UID FETCH 6:", formatListed(6, "BODY[]<0>", "body") + completion},
		}, "6:4 |"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				session := startPrefetchingSession(t, test.capability, 6, &test.cursor, test.script...)
				time.Sleep(time.Second) // The responses to the commands of the login arrive.
				expectBatches(t, session, test.afterUID, test.expected)
			})
		})
	}
}

// The cursor must not pass a message that a failed command has left out.
func TestFailedBatchYieldsNothing(t *testing.T) {
	for expected, response := range map[string]string{
		"UNAVAILABLE":          formatBatch(2) + "TAG NO [UNAVAILABLE] later\r\n",
		"truncated":            formatBatch(2) + "* XVOSTOK BATCH {3}\r\nabc\r\n" + completion,
		"expected one above 0": formatBatch(2) + "TAG OK [XMORE 0] done\r\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			session := startPrefetchingSession(t, "XVOSTOK", 3, new(uint32(0)), exchange{"XVOSTOK BATCH 0", response})
			err := session.Fetch(t.Context(), 0, func(batch []Message) error { return fmt.Errorf("yielded %d messages", len(batch)) })
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("Fetch returned %v, expected an error with %q", err, expected)
			}
		})
	}
}

func TestPushAsksForBatchesOnlyIfTheRelayHasSentOne(t *testing.T) {
	for expected, script := range map[string][]exchange{
		"1:4 |": {{"XVOSTOK BATCH 0", completion}, {"XVOSTOK PUSH 1 BATCH", formatBatch(1) + completion}},
		"1:3 |": {{"XVOSTOK BATCH 0", unknownCommand}, {"XVOSTOK PUSH 1\n", formatListed(1, "BODY[]", "one") + completion}},
	} {
		synctest.Test(t, func(t *testing.T) {
			session := startPrefetchingSession(t, "XVOSTOK", 1, new(uint32(0)), script...)
			expectBatches(t, session, 0, "")
			if err := session.WaitForMail(t.Context()); err != nil {
				t.Fatal(err)
			}
			expectBatches(t, session, 0, expected)
		})
	}
}
