package queue

import (
	"container/list"
	"context"
	"maps"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
)

const (
	// maxChatBacklog messages keep a stream busy, and delay the next by only a few round trips.
	maxChatBacklog = 256
	// maxPacingDelay is in real time. A message that has waited for so long is queued anyway.
	maxPacingDelay = 4 * time.Second
)

var pacedCount = counter.New("paced_submissions", "Chat messages that waited for their sender's turn, because their destination had a backlog.")

// pacer keeps the backlog of a chat stream on the senders' devices. A stream is sent in order, so it
// can be fair only in what it admits: while it has a backlog, each account adds one message per round.
// Its methods require Queue.mutex.
type pacer struct {
	// waiters has the *pacedSender of each waiting message, oldest first.
	waiters list.List
	// admittedAt has the last admission of each account during the backlog. Those before prunedAt may be missing.
	admittedAt map[address.Address]time.Time
	prunedAt   time.Time
	// admittedCount counts the admissions since the last batch, which may not have reached the stream yet.
	admittedCount int
}

type pacedSender struct {
	owner     address.Address
	arrivedAt time.Time
	granted   chan struct{}
}

// WaitForTurn precedes the Append of a user's message, outside the transaction. It calls beforeWait and waits
// if a reachable destination has a backlog, and owner has already added to that in this round.
func (q *Queue) WaitForTurn(ctx context.Context, owner address.Address, message envelope.Envelope, beforeWait func()) {
	if selectStream(message.Class, message.GetSize()) != StreamChat {
		return
	}
	waiter, queued, element := q.requestTurn(owner, message.Recipients)
	if waiter == nil {
		return
	}
	pacedCount.Add(1)
	beforeWait()
	select {
	case <-waiter.granted:
		return
	case <-ctx.Done():
	case <-time.After(maxPacingDelay):
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued.waiters.Remove(element) // It does nothing after a grant.
	queued.recordAdmission(owner)
}

// requestTurn returns a nil waiter if the message may pass. Otherwise that waits for the first destination that refuses it.
func (q *Queue) requestTurn(owner address.Address, recipients []address.Address) (*pacedSender, *pacer, *list.Element) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	visited := map[*destination]bool{nil: true}
	for _, recipient := range recipients {
		d := q.destinations[recipient.Domain()]
		if visited[d] || d.domain == q.options.Domain || !d.downAt.IsZero() {
			continue
		}
		visited[d] = true
		s, now := &d.streams[StreamChat], time.Now()
		// A round lasts from the arrival of the oldest waiter.
		roundStart := now.Add(-maxPacingDelay)
		if oldest := d.pacer.waiters.Front(); oldest != nil {
			roundStart = oldest.Value.(*pacedSender).arrivedAt
		} else if s.countFreeTurns() > 0 {
			d.pacer.admittedCount++
			continue
		}
		if d.pacer.admittedAt[owner].Before(roundStart) {
			d.pacer.recordAdmission(owner)
			continue
		}
		waiter := &pacedSender{owner, now, make(chan struct{})}
		return waiter, &d.pacer, d.pacer.waiters.PushBack(waiter)
	}
	return nil, nil, nil
}

func (s *stream) countFreeTurns() int {
	return maxChatBacklog - len(s.sections) - s.rows.backlogCount - s.destination.pacer.admittedCount
}

func (p *pacer) recordAdmission(owner address.Address) {
	now := time.Now()
	if p.admittedAt == nil {
		p.admittedAt = map[address.Address]time.Time{}
	} else if now.Sub(p.prunedAt) > maxPacingDelay {
		maps.DeleteFunc(p.admittedAt, func(_ address.Address, at time.Time) bool { return at.Before(p.prunedAt) })
		p.prunedAt = now
	}
	p.admittedAt[owner] = now
	p.admittedCount++
}

// grantTurns follows each attempt of s.
func (s *stream) grantTurns() {
	if s.kind != StreamChat {
		return
	}
	p := &s.destination.pacer
	if p.admittedCount = 0; p.waiters.Len() == 0 && !s.hasPending() {
		p.admittedAt = nil
	}
	for p.waiters.Len() > 0 && (s.countFreeTurns() > 0 || !s.destination.downAt.IsZero()) {
		waiter := p.waiters.Remove(p.waiters.Front()).(*pacedSender)
		p.recordAdmission(waiter.owner)
		close(waiter.granted)
	}
}
