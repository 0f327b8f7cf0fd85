package fetch

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/client/watchdog"
)

const completion = "TAG OK done\r\n"

// exchange is a command that the server expects, by its start, and its response, in which TAG
// stands for the command's tag.
type exchange struct{ command, response string }

// startScriptedSession logs in to a server that follows script, at 1 Mbit/s, and is then silent.
// It needs a synctest bubble.
func startScriptedSession(t *testing.T, capability string, uidNext int, script ...exchange) *Session {
	t.Helper()
	return startPrefetchingSession(t, capability, uidNext, nil, script...)
}

func startPrefetchingSession(t *testing.T, capability string, uidNext int, cursor *uint32, script ...exchange) *Session {
	t.Helper()
	clientSide, serverSide := net.Pipe()
	script = append([]exchange{
		{`LOGIN "user@relay.test" "pass\"word"`, "TAG OK [CAPABILITY IMAP4rev1 " + capability + "] {done}\r\n"},
		{"SELECT INBOX", fmt.Sprintf("* %d EXISTS\r\n* OK [UIDVALIDITY 7] ok\r\n* OK [UIDNEXT %d] ok\r\n", uidNext-1, uidNext) + completion},
	}, script...)
	lines, done := make(chan string, 100), make(chan struct{})
	go func() {
		defer close(lines)
		for scanner := bufio.NewScanner(serverSide); scanner.Scan(); {
			lines <- scanner.Text()
		}
	}()
	go func() {
		defer close(done)
		var tag string
		for _, step := range script {
			text := <-lines
			if strings.HasPrefix(text, "t") {
				tag, text, _ = strings.Cut(text, " ")
			}
			if !strings.HasPrefix(text+"\n", step.command) {
				t.Errorf("command is %.80q, expected %q", text, step.command)
			}
			for piece := range slices.Chunk([]byte(strings.ReplaceAll(step.response, "TAG", tag)), 125_000) {
				time.Sleep(time.Duration(len(piece)) * time.Second / 125_000)
				_, _ = serverSide.Write(piece)
			}
		}
	}()
	session, err := newSession(t.Context(), watchdog.New(clientSide), "user@relay.test", `pass"word`, cursor, IdentityCheck{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		session.Close()
		<-done
	})
	return session
}

func formatFetch(uid int, items, section, body string) string {
	if section != "" {
		items += fmt.Sprintf(" %s {%d}\r\n%s", section, len(body), body)
	}
	return fmt.Sprintf("* 1 FETCH (UID %d%s)\r\n", uid, items)
}

// formatListed names a message. section is empty to leave its content out.
func formatListed(uid int, section, body string) string {
	items := fmt.Sprintf(` INTERNALDATE " 8-Jan-2027 12:00:00 +0100" RFC822.SIZE %d`, len(body))
	return formatFetch(uid, items, section, body[:min(len(body), maxSmallSize+1)])
}

// expectBatches compares each message as its UID, the size of its content and its error.
func expectBatches(t *testing.T, session *Session, afterUID uint32, expected string) {
	t.Helper()
	var actual strings.Builder
	err := session.Fetch(t.Context(), afterUID, func(batch []Message) error {
		for _, message := range batch {
			if fmt.Fprintf(&actual, "%d:%d ", message.UID, len(message.Raw)); message.Err != nil {
				actual.WriteString("unusable ")
			}
			if !message.ArrivedAt.Equal(time.Date(2027, 1, 8, 11, 0, 0, 0, time.UTC)) {
				t.Errorf("UID %d arrived at %v", message.UID, message.ArrivedAt)
			}
		}
		actual.WriteString("|")
		return nil
	})
	if err != nil || actual.String() != expected {
		t.Fatalf("batches are %.200q, expected %.200q; error %v", actual.String(), expected, err)
	}
}

func TestBacklogIsListedAndThenFetchedInBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var listed, bodies, expected string
		for uid := 1; uid <= maxBatchMessages; uid++ {
			listed, bodies = formatListed(uid, "", "body")+listed, bodies+formatFetch(uid, "", "BODY[]", "body")
			expected += fmt.Sprintf("%d:4 ", uid)
		}
		listed += "* 9 FETCH (UID 9 FLAGS (\\Seen))\r\n" + formatListed(600, "", "expunged") + formatListed(601, "", "")
		expectBatches(t, startScriptedSession(t, "IDLE", 602,
			exchange{"UID FETCH 1:4294967295 (UID INTERNALDATE RFC822.SIZE)", listed + completion},
			exchange{"UID FETCH 1,2,3,", bodies + completion},
			exchange{"UID FETCH 600,601 ", "* 1 FETCH (BODY[] \"\" UID 601)\r\n" + completion},
		), 0, expected+"|601:0 |")
	})
}

func TestUnusableMessagesBlockNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const damaged = "TAG NO [CORRUPTION] broken\r\n"
		oversized := strings.Replace(formatListed(4, "", "x"), "SIZE 1", fmt.Sprint("SIZE ", MaxMessageSize+1), 1)
		expectBatches(t, startScriptedSession(t, "IDLE", 6,
			exchange{"UID FETCH 1:", formatListed(1, "BODY[]<0>", "one") + damaged},
			exchange{"UID FETCH 1:", formatListed(1, "", "one") + formatListed(2, "", "two") + formatListed(3, "", "three") + oversized + formatListed(5, "", "five") + completion},
			exchange{"UID FETCH 2,3 ", damaged}, exchange{"UID FETCH 2 ", damaged},
			exchange{"UID FETCH 3 ", formatFetch(3, "", "BODY[]", "three") + completion},
			exchange{"UID FETCH 2 (UID INTERNALDATE BODY.PEEK[]<0.1024>)", damaged},
			exchange{"UID FETCH 4 (UID INTERNALDATE BODY.PEEK[]<0.1024>)", formatFetch(4, "", "BODY[]<0>", "x") + completion},
			exchange{"UID FETCH 5 ", formatFetch(5, "", "BODY[]", "five") + completion},
		), 0, "1:3 2:0 unusable 3:5 |4:0 unusable |5:4 |")
	})
}

func TestLargeMessagesArriveSlowlyAndWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large := strings.Repeat("0123456789", 4_600_000)
		session := startScriptedSession(t, "IDLE", 4,
			exchange{"UID FETCH 1:", formatListed(1, "BODY[]<0>", large) + formatListed(2, "BODY[]<0>", large) + formatListed(3, "BODY[]<0>", "small") + completion},
			exchange{"UID FETCH 1 (UID BODY.PEEK[])", formatFetch(1, "", "BODY[]", large) + completion},
			exchange{"UID FETCH 2 (UID BODY.PEEK[])", formatFetch(2, "", "BODY[]", large) + completion})
		expectBatches(t, session, 0, "1:46000000 |2:46000000 |3:5 |")
	})
}

func TestFetchYieldsNothingFromBrokenResponse(t *testing.T) {
	for _, test := range []struct{ response, expected string }{
		{"", "sent nothing"},
		{"* 1 FETCH (UID 6 BODY[] {100}\r\nshort", "sent nothing"},
		{formatListed(6, "BODY[]<0>", "body") + "TAG NO broken\r\n", "broken"},
		{"* 1 FETCH (UID x)\r\n", "malformed"},
		{"* " + strings.Repeat("x", maxTextSize) + "\r\n", "exceeds"},
	} {
		synctest.Test(t, func(t *testing.T) {
			err := startScriptedSession(t, "IDLE", 7, exchange{"UID FETCH 6:", test.response}).Fetch(t.Context(), 5, nil)
			if err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("Fetch returned %v, expected %q", err, test.expected)
			}
		})
	}
}

func TestIdleEndsOnNewMailAndOnCancel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := startScriptedSession(t, "IDLE", 1,
			exchange{"IDLE", "+ idling\r\n* 1 EXISTS\r\n"}, exchange{"DONE", completion},
			// Mail that is announced during a fetch needs no IDLE.
			exchange{"UID FETCH 1:", formatListed(1, "BODY[]<0>", "one") + "* 2 EXISTS\r\n" + completion},
			exchange{"UID FETCH 2:", formatListed(2, "BODY[]<0>", "two") + completion},
			exchange{"IDLE", "+ idling\r\n"})
		expectBatches(t, session, 0, "")
		for uid := range uint32(2) {
			if err := session.WaitForMail(t.Context()); err != nil {
				t.Fatal(err)
			}
			expectBatches(t, session, uid, fmt.Sprintf("%d:3 |", uid+1))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*watchdog.Timeout)
		defer cancel()
		if err := session.WaitForMail(ctx); !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, watchdog.ErrSilent) {
			t.Fatalf("WaitForMail returned %v", err)
		}
	})
}

func TestPushedMailAndAPICallsShareTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := startScriptedSession(t, "XVOSTOK", 6,
			exchange{"XVOSTOK PUSH 6", completion}, exchange{"NOOP", completion + "* 1 EXISTS\r\n" + formatListed(6, "BODY[]", "six")},
			exchange{`XVOSTOK API "PUT" "/path" {2+}`, ""},
			exchange{"{}", "* 2 EXISTS\r\n" + formatListed(7, "BODY[]", "seven") + "* XVOSTOK API 201 {2}\r\nok\r\n" + completion},
			exchange{"NOOP", ""})
		expectBatches(t, session, 5, "")
		if err := session.WaitForMail(t.Context()); err != nil {
			t.Fatal(err)
		}
		tunnels := &Tunnels{SelectRoute: func(*http.Request) Route { return RouteOrdered }}
		tunnels.Add(session)
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, "https://relay.test/path", strings.NewReader("{}"))
		request.SetBasicAuth("user@relay.test", "")
		reply, err := tunnels.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		defer reply.Body.Close()
		if content, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusCreated || string(content) != "ok" {
			t.Errorf("reply is %d %q", reply.StatusCode, content)
		}
		expectBatches(t, session, 5, "6:3 7:5 |")
		if err := session.WaitForMail(t.Context()); !errors.Is(err, watchdog.ErrSilent) {
			t.Errorf("with a silent server, WaitForMail returned %v", err)
		}
	})
}

func FuzzApplyResponse(f *testing.F) {
	f.Add([]byte(formatListed(1, "BODY[]<0>", "one") + "* OK [UIDNEXT 2] {3}\r\n* 1 FETCH (X ({1}\r\na \"\\\"\") BODY[] NIL UID 1)\r\n"))
	f.Fuzz(func(_ *testing.T, data []byte) {
		session, reader := &Session{}, bufio.NewReader(bytes.NewReader(data))
		for {
			if next, err := readResponse(reader); err != nil || session.applyResponse(next) != nil {
				return
			}
		}
	})
}
