package rpc

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"unicode/utf8"

	"github.com/creachadair/jrpc2"
	"golang.org/x/sync/semaphore"

	"example.org/vostok/internal/client/jsonform"
)

const (
	// maxLineSize holds a file of client.MaxFileSize in base64 and a text of client.MaxTextSize in escapes.
	maxLineSize    = 48 << 20
	maxBatchLength = 1000
	// maxPendingLines is the number of unanswered lines at which the server stops reading.
	maxPendingLines = 64
)

var (
	errLineTooLong = fmt.Errorf("the line is longer than the limit of %d MiB", maxLineSize>>20)
	// notificationPrefix starts the notifications of the library, and none of its responses.
	notificationPrefix = []byte(`{"jsonrpc":"2.0","method":`)
)

// lineChannel is the channel.Channel of the library. Unlike the library's own, it bounds the input,
// and reports the end of that only after the last response, which the library would otherwise drop.
type lineChannel struct {
	ctx context.Context
	// lines is closed at the end of the input, after readErr is set.
	lines   chan []byte
	readErr error
	// pendingLines has one element for each line whose response is not written yet.
	pendingLines chan struct{}
	// pendingNotifications has one unit for each notification that is not handled yet.
	pendingNotifications *semaphore.Weighted
	endInput             func()

	outputMutex sync.Mutex
	output      io.Writer
	writeErr    error
	stopServer  func()
}

// newLineChannel calls endInput at the end of input, and stopServer after a failed write.
func newLineChannel(ctx context.Context, input io.Reader, output io.Writer, endInput, stopServer func()) *lineChannel {
	c := &lineChannel{
		ctx: ctx, lines: make(chan []byte), pendingLines: make(chan struct{}, maxPendingLines),
		pendingNotifications: semaphore.NewWeighted(maxBatchLength), endInput: endInput, output: output, stopServer: stopServer,
	}
	go c.readLines(bufio.NewReaderSize(input, 64<<10)) // A read from a pipe cannot be cancelled.
	return c
}

// readLines passes on each line, shortened to one byte beyond maxLineSize.
func (c *lineChannel) readLines(input *bufio.Reader) {
	defer close(c.lines)
	for c.readErr == nil {
		var line, fragment []byte
		for isPrefix := true; isPrefix; {
			fragment, isPrefix, c.readErr = input.ReadLine()
			line = append(line, fragment[:min(len(fragment), maxLineSize+1-len(line))]...)
		}
		select {
		case c.lines <- line:
		case <-c.ctx.Done():
			return
		}
	}
}

// Recv returns the next line that is valid JSON within the limits, and answers the others.
func (c *lineChannel) Recv() ([]byte, error) {
	for {
		select {
		case <-c.ctx.Done():
			return nil, c.finishResponses(nil)
		case line, isOpen := <-c.lines:
			if !isOpen {
				return nil, c.finishResponses(c.readErr)
			}
			if line = c.admitLine(line); line != nil {
				return line, nil
			}
		}
	}
}

// finishResponses waits until every line is answered, and returns readErr or else io.EOF.
func (c *lineChannel) finishResponses(readErr error) error {
	c.endInput()
	for range maxPendingLines {
		c.pendingLines <- struct{}{}
	}
	if readErr == nil {
		return io.EOF
	}
	return readErr
}

// admitLine returns the JSON of line once the server has room for it, or nil if the line is blank or refused.
func (c *lineChannel) admitLine(line []byte) []byte {
	if len(line) > maxLineSize {
		c.refuseLine(findRequestID(line), errLineTooLong)
		return nil
	}
	if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff"))); len(line) == 0 {
		return nil
	}
	requests, err := parseLine(line)
	if err != nil {
		c.refuseLine(nil, err)
		return nil
	}
	notificationCount := 0
	for _, request := range requests {
		if request.ID == "" && request.Method != "" && request.Error == nil {
			notificationCount++
		}
	}
	if c.pendingNotifications.Acquire(c.ctx, int64(notificationCount)) != nil {
		return nil
	}
	if len(requests) == 0 || notificationCount < len(requests) {
		c.pendingLines <- struct{}{}
	}
	return line
}

func parseLine(line []byte) ([]*jrpc2.ParsedRequest, error) {
	if !utf8.Valid(line) {
		return nil, fmt.Errorf("%w: the line is not UTF-8", errParse)
	}
	if !json.Valid(line) {
		return nil, fmt.Errorf("%w: %w; each request must be one line", errParse, json.Unmarshal(line, new(any)))
	}
	if line[0] == '[' {
		if _, err := jsonform.SplitArray(line, maxBatchLength); err != nil {
			return nil, fmt.Errorf("%w: batch: %w", errInvalidRequest, err)
		}
	}
	return jrpc2.ParseRequests(line)
}

// findRequestID returns the ID in the start of a request, or nil.
func findRequestID(prefix []byte) json.RawMessage {
	decoder := json.NewDecoder(bytes.NewReader(prefix))
	if start, _ := decoder.Token(); start != json.Delim('{') {
		return nil
	}
	for {
		var value json.RawMessage
		name, err := decoder.Token()
		if err != nil || decoder.Decode(&value) != nil {
			return nil
		} else if name == "id" && bytes.ContainsAny(value[:1], `"-0123456789`) && utf8.Valid(value) {
			return value
		}
	}
}

func (c *lineChannel) refuseLine(id json.RawMessage, cause error) {
	// These values always have a JSON form.
	response, _ := json.Marshal(map[string]any{"jsonrpc": jrpc2.Version, "id": id, "error": encodeError(cause, nil)})
	_ = c.writeLine(response)
}

// Send writes a response or a notification of the library.
func (c *lineChannel) Send(message []byte) error {
	if bytes.HasPrefix(message, notificationPrefix) {
		return c.writeLine(message)
	}
	defer func() { <-c.pendingLines }()
	// The library has only got valid JSON, but calls a request of the wrong shape a parse error.
	// JSON-RPC 2.0, section 7, has it as an invalid request. No string can contain this text.
	return c.writeLine(bytes.ReplaceAll(message, []byte(`"error":{"code":-32700,`), []byte(`"error":{"code":-32600,`)))
}

func (c *lineChannel) writeLine(message []byte) error {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	if c.writeErr == nil {
		if _, err := c.output.Write(append(message, '\n')); err != nil {
			c.writeErr = fmt.Errorf("write a response: %w", err)
			c.stopServer()
		}
	}
	return c.writeErr
}

func (c *lineChannel) getWriteError() error {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	return c.writeErr
}

// Close leaves the streams to their owner.
func (c *lineChannel) Close() error { return nil }
