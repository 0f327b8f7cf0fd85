package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/testutil"
)

func TestOmissionByVostokRemovesNobody(t *testing.T) {
	t.Parallel()
	for name, hasMissedMessage := range map[string]bool{"quiet group": false, "missed message": true} {
		t.Run(name, func(t *testing.T) {
			created, omitted, bob, sender := startGroup(t)
			require.NoError(t, sender.Store.Update(t.Context(), func(tx *store.Tx) error {
				state, err := chat.RequireGroup(tx, created.ID)
				require.NoError(t, err)
				state.Members = slices.DeleteFunc(state.Members, func(member group.Member) bool { return member.Fingerprint == omitted.Fingerprint() })
				if hasMissedMessage {
					now := sender.Clock.Now().Add(time.Hour)
					err = sender.InsertMessage(tx, &store.Message{Group: created.ID, Contact: omitted.Fingerprint(), MessageID: "missed@localhost", Text: "missed", SentAt: now, StoredAt: now}, nil)
					require.NoError(t, err)
				}
				return tx.PutGroup(state)
			}))
			const offset = 61 * 24 * time.Hour
			sender, bob = sender.openWithClockOffset(offset), bob.openWithClockOffset(offset)
			sender.sendDraft(types.Draft{Group: created.ID, Text: "2"})
			bob.syncAndExpectInbox("1", "2")
			stored, err := bob.GetGroup(created.ID)
			if isListed := slices.Contains(stored.Members, omitted.Fingerprint()); err != nil || !isListed {
				t.Errorf("the omitted member is listed: %t, error %v", isListed, err)
			}
		})
	}
}

func TestRestoredCreatorLearnsAnOldRemoval(t *testing.T) {
	testutil.SkipIfShort(t)
	created, alice, bob, carol := startGroup(t)
	backup := alice.writeBackup()
	bob.requireGroup(bob.RemoveGroupMember(t.Context(), created.ID, carol.Fingerprint()))
	syncInTurn(bob, alice)
	alice.relays.Clock().Jump(61 * 24 * time.Hour)
	restored := alice.restoreFrom(backup, false)
	bob.sendDraft(types.Draft{Group: created.ID, Text: "2"})
	restored.syncAndExpectInbox("2")
	isListed := slices.Contains(restored.requireGroup(restored.GetGroup(created.ID)).Members, carol.Fingerprint())
	if isListed {
		t.Error("the removed member is still listed")
	}
}

// keepsRemovedMemberAfterAbsence restores a member 61 days after a removal that its backup lacks.
// With deletesNotice, the next sender has deleted the notice, so that its References end before it.
func keepsRemovedMemberAfterAbsence(t *testing.T, deletesNotice, isSenderTheCreator bool) bool {
	created, sender, bob, removed := startGroup(t)
	if !isSenderTheCreator {
		sender, removed = removed, sender
	}
	backup := bob.writeBackup()
	sender.relays.Clock().Jump(time.Minute)
	sender.requireGroup(sender.RemoveGroupMember(t.Context(), created.ID, removed.Fingerprint()))
	syncInTurn(sender, bob)
	if deletesNotice {
		messages, err := sender.ListMessages(types.MessageQuery{Group: created.ID})
		require.NoError(t, err)
		_, err = sender.DeleteMessage(t.Context(), messages[len(messages)-1].ID)
		require.NoError(t, err)
		syncInTurn(sender, bob)
	}
	sender.relays.Clock().Jump(61 * 24 * time.Hour)
	restored := bob.restoreFrom(backup, false)
	sender.sendDraft(types.Draft{Group: created.ID, Text: "2"})
	restored.syncAndExpectInbox("1", "2")
	return slices.Contains(restored.requireGroup(restored.GetGroup(created.ID)).Members, removed.Fingerprint())
}

func TestAbsentMemberLearnsAnOldRemoval(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, deletesNotice := range map[string]bool{"any member": false, "creator without the notice": true} {
		t.Run(name, func(t *testing.T) {
			if keepsRemovedMemberAfterAbsence(t, deletesNotice, deletesNotice) {
				t.Error("the removed member is still listed")
			}
		})
	}
}

func TestDeletedNoticeHidesNoRemovalFromAnAbsentMember(t *testing.T) {
	testutil.SkipIfShort(t)
	if keepsRemovedMemberAfterAbsence(t, true, false) {
		t.Error("the removed member is still listed")
	}
}

// The sender has not heard of the omitted member, and has deleted the only message that References could name.
func TestMessageWithoutReferencesExpelsNoMemberOfAQuietGroup(t *testing.T) {
	created, omitted, bob, sender := startGroup(t)
	messages, err := sender.ListMessages(types.MessageQuery{Group: created.ID})
	require.NoError(t, err)
	_, err = sender.DeleteMessage(t.Context(), messages[0].ID)
	require.NoError(t, err)
	syncInTurn(sender, bob)
	require.NoError(t, sender.Store.Update(t.Context(), func(tx *store.Tx) error {
		state, err := chat.RequireGroup(tx, created.ID)
		require.NoError(t, err)
		state.Members = slices.DeleteFunc(state.Members, func(member group.Member) bool { return member.Fingerprint == omitted.Fingerprint() })
		return tx.PutGroup(state)
	}))
	sender.relays.Clock().Jump(61 * 24 * time.Hour)
	sender.sendDraft(types.Draft{Group: created.ID, Text: "2"})
	syncInTurn(bob)
	members := bob.requireGroup(bob.GetGroup(created.ID)).Members
	if !slices.Contains(members, omitted.Fingerprint()) {
		t.Errorf("the members are %v, expected the omitted one too", members)
	}
}

// The sender has blocked the remover, so its References end before the notice.
func TestBlockedRemoverHidesNoRemovalFromAnAbsentMember(t *testing.T) {
	testutil.SkipIfShort(t)
	created, remover, bob, sender := startGroup(t)
	removed := createTestDevice(t, remover.relays, 1)
	remover.importDevice(removed)
	remover.requireGroup(remover.AddGroupMember(t.Context(), created.ID, removed.Fingerprint()))
	remover.relays.WaitUntilSettled()
	syncInTurn(bob, sender)
	backup := bob.writeBackup()
	require.NoError(t, sender.Block(remover.Fingerprint()))
	remover.requireGroup(remover.RemoveGroupMember(t.Context(), created.ID, removed.Fingerprint()))
	remover.relays.WaitUntilSettled()
	syncInTurn(remover, sender, bob)
	sender.expectMembership(created.ID, removed, false)
	sender.relays.Clock().Jump(61 * 24 * time.Hour)
	restored := bob.restoreFrom(backup, false)
	sender.sendDraft(types.Draft{Group: created.ID, Text: "2"})
	restored.syncUntilStored("2")
	isListed := slices.Contains(restored.requireGroup(restored.GetGroup(created.ID)).Members, removed.Fingerprint())
	if isListed {
		t.Error("the removed member is still listed")
	}
}
