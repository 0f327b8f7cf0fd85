package relay_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// overrideFixture has forwarded two messages of owner to earlier, where only the first is fetched.
type overrideFixture struct {
	*relaytest.Network
	owner, earlier, added api.Credentials
	unfetched             []byte
}

func (f overrideFixture) setTargets(t *testing.T, logins ...api.Credentials) {
	forward := relay.Forward{Address: f.owner.Address.String()}
	for _, login := range logins {
		forward.ForwardTo = append(forward.ForwardTo, login.Address.String())
	}
	_, err := f.Server(0).SetForward(t.Context(), forward)
	require.NoError(t, err)
}

func startOverrideFixture(t *testing.T) overrideFixture {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	owner, earlier, added := relays.CreateAccount(0), relays.CreateAccount(1), relays.CreateAccount(2)
	f := overrideFixture{Network: relays, owner: owner, earlier: earlier, added: added}
	f.setTargets(t, earlier)
	for range 2 {
		require.NoError(t, relays.SubmitMail(added, relaytest.NewMail(t, added.Address), owner.Address))
		relays.WaitUntilSettled()
	}
	relays.WaitUntil("the earlier target has confirmed the mail", func() bool {
		status, err := relays.API().GetDrain(t.Context(), owner)
		return err == nil && status.PendingCount == 0 && !status.HasBacklog
	})
	forwarded := relays.FetchMail(earlier)
	require.Len(t, forwarded, 2)
	_, err := relaytest.RunIMAPCommands(t.Context(), relays.Network(), earlier, "SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "EXPUNGE")
	require.NoError(t, err)
	f.unfetched = forwarded[1]
	return f
}

func TestAddedTargetGetsOnlyTheMailThatStaysUnfetchedAtTheEarlierOne(t *testing.T) {
	f := startOverrideFixture(t)
	f.setTargets(t, f.earlier, f.added)
	f.Clock().Jump(9 * day)
	f.WaitUntil("the added target has mail", func() bool { return len(f.FetchMail(f.added)) > 0 })
	f.WaitUntilSettled()
	require.Equal(t, [][]byte{f.unfetched}, f.FetchMail(f.added))
}

func TestOldAddressShowsDeltaChatTheMailThatStaysUnfetchedAtItsTarget(t *testing.T) {
	f := startOverrideFixture(t)
	search := "UID FETCH " + strconv.Itoa(int(f.GetLastCursor(f.owner).UID)+1) + ":99999 (RFC822.SIZE)"
	countNewMail := func() int {
		responses, err := relaytest.RunIMAPCommands(t.Context(), f.Network.Network(), f.owner, `ID ("name" "Delta Chat")`, "SELECT INBOX", search)
		require.NoError(t, err)
		return strings.Count(responses, "RFC822.SIZE")
	}
	f.WaitUntil("the target has answered in time", func() bool { return countNewMail() == 0 })
	f.Clock().Jump(9 * day)
	f.WaitUntil("the mail has returned", func() bool { return countNewMail() > 0 })
	require.Equal(t, 1, countNewMail())
	stored := f.FetchMail(f.owner)
	require.Len(t, stored, 2)
	require.Equal(t, f.unfetched, stored[1])
}
