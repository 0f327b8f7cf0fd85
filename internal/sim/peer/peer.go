// Package peer lets the hosts of a run agree on a few values without a
// coordinator: the start time, and whether every relay has settled.
//
// The only operation is [Group.ComputeMaximum], an all-reduce in the pattern of
// the dissemination barrier (Hensgen, Finkel and Manber, 1988): in step k, host
// i reads the value of host i-2^k. A round among n hosts takes ceil(log2 n)
// requests on each. Hosts only read each other's values, over plain HTTP.
package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// pollTimeout is how long a request waits for a value that is not ready.
	pollTimeout   = 10 * time.Second
	retryInterval = 200 * time.Millisecond
	// lingerTimeout limits how long Close keeps the last round available.
	lingerTimeout = 30 * time.Second
	maxValueSize  = 64 << 10
)

// ErrMismatch means that another host runs another scenario or host list.
var ErrMismatch = errors.New("it runs another scenario, seed or host list")

// Options define a Group.
type Options struct {
	// Hosts is the same list on every host. It may be empty for a single host.
	Hosts []Address
	Index int
	// RunID is the same on exactly those hosts that run the same thing.
	RunID string
	// SilenceTimeout is how long a host may fail to answer before it counts as
	// missing. A host that answers may take any time to reach a round.
	SilenceTimeout time.Duration
}

// Group is one host's membership. Its methods must not be called concurrently.
type Group struct {
	options   Options
	stepCount int
	server    *http.Server
	client    *http.Client
	// missing holds the failure of each host that is no longer asked.
	missing map[int]error

	mutex sync.Mutex
	// values holds what this host published, one entry per step of each round.
	values []string
	// readCount is the number of values that other hosts have read.
	readCount int
	// changed is closed and replaced when values or readCount changes.
	changed chan struct{}
}

// Join starts to listen on this host's address.
func Join(options Options) (*Group, error) {
	g := &Group{options: options, missing: map[int]error{}, changed: make(chan struct{})}
	if len(options.Hosts) <= 1 {
		return g, nil
	}
	g.stepCount = bits.Len(uint(len(options.Hosts) - 1))
	own := options.Hosts[options.Index]
	listener, err := net.Listen("tcp", Address{own.GetListenHost(), own.Port}.String())
	if err != nil {
		return nil, fmt.Errorf("listen for the other hosts: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/{run}/{step}", g.serveValue)
	g.server = &http.Server{Handler: mux, ReadHeaderTimeout: pollTimeout}
	g.client = &http.Client{Transport: &http.Transport{}, Timeout: 3 * pollTimeout}
	go g.server.Serve(listener) //nolint:errcheck // Serve retries failed accepts, and returns only after Close.
	return g, nil
}

// ComputeMaximum returns the greatest of the values that the hosts pass to their
// next call, and so waits for all of them. If a host is missing, the hosts may
// get different results; see ListMissing.
func (g *Group) ComputeMaximum(ctx context.Context, value string) (string, error) {
	hostCount := len(g.options.Hosts)
	for step := range g.stepCount {
		var position int
		g.update(func() { position, g.values = len(g.values), append(g.values, value) })
		source := (g.options.Index - 1<<step + hostCount) % hostCount
		if g.missing[source] != nil {
			continue
		}
		other, err := g.readValue(ctx, g.options.Hosts[source], position)
		if err != nil {
			err = fmt.Errorf("host %d (%s): %w", source, g.options.Hosts[source], err)
			if ctx.Err() != nil || errors.Is(err, ErrMismatch) {
				return "", err
			}
			g.missing[source] = err
		}
		value = max(value, other)
	}
	return value, nil
}

// ListMissing returns an error for each host that stopped answering this one.
func (g *Group) ListMissing() []error {
	var failures []error
	for index := range g.options.Hosts {
		if err := g.missing[index]; err != nil {
			failures = append(failures, err)
		}
	}
	return failures
}

// Close waits until the other hosts have read this one's values, or until ctx
// ends, and stops listening.
func (g *Group) Close(ctx context.Context) error {
	if g.server == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lingerTimeout)
	defer cancel()
	g.waitUntil(ctx, func() bool { return g.readCount >= len(g.values) })
	g.client.CloseIdleConnections()
	_ = g.server.Shutdown(ctx) // It completes responses in progress, and fails only when ctx ends.
	return g.server.Close()
}

func (g *Group) update(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
	close(g.changed)
	g.changed = make(chan struct{})
}

// waitUntil evaluates condition under the mutex. It reports false if ctx ends first.
func (g *Group) waitUntil(ctx context.Context, condition func() bool) bool {
	for {
		g.mutex.Lock()
		isMet, changed := condition(), g.changed
		g.mutex.Unlock()
		if isMet {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

func (g *Group) serveValue(writer http.ResponseWriter, request *http.Request) {
	position, err := strconv.Atoi(request.PathValue("step"))
	if err != nil || position < 0 || request.PathValue("run") != g.options.RunID {
		writer.WriteHeader(http.StatusConflict)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), pollTimeout)
	defer cancel()
	if !g.waitUntil(ctx, func() bool { return position < len(g.values) }) {
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	var value string
	g.update(func() { value, g.readCount = g.values[position], g.readCount+1 })
	_, _ = io.WriteString(writer, value) // The reader repeats a failed request.
}

func (g *Group) readValue(ctx context.Context, source Address, position int) (string, error) {
	url := fmt.Sprintf("http://%s/v1/%s/%d", source, g.options.RunID, position)
	for lastAnswer := time.Now(); ; {
		status, value, err := g.requestValue(ctx, url)
		switch {
		case err == nil && status == http.StatusOK:
			return value, nil
		case err == nil && status == http.StatusNoContent:
			lastAnswer = time.Now()
			continue
		case err == nil:
			return "", ErrMismatch
		case time.Since(lastAnswer) > g.options.SilenceTimeout:
			return "", fmt.Errorf("no answer for %v: %w", g.options.SilenceTimeout, err)
		}
		select {
		case <-ctx.Done():
			return "", context.Cause(ctx)
		case <-time.After(retryInterval):
		}
	}
}

func (g *Group) requestValue(ctx context.Context, url string) (status int, value string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, "", err
	}
	response, err := g.client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxValueSize))
	return response.StatusCode, string(body), err
}
