package e2e

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"example.org/vostok/relay/relaytest"
)

// requireOutput runs the binary, and checks its success and that stdout and
// stderr together contain each expected text.
func requireOutput(t *testing.T, arguments []string, succeeds bool, expected ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), executable, arguments...).CombinedOutput()
	for _, text := range expected {
		if (err == nil) != succeeds || !strings.Contains(string(output), text) {
			t.Fatalf("vostok %s returned %v, expected success = %t and %q in:\n%s", strings.Join(arguments, " "), err, succeeds, text, output)
		}
	}
}

func TestOperatorClosesARelayAndUserFollowsTheSuggestion(t *testing.T) {
	directory := t.TempDir()
	t.Cleanup(func() { _ = exec.Command(executable, "sim", "down", "--dir", directory).Run() })
	runSimUp(t, directory, "--relays", "2")
	networkFile := filepath.Join(directory, "network.json")
	alice, bob := createProfile(t, networkFile, "relay1.test"), createProfile(t, networkFile, "relay1.test")
	asOperator := func(arguments ...string) []string {
		return slices.Concat([]string{"relay"}, arguments, []string{"--dir", filepath.Join(directory, "relay1.test"), "--network", networkFile})
	}
	asAlice := func(arguments ...string) []string {
		return append(arguments, "--profile", alice.directory, "--network", networkFile)
	}
	requireOutput(t, asOperator("check"), true, "ok       imap", "warning  records")
	requireOutput(t, asAlice("move"), false, "no relay is suggested", "vostok move RELAY")
	requireOutput(t, asOperator("shutdown", "--date", "30.6.2099"), false, "expected YYYY-MM-DD")
	date := time.Now().AddDate(0, 0, 10).Format(time.DateOnly)
	requireOutput(t, asOperator("shutdown", "--date", date, "--suggest", "relay2.test", "relay9.test"), true,
		"less than a full drain", "warning: suggested relay relay9.test", "Sign-ups are closed")
	requireOutput(t, []string{"init", "relay1.test", "--profile", filepath.Join(t.TempDir(), "late"), "--network", networkFile}, false, "shuts down on "+date)

	waitUntil(t, func() error {
		var status struct{ Shutdowns []struct{ Relay string } }
		alice.query(new(any), "sync")
		if alice.query(&status, "status"); len(status.Shutdowns) == 0 {
			return errors.New("status has no shutdown notice")
		}
		return nil
	})
	requireOutput(t, asAlice("inbox"), true, "warning: your relay relay1.test shuts down", "will be replaced automatically")
	requireOutput(t, asAlice("move"), true, "@relay2.test")
	requireOutput(t, asOperator("forward", bob.listOwnAddresses()[0], "bob@relay2.test"), true, "is forwarded to bob@relay2.test")
	requireOutput(t, asOperator("status"), true, "2 (addresses: 2 draining, 0 retired)", date+", suggesting relay2.test, relay9.test")
}

func TestRelayInitPrintsRecordsAndCommandsNeedARunningRelay(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "relay")
	initRelay := []string{"relay", "init", "--dir", directory, "--domain", "Relay1.test"}
	requireOutput(t, initRelay, false, "missing flag --known-relay")
	requireOutput(t, append(initRelay, "--known-relay", "none"), true,
		"relay1.test. IN MX 10 relay1.test.", "vostok._domainkey.relay1.test. IN TXT", "Let's Encrypt")
	requireOutput(t, append(initRelay, "--known-relay", "relay2.test"), false, "already holds a relay")
	requireOutput(t, []string{"relay", "dns", "--dir", directory}, true, "_dmarc.relay1.test. IN TXT")
	requireOutput(t, []string{"relay", "shutdown", "--dir", directory, "--withdraw"}, false, "not running", "vostok relay run")
}

func TestOperatorMessageReachesUsersAsText(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice, path := createProfile(t, relays.NetworkFile(), "relay1.test"), filepath.Join(t.TempDir(), "message.txt")
	shutdown := []string{"relay", "shutdown", "--dir", relays.Config(0).Directory, "--date", "2099-03-04", "--message", path}
	requireOutput(t, shutdown, false, "no such file")
	for content, expected := range map[string]string{"Gr\xfc\xdfe": "not UTF-8", "\ufeff\r\n": "has no text", strings.Repeat("x", 4097): "exceeds 4096 bytes"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		requireOutput(t, shutdown, false, expected)
	}
	if announced := relays.GetStatus(0).Shutdown; announced != nil {
		t.Fatalf("a refused command has announced %+v", announced)
	}

	content, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("Grüße <b>\x1b[2J\r\nwarning: thanks\r\n")
	require.NoError(t, errors.Join(err, os.WriteFile(path, []byte(content), 0o600)))
	bob := createProfile(t, relays.NetworkFile(), "relay1.test")
	requireOutput(t, shutdown, true, "Announced the shutdown")
	relays.WaitUntilSettled()
	running := exec.CommandContext(t.Context(), executable, "run", "--profile", bob.directory, "--network", relays.NetworkFile())
	events, err := running.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, running.Start())
	var printed string
	for lines := bufio.NewScanner(events); !strings.Contains(printed, "thanks") && lines.Scan(); {
		printed += lines.Text() + "\n"
	}
	require.NoError(t, running.Process.Kill())
	const quoted = "relay1.test writes:\n> Grüße <b>\\x1b[2J\n> warning: thanks\n"
	if err := running.Wait(); !strings.HasSuffix(printed, quoted) {
		t.Errorf("run has printed %q and ended with %v, expected %q", printed, err, quoted)
	}
	for _, command := range []string{"sync", "status"} {
		requireOutput(t, []string{command, "--profile", alice.directory, "--network", relays.NetworkFile()}, true, quoted)
	}
	requireOutput(t, []string{"relay", "status", "--dir", relays.Config(0).Directory, "--json"}, true, `"awareness":{"has_other_address":0,"notified":2,"unnotified":0,"unnotifiable":0}`)
}
