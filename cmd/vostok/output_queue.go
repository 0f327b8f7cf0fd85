package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
)

// maxQueuedOutputSize is in bytes.
const maxQueuedOutputSize = 256 << 20

var errOutputUnread = fmt.Errorf("%d MiB of output are unread; 'vostok inbox' has the later messages", maxQueuedOutputSize>>20)

// outputQueue is a writer that never waits for its reader. Events and warnings are printed while
// the client holds locks that other commands need.
type outputQueue struct {
	output io.Writer
	// fail is called if a write to output fails, or if the queue is full.
	fail context.CancelCauseFunc

	mutex             sync.Mutex
	chunks            [][]byte
	size              int
	isWriting, isFull bool
	writer            sync.WaitGroup
}

func (q *outputQueue) Write(data []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isFull = q.isFull || q.size > maxQueuedOutputSize; q.isFull {
		q.fail(errOutputUnread)
		return 0, errOutputUnread
	}
	q.chunks, q.size = append(q.chunks, bytes.Clone(data)), q.size+len(data)
	if !q.isWriting {
		q.isWriting = true
		q.writer.Go(q.writeChunks)
	}
	return len(data), nil
}

func (q *outputQueue) writeChunks() {
	for chunk, found := q.takeChunk(); found; chunk, found = q.takeChunk() {
		if _, err := q.output.Write(chunk); err != nil {
			q.fail(err)
		}
	}
}

func (q *outputQueue) takeChunk() (chunk []byte, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isWriting = len(q.chunks) > 0; q.isWriting {
		chunk, q.chunks[0] = q.chunks[0], nil
		q.chunks, q.size = q.chunks[1:], q.size-len(chunk)
	}
	return chunk, q.isWriting
}

// runWithQueuedOutput calls body with an application whose output never blocks, and then waits until
// that is written. If standard output cannot be written, the context of body ends.
func (app *application) runWithQueuedOutput(parent context.Context, body func(context.Context, *application) error) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	stdout, stderr := &outputQueue{output: app.stdout, fail: cancel}, &outputQueue{output: app.stderr, fail: func(error) {}}
	queued := *app
	queued.stdout, queued.stderr = stdout, stderr
	err := body(ctx, &queued)
	stdout.writer.Wait()
	stderr.writer.Wait()
	if err == nil && parent.Err() == nil {
		return context.Cause(ctx)
	}
	return err
}
