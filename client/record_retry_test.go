package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/testutil"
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
		case strings.HasPrefix(request.URL.Path, api.PathUploads):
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

// Waiting for the timeout of each relay in turn made uploads miss the release.
func TestAccountRecordIsWrittenWhileTheFirstRelayHangs(t *testing.T) {
	f := startMoveFixture(t, 5)
	mover := f.createUser(0)
	f.linkSibling(mover)
	f.createContactOf(mover, 0)
	var hangingCount, timeoutCount atomic.Int32
	mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		// The new relay's own copy travels with the upload, unless it was drawn as a record relay.
		if request.URL.Path != api.PathRecordExchange || request.URL.Hostname() != f.Domain(1) || !isAccountRecordExchange(request, f.Domain(0)) {
			return next.RoundTrip(request)
		}
		hangingCount.Add(1)
		<-request.Context().Done()
		if errors.Is(request.Context().Err(), context.DeadlineExceeded) {
			timeoutCount.Add(1)
		}
		return nil, request.Context().Err()
	})
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	if hangingCount.Load() == 0 || timeoutCount.Load() != 0 {
		t.Errorf("%d of %d requests to the hanging relay ran until their timeout, expected 0 of at least 1", timeoutCount.Load(), hangingCount.Load())
	}
}

// isAccountRecordExchange reports whether request has an operation on each of
// ownDomains, which the exchanges of the locator record do not.
func isAccountRecordExchange(request *http.Request, ownDomains ...string) bool {
	body, err := request.GetBody()
	var exchange api.RecordExchange
	if err != nil || json.NewDecoder(body).Decode(&exchange) != nil {
		return false
	}
	for _, operation := range exchange.Operations {
		ownDomains = slices.DeleteFunc(ownDomains, func(domain string) bool { return domain == operation.Relay })
	}
	return len(ownDomains) == 0
}

// A record relay that hangs holds up every request that names it.
func TestUploadDoesNotWaitForAHangingCopy(t *testing.T) {
	testutil.SkipIfShort(t)
	f := startMoveFixture(t, 5)
	mover := f.createUser(0)
	sibling := f.linkSibling(mover)
	f.createContactOf(mover, 0)
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	uploaded := make(chan struct{})
	markUploaded := sync.OnceFunc(func() { close(uploaded) })
	var hangingCount, timeoutCount atomic.Int32
	sibling.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		if request.Method == http.MethodPut && request.URL.Path == api.PathUploads {
			markUploaded()
		}
		if request.URL.Path != api.PathRecordExchange || !isAccountRecordExchange(request, f.Domain(0)) {
			return next.RoundTrip(request)
		}
		hangingCount.Add(1)
		select {
		case <-uploaded:
			return next.RoundTrip(request)
		case <-request.Context().Done():
			if errors.Is(request.Context().Err(), context.DeadlineExceeded) {
				timeoutCount.Add(1)
			}
			return nil, request.Context().Err()
		}
	})
	f.requireQueued(sibling.AddAddress(t.Context(), f.Domain(1)))
	if hangingCount.Load() == 0 || timeoutCount.Load() != 0 {
		t.Errorf("%d of %d requests for the hanging copy ran until their timeout, expected 0 of at least 1", timeoutCount.Load(), hangingCount.Load())
	}
}
