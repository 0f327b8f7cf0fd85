package relay_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay"
)

func TestRelayIsCreatedBackedUpAndRestoredThroughThePublicAPI(t *testing.T) {
	const domain, anyPort = "relay.test", "127.0.0.1:0"
	directory, restoredDirectory := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "restored")
	options := relay.InitOptions{Domain: domain, Listen: relay.ListenConfig{SMTP: anyPort, Submission: anyPort, IMAP: anyPort, HTTPS: anyPort}}
	authority, err := testnet.NewAuthority()
	requireNoError(t, err)
	options.CertificatePEM, options.KeyPEM, err = authority.Issue(domain)
	requireNoError(t, err)
	_, err = relay.Init(directory, options)
	requireNoError(t, err)

	caFile := filepath.Join(t.TempDir(), "ca.pem")
	requireNoError(t, os.WriteFile(caFile, authority.CertificatePEM(), 0o600))
	isolated, err := network.FromFile(network.File{CAFile: caFile})
	requireNoError(t, err)

	var backup bytes.Buffer
	runRelay := func(directory string, use func()) {
		if _, err := relay.GetStatus(t.Context(), directory); !errors.Is(err, relay.ErrNotRunning) {
			t.Fatalf("GetStatus before Start returned %v, expected ErrNotRunning", err)
		}
		config, err := relay.LoadConfig(directory)
		requireNoError(t, err)
		server, err := relay.Start(t.Context(), config, relay.Options{Network: isolated})
		requireNoError(t, err)
		defer func() { requireNoError(t, server.Close()) }()
		if status, err := relay.GetStatus(t.Context(), directory); err != nil || status.Domain != domain {
			t.Fatalf("status has the domain %q and the error %v, expected %q", status.Domain, err, domain)
		}
		use()
	}
	runRelay(directory, func() {
		_, err := relay.Backup(t.Context(), directory, &backup)
		requireNoError(t, err)
	})
	_, err = relay.Restore(t.Context(), restoredDirectory, &backup)
	requireNoError(t, err)
	runRelay(restoredDirectory, func() {})
}
