package federation

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"strings"
	"time"

	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/peer"
)

const (
	// greetingTimeout is that of RFC 5321 section 4.5.3.2.1. A Vostok relay greets at once, so
	// one that is silent for vostokGreetingTimeout hangs.
	greetingTimeout, vostokGreetingTimeout = 5 * time.Minute, 30 * time.Second
	// dataReplyTimeout is that of RFC 5321 section 4.5.3.2.6.
	dataReplyTimeout = 10 * time.Minute
	// maxReplyBytes bounds the memory that a server's reply can take.
	maxReplyBytes = 64 << 10
	// pipelineWindow is the number of commands sent before their replies are
	// read. Both fit in the socket buffers (RFC 2920 section 3.1).
	pipelineWindow = 128
)

// smtpConnection is an SMTP client. The one in go-smtp cannot pipeline, so it
// would spend one round trip on each recipient.
type smtpConnection struct {
	// stream is socket, or the TLS connection on it.
	socket, stream net.Conn
	replyTimeout   time.Duration
	limit          io.LimitedReader
	reader         *textproto.Reader
	writer         *bufio.Writer
	extensions     map[string]bool
	// host is the mail host's name.
	host     string
	isVostok bool
}

type smtpReply struct {
	code int
	text string
}

func (r smtpReply) isSuccess() bool { return r.code/100 == 2 }

func (r smtpReply) toResult() envelope.Result {
	if r.isSuccess() {
		return envelope.NewResult(r.code, "")
	}
	return envelope.NewResult(r.code, dsn.SanitizeText(r.text))
}

// dialSMTP returns a connection to the first mail host of domain on which TLS is
// established and the server's certificate is verified. timeout applies to the greeting.
func dialSMTP(ctx context.Context, relays *network.Network, localDomain, domain string, timeout time.Duration) (*smtpConnection, error) {
	return network.DialWithHandshake(ctx, relays, domain, network.SMTP, func(socket net.Conn, endpoint network.Endpoint) (*smtpConnection, error) {
		connection := &smtpConnection{socket: socket, replyTimeout: timeout, host: endpoint.ServerName}
		if err := connection.startTLS(localDomain, relays.TLSConfig(endpoint.ServerName)); err != nil {
			return nil, fmt.Errorf("SMTP handshake with %s: %w", endpoint.ServerName, err)
		}
		return connection, nil
	})
}

func (c *smtpConnection) startTLS(localDomain string, config *tls.Config) error {
	c.setStream(c.socket)
	greeting, err := c.expectReply(220)
	if err != nil {
		return err
	}
	c.isVostok, c.replyTimeout = strings.Contains(greeting.text, intake.GreetingMarker), peer.ProgressTimeout
	if err := c.sendHello(localDomain); err != nil {
		return err
	}
	if !c.extensions["STARTTLS"] {
		return errors.New("server does not offer STARTTLS")
	}
	if _, err := c.runCommand("STARTTLS", 220); err != nil {
		return err
	}
	// New buffers discard any cleartext that followed the reply.
	c.setStream(tls.Client(c.socket, config))
	return c.sendHello(localDomain)
}

func (c *smtpConnection) setStream(stream net.Conn) {
	c.stream, c.limit.R = stream, stream
	c.reader = textproto.NewReader(bufio.NewReader(&c.limit))
	c.writer = bufio.NewWriterSize(nil, 16<<10)
	c.setMemory(nil)
}

// setMemory selects the reservation that later writes can lose. Nothing may be buffered.
func (c *smtpConnection) setMemory(memory *budget.Reservation) {
	c.writer.Reset(peer.NewProgressWriter(c.stream, memory, c.close))
}

func (c *smtpConnection) sendHello(localDomain string) error {
	reply, err := c.runCommand("EHLO "+localDomain, 250)
	c.extensions = map[string]bool{}
	for line := range strings.SplitSeq(reply.text, "\n") {
		keyword, _, _ := strings.Cut(line, " ")
		c.extensions[strings.ToUpper(keyword)] = true
	}
	return err
}

// readReply flushes pending output and reads one reply.
func (c *smtpConnection) readReply() (smtpReply, error) {
	if err := cmp.Or(c.writer.Flush(), c.socket.SetReadDeadline(time.Now().Add(c.replyTimeout))); err != nil {
		return smtpReply{}, err
	}
	c.limit.N = maxReplyBytes
	code, text, err := c.reader.ReadResponse(0)
	if err != nil {
		return smtpReply{}, fmt.Errorf("read SMTP reply: %w", err)
	}
	if code == 421 {
		return smtpReply{}, fmt.Errorf("server closes the connection: 421 %s", text)
	}
	return smtpReply{code, text}, nil
}

func (c *smtpConnection) expectReply(expectedCode int) (smtpReply, error) {
	reply, err := c.readReply()
	if err == nil && reply.code != expectedCode {
		err = fmt.Errorf("server replied %d %s, expected %d", reply.code, reply.text, expectedCode)
	}
	return reply, err
}

func (c *smtpConnection) runCommand(command string, expectedCode int) (smtpReply, error) {
	c.writeText(command + "\r\n")
	return c.expectReply(expectedCode)
}

// writeText buffers text. The next readReply reports a write error.
func (c *smtpConnection) writeText(text string) {
	_, _ = c.writer.WriteString(text)
}

// runCommands returns one reply per command, pipelining if the server can. With an error, it
// returns the replies before that.
func (c *smtpConnection) runCommands(commands []string) ([]smtpReply, error) {
	window := 1
	if c.extensions["PIPELINING"] {
		window = pipelineWindow
	}
	replies := make([]smtpReply, 0, len(commands))
	for len(replies) < len(commands) {
		group := commands[len(replies):min(len(commands), len(replies)+window)]
		c.writeText(strings.Join(group, "\r\n") + "\r\n")
		for range group {
			reply, err := c.readReply()
			if err != nil {
				return replies, err
			}
			replies = append(replies, reply)
		}
	}
	return replies, nil
}

// writeData writes the message with dot-stuffing. It turns a bare LF into
// CRLF, so that no server can find an early end of data in it.
func (c *smtpConnection) writeData(data io.Reader) error {
	writer := textproto.NewWriter(c.writer).DotWriter()
	if _, err := io.Copy(writer, data); err != nil {
		return err
	}
	return writer.Close()
}

// quit ends the session with QUIT. A failure changes nothing for the caller.
func (c *smtpConnection) quit() {
	_, _ = c.runCommand("QUIT", 221)
	c.close()
}

func (c *smtpConnection) close() {
	c.socket.Close()
}
