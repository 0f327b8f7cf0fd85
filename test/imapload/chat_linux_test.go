package imapload

import (
	"bufio"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay/relaytest"
)

// chat is an open connection of user 0 to submit on, and one of user 1 to receive on.
type chat struct {
	submission, inbox device
	message           []byte
	sentCount         int
}

func (r *testRelay) startChat() *chat {
	connection, err := r.network.DialTLS(r.b.Context(), domain, network.Submission)
	requireNoError(r.b, err)
	r.b.Cleanup(func() { connection.Close() })
	c := &chat{submission: device{connection, bufio.NewReader(connection), new(int)}, message: relaytest.NewMail(r.b, formatAddress(0))}
	response := base64.StdEncoding.EncodeToString([]byte("\x00" + formatAddress(0).String() + "\x00" + password))
	c.inbox, err = r.connectDevice(1)
	requireNoError(r.b, errors.Join(err, c.submission.exchange("EHLO client\r\nAUTH PLAIN "+response+"\r\n", "235 ", 0)))
	requireNoError(r.b, c.inbox.exchange("tag XVOSTOK PUSH 1\r\n", "tag OK", 0))
	return c
}

func (c *chat) formatTransaction() string {
	c.sentCount++
	data := strings.Replace(string(c.message), "Message-ID: <", fmt.Sprintf("Message-ID: <%d.", c.sentCount), 1)
	return fmt.Sprintf("MAIL FROM:<%s>\r\nRCPT TO:<%s>\r\nBDAT %d LAST\r\n%s", formatAddress(0), formatAddress(1), len(data), data)
}

// sendMessage returns once the message has been pushed.
func (c *chat) sendMessage() error {
	return errors.Join(c.submission.exchange(c.formatTransaction(), "queued", 0), c.inbox.exchange("", "-----END PGP", 1))
}

// BenchmarkChat sends one message at a time on an otherwise idle relay, 10 ms apart,
// so that nothing is shared between messages. Each is pushed and acknowledged.
func BenchmarkChat(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	r := startRelay(b, 2, 0)
	c := r.startChat()
	uidValidity := c.inbox.readUIDValidity(b)
	requireNoError(b, c.inbox.exchange("tag XVOSTOK PUSH 1\r\n", "tag OK", 0))
	r.reportCPU("cpu-µs/op", func() {
		for index := range b.N {
			body := fmt.Sprintf(`{"uid_validity":%d,"uid":%d}`, uidValidity, index+1)
			requireNoError(b, c.sendMessage())
			requireNoError(b, c.inbox.exchange(fmt.Sprintf("tag XVOSTOK API PUT %sdevice-1 {%d+}\r\n%s\r\n", api.PathDevices, len(body), body), "tag OK", 0))
			time.Sleep(10 * time.Millisecond)
		}
	})
	requireNoError(b, c.inbox.exchange("tag STATUS INBOX (MESSAGES)\r\ntag LOGOUT\r\n", "(MESSAGES 0)", 0))
}

func (d device) readUIDValidity(b *testing.B) (uidValidity uint32) {
	requireNoError(b, d.exchange("tag SELECT INBOX\r\n", " RECENT", 0))
	_, err := fmt.Fscanf(d.reader, "* OK [UIDVALIDITY %d]", &uidValidity)
	requireNoError(b, errors.Join(err, d.exchange("", "tag OK", 0)))
	return uidValidity
}

// BenchmarkPipelinedSubmission submits b.N messages on one connection without waiting.
func BenchmarkPipelinedSubmission(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	r := startRelay(b, 2, 0)
	c := r.startChat()
	b.ResetTimer()
	r.reportCPU("cpu-µs/op", func() {
		var streams errgroup.Group
		for _, step := range []func() error{
			func() error { return c.submission.exchange(c.formatTransaction(), "", 0) },
			func() error { return c.submission.exchange("", "queued", 0) },
			func() error { return c.inbox.exchange("", "-----END PGP", 1) },
		} {
			streams.Go(func() (err error) {
				for index := 0; index < b.N && err == nil; index++ {
					err = step()
				}
				return err
			})
		}
		requireNoError(b, streams.Wait())
	})
	b.StopTimer()
}

// BenchmarkConnectionStorm starts the connections of b.N devices at the same moment,
// and times chat until all are idle.
func BenchmarkConnectionStorm(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	r := startRelay(b, b.N+2, 0)
	c := r.startChat()
	b.ResetTimer()
	r.reportCPU("cpu-µs/op", func() {
		var connections errgroup.Group
		for index := range b.N {
			connections.Go(func() error {
				d, err := r.connectDevice(index + 2)
				if err != nil {
					return err
				}
				return d.fetchAndIdle(0)
			})
		}
		var err error
		c.reportLatencyDuring(b, func() { err = connections.Wait() })
		requireNoError(b, err)
	})
	b.StopTimer()
}

// reportLatencyDuring sends one message at a time while work runs.
func (c *chat) reportLatencyDuring(b *testing.B, work func()) {
	var latencies []time.Duration
	var isDone atomic.Bool
	go func() {
		defer isDone.Store(true)
		work()
	}()
	for ; !isDone.Load() || latencies == nil; time.Sleep(10 * time.Millisecond) {
		start := time.Now()
		requireNoError(b, c.sendMessage())
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds(), "chat-p99-s")
}
