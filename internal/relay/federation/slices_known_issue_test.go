package federation

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/envelope"
)

// The outbox counts a deferral as the destination's answer, and an update as served once every recipient has one.
func TestKnownIssueSecondInterruptionDefersUntriedRecipients(t *testing.T) {
	builder, request := startTransport(t, newScriptedServer()).messages, buildSlicedRequest(1)
	for range 2 {
		var requestCount atomic.Int32
		_ = builder.sendSigned(t.Context(), request, true, func(signedMessage) ([]envelope.Result, error) {
			if requestCount.Add(1) > 1 {
				return nil, errors.New("connection reset")
			}
			return repeatResult(1, 250, ""), nil
		})
	}
	deferrals := slices.DeleteFunc(slices.Concat(request.results...), func(result envelope.Result) bool { return result.Code != 451 })
	knownissue.ExpectFailure(t, len(deferrals) == 0, "%d recipients have a deferral that the destination did not send, expected 0", len(deferrals))
}
