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

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay/relaytest"
)

// chat is an open connection of one user to submit on, and one of the next user to receive on.
type chat struct {
	submission, inbox device
	sender, recipient address.Address
	message           string
	uidValidity       uint32
	sentCount         int
}

// startChat connects user 0 and user 1.
func (r *testRelay) startChat() *chat {
	c, err := r.connectChat(0)
	require.NoError(r.b, err)
	return c
}

func (r *testRelay) connectChat(senderIndex int) (*chat, error) {
	connection, err := r.network.DialTLS(r.b.Context(), domain, network.Submission)
	if err != nil {
		return nil, err
	}
	r.b.Cleanup(func() { connection.Close() })
	c := &chat{submission: device{connection, bufio.NewReader(connection), new(int)}, sender: formatAddress(senderIndex), recipient: formatAddress(senderIndex + 1)}
	if c.inbox, err = r.connectDevice(senderIndex + 1); err != nil {
		return nil, err
	}
	c.message = string(relaytest.NewMail(r.b, c.sender))
	if c.uidValidity, err = c.inbox.readUIDValidity(); err != nil {
		return nil, err
	}
	response := base64.StdEncoding.EncodeToString([]byte("\x00" + c.sender.String() + "\x00" + password))
	return c, errors.Join(c.submission.exchange("EHLO client\r\nAUTH PLAIN "+response+"\r\n", "235 ", 0), c.inbox.exchange("tag XVOSTOK PUSH 1\r\n", "tag OK", 0))
}

func (c *chat) formatTransaction() string {
	c.sentCount++
	data := strings.Replace(c.message, "Message-ID: <", fmt.Sprintf("Message-ID: <%d.", c.sentCount), 1)
	return fmt.Sprintf("MAIL FROM:<%s>\r\nRCPT TO:<%s>\r\nBDAT %d LAST\r\n%s", c.sender, c.recipient, len(data), data)
}

// acknowledgeMessages lets the relay delete all messages so far.
func (c *chat) acknowledgeMessages() error {
	body := fmt.Sprintf(`{"uid_validity":%d,"uid":%d}`, c.uidValidity, c.sentCount)
	return c.inbox.exchange(fmt.Sprintf("tag XVOSTOK API PUT %sdevice-1 {%d+}\r\n%s\r\n", api.PathDevices, len(body), body), "tag OK", 0)
}

// sendMessage returns once the message has been pushed.
func (c *chat) sendMessage() error {
	return errors.Join(c.submission.exchange(c.formatTransaction(), "queued", 0), c.inbox.exchange("", "-----END PGP", 1))
}

// runOnEachLayout runs a sub-benchmark for a relay of one node, and for one of three.
func runOnEachLayout(b *testing.B, accountCount int, run func(*testRelay)) {
	for _, replicated := range [][]string{nil, {domain}} {
		b.Run(fmt.Sprintf("nodes=%d", 1+2*len(replicated)), func(b *testing.B) {
			if b.N > 1 { // The harness's trial run has one iteration.
				run(startRelay(b, accountCount, 0, replicated...))
			}
		})
	}
}

// BenchmarkIdleRelay waits for b.N seconds.
func BenchmarkIdleRelay(b *testing.B) {
	runOnEachLayout(b, 0, func(r *testRelay) {
		time.Sleep(2 * time.Second) // The work of the start ends.
		r.reportCPU("cpu-µs/op", func() { time.Sleep(time.Duration(r.b.N) * time.Second) })
	})
}

// BenchmarkChat sends one message at a time on an otherwise idle relay, 50 ms apart,
// so that nothing is shared between messages. Each is pushed and acknowledged.
func BenchmarkChat(b *testing.B) {
	runOnEachLayout(b, 2, func(r *testRelay) {
		c := r.startChat()
		r.reportCPU("cpu-µs/op", func() {
			for range r.b.N {
				require.NoError(r.b, errors.Join(c.sendMessage(), c.acknowledgeMessages()))
				time.Sleep(50 * time.Millisecond)
			}
		})
		require.NoError(r.b, c.inbox.exchange("tag STATUS INBOX (MESSAGES)\r\ntag LOGOUT\r\n", "(MESSAGES 0)", 0))
	})
}

func (d device) readUIDValidity() (uidValidity uint32, err error) {
	if err := d.exchange("tag SELECT INBOX\r\n", " RECENT", 0); err != nil {
		return 0, err
	}
	_, err = fmt.Fscanf(d.reader, "* OK [UIDVALIDITY %d]", &uidValidity)
	return uidValidity, errors.Join(err, d.exchange("", "tag OK", 0))
}

// BenchmarkChatThroughput sends b.N messages in closed loops, one for each pair of users. Each
// message is submitted, pushed and acknowledged. CPU time is that of all nodes.
func BenchmarkChatThroughput(b *testing.B) {
	for _, pairCount := range []int{64, 512, 2048} {
		b.Run(fmt.Sprintf("pairs=%d", pairCount), func(b *testing.B) {
			runOnEachLayout(b, 2*pairCount, func(r *testRelay) { r.measureChatThroughput(pairCount) })
		})
	}
}

func (r *testRelay) measureChatThroughput(pairCount int) {
	b, chats := r.b, make([]*chat, pairCount)
	var setup, loops errgroup.Group
	setup.SetLimit(32)
	for index := range chats {
		setup.Go(func() (err error) {
			chats[index], err = r.connectChat(2 * index)
			return err
		})
	}
	require.NoError(b, setup.Wait())
	latencies := make([]time.Duration, b.N)
	var startedCount atomic.Int64
	b.ResetTimer()
	r.reportCPU("cpu-µs/op", func() {
		for _, c := range chats {
			loops.Go(func() (err error) {
				for index := startedCount.Add(1) - 1; index < int64(b.N) && err == nil; index = startedCount.Add(1) - 1 {
					start := time.Now()
					err = c.sendMessage()
					latencies[index] = time.Since(start)
					err = errors.Join(err, c.acknowledgeMessages())
				}
				return err
			})
		}
		require.NoError(b, loops.Wait())
	})
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "messages/s")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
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
		require.NoError(b, streams.Wait())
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
		require.NoError(b, err)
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
		require.NoError(b, c.sendMessage())
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds(), "chat-p99-s")
}
