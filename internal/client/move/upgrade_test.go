package move_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/engine"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/relay/relaytest"
)

// upgradeFixture is a user with one contact, who has moved while isPrevious made every
// relay answer about uploads as the previous release does.
type upgradeFixture struct {
	*relaytest.Network
	t          *testing.T
	mover      *engine.Client
	contact    api.Credentials
	moved      types.ChangeResult
	isPrevious atomic.Bool
	next       http.RoundTripper
}

func (f *upgradeFixture) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != api.PathUploads || !f.isPrevious.Load() {
		return f.next.RoundTrip(request)
	}
	response := httptest.NewRecorder()
	http.Error(response, `{"code":"invalid_request","message":"the API has no such path"}`, http.StatusBadRequest)
	return response.Result(), nil
}

func (f *upgradeFixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func startUpgradeFixture(t *testing.T) *upgradeFixture {
	f := &upgradeFixture{Network: relaytest.Start(t, 3, relaytest.Options{}), t: t}
	var err error
	f.mover, err = engine.Create(t.Context(), t.TempDir(), f.Domain(0), types.Options{
		Network: f.Network.Network(),
		WrapHTTPTransport: func(next http.RoundTripper) http.RoundTripper {
			f.next = next
			return f
		},
	})
	f.requireSuccess(err)
	t.Cleanup(func() { f.requireSuccess(f.mover.Close()) })
	f.contact = f.CreateAccount(2)
	_, err = f.mover.ImportContacts(bytes.NewReader(vcard.Format(vcard.Card{Certificate: certtest.NewUser(t, f.contact.Address).Certificate})))
	f.requireSuccess(err)
	f.isPrevious.Store(true)
	f.moved, err = f.mover.Move(t.Context(), f.Domain(1), types.MoveOptions{})
	f.requireSuccess(err)
	return f
}

// syncAfter requires the state and the contact's number of updates once delay has passed.
func (f *upgradeFixture) syncAfter(delay time.Duration, state types.ChangeState, updateCount int) {
	f.t.Helper()
	f.Clock().Jump(delay)
	for range 2 {
		f.requireSuccess(f.mover.Sync(f.t.Context()))
		if updateCount > 0 {
			f.WaitUntilSettled()
		}
	}
	status, err := f.mover.GetStatus(f.t.Context())
	if actualCount := len(f.FetchMail(f.contact)); err != nil || status.State != state || actualCount != updateCount {
		f.t.Fatalf("status is %+v (%v) with %d updates, expected %s with %d", status, err, actualCount, state, updateCount)
	}
}

func TestDeviceSendsThroughARelayWithoutUploads(t *testing.T) {
	f := startUpgradeFixture(t)
	if f.moved.State != types.ChangeStateSaved || f.moved.Problem == "" {
		t.Errorf("the move returned %+v, expected a saved change that needs the device", f.moved)
	}
	f.syncAfter(5*time.Minute, types.ChangeStateSaved, 0)
	f.syncAfter(8*time.Minute, types.ChangeStateServed, 1)
	f.isPrevious.Store(false)
	f.syncAfter(time.Hour, types.ChangeStateServed, 1)
}
