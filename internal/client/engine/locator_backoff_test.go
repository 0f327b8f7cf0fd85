package engine

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
)

func TestMoveWritesTheLocatorDespiteABackoff(t *testing.T) {
	_, _, bob := startChat(t, 3)
	host := bob.getFirstLogin().Address.Domain()
	require.NoError(t, bob.Records.UpdateAccount(t.Context(), func(_ *store.Tx, a *announce.Account, now time.Time) error {
		for range 20 {
			announce.ApplyLocatorWrite(a, host, a.State.Version(), errors.New("connection refused"), now)
		}
		return nil
	}))
	bob.moveTo(2)
	a, err := bob.Records.ReadAccount()
	require.NoError(t, err)
	if written := a.Progress.Locators[host]; written.Digest != strconv.FormatUint(uint64(a.State.Version()), 10) {
		t.Errorf("the locator on %s is %+v, expected version %d", host, written, a.State.Version())
	}
}
