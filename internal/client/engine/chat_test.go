package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// testDevice is a Client on a relaytest network that records its events.
type testDevice struct {
	*Client
	t         *testing.T
	relays    *relaytest.Network
	directory string

	mutex  sync.Mutex
	events []types.Event
}

func (d *testDevice) buildOptions() types.Options {
	return types.Options{Network: d.relays.Network(), OnEvent: func(event types.Event) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.events = append(d.events, event)
	}}
}

func (d *testDevice) adoptClient(c *Client, err error) *testDevice {
	d.t.Helper()
	require.NoError(d.t, err)
	d.Client = c
	d.t.Cleanup(func() { require.NoError(d.t, c.Close()) })
	return d
}

func createTestDevice(t *testing.T, relays *relaytest.Network, relayIndex int) *testDevice {
	t.Helper()
	d := &testDevice{t: t, relays: relays, directory: t.TempDir()}
	return d.adoptClient(Create(t.Context(), d.directory, relays.Domain(relayIndex), d.buildOptions()))
}

// openSameProfile returns another handle on the profile, as a second process has.
func (d *testDevice) openSameProfile() *testDevice {
	d.t.Helper()
	other := &testDevice{t: d.t, relays: d.relays, directory: d.directory}
	return other.adoptClient(Open(d.directory, other.buildOptions()))
}

func (d *testDevice) importDevice(other *testDevice) {
	d.t.Helper()
	card, err := other.ExportContact()
	require.NoError(d.t, err)
	_, err = d.ImportContacts(bytes.NewReader(card))
	require.NoError(d.t, err)
}

// startRun calls Run until the test ends, and returns once it is online.
func (d *testDevice) startRun() {
	d.t.Helper()
	onlineCount := len(listEvents[types.MailboxOnline](d))
	done := make(chan error)
	ctx, cancel := context.WithCancel(context.Background())
	go func() { done <- d.Run(ctx) }()
	d.t.Cleanup(func() {
		cancel()
		require.NoError(d.t, <-done)
	})
	d.relays.WaitUntil("Run is online", func() bool { return len(listEvents[types.MailboxOnline](d)) > onlineCount })
}

func (d *testDevice) sendText(to *testDevice, text string, expected types.MessageState) {
	d.t.Helper()
	if message, err := d.Send(d.t.Context(), to.Fingerprint(), text); err != nil || message.State != expected {
		d.t.Fatalf("Send = %+v, %v; expected state %s", message, err, expected)
	}
}

// listInbox returns the sorted texts of the incoming messages.
func (d *testDevice) listInbox() []string {
	d.t.Helper()
	messages, err := d.ListMessages(types.MessageQuery{IncomingOnly: true})
	require.NoError(d.t, err)
	var texts []string
	for _, message := range messages {
		texts = append(texts, message.Text)
	}
	slices.Sort(texts)
	return texts
}

func (d *testDevice) syncAndExpectInbox(expected ...string) {
	d.t.Helper()
	d.relays.WaitUntilSettled()
	require.NoError(d.t, d.Sync(d.t.Context()))
	if actual := d.listInbox(); !slices.Equal(actual, expected) {
		d.t.Fatalf("inbox = %q, expected %q", actual, expected)
	}
}

func (d *testDevice) waitForInbox(expected ...string) {
	d.t.Helper()
	d.relays.WaitUntil(fmt.Sprintf("the inbox is %q", expected), func() bool { return slices.Equal(d.listInbox(), expected) })
}

func (d *testDevice) getFirstLogin() api.Credentials {
	d.t.Helper()
	mailboxes, err := profile.Read(d.Profile, (*store.Tx).ListMailboxes)
	require.NoError(d.t, err)
	return profile.GetCredentials(mailboxes[0])
}

func listEvents[Kind types.Event](d *testDevice) []Kind {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var matches []Kind
	for _, event := range d.events {
		if match, ok := event.(Kind); ok {
			matches = append(matches, match)
		}
	}
	return matches
}

// startChat returns users on the first two relays; the first knows the second.
func startChat(t *testing.T, relayCount int) (relays *relaytest.Network, alice, bob *testDevice) {
	t.Helper()
	t.Parallel()
	relays = relaytest.Start(t, relayCount, relaytest.Options{})
	alice, bob = createTestDevice(t, relays, 0), createTestDevice(t, relays, 1)
	alice.importDevice(bob)
	return relays, alice, bob
}

func TestChatAcrossRelays(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	const text = "Grüße\n.\n\n-- \n  trailing space \n"
	alice.sendText(bob, text, types.MessageStateSubmitted)
	bob.syncAndExpectInbox(text)
	bob.sendText(alice, "reply", types.MessageStateSubmitted)
	alice.syncAndExpectInbox("reply")
	if mails := relays.FetchMail(bob.getFirstLogin()); len(mails) != 0 {
		t.Errorf("the relay keeps %d acknowledged mails", len(mails))
	}
}

func TestCreateAndOpenReportTheirCause(t *testing.T) {
	relays, alice, _ := startChat(t, 2)
	if _, err := Create(t.Context(), alice.directory, relays.Domain(0), alice.buildOptions()); !errors.Is(err, profile.ErrProfileExists) {
		t.Errorf("Create on a profile returned %v", err)
	}
	relays.Stop(0)
	directory := t.TempDir()
	if _, err := Create(t.Context(), directory, relays.Domain(0), alice.buildOptions()); err == nil {
		t.Error("Create on a stopped relay succeeded")
	}
	if _, err := Open(directory, types.Options{}); !errors.Is(err, profile.ErrNoProfile) {
		t.Errorf("Open returned %v", err)
	}
}

func TestQueuedMessageSurvivesRelayOutage(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	relays.Restart(0)
	alice.sendText(bob, "2", types.MessageStateSubmitted)
	relays.Stop(0)
	alice.sendText(bob, "3", types.MessageStateQueued)
	if err := alice.Sync(t.Context()); err == nil {
		t.Error("Sync succeeded without a relay")
	}
	relays.Restart(0)
	require.NoError(t, alice.openSameProfile().Sync(t.Context()))
	bob.syncAndExpectInbox("1", "2", "3")
}

func TestRunTakesUpWorkOfAnotherProcess(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	alice.startRun()
	bob.startRun()
	if err := alice.openSameProfile().Run(t.Context()); !errors.Is(err, ErrAlreadyRunning) {
		t.Errorf("second Run returned %v", err)
	}
	_, err := alice.openSameProfile().QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "1"})
	require.NoError(t, err)
	bob.waitForInbox("1")

	moved, err := bob.openSameProfile().Move(t.Context(), relays.Domain(2), types.MoveOptions{Now: true})
	require.NoError(t, err)
	relays.WaitUntil("alice has the new address", func() bool {
		contact, err := alice.GetContact(bob.Fingerprint())
		return err == nil && contact.Version == moved.Version
	})
	relays.Stop(1)
	alice.sendText(bob, "2", types.MessageStateSubmitted)
	bob.waitForInbox("1", "2")
}

func TestRunReconnectsAndCoalescesAcknowledgements(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, alice, bob := startChat(t, 2)
	bob.startRun()
	relays.Restart(1)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	alice.sendText(bob, "2", types.MessageStateSubmitted)
	bob.waitForInbox("1", "2")
	if mails := relays.FetchMail(bob.getFirstLogin()); len(mails) != 2 {
		t.Errorf("the relay has %d mails before the acknowledgement interval has passed", len(mails))
	}
	relays.Clock().Jump(acknowledgementInterval + time.Second)
	relays.WaitUntil("the mail is acknowledged", func() bool { return len(relays.FetchMail(bob.getFirstLogin())) == 0 })
}

func TestConcurrentProcessesSubmitAndStoreEachMessageOnce(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	alice.startRun()
	bob.startRun()
	var expected []string
	var commands sync.WaitGroup
	for index := range 8 {
		text := fmt.Sprint(index)
		expected = append(expected, text)
		sender, receiver := alice.openSameProfile(), bob.openSameProfile()
		commands.Go(func() {
			_, err := sender.Send(t.Context(), bob.Fingerprint(), text)
			if err := errors.Join(err, receiver.Sync(t.Context())); err != nil {
				t.Error(err)
			}
		})
	}
	commands.Wait()
	bob.waitForInbox(expected...)
	bob.syncAndExpectInbox(expected...)
	progress, err := profile.Read(bob.Profile, func(tx *store.Tx) (store.MailboxProgress, error) {
		mailboxes, listErr := tx.ListMailboxes()
		if listErr != nil {
			return store.MailboxProgress{}, listErr
		}
		progress, _, err := tx.GetMailboxProgress(mailboxes[0].Address)
		return progress, err
	})
	if err != nil || int(progress.Stored.UID) != len(expected) {
		t.Errorf("the mailbox received %d mails, expected %d (error: %v)", progress.Stored.UID, len(expected), err)
	}
}

func TestMailToDrainingAddressIsStoredOnce(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	alice.sendText(bob, "backlog", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	_, err := bob.Move(t.Context(), relays.Domain(2), types.MoveOptions{})
	require.NoError(t, err)
	alice.sendText(bob, "late", types.MessageStateSubmitted) // The update is still held.
	relays.Clock().Jump(13 * time.Minute)
	relays.WaitUntilSettled()
	bob.syncAndExpectInbox("backlog", "late")
	if fetchedCount, storedCount := len(listEvents[types.MessageFetched](bob)), len(listEvents[types.MessageStored](bob)); fetchedCount < 4 || storedCount != 2 {
		t.Errorf("fetched %d mails and stored %d messages, expected both copies of each and 2", fetchedCount, storedCount)
	}
	relays.Stop(1)
	require.NoError(t, bob.Sync(t.Context()))
}

func TestMailboxThatLostItsHistoryIsReadFromTheStart(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]func(*store.Cursor){
		"other UIDVALIDITY":           func(cursor *store.Cursor) { cursor.UIDValidity++ },
		"old disk, UID not yet given": func(cursor *store.Cursor) { cursor.UID++ },
		"old disk, UID given again":   func(*store.Cursor) {},
	} {
		t.Run(name, func(t *testing.T) {
			relays, alice, bob := startChat(t, 2)
			alice.sendText(bob, "1", types.MessageStateSubmitted)
			relays.WaitUntilSettled()
			login := bob.getFirstLogin()
			cursor := store.Cursor(relays.GetLastCursor(login))
			corrupt(&cursor)
			require.NoError(t, bob.Store.Update(t.Context(), func(tx *store.Tx) error { return tx.SetStoredCursor(login.Address, cursor, "other") }))
			bob.syncAndExpectInbox("1")
		})
	}
}

func TestMailThatASiblingStillLacksIsNotFetchedAgain(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	bob.importDevice(alice)
	alice.linkSibling()
	bob.sendText(alice, "1", types.MessageStateSubmitted)
	alice.syncAndExpectInbox("1")
	syncDevices(alice)
	bob.moveTo(2)
	relays.WaitUntilSettled()
	syncDevices(alice, alice)
	if count := len(listEvents[types.MessageFetched](alice)); count != 2 {
		t.Errorf("%d mails were fetched, expected the message and the update", count)
	}
}

// The mail lies on a real relay, and the device is used through its exported
// methods alone.
func TestNoReplayTieFutureDateGossipOrCardRegressesAList(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	d, login := createTestDevice(t, relays, 0), api.Credentials{Address: "gossiper@relay.test"}
	card, err := d.ExportContact()
	require.NoError(t, err)
	cards, _, err := vcard.Parse(bytes.NewReader(card))
	require.NoError(t, err)
	gossiper, peerCount := certtest.NewUser(t, login.Address), 0

	rapid.Check(t, func(rt *rapid.T) {
		peerCount++
		peer := certtest.NewUser(rt, profile.Address(fmt.Sprintf("peer%d@relay.test", peerCount)))
		peer.Address = login.Address
		builder := &offlineDevice{Client: d.Client, t: rt, user: certtest.User{Certificate: cards[0].Certificate, Address: cards[0].Address}}
		builder.importCards(vcard.Card{Certificate: peer.Certificate})
		expected := peer.Certificate.RelayList()
		var history [][]byte
		for step := range rapid.IntRange(1, 4).Draw(rt, "step_count") {
			version := rapid.SampledFrom([]uint32{1, certtest.InitialVersion, certtest.InitialVersion + 1, math.MaxUint32}).Draw(rt, "version")
			certificate := peer.Certify(rt, version, profile.Address(fmt.Sprintf("step%d@relay.test", step)))
			switch rapid.SampledFrom([]types.CertificateSource{types.SourceUpdate, types.SourceChat, types.SourceGossip, types.SourceVCard}).Draw(rt, "source") {
			case types.SourceUpdate:
				history = append(history, builder.buildUpdate(certificate))
			case types.SourceChat:
				history = append(history, builder.buildChat(peer, certificate, pgpmime.Message{Text: "chat"}))
			case types.SourceGossip:
				gossip := []pgpmime.Gossip{{Address: peer.Address, Certificate: certificate}}
				history = append(history, builder.buildChat(gossiper, gossiper.Certificate, pgpmime.Message{Text: "gossip", Gossip: gossip}))
			default:
				builder.importCards(vcard.Card{Certificate: certificate})
			}
			if version > expected.Version {
				expected = certificate.RelayList()
			}
			// All mail so far arrives again, newest first. The extra header makes
			// the relay store it anew.
			session, err := fetch.Dial(t.Context(), relays.Network(), cards[0].Address, d.getFirstLogin().Password)
			require.NoError(rt, err)
			for _, raw := range slices.Backward(history) {
				require.NoError(rt, session.Append(t.Context(), append(fmt.Appendf(nil, "X-Replay: %d\r\n", step), raw...)))
			}
			session.Close()
			require.NoError(rt, d.Sync(t.Context()))
			if contact := builder.mustGetContact(peer); contact.Version != expected.Version || !slices.Equal(contact.Addresses, expected.Addresses) {
				rt.Fatalf("contact = %+v, expected %+v", contact, expected)
			}
		}
	})
}

func TestMailIsReportedBeforeItIsStored(t *testing.T) {
	relays, _, bob := startChat(t, 2)
	relays.WaitUntilSettled()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	batch := []fetch.Message{{UID: 1000, Raw: []byte("Subject: test\r\n\r\n")}}
	if err := bob.receiveBatch(ctx, "bob@relay.test", 1, batch); err == nil {
		t.Fatal("receiveBatch committed with a cancelled context")
	}
	if events := listEvents[types.MessageDownloaded](bob); len(events) == 0 || events[len(events)-1].UID != 1000 {
		t.Errorf("download events are %v, expected the last to have the UID 1000", events)
	}
}
