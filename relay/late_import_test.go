package relay_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestImportAfterARunChangesNoPasswordAndNoKey(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	owner, config := importMailbox(t, relays), relays.Config(0)
	importedAt := relays.Clock().Now()
	relays.WaitUntil("the store shows the run after the import", func() bool {
		relays.Clock().Jump(time.Hour)
		return relays.Server(0).HasSavedClock(t.Context(), importedAt.Add(time.Minute))
	})
	relays.Stop(0)
	key, err := os.ReadFile(filepath.Join(config.Directory, config.DKIM.KeyFile))
	require.NoError(t, err)
	source := t.TempDir()
	require.NoError(t, os.CopyFS(source, fstest.MapFS{owner.Address.String() + "/new/1": {Data: relaytest.NewMail(t, "author@other.test")}, "stock.private": {Data: key}}))
	summary, err := relay.Import(t.Context(), config.Directory, relay.ImportOptions{MailboxesDirectory: source, DKIMKeyFile: filepath.Join(source, "stock.private")})
	require.NoError(t, err)
	require.True(t, summary.KeepsDKIMKey)
	after, err := relay.LoadConfig(config.Directory)
	require.NoError(t, err)
	require.Equal(t, config.DKIM, after.DKIM)
	relays.Restart(0)
	require.Len(t, relays.FetchMail(owner), 1)
}
