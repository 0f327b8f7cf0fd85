package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay/relaytest"
)

func TestInvitedUserSendsSeveralFilesOnceAndPagesThroughThem(t *testing.T) {
	t.Parallel()
	networkFile := relaytest.Start(t, 1, relaytest.Options{}).NetworkFile()
	alice, bob := createProfile(t, networkFile, "relay1.test"), createProfile(t, networkFile, "relay1.test")
	var invitation struct{ Link string }
	alice.query(&invitation, "invite", "--image", filepath.Join(t.TempDir(), "code.png"))
	bob.query(new(any), "join", invitation.Link, "--timeout", "0")

	arguments := []string{"send", alice.Fingerprint, "text", "--idempotency-key", "key"}
	for _, name := range []string{"a,1", "b", "c"} {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(name), 0o600))
		arguments = append(arguments, "--file", path)
	}
	waitUntil(t, func() error {
		alice.query(new(any), "sync")
		bob.query(new(any), "sync")
		_, err := bob.run(nil, arguments...)
		return err
	})
	for _, command := range [][]string{arguments, {"send", alice.Fingerprint, "last"}} {
		_, err := bob.run(nil, command...)
		require.NoError(t, err)
	}

	waitUntil(t, func() error {
		alice.query(new(any), "sync")
		var entries []string
		for lastID := 0; ; {
			var page []struct {
				ID          int
				Text        string
				Attachments []struct{ Name string }
			}
			if alice.query(&page, "inbox", "--after", strconv.Itoa(lastID), "--limit", "2"); len(page) == 0 {
				slices.Sort(entries)
				return compareLists("Alice's pages", entries, []string{"[{b}]", "[{c}]", "last[]", "text[{a,1}]"})
			}
			for _, message := range page {
				entries, lastID = append(entries, message.Text+fmt.Sprint(message.Attachments)), message.ID
			}
		}
	})
}
