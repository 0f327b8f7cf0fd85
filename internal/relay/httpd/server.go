package httpd

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/wire"
)

const (
	// MaxHeaderBytes limits the header of a request. It fits the 1,000 recipients
	// that a stock relay names in one.
	MaxHeaderBytes = 128 << 10
	// writeStepBytes is what a response must move within wire.ProgressTimeout.
	writeStepBytes = 16 << 10
	// requestCost is the work of a small request, in the units of Gate.Throttle.
	requestCost = 5
	// net/http discards a rest of a body below minDiscardedBytes itself.
	minDiscardedBytes, maxDiscardedBytes = 256 << 10, 64 << 20
)

var requestCount = counter.New("https_requests", "Requests on the HTTPS port, without those on links.")

type connectionKey struct{}

// NewServer returns the server of the public HTTPS port. Its timeouts measure
// progress, and the context of each request is charged to the request's client.
func NewServer(logger *slog.Logger, gate *admission.Gate, handler http.Handler) *http.Server {
	return &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			admission.StopMetering(request.Context().Value(connectionKey{}).(net.Conn))
			gate.Throttle(request.Context(), requestCost)
			progress := &progressWriter{writer, http.NewResponseController(writer)}
			if request.Body != http.NoBody {
				body := &progressReader{ReadCloser: request.Body, controller: progress.controller, unreadBytes: request.ContentLength}
				body.extendDeadline() // This also covers a body that the handler leaves unread.
				request = request.WithContext(request.Context())
				request.Body = body
				defer discardRefusedBody(gate, request, body)
			}
			defer progress.extendDeadline()
			handler.ServeHTTP(progress, request)
		}),
		ConnContext: func(ctx context.Context, stream net.Conn) context.Context {
			return context.WithValue(gate.ChargeConnection(ctx, stream), connectionKey{}, stream)
		},
		ConnState: func(stream net.Conn, state http.ConnState) {
			if admission.SetIdle(stream, state == http.StateIdle); state == http.StateIdle {
				admission.MeterInput(stream)
			}
		},
		ReadHeaderTimeout: time.Minute,
		WriteTimeout:      wire.ProgressTimeout,
		IdleTimeout:       peer.IdleTimeout + time.Minute,
		MaxHeaderBytes:    MaxHeaderBytes,
		// These messages are failed handshakes, with the peer's IP address.
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}

// abortConnection interrupts the transfers of the request with ctx.
func abortConnection(ctx context.Context) {
	if stream, found := ctx.Value(connectionKey{}).(net.Conn); found {
		if secured, isTLS := stream.(interface{ NetConn() net.Conn }); isTLS {
			stream = secured.NetConn() // A TLS closure alert could block.
		}
		stream.Close()
	}
}

// discardRefusedBody sends the response, and then reads the rest of body. Closing the
// connection would fail the write of a client that reads only afterwards.
func discardRefusedBody(gate *admission.Gate, request *http.Request, body *progressReader) {
	if body.unreadBytes < minDiscardedBytes || body.unreadBytes > maxDiscardedBytes || body.controller.Flush() != nil {
		return
	}
	body.isInterrupted.Store(false)
	_, _ = io.Copy(gate.NewDiscarder(context.WithoutCancel(request.Context())), body) // The connection ends in any case.
}

// interruptBody makes the reads of the body of request fail, and keeps the connection
// open for the response.
func interruptBody(request *http.Request) {
	if body, isFromNetwork := request.Body.(*progressReader); isFromNetwork {
		body.isInterrupted.Store(true)
		_ = body.controller.SetReadDeadline(time.Now()) // It fails only if the read does.
	}
}

type progressReader struct {
	io.ReadCloser
	controller *http.ResponseController
	// unreadBytes is negative for a body without a length.
	unreadBytes   int64
	isInterrupted atomic.Bool
}

func (r *progressReader) extendDeadline() {
	_ = r.controller.SetReadDeadline(time.Now().Add(wire.ProgressTimeout)) // It fails only if the next read does.
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	if r.extendDeadline(); r.isInterrupted.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	count, err := r.ReadCloser.Read(buffer)
	r.unreadBytes -= int64(count)
	return count, err
}

type progressWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
}

// Unwrap serves http.ResponseController.
func (w *progressWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *progressWriter) extendDeadline() {
	_ = w.controller.SetWriteDeadline(time.Now().Add(wire.ProgressTimeout)) // It fails only if the next write does.
}

func (w *progressWriter) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var count int
		w.extendDeadline()
		count, err = w.ResponseWriter.Write(data[writtenCount:min(len(data), writtenCount+writeStepBytes)])
		writtenCount += count
	}
	return writtenCount, err
}
