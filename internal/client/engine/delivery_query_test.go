package engine

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/mail"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
)

// queryRecorder records the IDs that a device asks about.
type queryRecorder struct {
	next  http.RoundTripper
	mutex sync.Mutex
	ids   []api.DeliveryID
	// formerIDs has, in place of ids, those of the requests of formerLogin.
	formerLogin string
	formerIDs   []api.DeliveryID
}

func (r *queryRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == api.PathDeliveries {
		var decoded api.DeliveryRequest
		body, err := request.GetBody()
		if err == nil {
			err = json.NewDecoder(body).Decode(&decoded)
		}
		if err != nil {
			return nil, err
		}
		r.mutex.Lock()
		for _, query := range decoded.Queries {
			if login, _, _ := request.BasicAuth(); login == r.formerLogin {
				r.formerIDs = append(r.formerIDs, query.IDs...)
			} else {
				r.ids = append(r.ids, query.IDs...)
			}
		}
		r.mutex.Unlock()
	}
	return r.next.RoundTrip(request)
}

// takeIDs returns the IDs since the last call.
func (r *queryRecorder) takeIDs() []api.DeliveryID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ids := r.ids
	r.ids = nil
	return ids
}

func (d *testDevice) openWithQueryRecorder() (*testDevice, *queryRecorder) {
	other, recorder := &testDevice{t: d.t, relays: d.relays, directory: d.directory}, &queryRecorder{}
	options := other.buildOptions()
	options.WrapHTTPTransport = func(next http.RoundTripper) http.RoundTripper {
		recorder.next = next
		return recorder
	}
	return other.adoptClient(Open(d.directory, options)), recorder
}

// syncUntilDelivery syncs until every outgoing message is in the state expected, and returns the last.
func (d *testDevice) syncUntilDelivery(expected types.DeliveryState) (last types.Message) {
	d.t.Helper()
	d.relays.WaitUntil("the messages are "+string(expected), func() bool {
		d.relays.Clock().Jump(10 * time.Second) // It ends the delay that a relay has asked for.
		syncDevices(d)
		messages, err := d.ListMessages(types.MessageQuery{})
		require.NoError(d.t, err)
		last = messages[len(messages)-1]
		return !slices.ContainsFunc(messages, func(message types.Message) bool { return message.Outgoing && message.Delivery != expected })
	})
	return last
}

func TestValidReceiptsCauseNoQueryUntilTheRecheckClosesThem(t *testing.T) {
	const messageCount = 40
	relays, alice, bob := startChat(t, 2)
	alice, recorder := alice.openWithQueryRecorder()
	_, err := alice.SendDrafts(t.Context(), slices.Repeat([]types.Draft{{Contact: bob.Fingerprint(), Text: "1"}}, messageCount))
	require.NoError(t, err)
	alice.syncUntilDelivery(types.DeliveryDelivered)
	syncInTurn(bob)
	recorder.takeIDs()

	relays.Restart(1)
	relays.Clock().Jump(13 * 24 * time.Hour)
	alice.syncUntilDelivery(types.DeliveryDelivered)
	if ids := recorder.takeIDs(); len(ids) > 0 {
		t.Errorf("the device has asked about %d IDs before the recheck, expected none", len(ids))
	}
	relays.Clock().Jump(3 * 24 * time.Hour)
	relays.WaitUntil("the deliveries have closed", func() bool {
		alice.syncUntilDelivery(types.DeliveryDelivered)
		domains, err := profile.Read(alice.Profile, (*store.Tx).ListWatchedDomains)
		return err == nil && len(domains) == 0
	})
	if count := len(listEvents[types.MessageSubmitted](alice)); count != messageCount {
		t.Errorf("the device has made %d submissions, expected %d", count, messageCount)
	}
}

func TestMessageToADeadRelayWaitsWithItsReason(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	relays.Stop(1)
	if sent := alice.sendAndGetMessage(types.Draft{Contact: bob.Fingerprint(), Text: "1"}); sent.Delivery != types.DeliveryUnconfirmed {
		t.Errorf("Delivery is %q before any query, expected %q", sent.Delivery, types.DeliveryUnconfirmed)
	}
	if reason := alice.syncUntilDelivery(types.DeliveryWaiting).DeliveryReason; !strings.Contains(reason, "unreachable") {
		t.Errorf("DeliveryReason is %q, expected it to name the unreachable relay", reason)
	}
	relays.Restart(1)
	alice.syncUntilDelivery(types.DeliveryDelivered)
}

func TestMessageInTheQueueStaysUnconfirmedAfterABlock(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	relays.Stop(1)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	alice.syncUntilDelivery(types.DeliveryWaiting)
	require.NoError(t, alice.Block(bob.Fingerprint()))
	alice.syncUntilDelivery(types.DeliveryUnconfirmed)
}

func TestMessageThatIsTooLargeForOneRelayGoesThroughTheOther(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	phone := alice.linkSibling()
	relays.Reconfigure(2, func(config *relay.Config) { config.Limits.MessageBytes = 1 << 20 })
	_, err := alice.AddAddress(t.Context(), relays.Domain(2))
	require.NoError(t, err)
	file := &types.File{Name: "file", Data: make([]byte, 2<<20)}
	_, _ = rand.Read(file.Data)
	if sent := alice.sendAndGetMessage(types.Draft{Contact: bob.Fingerprint(), Text: "1", File: file}); sent.State != types.MessageStateSubmitted || sent.From.Domain() != relays.Domain(0) {
		t.Errorf("the message is %s from %s (%s), expected a submission through %s", sent.State, sent.From, sent.Failure, relays.Domain(0))
	}
	relays.WaitUntil("the recipient and the sibling have the message", func() bool {
		syncDevices(bob, phone)
		return len(bob.listInbox()) == 1 && len(listEvents[types.MessageSynced](phone)) == 1
	})
}

func TestMessageThatIsTooLargeForAllRelaysGoesThroughALaterOne(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	relays.Reconfigure(0, func(config *relay.Config) { config.Limits.MessageBytes = 1 << 20 })
	file := &types.File{Name: "file", Data: make([]byte, 2<<20)}
	_, _ = rand.Read(file.Data)
	if sent := alice.sendAndGetMessage(types.Draft{Contact: bob.Fingerprint(), Text: "1", File: file}); sent.State != types.MessageStateFailed || !strings.Contains(sent.Failure, "5.3.4") {
		t.Errorf("the message is %s (%s), expected a refusal for its size", sent.State, sent.Failure)
	}
	alice.moveTo(2)
	alice.syncUntilDelivery(types.DeliveryDelivered)
	bob.syncAndExpectInbox("1")
}

func TestNotificationFailsNoMessageThatIsStored(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	sent := alice.sendAndGetMessage(types.Draft{Contact: bob.Fingerprint(), Text: "1"})
	relays.WaitUntilSettled()
	report := dsn.Report{MessageID: sent.MessageID, Recipients: []dsn.Recipient{{Address: bob.getFirstLogin().Address, Action: dsn.Failed, Status: "5.0.0"}}}
	for range 2 { // The first precedes the receipt.
		require.NoError(t, alice.Store.Update(t.Context(), func(tx *store.Tx) error { return alice.Outgoing.ApplyReport(tx, report) }))
		alice.syncUntilDelivery(types.DeliveryDelivered)
	}
	if count := len(listEvents[types.MessageSubmitted](alice)); count != 1 {
		t.Errorf("the device has made %d submissions, expected 1", count)
	}
}

func TestResendToAHiddenAddressSharesNoIdentifierWithTheOriginal(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	alice, recorder := alice.openWithQueryRecorder()
	sent := alice.sendAndGetMessage(types.Draft{Contact: bob.Fingerprint(), Text: "1"})
	alice.syncUntilDelivery(types.DeliveryDelivered)
	earlierIDs := recorder.takeIDs()
	relays.Stop(1)
	_, err := bob.Move(t.Context(), relays.Domain(2), types.MoveOptions{Now: true, NoForward: true})
	require.NoError(t, err)
	alice.importDevice(bob)
	relays.Clock().Jump(time.Hour)
	alice.syncUntilDelivery(types.DeliveryDelivered)
	if slices.ContainsFunc(recorder.takeIDs(), func(id api.DeliveryID) bool { return slices.Contains(earlierIDs, id) }) {
		t.Error("the device has asked the new relay for the earlier ID")
	}
	bob.syncAndExpectInbox("1")
	downloads := listEvents[types.MessageDownloaded](bob)
	resent, err := mail.ReadMessage(bytes.NewReader(downloads[len(downloads)-1].Raw))
	require.NoError(t, err)
	alias := strings.Trim(resent.Header.Get("Message-ID"), "<>")
	if date, err := resent.Header.Date(); err != nil || date.Sub(sent.SentAt) < time.Hour || alias == sent.MessageID || len(alias) != len(sent.MessageID) {
		t.Errorf("the resend has the outer Message-ID %q and Date %v, error %v; expected others than %q and %v", alias, date, err, sent.MessageID, sent.SentAt)
	}

	// A notification names the alias.
	report := dsn.Report{MessageID: alias, Recipients: []dsn.Recipient{{Address: bob.getFirstLogin().Address, Action: dsn.Failed, Status: "5.0.0"}}}
	require.NoError(t, alice.Store.Update(t.Context(), func(tx *store.Tx) error {
		require.NoError(t, alice.Outgoing.ApplyReport(tx, report))
		changed, err := tx.ListChangedDeliveries(2)
		if len(changed) != 1 || changed[0].Message != sent.ID {
			t.Errorf("the notification has changed the deliveries %v, expected that of message %d", changed, sent.ID)
		}
		return err
	}))
}

func TestNewAddressIsNotUsedToAskAboutEarlierDeliveries(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, alice, _ := startChat(t, 3)
	carol := createTestDevice(t, relays, 0)
	alice.importDevice(carol)
	alice, recorder := alice.openWithQueryRecorder()
	alice.sendDraft(types.Draft{Contact: carol.Fingerprint(), Text: "1"})
	alice.syncUntilDelivery(types.DeliveryDelivered)
	earlierIDs := recorder.takeIDs()
	recorder.formerLogin = alice.getFirstLogin().Address.String()
	_, err := alice.Move(t.Context(), relays.Domain(2), types.MoveOptions{Now: true, NoForward: true})
	require.NoError(t, err)
	relays.WaitUntilSettled()
	// The first recheck is during the drain, and the second after it.
	for range 3 {
		relays.Clock().Jump(16 * 24 * time.Hour)
		alice.syncUntilDelivery(types.DeliveryDelivered)
	}
	if ids := recorder.takeIDs(); len(ids) == 0 || slices.ContainsFunc(ids, func(id api.DeliveryID) bool { return slices.Contains(earlierIDs, id) }) {
		t.Errorf("the recheck has asked for %v, expected other IDs than %v", ids, earlierIDs)
	}
	if slices.ContainsFunc(recorder.formerIDs, func(id api.DeliveryID) bool { return !slices.Contains(earlierIDs, id) }) {
		t.Errorf("the former address has asked for %v, expected only IDs of %v", recorder.formerIDs, earlierIDs)
	}
	syncDevices(carol) // A timer of a relay may not be due without a further jump, so it need not be settled.
	carol.waitForInbox("1")
}

func (d *testDevice) sendAndGetMessage(draft types.Draft) types.Message {
	d.t.Helper()
	message, err := d.SendDraft(d.t.Context(), draft)
	require.NoError(d.t, err)
	return message
}
