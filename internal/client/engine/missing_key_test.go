package engine

import (
	"slices"
	"testing"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/knownissue"
)

func TestSiblingSendsToAMemberWhoseKeyTheSenderLacked(t *testing.T) {
	for name, hasKeyFirst := range map[string]bool{"key arrives later": false, "sibling has the key": true} {
		t.Run(name, func(t *testing.T) {
			group, alice, bob, _ := startGroup(t)
			laptop, erin := bob.linkSibling(), createTestDevice(t, alice.relays, 2)
			syncInTurn(laptop, bob)
			requireNoError(t, bob.Store.Update(t.Context(), func(tx *store.Tx) error {
				state, err := chat.RequireGroup(tx, group.ID)
				requireNoError(t, err)
				state.SetMember(erin.Fingerprint(), false, bob.Clock.Now())
				state.FindMember(erin.Fingerprint()).Address = erin.getFirstLogin().Address
				return tx.PutGroup(state)
			}))
			bob.sendDraft(chat.Draft{Group: group.ID, Text: "2"})
			if !hasKeyFirst {
				syncInTurn(laptop)
			}
			laptop.importDevice(erin)
			syncInTurn(laptop, laptop)
			erin.syncAndExpectInbox("2")
		})
	}
}

// The test submits what remains of a first submission after a `vostok-lagging` reply for Carol's relay.
func TestKnownIssueSiblingAssumesDeliveryToADeferredMember(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	phone := alice.linkSibling()
	syncInTurn(phone, alice)
	alice.relays.Stop(0)
	queued, err := alice.SendDraft(t.Context(), chat.Draft{Group: group.ID, Text: "2"})
	requireNoError(t, err)
	alice.relays.Restart(0)
	mail, err := profile.Read(alice.Profile, func(tx *store.Tx) (outgoing.Mail, error) {
		row, _, err := tx.GetMessage(queued.ID)
		requireNoError(t, err)
		content, err := alice.Compose(tx, row, false)
		requireNoError(t, err)
		return alice.Outgoing.NewMail(tx, content)
	})
	requireNoError(t, err)
	for _, recipient := range []*testDevice{alice, bob} {
		mail.AddRecipient(recipient.getCertificate(), recipient.getCertificate().RelayList().Addresses)
	}
	_, _, err = alice.Outgoing.SubmitMail(t.Context(), mail)
	requireNoError(t, err)
	syncInTurn(phone, phone, carol)
	phone.expectTexts("1", "2")
	knownissue.ExpectFailure(t, slices.Contains(carol.listInbox(), "2"), "the sibling has not sent the message to the deferred member")
}
