package server_test

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/relay/server"
	"example.org/vostok/relay/relaytest"
)

func TestKnownIssueUnreadableMessageBlocksLaterMail(t *testing.T) {
	var fileSystem vfs.FS
	relays := relaytest.Start(t, 1, relaytest.Options{ConfigureOptions: func(_ int, options *server.Options) { options.FS = fileSystem }})
	login := relays.CreateAccount(0)
	unreadable := submitMails(t, relays, login, 1)[0]
	relays.Stop(0)
	path, _, _ := findStoredMail(t, relays.Config(0).Directory, unreadable)
	relays.Restart(0) // The next start reads only later segments.
	later := submitMails(t, relays, login, 1)[0]
	fileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == path {
			return syscall.EIO
		}
		return nil
	}))
	relays.Restart(0)
	isLater := func(mail []byte) bool { return bytes.Contains(mail, later[len(later)/2:]) }
	fetched, err := relaytest.FetchMail(t.Context(), relays.Network(), login)
	knownissue.ExpectFailure(t, slices.ContainsFunc(fetched, isLater), "the intact message was not fetched: %v", err)

	_, err = relays.Server(0).AcceptDamage(t.Context())
	if requireNoError(t, err); !slices.ContainsFunc(relays.FetchMail(login), isLater) {
		t.Error("the intact message was not fetched after AcceptDamage")
	}
}
