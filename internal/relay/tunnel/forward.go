package tunnel

import (
	"errors"
	"io"
	"net"
	"sync"
)

// idleBufferBytes is all that a forwarded connection holds while it waits. It
// fits a small TLS record, and a TLS client's first message.
const idleBufferBytes = 2 << 10

var transferBuffers = sync.Pool{New: func() any { return new([maxFrameBytes]byte) }}

// Forward opens a stream with header, and joins user to it until the other end
// closes it. It returns false, and leaves user alone, if the tunnel has ended.
// Otherwise it returns once user has nothing more to send.
func (t *Tunnel) Forward(header []byte, user net.Conn) bool {
	t.mutex.Lock()
	if t.isClosed {
		t.mutex.Unlock()
		return false
	}
	for t.lastID++; t.streams[t.lastID] != nil; {
		t.lastID++
	}
	opened := t.addStream(t.lastID)
	opened.user = user
	t.appendFrame(frameOpen, opened.id, len(header), header)
	t.flushAndUnlock()

	isReadErr, err := opened.copyFromUser()
	t.mutex.Lock()
	switch {
	case !isReadErr: // The stream has ended, and drainToUser closes user.
	case errors.Is(err, io.EOF):
		t.appendFrame(frameEnd, opened.id, 0, nil) // The user still gets the replies.
	default:
		opened.abort(err)
	}
	t.flushAndUnlock()
	return true
}

func (s *stream) copyFromUser() (isReadErr bool, err error) {
	idleBuffer := make([]byte, idleBufferBytes)
	for isBusy := false; ; {
		buffer := idleBuffer
		var borrowed *[maxFrameBytes]byte
		if isBusy {
			borrowed = transferBuffers.Get().(*[maxFrameBytes]byte)
			buffer = borrowed[:]
		}
		count, readErr := s.user.Read(buffer)
		_, err := s.Write(buffer[:count])
		if isBusy = count == len(buffer); borrowed != nil {
			transferBuffers.Put(borrowed)
		}
		if err != nil {
			return false, err
		} else if readErr != nil {
			return true, readErr
		}
	}
}

// drainToUser runs while the buffer has bytes, so an idle connection needs no
// goroutine for this direction.
func (s *stream) drainToUser() {
	t := s.tunnel
	t.mutex.Lock()
	for len(s.buffer) > 0 {
		data := s.buffer[:min(len(s.buffer), initialWindowBytes)]
		t.mutex.Unlock()
		_, err := s.user.Write(data)
		if t.mutex.Lock(); err != nil {
			s.abort(err)
			t.flushAndUnlock()
			return
		}
		s.consumeAndUnlock(len(data))
		t.mutex.Lock()
	}
	hasEnded := s.readErr != nil
	s.isDraining = hasEnded
	if t.mutex.Unlock(); hasEnded {
		s.user.Close()
	}
}
