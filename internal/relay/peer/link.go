package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/budget"
)

const (
	// maxHandlers requests of one link are served at a time. The next waits in the
	// socket, which callSlots prevents.
	maxHandlers = maxRecordCalls + maxOtherCalls + 16
	// A relay that is serving a request sends a heartbeat each heartbeatInterval. Its
	// peer gives up on the link after silenceTimeout without a frame, so it tells a
	// node that is gone from one that is busy.
	heartbeatInterval, silenceTimeout = 2 * time.Second, 10 * time.Second
	// busyTimeout is added to the response timeout of a request that has heartbeats.
	busyTimeout = 2 * time.Minute
	// A link is replaced if it has been silent for suspectDelay when a caller gives up.
	suspectDelay = heartbeatInterval * 3 / 2
	// recordBytes is the most that one TLS record holds.
	recordBytes = 16 << 10
)

var (
	errClosed     = errors.New("link is closed")
	errExpired    = errors.New("link is idle, or its certificate has expired")
	errSilent     = fmt.Errorf("no frame for %s", silenceTimeout)
	errNoProgress = fmt.Errorf("a transfer has not moved for %s", ProgressTimeout)
	errNoResponse = errors.New("no response in time")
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
	// detector runs while a request of this side is pending.
	detector *network.FailureDetector

	// readDeadline and writeDeadline, unless zero, are when checkActivity closes the link, in
	// Unix nanoseconds. Deadlines of the socket would cost a timer for each frame.
	readDeadline, writeDeadline atomic.Int64

	// ctx ends, with the cause, when the link is closed.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// writeLock and handlerSlots are semaphores.
	writeLock, handlerSlots chan struct{}

	mutex sync.Mutex
	// needsReader is true until the first request of a link that this side opened.
	needsReader bool
	lastID      uint32
	pending     map[uint32]*pendingCall
	isRetired   bool
	// heldSlots has, by request ID, the one of recordSlots and otherSlots that the request is counted in.
	recordSlots, otherSlots callSlots
	heldSlots               map[uint32]*callSlots
	// usedAt is the last request or frame in either direction.
	usedAt, receivedAt time.Time
	idleTimer          *time.Timer
	// activityTimer runs while a request of either side is in progress.
	activityTimer *time.Timer
	isActive      bool
}

// pendingCall is a request of this side that has no response yet.
type pendingCall struct {
	responses chan Response
	kind      Kind
	startedAt time.Time
	// deadline is zero until the request is written.
	deadline time.Time
}

func (s *Service) newLink(stream *tls.Conn, host string, expiresAt time.Time) *link {
	l := &link{
		service: s, stream: stream, host: host, expiresAt: expiresAt, usedAt: time.Now(),
		writeLock: make(chan struct{}, 1), handlerSlots: make(chan struct{}, maxHandlers), pending: map[uint32]*pendingCall{},
		recordSlots: callSlots{freeCount: maxRecordCalls}, otherSlots: callSlots{freeCount: maxOtherCalls}, heldSlots: map[uint32]*callSlots{},
	}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	l.detector = s.options.Network.NewFailureDetector(host, network.HTTPS, stream, func() { l.close(network.ErrNodeHung) })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleTimer, l.activityTimer = time.AfterFunc(IdleTimeout, l.closeIfExpired), time.AfterFunc(IdleTimeout, l.checkActivity)
	l.activityTimer.Stop()
	return l
}

func (l *link) close(cause error) {
	l.service.removeLink(l)
	l.cancel(cause)
	l.stream.NetConn().Close()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleTimer.Stop()
	l.activityTimer.Stop()
}

func (l *link) closeIfExpired() {
	l.mutex.Lock()
	remaining := IdleTimeout - time.Since(l.usedAt)
	if l.isActive {
		remaining = IdleTimeout
	}
	isExpired := remaining <= 0 || time.Now().After(l.expiresAt) || l.ctx.Err() != nil
	if !isExpired {
		l.idleTimer.Reset(remaining)
	}
	l.mutex.Unlock()
	if isExpired {
		l.close(errExpired)
	}
}

// updateActivity follows the start or the end of a request. It closes a retired link
// that has none in progress.
func (l *link) updateActivity() {
	l.mutex.Lock()
	isActive := len(l.pending) > 0 || len(l.handlerSlots) > 0
	if isActive && !l.isActive {
		l.activityTimer.Reset(heartbeatInterval)
	} else if !isActive {
		l.activityTimer.Stop()
	}
	l.isActive = isActive
	isUnused := l.isRetired && !isActive
	l.mutex.Unlock()
	if isUnused {
		l.close(errClosed)
	}
}

// checkActivity sends a heartbeat, and closes the link if a request has timed out.
func (l *link) checkActivity() {
	var failure error
	now := time.Now()
	l.mutex.Lock()
	for _, call := range l.pending {
		if call.kind.hasHeartbeats() && min(now.Sub(call.startedAt), now.Sub(l.receivedAt)) >= silenceTimeout {
			failure = errSilent
		} else if !call.deadline.IsZero() && now.After(call.deadline) {
			failure = errNoResponse
		}
	}
	for _, deadline := range [...]int64{l.readDeadline.Load(), l.writeDeadline.Load()} {
		if deadline != 0 && now.UnixNano() > deadline {
			failure = errNoProgress
		}
	}
	if l.isActive && l.ctx.Err() == nil {
		l.activityTimer.Reset(heartbeatInterval)
	}
	l.mutex.Unlock()
	if failure != nil {
		l.close(failure)
	} else if len(l.handlerSlots) > 0 {
		select {
		case l.writeLock <- struct{}{}:
			// No request has ID 0, so every version discards this response.
			l.writeFrame(header{frameType: byte(StatusOK)}, Payload{})
		default:
		}
	}
}

func (l *link) noteReceipt() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.receivedAt = time.Now()
	if l.usedAt = l.receivedAt; len(l.pending) > 0 {
		l.detector.Restart()
	}
}

// retire closes the link once the requests in progress have ended.
func (l *link) retire() {
	l.service.stopSharing(l)
	l.mutex.Lock()
	l.isRetired = true
	l.mutex.Unlock()
	l.updateActivity()
}

// call never closes a shared link because ctx ends: a frame that has begun is finished.
func (l *link) call(ctx context.Context, kind Kind, payload Payload) (Response, error) {
	call := &pendingCall{responses: make(chan Response, 1), kind: kind, startedAt: time.Now()}
	l.mutex.Lock()
	l.lastID = max(l.lastID+1, 1)
	id, isOnlyCall := l.lastID, len(l.pending) == 0
	if l.pending[id], l.usedAt = call, call.startedAt; isOnlyCall {
		l.detector.Restart()
	}
	if l.needsReader {
		l.needsReader = false
		go l.readFrames()
	}
	l.mutex.Unlock()
	l.updateActivity()
	defer func() {
		l.mutex.Lock()
		if delete(l.pending, id); len(l.pending) == 0 {
			l.detector.Stop()
		}
		l.mutex.Unlock()
		l.updateActivity()
	}()
	writeRequest := func() {
		l.writeFrame(header{byte(kind), id, int(payload.getLength())}, payload)
		timeout := ComputeResponseTimeout(payload.getLength())
		if kind.hasHeartbeats() {
			timeout += busyTimeout
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		call.deadline = time.Now().Add(timeout)
	}
	var writeLock chan struct{} // It stays nil, and blocks, if ctx or the link has ended.
	if l.acquireSlot(ctx, id, kind) {
		writeLock = l.writeLock
	}
	select {
	case writeLock <- struct{}{}:
		switch {
		case payload.isLarge(): // The link is the caller's alone.
			stop := context.AfterFunc(ctx, func() { l.close(errClosed) })
			writeRequest()
			stop()
		case isOnlyCall && payload.getLength() < recordBytes: // The socket has room.
			writeRequest()
		default:
			l.service.handlerPool.Go(writeRequest)
		}
		select {
		case response := <-call.responses:
			l.mutex.Lock()
			response.followsRequest = !call.deadline.IsZero()
			l.mutex.Unlock()
			return response, nil
		case <-l.ctx.Done():
		case <-ctx.Done():
		}
	case <-l.ctx.Done():
	case <-ctx.Done():
		l.releaseSlot(id)
	}
	if len(call.responses) > 0 {
		return <-call.responses, nil
	} else if ctx.Err() == nil {
		return Response{}, context.Cause(l.ctx)
	}
	l.mutex.Lock()
	isSuspect := min(time.Since(call.startedAt), time.Since(l.receivedAt)) > suspectDelay
	l.mutex.Unlock()
	if isSuspect {
		l.retire()
	}
	return Response{}, ctx.Err()
}

// writeFrame releases writeLock, which the caller has taken. Nothing can follow half a
// frame, so a failure closes the link.
func (l *link) writeFrame(frame header, payload Payload) {
	defer func() { <-l.writeLock }()
	buffer := recordBuffers.Get().(*[recordBytes]byte)
	defer recordBuffers.Put(buffer)
	var writer io.Writer = (*linkWriter)(l)
	if payload.Memory != nil && payload.isLarge() {
		writer = payload.Memory.Writer(writer, func() { l.close(budget.ErrStalled) })
	}
	copiedCount := min(len(payload.Head), recordBytes-headerBytes)
	l.joinRecords(headerBytes + len(payload.Head))
	_, err := writer.Write(append(frame.appendTo(buffer[:0]), payload.Head[:copiedCount]...))
	if err == nil && copiedCount < len(payload.Head) {
		_, err = writer.Write(payload.Head[copiedCount:])
	}
	if err == nil && payload.Body != nil {
		_, err = io.CopyBuffer(writer, io.MultiReader(io.NewSectionReader(payload.Body, 0, payload.Body.Size()), bytes.NewReader(payload.Tail)), buffer[:])
	}
	if frameCount.Add(1); err != nil {
		l.close(err)
	}
}

// readFrames returns when the link is closed.
func (l *link) readFrames() {
	var buffer [headerBytes]byte
	for {
		frame, err := readHeader(l.stream, &buffer)
		if err == nil {
			if l.noteReceipt(); frame.isResponse() {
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

// openBody returns the reader for the body of frame, which must be read to its end.
func (l *link) openBody(frame header) io.Reader {
	return &progressReader{link: l, remaining: frame.length}
}

func (l *link) readResponse(frame header) error {
	if frame.length > MaxResponseBytes {
		return fmt.Errorf("response has %d bytes, the limit is %d", frame.length, MaxResponseBytes)
	}
	l.releaseSlot(frame.id)
	l.mutex.Lock()
	call := l.pending[frame.id]
	l.mutex.Unlock()
	if call == nil { // This is a heartbeat, or the caller has given up.
		_, err := io.CopyN(io.Discard, l.openBody(frame), int64(frame.length))
		return err
	}
	body, err := readBody(l.openBody(frame), frame.length)
	if err != nil {
		return err
	}
	select {
	case call.responses <- Response{Status: Status(frame.frameType), Body: body}:
		return nil
	default:
		return fmt.Errorf("request %d has several responses", frame.id)
	}
}

func (l *link) readRequest(frame header) error {
	select {
	case l.handlerSlots <- struct{}{}:
	case <-l.ctx.Done():
		return errClosed
	}
	l.updateActivity()
	request := Request{Sender: l.host, Length: frame.length}
	if frame.length > MaxSmallBytes || l.authenticationErr != nil {
		// The body stays in the socket until the handler has the memory for it.
		request.Body, request.Interrupt = &progressReader{link: l, remaining: frame.length}, func() { l.close(budget.ErrStalled) }
		response := l.callHandler(frame, request)
		_, err := io.Copy(io.Discard, request.Body)
		if err == nil {
			l.sendResponse(frame, response)
		}
		return err
	}
	var err error
	if request.small, err = readBody(l.openBody(frame), frame.length); err == nil {
		request.Body, request.Interrupt = bytes.NewReader(request.small), func() {}
		l.service.handlerPool.Go(func() { l.sendResponse(frame, l.callHandler(frame, request)) })
	}
	return err
}

func (l *link) callHandler(frame header, request Request) (response Response) {
	handler := l.service.handlers[Kind(frame.frameType)]
	if l.authenticationErr != nil {
		return Response{Status: StatusUnsupported, Body: []byte(l.authenticationErr.Error())}
	} else if handler == nil {
		return Response{Status: StatusUnsupported, Body: fmt.Appendf(nil, "%s %d", textUnknownKind, frame.frameType)}
	}
	defer func() {
		if value := recover(); value != nil {
			l.service.options.Logger.Error("request from another relay panicked", "panic", value, "stack", string(debug.Stack()))
			l.close(errClosed)
		}
	}()
	return handler(l.ctx, request)
}

// sendResponse also releases the slot of the request.
func (l *link) sendResponse(request header, response Response) {
	if len(response.Body) > MaxResponseBytes {
		response = Response{Status: StatusTooLarge, Body: fmt.Appendf(nil, "the response exceeds %d bytes", MaxResponseBytes)}
	}
	select {
	case l.writeLock <- struct{}{}:
		l.writeFrame(header{byte(response.Status), request.id, len(response.Body)}, Payload{Head: response.Body})
	case <-l.ctx.Done():
	}
	<-l.handlerSlots
	l.updateActivity()
}
