package client_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/testutil"
)

func TestFaultyRelayNeitherHangsAPassNorSuppressesTheUpdate(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, reply := range map[string]struct {
		code int
		body string
	}{
		"lists no upload":   {http.StatusOK, `{"uploads":[]}`},
		"future version":    {http.StatusOK, `{"uploads":[{"version":4000000000,"recipient_count":1}]}`},
		"always not found":  {http.StatusNotFound, `{"code":"not_found","message":"no"}`},
		"always a conflict": {http.StatusConflict, `{"code":"conflict","message":"no"}`},
	} {
		t.Run(name, func(t *testing.T) {
			f := startMoveFixture(t, 2)
			mover := f.createUser(0)
			contact := f.createContactOf(mover, 0)
			mover.setIntercept(func(request *http.Request, next http.RoundTripper) (*http.Response, error) {
				if !strings.HasPrefix(request.URL.Path, api.PathUploads) {
					return next.RoundTrip(request)
				}
				return &http.Response{
					StatusCode: reply.code, Header: http.Header{"Content-Type": {"application/json"}}, Body: io.NopCloser(strings.NewReader(reply.body)),
				}, nil
			})
			moved, err := mover.Move(t.Context(), f.Domain(1), client.MoveOptions{})
			if err != nil || moved.State != client.ChangeStateSaved {
				t.Fatalf("move returned %+v and error %v, expected the state saved", moved, err)
			}
			mover.setIntercept(nil)
			mover.requireSync()
			f.releaseAll()
			contact.requireList(mover, moved, 1)
		})
	}
}
