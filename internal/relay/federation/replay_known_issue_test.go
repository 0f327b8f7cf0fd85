package federation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/knownissue"
)

func TestKnownIssueReplayAfter45DaysIsStoredAgain(t *testing.T) {
	f := newRenewalFixture(t)
	f.checkReplyCodes([]address.Address{alice}, 250)
	nextUID := f.GetStatus(alice).NextUID
	f.Clock.Jump(46 * 24 * time.Hour)
	require.NoError(t, f.Mailboxes.Sweep(t.Context(), f.Clock.Now()))
	f.sendForward([]address.Address{alice})
	replayCount := f.GetStatus(alice).NextUID - nextUID
	knownissue.ExpectFailure(t, replayCount == 0, "the mailbox has stored %d replays, expected 0", replayCount)
}
