package relay_test

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay/relaytest"
)

func TestDrainForwardsAgainWhatItsTargetHasDamaged(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	mover, target := relays.CreateAccount(0), relays.CreateAccount(1)
	mail := submitMails(t, relays, mover, 1)[0]
	_, err := relays.API().PutDrain(t.Context(), mover, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	require.NoError(t, err)
	relays.WaitUntil("the target has the mail", func() bool { return len(relays.FetchMail(target)) == 1 })
	relays.WaitUntilSettled()
	relays.Stop(1)
	path, content, offset := findStoredMail(t, relays.Config(1).Directory, mail)
	content[offset] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	relays.Restart(1)
	relays.WaitUntil("the target has an intact copy", func() bool {
		relays.Clock().Jump(time.Minute)
		return slices.ContainsFunc(relays.FetchMail(target), func(fetched []byte) bool { return bytes.HasSuffix(fetched, mail) })
	})
}
