package move_test

import (
	"bytes"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/engine"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/simtest"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// concurrentMove has a mover who knows a contact only at the address that they have just left.
// It is the mover's HTTP transport.
type concurrentMove struct {
	*upgradeFixture
	mover, contact *engine.Client
	next           http.RoundTripper
	uploadCount    atomic.Int32
	beforeUpload   func()
}

func newConcurrentMove(t *testing.T) *concurrentMove {
	f := &concurrentMove{upgradeFixture: &upgradeFixture{Network: relaytest.Start(t, 4, relaytest.Options{}), t: t}, beforeUpload: func() {}}
	createClient := func(wrapTransport func(http.RoundTripper) http.RoundTripper) *engine.Client {
		created, err := engine.Create(t.Context(), t.TempDir(), f.Domain(0), types.Options{Network: f.Network.Network(), WrapHTTPTransport: wrapTransport})
		f.requireSuccess(err)
		t.Cleanup(func() { f.requireSuccess(created.Close()) })
		return created
	}
	f.contact, f.mover = createClient(nil), createClient(func(next http.RoundTripper) http.RoundTripper {
		f.next = next
		return f
	})
	f.importContact()
	_, err := f.contact.Move(t.Context(), f.Domain(2), types.MoveOptions{})
	f.requireSuccess(err)
	return f
}

func (f *concurrentMove) importContact() {
	card, err := f.contact.ExportContact()
	f.requireSuccess(err)
	_, err = f.mover.ImportContacts(bytes.NewReader(card))
	f.requireSuccess(err)
}

func (f *concurrentMove) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == api.PathUploads && request.Method == http.MethodPut {
		f.uploadCount.Add(1)
		f.beforeUpload()
	}
	return f.next.RoundTrip(request)
}

func TestChangeIsNotQueuedIfAnAddressIsLearnedDuringItsUpload(t *testing.T) {
	f := newConcurrentMove(t)
	f.beforeUpload = f.importContact
	moved, err := f.mover.Move(t.Context(), f.Domain(1), types.MoveOptions{})
	if f.requireSuccess(err); moved.State != types.ChangeStateSaved {
		t.Errorf("the state is %q, expected saved", moved.State)
	}
}

func TestDeliveryDuringTheFetchOfANewAddressNeedsNoUpload(t *testing.T) {
	f := newConcurrentMove(t)
	_, err := f.mover.Move(t.Context(), f.Domain(1), types.MoveOptions{})
	f.requireSuccess(err)
	f.importContact()
	stale := &staleListingTransport{next: f.next}
	f.next = stale
	stale.isArmed.Store(true)
	f.uploadCount.Store(0)
	if _, err = f.mover.Moves.ReconcileAnnouncements(t.Context(), move.Request{}); !errors.Is(err, move.ErrNeedsFetch) {
		t.Fatalf("the error is %v, expected ErrNeedsFetch", err)
	}
	stale.isArmed.Store(false)
	f.Clock().Jump(13 * time.Minute)
	f.WaitUntilSettled()
	_, err = f.mover.Moves.ReconcileAnnouncements(t.Context(), move.Request{HasFetched: true})
	if f.requireSuccess(err); f.uploadCount.Load() != 0 {
		t.Errorf("the device made %d uploads, expected none", f.uploadCount.Load())
	}
}

func TestFailoverRepeatsNoUpdate(t *testing.T) {
	testutil.SkipIfShort(t)
	const siblings = network + "user alice old devices=2 offline\nuser dave new offline\n"
	for name, text := range map[string]string{
		"a sibling sends to the former address": siblings + "knows alice carol\n0s move alice new\n1m move carol second now\n" +
			"2m import alice carol stay=1m\n11m kill new for=170s\n11m10s online alice.1 for=30s\n1h sync carol",
		"two holders divide the recipients": siblings + "contacts alice bob dave\n0s move alice new\n9m20s kill new for=175s\n9m25s sync alice\n" +
			"12m12s kill old for=170s\n1h sync dave",
		"another holder finishes the set": offlineMover + "0s move alice new\n10m kill far for=230s\n10m5s send alice carol stay=0s\n" +
			"13m30s kill new for=170s\n14m sync alice\n1h sync carol",
		"a slow draining relay has delivered": siblings + "contacts alice dave\n0s move alice new\n11m kill new for=2m\n11m10s sync alice\n" +
			"12m59s no_outbound new for=2m\n19m latency old 1s for=2m\n20m online alice.1 for=1m\n1h sync dave",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, text, simtest.Options{}) })
	}
}

func TestMoveThatIsLearnedNearTheReleaseIsUploaded(t *testing.T) {
	requireUpdateAt(t, offlineMover+"user dave second offline\ncontacts alice dave\n0s move alice new\n1m move dave spare now\n10m sync alice\n11m destroy second", 30*time.Minute)
}

func TestReopenedAddressIsUploadedOnceInTheNextVersion(t *testing.T) {
	f := newConcurrentMove(t)
	getUpload := func(result types.ChangeResult, err error) api.UploadStatus {
		f.requireSuccess(err)
		stored, err := f.mover.Records.ReadAccount()
		f.requireSuccess(err)
		login, _ := stored.State.FindCredentials(result.Address)
		list, err := f.API().ListUploads(t.Context(), login, false)
		f.requireSuccess(err)
		return list.Uploads[0]
	}
	first := getUpload(f.mover.Move(t.Context(), f.Domain(1), types.MoveOptions{}))
	f.requireSuccess(f.mover.Records.UpdateAccount(t.Context(), func(_ *store.Tx, a *announce.Account, _ time.Time) error {
		a.State.PutRelease(account.Release{Version: first.Version, Reopenings: []account.Reopening{{Scope: first.Held[0], Incident: 1}}})
		return nil
	}))
	f.requireSuccess(f.mover.Sync(t.Context()))
	if second := getUpload(f.mover.AddAddress(t.Context(), f.Domain(3))); second.RecipientCount != 1 {
		t.Errorf("the next version has %d recipients, expected 1", second.RecipientCount)
	}
}

func TestClockThatIsAheadVoidsNoDeliveryAfterALoss(t *testing.T) {
	runStrictly(t, offlineMover+"0s backup far\n1m restore far\n5m move alice new\n21m wrong_clock alice 72h for=5m\n"+
		"22m kill new for=2m\n22m10s sync alice\n23m sync alice\n1h sync carol", simtest.Options{})
}

func TestStandbyKeepsAFormerAddressUntilItsSuccessorIsDelivered(t *testing.T) {
	requireUpdateAt(t, withStandby+"user dave second offline\ncontacts alice dave\n1m move dave spare now\n2m kill old for=3m\n"+
		"3m import alice dave stay=30s\n6m partition new from=spare\n7m send dave alice\n14m destroy new", 40*time.Minute)
}

// The relay second has lost dave's account, and defers the update until his next login.
func TestLostAccountGetsTheUpdateWithin30Minutes(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, lastSteps := range map[string][]string{"offline mover": nil, "online mover": {"online alice"}} {
		t.Run(name, func(t *testing.T) {
			simtest.RunText(t, offlineMover+"user dave far offline\ncontacts alice dave\n", simtest.Options{Script: func(w *simtest.World) {
				for _, step := range []string{"backup second", "move dave second now stay=0s", "rollback second", "move alice new now no_forward stay=0s",
					"sync alice", "jump 10d", "sync dave"} {
					runSteps(t, w, step)
					time.Sleep(6 * time.Minute)
				}
				runSteps(t, w, lastSteps...)
				time.Sleep(24 * time.Minute)
				runSteps(t, w, "sync dave")
				requireContactDomain(t, w, "dave", "new")
			}})
		})
	}
}
