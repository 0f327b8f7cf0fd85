package interop

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestAppsGetLaterMailAndThenTheUnreadableMessage(t *testing.T) {
	t.Parallel()
	var unreadablePaths sync.Map
	fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if _, isUnreadable := unreadablePaths.Load(operation.Path); isUnreadable && operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}))
	relays := relaytest.Start(t, 2, relaytest.Options{ConfigureOptions: func(_ int, options *relay.Options) { options.FS = fileSystem }})
	sender, alice, bob := newDeltaChatUser(t, relays, 1, "Sender"), newVostokUser(t, relays, 0, "Alice"), newDeltaChatUser(t, relays, 0, "Bob")
	_, toAlice := sender.importCard(alice.exportCard())
	_, toBob := sender.importCard(bob.exportCard())
	_, fromSender := bob.importCard(sender.exportCard())
	alice.importCard(sender.exportCard())
	bob.callMethod(nil, "stop_io")
	// The read of a message with several chunks fails only after its response has begun.
	filePath, content := filepath.Join(t.TempDir(), "large.bin"), make([]byte, 400_000)
	_, _ = rand.Read(content) // It never fails.
	require.NoError(t, os.WriteFile(filePath, content, 0o600))
	sender.callMethod(nil, "send_msg", toAlice, map[string]any{"text": "unreadable", "file": filePath, "viewtype": "File"})
	sender.submitText(toBob, "unreadable")
	relays.WaitUntilSettled()
	relays.Stop(0)
	paths, err := filepath.Glob(filepath.Join(relays.Config(0).Directory, "store", "segments", "*"))
	require.NoError(t, err)
	relays.Restart(0) // The next start reads only later segments.
	relays.Stop(0)
	for _, path := range paths {
		unreadablePaths.Store(path, true)
	}
	relays.Restart(0)
	sender.submitText(toAlice, "later")
	sender.submitText(toBob, "later")
	relays.WaitUntilSettled()
	bob.callMethod(nil, "start_io")
	alice.waitForTexts("later")
	bob.waitForTexts(fromSender, "later")
	unreadablePaths.Clear()
	bob.waitForTexts(fromSender, "later", "unreadable")
	relays.WaitUntil("Alice has both texts and the file", func() bool { return len(alice.listTexts()) == 3 })
}
