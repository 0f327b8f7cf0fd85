package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxHandlers requests of one link are served at a time. The next waits in the
	// socket.
	maxHandlers = 32
	// largeBodyTimeout bounds how long a slow sender holds the memory for its
	// request, and responseTimeout how long a slow reader holds a response.
	largeBodyTimeout = 5 * time.Minute
	responseTimeout  = 2 * time.Minute
	// A link is replaced if a caller gives up on it after suspectDelay, or at its
	// deadline. Its peer may be a node that is gone.
	suspectDelay = time.Second
	// recordBytes is the most that one TLS record holds.
	recordBytes = 16 << 10
)

// ErrOverloaded means that a relay is at its limit of connections.
var ErrOverloaded = errors.New("the server has too many connections")

var (
	errClosed  = errors.New("link is closed")
	errExpired = errors.New("link is idle, or its certificate has expired")
)

var recordBuffers = sync.Pool{New: func() any { return new([recordBytes]byte) }}

// link is one connection with another relay. Its only goroutine is the reader; a
// caller or a handler writes its own frame.
type link struct {
	service *Service
	stream  *tls.Conn
	// host is the peer's name, which is proved unless authenticationErr is set.
	host              string
	authenticationErr error
	expiresAt         time.Time
	needsAddressCheck atomic.Bool

	// ctx ends, with the cause, when the link is closed.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// writeLock and handlerSlots are semaphores.
	writeLock, handlerSlots chan struct{}

	mutex sync.Mutex
	// needsReader is true until the first request of a link that this side opened.
	needsReader bool
	lastID      uint32
	pending     map[uint32]chan Response
	isRetired   bool
	lastFrameAt time.Time
	idleTimer   *time.Timer
}

func (s *Service) newLink(stream *tls.Conn, host string, expiresAt time.Time) *link {
	l := &link{
		service: s, stream: stream, host: host, expiresAt: expiresAt, lastFrameAt: time.Now(),
		writeLock: make(chan struct{}, 1), handlerSlots: make(chan struct{}, maxHandlers), pending: map[uint32]chan Response{},
	}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleTimer = time.AfterFunc(IdleTimeout, l.closeIfExpired)
	return l
}

func (l *link) close(cause error) {
	l.service.removeLink(l)
	l.cancel(cause)
	l.stream.NetConn().Close()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleTimer.Stop()
}

func (l *link) closeIfExpired() {
	l.mutex.Lock()
	remaining := IdleTimeout - time.Since(l.lastFrameAt)
	isExpired := remaining <= 0 || time.Now().After(l.expiresAt) || l.ctx.Err() != nil
	if !isExpired {
		l.idleTimer.Reset(remaining)
	}
	l.mutex.Unlock()
	if isExpired {
		l.close(errExpired)
	}
}

// retire closes the link once the requests in progress have ended.
func (l *link) retire() {
	l.service.stopSharing(l)
	l.mutex.Lock()
	l.isRetired = true
	l.mutex.Unlock()
	l.closeIfRetired()
}

func (l *link) closeIfRetired() {
	l.mutex.Lock()
	isUnused := l.isRetired && len(l.pending) == 0 && len(l.handlerSlots) == 0
	l.mutex.Unlock()
	if isUnused {
		l.close(errClosed)
	}
}

func (l *link) call(ctx context.Context, kind Kind, body []byte) (Response, error) {
	responses, start := make(chan Response, 1), time.Now()
	l.mutex.Lock()
	l.lastID++
	id := l.lastID
	l.pending[id], l.lastFrameAt = responses, start
	if l.needsReader {
		l.needsReader = false
		go l.readFrames()
	}
	l.mutex.Unlock()
	defer func() {
		l.takePending(id)
		l.closeIfRetired()
	}()
	if l.writeFrame(ctx, header{byte(kind), id, len(body)}, body) {
		select {
		case response := <-responses:
			return response, nil
		case <-l.ctx.Done():
		case <-ctx.Done():
		}
	}
	switch {
	case len(responses) > 0:
		return <-responses, nil
	case ctx.Err() == nil:
		return Response{}, context.Cause(l.ctx)
	case errors.Is(ctx.Err(), context.DeadlineExceeded) || time.Since(start) > suspectDelay:
		l.retire()
	}
	return Response{}, ctx.Err()
}

func (l *link) takePending(id uint32) chan Response {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	responses := l.pending[id]
	delete(l.pending, id)
	return responses
}

// writeFrame returns false only if ctx has ended or the link is closed.
func (l *link) writeFrame(ctx context.Context, frame header, body []byte) bool {
	select {
	case l.writeLock <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	defer func() { <-l.writeLock }()
	if ctx.Err() != nil {
		return false
	}
	// Nothing can follow half a frame.
	defer context.AfterFunc(ctx, func() { l.close(errClosed) })()
	buffer := recordBuffers.Get().(*[recordBytes]byte)
	defer recordBuffers.Put(buffer)
	copiedCount := min(len(body), recordBytes-headerBytes)
	_, err := l.stream.Write(append(frame.appendTo(buffer[:0]), body[:copiedCount]...))
	if err == nil && copiedCount < len(body) {
		_, err = l.stream.Write(body[copiedCount:])
	}
	if err != nil {
		l.close(err)
	}
	return err == nil
}

// readFrames returns when the link is closed.
func (l *link) readFrames() {
	var buffer [headerBytes]byte
	for {
		frame, err := readHeader(l.stream, &buffer)
		if err == nil {
			l.mutex.Lock()
			l.lastFrameAt = time.Now()
			l.mutex.Unlock()
			if frame.isResponse() {
				err = l.readResponse(frame)
			} else {
				err = l.readRequest(frame)
			}
		}
		if err != nil {
			l.close(err)
			return
		}
	}
}

func (l *link) readResponse(frame header) error {
	if frame.length > MaxResponseBytes {
		return fmt.Errorf("response has %d bytes, the limit is %d", frame.length, MaxResponseBytes)
	}
	l.mutex.Lock()
	responses := l.pending[frame.id]
	l.mutex.Unlock()
	if responses == nil { // The caller has given up.
		return l.discardBody(frame.length)
	}
	body, err := readBody(l.stream, frame.length)
	if err != nil {
		return err
	}
	select {
	case responses <- Response{Status: Status(frame.frameType), Body: body}:
		return nil
	default:
		return fmt.Errorf("request %d has several responses", frame.id)
	}
}

func (l *link) discardBody(length int) error {
	_, err := io.CopyN(io.Discard, l.stream, int64(length))
	return err
}

func (l *link) readRequest(frame header) error {
	select {
	case l.handlerSlots <- struct{}{}:
	case <-l.ctx.Done():
		return errClosed
	}
	if frame.length > MaxSmallBytes || l.authenticationErr != nil {
		return l.serveOnReader(frame)
	}
	body, err := readBody(l.stream, frame.length)
	if err == nil {
		go func() {
			l.sendResponse(frame, l.callHandler(frame, func() ([]byte, error) { return body, nil }))
		}()
	}
	return err
}

// serveOnReader leaves the body in the socket until the handler has the memory for
// it, and discards it if the handler does not ask.
func (l *link) serveOnReader(frame header) (err error) {
	var isRead bool
	consumeBody := func(consume func() error) error {
		isRead = true
		return errors.Join(l.stream.SetReadDeadline(time.Now().Add(largeBodyTimeout)), consume(), l.stream.SetReadDeadline(time.Time{}))
	}
	response := l.callHandler(frame, func() (body []byte, _ error) {
		err = consumeBody(func() (err error) {
			body, err = readBody(l.stream, frame.length)
			return err
		})
		return body, err
	})
	if !isRead {
		err = consumeBody(func() error { return l.discardBody(frame.length) })
	}
	if err == nil {
		l.sendResponse(frame, response)
	}
	return err
}

func (l *link) callHandler(frame header, readBody func() ([]byte, error)) (response Response) {
	switch kind := Kind(frame.frameType); {
	case l.authenticationErr != nil:
		return Response{Status: StatusUnsupported, Body: []byte(l.authenticationErr.Error())}
	case kind >= kindCount || l.service.handlers[kind] == nil:
		return Response{Status: StatusUnsupported, Body: fmt.Appendf(nil, "unknown request kind %d", kind)}
	}
	defer func() {
		if value := recover(); value != nil {
			l.service.options.Logger.Error("request from another relay panicked", "panic", value, "stack", string(debug.Stack()))
			l.close(errClosed)
		}
	}()
	return l.service.handlers[frame.frameType](l.ctx, Request{l.host, frame.length, readBody})
}

// sendResponse also releases the slot of the request.
func (l *link) sendResponse(request header, response Response) {
	ctx, cancel := context.WithTimeout(context.Background(), responseTimeout)
	defer cancel()
	if len(response.Body) > MaxResponseBytes {
		response = Response{Status: StatusTooLarge, Body: fmt.Appendf(nil, "the response exceeds %d bytes", MaxResponseBytes)}
	}
	if !l.writeFrame(ctx, header{byte(response.Status), request.id, len(response.Body)}, response.Body) {
		l.close(errClosed)
	}
	<-l.handlerSlots
	l.closeIfRetired()
}
