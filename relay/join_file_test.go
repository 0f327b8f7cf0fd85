package relay_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestJoinedNodeHasTheTURNSecret(t *testing.T) {
	t.Parallel()
	secretPath, directory := filepath.Join(t.TempDir(), "secret"), t.TempDir()
	require.NoError(t, os.WriteFile(secretPath, []byte("shared secret"), 0o600))
	relays := relaytest.Start(t, 1, relaytest.Options{Configure: func(config *relay.Config) {
		config.Apps.TURNServer, config.Apps.TURNSecretFile = "turn.test:3478", secretPath
	}})
	relays.Stop(0)
	files, err := relay.Grow(t.Context(), relays.Config(0).Directory, [relay.NodeCount]string{"node1.test:7400", "node2.test:7400", "node3.test:7400"})
	require.NoError(t, err)
	config, err := relay.Join(directory, files[0], nil)
	require.NoError(t, err)
	if secret, err := os.ReadFile(filepath.Join(directory, config.Apps.TURNSecretFile)); string(secret) != "shared secret" {
		t.Errorf("apps.turn_secret_file has %q with the error %v, expected the secret of node 1", secret, err)
	}
}
