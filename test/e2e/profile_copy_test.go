package e2e

import (
	"os"
	"strings"
	"testing"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/relay/relaytest"
)

// copyProfileOfRelease copies a profile of the binary in the environment variable. The original then fetches a message from bob.
func copyProfileOfRelease(t *testing.T, variable string) (runOriginal func(...string) string, copied, bob *profile) {
	t.Parallel()
	relays, directory := relaytest.Start(t, 1, relaytest.Options{}), t.TempDir()
	runOriginal = newReleaseRunner(t, variable, directory, relays)
	runOriginal("init", "relay1.test", "--name", "Alice")
	bob, copied = createProfile(t, relays.NetworkFile(), "relay1.test"), &profile{t: t, directory: t.TempDir(), networkFile: relays.NetworkFile()}
	bob.importCards([]byte(runOriginal("contact", "export")))
	requireNoError(t, os.CopyFS(copied.directory, os.DirFS(directory)))
	bob.query(new(any), "send", "Alice", "first")
	runOriginal("sync")
	return runOriginal, copied, bob
}

func TestKnownIssueOriginalOnTheFirstReleaseGetsNoMailBesideItsCopy(t *testing.T) {
	runOriginal, copied, bob := copyProfileOfRelease(t, "VOSTOK_PREVIOUS_BINARY")
	bob.query(new(any), "send", "Alice", "second")
	for range 3 {
		for range 3 {
			copied.query(new(any), "sync")
		}
		runOriginal("sync")
	}
	inbox := runOriginal("inbox")
	knownissue.ExpectFailure(t, strings.Contains(inbox, "second"), "the original's inbox is %q, expected both messages", inbox)
}

func TestOriginalOnAnEarlierReleaseBecomesASiblingOfItsCopy(t *testing.T) {
	runOriginal, copied, bob := copyProfileOfRelease(t, "VOSTOK_DCDF494_BINARY")
	bob.query(new(any), "send", "Alice", "second")
	for range 6 {
		copied.query(new(any), "sync")
		runOriginal("sync")
	}
	requireNoError(t, compareLists("the copy's inbox", copied.listInbox(), []string{"first", "second"}))
	if inbox := runOriginal("inbox"); !strings.Contains(inbox, "second") {
		t.Errorf("the original's inbox is %q, expected both messages", inbox)
	}
}
