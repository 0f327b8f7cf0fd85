package engine

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/knownissue"
)

func TestOmissionRemovesAMemberOnlyAfterMissedMessages(t *testing.T) {
	for name, hasMissedMessage := range map[string]bool{"quiet group": false, "missed message": true} {
		t.Run(name, func(t *testing.T) {
			created, omitted, bob, sender := startGroup(t)
			requireNoError(t, sender.Store.Update(t.Context(), func(tx *store.Tx) error {
				state, err := chat.RequireGroup(tx, created.ID)
				requireNoError(t, err)
				state.Members = slices.DeleteFunc(state.Members, func(member group.Member) bool { return member.Fingerprint == omitted.Fingerprint() })
				if hasMissedMessage {
					now := sender.Clock.Now().Add(time.Hour)
					err = sender.InsertMessage(tx, &store.Message{Group: created.ID, Contact: omitted.Fingerprint(), MessageID: "missed@localhost", Text: "missed", SentAt: now, StoredAt: now}, nil)
					requireNoError(t, err)
				}
				return tx.PutGroup(state)
			}))
			const offset = 61 * 24 * time.Hour
			sender, bob = sender.openWithClockOffset(offset), bob.openWithClockOffset(offset)
			sender.sendDraft(chat.Draft{Group: created.ID, Text: "2"})
			bob.syncAndExpectInbox("1", "2")
			stored, err := bob.GetGroup(created.ID)
			if isListed := slices.Contains(stored.Members, omitted.Fingerprint()); err != nil || isListed == hasMissedMessage {
				t.Errorf("the omitted member is listed: %t, error %v", isListed, err)
			}
		})
	}
}

func TestKnownIssueRestoredCreatorKeepsARemovedMember(t *testing.T) {
	created, alice, bob, carol := startGroup(t)
	backup := alice.writeBackup()
	bob.requireGroup(bob.RemoveGroupMember(t.Context(), created.ID, carol.Fingerprint()))
	syncInTurn(bob, alice)
	alice.relays.Clock().Jump(61 * 24 * time.Hour)
	restored := alice.restoreFrom(backup, false)
	bob.sendDraft(chat.Draft{Group: created.ID, Text: "2"})
	restored.syncAndExpectInbox("2")
	isListed := slices.Contains(restored.requireGroup(restored.GetGroup(created.ID)).Members, carol.Fingerprint())
	knownissue.ExpectFailure(t, !isListed, "the removed member is still listed")
}
