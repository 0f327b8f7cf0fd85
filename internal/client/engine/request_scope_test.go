package engine

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/relay/relaytest"
)

// reconcileLikeRun fetches, and reconciles the announcement without force. It returns the relays that were
// asked for their uploads, and the domains whose state was requested, both sorted.
func (d *testDevice) reconcileLikeRun() (listed, surveyed []string) {
	var mutex sync.Mutex
	options := d.buildOptions()
	options.WrapHTTPTransport = func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			mutex.Lock()
			if request.URL.Path == api.PathUploads && request.Method == http.MethodGet {
				listed = append(listed, request.URL.Host)
			} else if request.URL.Path == api.PathDeliveries {
				var query api.DeliveryRequest
				body, _ := request.GetBody()
				require.NoError(d.t, json.NewDecoder(body).Decode(&query))
				surveyed = slices.AppendSeq(surveyed, maps.Keys(query.Domains))
			}
			mutex.Unlock()
			return next.RoundTrip(request)
		})
	}
	d.adoptClient(Open(d.directory, options))
	ctx, cancel := context.WithCancel(d.t.Context())
	defer cancel()
	_, err := d.refresh(ctx, refreshForChange)
	require.NoError(d.t, err)
	_, err = d.Moves.ReconcileAnnouncements(ctx, move.Request{HasFetched: true})
	require.NoError(d.t, err)
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Sorted(slices.Values(listed)), slices.Compact(slices.Sorted(slices.Values(surveyed)))
}

// startMoverWithTwoContacts returns a user of relay 0, who knows users of the relays 2 and 3, and the first of those.
func startMoverWithTwoContacts(t *testing.T) (mover, contact *testDevice) {
	relays := relaytest.Start(t, 5, relaytest.Options{})
	mover, contact = createTestDevice(t, relays, 0), createTestDevice(t, relays, 2)
	mover.importDevice(contact)
	mover.importDevice(createTestDevice(t, relays, 3))
	contact.importDevice(mover)
	return mover, contact
}

func TestMoveOfAReachedContactCostsOnlyQueriesAboutTheirRelays(t *testing.T) {
	t.Parallel()
	mover, contact := startMoverWithTwoContacts(t)
	mover.moveTo(1)
	mover.relays.WaitUntilSettled()
	syncDevices(mover)
	contact.moveTo(4)
	mover.relays.WaitUntilSettled()
	listed, surveyed := mover.reconcileLikeRun()
	require.Empty(t, listed)
	require.Equal(t, []string{mover.relays.Domain(2), mover.relays.Domain(4)}, surveyed)
}

func TestMoveOfAContactDuringTheHoldCostsTheFormerRelayNothing(t *testing.T) {
	t.Parallel()
	mover, contact := startMoverWithTwoContacts(t)
	_, err := mover.Move(t.Context(), mover.relays.Domain(1), types.MoveOptions{})
	require.NoError(t, err)
	contact.moveTo(4)
	mover.relays.WaitUntil("the update is forwarded", func() bool { return len(mover.relays.FetchMail(mover.getFirstLogin())) > 0 })
	listed, _ := mover.reconcileLikeRun()
	require.Equal(t, []string{mover.relays.Domain(1)}, listed)
}
