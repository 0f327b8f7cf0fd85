package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/testutil"
)

func (d *testDevice) deleteFirstMessage() {
	d.t.Helper()
	messages, err := d.ListMessages(types.MessageQuery{})
	require.NoError(d.t, err)
	_, err = d.DeleteMessage(d.t.Context(), messages[0].ID)
	require.NoError(d.t, err)
}

// restoreAfterLocalDeletion returns a phone that has compared only with the laptop, which has deleted
// the message "1" from bob. The tablet has that message.
func restoreAfterLocalDeletion(t *testing.T) (bob, laptop, tablet, phone *testDevice) {
	_, bob, laptop = startChat(t, 2)
	tablet = laptop.linkSibling()
	backup := laptop.writeBackup()
	bob.sendText(laptop, "1", types.MessageStateSubmitted)
	syncInTurn(laptop, tablet, laptop)
	laptop.deleteFirstMessage()
	phone = laptop.restoreFrom(backup, true)
	runComparison(phone, laptop)
	return bob, laptop, tablet, phone
}

func TestLocalDeletionDoesNotReachARestoredDevice(t *testing.T) {
	_, laptop, tablet, phone := restoreAfterLocalDeletion(t)
	expectConvergence(phone, laptop)
	syncInTurn(tablet, phone, laptop)
	phone.expectTexts("1")
	laptop.expectTexts()
}

func TestHistoryRevivesNoPlaceholderThatWasDeletedEverywhere(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, deleteEverywhere := range map[string]func(bob, phone *testDevice){
		"by its author":    func(bob, _ *testDevice) { bob.deleteFirstMessage() },
		"with its contact": func(bob, phone *testDevice) { require.NoError(phone.t, phone.DeleteContact(bob.Fingerprint())) },
	} {
		t.Run(name, func(t *testing.T) {
			bob, _, tablet, phone := restoreAfterLocalDeletion(t)
			require.NoError(t, tablet.readBeforeSending(t.Context()))
			deleteEverywhere(bob, phone)
			syncInTurn(phone)
			_, err := tablet.Siblings.Reconcile(t.Context())
			require.NoError(t, err)
			syncInTurn(phone)
			phone.expectTexts()
		})
	}
}
