package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
)

// Without the write, a sibling would not know of the upload and send a second set.
func TestAccountRecordIsWrittenOnceTheRelayAnswersAgain(t *testing.T) {
	f := startMoveFixture(t, 5)
	mover := f.createUser(0)
	f.linkSibling(mover)
	f.createContactOf(mover, 0)
	var isUploaded, isWritten atomic.Bool
	mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		switch {
		case strings.HasPrefix(request.URL.Path, api.PathAnnouncements):
			isUploaded.Store(true)
		case request.URL.Path == api.PathRecordExchange && !isUploaded.Load():
			return nil, context.DeadlineExceeded
		case request.URL.Path == api.PathRecordExchange:
			isWritten.Store(true)
		}
		return next.RoundTrip(request)
	})
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	if !isWritten.Load() {
		t.Error("the move ended without writing the account record")
	}
}
