package relay_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay"
)

func TestRestoreIgnoresTheSettingsOfAnEarlierInstallation(t *testing.T) {
	relays := startRelayWithCopies(t)
	closingNetwork{Network: relays, t: t}.announceShutdown(40 * day)
	waitForCopies(relays)
	relays.Stop(0)
	directory := relays.Config(0).Directory
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "store")), os.RemoveAll(filepath.Join(directory, relay.StoreMarkerName))))
	relays.Restart(0)
	waitForCopies(relays)
	backUpRelay(t, relays)()
	waitWithRetries(relays, "the recovery has ended", func() bool { return !relays.Server(0).IsRecovering(t.Context()) })
	require.Nil(t, relays.GetStatus(0).Shutdown)
}
