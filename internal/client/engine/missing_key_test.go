package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/testutil"
)

func (d *testDevice) addMemberWithoutKey(groupID string, member *testDevice) {
	require.NoError(d.t, d.Store.Update(d.t.Context(), func(tx *store.Tx) error {
		state, err := chat.RequireGroup(tx, groupID)
		require.NoError(d.t, err)
		state.SetMember(member.Fingerprint(), false, d.Clock.Now())
		state.FindMember(member.Fingerprint()).Address = member.getFirstLogin().Address
		return tx.PutGroup(state)
	}))
}

func TestSiblingSendsToAMemberWhoseKeyTheSenderLacked(t *testing.T) {
	t.Parallel()
	for name, hasKeyFirst := range map[string]bool{"key arrives later": false, "sibling has the key": true} {
		t.Run(name, func(t *testing.T) {
			group, alice, bob, _ := startGroup(t)
			laptop, erin := bob.linkSibling(), createTestDevice(t, alice.relays, 2)
			syncInTurn(laptop, bob)
			bob.addMemberWithoutKey(group.ID, erin)
			bob.sendDraft(types.Draft{Group: group.ID, Text: "2"})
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
func TestSiblingSendsToAMemberWhomTheRelayHasDeferred(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	phone := alice.linkSibling()
	syncInTurn(phone, alice)
	alice.relays.Stop(0)
	queued, err := alice.SendDraft(t.Context(), types.Draft{Group: group.ID, Text: "2"})
	require.NoError(t, err)
	alice.relays.Restart(0)
	mail, err := profile.Read(alice.Profile, func(tx *store.Tx) (outgoing.Mail, error) {
		row, _, err := tx.GetMessage(queued.ID)
		require.NoError(t, err)
		content, err := alice.Compose(tx, row, false)
		require.NoError(t, err)
		content.Headers[chat.HeaderDeliveryIDs] = "1"
		return alice.Outgoing.NewMail(tx, content)
	})
	require.NoError(t, err)
	for _, recipient := range []*testDevice{alice, bob} {
		mail.AddRecipient(recipient.getCertificate(), recipient.getCertificate().RelayList().Addresses)
	}
	_, _, err = alice.Outgoing.SubmitMail(t.Context(), mail)
	require.NoError(t, err)
	syncInTurn(phone, phone)
	alice.relays.WaitUntilSettled()
	syncInTurn(carol)
	phone.expectTexts("1", "2")
	if !slices.Contains(carol.listInbox(), "2") {
		t.Error("the sibling has not sent the message to the deferred member")
	}
}

func TestSiblingSendsNoExpiredMessageToAMemberWhoseKeyTheSenderLacked(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for absence, isExpected := range map[time.Duration]bool{time.Minute: true, 3 * time.Hour: false} {
		t.Run(absence.String(), func(t *testing.T) {
			group, alice, bob, _ := startGroup(t)
			laptop, erin := bob.linkSibling(), createTestDevice(t, alice.relays, 2)
			require.NoError(t, bob.SetTimer(t.Context(), types.Chat{Group: group.ID}, time.Hour))
			syncInTurn(laptop, bob)
			bob.addMemberWithoutKey(group.ID, erin)
			bob.sendDraft(types.Draft{Group: group.ID, Text: "2"})
			alice.relays.WaitUntilSettled()
			alice.relays.Clock().Jump(absence)
			syncInTurn(laptop)
			laptop.importDevice(erin)
			syncInTurn(laptop, laptop)
			alice.relays.WaitUntilSettled()
			syncInTurn(erin)
			if messages, err := erin.ListMessages(types.MessageQuery{Group: group.ID}); err != nil || (len(messages) > 0) != isExpected {
				t.Errorf("the member has %d messages, error %v; expected a message: %t", len(messages), err, isExpected)
			}
		})
	}
}
