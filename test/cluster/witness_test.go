package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/witness"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// waitForGenerationAbove returns the generation of the replicated relay that its witness, the peer relay, has.
func (n *testNetwork) waitForGenerationAbove(client *api.Client, previous uint64) (generation uint64) {
	config, err := relay.LoadConfig(n.machines[0].directory)
	require.NoError(n.t, err)
	keyPEM, err := os.ReadFile(filepath.Join(config.Directory, config.DKIM.KeyFile))
	require.NoError(n.t, err)
	signer, err := mailauth.NewSigner(config.Domain, config.DKIM.Selector, keyPEM)
	require.NoError(n.t, err)
	waitUntil(n.t, func() error {
		sealed, err := client.GetRecord(n.t.Context(), peerDomain, witness.Options{Domain: config.Domain, Secret: signer.GetIssuerKey()}.GetRecordKey())
		if err != nil || sealed == nil || sealed.Sequence <= previous {
			return errors.Join(err, fmt.Errorf("the witness has no generation above %d", previous))
		}
		generation = sealed.Sequence
		return nil
	})
	return generation
}

func TestThreeNodesSkipUIDsOnlyAfterTheRollbackOfAll(t *testing.T) {
	n := startThreeNodes(t)
	load, nodes, copies := newWorkload(t, n.networkFile), n.machines[:relay.NodeCount], t.TempDir()
	login, generation := load.createAccount(replicatedDomain), n.waitForGenerationAbove(load.api, 0)
	restartNodes := func(editStore func(storeDirectory, copyDirectory string) error) (cursor api.DeviceCursor) {
		for _, member := range nodes {
			n.stop(member, syscall.SIGKILL)
		}
		for _, member := range nodes {
			require.NoError(t, editStore(filepath.Join(member.directory, "store"), filepath.Join(copies, member.host)))
		}
		n.start(nodes...)
		n.waitUntilRedundant()
		generation = n.waitForGenerationAbove(load.api, generation)
		load.retry(func(ctx context.Context) (err error) {
			cursor, err = relaytest.GetLastCursor(ctx, load.network, login)
			return err
		})
		return cursor
	}
	restartNodes(func(storeDirectory, copyDirectory string) error {
		return os.CopyFS(copyDirectory, os.DirFS(storeDirectory))
	})
	load.submitMail(login, []address.Address{login.Address})
	for range 3 {
		if cursor := restartNodes(func(string, string) error { return nil }); cursor.UID != 1 {
			t.Fatalf("the last UID is %d after a restart, expected 1", cursor.UID)
		}
	}
	cursor := restartNodes(func(storeDirectory, copyDirectory string) error {
		return errors.Join(os.RemoveAll(storeDirectory), os.Rename(copyDirectory, storeDirectory))
	})
	if cursor.UID <= 1 {
		t.Errorf("the last UID is %d after the rollback, expected a skip", cursor.UID)
	}
}
