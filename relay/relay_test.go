package relay_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay"
)

func TestRelayIsCreatedBackedUpAndRestoredThroughThePublicAPI(t *testing.T) {
	const domain, anyPort = "relay.test", "127.0.0.1:0"
	directory, restoredDirectory := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "restored")
	options := relay.InitOptions{Domain: domain, Listen: relay.ListenConfig{SMTP: anyPort, Submission: anyPort, IMAP: anyPort, HTTPS: anyPort}}
	authority, err := testnet.NewAuthority()
	require.NoError(t, err)
	options.CertificatePEM, options.KeyPEM, err = authority.Issue(domain)
	require.NoError(t, err)
	_, err = relay.Init(directory, options)
	require.NoError(t, err)

	caFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(caFile, authority.CertificatePEM(), 0o600))
	isolated, err := network.FromFile(network.File{CAFile: caFile})
	require.NoError(t, err)

	var backup bytes.Buffer
	runRelay := func(directory string, use func()) {
		if _, err := relay.GetStatus(t.Context(), directory); !errors.Is(err, relay.ErrNotRunning) {
			t.Fatalf("GetStatus before Start returned %v, expected ErrNotRunning", err)
		}
		config, err := relay.LoadConfig(directory)
		require.NoError(t, err)
		server, err := relay.Start(t.Context(), config, relay.Options{Network: isolated})
		require.NoError(t, err)
		defer func() { require.NoError(t, server.Close()) }()
		if status, err := relay.GetStatus(t.Context(), directory); err != nil || status.Domain != domain {
			t.Fatalf("status has the domain %q and the error %v, expected %q", status.Domain, err, domain)
		}
		use()
	}
	runRelay(directory, func() {
		_, err := relay.Backup(t.Context(), directory, &backup)
		require.NoError(t, err)
	})
	_, err = relay.Restore(t.Context(), restoredDirectory, &backup)
	require.NoError(t, err)
	runRelay(restoredDirectory, func() {})
}
