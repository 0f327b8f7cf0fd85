package federation

import (
	"context"
	"net/http"
	"testing"

	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
)

func TestProbeSucceedsOnlyIfAMailServerAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		httpStatus                     int
		hasSMTP                        bool
		greetingSuffix                 string
		expectsSuccess, expectsForeign bool
	}{
		"web site":                {httpStatus: http.StatusNotFound},
		"stock relay":             {httpStatus: http.StatusMethodNotAllowed, expectsSuccess: true, expectsForeign: true},
		"web site and SMTP":       {httpStatus: http.StatusNotFound, hasSMTP: true, expectsSuccess: true, expectsForeign: true},
		"web site before a relay": {httpStatus: http.StatusNotFound, hasSMTP: true, greetingSuffix: " " + intake.GreetingMarker, expectsSuccess: true},
	} {
		server := newScriptedServer()
		if server.greetingSuffix = test.greetingSuffix; !test.hasSMTP {
			server.extensions = nil // Without STARTTLS, the connection fails.
		}
		transport := startTransport(t, server)
		transport.options.Peers = callFunc(func(context.Context, peer.Kind, []byte) (peer.Response, error) {
			return peer.Response{}, &peer.NoLinkError{ProbeStatus: http.StatusNotFound}
		})
		transport.options.HTTP = roundTripFunc(func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: test.httpStatus, Body: http.NoBody}, nil
		})
		reply, err := transport.Deliver(t.Context(), queue.Batch{Domain: remoteDomain})
		if (err == nil) != test.expectsSuccess || err == nil && reply.IsForeign != test.expectsForeign {
			t.Errorf("%s: the probe returned IsForeign %t and the error %v, expected IsForeign %t and success %t", name, reply.IsForeign, err, test.expectsForeign, test.expectsSuccess)
		}
	}
}
