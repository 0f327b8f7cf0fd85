package federation

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/peer"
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
func (t *Transport) deliverByMXDeliv(ctx context.Context, host string, isVostok bool, request *outgoing) error {
	ctx = peer.WithMemory(ctx, request.Memory)
	if len(request.Messages) == 0 {
		status, err := t.probeMXDeliv(ctx, host)
		switch {
		case err != nil:
			return err
		case status >= http.StatusInternalServerError:
			return fmt.Errorf("GET %s: HTTP status %d", PathMXDeliv, status)
		case status == http.StatusMethodNotAllowed || !request.isForeign:
			return nil
		}
		// Any web site answers with the other statuses, so they do not show that the domain takes mail.
		return t.smtp.deliver(ctx, request)
	}
	if !isVostok && slices.ContainsFunc(request.Messages, func(message queue.Message) bool { return message.IsSliced && message.RecipientCount > 1 }) {
		status, err := t.probeMXDeliv(ctx, host)
		if err != nil {
			return err
		}
		request.isUnidentified = status != http.StatusMethodNotAllowed
		defer func() { request.isUnidentified = false }() // After a fallback to SMTP, the greeting decides.
	}
	return t.messages.sendSigned(ctx, request, isVostok, func(message signedMessage) ([]envelope.Result, error) {
		return sendInParts(envelope.Envelope{Recipients: message.recipients}, maxMXDelivRecipients, func(part envelope.Envelope) ([]envelope.Result, error) {
			return t.postMessage(ctx, host, message, part.Recipients)
		})
	})
}

// probeMXDeliv returns the status of a GET. A stock relay answers 405, and a Vostok relay 404.
func (t *Transport) probeMXDeliv(ctx context.Context, host string) (status int, err error) {
	status, _, err = t.sendHTTPRequest(ctx, host, &http.Request{Method: http.MethodGet, Header: http.Header{}})
	return status, err
}

func (t *Transport) postMessage(ctx context.Context, host string, message signedMessage, recipients []address.Address) ([]envelope.Result, error) {
	header := http.Header{fieldMailFrom: {message.from.String()}}
	for _, recipient := range recipients {
		header.Add(fieldMailTo, recipient.String())
	}
	getBody := func() (io.ReadCloser, error) { return io.NopCloser(message.open()), nil }
	status, reply, err := t.sendHTTPRequest(ctx, host, &http.Request{
		Method: http.MethodPost, Header: header, Body: io.NopCloser(message.open()), GetBody: getBody, ContentLength: message.getSize(),
	})
	if err != nil {
		return nil, err
	}
	code, reason := parseMXDelivReply(status, string(reply))
	if code == 0 {
		return nil, fmt.Errorf("POST %s: HTTP status %d", PathMXDeliv, status)
	}
	return repeatResult(len(recipients), code, reason), nil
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

func (t *Transport) sendHTTPRequest(ctx context.Context, host string, request *http.Request) (status int, reply []byte, err error) {
	request.URL = &url.URL{Scheme: "https", Host: host, Path: PathMXDeliv}
	response, err := t.options.HTTP.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, reply, err
}
