package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
)

// snapshotRecorder records the temporary files that a kill during WriteSnapshot would leave.
type snapshotRecorder struct {
	directory string
	files     map[string][]byte
}

func (w snapshotRecorder) Write([]byte) (int, error) {
	paths, _ := filepath.Glob(filepath.Join(w.directory, ".vostok-*.tmp"))
	for _, path := range paths {
		w.files[path], _ = os.ReadFile(path)
	}
	return 0, io.ErrClosedPipe
}

func TestTextThatAnotherProcessDeletesLeavesEveryFile(t *testing.T) {
	const secret = "secret-text"
	bob, directory := certtest.NewUser(t, "bob@relay2.test"), t.TempDir()
	d := seedOfflineDevice(t, directory, bob)
	defer func() { requireNoError(t, d.Close()) }()
	d.receiveMail(d.buildChat(bob, bob.Certificate, pgpmime.Message{Text: secret}))
	backup := snapshotRecorder{directory, make(map[string][]byte)}
	if err := d.Store.WriteSnapshot(t.Context(), backup); len(backup.files) != 1 {
		t.Fatalf("WriteSnapshot has %d temporary files, expected 1; error %v", len(backup.files), err)
	}
	for path, content := range backup.files {
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}
	other, err := Open(directory, profile.Options{})
	requireNoError(t, err)
	_, err = other.DeleteMessage(t.Context(), 1)
	requireNoError(t, errors.Join(err, other.Close(), d.syncChat(t.Context())))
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
		if stored, isStored := event.(chat.MessageStored); isStored {
			t.Errorf("event has the text %q", stored.Message.Text)
		}
	}
}
