package engine

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/mail"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/locate"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// disclosure is an identifier that the relays of sender and recipient have seen together with both addresses.
type disclosure struct {
	sender, recipient address.Address
	kind, value       string
	id                api.DeliveryID
}

// privacyAudit records the identifiers in the requests and the mail of its devices.
type privacyAudit struct {
	t       *testing.T
	relays  *relaytest.Network
	devices []*testDevice
	// hasMailCopies is true if the mover's devices copy mail from the former mailbox to the new one, which no other relay sees.
	hasMailCopies bool

	mutex       sync.Mutex
	disclosures []disclosure
}

func startPrivacyAudit(t *testing.T) *privacyAudit {
	t.Parallel()
	return &privacyAudit{t: t, relays: relaytest.Start(t, 5, relaytest.Options{})}
}

func (a *privacyAudit) record(each disclosure) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.disclosures = append(a.disclosures, each)
}

func (a *privacyAudit) recordIDs(sender, recipient address.Address, ids []api.DeliveryID) {
	for _, id := range ids {
		a.record(disclosure{sender, recipient, "delivery ID", id.String(), id})
	}
}

func (a *privacyAudit) recordRequest(request *http.Request) error {
	login, _, _ := request.BasicAuth()
	if request.URL.Path != api.PathDeliveries && request.URL.Path != api.PathRecordExchange {
		return nil
	}
	var decoded struct {
		api.DeliveryRequest
		api.RecordExchange
	}
	body, err := request.GetBody()
	if err == nil {
		err = json.NewDecoder(body).Decode(&decoded)
	}
	for domain := range decoded.Domains {
		a.record(disclosure{sender: address.Address(login), kind: "domain", value: domain})
	}
	for _, operation := range decoded.Operations {
		if operation.IsLookup {
			a.record(disclosure{sender: address.Address(login), kind: "lookup", value: operation.Relay})
		}
	}
	for _, query := range decoded.Queries {
		a.recordIDs(address.Address(login), query.Address, query.IDs)
	}
	return err
}

// recordMail takes the last lines of the armor as a sample of the ciphertext.
func (a *privacyAudit) recordMail(download types.MessageDownloaded) {
	parsed, err := mail.ReadMessage(bytes.NewReader(download.Raw))
	require.NoError(a.t, err)
	body, err := io.ReadAll(parsed.Body)
	require.NoError(a.t, err)
	sender := address.Address(strings.Trim(parsed.Header.Get("From"), "<>"))
	a.record(disclosure{sender: sender, recipient: download.Mailbox, kind: "Message-ID", value: parsed.Header.Get("Message-ID")})
	if armor, _, isEncrypted := strings.Cut(string(body), "-----END PGP"); isEncrypted {
		a.record(disclosure{sender: sender, recipient: download.Mailbox, kind: "ciphertext", value: armor[len(armor)-80:]})
	}
}

// recordIndex records the fetched index of d's newest address.
func (a *privacyAudit) recordIndex(d *testDevice) {
	page, err := a.relays.API().GetFetchedIDs(a.t.Context(), d.getFirstLogin(), api.FetchedIndexWeeks, "")
	require.NoError(a.t, err)
	for _, week := range page.Weeks {
		a.recordIDs("", d.getFirstLogin().Address, week.IDs)
	}
}

// addDevice reopens d with the recorder.
func (a *privacyAudit) addDevice(d *testDevice) *testDevice {
	options := d.buildOptions()
	options.WrapHTTPTransport = func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			if err := a.recordRequest(request); err != nil {
				return nil, err
			}
			return next.RoundTrip(request)
		})
	}
	a.devices = append(a.devices, d)
	return d.adoptClient(Open(d.directory, options))
}

func (a *privacyAudit) addUser(relayIndex int, contacts ...*testDevice) *testDevice {
	d := a.addDevice(createTestDevice(a.t, a.relays, relayIndex))
	for _, contact := range contacts {
		d.importDevice(contact)
		contact.importDevice(d)
	}
	return d
}

// syncAll lets each device act on what the others have done, before and after the delay for forwards.
func (a *privacyAudit) syncAll() {
	for _, step := range []time.Duration{10 * time.Second, 15 * time.Minute, 15 * time.Minute} {
		a.relays.Clock().Jump(step)
		syncInTurn(a.devices...)
	}
}

func (a *privacyAudit) listDisclosures() []disclosure {
	for _, d := range a.devices {
		a.recordIndex(d)
		for _, download := range listEvents[types.MessageDownloaded](d) {
			a.recordMail(download)
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.disclosures)
}

// expectUnlinkable requires that nothing which was seen with the address former appears with mover's new address
// where the relay of former can see it or ask for it. Mail from the new address to other relays is out of its reach.
func (a *privacyAudit) expectUnlinkable(former address.Address, mover *testDevice) {
	a.t.Helper()
	current, disclosures, known := mover.getFirstLogin().Address, a.listDisclosures(), make(map[string]disclosure)
	var knownIDs []api.DeliveryID
	for _, each := range disclosures {
		if each.sender == former || each.recipient == former {
			if known[each.value] = each; !each.id.IsZero() {
				knownIDs = append(knownIDs, each.id)
			}
		}
	}
	comparedCount := 0
	for _, each := range disclosures {
		isReceived := each.recipient == current && (!each.id.IsZero() || each.sender.Domain() == former.Domain() && !a.hasMailCopies)
		if !isReceived && (each.sender != current || each.recipient.Domain() != former.Domain()) {
			continue
		}
		comparedCount++
		if earlier, isKnown := known[each.value]; isKnown {
			a.t.Errorf("the %s %q from %s to %s was also used from %s to %s", each.kind, each.value, each.sender, each.recipient, earlier.sender, earlier.recipient)
		}
	}
	if comparedCount == 0 || len(knownIDs) == 0 {
		a.t.Fatalf("%d disclosures and %d earlier IDs are recorded, expected some of both", comparedCount, len(knownIDs))
	}
	a.expectAbsent(current, knownIDs)
}

// expectAbsent asks as a stranger.
func (a *privacyAudit) expectAbsent(mailbox address.Address, ids []api.DeliveryID) {
	a.t.Helper()
	stranger := a.relays.CreateAccount(slices.IndexFunc(a.relays.Network().Domains(), func(domain string) bool { return domain == mailbox.Domain() }))
	report, err := a.relays.API().QueryDeliveries(a.t.Context(), stranger, api.DeliveryRequest{Queries: []api.DeliveryQuery{{Address: mailbox, IDs: ids}}})
	require.NoError(a.t, err)
	for index, answer := range report.Answers[0] {
		if answer.Status != api.DeliveryAbsent {
			a.t.Errorf("%s answers %q for the earlier ID %s, expected %q", mailbox, answer.Status, ids[index], api.DeliveryAbsent)
		}
	}
}

// hideMove returns the address that d has left.
func (a *privacyAudit) hideMove(d *testDevice, relayIndex int, options types.MoveOptions) address.Address {
	former := d.getFirstLogin().Address
	a.recordIndex(d)
	options.Now = true
	_, err := d.Move(a.t.Context(), a.relays.Domain(relayIndex), options)
	require.NoError(a.t, err)
	return former
}

func (d *testDevice) expectInboxToContain(texts ...string) {
	d.t.Helper()
	for _, text := range texts {
		if inbox := d.listInbox(); !slices.Contains(inbox, text) {
			d.t.Errorf("the inbox is %q, expected it to contain %q", inbox, text)
		}
	}
}

func TestHiddenRelayCannotRecognizeTheNewAddress(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	t.Run("one device", func(t *testing.T) { testTwoHiddenMoves(t, false) })
	t.Run("two devices", func(t *testing.T) { testTwoHiddenMoves(t, true) })
}

func testTwoHiddenMoves(t *testing.T, hasSibling bool) {
	a := startPrivacyAudit(t)
	mover := a.addUser(0)
	// Each contact's relay is hidden from one of the moves.
	contacts := []*testDevice{a.addUser(0, mover), a.addUser(2, mover)}
	if a.hasMailCopies = hasSibling; hasSibling {
		a.addDevice(mover.linkSibling())
	}
	var formers []address.Address
	for _, relayIndex := range []int{2, 3} {
		exchangeTexts := func(text string) {
			for _, contact := range contacts {
				contact.sendDraft(types.Draft{Contact: mover.Fingerprint(), Text: text})
				mover.sendDraft(types.Draft{Contact: contact.Fingerprint(), Text: text})
			}
		}
		domain := a.relays.Domain(relayIndex)
		exchangeTexts("fetched before " + domain)
		a.syncAll()
		exchangeTexts("unconfirmed before " + domain)
		formers = append(formers, a.hideMove(mover, relayIndex, types.MoveOptions{NoForward: true}))
		for _, contact := range contacts {
			contact.sendDraft(types.Draft{Contact: mover.Fingerprint(), Text: "during the move to " + domain})
		}
		a.syncAll()
		exchangeTexts("on " + domain)
		a.syncAll()
		a.relays.Clock().Jump(16 * 24 * time.Hour) // The rechecks are due.
		a.syncAll()
		for _, former := range formers {
			a.expectUnlinkable(former, mover)
		}
		for _, d := range a.devices {
			d.expectInboxToContain("fetched before "+domain, "unconfirmed before "+domain, "on "+domain)
		}
	}
}

// The new relay would contact it, which shows where the user has gone.
func TestNewRelayIsNotAskedAboutAHiddenRelayWithoutContacts(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	t.Run("contact on another relay", func(t *testing.T) { testQueriedDomainsAfterAHiddenMove(t, false) })
	t.Run("contact has left the hidden relay", func(t *testing.T) { testQueriedDomainsAfterAHiddenMove(t, true) })
}

func testQueriedDomainsAfterAHiddenMove(t *testing.T, hasContactMoved bool) {
	a := startPrivacyAudit(t)
	mover, contactRelayIndex := a.addUser(0), 1
	if hasContactMoved {
		contactRelayIndex = 0
	}
	contact := a.addUser(contactRelayIndex, mover)
	phone := a.addDevice(mover.linkSibling())
	mover.sendDraft(types.Draft{Contact: contact.Fingerprint(), Text: "1"})
	if hasContactMoved {
		// No forward brings the message to the new address, so both devices keep the former one as its location.
		syncInTurn(phone)
		a.hideMove(contact, 1, types.MoveOptions{NoForward: true})
		mover.importDevice(contact)
		phone.importDevice(contact)
	}
	former := a.hideMove(mover, 2, types.MoveOptions{NoForward: true})
	a.syncAll()
	a.relays.Clock().Jump(16 * 24 * time.Hour) // The rechecks are due.
	a.syncAll()
	var domains []string
	for _, each := range a.listDisclosures() {
		if each.kind == "domain" && each.sender == mover.getFirstLogin().Address {
			domains = append(domains, each.value)
		}
	}
	if slices.Contains(domains, former.Domain()) || !slices.Contains(domains, a.relays.Domain(1)) {
		t.Errorf("the new relay was asked about %v, expected the contact's domain and not %s", domains, former.Domain())
	}
}

// lookUpAfterAHiddenMove returns the indexes of the relays at which the mover, who has left relay 0 for relay 1, looks up
// a contact on relay 1. The contact's record relays are 0, 2 and 3.
func lookUpAfterAHiddenMove(t *testing.T, stoppedIndexes ...int) (indexes []int) {
	t.Parallel()
	a := &privacyAudit{t: t, relays: relaytest.Start(t, 4, relaytest.Options{})}
	mover := a.addUser(0)
	syncInTurn(a.addUser(1, mover))
	a.hideMove(mover, 1, types.MoveOptions{NoForward: true})
	for _, index := range stoppedIndexes {
		a.relays.Stop(index)
	}
	require.NoError(t, mover.Store.Update(t.Context(), locate.RequestAllLookups))
	require.NoError(t, mover.Lookups.Reconcile(t.Context()))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := range 4 {
		if slices.Contains(a.disclosures, disclosure{sender: mover.getFirstLogin().Address, kind: "lookup", value: a.relays.Domain(index)}) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// The hidden relay has seen the key in the mover's earlier lookups, and would see which relay reads it now.
func TestLookupOmitsAHiddenRelayWhileAnotherAnswers(t *testing.T) {
	if indexes := lookUpAfterAHiddenMove(t); !slices.Equal(indexes, []int{2, 3}) {
		t.Errorf("the lookup has gone to the relays %v, expected 2 and 3", indexes)
	}
}

func TestKnownIssueLookupNeedsTheHiddenRelay(t *testing.T) {
	indexes := lookUpAfterAHiddenMove(t, 2, 3)
	knownissue.ExpectFailure(t, !slices.Contains(indexes, 0), "the lookup has gone to the relays %v, expected only 2 and 3", indexes)
}

func TestBlockedContactCannotRecognizeTheNewAddress(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, hasEarlierDrain := range map[string]bool{"one move": false, "an earlier address drains": true} {
		t.Run(name, func(t *testing.T) {
			a := startPrivacyAudit(t)
			mover := a.addUser(0)
			blocked := a.addUser(1, mover)
			member := a.addUser(2, mover, blocked)
			a.addDevice(mover.linkSibling())
			group := member.requireGroup(member.CreateGroup("Hiking", mover.Fingerprint(), blocked.Fingerprint()))
			writeAll := func(text string, authors ...*testDevice) {
				for _, d := range authors {
					d.sendDraft(types.Draft{Group: group.ID, Text: text})
				}
				blocked.sendDraft(types.Draft{Contact: mover.Fingerprint(), Text: text})
				a.syncAll()
			}
			writeAll("first", member)
			writeAll("before", member, mover, blocked)
			require.NoError(t, mover.Block(blocked.Fingerprint()))
			if hasEarlierDrain {
				mover.moveTo(4)
			}
			a.hideMove(mover, 3, types.MoveOptions{RetireLocator: true})
			a.syncAll()
			writeAll("after", member, mover, blocked)
			a.relays.Clock().Jump(16 * 24 * time.Hour) // The rechecks are due.
			a.syncAll()
			member.expectInboxToContain("after")
			mover.expectInboxToContain("after")

			current := mover.getFirstLogin().Address
			if addresses := blocked.listContactAddresses(mover); slices.Contains(addresses, current) {
				t.Errorf("the blocked contact has the addresses %v", addresses)
			}
			var knownIDs []api.DeliveryID
			disclosures := a.listDisclosures()
			for _, each := range disclosures {
				if own := blocked.getFirstLogin().Address; !each.id.IsZero() && (each.sender == own || each.recipient == own || each.recipient.Domain() == a.relays.Domain(0)) {
					knownIDs = append(knownIDs, each.id)
				}
			}
			a.expectAbsent(current, knownIDs)
			for _, download := range listEvents[types.MessageDownloaded](blocked) {
				if bytes.Contains(download.Raw, []byte(current)) {
					t.Errorf("the blocked contact has got mail that names %s:\n%s", current, download.Raw)
				}
				for _, each := range disclosures {
					if !each.id.IsZero() && bytes.Contains(bytes.ToLower(download.Raw), []byte(each.value)) {
						t.Errorf("a co-recipient has got the ID %s for %s:\n%s", each.value, each.recipient, download.Raw)
					}
				}
			}
		})
	}
}
