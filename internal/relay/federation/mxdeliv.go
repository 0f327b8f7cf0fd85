package federation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/peer"
)

// The /mxdeliv protocol of chatmail relays: one message per POST.
const (
	PathMXDeliv   = "/mxdeliv"
	fieldMailFrom = "X-Mail-From"
	fieldMailTo   = "X-Mail-To"
	// fieldJoined marks an update with several key packets. Stock relays ignore it. A Vostok
	// relay, which the sender may not recognize behind a proxy, answers statusSendSeparately.
	fieldJoined          = "X-Mail-Joined"
	statusSendSeparately = http.StatusConflict
	textSendSeparately   = "send one key packet per message"
	// maxMXDelivRecipients keeps a request below the 100 header fields that a
	// stock relay accepts, with room for those that its proxy adds.
	maxMXDelivRecipients = 85
)

var (
	errSendSeparately = errors.New("the server is a Vostok relay, which takes one key packet per message")
	errNoMXDeliv      = errors.New("the server does not take mail there")
)

// deliverByMXDeliv sends one request per message and maxMXDelivRecipients, and records in current what
// the answers show about the server.
func (t *Transport) deliverByMXDeliv(ctx context.Context, current *route, request *outgoing) (err error) {
	ctx = peer.WithMemory(ctx, request.Memory)
	send := func(message signedMessage) ([]envelope.Result, error) {
		all := envelope.Envelope{Recipients: message.recipients}
		if current.isVostok {
			all.DeliveryIDs = message.deliveryIDs
		}
		return sendInParts(all, maxMXDelivRecipients, func(part envelope.Envelope) ([]envelope.Result, error) {
			return t.postMessage(ctx, current.host, message, part.Recipients, part.DeliveryIDs)
		})
	}
	if len(request.Messages) == 0 {
		err = t.probeMXDeliv(ctx, *current)
	} else if err = t.messages.sendSigned(ctx, request, current.isVostok, send); errors.Is(err, errSendSeparately) {
		current.isVostok = true
		err = t.messages.sendSigned(ctx, request, true, send)
	}
	current.lacksMXDeliv = errors.Is(err, errNoMXDeliv) || err != nil && current.lacksMXDeliv
	if request.isForeign = current.isForeign && !current.isVostok; err == nil && current.isVostok {
		request.lineage = t.fetchLineage(ctx, current.host, request.Domain)
	}
	return err
}

// probeMXDeliv checks that the server answers. Stock relays answer a GET like any web site, on
// purpose, so the next message shows whether it takes mail. After one that it did not take, a POST
// without recipients does, which a mail server refuses with status 400.
func (t *Transport) probeMXDeliv(ctx context.Context, current route) error {
	if current.lacksMXDeliv {
		_, err := t.postMessage(ctx, current.host, signedMessage{}, nil, nil)
		return err
	}
	status, _, err := t.sendHTTPRequest(ctx, current.host, PathMXDeliv, &http.Request{Method: http.MethodGet, Header: http.Header{}})
	if err == nil && status >= http.StatusInternalServerError {
		err = fmt.Errorf("GET %s: HTTP status %d", PathMXDeliv, status)
	}
	return err
}

func (t *Transport) postMessage(ctx context.Context, host string, message signedMessage, recipients []address.Address, ids []api.DeliveryID) ([]envelope.Result, error) {
	header := http.Header{fieldMailFrom: {message.from.String()}}
	if message.isJoined {
		header.Set(fieldJoined, "1")
	}
	if len(ids) > 0 {
		header.Set(fieldDeliveryIDs, formatDeliveryIDs(ids))
	}
	for _, recipient := range recipients {
		header.Add(fieldMailTo, recipient.String())
	}
	getBody := func() (io.ReadCloser, error) { return io.NopCloser(message.open()), nil }
	request := &http.Request{Method: http.MethodPost, Header: header, ContentLength: message.getSize()}
	if request.ContentLength > 0 { // With a body, a length of 0 would mean an unknown one.
		request.Body, request.GetBody = io.NopCloser(message.open()), getBody
	}
	status, reply, err := t.sendHTTPRequest(ctx, host, PathMXDeliv, request)
	if err != nil {
		return nil, err
	}
	code, reason := parseMXDelivReply(status, string(reply))
	switch {
	case status == statusSendSeparately && strings.HasPrefix(string(reply), textSendSeparately):
		return nil, errSendSeparately
	case len(recipients) == 0 && status == http.StatusBadRequest:
		return nil, nil // madmail gives a probe no SMTP reply.
	case code == 0 && status < http.StatusInternalServerError:
		return nil, fmt.Errorf("POST %s: HTTP status %d: %w", PathMXDeliv, status, errNoMXDeliv)
	case code == 0:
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

func (t *Transport) sendHTTPRequest(ctx context.Context, host, path string, request *http.Request) (status int, reply []byte, err error) {
	request.URL = &url.URL{Scheme: "https", Host: host, Path: path}
	response, err := t.options.HTTP.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, reply, err
}
