package wire

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/stack"
)

const (
	// ProgressTimeout limits each read inside a command or a message, and each
	// write of up to outputBytes. No timeout covers a whole transfer.
	ProgressTimeout  = 3 * time.Minute
	handshakeTimeout = time.Minute
	// outputBytes is the greatest payload of a TLS record.
	outputBytes = 16 << 10
)

// ErrLineTooLong is the error of ReadLine for a line past its limit.
var ErrLineTooLong = errors.New("line is too long")

var outputPool = sync.Pool{New: func() any { return new([outputBytes]byte) }}

// Conn is a buffered connection. Output is sent when the buffer is full or before
// a read from the network, so that the replies to pipelined commands share one
// write. The first I/O error is permanent: later writes are dropped, and later
// reads fail.
type Conn struct {
	// socket is stream without TLS.
	socket  net.Conn
	input   *bufio.Reader
	watches []*watch
	// output is nil unless outputLength is positive.
	output       *[outputBytes]byte
	outputLength int
	err          error
	// hasInputEnded is set by io.EOF, after which the peer may still read.
	hasInputEnded bool
	readCount     uint64

	// mutex guards the remaining fields against Wake. Only the owner writes stream
	// and isWaiting.
	mutex     sync.Mutex
	stream    net.Conn
	isWaiting bool
	wakeAt    time.Time
}

func newConn(stream net.Conn, readBufferBytes int) *Conn {
	c := &Conn{socket: stream, stream: stream}
	if secured, isTLS := stream.(*tls.Conn); isTLS {
		c.socket = secured.NetConn()
	}
	c.input = bufio.NewReaderSize((*networkReader)(c), readBufferBytes)
	return c
}

// GetSocket returns the connection below TLS. The caller must do no I/O on it.
func (c *Conn) GetSocket() net.Conn { return c.socket }

// HasTLS reports whether the connection is a *tls.Conn.
func (c *Conn) HasTLS() bool { return c.stream != c.socket }

// Err returns the I/O error that has ended the connection, or nil.
func (c *Conn) Err() error {
	if c.err == nil && c.hasInputEnded {
		return io.ErrUnexpectedEOF
	}
	return c.err
}

func (c *Conn) recordReadError(err error) {
	if c.hasInputEnded = errors.Is(err, io.EOF); !c.hasInputEnded {
		c.err = err
	}
}

// Fail ends the connection, and drops the output that has not been sent.
func (c *Conn) Fail(cause error) { c.err = cmp.Or(c.err, cause) }

func (c *Conn) completeHandshake(ctx context.Context) error {
	if secured, isTLS := c.stream.(*tls.Conn); isTLS && c.err == nil {
		stack.Grow()
		if c.err = secured.SetDeadline(time.Now().Add(handshakeTimeout)); c.err == nil {
			c.err = secured.HandshakeContext(context.WithoutCancel(ctx)) // Server.Close closes the socket.
		}
	}
	return c.err
}

// StartTLS sends the pending output, and performs a server handshake. It drops the
// buffered input, which was not protected (RFC 3207 section 4.2).
func (c *Conn) StartTLS(ctx context.Context, config *tls.Config) error {
	c.Flush()
	c.input.Reset((*networkReader)(c))
	c.mutex.Lock()
	c.stream = tls.Server(c.socket, config)
	c.mutex.Unlock()
	admission.MeterInput(c.socket)
	defer admission.StopMetering(c.socket)
	return c.completeHandshake(ctx)
}

// Watch subjects all I/O to the expiry of reservation, until stop is called. Of
// several reservations, the latest applies.
func (c *Conn) Watch(reservation *budget.Reservation) (stop func()) {
	added := &watch{reservation.Reader(c.stream, c.Abort), reservation.Writer(c.stream, c.Abort)}
	c.watches = append(c.watches, added)
	return func() { c.watches = slices.DeleteFunc(c.watches, func(other *watch) bool { return other == added }) }
}

// watch is the stream with the watchdogs of one reservation.
type watch struct {
	io.Reader
	io.Writer
}

func (c *Conn) getWatchedStream() io.ReadWriter {
	if len(c.watches) == 0 {
		return c.stream
	}
	return c.watches[len(c.watches)-1]
}

// Wake makes WaitForInput return at the given time, or at the time of an earlier
// call that is still pending. It does not block, and any goroutine may call it.
func (c *Conn) Wake(at time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.wakeAt.IsZero() && !at.Before(c.wakeAt) {
		return
	}
	if c.wakeAt = at; c.isWaiting {
		_ = c.stream.SetReadDeadline(at) // It fails only once the read has failed too.
	}
}

// CancelWake withdraws the pending calls of Wake.
func (c *Conn) CancelWake() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.wakeAt = time.Time{}
}

// HasBufferedInput reports whether a read would return without using the network.
func (c *Conn) HasBufferedInput() bool { return c.input.Buffered() > 0 }

// GetReadCount returns the number of reads from the network. While it stays the same, all
// input that the caller consumes had arrived before.
func (c *Conn) GetReadCount() uint64 { return c.readCount }

// pollInput buffers the input that TLS has already taken from the network, and reports
// whether there is any. It makes no system call.
func (c *Conn) pollInput() bool {
	if !c.HasTLS() || c.stream.SetReadDeadline(time.Unix(1, 0)) != nil {
		return false
	}
	c.isWaiting = true     // No session exists yet, so nothing calls Wake.
	_, _ = c.input.Peek(1) // The next read repeats any error but the timeout.
	c.isWaiting = false
	return c.HasBufferedInput()
}

// WaitForInput returns true once a byte can be read, and false at the time given
// to Wake. At deadline it returns os.ErrDeadlineExceeded, and the connection can
// still be written to.
func (c *Conn) WaitForInput(deadline time.Time) (hasInput bool, err error) {
	if c.err == nil && c.HasBufferedInput() {
		return true, nil
	}
	if c.Flush(); c.err != nil {
		return false, c.err
	}
	c.mutex.Lock()
	if c.isWaiting = true; !c.wakeAt.IsZero() && c.wakeAt.Before(deadline) {
		err = c.stream.SetReadDeadline(c.wakeAt)
	} else {
		err = c.stream.SetReadDeadline(deadline)
	}
	c.mutex.Unlock()
	if err == nil {
		_, err = c.input.Peek(1)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWaiting = false
	if timeout, isNetworkError := errors.AsType[net.Error](err); !isNetworkError || !timeout.Timeout() {
		c.recordReadError(err)
		return err == nil, err
	}
	if c.wakeAt.IsZero() || !time.Now().Before(deadline) {
		return false, os.ErrDeadlineExceeded
	}
	c.wakeAt = time.Time{}
	return false, nil
}

// networkReader is the source of Conn.input.
type networkReader Conn

func (r *networkReader) Read(buffer []byte) (count int, err error) {
	c := (*Conn)(r)
	if c.readCount++; c.isWaiting {
		return c.getWatchedStream().Read(buffer)
	}
	if c.Flush(); c.err == nil {
		c.err = c.stream.SetReadDeadline(time.Now().Add(ProgressTimeout))
	}
	if c.err != nil {
		return 0, c.err
	}
	// An error that comes with data is repeated by the next call.
	if count, err = c.getWatchedStream().Read(buffer); count > 0 {
		return count, nil
	}
	c.recordReadError(err)
	return 0, c.Err()
}

// Read never returns io.EOF, because its callers expect more input.
func (c *Conn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

// ReadFragment returns input up to and including the next LF, or a full buffer
// without one. The result is valid until the next read.
func (c *Conn) ReadFragment() ([]byte, error) {
	fragment, err := c.input.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		err = nil
	}
	return fragment, err
}

// ReadLine returns prefix and the rest of its line, without CRLF or LF. If they
// exceed maxBytes it returns ErrLineTooLong and the part that it has read, which
// can be the prefix of another call.
func (c *Conn) ReadLine(prefix []byte, maxBytes int) (line []byte, err error) {
	for line = prefix; !bytes.HasSuffix(line, []byte("\n")); {
		fragment, err := c.ReadFragment()
		if err != nil {
			return nil, err
		}
		if line = append(line, fragment...); len(line) > maxBytes {
			return line, ErrLineTooLong
		}
	}
	return bytes.TrimSuffix(line[:len(line)-1], []byte("\r")), nil
}

// Write appends data to the output.
func (c *Conn) Write(data []byte) (int, error) {
	if appendOutput(c, data); c.err != nil {
		return 0, c.err
	}
	return len(data), nil
}

// Print appends texts to the output.
func (c *Conn) Print(texts ...string) {
	for _, text := range texts {
		appendOutput(c, text)
	}
}

func appendOutput[Data string | []byte](c *Conn, data Data) {
	for len(data) > 0 && c.err == nil {
		count := copy(c.getFreeOutput(), data)
		c.outputLength, data = c.outputLength+count, data[count:]
	}
}

func (c *Conn) getFreeOutput() []byte {
	if c.outputLength == outputBytes {
		c.Flush()
	}
	if c.output == nil {
		c.output = outputPool.Get().(*[outputBytes]byte)
	}
	return c.output[c.outputLength:]
}

// CopyFrom appends exactly size bytes of source to the output. If source fails, so
// does the connection, because the peer has been promised those bytes.
func (c *Conn) CopyFrom(source io.Reader, size int64) {
	for size > 0 && c.err == nil {
		free := c.getFreeOutput()
		count, err := io.ReadFull(source, free[:min(size, int64(len(free)))])
		if c.outputLength, size = c.outputLength+count, size-int64(count); c.err == nil {
			c.err = err
		}
	}
}

// Flush sends the output.
func (c *Conn) Flush() {
	if c.output == nil {
		return
	}
	if c.err == nil {
		c.err = c.stream.SetWriteDeadline(time.Now().Add(ProgressTimeout))
	}
	if c.err == nil {
		_, c.err = c.getWatchedStream().Write(c.output[:c.outputLength])
	}
	outputPool.Put(c.output)
	c.output, c.outputLength = nil, 0
}

// Abort interrupts all I/O. Any goroutine may call it.
func (c *Conn) Abort() { c.socket.Close() }

func (c *Conn) close() {
	if c.Flush(); c.Err() != nil {
		c.Abort() // A TLS closure alert could block, and is of no use to a peer that has closed.
		return
	}
	c.stream.Close()
}
