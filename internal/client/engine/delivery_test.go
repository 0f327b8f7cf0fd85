package engine

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/vcard"
)

// syncUntilInbox syncs all devices, and advances the clock by a minute per round,
// until d has the expected messages. It fails after the 30 minutes of the promise.
func (d *testDevice) syncUntilInbox(others []*testDevice, expected ...string) {
	d.t.Helper()
	deadline := d.relays.Clock().Now().Add(30 * time.Minute)
	d.relays.WaitUntil("the messages have arrived", func() bool {
		if d.relays.Clock().Now().Before(deadline) {
			d.relays.Clock().Jump(time.Minute)
		}
		syncDevices(append(others, d)...)
		return slices.Equal(d.listInbox(), expected)
	})
}

func TestUndeliveredMessageFollowsTheNewerList(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	bob.importDevice(alice)
	relays.Stop(1)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	bob.moveTo(2)
	bob.syncUntilInbox([]*testDevice{alice}, "1")
	submissions := listEvents[types.MessageSubmitted](alice)
	if len(submissions) != 2 || submissions[0].Message.MessageID != submissions[1].Message.MessageID {
		t.Errorf("submissions = %+v, expected two under one Message-ID", submissions)
	}

	// The first copy arrives after all.
	relays.Restart(1)
	relays.Clock().Jump(time.Hour)
	bob.syncAndExpectInbox("1")
}

// Bob does not know Alice, so only a lookup can tell her his new address.
func TestFailingDeliveryLeadsToLookup(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	relays.Stop(1)
	bob.moveTo(2)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	bob.syncUntilInbox([]*testDevice{alice}, "1")
}

func TestContactWhoReturnsAfterTwoYearsIsReached(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	bob.importDevice(alice)
	oldLogin := bob.getFirstLogin()
	bob.moveTo(2)
	relays.WaitUntilSettled()
	relays.Clock().Jump(2 * 365 * 24 * time.Hour)
	relays.WaitUntil("the old address is retired", func() bool {
		_, err := relays.API().GetDrain(t.Context(), oldLogin)
		return api.HasCode(err, api.CodeRetired)
	})
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	bob.syncUntilInbox([]*testDevice{alice}, "1")
}

func TestRefusedMessageIsReportedAsFailed(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	unknown, err := bob.Identity.Certify(cert.RelayList{Addresses: []profile.Address{profile.Address("unknown@" + relays.Domain(1))}, Version: 1 << 31}, cert.Notations{})
	require.NoError(t, err)
	_, err = alice.ImportContacts(bytes.NewReader(vcard.Format(vcard.Card{Certificate: unknown})))
	require.NoError(t, err)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	alice.syncAndExpectInbox()
	failures := listEvents[types.MessageFailed](alice)
	if len(failures) != 1 || !strings.Contains(failures[0].Message.Failure, "unknown@") {
		t.Errorf("failures = %+v", failures)
	}
}

func TestMessageInTheQueueOfALostRelayIsSentAgain(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	relays.Stop(1)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	relays.Stop(0)
	relays.Restart(1)
	alice.moveTo(2)
	bob.syncUntilInbox([]*testDevice{alice}, "1")
	syncDevices(alice)
	if count := len(listEvents[types.MessageSubmitted](alice)); count != 2 {
		t.Errorf("%d submissions, expected 2", count)
	}
}

// transportFunc adapts a function to http.RoundTripper.
type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestMailFromRelayThatDoesNotForwardIsCopiedForSiblings(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	phone := bob.linkSibling()
	options := bob.buildOptions()
	options.WrapHTTPTransport = func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path == api.PathDrain {
				return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Request: request}, nil
			}
			return next.RoundTrip(request)
		})
	}
	bob.adoptClient(Open(bob.directory, options))
	bob.moveTo(2)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	bob.syncAndExpectInbox("1")
	relays.Stop(1)
	phone.syncAndExpectInbox("1")
}

func TestClockThatIsAheadForgetsNoUndeliveredMessage(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	relays.Stop(1)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	ahead := &testDevice{t: t, relays: relays}
	ahead.adoptClient(Open(alice.directory, types.Options{Network: relays.Network(), Clock: clock.New(clock.Settings{Offset: 365 * 24 * time.Hour})}))
	syncDevices(ahead)
	bob.moveTo(2)
	bob.syncUntilInbox([]*testDevice{alice}, "1")
}
