package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
)

func TestTextThatAnotherProcessDeletesLeavesEveryFile(t *testing.T) {
	const secret = "secret-text"
	bob, directory := certtest.NewUser(t, "bob@relay2.test"), t.TempDir()
	d := seedOfflineDevice(t, directory, bob)
	defer func() { require.NoError(t, d.Close()) }()
	d.receiveMail(d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: secret}))
	// A kill during an export leaves its temporary file.
	var temporaryPaths []string
	var snapshot []byte
	err := d.Store.Export(t.Context(), filepath.Join(directory, "link"), func(*store.Tx) error { return nil }, func() error {
		if temporaryPaths, _ = filepath.Glob(filepath.Join(directory, ".vostok-*.tmp")); len(temporaryPaths) == 1 {
			snapshot, _ = os.ReadFile(temporaryPaths[0])
		}
		return io.ErrClosedPipe
	})
	if !bytes.Contains(snapshot, []byte(secret)) {
		t.Fatalf("Export has the temporary files %v, expected one with the text; error %v", temporaryPaths, err)
	}
	require.NoError(t, os.WriteFile(temporaryPaths[0], snapshot, 0o600))
	other, err := Open(directory, types.Options{})
	require.NoError(t, err)
	_, err = other.DeleteMessage(t.Context(), 1)
	require.NoError(t, errors.Join(err, other.Close(), d.syncChat(t.Context())))
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	for _, path := range paths {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(secret)) {
			t.Errorf("%s still holds the text", filepath.Base(path))
		}
	}
}

func TestExpiredHistoryCausesNoEvent(t *testing.T) {
	bob := certtest.NewUser(t, "bob@relay2.test")
	d := newOfflineDevice(t, bob)
	document := fmt.Sprintf(`{"messages":[{"contact":%q,"message_id":"a","text":"expired","expires_at":"2020-01-01T00:00:00Z"}]}`, bob.Identity.Fingerprint())
	d.receiveDated(d.user, time.Now(), pgpmime.Message{Headers: map[string]string{chat.HeaderContactSync: "history-1"}, Attachments: []pgpmime.Attachment{{FileName: "sync.json", Data: []byte(document)}}})
	for _, event := range d.events {
		if stored, isStored := event.(types.MessageStored); isStored {
			t.Errorf("event has the text %q", stored.Message.Text)
		}
	}
}

func TestSyncAndSendEraseExpiredTextFromEveryFile(t *testing.T) {
	t.Parallel()
	for name, runCommand := range map[string]func(device, contact *testDevice){
		"sync": func(device, _ *testDevice) { syncDevices(device) },
		"offline send": func(device, contact *testDevice) {
			device.relays.Stop(0)
			device.refreshedAt.Store(nil)
			device.sendText(contact, "later", types.MessageStateQueued)
		},
		"backup": func(device, _ *testDevice) { device.writeBackup() },
		"export": func(device, _ *testDevice) { device.exportLinkFile() },
		"send": func(device, contact *testDevice) {
			device.relays.WaitUntil("a send has read the mailbox", func() bool {
				device.refreshedAt.Store(nil)
				device.sendText(contact, "later", types.MessageStateSubmitted)
				return device.refreshedAt.Load() != nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			const secret = "secret-text"
			relays, alice, bob := startChat(t, 2)
			require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
			alice.sendText(bob, secret, types.MessageStateSubmitted)
			isStored := func() bool {
				paths, _ := filepath.Glob(filepath.Join(alice.directory, "*"))
				return slices.ContainsFunc(paths, func(path string) bool {
					content, _ := os.ReadFile(path)
					return bytes.Contains(content, []byte(secret))
				})
			}
			if !isStored() {
				t.Fatal("no file holds the text before its expiry")
			}
			relays.Clock().Jump(2 * time.Hour)
			if runCommand(alice, bob); isStored() {
				t.Error("a file still holds the expired text")
			}
		})
	}
}
