// Package tunnel carries many connections over one. A follower passes its users'
// connections to the leader this way, so that their number is limited neither by
// its ports nor by the leader's descriptors.
//
// Start at [New]. A frame is a type (1 byte), a stream ID (4) and a number (4),
// big-endian. In open and data frames, that many bytes follow. Each direction of
// a stream has a window, so a stalled reader delays no other stream.
package tunnel

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"time"
)

type frameType byte

const (
	// frameOpen starts a stream, with the opener's header.
	frameOpen frameType = iota
	frameData
	// frameCredit lets the other side send that many more bytes.
	frameCredit
	// frameEnd ends one direction, and frameClose both.
	frameEnd
	frameClose
	framePing
)

const (
	frameHeaderBytes = 9
	maxFrameBytes    = 32 << 10
	// A window doubles each time that its reader has consumed half of it.
	initialWindowBytes, maxWindowBytes = 32 << 10, 512 << 10
	// maxBufferedBytes bounds what streams hold beyond their initial windows.
	maxBufferedBytes = 32 << 20
	// maxPendingBytes is the amount of unwritten frames at which data waits.
	maxPendingBytes = 128 << 10
	// A tunnel is busy while its writes are less than busyInterval apart.
	busyInterval = time.Millisecond
	pingInterval = 5 * time.Second
	// silenceTimeout ends a tunnel on which no byte moves.
	silenceTimeout = 4 * pingInterval
)

// Tunnel is one end of a connection that carries streams. It is safe for
// concurrent use.
type Tunnel struct {
	socket net.Conn

	// mutex guards the rest, and the state of all streams.
	mutex   sync.Mutex
	streams map[uint32]*stream
	lastID  uint32
	// large holds the streams whose buffer exceeds the initial window, and
	// excessBytes the sum of the excess.
	large       map[*stream]struct{}
	excessBytes int
	// pending holds the frames for the next write. spare is the previous buffer.
	pending, spare []byte
	isWriting      bool
	writtenAt      time.Time
	hasRoom        sync.Cond
	isClosed       bool
}

// New takes ownership of socket. Call Run.
func New(socket net.Conn) *Tunnel {
	t := &Tunnel{socket: socket, streams: map[uint32]*stream{}, large: map[*stream]struct{}{}}
	t.hasRoom.L = &t.mutex
	return t
}

// Run reads frames until the tunnel fails or is closed, and then ends all streams.
// It calls accept on a new goroutine for each stream that the other end opens;
// a connection allows one Read and one Write at a time. accept is nil on the end
// that calls Forward.
func (t *Tunnel) Run(accept func(header []byte, connection net.Conn)) error {
	defer t.Close()
	stopped := make(chan struct{})
	defer close(stopped)
	go t.sendPings(stopped)
	reader := bufio.NewReaderSize(silenceReader{t.socket}, 2*maxFrameBytes)
	for {
		header, err := reader.Peek(frameHeaderBytes)
		if err != nil {
			return err
		}
		kind, id, number := frameType(header[0]), binary.BigEndian.Uint32(header[1:]), binary.BigEndian.Uint32(header[5:])
		size := frameHeaderBytes
		if kind == frameOpen || kind == frameData {
			if number > maxFrameBytes {
				return fmt.Errorf("tunnel frame has %d bytes, expected at most %d", number, maxFrameBytes)
			}
			size += int(number)
		}
		frame, err := reader.Peek(size)
		if err == nil {
			err = t.handleFrame(kind, id, number, frame[frameHeaderBytes:], accept)
		}
		if err != nil {
			return err
		}
		_, _ = reader.Discard(size) // The bytes are in the buffer.
	}
}

type silenceReader struct{ socket net.Conn }

func (r silenceReader) Read(buffer []byte) (int, error) {
	if err := r.socket.SetReadDeadline(time.Now().Add(silenceTimeout)); err != nil {
		return 0, err
	}
	return r.socket.Read(buffer)
}

func (t *Tunnel) sendPings(stopped <-chan struct{}) {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for {
		select {
		case <-stopped:
			return
		case <-ticker.C:
			t.mutex.Lock()
			t.appendFrame(framePing, 0, 0, nil)
			t.flushAndUnlock()
		}
	}
}

// handleFrame never waits, since two ends that wait for each other would deadlock.
func (t *Tunnel) handleFrame(kind frameType, id, number uint32, body []byte, accept func([]byte, net.Conn)) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := t.streams[id]
	switch {
	case t.isClosed:
		return net.ErrClosed
	case kind > framePing || kind == frameOpen && (accept == nil || target != nil):
		return fmt.Errorf("unexpected tunnel frame of type %d for stream %d", kind, id)
	case kind == frameOpen:
		go accept(append([]byte(nil), body...), t.addStream(id))
	case target == nil: // A ping, or this end has closed the stream.
	case kind == frameData:
		if len(body) > target.receiveCredit {
			return fmt.Errorf("tunnel stream %d exceeds its window by %d bytes", id, len(body)-target.receiveCredit)
		}
		target.receive(body)
		t.evictStalled()
	case kind == frameCredit:
		target.sendCredit += int(min(number, maxWindowBytes))
		signal(target.writable)
	case kind == frameEnd:
		target.readErr = io.EOF
		target.wakeReader()
	case kind == frameClose:
		target.end(io.EOF)
	}
	return nil
}

// evictStalled aborts the streams that have not been read for the longest time,
// while the buffers are too large.
func (t *Tunnel) evictStalled() {
	for t.excessBytes > maxBufferedBytes {
		var oldest *stream
		for candidate := range t.large {
			if oldest == nil || candidate.readAt.Before(oldest.readAt) {
				oldest = candidate
			}
		}
		oldest.abort(errStalled)
		go t.flush()
	}
}

var (
	errStalled      = errors.New("the connection stalled while its tunnel needed the memory")
	errTunnelClosed = fmt.Errorf("the tunnel has ended: %w", net.ErrClosed)
)

// appendFrame needs the mutex.
func (t *Tunnel) appendFrame(kind frameType, id uint32, number int, body []byte) {
	if !t.isClosed {
		t.pending = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(t.pending, byte(kind)), id), uint32(number))
		t.pending = append(t.pending, body...)
	}
}

func (t *Tunnel) flush() {
	t.mutex.Lock()
	t.flushAndUnlock()
}

// flushAndUnlock writes the pending frames on the caller's goroutine, which saves
// a wake-up. Frames that arrive meanwhile share the next write.
func (t *Tunnel) flushAndUnlock() {
	if t.isWriting || len(t.pending) == 0 {
		t.mutex.Unlock()
		return
	}
	t.isWriting = true
	// A write rarely blocks, so on a busy tunnel the runnable goroutines add their frames first.
	if time.Since(t.writtenAt) < busyInterval && len(t.pending) < maxFrameBytes {
		t.mutex.Unlock()
		runtime.Gosched()
		t.mutex.Lock()
	}
	frames := t.pending
	t.pending, t.spare, t.writtenAt = t.spare[:0], nil, time.Now()
	t.hasRoom.Broadcast()
	t.mutex.Unlock()
	// A write that hangs ends when Run finds the other end silent, or it does.
	if _, err := t.socket.Write(frames); err != nil {
		t.Close()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.spare, t.isWriting = frames, false; len(t.pending) > 0 {
		go t.flush()
	}
}

// Close ends the tunnel and all its streams.
func (t *Tunnel) Close() {
	t.socket.Close()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed, t.pending = true, nil
	for _, open := range t.streams {
		open.end(errTunnelClosed)
	}
	t.hasRoom.Broadcast()
}

// IsClosed reports whether the tunnel has ended.
func (t *Tunnel) IsClosed() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isClosed
}
