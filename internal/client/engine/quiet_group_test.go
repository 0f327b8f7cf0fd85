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
			created, alice, bob, carol := startGroup(t)
			requireNoError(t, alice.Store.Update(t.Context(), func(tx *store.Tx) error {
				state, err := chat.RequireGroup(tx, created.ID)
				requireNoError(t, err)
				state.Members = slices.DeleteFunc(state.Members, func(member group.Member) bool { return member.Fingerprint == carol.Fingerprint() })
				if hasMissedMessage {
					now := alice.Clock.Now().Add(time.Hour)
					err = alice.InsertMessage(tx, &store.Message{Group: created.ID, Contact: carol.Fingerprint(), MessageID: "missed@localhost", Text: "missed", SentAt: now, StoredAt: now}, nil)
					requireNoError(t, err)
				}
				return tx.PutGroup(state)
			}))
			const offset = 61 * 24 * time.Hour
			alice, bob = alice.openWithClockOffset(offset), bob.openWithClockOffset(offset)
			alice.sendDraft(chat.Draft{Group: created.ID, Text: "2"})
			bob.syncAndExpectInbox("1", "2")
			stored, err := bob.GetGroup(created.ID)
			if isListed := slices.Contains(stored.Members, carol.Fingerprint()); err != nil || isListed == hasMissedMessage {
				t.Errorf("the omitted member is listed: %t, error %v", isListed, err)
			}
		})
	}
}

// keepsRemovedMemberAfterRestore restores the creator of a group 61 days after a removal that its backup lacks.
func keepsRemovedMemberAfterRestore(t *testing.T, editState func(*group.Group)) bool {
	created, alice, bob, carol := startGroup(t)
	requireNoError(t, alice.Store.Update(t.Context(), func(tx *store.Tx) error {
		state, err := chat.RequireGroup(tx, created.ID)
		requireNoError(t, err)
		editState(state)
		return tx.PutGroup(state)
	}))
	backup := alice.writeBackup()
	bob.requireGroup(bob.RemoveGroupMember(t.Context(), created.ID, carol.Fingerprint()))
	syncInTurn(bob, alice)
	alice.relays.Clock().Jump(61 * 24 * time.Hour)
	restored := alice.restoreFrom(backup, false)
	bob.sendDraft(chat.Draft{Group: created.ID, Text: "2"})
	restored.syncAndExpectInbox("2")
	return slices.Contains(restored.requireGroup(restored.GetGroup(created.ID)).Members, carol.Fingerprint())
}

func TestRestoredCreatorDropsAMemberWhoseRemovalItMissed(t *testing.T) {
	if keepsRemovedMemberAfterRestore(t, func(*group.Group) {}) {
		t.Error("the removed member is still listed")
	}
}

func TestKnownIssueRestoredCreatorOfAnEarlierReleaseKeepsARemovedMember(t *testing.T) {
	isListed := keepsRemovedMemberAfterRestore(t, func(state *group.Group) { state.UpdatedAt = 0 })
	knownissue.ExpectFailure(t, !isListed, "the removed member is still listed")
}

// keepsRemovedMemberAfterAbsence restores a member 61 days after a removal that its backup lacks.
// With deletesNotice, the next sender has deleted the notice, so that its References end before it.
func keepsRemovedMemberAfterAbsence(t *testing.T, deletesNotice bool) bool {
	created, alice, bob, carol := startGroup(t)
	backup := bob.writeBackup()
	alice.relays.Clock().Jump(time.Minute)
	alice.requireGroup(alice.RemoveGroupMember(t.Context(), created.ID, carol.Fingerprint()))
	syncInTurn(alice, bob)
	if deletesNotice {
		messages, err := alice.ListMessages(chat.MessageQuery{Group: created.ID})
		requireNoError(t, err)
		_, err = alice.DeleteMessage(t.Context(), messages[len(messages)-1].ID)
		requireNoError(t, err)
		syncInTurn(alice, bob)
	}
	alice.relays.Clock().Jump(61 * 24 * time.Hour)
	restored := bob.restoreFrom(backup, false)
	alice.sendDraft(chat.Draft{Group: created.ID, Text: "2"})
	restored.syncAndExpectInbox("1", "2")
	return slices.Contains(restored.requireGroup(restored.GetGroup(created.ID)).Members, carol.Fingerprint())
}

func TestAbsentMemberLearnsARemovalFromTheOmission(t *testing.T) {
	if keepsRemovedMemberAfterAbsence(t, false) {
		t.Error("the removed member is still listed")
	}
}

func TestKnownIssueDeletedNoticeHidesARemovalFromAnAbsentMember(t *testing.T) {
	knownissue.ExpectFailure(t, !keepsRemovedMemberAfterAbsence(t, true), "the removed member is still listed")
}

// Alice has not heard of Carol, and her message has no References, because she has deleted the only earlier one.
func TestKnownIssueMessageWithoutReferencesExpelsAMemberOfAQuietGroup(t *testing.T) {
	created, alice, bob, carol := startGroup(t)
	messages, err := alice.ListMessages(chat.MessageQuery{Group: created.ID})
	requireNoError(t, err)
	_, err = alice.DeleteMessage(t.Context(), messages[0].ID)
	requireNoError(t, err)
	syncInTurn(alice, bob)
	requireNoError(t, alice.Store.Update(t.Context(), func(tx *store.Tx) error {
		state, err := chat.RequireGroup(tx, created.ID)
		requireNoError(t, err)
		state.Members = slices.DeleteFunc(state.Members, func(member group.Member) bool { return member.Fingerprint == carol.Fingerprint() })
		return tx.PutGroup(state)
	}))
	alice.relays.Clock().Jump(61 * 24 * time.Hour)
	alice.sendDraft(chat.Draft{Group: created.ID, Text: "2"})
	syncInTurn(bob)
	members := bob.requireGroup(bob.GetGroup(created.ID)).Members
	knownissue.ExpectFailure(t, slices.Contains(members, carol.Fingerprint()), "the members are %v, expected the omitted one too", members)
}
