package engine

import (
	"testing"

	"example.org/vostok/client/types"
)

func TestDeletionWithdrawsOnlyLastSeenOfAStranger(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		interact func(user, stranger *testDevice)
		isSeen   bool
	}{
		"nothing":        {func(_, _ *testDevice) {}, false},
		"second message": {func(user, stranger *testDevice) { stranger.sendText(user, "2", types.MessageStateSubmitted) }, true},
		"reply":          {func(user, stranger *testDevice) { user.sendText(stranger, "2", types.MessageStateSubmitted) }, true},
		"import":         {(*testDevice).importDevice, true},
	} {
		t.Run(name, func(t *testing.T) {
			_, stranger, user := startChat(t, 2)
			stranger.sendText(user, "1", types.MessageStateSubmitted)
			syncInTurn(user)
			test.interact(user, stranger)
			stranger.deleteFirstMessage()
			syncInTurn(user)
			if contact, err := user.GetContact(stranger.Fingerprint()); err != nil || contact.LastSeen.IsZero() == test.isSeen {
				t.Errorf("LastSeen = %v, expected a time: %t; error %v", contact.LastSeen, test.isSeen, err)
			}
		})
	}
}
