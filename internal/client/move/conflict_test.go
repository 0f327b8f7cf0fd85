package move_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
)

// conflictTransport calls beforeConflict for the first upload, and then refuses it as a holder does after a sibling's upload.
type conflictTransport struct {
	next           http.RoundTripper
	beforeConflict func()
}

func (c *conflictTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != api.PathUploads || request.Method != http.MethodPut || c.beforeConflict == nil {
		return c.next.RoundTrip(request)
	}
	c.beforeConflict()
	c.beforeConflict = nil
	response := httptest.NewRecorder()
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(api.CodeConflict.HTTPStatus())
	err := json.NewEncoder(response).Encode(api.Errorf(api.CodeConflict, "the counts differ"))
	return response.Result(), err
}

func TestAddressThatAContactLeavesBeforeAConflictIsNotUploaded(t *testing.T) {
	f := newConcurrentMove(t)
	f.importContact()
	_, err := f.contact.Move(t.Context(), f.Domain(3), types.MoveOptions{})
	f.requireSuccess(err)
	f.next = &conflictTransport{f.next, f.importContact}
	moved, err := f.mover.Move(t.Context(), f.Domain(1), types.MoveOptions{})
	f.requireSuccess(err)
	f.requireSuccess(f.mover.Sync(t.Context()))

	stored, err := f.mover.Records.ReadAccount()
	f.requireSuccess(err)
	login, _ := stored.State.FindCredentials(moved.Address)
	list, err := f.API().ListUploads(t.Context(), login, false)
	f.requireSuccess(err)
	if uploadCount := f.uploadCount.Load(); len(list.Uploads) != 1 || list.Uploads[0].RecipientCount != 1 || uploadCount != 2 {
		t.Errorf("the holder has %+v after %d uploads, expected one recipient after a refused upload and one more", list.Uploads, uploadCount)
	}
}
