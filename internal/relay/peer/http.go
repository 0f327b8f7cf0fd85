package peer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/budget"
)

// httpConnection is an HTTP/1.1 client connection. Unlike those of http.Transport
// it has no goroutines, so a request wakes no second thread and an idle
// connection costs only its TLS state.
type httpConnection struct {
	stream *tls.Conn
}

func (c *httpConnection) close() { c.stream.NetConn().Close() }

var (
	// A request that fits in the write buffer is one TLS record and one write.
	writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 16<<10) }}
	readers = sync.Pool{New: func() any { return bufio.NewReader(nil) }}
)

type memoryKey struct{}

// WithMemory returns the context for a RoundTrip that loses memory if its receiver stalls.
func WithMemory(ctx context.Context, memory *budget.Reservation) context.Context {
	return context.WithValue(ctx, memoryKey{}, memory)
}

// RoundTrip implements http.RoundTripper for https://DOMAIN/path on a server
// without Protocol. It reads the whole response before it returns, and fails if the
// transfer stops moving; see WithMemory. Requests must be idempotent: one
// that fails on a reused connection is repeated on a new one, unless it has a
// body and no GetBody.
func (s *Service) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, domain := request.Context(), request.URL.Hostname()
	request = request.Clone(ctx)
	request.Header.Set("User-Agent", "")
	if request.Body == nil || request.GetBody != nil {
		if reused, found := s.idleHTTP.Take(domain); found {
			response, err := s.exchange(reused, request)
			if err == nil || ctx.Err() != nil {
				return response, err
			}
			if request.Body != nil {
				if request.Body, err = request.GetBody(); err != nil {
					return nil, err
				}
			}
		}
	}
	stream, err := s.options.Network.DialTLS(ctx, domain, network.HTTPS)
	if err == nil {
		return s.exchange(&httpConnection{stream.(*tls.Conn)}, request)
	}
	if request.Body != nil {
		request.Body.Close()
	}
	return nil, err
}

// exchange sends request, and then closes c or returns it to the pool.
func (s *Service) exchange(c *httpConnection, request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	stop := context.AfterFunc(ctx, c.close)
	response, err := c.sendRequest(request)
	if isOpen := stop(); isOpen && err == nil && !response.Close {
		s.idleHTTP.Put(request.URL.Hostname(), c)
		return response, nil
	}
	c.close()
	if err != nil && ctx.Err() != nil {
		err = ctx.Err()
	}
	return response, err
}

func (c *httpConnection) sendRequest(request *http.Request) (*http.Response, error) {
	writer, reader := writers.Get().(*bufio.Writer), readers.Get().(*bufio.Reader)
	defer func() {
		writer.Reset(nil)
		reader.Reset(nil)
		writers.Put(writer)
		readers.Put(reader)
	}()
	memory, _ := request.Context().Value(memoryKey{}).(*budget.Reservation)
	writer.Reset(NewProgressWriter(c.stream, memory, c.close))
	writeErr := errors.Join(request.Write(writer), writer.Flush())
	timeout := ComputeResponseTimeout(request.ContentLength)
	if writeErr != nil {
		timeout = time.Second
	}
	if err := c.stream.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return nil, errors.Join(writeErr, err)
	}
	// A server that refuses a large body replies and closes before reading it.
	reader.Reset(io.LimitReader(c.stream, MaxResponseBytes))
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return nil, fmt.Errorf("HTTPS request to %s: %w", request.URL.Host, errors.Join(writeErr, err))
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, fmt.Errorf("read response from %s: %w", request.URL.Host, err)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	response.Close = response.Close || writeErr != nil || reader.Buffered() > 0 || response.StatusCode < http.StatusOK
	return response, nil
}
