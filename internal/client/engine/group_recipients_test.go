package engine

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// hasRowWithText also looks at the rows of chat that no command shows.
func (d *testDevice) hasRowWithText(chat, text string) bool {
	d.t.Helper()
	rows, err := profile.Read(d.Profile, func(tx *store.Tx) ([]store.Message, error) { return tx.ListChatRows(chat) })
	require.NoError(d.t, err)
	return slices.ContainsFunc(rows, func(row store.Message) bool { return row.Text == text })
}

func (d *testDevice) findMessageID(text string) int64 {
	d.t.Helper()
	messages, err := d.ListMessages(types.MessageQuery{Search: text})
	require.NoError(d.t, err)
	require.Len(d.t, messages, 1)
	return messages[0].ID
}

func TestEditGoesToNoLaterMember(t *testing.T) {
	t.Parallel()
	for name, isFromSibling := range map[string]bool{"author": false, "sibling": true} {
		t.Run(name, func(t *testing.T) {
			group, alice, bob, _ := startGroup(t)
			editor, dave := alice, createTestDevice(t, alice.relays, 3)
			if alice.importDevice(dave); isFromSibling {
				editor = alice.linkSibling()
			}
			alice.sendDraft(types.Draft{Group: group.ID, Text: "tpyo"})
			alice.requireGroup(alice.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
			syncInTurn(editor)
			require.NoError(t, editor.EditMessage(t.Context(), editor.findMessageID("tpyo"), "typo"))
			syncInTurn(alice, bob, dave)
			require.Contains(t, bob.listInbox(), "typo")
			require.False(t, dave.hasRowWithText(group.ID, "typo"))
		})
	}
}

func TestEditGoesToNobodyWhoseMessageWasCancelled(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	for _, draft := range []types.Draft{{Group: group.ID, Text: "to the group"}, {Contact: carol.Fingerprint(), Text: "to Carol"}} {
		_, err := alice.QueueDraft(t.Context(), draft)
		require.NoError(t, err)
	}
	require.NoError(t, alice.Block(carol.Fingerprint()))
	syncInTurn(alice, bob, alice)
	require.NoError(t, alice.Unblock(carol.Fingerprint()))
	for _, text := range []string{"to the group", "to Carol"} {
		require.NoError(t, alice.EditMessage(t.Context(), alice.findMessageID(text), "edited"))
	}
	syncInTurn(alice, bob, carol)
	require.Contains(t, bob.listInbox(), "edited")
	require.False(t, carol.hasRowWithText(group.ID, "edited"))
	require.False(t, carol.hasRowWithText(alice.Fingerprint().String(), "edited"))
}

func TestNoticeOfADepartureIsNotDeletedBeforeItsDelivery(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	bob.requireGroup(bob.openOfflineChat().RemoveGroupMember(t.Context(), group.ID, bob.Fingerprint()))
	noticeID := bob.findMessageID("I left")
	_, err := bob.DeleteMessage(t.Context(), noticeID)
	require.ErrorContains(t, err, "once it is delivered")
	syncInTurn(bob, alice, bob)
	alice.expectMembership(group.ID, bob, false)
	bob.relays.WaitUntil("the notice can be deleted", func() bool {
		syncDevices(bob)
		_, err := bob.DeleteMessage(t.Context(), noticeID)
		return err == nil
	})
}

func TestRestoredProfileKnowsTheChangesOfMembersSinceItsBackup(t *testing.T) {
	t.Parallel()
	for name, isOwnChange := range map[string]bool{"by the user": true, "by a member": false} {
		t.Run(name, func(t *testing.T) {
			group, alice, bob, carol := startGroup(t)
			dave, author, backup := createTestDevice(t, alice.relays, 3), bob, alice.writeBackup()
			if isOwnChange {
				author = alice
			}
			author.importDevice(dave)
			author.requireGroup(author.RemoveGroupMember(t.Context(), group.ID, carol.Fingerprint()))
			author.requireGroup(author.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
			syncInTurn(alice, dave)
			alice = alice.restoreFrom(backup, false)
			syncInTurn(alice)
			_, err := alice.SendDraft(t.Context(), types.Draft{Group: group.ID, Text: "secret"})
			require.NoError(t, err)
			dave.sendDraft(types.Draft{Group: group.ID, Text: "this brings the key"})
			syncInTurn(alice, carol, dave)
			require.NotContains(t, carol.listInbox(), "secret")
			require.Contains(t, dave.listInbox(), "secret")
		})
	}
}

func TestDepartureIsDatedAfterTheUsersLastMessage(t *testing.T) {
	group, alice, _, _ := startGroup(t)
	last, err := alice.SendDraft(t.Context(), types.Draft{Group: group.ID, Text: "goodbye"})
	require.NoError(t, err)
	alice.requireGroup(alice.RemoveGroupMember(t.Context(), group.ID, alice.Fingerprint()))
	notice, err := alice.GetMessage(alice.findMessageID("I left"))
	require.NoError(t, err)
	require.False(t, notice.SentAt.Before(last.SentAt.Add(time.Second)))
}

func TestEditOfAnEarlierReleasesMessageFollowsTheOrderWithinASecond(t *testing.T) {
	t.Parallel()
	for name, isAddedFirst := range map[string]bool{"added before": true, "added after": false} {
		t.Run(name, func(t *testing.T) {
			group, alice, _, _ := startGroup(t)
			dave := createTestDevice(t, alice.relays, 3)
			alice.importDevice(dave)
			steps := []func(){
				func() { alice.sendDraft(types.Draft{Group: group.ID, Text: "tpyo"}) },
				func() { alice.requireGroup(alice.AddGroupMember(t.Context(), group.ID, dave.Fingerprint())) },
			}
			if isAddedFirst {
				slices.Reverse(steps)
			}
			for _, step := range steps {
				step()
			}
			id := alice.findMessageID("tpyo")
			require.NoError(t, alice.Store.Update(t.Context(), func(tx *store.Tx) error {
				row, _, rowErr := tx.GetMessage(id)
				state, _, err := tx.GetGroup(group.ID)
				if err := errors.Join(rowErr, err); err != nil {
					return err
				}
				row.Details.Recipients, state.FindMember(dave.Fingerprint()).ChangedAt = nil, row.SentAt.Unix()
				return errors.Join(tx.SetMessageContent(row), tx.PutGroup(state))
			}))
			require.NoError(t, alice.EditMessage(t.Context(), id, "typo"))
			syncInTurn(alice, dave)
			require.Equal(t, isAddedFirst, dave.hasRowWithText(group.ID, "typo"))
		})
	}
}
