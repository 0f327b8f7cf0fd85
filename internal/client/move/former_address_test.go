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
	"example.org/vostok/internal/simtest"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// staleListingTransport, once armed, lists no uploads, as a reply from before a sibling's upload
// does. The holder then releases before the device's next upload arrives.
type staleListingTransport struct {
	next    http.RoundTripper
	isArmed atomic.Bool
	release func()
}

func (s *staleListingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	switch {
	case request.URL.Path != api.PathUploads:
	case request.Method == http.MethodPut && s.isArmed.Swap(false):
		s.release()
	case s.isArmed.Load():
		response := httptest.NewRecorder()
		response.Header().Set("Content-Type", "application/json")
		_, err := response.WriteString(`{"uploads":[]}`)
		return response.Result(), err
	}
	return s.next.RoundTrip(request)
}

func TestNewAddressIsNotUploadedAfterTheFormerOneWasSentTo(t *testing.T) {
	f := &upgradeFixture{Network: relaytest.Start(t, 4, relaytest.Options{}), t: t}
	transport := &staleListingTransport{release: func() {
		f.Clock().Jump(13 * time.Minute)
		f.WaitUntilSettled()
	}}
	createClient := func(wrapTransport func(http.RoundTripper) http.RoundTripper) *engine.Client {
		created, err := engine.Create(t.Context(), t.TempDir(), f.Domain(0), types.Options{Network: f.Network.Network(), WrapHTTPTransport: wrapTransport})
		f.requireSuccess(err)
		t.Cleanup(func() { f.requireSuccess(created.Close()) })
		return created
	}
	contact, mover := createClient(nil), createClient(func(next http.RoundTripper) http.RoundTripper {
		transport.next = next
		return transport
	})
	importContact := func() {
		card, err := contact.ExportContact()
		f.requireSuccess(err)
		_, err = mover.ImportContacts(bytes.NewReader(card))
		f.requireSuccess(err)
	}
	importContact()
	moved, err := mover.Move(t.Context(), f.Domain(1), types.MoveOptions{})
	f.requireSuccess(err)
	_, err = contact.Move(t.Context(), f.Domain(2), types.MoveOptions{})
	f.requireSuccess(err)
	importContact()
	transport.isArmed.Store(true)
	f.requireSuccess(mover.Sync(t.Context()))

	stored, err := mover.Records.ReadAccount()
	f.requireSuccess(err)
	login, _ := stored.State.FindCredentials(moved.Address)
	list, err := f.API().ListUploads(t.Context(), login, false)
	if f.requireSuccess(err); transport.isArmed.Load() || list.Uploads[0].RecipientCount != 1 {
		t.Errorf("the holder has %+v, expected one recipient after a refused upload", list.Uploads[0])
	}
}

func TestUpdateGoesToTheAddressThatTheDeviceKnows(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, steps := range map[string]string{
		"learned during the hold":                "0s move alice new\n1m move carol second now\n4m sync alice\n5m destroy far\n1h sync bob",
		"learned while the former relay is down": "0s move alice new\n10m kill far for=1h\n16m move carol second now\n18m sync alice",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, offlineMover+steps, simtest.Options{}) })
	}
}

func TestHolderThatMissesANewAddressKeepsTheFormerOne(t *testing.T) {
	testutil.SkipIfShort(t)
	const missedByHolder = withStandby + "1m move carol second now\n3m kill new for=2m\n4m online alice for=30s\n1h sync bob\n"
	for name, fault := range map[string]string{"the other holder sends": "", "the other holder dies": "6m destroy old"} {
		t.Run(name, func(t *testing.T) { runStrictly(t, missedByHolder+fault, simtest.Options{}) })
	}
}

// The contact's former relay becomes silent at the release, and a further change comes before it counts as dead.
func TestFurtherChangeDelaysNoRedirect(t *testing.T) {
	testutil.SkipIfShort(t)
	const start = "user dave new\nknows alice dave\n0s move dave spare now\n1m move alice.0 second\n12m58s partition new for=29m\n"
	for name, schedule := range map[string]string{
		"one device":          network + "user alice old\n" + start + "21m add alice other",
		"change of a sibling": network + "user alice old devices=2\n" + start + "21m add alice.1 other",
		"holder is left":      network + "user alice old\n" + start + "21m move alice other",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, schedule, simtest.Options{}) })
	}
}

// A second release record would cost each record relay another write, and the holder a full round.
func TestMovedContactCostsNoSecondReleaseRecord(t *testing.T) {
	f := &upgradeFixture{Network: relaytest.Start(t, 4, relaytest.Options{}), t: t}
	createClient := func() *engine.Client {
		created, err := engine.Create(t.Context(), t.TempDir(), f.Domain(0), types.Options{Network: f.Network.Network()})
		f.requireSuccess(err)
		t.Cleanup(func() { f.requireSuccess(created.Close()) })
		return created
	}
	contact, mover := createClient(), createClient()
	importContact := func() {
		card, err := contact.ExportContact()
		f.requireSuccess(err)
		_, err = mover.ImportContacts(bytes.NewReader(card))
		f.requireSuccess(err)
	}
	importContact()
	_, err := contact.Move(t.Context(), f.Domain(2), types.MoveOptions{})
	f.requireSuccess(err)
	importContact()
	moved, err := mover.Move(t.Context(), f.Domain(1), types.MoveOptions{})
	f.requireSuccess(err)

	stored, err := mover.Records.ReadAccount()
	f.requireSuccess(err)
	login, _ := stored.State.FindCredentials(moved.Address)
	list, err := f.API().ListUploads(t.Context(), login, false)
	if f.requireSuccess(err); len(list.Uploads[0].Replaced) != 1 || list.Uploads[0].Revision != 1 {
		t.Errorf("the holder has %+v, expected one replaced address in revision 1", list.Uploads[0])
	}
}
