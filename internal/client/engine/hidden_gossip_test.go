package engine

import (
	"slices"
	"testing"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// composeDelayedMail returns the mail that a group message would be now, for one recipient.
func (d *testDevice) composeDelayedMail(groupID string, recipient *testDevice) outgoing.Mail {
	mail, err := profile.Read(d.Profile, func(tx *store.Tx) (outgoing.Mail, error) {
		content, err := d.Compose(tx, store.Message{Group: groupID, MessageID: "delayed@localhost", SentAt: d.Clock.Now(), Text: "delayed"}, false)
		requireNoError(d.t, err)
		return d.Outgoing.NewMail(tx, content)
	})
	requireNoError(d.t, err)
	mail.AddRecipient(recipient.getCertificate(), recipient.getCertificate().RelayList().Addresses)
	return mail
}

func TestGossipRevealsNoHiddenAddress(t *testing.T) {
	for _, trigger := range []string{"restored device writes", "earlier message arrives", "mover adds a member", "blocked contact creates a group"} {
		t.Run(trigger, func(t *testing.T) {
			relays, alice, bob := startChat(t, 3)
			mallory, dave := createTestDevice(t, relays, 1), createTestDevice(t, relays, 1)
			alice.importDevice(mallory)
			syncInTurn(alice)
			dave.importDevice(alice)
			group := alice.requireGroup(alice.CreateGroup("a", bob.Fingerprint(), mallory.Fingerprint()))
			alice.sendDraft(chat.Draft{Group: group.ID, Text: "1"})
			syncInTurn(bob, mallory)
			expected, backup, delayed := alice.getCertificate().RelayList().Addresses, alice.writeBackup(), alice.composeDelayedMail(group.ID, bob)
			requireNoError(t, alice.Block(mallory.Fingerprint()))
			_, err := alice.Move(t.Context(), relays.Domain(2), move.Options{Now: true, RetireLocator: true})
			requireNoError(t, err)
			alice.sendText(bob, "2", chat.MessageStateSubmitted)
			syncInTurn(bob)
			switch trigger {
			case "restored device writes":
				alice.restoreFrom(backup, false).sendDraft(chat.Draft{Group: group.ID, Text: "3"})
			case "earlier message arrives":
				_, _, err := alice.Outgoing.SubmitMail(t.Context(), delayed)
				requireNoError(t, err)
			case "mover adds a member":
				alice.importDevice(dave)
				alice.sendText(dave, "3", chat.MessageStateSubmitted)
				syncInTurn(dave)
				alice.requireGroup(alice.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
				syncInTurn(dave)
				dave.sendDraft(chat.Draft{Group: group.ID, Text: "3"})
			default:
				group = mallory.requireGroup(mallory.CreateGroup("b", alice.Fingerprint(), bob.Fingerprint()))
				mallory.sendDraft(chat.Draft{Group: group.ID, Text: "3"})
			}
			syncInTurn(bob)
			bob.sendDraft(chat.Draft{Group: group.ID, Text: "4"})
			syncInTurn(mallory)
			if contact, err := mallory.GetContact(alice.Fingerprint()); err != nil || !slices.Equal(contact.Addresses, expected) {
				t.Errorf("the blocked contact has the addresses %q, expected %q; error %v", contact.Addresses, expected, err)
			}
		})
	}
}

func TestLaterGroupGossipsAnAddressThatItsCreatorHasShared(t *testing.T) {
	for creatorIndex, name := range []string{"mover", "other contact"} {
		t.Run(name, func(t *testing.T) {
			relays, alice, bob := startChat(t, 3)
			carol, dave := createTestDevice(t, relays, 1), createTestDevice(t, relays, 1)
			alice.importDevice(carol)
			carol.importDevice(bob)
			bob.importDevice(alice)
			bob.importDevice(dave)
			_, err := alice.Move(t.Context(), relays.Domain(2), move.Options{Now: true, RetireLocator: true})
			requireNoError(t, err)
			alice.sendText(bob, "1", chat.MessageStateSubmitted)
			carol.importDevice(alice)
			syncInTurn(bob)
			users := []*testDevice{alice, carol}
			creator := users[creatorIndex]
			group := creator.requireGroup(creator.CreateGroup("a", bob.Fingerprint(), users[1-creatorIndex].Fingerprint()))
			creator.sendDraft(chat.Draft{Group: group.ID, Text: "2"})
			syncInTurn(bob)
			bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
			syncInTurn(dave)
			expected := alice.getCertificate().RelayList().Addresses
			if contact, err := dave.GetContact(alice.Fingerprint()); err != nil || !slices.Equal(contact.Addresses, expected) {
				t.Errorf("the new member has the addresses %q, expected %q; error %v", contact.Addresses, expected, err)
			}
		})
	}
}
