package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/relay/relaytest"
)

// newReleaseRunner returns a function that runs the binary in the environment variable on the
// profile in directory. It skips the test if that variable is not set.
func newReleaseRunner(t *testing.T, variable, directory string, relays *relaytest.Network) func(arguments ...string) string {
	if os.Getenv(variable) == "" {
		t.Skipf("%s is not set", variable)
	}
	return func(arguments ...string) string {
		t.Helper()
		arguments = append(arguments, "--profile", directory, "--network", relays.NetworkFile())
		output, err := exec.CommandContext(t.Context(), os.Getenv(variable), arguments...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v: %s", arguments, err, output)
		}
		return string(output)
	}
}

func TestKnownIssueSiblingOfTheFirstReleaseUpdatesADeletedContact(t *testing.T) {
	t.Parallel()
	relays, linkFile := relaytest.Start(t, 2, relaytest.Options{}), filepath.Join(t.TempDir(), "link")
	runPhone := newReleaseRunner(t, "VOSTOK_PREVIOUS_BINARY", t.TempDir(), relays)
	runPhone("init", "relay1.test", "--name", "Alice")
	bob, laptop := createProfile(t, relays.NetworkFile(), "relay1.test"), &profile{t: t, directory: t.TempDir(), networkFile: relays.NetworkFile()}
	bob.importCards([]byte(runPhone("contact", "export")))
	bob.query(new(any), "send", "Alice", "1")
	runPhone("sync")
	runPhone("device", "export", linkFile)
	laptop.query(new(any), "device", "import", linkFile)
	laptop.query(laptop, "status")
	expected := laptop.listOwnAddresses()
	requireNoError(t, compareLists("the stored list", bob.findAddresses(laptop), expected))
	laptop.query(new(any), "contact", "delete", bob.Fingerprint)
	laptop.query(new(any), "move", "relay2.test", "--now", "--retire-locator")
	for range 3 {
		relays.WaitUntilSettled()
		runPhone("sync")
		laptop.query(new(any), "sync")
	}
	bob.query(new(any), "sync")
	knownissue.ExpectFailure(t, slices.Equal(bob.findAddresses(laptop), expected), "the deleted contact has the new address")
}

func TestKnownIssueReactionStaysTextWithoutAnUpgradedSibling(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	alice := &profile{t: t, directory: t.TempDir(), networkFile: relays.NetworkFile()}
	runFirstRelease := newReleaseRunner(t, "VOSTOK_PREVIOUS_BINARY", alice.directory, relays)
	runFirstRelease("init", "relay1.test", "--name", "Alice")
	bob := createProfile(t, relays.NetworkFile(), "relay1.test")
	bob.importCards([]byte(runFirstRelease("contact", "export")))
	bob.query(new(any), "send", "Alice", "text")
	bob.query(new(any), "message", "react", "1", "+")
	relays.WaitUntilSettled()
	runFirstRelease("sync")
	alice.query(new(any), "sync")
	var inbox []struct{ Text string }
	alice.query(&inbox, "inbox")
	knownissue.ExpectFailure(t, len(inbox) < 2, "inbox = %q, expected no reaction as a message", inbox)
}
