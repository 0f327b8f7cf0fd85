package engine

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
)

// offlineChat has the methods of a Client that queue a message, without their fetch and their submission.
type offlineChat struct{ client *Client }

// openOfflineChat opens the profile of d a second time.
func (d *testDevice) openOfflineChat() offlineChat { return offlineChat{d.openSameProfile().Client} }

func (o offlineChat) SendDraft(ctx context.Context, draft types.Draft) (types.Message, error) {
	return o.client.QueueDraft(ctx, draft)
}

func (o offlineChat) Send(ctx context.Context, contact profile.Fingerprint, text string) (types.Message, error) {
	return o.SendDraft(ctx, types.Draft{Contact: contact, Text: text})
}

func (o offlineChat) EditMessage(ctx context.Context, id int64, text string) error {
	return o.client.Store.Update(ctx, func(tx *store.Tx) error { return o.client.QueueAmendment(tx, id, store.KindEdit, text) })
}

func (o offlineChat) ReactToMessage(ctx context.Context, id int64, reaction string) error {
	return o.client.Store.Update(ctx, func(tx *store.Tx) error { return o.client.QueueAmendment(tx, id, store.KindReaction, reaction) })
}

func (o offlineChat) SetTimer(ctx context.Context, target types.Chat, duration time.Duration) error {
	return o.client.Store.Update(ctx, func(tx *store.Tx) error { return o.client.QueueTimerChange(tx, target, duration) })
}

func (o offlineChat) AddGroupMember(ctx context.Context, id string, member profile.Fingerprint) (types.Group, error) {
	return o.client.queueGroupChange(ctx, id, o.client.BuildMemberAddition(member))
}

func (o offlineChat) RemoveGroupMember(ctx context.Context, id string, member profile.Fingerprint) (types.Group, error) {
	return o.client.queueGroupChange(ctx, id, o.client.BuildMemberRemoval(member))
}

func (o offlineChat) RenameGroup(ctx context.Context, id, name string) (types.Group, error) {
	return o.client.queueGroupChange(ctx, id, chat.BuildRename(name))
}

func (d *testDevice) requireGroup(group types.Group, err error) types.Group {
	d.t.Helper()
	require.NoError(d.t, err)
	return group
}

func (d *testDevice) expectMembership(groupID string, member *testDevice, expected bool) {
	d.t.Helper()
	if actual := slices.Contains(d.requireGroup(d.GetGroup(groupID)).Members, member.Fingerprint()); actual != expected {
		d.t.Errorf("membership = %t, expected %t", actual, expected)
	}
}

func TestSiblingAdoptsOnlyTheRecipientsAtWriting(t *testing.T) {
	group, laptop, bob, carol := startGroup(t)
	dave := createTestDevice(t, laptop.relays, 1)
	laptop.importDevice(dave)
	phone := laptop.linkSibling()
	require.NoError(t, laptop.Block(carol.Fingerprint()))
	message, err := laptop.QueueDraft(t.Context(), types.Draft{Group: group.ID, Text: "2"})
	require.NoError(t, err)
	require.NoError(t, laptop.Unblock(carol.Fingerprint()))
	laptop.requireGroup(laptop.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	syncInTurn(phone)
	deliveries, err := profile.Read(phone.Profile, func(tx *store.Tx) ([]store.Delivery, error) {
		row, _, _ := tx.FindOutgoingMessage(message.MessageID)
		return tx.ListDeliveries(row.ID, false)
	})
	if err != nil || len(deliveries) != 1 || deliveries[0].Contact != bob.Fingerprint() {
		t.Errorf("deliveries = %v, expected only Bob's; error %v", deliveries, err)
	}
}

func TestRemovalNoticeShowsNoLaterState(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	dave, offline := createTestDevice(t, alice.relays, 1), alice.openOfflineChat()
	alice.importDevice(dave)
	alice.requireGroup(offline.RemoveGroupMember(t.Context(), group.ID, bob.Fingerprint()))
	alice.requireGroup(offline.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	alice.requireGroup(offline.RenameGroup(t.Context(), group.ID, "later"))
	syncInTurn(alice, bob)
	bob.expectMembership(group.ID, bob, false)
	bob.expectMembership(group.ID, dave, false)
	if name := bob.requireGroup(bob.GetGroup(group.ID)).Name; name != group.Name {
		t.Errorf("name = %q, expected %q", name, group.Name)
	}
}

func TestQueuedRemovalDoesNotExpire(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Group: group.ID}, time.Minute))
	alice.requireGroup(alice.openOfflineChat().RemoveGroupMember(t.Context(), group.ID, bob.Fingerprint()))
	alice.relays.Clock().Jump(2 * time.Minute)
	syncInTurn(alice, carol)
	carol.expectMembership(group.ID, bob, false)
}

func TestRemovalByABlockedMemberApplies(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	require.NoError(t, alice.Block(bob.Fingerprint()))
	bob.requireGroup(bob.RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint()))
	alice.syncAndExpectInbox()
	alice.expectMembership(group.ID, carol, false)
}

func TestJoinRequestDoesNotUndoALaterRemoval(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	dave := createTestDevice(t, alice.relays, 1)
	dave.importDevice(alice)
	bob.importDevice(dave)
	link, err := alice.GetInviteLink(group.ID)
	require.NoError(t, err)
	_, err = dave.Join(t.Context(), link)
	require.NoError(t, err)
	alice.relays.WaitUntilSettled()
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	bob.requireGroup(bob.RemoveGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	alice.relays.WaitUntilSettled()
	alice.relays.Clock().Jump(time.Minute)
	syncInTurn(alice, bob)
	alice.expectMembership(group.ID, dave, false)
	bob.expectMembership(group.ID, dave, false)
}

func TestRemovedMemberSendsNoQueuedChange(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	dave, offline := createTestDevice(t, alice.relays, 1), bob.openOfflineChat()
	bob.importDevice(dave)
	alice.requireGroup(alice.RemoveGroupMember(t.Context(), group.ID, bob.Fingerprint()))
	bob.requireGroup(offline.RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint()))
	bob.requireGroup(offline.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	syncInTurn(bob)
	dave.syncAndExpectInbox()
	alice.syncAndExpectInbox()
}

// Delta Chat dates a removal by its own clock, even if the addition has a later timestamp.
func TestRemovalThatReferencesTheAdditionWinsWithAnEarlierDate(t *testing.T) {
	bob, carol := certtest.NewUser(t, "bob@relay2.test"), certtest.NewUser(t, "carol@relay2.test")
	d, removed := newOfflineDevice(t, bob, carol), carol.Identity.Fingerprint()
	d.Clock.Jump(time.Hour)
	group, err := d.CreateGroup("Hiking", bob.Identity.Fingerprint(), removed)
	require.NoError(t, err)
	first, err := d.QueueDraft(t.Context(), types.Draft{Group: group.ID, Text: "1"})
	require.NoError(t, err)
	d.receiveMail(d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: "removed", Previous: first.MessageID, Headers: map[string]string{
		"chat-group-id": group.ID, "chat-group-member-removed-fpr": removed.String(),
		"chat-group-member-fpr": fmt.Sprint(d.Fingerprint(), " ", removed), "chat-group-member-timestamps": fmt.Sprint(0, time.Now().Unix()),
	}}))
	if group, err = d.GetGroup(group.ID); err != nil || slices.Contains(group.Members, removed) {
		t.Errorf("GetGroup = %+v, %v", group, err)
	}
}
