package client_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/internal/testutil"
)

func TestBackupRestoresAWorkingDevice(t *testing.T) {
	testutil.SkipIfShort(t)
	const text, passphrase = "a secret text", "correct horse"
	f := startMoveFixture(t, 2)
	original := f.createUser(0)
	contact := f.createContactOf(original, 1)
	sendToUser := func() {
		_, err := contact.Send(t.Context(), original.Fingerprint(), text)
		f.requireSuccess(err)
		f.WaitUntilSettled()
	}
	sendToUser()
	original.requireSync()
	path := filepath.Join(t.TempDir(), "backup")
	f.requireSuccess(original.Backup(t.Context(), path, passphrase))
	sendToUser()
	backup, err := os.ReadFile(path)
	f.requireSuccess(err)
	if bytes.Contains(backup, []byte(text)) {
		t.Error("the backup holds a message in cleartext")
	}

	directory := t.TempDir()
	restore := func(content []byte, passphrase string) (*client.Client, error) {
		return client.Restore(t.Context(), directory, bytes.NewReader(content), client.RestoreOptions{Passphrase: passphrase}, client.Options{Network: f.Network.Network()})
	}
	if _, err := restore(backup, "wrong"); !errors.Is(err, client.ErrWrongPassphrase) {
		t.Errorf("a wrong passphrase gives %v, expected ErrWrongPassphrase", err)
	}
	if _, err := restore([]byte("BEGIN:VCARD"), passphrase); !errors.Is(err, client.ErrNotBackup) {
		t.Errorf("another file gives %v, expected ErrNotBackup", err)
	}
	if _, err := restore(backup[:len(backup)-20], passphrase); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("a truncated backup gives %v, expected it to be called damaged", err)
	}
	restored, err := restore(backup, passphrase)
	f.requireSuccess(err)
	defer func() { f.requireSuccess(restored.Close()) }()
	f.requireSuccess(restored.Sync(t.Context()))
	messages, messagesErr := restored.ListMessages(client.MessageQuery{})
	devices, err := restored.ListDevices()
	f.requireSuccess(errors.Join(messagesErr, err))
	if len(messages) != 2 || len(devices) != 1 || !devices[0].Current {
		t.Errorf("the restored profile has %d messages and the devices %+v, expected 2 and only itself", len(messages), devices)
	}
	if err := original.Sync(t.Context()); !errors.Is(err, client.ErrDeviceRemoved) {
		t.Errorf("the original device syncs with %v, expected ErrDeviceRemoved", err)
	}
}
