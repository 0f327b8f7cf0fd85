package relay_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/relay/relaytest"
)

func requireLineageContains(t *testing.T, relays *relaytest.Network, position api.Position, isExpected bool) {
	t.Helper()
	if lineage := relays.Server(0).GetStore().GetLineage(); lineage.Contains(position) != isExpected {
		t.Fatalf("lineage %v contains %v: %v, expected %v", lineage, position, !isExpected, isExpected)
	}
}

func TestLineageSurvivesARestartAndEndsAtARestoredBackup(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	login := relays.CreateAccount(0)
	backedUp := relays.Server(0).GetStore().GetPosition()
	restore := backUpRelay(t, relays)
	submitMails(t, relays, login, 1)
	lost := relays.Server(0).GetStore().GetPosition()
	relays.Stop(0)
	relays.Restart(0)
	requireLineageContains(t, relays, lost, true)
	restore()
	requireLineageContains(t, relays, backedUp, true)
	requireLineageContains(t, relays, lost, false)
}

func TestAcceptedDamageBeginsANewLineage(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	mails := submitMails(t, relays, relays.CreateAccount(0), 10)
	position := relays.Server(0).GetStore().GetPosition()
	_, err := relays.Server(0).AcceptDamage(t.Context())
	require.NoError(t, err)
	requireLineageContains(t, relays, position, true)
	relays.Stop(0)
	path, content, offset := findStoredMail(t, relays.Config(0).Directory, mails[1])
	content[offset] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	relays.Restart(0)
	relays.WaitUntil("the relay finds the damage", func() bool { return len(relays.Server(0).ListDamage(t.Context())) == 1 })
	_, err = relays.Server(0).AcceptDamage(t.Context())
	require.NoError(t, err)
	requireLineageContains(t, relays, position, false)
}
