// Package wire has what the relay's line-based servers, SMTP and IMAP, share: the
// accept loop, a connection whose timeouts measure progress, and the spooling of
// a message under the memory budget.
//
// One goroutine at a time owns a [Conn] and does all its I/O. Others can only
// call [Conn.Wake].
package wire

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"

	"example.org/vostok/internal/relay/admission"
)

// Session is the protocol state of one connection.
type Session interface {
	// Resume serves the connection until it ends or is expected to be idle. In
	// the second case it is called again on a new goroutine, so that an idle
	// connection does not keep the stack that its last command grew.
	Resume() (isOpen bool)
	// Close releases what the session holds.
	Close()
}

// Server runs a Session for each connection. It is safe for concurrent use.
type Server struct {
	logger          *slog.Logger
	readBufferBytes int
	newSession      func(context.Context, *Conn) Session
	ctx             context.Context
	cancel          context.CancelFunc

	mutex       sync.Mutex
	connections map[*Conn]struct{}
	running     sync.WaitGroup
}

// NewServer returns a Server. newSession runs after the TLS handshake, if the
// connection is a *tls.Conn. Its context ends at Close.
func NewServer(logger *slog.Logger, readBufferBytes int, newSession func(context.Context, *Conn) Session) *Server {
	s := &Server{logger: logger, readBufferBytes: readBufferBytes, newSession: newSession, connections: map[*Conn]struct{}{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Serve accepts connections until the listener or the Server is closed, and then
// returns nil.
func (s *Server) Serve(listener net.Listener) error {
	defer context.AfterFunc(s.ctx, func() { listener.Close() })()
	for {
		stream, err := listener.Accept()
		if s.ctx.Err() != nil && err != nil || errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("accept connection: %w", err)
		}
		s.startSession(stream, nil)
	}
}

// ServeConnection serves a connection that was accepted elsewhere, and returns
// once it is closed.
func (s *Server) ServeConnection(stream net.Conn) {
	done := make(chan struct{})
	if s.startSession(stream, done) {
		<-done
	}
}

func (s *Server) startSession(stream net.Conn, done chan struct{}) (isStarted bool) {
	conn := newConn(stream, s.readBufferBytes)
	s.mutex.Lock()
	if isStarted = s.ctx.Err() == nil; isStarted {
		s.connections[conn] = struct{}{}
		s.running.Add(1)
	}
	s.mutex.Unlock()
	if isStarted {
		go s.runSession(conn, nil, done)
	} else {
		conn.Abort()
	}
	return isStarted
}

// runSession creates the session if it is nil, and otherwise resumes it.
func (s *Server) runSession(conn *Conn, session Session, done chan struct{}) {
	isOpen := false
	defer func() {
		if value := recover(); value != nil {
			s.logger.Error("session panicked", "panic", value, "stack", string(debug.Stack()))
		}
		if isOpen {
			go s.runSession(conn, session, done)
		} else {
			s.endSession(conn, session, done)
		}
	}()
	if session != nil {
		isOpen = session.Resume()
	} else if conn.completeHandshake(s.ctx) == nil {
		admission.StopMetering(conn.socket)
		// The greeting shares a write with the replies to commands that came with the handshake.
		hasInput := conn.pollInput()
		session = s.newSession(s.ctx, conn)
		isOpen = !hasInput || session.Resume()
	}
}

func (s *Server) endSession(conn *Conn, session Session, done chan struct{}) {
	defer s.running.Done()
	if session != nil {
		session.Close()
	}
	conn.close()
	s.mutex.Lock()
	delete(s.connections, conn)
	s.mutex.Unlock()
	if done != nil {
		close(done)
	}
}

// Close ends all listeners and connections, and waits for the sessions to end.
func (s *Server) Close() error {
	s.mutex.Lock()
	s.cancel()
	connections := s.connections
	s.connections = map[*Conn]struct{}{}
	s.mutex.Unlock()
	for conn := range connections {
		conn.Abort()
	}
	s.running.Wait()
	return nil
}
