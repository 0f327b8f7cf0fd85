package watchdog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/network"
)

const (
	// Timeout is the longest time without progress, in real time.
	Timeout        = 30 * time.Second
	connectTimeout = 20 * time.Second

	// Written bytes wait in socket buffers, where their progress is invisible. They
	// extend the timeout by their transfer time at minRate, in bytes per second.
	maxBufferedSize = 8 << 20
	minRate         = 32 << 10
	writeSize       = 64 << 10
)

// ErrSilent means that the peer made no progress.
var ErrSilent = errors.New("server sent nothing")

var errTimeout = fmt.Errorf("%w for %v", ErrSilent, Timeout)

// Connection is a net.Conn that is watched during Run, or as SetArmed says.
type Connection struct {
	net.Conn
	// detector is nil unless Dial has opened the connection.
	detector *network.FailureDetector

	mutex sync.Mutex
	timer *time.Timer
	// isArmed is set while the peer owes a reply.
	isArmed bool
	// isPipelined is set from a request that follows an unanswered one until the next read.
	isPipelined bool
	// flushedAt is when the written bytes have arrived at the latest.
	flushedAt time.Time
	// failure says why the watchdog has closed the connection, and is nil until then.
	failure error
}

// New returns connection, not yet watched.
func New(connection net.Conn) *Connection {
	c := &Connection{Conn: connection}
	c.timer = time.AfterFunc(Timeout, func() { c.fail(errTimeout) })
	c.timer.Stop()
	return c
}

// Dial connects to the IMAP or submission service of domain.
func Dial(ctx context.Context, relays *network.Network, domain string, service network.Service) (*Connection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := relays.DialMail(ctx, domain, service)
	if err != nil {
		return nil, err
	}
	c := New(connection)
	c.detector = relays.NewFailureDetector(domain, service, connection, func() { c.fail(network.ErrNodeHung) })
	return c, nil
}

// HasAlternatives reports whether the relay has other nodes that could replace this one.
func (c *Connection) HasAlternatives(ctx context.Context) bool {
	return c.detector.HasAlternatives(ctx)
}

func (c *Connection) fail(cause error) {
	c.mutex.Lock()
	if c.isArmed && c.failure == nil {
		c.failure = cause
	}
	c.mutex.Unlock()
	c.Close()
}

// Run calls exchange, and closes the connection under it if ctx ends or progress
// stops. Calls must not overlap.
func (c *Connection) Run(ctx context.Context, exchange func() error) error {
	stop := context.AfterFunc(ctx, c.Drop)
	defer stop()
	c.SetArmed(true)
	err := exchange()
	c.SetArmed(false)
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	return c.Explain(err)
}

// Explain wraps the error of a read or write in ErrSilent or network.ErrNodeHung if the watchdog has caused it.
func (c *Connection) Explain(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil && c.failure != nil {
		return fmt.Errorf("%w: %w", c.failure, err)
	}
	return err
}

// SetArmed says whether the peer owes a reply. Repeating a value counts as no progress.
func (c *Connection) SetArmed(isArmed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isArmed && !c.isArmed {
		c.flushedAt, c.isPipelined = time.Time{}, false
		c.timer.Reset(Timeout)
		c.detector.Restart()
	} else if !isArmed {
		c.timer.Stop()
		c.detector.Stop()
	}
	c.isArmed = isArmed
}

// BeginRequest must precede each request on a connection that pipelines. If the peer still owes
// a reply, writes count as no progress until it sends something: a socket buffer accepts
// them from a client whose peer is dead, too.
func (c *Connection) BeginRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPipelined = c.isArmed
}

// CloseAfter closes the connection unless Run is called within delay.
func (c *Connection) CloseAfter(delay time.Duration) { c.timer.Reset(delay) }

// Drop closes the connection. Nothing is buffered that could be lost.
func (c *Connection) Drop() {
	c.SetArmed(false)
	c.Close()
}

// recordProgress takes a writtenSize of 0 for a read.
func (c *Connection) recordProgress(writtenSize int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isArmed {
		return
	}
	now := time.Now()
	allowance := max(c.flushedAt.Sub(now), 0) + time.Duration(writtenSize)*time.Second/minRate
	allowance = min(allowance, maxBufferedSize/minRate*time.Second)
	c.flushedAt = now.Add(allowance)
	if c.isPipelined = c.isPipelined && writtenSize > 0; !c.isPipelined {
		c.timer.Reset(Timeout + allowance)
		c.detector.Restart()
	}
}

func (c *Connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.recordProgress(0)
	}
	return count, err
}

func (c *Connection) Write(data []byte) (total int, err error) {
	for piece := range slices.Chunk(data, writeSize) {
		count, err := c.Conn.Write(piece)
		if total += count; err != nil {
			return total, err
		}
		c.recordProgress(count)
	}
	return total, nil
}
