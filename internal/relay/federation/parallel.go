package federation

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
)

// maxUpdateConnections is how many updates are on their way to one stock relay at a time. Each
// takes two round trips. Postfix itself opens 20 connections to a destination, and accepts 50.
const maxUpdateConnections = 8

// sendFunc sends one message. With an error, it may still return results.
type sendFunc func(queue.Message) ([]envelope.Result, error)

// sendEach passes the messages that have no result yet to send, for about maxUnmarkedDuration.
// Chat keeps its order. Updates go in parallel once the first has had a reply.
func (o *outgoing) sendEach(send sendFunc) error {
	work := &parallelSend{send: send, messages: o.Messages[len(o.results):], deadline: time.Now().Add(maxUnmarkedDuration)}
	if work.sendNext() {
		var workers sync.WaitGroup
		for count := 1; o.Stream == queue.StreamUpdate && count < min(maxUpdateConnections, len(work.messages)-1); count++ {
			workers.Go(work.sendUntilFailure)
		}
		work.sendUntilFailure()
		workers.Wait()
	}
	results, err := work.collectResults()
	o.results = append(o.results, results...)
	return err
}

// parallelSend hands out messages in order. A worker stops at its first error, and the others
// take over its message if that has no results. A server that limits connections thus fails no mail.
type parallelSend struct {
	send     sendFunc
	messages []queue.Message
	deadline time.Time

	mutex sync.Mutex
	// results has an element for each message that a worker has taken.
	results [][]envelope.Result
	// unsentIndexes have failed without results, the last of them with unsentErr.
	unsentIndexes []int
	unsentErr     error
	// err is the first error that came with results. It stops all workers.
	err error
}

func (p *parallelSend) sendUntilFailure() {
	for p.sendNext() {
	}
}

// sendNext reports whether it has sent a message without an error.
func (p *parallelSend) sendNext() bool {
	index, found := p.takeIndex()
	if !found {
		return false
	}
	results, err := p.send(p.messages[index])
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.results[index] = results; results == nil {
		p.unsentIndexes, p.unsentErr = append(p.unsentIndexes, index), err
	} else {
		p.err = cmp.Or(p.err, err)
	}
	return err == nil
}

func (p *parallelSend) takeIndex() (index int, found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.err != nil || len(p.results) > 0 && time.Now().After(p.deadline):
	case len(p.unsentIndexes) > 0:
		index, p.unsentIndexes = p.unsentIndexes[0], p.unsentIndexes[1:]
		return index, true
	case len(p.results) < len(p.messages):
		p.results = append(p.results, nil)
		return len(p.results) - 1, true
	}
	return 0, false
}

// collectResults returns results without a gap: it defers an unsent message that others have overtaken.
func (p *parallelSend) collectResults() ([][]envelope.Result, error) {
	slices.Sort(p.unsentIndexes)
	for _, index := range slices.Backward(p.unsentIndexes) {
		if p.err = cmp.Or(p.err, p.unsentErr); index == len(p.results)-1 {
			p.results = p.results[:index]
		} else {
			p.results[index] = repeatResult(p.messages[index].RecipientCount, 451, "4.4.2 the request for this message failed")
		}
	}
	return p.results, p.err
}

// sendSeparateSlices passes each recipient of message to send, in parallel up to the capacity of
// connections. After an error it continues one at a time, since the server may limit connections.
// A further error defers the remaining recipients, or returns no results if none has one.
func sendSeparateSlices(message envelope.Envelope, connections chan struct{}, send func(envelope.Envelope) ([]envelope.Result, error)) ([]envelope.Result, error) {
	results, isAnswered := repeatResult(len(message.Recipients), 451, queue.ReasonNotTried), make([]bool, len(message.Recipients))
	sendSlice := func(index int) error {
		partResults, err := send(selectRange(message, index, index+1))
		copy(results[index:index+1], partResults)
		isAnswered[index] = err == nil
		<-connections
		return err
	}
	connections <- struct{}{}
	if err := sendSlice(0); err != nil {
		return nil, err
	}
	var requests sync.WaitGroup
	var hasFailed atomic.Bool
	for index := 1; index < len(results) && !hasFailed.Load(); index++ {
		connections <- struct{}{}
		requests.Go(func() {
			if sendSlice(index) != nil {
				hasFailed.Store(true)
			}
		})
	}
	requests.Wait()
	for index := range results {
		if !isAnswered[index] {
			connections <- struct{}{}
			if err := sendSlice(index); err != nil {
				return results, err
			}
		}
	}
	return results, nil
}
