package imapd

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/stack"
)

const (
	// maxRequestBytes limits the body of a tunneled API request.
	maxRequestBytes = 1 << 20
	// A session runs up to maxAsyncRequests beside its commands, each for at most
	// asyncTimeout, which is less than the silence that a device tolerates.
	maxAsyncRequests = 4
	asyncTimeout     = 25 * time.Second
	// asyncOverheadBytes estimates the memory of such a request beside its body.
	asyncOverheadBytes = 32 << 10
)

// asyncRequest is an XVOSTOK ASYNC command that has not been completed.
type asyncRequest struct {
	tag    string
	cancel context.CancelFunc
	// done is closed after the remaining fields are set. memory covers response.
	done     chan struct{}
	status   int
	response []byte
	memory   *budget.Reservation
	err      error
}

// readRequest reads the arguments of XVOSTOK API or ASYNC.
func (s *session) readRequest(c *command) (request *http.Request, holder account.Account, err error) {
	method, target := c.readArgument(), c.readArgument()
	var body []byte
	if c.expect(' '); !c.hasNext('{') {
		body = []byte(c.readString())
	} else if size := c.readLiteralSize(); size > maxRequestBytes {
		return nil, holder, newRefusal("TOOBIG", "the request body exceeds "+formatNumber(maxRequestBytes)+" bytes")
	} else if c.err == nil {
		release, err := s.reserveMemory(size)
		if err != nil {
			return nil, holder, err
		}
		body = make([]byte, size)
		_, _ = io.ReadFull(c.openLiteral(), body) // closeLiteral meets the same error.
		release()                                 // The API reserves for its own part.
		c.closeLiteral()
	}
	request, err = http.NewRequestWithContext(s.ctx, method, target, bytes.NewReader(body))
	if c.readEnd() != nil || err != nil || !strings.HasPrefix(target, "/") {
		return nil, holder, cmp.Or(c.err, newSyntaxError("expected an HTTP method and an absolute path"))
	}
	err = s.scan(false, func(reader store.Reader) (err error) {
		if err = s.Accounts.CheckAccess(reader, s.owner); err == nil {
			holder, _, err = s.Accounts.Get(reader, s.owner)
		}
		return err
	})
	return request, holder, err
}

func (s *session) runAPI(c *command) error {
	request, holder, err := s.readRequest(c)
	if err != nil {
		return err
	}
	status, response := s.ServeAPI(request, holder)
	if len(response) > contentOverheadBytes {
		release, err := s.reserveMemory(int64(len(response)))
		if err != nil {
			return err
		}
		defer release()
	}
	s.writeResponse("API", status, response)
	return nil
}

func (s *session) writeResponse(label string, status int, response []byte) {
	s.writeLiteralResponse(label+" "+formatNumber(status), response)
}

// startAPI leaves the completion of c to completeAsyncRequests.
func (s *session) startAPI(c *command) error {
	request, holder, err := s.readRequest(c)
	if err != nil {
		return err
	}
	if len(s.asyncRequests) >= maxAsyncRequests {
		return newRefusal("LIMIT", "the connection already runs "+formatNumber(maxAsyncRequests)+" asynchronous requests")
	}
	owner := budget.GetOwner(s.ctx)
	requestMemory, err := s.Memory.TryReserve(owner, asyncOverheadBytes+int64(c.byteCount)+request.ContentLength)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.attachWatcher(s.ctx), asyncTimeout)
	started := &asyncRequest{tag: c.tag, cancel: cancel, done: make(chan struct{}), status: http.StatusInternalServerError}
	s.asyncRequests, c.isPending = append(s.asyncRequests, started), true
	go func() {
		defer func() {
			if value := recover(); value != nil {
				s.Logger.Error("API request panicked", "panic", value, "stack", string(debug.Stack()))
			}
			cancel()
			requestMemory.Release()
			close(started.done)
			s.conn.Wake(time.Now())
		}()
		stack.Grow()
		status, response := s.ServeAPI(request.WithContext(ctx), holder)
		if len(response) > contentOverheadBytes {
			started.memory, started.err = s.Memory.TryReserve(owner, int64(len(response)))
		}
		if started.err == nil {
			started.status, started.response = status, response
		}
	}()
	return nil
}

// completeAsyncRequests also reports the changes of the lookups that such requests have made.
func (s *session) completeAsyncRequests() {
	defer s.reportLookupChanges()
	s.asyncRequests = slices.DeleteFunc(s.asyncRequests, func(request *asyncRequest) bool {
		select {
		case <-request.done:
		default:
			return false
		}
		if request.memory != nil {
			defer request.memory.Release()
			defer s.conn.Watch(request.memory)()
		}
		if request.err == nil {
			s.writeResponse("ASYNC "+request.tag, request.status, request.response)
		}
		s.completeCommand(request.tag, "", request.err)
		return true
	})
}

func (s *session) cancelAsyncRequests() {
	defer s.watcher.Close()
	for _, request := range s.asyncRequests {
		request.cancel()
		<-request.done
		request.memory.Release()
	}
}
