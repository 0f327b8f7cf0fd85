package fetch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"strings"
	"sync"

	"example.org/vostok/internal/address"
)

// maxTunneledSize is the greatest size of a tunneled request's body, in bytes.
const maxTunneledSize = 256 << 10

// The starts of the commands that carry a request, and of their untagged responses.
const (
	orderedPrefix = "XVOSTOK API "
	asyncPrefix   = "XVOSTOK ASYNC "
)

// Route says how a request travels while a session is open.
type Route int

const (
	// RouteFallback leaves the request to Tunnels.Fallback.
	RouteFallback Route = iota
	// RouteOrdered is for a request that the relay answers at once. Mail waits meanwhile.
	RouteOrdered
	// RouteAsync is for a request that can take seconds.
	RouteAsync
)

// Tunnels is an http.RoundTripper that sends an account's short API requests over its open
// IMAP session, which spares the relay a TLS handshake. It is safe for concurrent use.
type Tunnels struct {
	// Fallback gets the other requests, and those whose session fails. All are idempotent.
	Fallback    http.RoundTripper
	SelectRoute func(*http.Request) Route

	mutex    sync.Mutex
	sessions []*Session
	// Watches gets the notifications of the sessions.
	Watches WatchEvents
}

// Add offers session until it is closed. It does nothing for a relay without the extension.
func (t *Tunnels) Add(session *Session) {
	if !session.hasExtension() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sessions = append(t.sessions, session)
	session.connection.watches.Store(&t.Watches)
	session.onClose = func() {
		t.Watches.add(nil, true)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.sessions = slices.DeleteFunc(t.sessions, func(open *Session) bool { return open == session })
	}
}

// findSession returns a session with the relay at domain, or nil. An empty owner matches any.
func (t *Tunnels) findSession(domain string, owner address.Address) *Session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, session := range slices.Backward(t.sessions) {
		if (session.owner == owner || owner == "") && session.owner.Domain() == domain && !session.isBusy.Load() {
			return session
		}
	}
	return nil
}

// HasSession reports whether a session with the relay at domain is open.
func (t *Tunnels) HasSession(domain string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.sessions, func(session *Session) bool { return session.owner.Domain() == domain })
}

// Call sends a request over a session of owner, and fails if there is none.
func (t *Tunnels) Call(ctx context.Context, owner address.Address, method, target string, body []byte) (status int, content []byte, err error) {
	session := t.findSession(owner.Domain(), owner)
	if session == nil {
		return 0, nil, errors.New("no IMAP session is open")
	}
	return session.callAPI(ctx, RouteOrdered, method, target, body)
}

type pinnedSessionKey struct{}

// PinRequests returns a context whose tunneled requests use this session or fail. They then reach
// the same history of the mailbox that the session has read. Without the extension it returns ctx.
func (s *Session) PinRequests(ctx context.Context) context.Context {
	if !s.hasExtension() {
		return ctx
	}
	return context.WithValue(ctx, pinnedSessionKey{}, s)
}

// RoundTrip implements http.RoundTripper.
func (t *Tunnels) RoundTrip(request *http.Request) (*http.Response, error) {
	user, _, _ := request.BasicAuth()
	session, route := t.findSession(request.URL.Host, address.Address(user)), t.SelectRoute(request)
	pinned, isPinned := request.Context().Value(pinnedSessionKey{}).(*Session)
	if isPinned {
		session = pinned
	}
	if session == nil || route == RouteFallback || request.ContentLength > maxTunneledSize || (request.Body != nil && request.GetBody == nil) {
		return t.Fallback.RoundTrip(request)
	}
	body := []byte{}
	if request.Body != nil {
		copied, err := request.GetBody()
		if err == nil {
			body, err = io.ReadAll(copied)
		}
		if err != nil {
			return nil, err
		}
	}
	// Like net/http, report each attempt, so that the caller can detect a resent request.
	if trace := httptrace.ContextClientTrace(request.Context()); trace != nil && trace.GetConn != nil {
		trace.GetConn(request.URL.Host)
	}
	status, content, err := session.callAPI(request.Context(), route, request.Method, request.URL.RequestURI(), body)
	if err != nil && isPinned {
		return nil, err
	} else if err != nil {
		return t.Fallback.RoundTrip(request)
	}
	return &http.Response{StatusCode: status, Header: http.Header{}, Body: io.NopCloser(bytes.NewReader(content)), Request: request}, nil
}

// callAPI is safe for concurrent use with the other methods.
func (s *Session) callAPI(ctx context.Context, route Route, method, target string, body []byte) (int, []byte, error) {
	var status int
	var content []byte
	prefix := orderedPrefix
	if route == RouteAsync {
		prefix = asyncPrefix
	}
	call := &command{text: prefix + quote(method) + " " + quote(target), literal: body, isAsync: route == RouteAsync, onData: func(next response) bool {
		rest, isReply := strings.CutPrefix(next.text, prefix)
		if isReply && len(next.literals) == 1 {
			rest = strings.TrimSuffix(rest, " "+literalPlaceholder)
			status, _ = strconv.Atoi(rest[strings.LastIndexByte(rest, ' ')+1:])
			content = next.literals[0]
		}
		return isReply
	}}
	if err := s.connection.run(ctx, call); err != nil {
		return 0, nil, err
	}
	if status == 0 {
		return 0, nil, errors.New("server sent no API response")
	}
	return status, content, nil
}
