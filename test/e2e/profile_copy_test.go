package e2e

import (
	"os"
	"strings"
	"testing"

	"example.org/vostok/relay/relaytest"
)

func TestOriginalOnAnEarlierReleaseBecomesASiblingOfItsCopy(t *testing.T) {
	t.Parallel()
	relays, directory := relaytest.Start(t, 1, relaytest.Options{}), t.TempDir()
	runOriginal := newReleaseRunner(t, "VOSTOK_DCDF494_BINARY", directory, relays)
	runOriginal("init", "relay1.test", "--name", "Alice")
	bob, copied := createProfile(t, relays.NetworkFile(), "relay1.test"), &profile{t: t, directory: t.TempDir(), networkFile: relays.NetworkFile()}
	bob.importCards([]byte(runOriginal("contact", "export")))
	requireNoError(t, os.CopyFS(copied.directory, os.DirFS(directory)))
	bob.query(new(any), "send", "Alice", "first")
	runOriginal("sync")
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
