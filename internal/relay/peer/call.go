package peer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
)

// pathProbe is a path that no server has.
const pathProbe = api.PathPrefix + "/probe"

// NoLinkError means that the HTTPS server of a host does not have Protocol.
type NoLinkError struct {
	// ProbeStatus is its HTTP status for a POST to an unknown path.
	ProbeStatus int
	// IsVostok is true if the response is an api.Error, as from a relay behind a proxy that terminates TLS.
	IsVostok bool
}

func (e *NoLinkError) Error() string {
	return fmt.Sprintf("HTTP status %d from a server without native federation", e.ProbeStatus)
}

// dial is an attempt to open a shared link, for which other calls wait.
type dial struct {
	done chan struct{}
	// err is nil also if the caller gave up, which says nothing about the host.
	err error
}

// Call is Send for a body in memory.
func (s *Service) Call(ctx context.Context, host string, kind Kind, body []byte) (Response, error) {
	return s.Send(ctx, host, kind, Payload{Head: body})
}

// Send sends a request to the relay at host and waits for its response. It fails when ctx
// ends or the transfer stops moving. Requests must be idempotent: one that fails on a link
// that was already open is repeated on another. The caller must not modify Head afterwards.
func (s *Service) Send(ctx context.Context, host string, kind Kind, payload Payload) (Response, error) {
	isLarge := payload.isLarge()
	for isRepeat := false; ; isRepeat = true {
		var chosen *link
		var isReused bool
		var err error
		if !isLarge {
			chosen, isReused, err = s.getSharedLink(ctx, host)
		} else if !isRepeat {
			chosen, isReused = s.idleLinks.Take(host)
		}
		if isLarge && !isReused {
			chosen, err = s.openLink(ctx, host, false)
		}
		if err != nil {
			return Response{}, err
		}
		response, err := chosen.call(ctx, kind, payload)
		switch {
		case err == nil && response.Status == StatusUnsupported && !bytes.HasPrefix(response.Body, []byte(textUnknownKind)), err != nil && isLarge:
			chosen.retire() // The next link may have a better certificate.
		case isLarge:
			s.idleLinks.Put(host, chosen)
		}
		if limit := kind.getMaxResponseBytes(); len(response.Body) > limit {
			if response.Body = fmt.Appendf(nil, "the response exceeds %d bytes", limit); response.Status == StatusOK {
				response.Status = StatusTooLarge
			}
		}
		if err == nil {
			if response.IsRepeat = isRepeat; payload.ReleasesHead && response.followsRequest && !isRepeat {
				ReleaseBuffer(payload.Head)
			}
			return response, nil
		}
		if !isReused || isRepeat || ctx.Err() != nil {
			return Response{}, fmt.Errorf("request to %s: %w", host, err)
		}
	}
}

func (s *Service) getSharedLink(ctx context.Context, host string) (shared *link, isReused bool, err error) {
	for {
		s.mutex.Lock()
		shared, running := cmp.Or(s.accepted[host], s.opened[host]), s.dials[host]
		if shared == nil && running == nil {
			s.dials[host] = &dial{done: make(chan struct{})}
		}
		s.mutex.Unlock()
		switch {
		case shared != nil:
			if s.checkAddress(ctx, shared) {
				return shared, true, nil
			}
			s.stopSharing(shared)
			continue
		case running == nil:
			shared, err = s.openLink(ctx, host, true)
			s.finishDial(ctx, host, err)
			return shared, false, err
		}
		select {
		case <-running.done:
			if running.err != nil {
				return nil, false, running.err
			}
		case <-ctx.Done():
			return nil, false, ctx.Err()
		}
	}
}

func (s *Service) finishDial(ctx context.Context, host string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() == nil {
		s.dials[host].err = err
	}
	close(s.dials[host].done)
	delete(s.dials, host)
}

// checkAddress reports whether a link may carry this relay's requests. One that
// the other side opened must come from an address of its domain, so that a
// certificate alone does not attract mail.
func (s *Service) checkAddress(ctx context.Context, shared *link) bool {
	if shared.needsAddressCheck.Load() {
		if !s.options.Network.HasAddress(ctx, shared.host, shared.stream.RemoteAddr()) {
			return false
		}
		shared.needsAddressCheck.Store(false)
		// A relay that connects has lost the previous link, unless both did so at once.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.opened, shared.host)
	}
	return true
}

// openLink returns a link whose greeting goes out with the first request.
func (s *Service) openLink(ctx context.Context, host string, isShared bool) (*link, error) {
	connection, err := s.linkNetwork.DialTLS(ctx, host, network.HTTPS)
	if err != nil {
		return nil, err
	}
	stream := connection.(*tls.Conn)
	cork, state := stream.NetConn().(*linkSocket), stream.ConnectionState()
	if state.NegotiatedProtocol != Protocol {
		cork.EndBuffering()
		return nil, s.probeServer(ctx, host, stream)
	}
	handshakeCount.Add(1)
	acceptsRequests := isShared && len(s.handlers) > 0
	if _, err := stream.Write(encodeGreeting(s.options.Domain, acceptsRequests)); err != nil {
		cork.Close()
		return nil, err
	}
	cork.EndBuffering()
	opened := s.newLink(stream, host, state.PeerCertificates[0].NotAfter)
	opened.needsReader = true
	s.addLink(opened, s.opened, isShared)
	return opened, nil
}

// probeServer returns the error for a server without Protocol, and keeps stream
// for RoundTrip.
func (s *Service) probeServer(ctx context.Context, host string, stream *tls.Conn) error {
	request := &http.Request{Method: http.MethodPost, URL: &url.URL{Scheme: "https", Host: host, Path: pathProbe}, Header: http.Header{"User-Agent": {""}}}
	response, err := s.exchange(&httpConnection{stream}, request.WithContext(ctx))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusTooManyRequests {
		return fmt.Errorf("connect to %s: %w", host, network.ErrOverloaded)
	}
	var refusal api.Error
	isVostok := json.NewDecoder(response.Body).Decode(&refusal) == nil && refusal.Code == api.CodeInvalidRequest
	return &NoLinkError{response.StatusCode, isVostok}
}
