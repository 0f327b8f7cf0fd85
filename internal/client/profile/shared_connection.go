package profile

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"example.org/vostok/internal/api"
)

// maxSharingWait is how long, in real time, a request waits for the shared connection before it opens its own.
const maxSharingWait = 5 * time.Second

// sharedConnection is the HTTPS connection to the relay of login. token has an element while a request uses it.
type sharedConnection struct {
	login api.Credentials
	token chan struct{}
}

type sharedConnectionKey struct{}

// WithSharedConnection returns a context whose HTTPS requests to the relay of login take turns, and whose small
// mail goes there by HTTPS too. They then all use the connection that the relay has already admitted.
func WithSharedConnection(ctx context.Context, login api.Credentials) context.Context {
	return context.WithValue(ctx, sharedConnectionKey{}, sharedConnection{login, make(chan struct{}, 1)})
}

// sharingTransport obeys WithSharedConnection.
type sharingTransport struct{ next http.RoundTripper }

func (t sharingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	shared, found := request.Context().Value(sharedConnectionKey{}).(sharedConnection)
	if !found || shared.login.Address.Domain() != request.URL.Host {
		return t.next.RoundTrip(request)
	}
	select {
	case shared.token <- struct{}{}:
	case <-time.After(maxSharingWait):
		return t.next.RoundTrip(request)
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	release := sync.OnceFunc(func() { <-shared.token })
	response, err := t.next.RoundTrip(request)
	if err != nil {
		release()
		return nil, err
	}
	response.Body = releasingBody{response.Body, release}
	return response, nil
}

type releasingBody struct {
	io.ReadCloser
	release func()
}

func (b releasingBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}

// callOpenConnection is the submit.Tunnel of a Profile.
func (c *Profile) callOpenConnection(ctx context.Context, owner Address, method, target string, body []byte) (status int, content []byte, err error) {
	shared, found := ctx.Value(sharedConnectionKey{}).(sharedConnection)
	if !found || shared.login.Address != owner || c.Tunnels.HasSession(owner.Domain()) {
		return c.Tunnels.Call(ctx, owner, method, target, body)
	}
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.URL.Scheme, request.URL.Host = "https", owner.Domain()
	request.SetBasicAuth(owner.String(), shared.login.Password)
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(io.LimitReader(response.Body, api.MaxBodySize))
	return response.StatusCode, content, err
}
