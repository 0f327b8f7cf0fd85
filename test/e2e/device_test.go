package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/relay/relaytest"
)

// crashAt runs a command that must reach the crash point.
func (p *profile) crashAt(point string, arguments ...string) {
	p.t.Helper()
	if _, err := p.run([]string{crashpoint.EnvironmentVariable + "=" + point}, arguments...); !errors.Is(err, errCrashed) {
		p.t.Fatalf("%v did not reach %s: %v", arguments, point, err)
	}
}

func TestLinkingSurvivesCrashes(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice, bob := createProfile(t, relays.NetworkFile(), "relay1.test"), createProfile(t, relays.NetworkFile(), "relay1.test")
	bob.importCards(alice.exportCard())
	linkFile := filepath.Join(t.TempDir(), "link")
	alice.crashAt("client.device.after-reserve", "device", "export", linkFile)
	alice.crashAt("client.device.after-link", "device", "export", linkFile)
	bob.query(new(any), "send", alice.Fingerprint, "between export and import")
	alice.query(new(any), "sync")

	phone := &profile{t: t, directory: filepath.Join(t.TempDir(), "phone"), networkFile: relays.NetworkFile()}
	phone.crashAt("client.device.after-import", "device", "import", linkFile, "--name", "phone")
	phone.query(new(any), "sync")
	require.NoError(t, compareLists("the phone's inbox", phone.listInbox(), []string{"between export and import"}))

	phone.query(new(any), "contact", "rename", bob.Fingerprint, "Robert")
	phone.crashAt("client.sibling.after-submit", "sync")
	phone.query(new(any), "send", "Robert", "from the phone")
	alice.query(new(any), "sync")
	output, err := alice.run(nil, "history", "Robert")
	if err != nil || len(regexp.MustCompile(`you to Robert \((delivered|unconfirmed)\): from the phone`).FindAll(output, -1)) != 1 {
		t.Errorf("history printed %q, error %v", output, err)
	}

	alice.query(new(any), "device", "remove", "phone")
	if _, err := phone.run(nil, "sync"); err == nil || !strings.Contains(err.Error(), "was removed") {
		t.Errorf("sync on the removed device: %v", err)
	}
}

func TestGroupCommandsCarryAFile(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice, bob := createProfile(t, relays.NetworkFile(), "relay1.test"), createProfile(t, relays.NetworkFile(), "relay1.test")
	alice.importCards(bob.exportCard())
	path, outputDirectory := filepath.Join(t.TempDir(), "route.gpx"), t.TempDir()
	require.NoError(t, os.WriteFile(path, []byte("north"), 0o600))
	alice.query(new(any), "group", "create", "Hiking", bob.Fingerprint)
	alice.query(new(any), "group", "send", "hiking", "\x1b[2Jroute", "--file", path)

	bob.query(new(any), "sync")
	if output, err := bob.run(nil, "inbox"); err != nil || !strings.Contains(string(output), ` in Hiking: \x1b[2Jroute`) {
		t.Errorf("inbox printed %q, error %v", output, err)
	}
	bob.query(new(any), "attachment", "save", "1", "--dir", outputDirectory)
	if data, err := os.ReadFile(filepath.Join(outputDirectory, "route.gpx")); err != nil || string(data) != "north" {
		t.Errorf("saved %q, error %v", data, err)
	}
	if _, err := bob.run(nil, "attachment", "save", "1", "--dir", outputDirectory); err == nil {
		t.Error("attachment save replaced a file")
	}
}
