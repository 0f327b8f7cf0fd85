package fetch

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

// startScriptedSession logs in to a server that answers each later command with
// the next of responses, in which TAG stands for the command's tag. After the
// last, the server is silent.
func startScriptedSession(t *testing.T, responses ...string) *Session {
	t.Helper()
	clientSide, serverSide := net.Pipe()
	responses = append([]string{
		"TAG OK [CAPABILITY IMAP4rev1 IDLE] done\r\n",
		"* 0 EXISTS\r\n* OK [UIDVALIDITY 7] ok\r\nTAG OK done\r\n",
	}, responses...)
	go func() {
		defer serverSide.Close()
		fmt.Fprint(serverSide, "* OK [CAPABILITY IMAP4rev1 IDLE] ready\r\n")
		commands := bufio.NewScanner(serverSide)
		var tag string
		for _, response := range responses {
			if !commands.Scan() {
				return
			}
			if commands.Text() != "DONE" {
				tag, _, _ = strings.Cut(commands.Text(), " ")
			}
			fmt.Fprint(serverSide, strings.ReplaceAll(response, "TAG", tag))
		}
		_, _ = io.Copy(io.Discard, serverSide)
	}()
	session, err := newSession(t.Context(), clientSide, "user@relay.test", "password")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(session.Close)
	return session
}

func formatMessages(uids ...int) string {
	var response strings.Builder
	for index, uid := range uids {
		body := fmt.Sprint("body", uid)
		fmt.Fprintf(&response, "* %d FETCH (UID %d BODY[] {%d}\r\n%s)\r\n", index+1, uid, len(body), body)
	}
	return response.String()
}

func listUIDs(count int) []int {
	uids := make([]int, count)
	for index := range uids {
		uids[index] = index + 1
	}
	return uids
}

const completion = "TAG OK done\r\n"

func TestFetchYieldsOrderedBatches(t *testing.T) {
	uids := listUIDs(2*maxBatchMessages + 1)
	uids[0], uids[1] = uids[1], uids[0]
	session := startScriptedSession(t, "* 9999 FETCH (FLAGS (\\Seen))\r\n"+formatMessages(uids...)+completion)
	var batchSizes []int
	lastUID := uint32(0)
	err := session.Fetch(t.Context(), 0, func(batch []Message) error {
		batchSizes = append(batchSizes, len(batch))
		for _, message := range batch {
			if lastUID++; message.UID != lastUID || string(message.Raw) != fmt.Sprint("body", lastUID) {
				t.Errorf("message %d = %d %q", lastUID, message.UID, message.Raw)
			}
		}
		return nil
	})
	if err != nil || session.UIDValidity() != 7 || !slices.Equal(batchSizes, []int{maxBatchMessages, maxBatchMessages, 1}) {
		t.Fatalf("error = %v, UIDVALIDITY = %d, batch sizes = %v", err, session.UIDValidity(), batchSizes)
	}
}

func TestFetchStopsAtConsumerError(t *testing.T) {
	session := startScriptedSession(t, formatMessages(listUIDs(4*maxBatchMessages)...)+completion)
	failure := errors.New("disk full")
	if err := session.Fetch(t.Context(), 0, func([]Message) error { return failure }); !errors.Is(err, failure) {
		t.Fatalf("Fetch returned %v", err)
	}
}

func TestFetchYieldsNothingFromBrokenResponse(t *testing.T) {
	for name, test := range map[string]struct{ response, expected string }{
		"silence":           {"", "sent nothing"},
		"truncated literal": {"* 1 FETCH (UID 6 BODY[] {100}\r\nshort", "sent nothing"},
		"refusal":           {formatMessages(6) + "TAG NO broken\r\n", "broken"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				err := startScriptedSession(t, test.response).Fetch(t.Context(), 5, func(batch []Message) error {
					t.Errorf("consumed %v", batch)
					return nil
				})
				if err == nil || !strings.Contains(err.Error(), test.expected) {
					t.Errorf("Fetch returned %v, expected %q", err, test.expected)
				}
			})
		})
	}
}

func TestWaitForMailReturnsOnNewMailAndOnCancel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := startScriptedSession(t,
			"* 1 EXISTS\r\n"+completion, completion,
			"+ idling\r\n* 2 EXISTS\r\n", completion, completion,
			"+ idling\r\n")
		// Mail that is announced during a fetch needs no IDLE; the script has none.
		for range 2 {
			if err := errors.Join(session.Fetch(t.Context(), 0, nil), session.WaitForMail(t.Context())); err != nil {
				t.Fatal(err)
			}
		}
		if err := session.Fetch(t.Context(), 0, nil); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*responseTimeout)
		defer cancel()
		if err := session.WaitForMail(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("WaitForMail returned %v", err)
		}
	})
}

func TestFetchReportsUIDBehindEarlierBatch(t *testing.T) {
	uids := listUIDs(maxBatchMessages + 1)
	slices.Reverse(uids)
	err := startScriptedSession(t, formatMessages(uids...)+completion).Fetch(t.Context(), 0, func([]Message) error { return nil })
	if err == nil || !strings.Contains(err.Error(), "sent UID 1 after") {
		t.Fatalf("Fetch returned %v", err)
	}
}
