package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/format/notice"
)

// Alice never fetches the update, so only a lookup can find the move.
func TestDamageNoticeMakesTheDeviceLookUpItsContacts(t *testing.T) {
	relays, alice, bob := startChat(t, 4)
	bob.moveTo(2)
	mailbox := alice.getFirstLogin().Address
	for index, sender := range []string{"stranger.test", mailbox.Domain()} {
		message := fetch.Message{UID: 1, Raw: notice.FormatDamage(sender, "id@localhost", "keyupdate@relay3.test", time.Now())}
		require.NoError(t, alice.receiveBatch(t.Context(), mailbox, uint32(index+1), []fetch.Message{message}))
		err := alice.Lookups.Reconcile(t.Context())
		require.NoError(t, err)
		contact, err := alice.GetContact(bob.Fingerprint())
		require.NoError(t, err)
		if hasMove := contact.Addresses[0].Domain() == relays.Domain(2); hasMove != (sender == mailbox.Domain()) {
			t.Errorf("the contact has %v after a notice from %s", contact.Addresses, sender)
		}
	}
}
