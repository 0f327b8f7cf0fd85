package peer

import (
	"context"
	"slices"

	"example.org/vostok/internal/relay/counter"
)

// A link carries at most maxRecordCalls unanswered record requests in one direction, and maxOtherCalls of
// the other kinds that are not mail. The rest of maxHandlers stays free for mail, whose streams have one each.
const maxRecordCalls, maxOtherCalls = 32, 16

var slotWaitCount = counter.New("link_waits", "Requests to other relays that waited at this one, because earlier ones had no response yet.")

// callSlots bounds the requests that the other side has yet to answer, even if their callers have given
// up. Further ones wait on this side, where one that expires costs the other nothing. It requires link.mutex.
type callSlots struct {
	freeCount int
	// waiters is a stack. In order of arrival, overload would send each request just before it expires.
	waiters []chan struct{}
}

// selectSlots returns nil for mail.
func (l *link) selectSlots(kind Kind) *callSlots {
	switch kind {
	case KindStream, KindLargeMessage:
		return nil
	case KindRecords:
		return &l.recordSlots
	}
	return &l.otherSlots
}

// acquireSlot reports whether the request id may be sent. It fails when ctx or the link ends.
func (l *link) acquireSlot(ctx context.Context, id uint32, kind Kind) bool {
	slots := l.selectSlots(kind)
	if slots == nil {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if slots.freeCount > 0 {
		slots.freeCount--
	} else {
		granted := make(chan struct{})
		slots.waiters = append(slots.waiters, granted)
		slotWaitCount.Add(1)
		l.mutex.Unlock()
		select {
		case <-granted:
		case <-ctx.Done():
		case <-l.ctx.Done():
		}
		l.mutex.Lock()
		if index := slices.Index(slots.waiters, granted); index >= 0 {
			slots.waiters = slices.Delete(slots.waiters, index, index+1)
			return false
		}
	}
	l.heldSlots[id] = slots
	return true
}

// releaseSlot follows the response to the request id, or the decision not to send it.
func (l *link) releaseSlot(id uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slots := l.heldSlots[id]
	if delete(l.heldSlots, id); slots == nil {
		return
	}
	if last := len(slots.waiters) - 1; last >= 0 {
		close(slots.waiters[last])
		slots.waiters = slots.waiters[:last]
	} else {
		slots.freeCount++
	}
}
