// Package peer lets the hosts of a run agree on a few values, and on which hosts are
// lost, and lets them exchange the events that their checkers need.
//
// In each round of [Group.ComputeMaximum], the coordinator, which is the first host that is
// not lost, reads the values of all hosts, and the others read its result. Hosts only read
// from each other, over plain HTTP.
package peer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// pollTimeout is how long a request waits for a value that is not ready.
	pollTimeout   = 10 * time.Second
	retryInterval = 200 * time.Millisecond
	// lingerTimeout limits how long Close keeps the last round available.
	lingerTimeout = 30 * time.Second
	// maxConcurrentTransfers bounds the memory of Exchange.
	maxConcurrentTransfers = 32
	offerResource          = "offer"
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
	// lost. A host that answers may take any time to reach a round.
	SilenceTimeout time.Duration
	// StartTimeout replaces SilenceTimeout in the first round, if it is longer.
	StartTimeout time.Duration
}

// loss describes a lost host.
type loss struct {
	Failure    string
	LastAnswer time.Time
}

// round is a host's own value until IsFinal, and then the result.
type round struct {
	Value   string
	IsFinal bool
	// Lost has the index of each lost host as a key.
	Lost map[int]loss
}

// Group is one host's membership. Its methods must not be called concurrently.
type Group struct {
	options Options
	server  *http.Server
	client  *http.Client
	lost    map[int]loss
	// lastAnswers has an entry for each host. Concurrent reads are from different hosts.
	lastAnswers []time.Time

	mutex  sync.Mutex
	rounds []round
	// readCount is the number of reads of the newest result.
	readCount int
	// getOffer is set by Exchange.
	getOffer func(host int) [][]byte
	// changed is closed and replaced when one of these fields changes.
	changed chan struct{}
}

// Join starts to listen on this host's address.
func Join(options Options) (*Group, error) {
	g := &Group{options: options, lost: map[int]loss{}, changed: make(chan struct{})}
	g.lastAnswers = slices.Repeat([]time.Time{time.Now()}, len(options.Hosts))
	if len(options.Hosts) <= 1 {
		return g, nil
	}
	own := options.Hosts[options.Index]
	listener, err := net.Listen("tcp", Address{Host: own.GetListenHost(), Port: own.Port}.String())
	if err != nil {
		return nil, fmt.Errorf("listen for the other hosts: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v3/{run}/{resource}/{number}", g.serveResource)
	g.server = &http.Server{Handler: mux, ReadHeaderTimeout: pollTimeout}
	g.client = &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{Timeout: pollTimeout}).DialContext, ResponseHeaderTimeout: 2 * pollTimeout}}
	go g.server.Serve(listener) //nolint:errcheck // Serve retries failed accepts, and returns only after Close.
	return g, nil
}

// Rejoin makes the next call of ComputeMaximum part of the round that the first host is
// waiting in. It is for a host that has restarted, and must precede every other call.
func (g *Group) Rejoin(ctx context.Context) error {
	if g.options.Index == 0 {
		return errors.New("host 0 collects the rounds, and cannot rejoin: list a host of users first")
	}
	content, err := g.read(ctx, 0, "position", 0)
	if err != nil {
		return fmt.Errorf("ask host 0 (%s) for its round: %w", g.options.Hosts[0], err)
	}
	var finishedCount uint32
	if err := json.Unmarshal(content, &finishedCount); err != nil {
		return fmt.Errorf("read the round of host 0: %w", err)
	}
	g.update(func() { g.rounds = make([]round, finishedCount) })
	return nil
}

// ComputeMaximum returns the greatest of the values that the hosts pass to their
// next call, and so waits for all of them that are not lost. It fails on a host that
// the others count as lost.
func (g *Group) ComputeMaximum(ctx context.Context, value string) (string, error) {
	if g.server == nil {
		return value, nil
	}
	number := len(g.rounds)
	g.update(func() { g.rounds, g.readCount = append(g.rounds, round{Value: value}), 0 })
	result, err := g.findResult(ctx, number)
	if err != nil {
		return "", err
	}
	g.update(func() { g.rounds[number] = result })
	if maps.Copy(g.lost, result.Lost); g.isLost(g.options.Index) {
		return "", fmt.Errorf("the other hosts have continued without this one: %s", g.lost[g.options.Index].Failure)
	}
	return result.Value, nil
}

func (g *Group) findResult(ctx context.Context, number int) (result round, err error) {
	for index := range g.options.Index {
		if g.isLost(index) {
			continue
		}
		if err := g.readJSON(ctx, index, "result", number, &result); err == nil {
			// A result shows that the other hosts ran, in case this one becomes the coordinator.
			g.lastAnswers = slices.Repeat([]time.Time{time.Now()}, len(g.options.Hosts))
			return result, nil
		} else if err := g.markLost(ctx, index, err); err != nil {
			return result, err
		}
	}
	replies, failures := make([]round, len(g.options.Hosts)), make([]error, len(g.options.Hosts))
	var readers sync.WaitGroup
	for index := range replies {
		if index != g.options.Index && !g.isLost(index) {
			readers.Go(func() { failures[index] = g.readJSON(ctx, index, "value", number, &replies[index]) })
		}
	}
	readers.Wait()
	result = round{Value: g.rounds[number].Value, IsFinal: true}
	for index, reply := range replies {
		if reply.IsFinal { // A host that is now lost had finished the round.
			return reply, nil
		}
		if result.Value = max(result.Value, reply.Value); failures[index] != nil {
			err = errors.Join(err, g.markLost(ctx, index, failures[index]))
		}
	}
	result.Lost = maps.Clone(g.lost)
	return result, err
}

// markLost returns failure if it does not mean that the host is lost.
func (g *Group) markLost(ctx context.Context, index int, failure error) error {
	failure = fmt.Errorf("host %d (%s): %w", index, g.options.Hosts[index], failure)
	if ctx.Err() != nil || errors.Is(failure, ErrMismatch) {
		return failure
	}
	g.lost[index] = loss{failure.Error(), g.lastAnswers[index]}
	return nil
}

// ListLost returns the indexes of the lost hosts, ascending.
func (g *Group) ListLost() []int { return slices.Sorted(maps.Keys(g.lost)) }

// GetLastAnswer returns when a lost host was last known to run.
func (g *Group) GetLastAnswer(index int) time.Time { return g.lost[index].LastAnswer }

func (g *Group) isLost(index int) bool {
	_, found := g.lost[index]
	return found
}

// isCoordinator reports whether all hosts before this one are lost.
func (g *Group) isCoordinator() bool {
	for index := range g.options.Index {
		if !g.isLost(index) {
			return false
		}
	}
	return true
}

// Exchange offers each host the concatenation of getOffer for its index, and calls
// receive, one call at a time, with what each other host offers this one. It returns the
// hosts whose offers are missing, ascending. A host that passes no receive reads nothing.
func (g *Group) Exchange(ctx context.Context, getOffer func(host int) [][]byte, receive func([]byte) error) (missing []int, err error) {
	return g.exchange(ctx, getOffer, receive, func() bool { return receive != nil })
}

// Gather calls receive on the coordinator with the offer of each other host that is
// not lost, one call at a time. It reports whether this host was the coordinator.
func (g *Group) Gather(ctx context.Context, offer []byte, receive func([]byte) error) (isCoordinator bool, err error) {
	_, err = g.exchange(ctx, func(int) [][]byte { return [][]byte{offer} }, receive, func() bool {
		isCoordinator = g.isCoordinator()
		return isCoordinator
	})
	return isCoordinator, err
}

// exchange calls isReader once, when every host has made its offer.
func (g *Group) exchange(ctx context.Context, getOffer func(host int) [][]byte, receive func([]byte) error, isReader func() bool) (missing []int, err error) {
	// The last round of the previous exchange has ended, so nobody still reads its offer.
	g.update(func() { g.getOffer = getOffer })
	if _, err := g.ComputeMaximum(ctx, ""); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var transfers errgroup.Group
	transfers.SetLimit(maxConcurrentTransfers)
	lost, isCoordinator, hasToRead := g.ListLost(), g.isCoordinator(), isReader()
	missing = slices.Clone(lost)
	for offset := 1; offset < len(g.options.Hosts) && hasToRead; offset++ {
		if index := (g.options.Index + offset) % len(g.options.Hosts); !slices.Contains(lost, index) {
			transfers.Go(func() error {
				content, err := g.read(ctx, index, offerResource, g.options.Index)
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil {
					return receive(content)
				}
				// Only the coordinator decides who is lost.
				if missing = append(missing, index); isCoordinator || ctx.Err() != nil || errors.Is(err, ErrMismatch) {
					return g.markLost(ctx, index, err)
				}
				return nil
			})
		}
	}
	err = transfers.Wait()
	_, barrierErr := g.ComputeMaximum(ctx, "")
	slices.Sort(missing)
	return missing, errors.Join(err, barrierErr)
}

// Close waits until the other hosts have read this one's last result, or until ctx
// ends, and stops listening.
func (g *Group) Close(ctx context.Context) error {
	if g.server == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lingerTimeout)
	defer cancel()
	if len(g.rounds) > 0 && g.isCoordinator() {
		g.waitUntil(ctx, func() bool { return g.readCount >= len(g.options.Hosts)-len(g.lost)-1 })
	}
	g.client.CloseIdleConnections()
	_ = g.server.Shutdown(ctx) // It completes responses in progress, and fails only when ctx ends.
	return g.server.Close()
}

func (g *Group) countFinishedRounds() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if count := len(g.rounds); count > 0 && !g.rounds[count-1].IsFinal {
		return count - 1
	}
	return len(g.rounds)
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

// serveResource ignores write errors, because the reader repeats a failed request.
func (g *Group) serveResource(writer http.ResponseWriter, request *http.Request) {
	number, err := strconv.Atoi(request.PathValue("number"))
	if err != nil || number < 0 || request.PathValue("run") != g.options.RunID {
		writer.WriteHeader(http.StatusConflict)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), pollTimeout)
	defer cancel()
	var selected round
	var getOffer func(int) [][]byte
	resource := request.PathValue("resource")
	if resource == "position" {
		_ = json.NewEncoder(writer).Encode(g.countFinishedRounds())
		return
	}
	switch isReady := g.waitUntil(ctx, func() bool {
		if getOffer = g.getOffer; resource == offerResource || number >= len(g.rounds) {
			return resource == offerResource && getOffer != nil
		}
		selected = g.rounds[number]
		return selected.IsFinal || resource == "value"
	}); {
	case !isReady:
		writer.WriteHeader(http.StatusNoContent)
	case resource == offerResource:
		for _, part := range getOffer(number) {
			_, _ = writer.Write(part)
		}
	default:
		_ = json.NewEncoder(writer).Encode(selected)
		if resource == "result" {
			g.update(func() {
				if number == len(g.rounds)-1 {
					g.readCount++
				}
			})
		}
	}
}

func (g *Group) readJSON(ctx context.Context, index int, resource string, number int, result *round) error {
	content, err := g.read(ctx, index, resource, number)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, result)
}

// read waits for a resource of another host for as long as that host answers.
func (g *Group) read(ctx context.Context, index int, resource string, number int) ([]byte, error) {
	url := fmt.Sprintf("http://%s/v3/%s/%s/%d", g.options.Hosts[index], g.options.RunID, resource, number)
	timeout := g.options.SilenceTimeout
	if number == 0 && resource != offerResource {
		timeout = max(timeout, g.options.StartTimeout)
	}
	for lastAnswer := time.Now(); ; {
		// Each pair of hosts reads an offer once, so its connection is not kept.
		status, content, err := g.request(ctx, url, resource != offerResource)
		if err == nil {
			g.lastAnswers[index] = time.Now()
		}
		switch {
		case err == nil && status == http.StatusOK:
			return content, nil
		case err == nil && status == http.StatusNoContent:
			lastAnswer = time.Now()
			continue
		case err == nil:
			return nil, ErrMismatch
		case time.Since(lastAnswer) > timeout:
			return nil, fmt.Errorf("no answer for %v: %w", timeout, err)
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(retryInterval):
		}
	}
}

func (g *Group) request(ctx context.Context, url string, keepsConnection bool) (status int, content []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*pollTimeout+g.options.SilenceTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil, err
	}
	request.Close = !keepsConnection
	response, err := g.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	return response.StatusCode, content, err
}
