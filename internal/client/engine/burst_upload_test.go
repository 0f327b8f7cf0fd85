package engine

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay/relaytest"
)

func TestSecondMoveOfABurstWritesItsRecordsAndUploadsAtOnce(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 6, relaytest.Options{})
	mover := createTestDevice(t, relays, 0)
	mover.importDevice(createTestDevice(t, relays, 0))
	listRecordRelays := func() []string {
		a, err := mover.Records.ReadAccount()
		require.NoError(t, err)
		return a.State.ListRecordRelays()
	}
	// The first target stops being a record relay, but still gets the locator.
	first := listRecordRelays()[0]
	_, err := mover.Move(t.Context(), first, types.MoveOptions{})
	require.NoError(t, err)
	require.NotContains(t, listRecordRelays(), first)

	var writeCount, uploadCount, failureCount atomic.Int32
	hasBothUploads := make(chan struct{})
	options := mover.buildOptions()
	options.WrapHTTPTransport = func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == api.PathRecordExchange {
				body, _ := request.GetBody()
				if content, _ := io.ReadAll(body); strings.Contains(string(content), `"write"`) {
					writeCount.Add(1)
				}
			} else if request.URL.Path == api.PathUploads && request.Method == http.MethodPut {
				if uploadCount.Add(1) == 2 {
					close(hasBothUploads)
				}
				select {
				case <-hasBothUploads:
				case <-request.Context().Done():
					failureCount.Add(1)
				}
			}
			return next.RoundTrip(request)
		})
	}
	index := 1
	for relays.Domain(index) == first || slices.Contains(listRecordRelays(), relays.Domain(index)) {
		index++
	}
	result, err := mover.adoptClient(Open(mover.directory, options)).Move(t.Context(), relays.Domain(index), types.MoveOptions{})
	require.NoError(t, err)
	require.Equal(t, types.ChangeStateQueued, result.State, result.Problem)
	require.Equal(t, []int32{1, 2, 0}, []int32{writeCount.Load(), uploadCount.Load(), failureCount.Load()})
}
