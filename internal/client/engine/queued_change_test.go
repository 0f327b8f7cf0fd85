package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
)

func TestSupersededAmendmentIsNotSent(t *testing.T) {
	relays, laptop, bob := startChat(t, 2)
	sent, err := laptop.Send(t.Context(), bob.Fingerprint(), "7")
	require.NoError(t, err)
	syncInTurn(laptop)
	phone := laptop.linkSibling()
	offline := phone.openOfflineChat()
	require.NoError(t, errors.Join(offline.EditMessage(t.Context(), sent.ID, "8"), offline.ReactToMessage(t.Context(), sent.ID, "a")))
	relays.Clock().Jump(time.Minute)
	require.NoError(t, errors.Join(laptop.EditMessage(t.Context(), sent.ID, "9"), laptop.ReactToMessage(t.Context(), sent.ID, "b")))
	syncInTurn(phone, bob)
	if count := len(listEvents[types.MessageFetched](bob)); count != 3 {
		t.Errorf("the recipient has fetched %d mails, expected the message and 2 amendments", count)
	}
	bob.expectTexts("9")
}

func TestMessagesBeforeAnOfflineDepartureAreFromAMember(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	offline := alice.openOfflineChat()
	_, err := offline.SendDraft(t.Context(), types.Draft{Group: group.ID, Text: "2"})
	require.NoError(t, errors.Join(err, offline.SetTimer(t.Context(), types.Chat{Group: group.ID}, time.Hour)))
	alice.requireGroup(offline.RemoveGroupMember(t.Context(), group.ID, alice.Fingerprint()))
	syncInTurn(alice, bob)
	expectChatTimer(t, bob.Client, types.Chat{Group: group.ID}, time.Hour)
	bob.expectMembership(group.ID, alice, false)
}

func TestRemovalOfAMemberWhoHasLeftWithdrawsTheLink(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	link, err := alice.GetInviteLink(group.ID)
	require.NoError(t, err)
	carol.requireGroup(carol.RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint()))
	syncInTurn(alice)
	bob.requireGroup(bob.openOfflineChat().RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint()))
	syncInTurn(bob, alice)
	if current, err := alice.GetInviteLink(group.ID); err != nil || current == link {
		t.Errorf("GetInviteLink returned the earlier link, or the error %v", err)
	}
}

func TestQueuedAdditionShowsASiblingsDeparture(t *testing.T) {
	group, laptop, _, _ := startGroup(t)
	dave := createTestDevice(t, laptop.relays, 1)
	laptop.importDevice(dave)
	phone := laptop.linkSibling()
	phone.requireGroup(phone.openOfflineChat().AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	laptop.requireGroup(laptop.RemoveGroupMember(t.Context(), group.ID, laptop.Fingerprint()))
	syncInTurn(phone, dave)
	dave.expectMembership(group.ID, laptop, false)
}
