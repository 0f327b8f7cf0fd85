package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay/relaytest"
)

// buildArguments adds the flags that select p.
func (p *profile) buildArguments(arguments ...string) []string {
	return slices.Concat([]string{"--profile", p.directory, "--network", p.networkFile}, arguments)
}

// requireFileKept checks that the command, with path as its last argument, fails
// and leaves that file unchanged.
func requireFileKept(t *testing.T, arguments []string, path, expectedError string) {
	t.Helper()
	before, err := os.ReadFile(path)
	require.NoError(t, err)
	requireOutput(t, append(slices.Clone(arguments), path), false, expectedError)
	if after, err := os.ReadFile(path); err != nil || !bytes.Equal(after, before) {
		t.Errorf("%v changed %s (read error: %v)", arguments, path, err)
	}
}

func TestDeviceExportReplacesOnlyALinkFile(t *testing.T) {
	t.Parallel()
	networkFile := relaytest.Start(t, 1, relaytest.Options{}).NetworkFile()
	alice := createProfile(t, networkFile, "relay1.test")
	directory := t.TempDir()
	linkFile, document := filepath.Join(directory, "link"), filepath.Join(directory, "notes.txt")
	require.NoError(t, os.WriteFile(document, []byte("notes"), 0o600))
	alice.query(new(any), "device", "export", linkFile)
	alice.query(new(any), "device", "export", linkFile)
	phone := &profile{t: t, directory: filepath.Join(directory, "phone"), networkFile: networkFile}
	phone.query(new(any), "device", "import", linkFile)

	export := alice.buildArguments("device", "export")
	requireFileKept(t, export, document, "is not a link file")
	requireFileKept(t, export, filepath.Join(phone.directory, "profile.db"), "is not a link file")
	requireOutput(t, alice.buildArguments("device", "export", "-"), false, "cannot write to standard output")
}

func TestRelayBackupReplacesOnlyABackup(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	relayDirectory, backupFile := filepath.Join(directory, "relay"), filepath.Join(directory, "backup.tar")
	requireOutput(t, []string{"relay", "init", "--dir", relayDirectory, "--domain", "relay1.test", "--known-relay", "none"}, true, "Wrote")
	backup := []string{"relay", "backup", "--dir", relayDirectory}
	for range 2 {
		requireOutput(t, append(backup, backupFile), true, "Backed up")
	}
	requireFileKept(t, backup, filepath.Join(relayDirectory, "dkim.key"), "is not a relay backup")
	requireOutput(t, append(backup, directory), false, "is not a regular file")
	requireOutput(t, append(backup, "-"), false, "cannot write to standard output")
}

func TestRelayInitRefusesUnusableCertificateSettings(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	authority, err := testnet.NewAuthority()
	require.NoError(t, err)
	for _, domain := range []string{"relay1.test", "relay2.test"} {
		certificatePEM, keyPEM, err := authority.Issue(domain)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, domain+".crt"), certificatePEM, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(directory, domain+".key"), keyPEM, 0o600))
	}
	relayDirectory := filepath.Join(directory, "relay")
	initRelay := []string{"relay", "init", "--dir", relayDirectory, "--domain", "https://Relay1.test/", "--known-relay", "https://Relay2.test/"}
	initWithFiles := func(certificate, key string) []string {
		return append(initRelay, "--certificate", filepath.Join(directory, certificate), "--key", filepath.Join(directory, key))
	}
	requireOutput(t, initWithFiles("missing.crt", "relay1.test.key"), false, "missing.crt: no such file")
	requireOutput(t, initWithFiles("relay1.test.key", "relay1.test.crt"), false, "load --certificate and --key")
	requireOutput(t, initWithFiles("relay2.test.crt", "relay2.test.key"), false, "not relay1.test")
	requireOutput(t, append(initRelay, "--email", "operator"), false, "expected a mail address")
	requireOutput(t, []string{"relay", "status", "--dir", relayDirectory}, false, "no relay in", "--dir DIR")
	requireOutput(t, initWithFiles("relay1.test.crt", "relay1.test.key"), true, "Wrote")
}

func TestClientCommandsNameTheNextStepAfterATypo(t *testing.T) {
	t.Parallel()
	networkFile := relaytest.Start(t, 1, relaytest.Options{}).NetworkFile()
	content, err := os.ReadFile(networkFile)
	require.NoError(t, err)
	editedNetworkFile := networkFile + ".edited"
	require.NoError(t, os.WriteFile(editedNetworkFile, append([]byte("\ufeff"), content...), 0o600))
	alice, bob := createProfile(t, editedNetworkFile, "relay1.test"), createProfile(t, networkFile, "relay1.test")
	alice.importCards(bob.exportCard())

	requireOutput(t, alice.buildArguments("send", bob.Fingerprint, "two", "words"), false, "put quotes around")
	requireOutput(t, alice.buildArguments("send", bob.Fingerprint, "-5 degrees"), false, "put -- before")
	requireOutput(t, alice.buildArguments("send", bob.Fingerprint, "--", "-5 degrees"), true, "Sent")
	alice.query(new(any), "contact", "block", bob.Fingerprint)
	requireOutput(t, alice.buildArguments("send", bob.Fingerprint, "text"), false, "contact unblock "+bob.Fingerprint)
	requireOutput(t, alice.buildArguments("move", ""), false, "RELAY is empty")
	requireOutput(t, append([]string{"__complete"}, alice.buildArguments("address", "remove", "")...), true, alice.listOwnAddresses()[0])
	requireOutput(t, []string{"completion", "bsh"}, false, `unknown subcommand "bsh"`)
	requireOutput(t, []string{"help", "nope"}, false, `unknown help topic "nope"`)
	requireOutput(t, []string{"help", "relay", "nope"}, false, "vostok relay --help")
	requireOutput(t, []string{"help", "relay", "node"}, true, "three nodes")
	requireOutput(t, alice.buildArguments("history", "--group", ""), false, "vostok group list")
	requireOutput(t, []string{"completion", "bash"}, true, "__start_vostok")
	requireOutput(t, []string{"--version"}, true, "vostok version")
}

func TestSyncAndStatusDescribeMovesOffAStoppedRelay(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{})
	alice, bob := createProfile(t, relays.NetworkFile(), "relay1.test"), createProfile(t, relays.NetworkFile(), "relay2.test")
	alice.importCards(bob.exportCard())
	bob.importCards(alice.exportCard())
	relays.Stop(0)
	for _, relay := range []string{"relay2.test", "relay3.test"} {
		alice.query(new(any), "move", relay, "--now", "--wait")
	}
	requireOutput(t, alice.buildArguments("sync"), true, "warning: operation failed and will be retried (operation: fetch draining mailbox): ")
	requireOutput(t, alice.buildArguments("status"), true, "@relay1.test, forwarding not confirmed")

	var result struct {
		UpdatedContacts int `json:"updated_contacts"`
	}
	if bob.query(&result, "sync"); result.UpdatedContacts != 1 {
		t.Errorf("updated_contacts is %d after two updates from one contact, expected 1", result.UpdatedContacts)
	}
}
