package engine

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay/relaytest"
)

// acknowledgeID stands for a delivery with a new ID that all of d's devices have fetched.
func (d *testDevice) acknowledgeID(number byte, siblings ...*testDevice) api.DeliveryID {
	d.t.Helper()
	login, id := d.getFirstLogin(), api.DeliveryID{number}
	_, err := d.relays.API().PutFetchedIDs(d.t.Context(), login, []api.FetchedWeek{{Age: 1, IDs: []api.DeliveryID{id}}})
	require.NoError(d.t, err)
	require.NoError(d.t, d.relays.SubmitMail(login, relaytest.NewMail(d.t, login.Address), login.Address))
	syncDevices(append(siblings, d)...)
	return id
}

// hasFetchedID asks the relay of d's newest address.
func (d *testDevice) hasFetchedID(id api.DeliveryID) bool {
	d.t.Helper()
	page, err := d.relays.API().GetFetchedIDs(d.t.Context(), d.getFirstLogin(), api.FetchedIndexWeeks, "")
	require.NoError(d.t, err)
	return slices.ContainsFunc(page.Weeks, func(week api.FetchedWeek) bool { return week.Age > 0 && slices.Contains(week.IDs, id) })
}

func (d *testDevice) expectFetchedID(id api.DeliveryID, isExpected bool) {
	d.t.Helper()
	if d.hasFetchedID(id) != isExpected {
		d.t.Fatalf("the index of %s has %s: %v, expected %v", d.getFirstLogin().Address, id, !isExpected, isExpected)
	}
}

// countIndexRequests reopens d, and returns a function that reads and resets the count.
func (d *testDevice) countIndexRequests() (takeCount func() int64) {
	var count atomic.Int64
	options := d.buildOptions()
	options.WrapHTTPTransport = func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == api.PathFetchedIDs {
				count.Add(1)
			}
			return next.RoundTrip(request)
		})
	}
	d.adoptClient(Open(d.directory, options))
	return func() int64 { return count.Swap(0) }
}

func TestMoveCarriesTheFetchedIndexInTwoRequests(t *testing.T) {
	_, _, bob := startChat(t, 3)
	takeCount := bob.countIndexRequests()
	first, second := bob.acknowledgeID(1), bob.acknowledgeID(2)
	fetchCount := takeCount()
	bob.moveTo(2)
	moveCount := takeCount()
	bob.expectFetchedID(first, true)
	bob.expectFetchedID(second, true)
	syncDevices(bob, bob)
	if laterCount := takeCount(); fetchCount != 0 || moveCount != 2 || laterCount != 0 {
		t.Errorf("%d requests before the move, %d in it and %d after it, expected 0, 2 and 0", fetchCount, moveCount, laterCount)
	}
	bob.moveTo(0)
	bob.expectFetchedID(first, true)
}

func TestDailyCopyOfTheIndexOutlivesItsRelay(t *testing.T) {
	relays, _, bob := startChat(t, 3)
	id := bob.acknowledgeID(1)
	relays.Clock().Jump(25 * time.Hour)
	syncDevices(bob)
	relays.Stop(1)
	bob.moveTo(2)
	bob.expectFetchedID(id, true)
}

func TestIndexOfAClosingRelayIsCopiedAfterEachAcknowledgement(t *testing.T) {
	relays, _, bob := startChat(t, 3)
	laptop := bob.linkSibling()
	syncDevices(bob, laptop)
	announceClosing(t, relays, 1, relays.Domain(2))
	first, second := bob.acknowledgeID(1, laptop), bob.acknowledgeID(2, laptop)
	relays.Stop(1)
	bob.moveTo(2)
	bob.expectFetchedID(first, true)
	bob.expectFetchedID(second, true)
}

func TestIndexIsUploadedAgainOnlyIfTheNewRelayHasLostIt(t *testing.T) {
	relays, _, bob := startChat(t, 3)
	takeCount := bob.countIndexRequests()
	id := bob.acknowledgeID(1)
	rollBack := snapshotRelayDisk(t, relays, 2)
	bob.moveTo(2)
	takeCount()
	for range 6 {
		relays.Restart(2)
		syncDevices(bob)
	}
	if count := takeCount(); count != 0 {
		t.Errorf("%d requests after restarts, expected 0", count)
	}
	relays.Stop(1)
	rollBack()
	_ = bob.Sync(t.Context()) // The first pass may find its account missing.
	bob.expectFetchedID(id, true)
}

func TestRunUploadsTheIndexAfterAnotherProcessHasMoved(t *testing.T) {
	relays, _, bob := startChat(t, 3)
	id := bob.acknowledgeID(1)
	rollBack := snapshotRelayDisk(t, relays, 2)
	bob.startRun()
	bob.openSameProfile().moveTo(2)
	rollBack()
	relays.WaitUntil("the index is uploaded again", func() bool { return bob.hasFetchedID(id) })
}

func TestNoEarlierIDFollowsAChangeThatHidesTheList(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]types.MoveOptions{"no forward": {NoForward: true}, "retired locator": {RetireLocator: true}} {
		t.Run(name, func(t *testing.T) {
			relays, _, bob := startChat(t, 4)
			earlier := bob.acknowledgeID(1)
			relays.Clock().Jump(25 * time.Hour)
			syncDevices(bob)
			_, err := bob.Move(t.Context(), relays.Domain(2), options)
			require.NoError(t, err)
			later := bob.acknowledgeID(2)
			bob.expectFetchedID(earlier, false)
			bob.moveTo(3)
			bob.expectFetchedID(earlier, false)
			bob.expectFetchedID(later, true)
		})
	}
}

func TestIndexOfSeveralPagesIsCarriedWhole(t *testing.T) {
	relays, _, bob := startChat(t, 3)
	const weekCount, idsPerWeek = 4, 10_000
	for age := range weekCount {
		week := api.FetchedWeek{Age: age * 8}
		for number := range idsPerWeek {
			week.IDs = append(week.IDs, api.DeliveryID{1, byte(number), byte(number >> 8), byte(age)})
		}
		_, err := relays.API().PutFetchedIDs(t.Context(), bob.getFirstLogin(), []api.FetchedWeek{week})
		require.NoError(t, err)
	}
	bob.moveTo(2)
	var ids []api.DeliveryID
	for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
		page, err := relays.API().GetFetchedIDs(t.Context(), bob.getFirstLogin(), api.FetchedIndexWeeks, cursor)
		require.NoError(t, err)
		for _, week := range page.Weeks {
			ids = append(ids, week.IDs...)
		}
		cursor = page.Cursor
	}
	if count, distinctCount := len(ids), len(api.SortDeliveryIDs(ids)); count != weekCount*idsPerWeek || distinctCount != count {
		t.Errorf("the new index has %d IDs, %d of them distinct, expected %d", count, distinctCount, weekCount*idsPerWeek)
	}
}
