package smtpd

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/wire"
)

const (
	// maxQueuedReplies bounds the distinct replies that wait for a commit, and so
	// the messages of one connection in progress.
	maxQueuedReplies = 128
	// A commit takes further messages while it has less than maxBatchBytes.
	maxBatchBytes = 256 << 10
)

var messageCount = counter.New("smtp_messages", "Messages that were received by SMTP and passed its checks.")

// pipeline keeps the replies in the order of their commands while messages are
// being committed.
type pipeline struct {
	// replies belongs to the session's goroutine.
	replies []queuedReply

	committing sync.WaitGroup
	mutex      sync.Mutex
	// waiting has the messages that no commit has taken yet.
	waiting      []*pendingMessage
	isCommitting bool
}

// queuedReply is either count copies of reply, or the future reply of message.
type queuedReply struct {
	reply   *reply
	count   int
	message *pendingMessage
}

type pendingMessage struct {
	message         *wire.Message
	store           storeFunc
	recipientMemory *budget.Reservation
	// reply is set before done is closed.
	reply *reply
	done  chan struct{}
}

func (m *pendingMessage) isDone() bool {
	select {
	case <-m.done:
		return true
	default:
		return false
	}
}

func (s *session) addReply(added *reply) {
	p := &s.pipeline
	if last := len(p.replies) - 1; last >= 0 && p.replies[last].reply == added {
		p.replies[last].count++
	} else {
		p.replies = append(p.replies, queuedReply{reply: added, count: 1})
	}
}

func (s *session) addMessage(added *pendingMessage) {
	messageCount.Add(1)
	p, ctx := &s.pipeline, s.ctx
	added.done = make(chan struct{})
	p.replies = append(p.replies, queuedReply{message: added})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.waiting = append(p.waiting, added); !p.isCommitting {
		p.isCommitting = true
		p.committing.Go(func() { s.commitMessages(ctx) })
	}
}

// writeReadyReplies waits only if too many replies are queued. While input is
// buffered it lets them accumulate, so that a transaction's replies share a write.
func (s *session) writeReadyReplies() {
	if isFull := len(s.pipeline.replies) >= maxQueuedReplies; isFull || !s.conn.HasBufferedInput() {
		s.writeReplies(maxQueuedReplies - 1)
	}
}

// drainPipeline waits for all messages, and writes all replies.
func (s *session) drainPipeline() { s.writeReplies(0) }

// flushReplies precedes a wait, so that the client sees progress. A direct session has no replies.
func (s *session) flushReplies() {
	if len(s.pipeline.replies) > 0 {
		s.writeReplies(maxQueuedReplies)
		s.conn.Flush()
	}
}

// writeReplies writes each message's reply with those before it, and waits for
// messages until at most maxRemaining replies are left.
func (s *session) writeReplies(maxRemaining int) {
	p, writtenCount := &s.pipeline, 0
	for index, queued := range p.replies {
		if queued.message == nil && index < len(p.replies)-1 {
			continue
		}
		if queued.message != nil && !queued.message.isDone() {
			if len(p.replies)-writtenCount <= maxRemaining {
				break
			}
			s.conn.Flush()
			<-queued.message.done
		}
		for _, ready := range p.replies[writtenCount : index+1] {
			if ready.message != nil {
				ready.reply, ready.count = ready.message.reply, 1
			}
			for range ready.count {
				s.conn.Print(ready.reply.text)
			}
		}
		writtenCount = index + 1
	}
	p.replies = slices.Delete(p.replies, 0, writtenCount)
}

// takeBatch returns nil, and ends the turn of its caller, if no message waits.
func (p *pipeline) takeBatch() (batch []*pendingMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for byteCount := 0; len(p.waiting) > 0 && byteCount < maxBatchBytes; p.waiting = p.waiting[1:] {
		batch, byteCount = append(batch, p.waiting[0]), byteCount+p.waiting[0].message.CountBytes()
	}
	if p.isCommitting = batch != nil; len(p.waiting) == 0 {
		p.waiting = nil
	}
	return batch
}

func (s *session) commitMessages(ctx context.Context) {
	for batch := s.pipeline.takeBatch(); batch != nil; batch = s.pipeline.takeBatch() {
		err := s.commitBatch(ctx, batch)
		failure := convertRefusal(err)
		if err == nil {
			s.policy.reachCrashPoint()
		} else if failure == nil {
			if failure = replyLocalFailure; ctx.Err() == nil {
				s.Logger.Error("cannot store a message", "error", err)
			}
		}
		for _, pending := range batch {
			if failure != nil {
				pending.reply = failure
			}
			pending.recipientMemory.Release()
			pending.message.Release(ctx)
			pending.message, pending.store = nil, nil // The reply may wait for a slow client.
			close(pending.done)
		}
		s.conn.Wake(time.Now())
	}
}

func (s *session) commitBatch(ctx context.Context, batch []*pendingMessage) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	return s.Store.UpdateUrgently(ctx, func(tx *store.Tx) (err error) {
		for _, pending := range batch {
			if pending.reply, err = pending.store(tx); err != nil {
				return err
			}
		}
		return nil
	})
}
