package federation

import (
	"context"
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/textproto"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/testnet"
)

const (
	remoteDomain = "remote.test"
	sampleData   = "From: alice@local.test\r\n\r\n.leading dot\r\n.\r\nend\r\n"
)

// scriptedServer is an SMTP server whose replies depend on the local parts of
// the recipients: "unknown" and "busy" fail at RCPT, "full" fails after the
// data, and "drop" closes the connection after the data.
type scriptedServer struct {
	extensions        []string
	certificateDomain string
	greetingSuffix    string
	// closesAfterMessage imitates a server that times out idle connections.
	closesAfterMessage bool
	greetingDelay      time.Duration
	// recipientReply, unless empty, answers every RCPT.
	recipientReply string
	// errorLimit, unless 0, is the number of negative replies after which it closes a connection, as Postfix does.
	errorLimit int

	connectionCount atomic.Int64
	mutex           sync.Mutex
	received        []string
}

func (s *scriptedServer) serveConnection(socket net.Conn, config *tls.Config) {
	defer socket.Close()
	s.connectionCount.Add(1)
	stream := textproto.NewConn(socket)
	var recipients []string
	errorCount := 0
	time.Sleep(s.greetingDelay)
	for reply := "220 " + remoteDomain + s.greetingSuffix; stream.PrintfLine("%s", reply) == nil; {
		if reply == "220 start TLS" {
			stream = textproto.NewConn(tls.Server(socket, config))
		}
		if reply[0] >= '4' {
			errorCount++
		}
		line, err := stream.ReadLine()
		if s.errorLimit > 0 && errorCount >= s.errorLimit {
			_ = stream.PrintfLine("421 4.7.0 too many errors")
			_, _ = io.Copy(io.Discard, socket) // A reset could discard the replies.
			return
		}
		if err != nil || s.closesAfterMessage && reply == "250 stored" {
			return
		}
		verb, argument, _ := strings.Cut(line, " ")
		local, _, _ := strings.Cut(strings.TrimPrefix(argument, "TO:<"), "@")
		switch reply = "250 ok"; {
		case verb == "EHLO":
			reply = strings.Join(append([]string{"250-hello"}, s.extensions...), "\r\n250-") + "\r\n250 HELP"
		case verb == "STARTTLS":
			reply = "220 start TLS"
		case verb == "MAIL":
			recipients = nil
		case verb == "RCPT" && s.recipientReply != "":
			reply = s.recipientReply
		case verb == "RCPT" && local == "unknown":
			reply = "550 5.1.1 no such\x1b mailbox"
		case verb == "RCPT" && local == "busy":
			reply = "450 4.2.1 busy"
		case verb == "RCPT":
			recipients = append(recipients, local)
		case verb == "DATA" && len(recipients) == 0:
			reply = "554 no valid recipients"
		case verb == "DATA":
			_ = stream.PrintfLine("354 continue")
			data, err := stream.ReadDotBytes()
			if err != nil || slices.Contains(recipients, "drop") {
				return
			}
			if reply = "452 4.2.2 mailbox is full"; !slices.Contains(recipients, "full") {
				reply = "250 stored"
				s.mutex.Lock()
				s.received = append(s.received, strings.ReplaceAll(string(data), "\n", "\r\n"))
				s.mutex.Unlock()
			}
		}
	}
}

func (s *scriptedServer) getReceived() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.received)
}

func newScriptedServer() *scriptedServer {
	return &scriptedServer{extensions: []string{"STARTTLS", "PIPELINING"}, certificateDomain: remoteDomain}
}

// startTransport returns a transport whose only peer is server.
func startTransport(t testing.TB, server *scriptedServer) *Transport {
	t.Helper()
	authority, err := testnet.NewAuthority()
	require.NoError(t, err)
	certificatePEM, keyPEM, err := authority.Issue(server.certificateDomain)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			go server.serveConnection(socket, &tls.Config{Certificates: []tls.Certificate{certificate}})
		}
	}()
	file := network.File{
		CAFile: filepath.Join(t.TempDir(), "ca.pem"),
		Relays: []network.Node{{Domain: remoteDomain, Host: "127.0.0.1", SMTPPort: listener.Addr().(*net.TCPAddr).Port}},
	}
	require.NoError(t, os.WriteFile(file.CAFile, authority.CertificatePEM(), 0o600))
	relays, err := network.FromFile(file)
	require.NoError(t, err)
	signingKey, err := mailauth.GenerateKey()
	require.NoError(t, err)
	signer, err := mailauth.NewSigner("local.test", mailauth.DefaultSelector, signingKey)
	require.NoError(t, err)
	transport := New(Options{Domain: "local.test", Network: relays, Peers: peer.New(peer.Options{Domain: "local.test", Network: relays}), Signer: signer})
	t.Cleanup(transport.Close)
	return transport
}

func buildMessage(localParts ...string) envelope.Envelope {
	message := envelope.Envelope{From: "alice@local.test", Data: []byte(sampleData)}
	for _, local := range localParts {
		message.Recipients = append(message.Recipients, address.Address(local+"@"+remoteDomain))
	}
	return message
}

// buildBatch numbers messages from 1. Those with equal data share a signature.
func buildBatch(domain string, messages ...envelope.Envelope) queue.Batch {
	request := queue.Batch{Domain: domain}
	for index, message := range messages {
		content := &queue.Content{
			Envelope: message, IsSliced: message.IsSliced(), Ticket: queue.Ticket{Epoch: 1, Sequence: uint64(index + 1)},
			FirstTicket: queue.Ticket{Sequence: uint64(crc32.ChecksumIEEE(message.Data))},
		}
		if content.Envelope.Recipients, content.Envelope.KeyPackets = nil, nil; message.IsSliced() {
			request.Stream = queue.StreamUpdate
		}
		request.Messages = append(request.Messages, queue.Message{
			Content: content, RecipientCount: len(message.Recipients), PackedRecipients: queue.PackRecipients(nil, message, nil),
		})
	}
	return request
}

// listResults returns the result of each recipient of each message that was sent.
func listResults(request queue.Batch, reply queue.Reply) (results [][]envelope.Result) {
	for _, message := range request.Messages[:reply.MessageCount] {
		current := repeatResult(message.RecipientCount, 250, "")
		for _, exception := range reply.Exceptions {
			if exception.Sequence == message.Ticket.Sequence {
				copy(current[exception.Index:], slices.Repeat([]envelope.Result{exception.Result}, exception.Count))
			}
		}
		results = append(results, current)
	}
	return results
}

// deliverAll calls Deliver until each message has been sent, or it fails.
func deliverAll(ctx context.Context, transport *Transport, request queue.Batch) (results [][]envelope.Result, err error) {
	for len(request.Messages) > 0 && err == nil {
		var reply queue.Reply
		reply, err = transport.Deliver(ctx, request)
		results, request.Messages, request.Previous = append(results, listResults(request, reply)...), request.Messages[reply.MessageCount:], reply.Mark
	}
	return results, err
}

func formatCodes(results [][]envelope.Result) string {
	codes := make([][]int, len(results))
	for index, messageResults := range results {
		for _, result := range messageResults {
			codes[index] = append(codes[index], result.Code)
		}
	}
	return fmt.Sprint(codes)
}

func TestEachRecipientGetsTheReplyThatConcernsIt(t *testing.T) {
	for _, extensions := range [][]string{{"STARTTLS", "PIPELINING"}, {"STARTTLS"}} {
		server := newScriptedServer()
		server.extensions = extensions
		results, err := deliverAll(t.Context(), startTransport(t, server), buildBatch(remoteDomain, buildMessage("a", "unknown", "busy"), buildMessage("unknown", "busy"), buildMessage("a", "full")))
		require.NoError(t, err)
		if codes, expected := formatCodes(results), "[[250 550 450] [550 450] [250 452]]"; codes != expected {
			t.Errorf("with %q the codes are %s, expected %s", extensions, codes, expected)
		}
		if reason := results[0][1].Reason; reason != "5.1.1 no such  mailbox" {
			t.Errorf("reason is %q, expected the reply without control characters", reason)
		}
	}
}

func TestConnectionAndSignatureAreReused(t *testing.T) {
	server := newScriptedServer()
	transport := startTransport(t, server)
	message, countBefore := buildMessage(slices.Repeat([]string{"a"}, 1000)...), counter.GetAll()["dkim_signatures"]
	for range 3 {
		_, err := deliverAll(t.Context(), transport, buildBatch(remoteDomain, message))
		require.NoError(t, err)
	}
	received, signatureCount := server.getReceived(), counter.GetAll()["dkim_signatures"]-countBefore
	if connectionCount := server.connectionCount.Load(); connectionCount != 1 || signatureCount != 1 || len(received) != 3 {
		t.Fatalf("%d messages took %d connections and %d signatures, expected 3, 1 and 1", len(received), connectionCount, signatureCount)
	}
	if !strings.HasPrefix(received[0], "DKIM-Signature:") || !strings.HasSuffix(received[0], "\r\n"+sampleData) {
		t.Errorf("server received %q, expected a signature and the unchanged data", received[0])
	}
}

func TestStaleConnectionIsReplacedWithoutAnError(t *testing.T) {
	server := newScriptedServer()
	server.closesAfterMessage = true
	transport := startTransport(t, server)
	for range 3 {
		_, err := deliverAll(t.Context(), transport, buildBatch(remoteDomain, buildMessage("a")))
		require.NoError(t, err)
	}
	if received := server.getReceived(); len(received) != 3 {
		t.Errorf("server received %d messages, expected 3", len(received))
	}
}

func TestMessageThatBreaksConnectionsIsDeferred(t *testing.T) {
	results, err := deliverAll(t.Context(), startTransport(t, newScriptedServer()), buildBatch(remoteDomain, buildMessage("a"), buildMessage("drop"), buildMessage("b")))
	if codes := formatCodes(results); err == nil || codes != "[[250] [451]]" {
		t.Errorf("Deliver returned %s, %v, expected a delivery, a deferral and an error", codes, err)
	}
}

func TestNothingIsSentWithoutVerifiedTLS(t *testing.T) {
	withoutTLS, wrongName := newScriptedServer(), newScriptedServer()
	withoutTLS.extensions, wrongName.certificateDomain = nil, "other.test"
	for expected, server := range map[string]*scriptedServer{"STARTTLS": withoutTLS, "certificate": wrongName} {
		results, err := deliverAll(t.Context(), startTransport(t, server), buildBatch(remoteDomain, buildMessage("a")))
		if err == nil || !strings.Contains(err.Error(), expected) || len(results) > 0 {
			t.Errorf("Deliver returned %v, %v, expected an error about %s", results, err, expected)
		}
	}
}

func TestUnknownDomainIsRefused(t *testing.T) {
	results, err := deliverAll(t.Context(), startTransport(t, newScriptedServer()), buildBatch("missing.test", buildMessage("a", "b")))
	if codes := formatCodes(results); err != nil || codes != "[[550 550]]" {
		t.Errorf("Deliver returned %s, %v, expected two refusals", codes, err)
	}
}

func TestSignatureCacheIsBounded(t *testing.T) {
	cache := &signatureCache{}
	first := cache.getEntry(queue.Ticket{})
	for id := range 5 * signatureGenerationSize {
		cache.getEntry(queue.Ticket{Sequence: uint64(id)})
		if cache.getEntry(queue.Ticket{}) != first {
			t.Fatalf("an entry in use was evicted after %d others", id)
		}
	}
	if size := len(cache.current) + len(cache.previous); size > 2*signatureGenerationSize {
		t.Errorf("cache has %d entries, expected at most %d", size, 2*signatureGenerationSize)
	}
}

// replayedConnection reads from replies, and discards what is written.
type replayedConnection struct {
	net.Conn
	replies io.Reader
}

func (c replayedConnection) Read(buffer []byte) (int, error) { return c.replies.Read(buffer) }

func (replayedConnection) Write(data []byte) (int, error) { return len(data), nil }

func FuzzServerReplies(f *testing.F) {
	f.Add("250 ok\r\n250 ok\r\n550-no\r\n550 no\r\n354 continue\r\n250 stored\r\n")
	f.Add("250 ok\r\n250 ok\r\n250 ok\r\n250 skipped the data\r\n")
	f.Fuzz(func(t *testing.T, replies string) {
		socket, peer := net.Pipe()
		defer peer.Close()
		connection := &smtpConnection{socket: socket}
		connection.setStream(replayedConnection{socket, strings.NewReader(replies)})
		delivery := newSMTPDelivery(signedMessage{recipients: buildMessage("a", "b").Recipients, data: []byte(sampleData)})
		_ = delivery.sendRemaining(connection)
		for _, result := range delivery.results {
			if result.Status == envelope.Delivered && !strings.Contains(replies, "354") {
				t.Fatalf("result is %v although the server took no data", result)
			}
		}
	})
}
