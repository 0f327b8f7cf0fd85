// Package rpc serves package client as JSON-RPC 2.0, with one message per line.
//
// Start at Serve. Each method of client.Client is a JSON-RPC method, by reflection; methods.go has
// those that need another signature. The names of parameters and the descriptions come from the
// source, through "go generate ./client". Later releases only add to the interface.
package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/creachadair/jrpc2"

	"example.org/vostok/client"
	"example.org/vostok/internal/client/jsonform"
)

// maxWaitingCalls is below maxPendingLines, so that the server still reads a cancellation.
const maxWaitingCalls = 16

var errTooManyWaits = fmt.Errorf("%d calls of run, wait_for_events and wait_until_served are in progress, which is the limit", maxWaitingCalls)

// Config selects the profile that Serve works on.
type Config struct {
	// Directory may have no profile yet.
	Directory string
	// Network may be nil for the internet.
	Network *client.Network
	// Logger is required.
	Logger *slog.Logger
}

// session is the state of one call of Serve.
type session struct {
	config        Config
	server        *jrpc2.Server
	lines         *lineChannel
	notifications *notifier
	// inputContext ends with the input.
	inputContext context.Context

	waitingCount atomic.Int32
	// detachedCalls are the notifications of waiting methods.
	detachedCalls sync.WaitGroup

	// profileMutex is held while the profile is opened or closed.
	profileMutex sync.Mutex
	profile      *openProfile
}

// openProfile is a Client with the calls that use it.
type openProfile struct {
	device      *client.Client
	calls       sync.WaitGroup
	ctx         context.Context
	cancelCalls context.CancelFunc
}

// Serve answers the requests of input on output, until input or ctx ends or a write fails. At
// the end of input, it cancels the calls that only wait, and completes the others.
func Serve(ctx context.Context, input io.Reader, output io.Writer, config Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	inputContext, endInput := context.WithCancel(ctx)
	defer endInput()
	s := &session{config: config, inputContext: inputContext}
	s.server = jrpc2.NewServer(s, &jrpc2.ServerOptions{
		AllowPush: true, DisableBuiltin: true, Concurrency: maxPendingLines, NewContext: func() context.Context { return ctx },
	})
	s.notifications = startNotifier(s.server, config.Logger)
	s.lines = newLineChannel(ctx, input, output, endInput, cancel)
	err := s.server.Start(s.lines).Wait()
	s.detachedCalls.Wait()
	err = errors.Join(err, s.lines.getWriteError(), s.closeProfile())
	s.notifications.stop()
	return err
}

// Assign implements jrpc2.Assigner. It never returns nil, after which the library would refuse the request's ID forever.
func (s *session) Assign(context.Context, string) jrpc2.Handler { return s.handleRequest }

func (s *session) handleRequest(ctx context.Context, request *jrpc2.Request) (any, error) {
	if request.IsNotification() {
		defer s.lines.pendingNotifications.Release(1)
	}
	method, found := getMethods()[request.Method()]
	if !found {
		return s.reportResult(request, nil, fmt.Errorf("%w: %.60q; rpc.discover lists the methods", errMethodNotFound, request.Method()))
	}
	answer := func() (any, error) {
		result, err := s.callMethod(ctx, method, json.RawMessage(request.ParamString()))
		return s.reportResult(request, result, err)
	}
	if request.IsNotification() && method.isWaiting() {
		// The library starts no request until the notifications before it have returned.
		s.detachedCalls.Go(func() { _, _ = answer() })
		return nil, nil
	}
	return answer()
}

// reportResult returns the response to request. The failure of a notification, which has none, is logged.
func (s *session) reportResult(request *jrpc2.Request, result any, err error) (any, error) {
	if err == nil {
		return jsonform.Encode(result)
	}
	if request.IsNotification() {
		s.config.Logger.Warn("notification failed", "method", request.Method(), "error", err)
	}
	return nil, encodeError(err, result)
}

func (s *session) callMethod(ctx context.Context, method *method, parameters json.RawMessage) (any, error) {
	arguments, err := method.decodeArguments(parameters)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrInvalidArgument, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	implicit := map[reflect.Type]any{contextType: ctx, handlersType: handlers{s}}
	if method.needsProfile() {
		profile, err := s.acquireProfile()
		if err != nil {
			return nil, err
		}
		defer profile.calls.Done()
		defer context.AfterFunc(profile.ctx, cancel)()
		implicit[clientType] = profile.device
	}
	if method.isWaiting() {
		defer s.waitingCount.Add(-1)
		if s.waitingCount.Add(1) > maxWaitingCalls {
			return nil, errTooManyWaits
		}
		defer context.AfterFunc(s.inputContext, cancel)()
	}
	return method.call(implicit, arguments)
}

// acquireProfile opens the profile unless it is open, and adds one to its calls.
func (s *session) acquireProfile() (*openProfile, error) {
	s.profileMutex.Lock()
	defer s.profileMutex.Unlock()
	if s.profile == nil {
		if err := s.openProfileLocked(client.Options{}, client.Open); err != nil {
			return nil, err
		}
	}
	s.profile.calls.Add(1)
	return s.profile, nil
}

// openFunc is a constructor of package client.
type openFunc func(directory string, options client.Options) (*client.Client, error)

func (s *session) openProfile(options client.Options, open openFunc) error {
	s.profileMutex.Lock()
	defer s.profileMutex.Unlock()
	if s.profile != nil {
		return fmt.Errorf("%w in %s, and is open", client.ErrProfileExists, s.config.Directory)
	}
	return s.openProfileLocked(options, open)
}

func (s *session) openProfileLocked(options client.Options, open openFunc) error {
	options.Network, options.Logger, options.OnEvent = s.config.Network, s.config.Logger, s.notifications.queueEvent
	device, err := open(s.config.Directory, options)
	if err == nil {
		s.profile = &openProfile{device: device}
		s.profile.ctx, s.profile.cancelCalls = context.WithCancel(context.Background())
	}
	return err
}

// closeProfile cancels the calls that use the profile, and waits for them.
func (s *session) closeProfile() error {
	s.profileMutex.Lock()
	defer s.profileMutex.Unlock()
	profile := s.profile
	if s.profile = nil; profile == nil {
		return nil
	}
	profile.cancelCalls()
	profile.calls.Wait()
	return profile.device.Close()
}
