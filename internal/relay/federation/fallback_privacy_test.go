package federation

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/peer"
)

func TestVostokRelayWithoutALinkGetsOneKeyPacketPerMessage(t *testing.T) {
	for name, test := range map[string]struct {
		linkErr       error
		mxdelivStatus int
		expectedPaths string
	}{
		"relay that does not trust the sender": {nil, 200, "update mxdeliv mxdeliv mxquery mxdeliv mxdeliv mxquery"},
		"proxy that terminates TLS":            {&peer.NoLinkError{ProbeStatus: 400, IsVostok: true}, 200, "update mxdeliv mxdeliv mxquery mxdeliv mxdeliv mxquery"},
		"web site":                             {&peer.NoLinkError{ProbeStatus: 404}, 404, "update mxdeliv"},
		"failing proxy":                        {&peer.NoLinkError{ProbeStatus: 502}, 502, "update"},
	} {
		t.Run(name, func(t *testing.T) {
			server := newScriptedServer()
			server.greetingSuffix = intake.GreetingMarker
			transport := startTransport(t, server)
			var paths, sent []string
			transport.options.Peers = callFunc(func(context.Context, peer.Kind, []byte) (peer.Response, error) {
				paths = append(paths, "update")
				return peer.Response{Status: peer.StatusUnsupported}, test.linkErr
			})
			transport.options.HTTP = roundTripFunc(func(request *http.Request) (*http.Response, error) {
				paths = append(paths, strings.TrimPrefix(request.URL.Path, "/"))
				if test.mxdelivStatus == http.StatusOK && request.URL.Path == PathMXDeliv {
					body, _ := io.ReadAll(request.Body)
					sent = append(sent, string(body))
				}
				return &http.Response{StatusCode: test.mxdelivStatus, Body: http.NoBody}, nil
			})
			for range 2 {
				batch := buildBatch(remoteDomain, buildSlices("text", "a@remote.test", "b@remote.test"))
				reply, err := transport.Deliver(t.Context(), batch)
				if codes := formatCodes(listResults(batch, reply)); err != nil || codes != "[[250 250]]" || reply.IsForeign {
					t.Fatalf("Deliver returned %s, %v, with IsForeign %t", codes, err, reply.IsForeign)
				}
			}
			if sent = append(sent, server.getReceived()...); strings.Join(paths, " ") != test.expectedPaths || len(sent) != 4 {
				t.Fatalf("the requests %q and SMTP carried %d messages, expected %q and 4", paths, len(sent), test.expectedPaths)
			}
			for index, message := range sent[:2] {
				if keyPackets, _, err := pgpmime.SplitPackets([]byte(message)); err != nil || len(keyPackets) != 1 {
					t.Errorf("message %d has %d key packets and the error %v, expected 1", index, len(keyPackets), err)
				}
				if _, unsigned, _ := strings.Cut(message, "\r\nFrom:"); unsigned == "" || !strings.HasSuffix(sent[index+2], unsigned) {
					t.Errorf("a retry differs beyond its signature: %q and %q", message, sent[index+2])
				}
			}
		})
	}
}
