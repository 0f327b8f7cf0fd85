package tui

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/vostok/internal/client/engine"
)

// flushTimeout is how long the exit waits for the submission of saved input, in real time.
const flushTimeout = 5 * time.Second

// inputQueue runs the lines that change the profile one at a time, in the order of their entry.
type inputQueue struct {
	submission engine.DeferredSubmission
	// lastDone is closed once all lines have run. It is nil before the first, and belongs to the goroutine of Run.
	lastDone chan struct{}
	// pendingCount is the number of lines whose result is not shown yet. It belongs to the same goroutine.
	pendingCount int
	// exitCtx ends when the screen no longer shows results.
	exitCtx context.Context
	exit    context.CancelFunc

	// unshownErr has the failures of the lines that ran after that.
	unshownErr error
}

func newInputQueue() *inputQueue {
	queue := &inputQueue{}
	queue.exitCtx, queue.exit = context.WithCancel(context.Background())
	return queue
}

// enqueueLine runs task for the input line of the selected chat, after those of earlier lines, and shows its notice or
// its error. After an error the line is back in the editor, so that the user can correct it.
func (s *Session) enqueueLine(task func(context.Context) (notice string, err error)) {
	queue, origin := s.input, s.model.selected
	line, previousDone, done := s.model.drafts[origin].getText(), queue.lastDone, make(chan struct{})
	queue.lastDone = done
	queue.pendingCount++
	go func() {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		notice, err := task(queue.submission.Attach(queue.exitCtx))
		update := func(m *model) {
			queue.pendingCount--
			if m.notice = cmp.Or(notice, m.notice); err != nil {
				m.notice, m.drafts[origin] = err.Error(), editor{line + m.drafts[origin].before, m.drafts[origin].after}
			}
		}
		select {
		case s.updates <- update:
		case <-queue.exitCtx.Done():
			queue.unshownErr = errors.Join(queue.unshownErr, err)
		}
	}()
}

// finishInput saves every entered line, and submits what Run has not. The screen is restored.
func (s *Session) finishInput(ctx context.Context) error {
	queue := s.input
	if queue.exit(); queue.lastDone == nil {
		return nil
	}
	<-queue.lastDone
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	var writeErr error
	if queue.submission.Flush(ctx) != nil {
		_, writeErr = fmt.Fprint(s.options.Output, "Your input is saved, but not all of it is sent. 'vostok sync' sends the rest.\r\n")
	}
	return errors.Join(queue.unshownErr, writeErr)
}
