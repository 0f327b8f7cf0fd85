package client_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
)

func TestStatusCountsAContactThatIsStoredDuringItsRequests(t *testing.T) {
	f := startMoveFixture(t, 3)
	mover, lateContact := f.createUser(0), f.createUser(2)
	f.createContactOf(mover, 2)
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	importContact := sync.OnceFunc(func() { mover.importContact(lateContact) })
	mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		if request.Method == http.MethodGet && strings.HasPrefix(request.URL.Path, api.PathUploads) {
			importContact()
		}
		return next.RoundTrip(request)
	})
	if status := mover.requireStatus(); status.State != client.ChangeStateSaved {
		t.Errorf("the state is %q with contacts %+v, expected saved", status.State, status.Contacts)
	}
}

// The inspection of the former relay outlasts the requests about the uploads.
func TestStatusCountsAContactThatIsStoredDuringItsInspection(t *testing.T) {
	const inspectionDelay = time.Second
	f := startMoveFixture(t, 3)
	mover, lateContact := f.createUser(0), f.createUser(2)
	f.createContactOf(mover, 2)
	f.requireQueued(mover.Move(t.Context(), f.Domain(1), client.MoveOptions{}))
	importContact := sync.OnceFunc(func() {
		time.Sleep(inspectionDelay)
		mover.importContact(lateContact)
	})
	mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
		response, err := next.RoundTrip(request)
		if request.Method == http.MethodPut && request.URL.Path == api.PathDrain {
			importContact()
		}
		return response, err
	})
	if status := mover.requireStatus(); status.State != client.ChangeStateSaved {
		t.Errorf("the state is %q with contacts %+v, expected saved", status.State, status.Contacts)
	}
}
