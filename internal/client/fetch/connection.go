package fetch

import (
	"bufio"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/client/watchdog"
)

// command is an IMAP command from before it is sent until its completion.
type command struct {
	text string
	// literal, unless nil, ends the command.
	literal []byte
	// onData, unless nil, gets the untagged responses that precede the completion, and reports
	// whether it has consumed one. It runs on the reader's goroutine.
	onData func(response) bool
	// isAsync says that later commands may complete first. Its untagged response names its tag.
	isAsync bool

	tag string
	// continued is closed at the server's continuation request, and done after err is set.
	continued, done chan struct{}
	err             error
	// completion is the text of the tagged response.
	completion string
	// isWaiting is set from a continuation request until the client goes on. The server then
	// owes nothing.
	isWaiting bool
}

// connection pipelines commands. Its reader never blocks, and its methods are safe for
// concurrent use. The IMAP library is not used, because it limits the duration of a whole
// literal and cannot send an extension's commands.
type connection struct {
	socket *watchdog.Connection
	// onData gets the untagged responses that no command has consumed, and the tagged ones.
	onData func(response) error
	// watches, unless nil, gets the notifications of watched lookups.
	watches atomic.Pointer[WatchEvents]
	// writeToken has an element during a write.
	writeToken chan struct{}
	// closed is closed after err is set.
	closed chan struct{}
	err    error

	mutex       sync.Mutex
	outstanding []*command
	tagCount    int
	// sentAt is the time of the last command.
	sentAt time.Time
}

func newConnection(socket *watchdog.Connection, onData func(response) error) *connection {
	return &connection{socket: socket, onData: onData, writeToken: make(chan struct{}, 1), closed: make(chan struct{})}
}

// readResponses returns when the connection has failed or is closed.
func (c *connection) readResponses() {
	reader := bufio.NewReader(c.socket)
	var err error
	for err == nil {
		var next response
		if next, err = readResponse(reader); err == nil {
			err = c.dispatch(next)
		}
	}
	c.err = c.socket.Explain(err)
	c.socket.Drop()
	close(c.closed)
}

func (c *connection) dispatch(next response) error {
	if keys, isChange := strings.CutPrefix(next.text, changedPrefix); isChange && next.tag == "*" {
		return c.watches.Load().addKeys(keys)
	}
	c.mutex.Lock()
	index := slices.IndexFunc(c.outstanding, func(sent *command) bool { return sent.tag == next.tag })
	var subject *command
	switch {
	case index >= 0:
		subject = c.outstanding[index]
		c.outstanding = slices.Delete(c.outstanding, index, index+1)
	case next.tag == "*":
		subject = c.findSubject(next.text)
	case len(c.outstanding) > 0 && next.tag == "+":
		// A command that awaits this holds the write token, so it is the last.
		if last := c.outstanding[len(c.outstanding)-1]; !last.isWaiting && last.continued != nil {
			last.isWaiting = true
			close(last.continued)
			last.continued = nil
		}
	}
	c.updateWatchdog()
	c.mutex.Unlock()

	if index < 0 && subject != nil && subject.onData != nil && subject.onData(next) {
		return nil
	}
	err := c.onData(next)
	if index >= 0 {
		if status, _, _ := strings.Cut(next.text, " "); !strings.EqualFold(status, "OK") {
			code, _ := cutCode(next.text)
			subject.err = &statusError{code: code, text: next.text}
		}
		subject.completion = next.text
		close(subject.done)
	}
	return err
}

// findSubject returns the command that an untagged response belongs to, or nil. It needs the mutex.
func (c *connection) findSubject(text string) *command {
	rest, isAsync := strings.CutPrefix(text, asyncPrefix)
	for _, sent := range c.outstanding {
		if sent.isAsync == isAsync && (!isAsync || strings.HasPrefix(rest, sent.tag+" ")) {
			return sent
		}
	}
	return nil
}

// updateWatchdog needs the mutex.
func (c *connection) updateWatchdog() {
	c.socket.SetArmed(slices.ContainsFunc(c.outstanding, func(sent *command) bool { return !sent.isWaiting }))
}

func (c *connection) acquireWriter(ctx context.Context) (release func(), err error) {
	select {
	case c.writeToken <- struct{}{}:
		c.socket.BeginRequest()
		return func() { <-c.writeToken }, nil
	case <-c.closed:
		return nil, c.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// write needs the write token. It closes the connection if it fails or ctx ends, which the
// commands then report.
func (c *connection) write(ctx context.Context, data []byte) {
	defer context.AfterFunc(ctx, c.socket.Drop)()
	if _, err := c.socket.Write(data); err != nil {
		c.socket.Drop()
	}
}

// register returns the line of sent, without its end, and the channel of its continuation.
func (c *connection) register(sent *command) (line string, continued <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tagCount, c.sentAt = c.tagCount+1, time.Now()
	sent.tag, sent.continued, sent.done = "t"+strconv.Itoa(c.tagCount), make(chan struct{}), make(chan struct{})
	c.outstanding = append(c.outstanding, sent)
	c.updateWatchdog()
	return sent.tag + " " + sent.text, sent.continued
}

// getIdleTime returns the time since the last command.
func (c *connection) getIdleTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.sentAt)
}

// run sends commands, and returns the first error once all are complete.
func (c *connection) run(ctx context.Context, commands ...*command) error {
	if err := c.send(ctx, commands...); err != nil {
		return err
	}
	return c.waitForAll(ctx, commands...)
}

// send sends commands in one write. A literal needs LITERAL+ (RFC 7888).
func (c *connection) send(ctx context.Context, commands ...*command) error {
	release, err := c.acquireWriter(ctx)
	if err != nil {
		return err
	}
	var output []byte
	for _, next := range commands {
		line, _ := c.register(next)
		if output = append(output, line...); next.literal != nil {
			output = append(fmt.Appendf(output, " {%d+}\r\n", len(next.literal)), next.literal...)
		}
		output = append(output, "\r\n"...)
	}
	c.write(ctx, output)
	release()
	return nil
}

func (c *connection) waitForAll(ctx context.Context, commands ...*command) (err error) {
	for _, sent := range commands {
		if waitErr := c.wait(ctx, sent); err == nil {
			err = waitErr
		}
	}
	return err
}

// runInTwoSteps sends first, and once the server asks for more, what getRest returns.
func (c *connection) runInTwoSteps(ctx context.Context, first *command, getRest func() []byte) error {
	release, err := c.acquireWriter(ctx)
	if err != nil {
		return err
	}
	defer release()
	line, continued := c.register(first)
	c.write(ctx, []byte(line+"\r\n"))
	select {
	case <-continued:
	case <-first.done:
		return first.err
	case <-c.closed:
		return c.err
	case <-ctx.Done():
		return ctx.Err()
	}
	rest := getRest()
	c.mutex.Lock()
	first.isWaiting = false
	c.updateWatchdog()
	c.mutex.Unlock()
	c.write(ctx, rest)
	c.write(ctx, []byte("\r\n"))
	return nil
}

func (c *connection) wait(ctx context.Context, sent *command) error {
	select {
	case <-sent.done:
	case <-c.closed:
	case <-ctx.Done():
	}
	select {
	case <-sent.done:
		return sent.err
	default:
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return c.err
}
