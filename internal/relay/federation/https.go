package federation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"example.org/vostok/internal/dsn"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
)

// The /mxdeliv protocol of chatmail relays: one message per POST.
const (
	PathMXDeliv   = "/mxdeliv"
	fieldMailFrom = "X-Mail-From"
	fieldMailTo   = "X-Mail-To"
)

// maxRepeatedMessages bounds the signatures that one reply can ask for. The other
// recipients stay deferred.
const maxRepeatedMessages = 16

// errNativeRefusal is wrapped by the error for a request that a Vostok relay
// cannot take now.
var errNativeRefusal = errors.New("relay refused the batch")

// foreignResponseError means that the server does not have the native protocol,
// or not for this sender or domain.
type foreignResponseError struct{ status int }

func (e *foreignResponseError) Error() string {
	return fmt.Sprintf("HTTP status %d from a server without native federation", e.status)
}

// deliverNatively sends the batch, and then as signed messages the slices for
// which the receiver asks for that.
func (t *Transport) deliverNatively(ctx context.Context, host string, request queue.Batch) ([][]envelope.Result, error) {
	results, err := t.postBatch(ctx, host, request, false)
	repeated := queue.Batch{Domain: request.Domain}
	var pendingResults []*envelope.Result
	for messageIndex := range results {
		var indexes []int
		message := request.Messages[messageIndex]
		for index := range results[messageIndex] {
			if result := &results[messageIndex][index]; result.Code == envelope.CodeSendWhole && message.IsSliced() {
				indexes, pendingResults = append(indexes, index), append(pendingResults, result)
			}
		}
		if len(indexes) > 0 && len(repeated.Messages) < maxRepeatedMessages {
			message.Envelope = message.SelectRecipients(indexes...)
			repeated.Messages = append(repeated.Messages, message)
		}
	}
	if len(repeated.Messages) > 0 {
		// After an error the recipients stay deferred.
		repeatedResults, _ := t.postBatch(ctx, host, repeated, true)
		for index, result := range slices.Concat(repeatedResults...) {
			*pendingResults[index] = result
		}
	}
	return results, err
}

// postBatch sends the whole batch in one request. With joinSlices, the slices of
// each update become one signed message.
func (t *Transport) postBatch(ctx context.Context, host string, request queue.Batch, joinSlices bool) ([][]envelope.Result, error) {
	release, err := t.messages.reserveMemory(ctx, request.Messages)
	if err != nil {
		return nil, err
	}
	defer release()
	body := batch{domain: request.Domain, hasBacklog: request.HasBacklog, isRetry: request.IsRetry, messages: make([]envelope.Envelope, len(request.Messages))}
	for index, message := range request.Messages {
		// A whole message is signed here too, so that it can be forwarded.
		if body.messages[index] = message.Envelope; message.IsSliced() && !joinSlices {
			body.messages[index].Data, err = message.LoadData(ctx)
		} else {
			body.messages[index], err = t.messages.buildSignedMessage(ctx, message)
		}
		if err != nil {
			return nil, err
		}
	}
	path := PathDeliveries + request.Messages[0].Class.String()
	header := http.Header{"Content-Type": {nativeMediaType}}
	if request.Messages[0].Class == envelope.Update && !request.ReadAt.IsZero() {
		body.readAt = uint64(request.ReadAt.UnixNano())
	}
	reply, err := t.postRequest(ctx, host, path, header, body.encode())
	switch {
	case err != nil:
		return nil, err
	case reply.mediaType != nativeMediaType:
		return nil, &foreignResponseError{reply.status}
	case reply.status == http.StatusRequestEntityTooLarge && len(body.messages) == 1:
		return [][]envelope.Result{repeatResult(body.messages[0], 552, reasonTooLarge)}, nil
	case reply.status != http.StatusOK:
		return nil, fmt.Errorf("%w: %d %s", errNativeRefusal, reply.status, dsn.SanitizeText(string(reply.body)))
	}
	return decodeResults(reply.body, body.messages)
}

// deliverByMXDeliv sends one request per message.
func (t *Transport) deliverByMXDeliv(ctx context.Context, host string, messages []queue.Message) (results [][]envelope.Result, err error) {
	release, err := t.messages.reserveMemory(ctx, messages)
	if err != nil {
		return nil, err
	}
	defer release()
	for _, queued := range messages {
		message, err := t.messages.buildSignedMessage(ctx, queued)
		if err != nil {
			return results, err
		}
		header := http.Header{fieldMailFrom: {message.From.String()}}
		for _, recipient := range message.Recipients {
			header.Add(fieldMailTo, recipient.String())
		}
		reply, err := t.postRequest(ctx, host, PathMXDeliv, header, message.Data)
		if err != nil {
			return results, err
		}
		code, reason := parseMXDelivReply(reply.status, string(reply.body))
		if code == 0 {
			return results, fmt.Errorf("POST %s: HTTP status %d", PathMXDeliv, reply.status)
		}
		results = append(results, repeatResult(message, code, reason))
	}
	return results, nil
}

// parseMXDelivReply returns code 0 for a reply that is not about the message.
func parseMXDelivReply(status int, body string) (code int, reason string) {
	if status == http.StatusOK {
		return 250, ""
	}
	codeText, reason, _ := strings.Cut(body, " ")
	code, err := strconv.Atoi(codeText)
	if err != nil || code < 400 || code > 599 || status != http.StatusBadRequest && status != http.StatusRequestEntityTooLarge {
		return 0, ""
	}
	return code, dsn.SanitizeText(reason)
}

func (t *Transport) postRequest(ctx context.Context, host, path string, header http.Header, body []byte) (httpReply, error) {
	ctx, cancel := context.WithTimeout(ctx, computeTimeout(len(body)))
	defer cancel()
	getBody := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	request := &http.Request{
		Method: http.MethodPost, URL: &url.URL{Scheme: "https", Host: host, Path: path}, Header: header,
		Body: io.NopCloser(bytes.NewReader(body)), GetBody: getBody, ContentLength: int64(len(body)),
	}
	response, err := t.options.Peers.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return httpReply{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return httpReply{response.StatusCode, response.Header.Get("Content-Type"), content}, err
}

type httpReply struct {
	status    int
	mediaType string
	body      []byte
}
