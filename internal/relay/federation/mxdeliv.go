package federation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
)

// The /mxdeliv protocol of chatmail relays: one message per POST.
const (
	PathMXDeliv   = "/mxdeliv"
	fieldMailFrom = "X-Mail-From"
	fieldMailTo   = "X-Mail-To"
	// maxMXDelivRecipients keeps a request below the 100 header fields that a
	// stock relay accepts, with room for those that its proxy adds.
	maxMXDelivRecipients = 85
)

// deliverByMXDeliv sends one request per message and maxMXDelivRecipients.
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
		var messageResults []envelope.Result
		for len(messageResults) < len(message.Recipients) && err == nil {
			part := message
			part.Recipients = message.Recipients[len(messageResults):]
			part.Recipients = part.Recipients[:min(len(part.Recipients), maxMXDelivRecipients)]
			var partResults []envelope.Result
			partResults, err = t.postMessage(ctx, host, part)
			messageResults = append(messageResults, partResults...)
		}
		if err != nil && len(messageResults) == 0 {
			return results, err
		}
		// After an error, only those who lack the message are deferred.
		deferred := repeatResult(message, 451, "4.4.2 a request failed before this recipient")
		if results = append(results, append(messageResults, deferred[len(messageResults):]...)); err != nil {
			return results, err
		}
	}
	return results, nil
}

func (t *Transport) postMessage(ctx context.Context, host string, message envelope.Envelope) ([]envelope.Result, error) {
	header := http.Header{fieldMailFrom: {message.From.String()}}
	for _, recipient := range message.Recipients {
		header.Add(fieldMailTo, recipient.String())
	}
	status, reply, err := t.postRequest(ctx, host, header, message.Data)
	if err != nil {
		return nil, err
	}
	code, reason := parseMXDelivReply(status, string(reply))
	if code == 0 {
		return nil, fmt.Errorf("POST %s: HTTP status %d", PathMXDeliv, status)
	}
	return repeatResult(message, code, reason), nil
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

func (t *Transport) postRequest(ctx context.Context, host string, header http.Header, body []byte) (status int, reply []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, computeTimeout(len(body)))
	defer cancel()
	getBody := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	request := &http.Request{
		Method: http.MethodPost, URL: &url.URL{Scheme: "https", Host: host, Path: PathMXDeliv}, Header: header,
		Body: io.NopCloser(bytes.NewReader(body)), GetBody: getBody, ContentLength: int64(len(body)),
	}
	response, err := t.options.HTTP.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, reply, err
}
