package tunnel

import (
	"io"
	"net"
	"os"
	"time"
)

// stream implements net.Conn. The tunnel's mutex guards its fields.
type stream struct {
	tunnel *Tunnel
	id     uint32

	// buffer holds the received bytes that have not been read.
	buffer []byte
	// receiveCredit is what the other end may still send. Together with buffer
	// and the consumed bytes that have not been credited, it is windowBytes.
	receiveCredit, windowBytes int
	sendCredit                 int
	// readAt is the time at which the buffer last shrank or became large.
	readAt time.Time
	// readErr follows the buffer.
	readErr, writeErr           error
	readDeadline, writeDeadline time.Time
	readable, writable          chan struct{}

	// user is set on the forwarding end, and gets the received bytes.
	user       net.Conn
	isDraining bool
}

func (t *Tunnel) addStream(id uint32) *stream {
	added := &stream{
		tunnel: t, id: id, receiveCredit: initialWindowBytes, windowBytes: initialWindowBytes, sendCredit: initialWindowBytes,
		readable: make(chan struct{}, 1), writable: make(chan struct{}, 1),
	}
	t.streams[id] = added
	return added
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (s *stream) receive(data []byte) {
	s.receiveCredit -= len(data)
	s.setBuffer(append(s.buffer, data...))
	s.wakeReader()
}

// setBuffer keeps the tunnel's account of large buffers.
func (s *stream) setBuffer(buffer []byte) {
	before, after := max(len(s.buffer)-initialWindowBytes, 0), max(len(buffer)-initialWindowBytes, 0)
	if s.buffer = buffer; len(buffer) == 0 {
		s.buffer = nil
	}
	s.tunnel.excessBytes += after - before
	switch {
	case after > 0 && (before == 0 || after < before):
		s.tunnel.large[s], s.readAt = struct{}{}, time.Now()
	case after == 0 && before > 0:
		delete(s.tunnel.large, s)
	}
}

func (s *stream) wakeReader() {
	if s.user == nil {
		signal(s.readable)
	} else if !s.isDraining {
		s.isDraining = true
		go s.drainToUser()
	}
}

// consumeAndUnlock drops count bytes of the buffer, and credits what has been
// consumed once that is half of the window.
func (s *stream) consumeAndUnlock(count int) {
	s.setBuffer(s.buffer[min(count, len(s.buffer)):])
	if s.readErr != nil || 2*(s.receiveCredit+len(s.buffer)) > s.windowBytes {
		s.tunnel.mutex.Unlock()
		return
	}
	s.windowBytes = min(2*s.windowBytes, maxWindowBytes)
	credit := s.windowBytes - s.receiveCredit - len(s.buffer)
	s.receiveCredit += credit
	s.tunnel.appendFrame(frameCredit, s.id, credit, nil)
	s.tunnel.flushAndUnlock()
}

// end takes the stream out of the tunnel. Its buffer can still be read.
func (s *stream) end(cause error) {
	if s.writeErr != nil {
		return
	}
	delete(s.tunnel.streams, s.id)
	if s.readErr, s.writeErr = cause, cause; cause == io.EOF { //nolint:errorlint // The value comes from this package.
		s.writeErr = io.ErrClosedPipe
	}
	if s.user != nil {
		_ = s.user.SetWriteDeadline(time.Now().Add(silenceTimeout)) // It fails only if user is closed.
	}
	s.wakeReader()
	signal(s.writable)
}

// abort drops the buffer, and tells the other end. The caller flushes.
func (s *stream) abort(cause error) {
	if s.writeErr == nil {
		s.tunnel.appendFrame(frameClose, s.id, 0, nil)
	}
	s.end(cause)
	s.setBuffer(nil)
	s.readErr = cause
	if s.user != nil {
		go s.user.Close()
	}
}

// wait releases the mutex until ready has an element or the deadline passes.
func (s *stream) wait(ready chan struct{}, deadline time.Time) {
	s.tunnel.mutex.Unlock()
	defer s.tunnel.mutex.Lock()
	if deadline.IsZero() {
		<-ready
		return
	}
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-ready:
	case <-timer.C:
	}
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }

func (s *stream) Read(destination []byte) (int, error) {
	s.tunnel.mutex.Lock()
	for {
		err := s.readErr
		if hasPassed(s.readDeadline) {
			err = os.ErrDeadlineExceeded
		} else if len(s.buffer) > 0 {
			count := copy(destination, s.buffer)
			s.consumeAndUnlock(count)
			return count, nil
		}
		if err != nil {
			s.tunnel.mutex.Unlock()
			return 0, err
		}
		s.wait(s.readable, s.readDeadline)
	}
}

func (s *stream) Write(data []byte) (written int, err error) {
	t := s.tunnel
	t.mutex.Lock()
	for written < len(data) && err == nil {
		switch {
		case s.writeErr != nil:
			err = s.writeErr
		case hasPassed(s.writeDeadline):
			err = os.ErrDeadlineExceeded
		case len(t.pending) > 0 && !t.isWriting && (s.sendCredit == 0 || len(t.pending) >= maxPendingBytes):
			t.flushAndUnlock()
			t.mutex.Lock()
		case s.sendCredit == 0:
			s.wait(s.writable, s.writeDeadline)
		case len(t.pending) >= maxPendingBytes:
			t.hasRoom.Wait()
		default:
			count := min(len(data)-written, s.sendCredit, maxFrameBytes)
			t.appendFrame(frameData, s.id, count, data[written:written+count])
			s.sendCredit, written = s.sendCredit-count, written+count
		}
	}
	t.flushAndUnlock()
	return written, err
}

func (s *stream) Close() error {
	s.tunnel.mutex.Lock()
	s.abort(net.ErrClosed)
	s.tunnel.flushAndUnlock()
	return nil
}

func (s *stream) LocalAddr() net.Addr  { return s.tunnel.socket.LocalAddr() }
func (s *stream) RemoteAddr() net.Addr { return s.tunnel.socket.RemoteAddr() }

func (s *stream) SetDeadline(deadline time.Time) error {
	s.setDeadline(&s.readDeadline, deadline, s.readable)
	return s.SetWriteDeadline(deadline)
}

func (s *stream) SetReadDeadline(deadline time.Time) error {
	s.setDeadline(&s.readDeadline, deadline, s.readable)
	return nil
}

func (s *stream) SetWriteDeadline(deadline time.Time) error {
	s.setDeadline(&s.writeDeadline, deadline, s.writable)
	return nil
}

// setDeadline wakes a waiting call only for an earlier deadline. It finds a later
// one when its timer ends.
func (s *stream) setDeadline(field *time.Time, deadline time.Time, ready chan struct{}) {
	s.tunnel.mutex.Lock()
	defer s.tunnel.mutex.Unlock()
	if !deadline.IsZero() && (field.IsZero() || deadline.Before(*field)) {
		signal(ready)
	}
	*field = deadline
}
