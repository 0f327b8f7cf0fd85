package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

func (d *testDevice) getCertificate() *cert.Certificate {
	d.t.Helper()
	own, err := profile.Read(d.Profile, profile.GetOwnCertificate)
	require.NoError(d.t, err)
	return own
}

// exchangeMail lets the devices sync in turn, often enough for an invitation.
func exchangeMail(devices ...*testDevice) {
	for range 3 {
		for _, d := range devices {
			d.t.Helper()
			d.relays.WaitUntilSettled()
			syncDevices(d)
		}
	}
}

func TestMessageWaitsForAMembersKey(t *testing.T) {
	relays, carol, bob := startChat(t, 2)
	login := relays.CreateAccount(0)
	alice := certtest.NewUser(t, login.Address)
	sendToBob := func(message pgpmime.Message) {
		message.From, message.MessageID, message.Date = alice.Address, pgpmime.NewMessageID(), time.Now()
		raw, err := pgpmime.Encrypt(alice.Identity, alice.Certificate, []*cert.Certificate{bob.getCertificate()}, message)
		require.NoError(t, err)
		require.NoError(t, relays.SubmitMail(login, raw, bob.getFirstLogin().Address))
	}
	sendToBob(pgpmime.Message{Text: "welcome", To: []profile.Address{bob.getFirstLogin().Address, carol.getFirstLogin().Address}, Headers: map[string]string{
		"chat-group-id": "abcdefghijk", "chat-group-member-fpr": fmt.Sprint(bob.Fingerprint(), " ", carol.Fingerprint()),
	}})
	bob.syncAndExpectInbox("welcome")
	_, err := bob.SendDraft(t.Context(), types.Draft{Group: "abcdefghijk", Text: "reply"})
	require.NoError(t, err)
	carol.syncAndExpectInbox()
	if received, err := pgpmime.Decrypt(alice.Identity, relays.FetchMail(login)[0], nil); err != nil || received.Headers["vostok-lacks-keys"] == "" {
		t.Fatalf("the reply does not ask for the key: %+v, %v", received, err)
	}
	// The key arrives outside the group.
	sendToBob(pgpmime.Message{Text: "key", Gossip: []pgpmime.Gossip{{Address: carol.getFirstLogin().Address, Certificate: carol.getCertificate()}}})
	bob.syncAndExpectInbox("key", "welcome")
	carol.syncAndExpectInbox("reply")
}

func TestQueuedMessageSkipsWhomItMayNoLongerReach(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	queue := func(text string) types.Message {
		message, err := alice.QueueDraft(t.Context(), types.Draft{Group: group.ID, Text: text})
		require.NoError(t, err)
		return message
	}
	_, err := alice.DeleteMessage(t.Context(), queue("deleted").ID)
	require.NoError(t, err)
	queue("2")
	_, err = alice.RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint())
	require.NoError(t, err)
	removal := "Removed " + carol.getFirstLogin().Address.String() + "."
	carol.syncAndExpectInbox("1", removal)
	bob.syncAndExpectInbox("1", "2", removal)
	queue("blocked")
	require.NoError(t, alice.Block(bob.Fingerprint()))
	syncDevices(alice)
	bob.syncAndExpectInbox("1", "2", removal)
}

func TestGroupHidesARetiredListFromABlockedMember(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, leavesGroup := range []bool{false, true} {
		t.Run(fmt.Sprint("leaves=", leavesGroup), func(t *testing.T) {
			group, alice, bob, mallory := startGroup(t)
			require.NoError(t, alice.Block(mallory.Fingerprint()))
			if shared, err := alice.ListGroupsWithBlockedMembers(); err != nil || len(shared) != 1 {
				t.Errorf("ListGroupsWithBlockedMembers = %v, %v", shared, err)
			}
			if leavesGroup {
				_, err := alice.RemoveGroupMember(t.Context(), group.ID, alice.Fingerprint())
				require.NoError(t, err)
			}
			moved, err := alice.Move(t.Context(), alice.relays.Domain(3), types.MoveOptions{Now: true, RetireLocator: true})
			require.NoError(t, err)
			if !leavesGroup {
				alice.sendDraft(types.Draft{Group: group.ID, Text: "moved"})
			}
			exchangeMail(alice, bob)
			if contact, err := bob.GetContact(alice.Fingerprint()); err != nil || !slices.Contains(contact.Addresses, moved.Address) {
				t.Fatalf("Bob has %+v, error %v", contact, err)
			}
			bob.sendDraft(types.Draft{Group: group.ID, Text: "later"})
			mallory.syncAndExpectInbox("1", "later")
			for _, downloaded := range listEvents[types.MessageDownloaded](mallory) {
				received, err := pgpmime.Decrypt(mallory.Identity, downloaded.Raw, nil)
				require.NoError(t, err)
				shown := fmt.Sprint(received.To, received.Headers)
				for _, gossip := range received.Gossip {
					shown += fmt.Sprint(gossip.Address, gossip.Certificate.RelayList())
				}
				if strings.Contains(shown, moved.Address.String()) {
					t.Errorf("%q reveals the new address: %s", received.Text, shown)
				}
			}
		})
	}
}

func TestResendHidesARetiredListFromABlockedContact(t *testing.T) {
	relays, alice, mallory := startChat(t, 3)
	alice.sendText(mallory, "before the block", types.MessageStateSubmitted)
	mallory.syncAndExpectInbox("before the block")
	require.NoError(t, alice.Block(mallory.Fingerprint()))
	moved, err := alice.Move(t.Context(), relays.Domain(2), types.MoveOptions{Now: true, RetireLocator: true})
	require.NoError(t, err)
	relays.Stop(0)
	syncDevices(alice)
	relays.Restart(0)
	exchangeMail(alice, mallory)
	if contact, err := mallory.GetContact(alice.Fingerprint()); err != nil || slices.Contains(contact.Addresses, moved.Address) {
		t.Errorf("the blocked contact has %+v, error %v", contact, err)
	}
}

func TestInviteLinkAdmitsUntilItIsWithdrawn(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	alice, bob, carol := createTestDevice(t, relays, 0), createTestDevice(t, relays, 1), createTestDevice(t, relays, 1)
	group, err := alice.CreateGroup("Hiking")
	require.NoError(t, err)
	getLink := func(groupID string) string {
		link, err := alice.GetInviteLink(groupID)
		require.NoError(t, err)
		return link
	}
	expectJoin := func(joiner *testDevice, link string, expectedMemberCount int, expectsContact bool) {
		t.Helper()
		_, err := joiner.Join(t.Context(), link)
		require.NoError(t, err)
		exchangeMail(alice, joiner)
		stored, _ := alice.GetGroup(group.ID)
		if _, err := joiner.GetContact(alice.Fingerprint()); len(stored.Members) != expectedMemberCount || (err == nil) != expectsContact {
			t.Fatalf("the group has %d members, and GetContact returned %v", len(stored.Members), err)
		}
	}
	groupLink := getLink(group.ID)
	expectJoin(bob, groupLink, 2, true)
	_, err = alice.RemoveGroupMember(t.Context(), group.ID, bob.Fingerprint())
	require.NoError(t, err)
	expectJoin(bob, groupLink, 1, true)

	withdrawn := getLink("")
	require.NoError(t, alice.WithdrawInviteLink(""))
	expectJoin(carol, withdrawn, 1, false)
	retired := getLink("")
	_, err = alice.Move(t.Context(), relays.Domain(2), types.MoveOptions{Now: true, RetireLocator: true})
	require.NoError(t, err)
	expectJoin(carol, retired, 1, false)
	expectJoin(carol, getLink(""), 1, true)
	carol.sendText(alice, "joined", types.MessageStateSubmitted)
	alice.syncAndExpectInbox("joined")
}

func TestLargeMailIsStoredOnceForTwoAddresses(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	_, err := bob.AddAddress(t.Context(), relays.Domain(2))
	require.NoError(t, err)
	alice.importDevice(bob)
	data := make([]byte, 1<<20)
	_, _ = rand.Read(data)
	alice.sendDraft(types.Draft{Contact: bob.Fingerprint(), Text: "file", File: &types.File{Name: "a", Data: data}})
	relays.WaitUntil("both copies have arrived", func() bool {
		syncDevices(bob)
		return len(slices.DeleteFunc(listEvents[types.MessageFetched](bob), func(fetched types.MessageFetched) bool {
			return fetched.Err != nil || fetched.Raw != nil && len(fetched.Raw) < len(data)
		})) == 2
	})
	downloadCount := len(slices.DeleteFunc(listEvents[types.MessageDownloaded](bob), func(downloaded types.MessageDownloaded) bool {
		return downloaded.Raw != nil && len(downloaded.Raw) < len(data)
	}))
	if downloadCount != 1 || !slices.Equal(bob.listInbox(), []string{"file"}) {
		t.Errorf("the mail was downloaded %d times, and the inbox is %q; expected one download and one message", downloadCount, bob.listInbox())
	}
}

func TestSyncAcknowledgesOverItsIMAPConnection(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	fallback := bob.Tunnels.Fallback
	bob.Tunnels.Fallback = transportFunc(func(request *http.Request) (*http.Response, error) {
		if bob.Tunnels.SelectRoute(request) != fetch.RouteFallback {
			t.Errorf("%s %s used HTTPS", request.Method, request.URL.Path)
		}
		return fallback.RoundTrip(request)
	})
	bob.syncAndExpectInbox("1")
	progress, err := profile.Read(bob.Profile, func(tx *store.Tx) (store.MailboxProgress, error) {
		mailboxes, _ := tx.ListMailboxes()
		progress, _, err := tx.GetMailboxProgress(mailboxes[0].Address)
		return progress, err
	})
	if err != nil || progress.Acknowledged.UID == 0 {
		t.Errorf("progress is %+v, error %v", progress, err)
	}
}

func TestOnlineDeviceSubmitsOverItsIMAPConnection(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	var tunneledCount atomic.Int32
	alice.Submitter.Tunnel = func(ctx context.Context, owner profile.Address, method, target string, body []byte) (int, []byte, error) {
		status, content, err := alice.Tunnels.Call(ctx, owner, method, target, body)
		if status == http.StatusOK {
			tunneledCount.Add(1)
		}
		return status, content, err
	}
	alice.startRun()
	login, recipients := alice.getFirstLogin(), []profile.Address{bob.getFirstLogin().Address}
	for name, raw := range map[string][]byte{"cleartext": []byte("Subject: a\r\n\r\nb\r\n"), "foreign From": relaytest.NewMail(t, recipients[0])} {
		if _, err := alice.Submitter.Submit(t.Context(), login, recipients, raw); !errors.Is(err, submit.ErrRefused) {
			t.Errorf("%s: Submit returned %v", name, err)
		}
	}
	_, err := alice.QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "1"})
	require.NoError(t, err)
	relays.WaitUntil("the message is submitted", func() bool { return len(listEvents[types.MessageSubmitted](alice)) > 0 })
	if bob.syncAndExpectInbox("1"); tunneledCount.Load() != 3 {
		t.Errorf("%d mails went through the tunnel, expected 3", tunneledCount.Load())
	}
}

func TestRunReportsWhatAnotherProcessStores(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	bob.startRun()
	other := bob.openSameProfile()
	// The mail is handed over directly, so that Run cannot fetch it itself.
	raw, err := pgpmime.Encrypt(alice.Identity, alice.getCertificate(), []*cert.Certificate{bob.getCertificate()},
		pgpmime.Message{From: alice.getFirstLogin().Address, MessageID: "a", Date: time.Now(), Text: "1"})
	require.NoError(t, err)
	require.NoError(t, other.receiveBatch(t.Context(), "other@relay2.test", 1, []fetch.Message{{UID: 1, Raw: raw}}))
	bob.relays.WaitUntil("Run has reported the message", func() bool { return len(listEvents[types.MessageStored](bob)) > 0 })
	alice.sendText(bob, "2", types.MessageStateSubmitted)
	bob.relays.WaitUntil("Run has reported its own", func() bool { return len(listEvents[types.MessageStored](bob)) > 1 })
	if events := listEvents[types.MessageStored](bob); len(events) != 2 || events[0].Message.Text != "1" || events[1].Message.Text != "2" {
		t.Errorf("events are %+v", events)
	}
}
