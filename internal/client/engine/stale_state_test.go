package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/invitation"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/internal/testutil"
)

func TestRestoredProfileAdoptsTheNewerTimer(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, alice, bob := startChat(t, 2)
	require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
	syncInTurn(bob)
	backup := bob.writeBackup()
	relays.Clock().Jump(time.Minute)
	require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, 0))
	syncInTurn(bob)
	restored := bob.restoreFrom(backup, false)
	alice.sendText(restored, "1", types.MessageStateSubmitted)
	syncInTurn(restored)
	restored.sendText(alice, "2", types.MessageStateSubmitted)
	syncInTurn(alice)
	for device, contact := range map[*testDevice]*testDevice{alice: restored, restored: alice} {
		if timer, err := device.GetTimer(types.Chat{Contact: contact.Fingerprint()}); err != nil || timer != 0 {
			t.Errorf("GetTimer = %v, %v; expected 0", timer, err)
		}
	}
}

func TestMessageThatOvertakesAnUnblockReachesTheSibling(t *testing.T) {
	_, phone, bob := startChat(t, 2)
	bob.importDevice(phone)
	require.NoError(t, phone.Block(bob.Fingerprint()))
	laptop := phone.linkSibling()
	require.NoError(t, phone.Unblock(bob.Fingerprint()))
	bob.sendText(phone, "1", types.MessageStateSubmitted)
	syncInTurn(phone, laptop)
	require.NoError(t, phone.Store.Update(t.Context(), phone.Siblings.RequestComparison))
	syncInTurn(phone, laptop, phone)
	laptop.syncAndExpectInbox("1")
}

func TestAdditionConcurrentWithItsAuthorsRemovalConverges(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	dave := createTestDevice(t, alice.relays, 1)
	bob.importDevice(dave)
	alice.relays.Clock().Jump(time.Minute)
	alice.requireGroup(alice.openOfflineChat().RemoveGroupMember(t.Context(), group.ID, bob.Fingerprint()))
	text, err := alice.Chat.GetInviteLink(group.ID)
	link, parseErr := invitation.Parse(text)
	require.NoError(t, errors.Join(err, parseErr))
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	syncInTurn(carol, dave, alice, carol, dave)
	carol.requireGroup(carol.RenameGroup(t.Context(), group.ID, "renamed"))
	syncInTurn(alice, dave)
	for _, device := range []*testDevice{alice, carol, dave} {
		device.expectMembership(group.ID, dave, true)
		device.expectMembership(group.ID, bob, false)
	}
	if current, err := alice.GetInviteLink(group.ID); err != nil || !strings.Contains(current, link.Token) {
		t.Errorf("GetInviteLink returned a new link, or the error %v", err)
	}
}

func TestEditRepeatOutranksNoLaterEdit(t *testing.T) {
	relays, laptop, bob := startChat(t, 2)
	sent, err := laptop.Send(t.Context(), bob.Fingerprint(), "5")
	require.NoError(t, errors.Join(err, laptop.EditMessage(t.Context(), sent.ID, "6")))
	phone := laptop.linkSibling()
	relays.Clock().Jump(time.Minute)
	require.NoError(t, phone.openOfflineChat().EditMessage(t.Context(), sent.ID, "7"))
	relays.Clock().Jump(time.Minute)
	// This is the state after an early edit for a recipient without a locator.
	require.NoError(t, laptop.Store.Update(t.Context(), func(tx *store.Tx) error {
		return profile.SaveJSONState(tx, "early_edits", map[int64][]profile.Fingerprint{sent.ID: {bob.Fingerprint()}})
	}))
	laptop = laptop.openSameProfile()
	syncInTurn(laptop, laptop, phone, laptop, bob)
	for _, device := range []*testDevice{laptop, phone, bob} {
		device.expectTexts("7")
	}
}

func TestStaleMessageFromAFastClockRevertsNoTimer(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	fast := offlineChat{alice.openWithClockOffset(time.Minute).Client}
	require.NoError(t, fast.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
	syncInTurn(alice, bob)
	require.NoError(t, bob.SetTimer(t.Context(), types.Chat{Contact: alice.Fingerprint()}, 0))
	_, err := fast.Send(t.Context(), bob.Fingerprint(), "1")
	require.NoError(t, err)
	alice.relays.WaitUntilSettled()
	alice.relays.Clock().Jump(2 * time.Minute)
	syncInTurn(alice, bob)
	for device, contact := range map[*testDevice]*testDevice{alice: bob, bob: alice} {
		if timer, err := device.GetTimer(types.Chat{Contact: contact.Fingerprint()}); err != nil || timer != 0 {
			t.Errorf("GetTimer = %v, %v; expected 0", timer, err)
		}
	}
}

func TestBlockedMemberUndoesTheirRemoval(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	require.NoError(t, alice.Block(bob.Fingerprint()))
	bob.requireGroup(bob.RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint()))
	syncInTurn(alice)
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, carol.Fingerprint()))
	syncInTurn(alice)
	alice.expectMembership(group.ID, carol, true)
}

func TestRestoreKeepsNoLinkThatMayBeWithdrawn(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, cause := range []string{"removal", "earlier schema", "removal by a sibling", "removal with a later sibling"} {
		t.Run(cause, func(t *testing.T) {
			group, alice, _, carol := startGroup(t)
			text, err := alice.GetInviteLink(group.ID)
			link, parseErr := invitation.Parse(text)
			require.NoError(t, errors.Join(err, parseErr))
			remover := alice
			switch cause {
			case "earlier schema":
				require.NoError(t, alice.Store.Update(t.Context(), func(tx *store.Tx) error {
					return tx.PutInvitation(store.Invitation{Group: group.ID, Token: link.Token, Scope: fmt.Sprint(alice.DeviceID, record.Key{})})
				}))
			case "removal by a sibling":
				remover = alice.linkSibling()
			}
			backup := alice.writeBackup()
			if cause == "removal with a later sibling" {
				alice.linkSibling()
			}
			if strings.HasPrefix(cause, "removal") {
				remover.requireGroup(remover.RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint()))
			}
			if remover != alice {
				syncInTurn(alice)
			}
			if current, err := alice.restoreFrom(backup, false).GetInviteLink(group.ID); err != nil || current == text {
				t.Errorf("GetInviteLink returned the earlier link, or the error %v", err)
			}
		})
	}
}

func TestLinkedDeviceShowsAMessageThatWaitedPastItsTimer(t *testing.T) {
	relays, bob, phone := startChat(t, 2)
	require.NoError(t, bob.SetTimer(t.Context(), types.Chat{Contact: phone.Fingerprint()}, time.Hour))
	bob.sendText(phone, "1", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	relays.Clock().Jump(2 * time.Hour)
	phone.linkSibling().syncAndExpectInbox("1", hourTimerText)
}

func TestRestoredProfileKeepsNoEditOfAnExpiredMessage(t *testing.T) {
	relays, bob, laptop := startChat(t, 2)
	target := types.Chat{Contact: laptop.Fingerprint()}
	laptop.linkSibling() // It makes the relay keep what the laptop acknowledges.
	backup := laptop.writeBackup()
	require.NoError(t, bob.SetTimer(t.Context(), target, time.Hour))
	sent, err := bob.Send(t.Context(), target.Contact, "1")
	require.NoError(t, errors.Join(err, bob.SetTimer(t.Context(), target, 0), bob.EditMessage(t.Context(), sent.ID, "secret")))
	syncInTurn(laptop)
	relays.Clock().Jump(2 * time.Hour)
	restored := laptop.restoreFrom(backup, false)
	syncInTurn(restored)
	require.NoError(t, restored.Store.View(t.Context(), func(tx *store.Tx) error {
		rows, err := tx.ListChatRows(bob.Fingerprint().String())
		for _, row := range rows {
			if row.Text == "secret" {
				t.Errorf("a row of kind %d keeps the text", row.Kind)
			}
		}
		return err
	}))
}

func TestCardWithTheSameNameWinsOverLaterMessages(t *testing.T) {
	bob, d := certtest.NewUser(t, "bob@relay2.test"), newOfflineDevice(t)
	d.receiveDated(bob, time.Now().Add(-time.Minute), pgpmime.Message{FromName: "Bob"})
	d.importCards(vcard.Card{Name: "Bob", Certificate: bob.Certificate})
	d.receiveDated(bob, time.Now().Add(time.Minute), pgpmime.Message{FromName: "Carol"})
	if name := d.mustGetContact(bob).Name; name != "Bob" {
		t.Errorf("name = %q, expected Bob", name)
	}
}

func TestSiblingKeepsALinkThatWasMadeAfterARemoval(t *testing.T) {
	group, phone, _, carol := startGroup(t)
	laptop := phone.linkSibling()
	getLink := func(device *testDevice) string {
		link, err := device.GetInviteLink(group.ID)
		require.NoError(t, err)
		return link
	}
	earlier := getLink(laptop)
	phone.requireGroup(phone.RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint()))
	later := getLink(phone)
	syncInTurn(laptop, phone)
	if isEarlierValid, isLaterValid := getLink(laptop) == earlier, getLink(phone) == later; isEarlierValid || !isLaterValid {
		t.Errorf("validity of the earlier and the later link = %t, %t; expected false, true", isEarlierValid, isLaterValid)
	}
}

func TestRestoreKeepsInviteLinksUnlessTheOriginalStays(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, keepsOriginal := range []bool{false, true} {
		t.Run(fmt.Sprint("keepsOriginal ", keepsOriginal), func(t *testing.T) {
			group, alice, _, _ := startGroup(t)
			getLinks := func(device *testDevice) [2]string {
				contactLink, contactErr := device.GetInviteLink("")
				groupLink, err := device.GetInviteLink(group.ID)
				require.NoError(t, errors.Join(contactErr, err))
				return [2]string{contactLink, groupLink}
			}
			before := getLinks(alice)
			after := getLinks(alice.restoreBackup(keepsOriginal).restoreBackup(keepsOriginal))
			for index := range before {
				if isKept := after[index] == before[index]; isKept == keepsOriginal {
					t.Errorf("link %d is kept: %t, expected %t", index, isKept, !keepsOriginal)
				}
			}
		})
	}
}
