package engine

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/testutil"
)

// composeDelayedMail returns the mail that a group message would be now, for one recipient.
func (d *testDevice) composeDelayedMail(groupID string, recipient *testDevice, edits ...func(*pgpmime.Message)) outgoing.Mail {
	mail, err := profile.Read(d.Profile, func(tx *store.Tx) (outgoing.Mail, error) {
		content, err := d.Compose(tx, store.Message{Group: groupID, MessageID: "delayed@localhost", SentAt: d.Clock.Now(), Text: "delayed"}, false)
		require.NoError(d.t, err)
		for _, edit := range edits {
			edit(&content)
		}
		return d.Outgoing.NewMail(tx, content)
	})
	require.NoError(d.t, err)
	mail.AddRecipient(recipient.getCertificate(), recipient.getCertificate().RelayList().Addresses)
	return mail
}

func TestGossipRevealsNoHiddenAddress(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, trigger := range []string{"restored device writes", "earlier message arrives", "mover adds a member", "blocked contact creates a group"} {
		t.Run(trigger, func(t *testing.T) {
			relays, alice, bob := startChat(t, 3)
			mallory, dave := createTestDevice(t, relays, 1), createTestDevice(t, relays, 1)
			alice.importDevice(mallory)
			syncInTurn(alice)
			dave.importDevice(alice)
			group := alice.requireGroup(alice.CreateGroup("a", bob.Fingerprint(), mallory.Fingerprint()))
			alice.sendDraft(types.Draft{Group: group.ID, Text: "1"})
			syncInTurn(bob, mallory)
			expected, backup, delayed := alice.getCertificate().RelayList().Addresses, alice.writeBackup(), alice.composeDelayedMail(group.ID, bob)
			require.NoError(t, alice.Block(mallory.Fingerprint()))
			_, err := alice.Move(t.Context(), relays.Domain(2), types.MoveOptions{Now: true, RetireLocator: true})
			require.NoError(t, err)
			alice.sendText(bob, "2", types.MessageStateSubmitted)
			syncInTurn(bob)
			switch trigger {
			case "restored device writes":
				alice.restoreFrom(backup, false).sendDraft(types.Draft{Group: group.ID, Text: "3"})
			case "earlier message arrives":
				_, _, err := alice.Outgoing.SubmitMail(t.Context(), delayed)
				require.NoError(t, err)
			case "mover adds a member":
				alice.importDevice(dave)
				alice.sendText(dave, "3", types.MessageStateSubmitted)
				syncInTurn(dave)
				alice.requireGroup(alice.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
				syncInTurn(dave)
				dave.sendDraft(types.Draft{Group: group.ID, Text: "3"})
			default:
				group = mallory.requireGroup(mallory.CreateGroup("b", alice.Fingerprint(), bob.Fingerprint()))
				mallory.sendDraft(types.Draft{Group: group.ID, Text: "3"})
			}
			syncInTurn(bob)
			bob.sendDraft(types.Draft{Group: group.ID, Text: "4"})
			syncInTurn(mallory)
			if contact, err := mallory.GetContact(alice.Fingerprint()); err != nil || !slices.Equal(contact.Addresses, expected) {
				t.Errorf("the blocked contact has the addresses %q, expected %q; error %v", contact.Addresses, expected, err)
			}
		})
	}
}

func TestNewMemberOfALaterGroupLearnsAHiddenAddress(t *testing.T) {
	t.Parallel()
	for creatorIndex, name := range []string{"mover", "other contact"} {
		t.Run(name, func(t *testing.T) {
			relays, alice, bob := startChat(t, 3)
			carol, dave := createTestDevice(t, relays, 1), createTestDevice(t, relays, 1)
			alice.importDevice(carol)
			carol.importDevice(bob)
			bob.importDevice(alice)
			bob.importDevice(dave)
			_, err := alice.Move(t.Context(), relays.Domain(2), types.MoveOptions{Now: true, RetireLocator: true})
			require.NoError(t, err)
			alice.sendText(bob, "1", types.MessageStateSubmitted)
			carol.importDevice(alice)
			syncInTurn(bob)
			users := []*testDevice{alice, carol}
			creator := users[creatorIndex]
			group := creator.requireGroup(creator.CreateGroup("a", bob.Fingerprint(), users[1-creatorIndex].Fingerprint()))
			creator.sendDraft(types.Draft{Group: group.ID, Text: "2"})
			syncInTurn(bob)
			bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
			syncInTurn(alice, dave)
			expected := alice.getCertificate().RelayList().Addresses
			if contact, err := dave.GetContact(alice.Fingerprint()); err != nil || !slices.Equal(contact.Addresses, expected) {
				t.Errorf("the new member has the addresses %q, expected %q; error %v", contact.Addresses, expected, err)
			}
		})
	}
}

func (d *testDevice) listContactAddresses(other *testDevice) []profile.Address {
	contact, err := d.GetContact(other.Fingerprint())
	require.NoError(d.t, err)
	return contact.Addresses
}

func (d *testDevice) retireLocator(relayIndex int) {
	_, err := d.Move(d.t.Context(), d.relays.Domain(relayIndex), types.MoveOptions{Now: true, RetireLocator: true})
	require.NoError(d.t, err)
}

// expectIntroduction adds a new user to the group, who must learn the current addresses of mover once that has synced.
func (d *testDevice) expectIntroduction(groupID string, mover *testDevice) {
	d.t.Helper()
	added := createTestDevice(d.t, d.relays, 1)
	d.importDevice(added)
	d.requireGroup(d.AddGroupMember(d.t.Context(), groupID, added.Fingerprint()))
	notice := "Added " + added.getFirstLogin().Address.String() + "."
	mover.syncUntilStored(notice)
	d.relays.WaitUntil("the new member has the current addresses", func() bool {
		syncDevices(added)
		contact, _ := added.GetContact(mover.Fingerprint())
		return slices.Equal(contact.Addresses, mover.getCertificate().RelayList().Addresses)
	})
	if texts := added.listInbox(); !slices.Equal(texts, []string{notice}) {
		d.t.Errorf("the new member shows %q, expected only the addition", texts)
	}
}

func TestMoverIntroducesThemselvesInALaterGroup(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, trigger := range []string{"creator lists the retired address", "mover adds an address", "mover moves again"} {
		t.Run(trigger, func(t *testing.T) {
			relays, alice, bob := startChat(t, 4)
			carol, retired := createTestDevice(t, relays, 1), alice.getFirstLogin().Address
			carol.importDevice(bob)
			bob.importDevice(alice)
			alice.retireLocator(2)
			carol.importDevice(alice)
			listed := carol.listContactAddresses(alice)[0]
			group := carol.requireGroup(carol.CreateGroup("a", alice.Fingerprint(), bob.Fingerprint()))
			mail := carol.composeDelayedMail(group.ID, bob, func(content *pgpmime.Message) {
				content.Gossip = []pgpmime.Gossip{{Address: listed, Certificate: alice.getCertificate()}}
				if trigger == "creator lists the retired address" { // As Delta Chat does.
					index := slices.Index(strings.Fields(content.Headers["chat-group-member-fpr"]), alice.Fingerprint().String())
					content.To[index], content.Gossip[0].Address = retired, retired
				}
			})
			var err error
			switch trigger {
			case "mover adds an address":
				_, err = alice.AddAddress(t.Context(), relays.Domain(3))
			case "mover moves again":
				_, err = alice.Move(t.Context(), relays.Domain(3), types.MoveOptions{})
			}
			require.NoError(t, err)
			bob.importDevice(alice)
			_, _, err = carol.Outgoing.SubmitMail(t.Context(), mail)
			require.NoError(t, err)
			bob.syncUntilStored("delayed")
			bob.expectIntroduction(group.ID, alice)
		})
	}
}

func TestMoverIntroducesThemselvesToANewMember(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, trigger := range []string{"existing group", "new group", "newer list precedes the message"} {
		t.Run(trigger, func(t *testing.T) {
			relays, alice, bob := startChat(t, 4)
			bob.importDevice(alice)
			group := alice.requireGroup(alice.CreateGroup("a", bob.Fingerprint()))
			if trigger != "new group" {
				alice.sendDraft(types.Draft{Group: group.ID, Text: "1"})
				syncInTurn(bob)
			}
			_, err := alice.Move(t.Context(), relays.Domain(2), types.MoveOptions{RetireLocator: true})
			require.NoError(t, err)
			alice.sendDraft(types.Draft{Group: group.ID, Text: "2"})
			if trigger == "newer list precedes the message" {
				_, err = alice.AddAddress(t.Context(), relays.Domain(3))
				require.NoError(t, err)
				bob.importDevice(alice)
			}
			bob.syncUntilStored("2")
			bob.expectIntroduction(group.ID, alice)
		})
	}
}

func TestGossipOfAnEarlierLocatorRevealsNoLaterAddress(t *testing.T) {
	relays, alice, bob := startChat(t, 4)
	mallory := createTestDevice(t, relays, 1)
	bob.importDevice(alice)
	mallory.importDevice(bob)
	alice.retireLocator(2)
	bob.importDevice(alice)
	mallory.importDevice(alice)
	expected := mallory.listContactAddresses(alice)
	alice.retireLocator(3)
	bob.importDevice(alice)
	group := mallory.requireGroup(mallory.CreateGroup("a", alice.Fingerprint(), bob.Fingerprint()))
	mallory.sendDraft(types.Draft{Group: group.ID, Text: "1"})
	syncInTurn(bob)
	bob.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	syncInTurn(mallory)
	if actual := mallory.listContactAddresses(alice); !slices.Equal(actual, expected) {
		t.Errorf("the creator has the addresses %q, expected %q", actual, expected)
	}
}

func TestNewContactGossipsNoHiddenAddress(t *testing.T) {
	group, alice, _, mallory := startGroup(t)
	dave, expected := createTestDevice(t, alice.relays, 1), mallory.listContactAddresses(alice)
	require.NoError(t, alice.Block(mallory.Fingerprint()))
	alice.retireLocator(3)
	alice.importDevice(dave)
	alice.requireGroup(alice.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	syncInTurn(dave)
	dave.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	mallory.syncAndExpectInbox("1", "2")
	actual := mallory.listContactAddresses(alice)
	if !slices.Equal(actual, expected) {
		t.Errorf("the blocked contact has the addresses %q, expected %q", actual, expected)
	}
}

// syncUntilStored also works during a hold, when the relays are not settled.
func (d *testDevice) syncUntilStored(text string) {
	d.relays.WaitUntil("the device has stored "+text, func() bool {
		syncDevices(d)
		return slices.Contains(d.listInbox(), text)
	})
}

func TestRemovalNoticeNamesNoHiddenAddress(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, hasUpdate := range map[string]bool{"update precedes the addition": true, "addition announces the retirement": false} {
		t.Run(name, func(t *testing.T) {
			group, alice, bob, mallory := startGroup(t)
			dave := createTestDevice(t, alice.relays, 1)
			dave.importDevice(alice)
			require.NoError(t, alice.Block(mallory.Fingerprint()))
			alice.retireLocator(3)
			if alice.relays.WaitUntilSettled(); hasUpdate {
				dave.importDevice(alice)
			}
			alice.importDevice(dave)
			alice.requireGroup(alice.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
			syncInTurn(dave)
			dave.requireGroup(dave.RemoveGroupMember(t.Context(), group.ID, bob.Fingerprint()))
			mallory.syncAndExpectInbox("1", "Removed "+bob.getFirstLogin().Address.String()+".")
			hidden := alice.getCertificate().RelayList().Addresses[0]
			for _, downloaded := range listEvents[types.MessageDownloaded](mallory) {
				received, err := pgpmime.Decrypt(mallory.Identity, downloaded.Raw, nil)
				if require.NoError(t, err); slices.Contains(received.To, hidden) {
					t.Errorf("%q lists the hidden address: %q", received.Text, received.To)
				}
			}
		})
	}
}

func TestMessageThatOmitsABlockedMemberCausesNoLeak(t *testing.T) {
	t.Parallel()
	for name, isAddedAgain := range map[string]bool{"new member": false, "member added again": true} {
		t.Run(name, func(t *testing.T) {
			relays, alice, bob := startChat(t, 3)
			mallory := createTestDevice(t, relays, 1)
			alice.importDevice(mallory)
			bob.importDevice(mallory)
			group := alice.requireGroup(alice.CreateGroup("a", bob.Fingerprint()))
			alice.sendDraft(types.Draft{Group: group.ID, Text: "1"})
			if isAddedAgain {
				alice.requireGroup(alice.AddGroupMember(t.Context(), group.ID, mallory.Fingerprint()))
				alice.requireGroup(alice.RemoveGroupMember(t.Context(), group.ID, mallory.Fingerprint()))
			}
			relays.WaitUntilSettled()
			syncInTurn(bob)
			expected := alice.getCertificate().RelayList().Addresses
			require.NoError(t, alice.Block(mallory.Fingerprint()))
			alice.retireLocator(2)
			delayed := alice.composeDelayedMail(group.ID, bob)
			bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, mallory.Fingerprint()))
			_, _, err := alice.Outgoing.SubmitMail(t.Context(), delayed)
			require.NoError(t, err)
			bob.syncUntilStored("delayed")
			bob.sendDraft(types.Draft{Group: group.ID, Text: "2"})
			mallory.syncUntilStored("2")
			if actual := mallory.listContactAddresses(alice); !slices.Equal(actual, expected) {
				t.Errorf("the blocked contact has the addresses %q, expected %q", actual, expected)
			}
		})
	}
}

func TestRemovalNoticeReplacesAStoredHiddenAddress(t *testing.T) {
	group, alice, bob, mallory := startGroup(t)
	expected := "Removed " + alice.getFirstLogin().Address.String() + "."
	require.NoError(t, alice.Block(mallory.Fingerprint()))
	alice.retireLocator(3)
	bob.importDevice(alice)
	require.NoError(t, bob.Store.Update(t.Context(), func(tx *store.Tx) error {
		state, err := chat.RequireGroup(tx, group.ID)
		require.NoError(t, err)
		state.FindMember(alice.Fingerprint()).Address = alice.getCertificate().RelayList().Addresses[0]
		return tx.PutGroup(state)
	}))
	bob.requireGroup(bob.RemoveGroupMember(t.Context(), group.ID, alice.Fingerprint()))
	mallory.syncUntilStored(expected)
}

func TestMoverIntroducesThemselvesToNobodyWhoMayBeExcluded(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, trigger := range []string{"blocked member", "deleted contact", "stranger's group"} {
		t.Run(trigger, func(t *testing.T) {
			group, alice, bob, mallory := startGroup(t)
			dave, stranger := createTestDevice(t, alice.relays, 1), createTestDevice(t, alice.relays, 1)
			dave.importDevice(alice)
			bob.importDevice(dave)
			stranger.importDevice(alice)
			stranger.importDevice(dave)
			expected := dave.listContactAddresses(alice)
			switch trigger {
			case "blocked member":
				require.NoError(t, alice.Block(mallory.Fingerprint()))
			case "deleted contact":
				alice.importDevice(dave)
				require.NoError(t, alice.DeleteContact(dave.Fingerprint()))
			}
			alice.retireLocator(3)
			if alice.relays.WaitUntilSettled(); trigger == "stranger's group" {
				group = stranger.requireGroup(stranger.CreateGroup("a", alice.Fingerprint(), dave.Fingerprint()))
				stranger.sendDraft(types.Draft{Group: group.ID, Text: "2"})
			} else {
				bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
			}
			syncInTurn(alice, alice, dave)
			alice.expectMembership(group.ID, dave, true)
			if actual := dave.listContactAddresses(alice); !slices.Equal(actual, expected) {
				t.Errorf("the new member has the addresses %q, expected %q", actual, expected)
			}
		})
	}
}

// Carol reads Alice's message before Bob's addition of Mallory, of which Alice has not heard.
func TestMessageThatOvertakesTheAdditionOfABlockedContactCausesNoLeak(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	mallory := createTestDevice(t, alice.relays, 1)
	alice.importDevice(mallory)
	bob.importDevice(mallory)
	expected := alice.getCertificate().RelayList().Addresses
	require.NoError(t, alice.Block(mallory.Fingerprint()))
	alice.relays.Stop(1)
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, mallory.Fingerprint()))
	alice.retireLocator(3)
	alice.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	carol.syncUntilStored("2")
	alice.relays.Restart(1)
	syncInTurn(bob)
	carol.syncUntilStored("Added " + mallory.getFirstLogin().Address.String() + ".")
	carol.sendDraft(types.Draft{Group: group.ID, Text: "3"})
	mallory.syncUntilStored("3")
	actual := mallory.listContactAddresses(alice)
	if !slices.Equal(actual, expected) {
		t.Errorf("the blocked contact has the addresses %q, expected %q", actual, expected)
	}
}
