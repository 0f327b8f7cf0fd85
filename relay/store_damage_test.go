package relay_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func submitMails(t *testing.T, relays *relaytest.Network, login api.Credentials, count int) (mails [][]byte) {
	for range count {
		mails = append(mails, relaytest.NewMail(t, login.Address))
		require.NoError(t, relays.SubmitMail(login, mails[len(mails)-1], login.Address))
	}
	return mails
}

// findStoredMail returns the file that holds the middle of mail, and its offset there.
func findStoredMail(t *testing.T, directory string, mail []byte) (path string, content []byte, offset int) {
	paths, err := filepath.Glob(filepath.Join(directory, "store", "segments", "*"))
	require.NoError(t, err)
	for _, path = range paths {
		content, err = os.ReadFile(path)
		require.NoError(t, err)
		if offset = bytes.Index(content, mail[len(mail)*3/4:][:32]); offset >= 0 {
			return path, content, offset
		}
	}
	t.Fatalf("no file in %s holds the mail", directory)
	return "", nil, 0
}

func TestDamagedMessageIsReportedAndStopsBackupsUntilAccepted(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	login, directory := relays.CreateAccount(0), relays.Config(0).Directory
	mails := submitMails(t, relays, login, 10)
	before := relays.GetLastCursor(login)
	relays.Stop(0)
	path, content, offset := findStoredMail(t, directory, mails[1])
	content[offset] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	if _, err := relay.Backup(t.Context(), directory, io.Discard); !errors.Is(err, store.ErrCorrupt) {
		t.Errorf("the backup of a stopped relay returned %v, expected ErrCorrupt", err)
	}
	relays.Restart(0)
	relays.WaitUntil("the relay finds the damage", func() bool { return len(relays.Server(0).ListDamage(t.Context())) == 1 })
	if _, err := relay.Backup(t.Context(), directory, io.Discard); err == nil || !strings.Contains(err.Error(), "1 stored message") {
		t.Errorf("the backup of a running relay returned %v, expected the damage", err)
	}
	if accepted, err := relays.Server(0).AcceptDamage(t.Context()); err != nil || accepted.BlobCount != 1 {
		t.Fatalf("AcceptDamage returned %+v, %v, expected one blob", accepted, err)
	}
	var archive bytes.Buffer
	_, err := relay.Backup(t.Context(), directory, &archive)
	require.NoError(t, err)
	_, err = relay.Restore(t.Context(), t.TempDir(), &archive)
	require.NoError(t, err)
	fetched := relays.FetchMail(login)
	if after := relays.GetLastCursor(login); len(fetched) != len(mails) || after != before {
		t.Fatalf("the mailbox has %d messages up to %+v, expected %d up to %+v", len(fetched), after, len(mails), before)
	}
	for index, mail := range mails {
		if isIntact := bytes.Contains(fetched[index], mail[len(mail)/2:]); isIntact != (index != 1) {
			t.Errorf("message %d is intact: %v", index, isIntact)
		}
	}
}

func TestLostEndOfLogReusesNoUIDAndGivesAwayNoAddress(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	login, directory := relays.CreateAccount(0), relays.Config(0).Directory
	relays.Stop(0)
	// The rows as of this stop and the later log are what a crash leaves.
	crashed := t.TempDir()
	require.NoError(t, os.CopyFS(crashed, os.DirFS(filepath.Join(directory, "store"))))
	relays.Restart(0)
	mails, lostLogin := submitMails(t, relays, login, 10), relays.CreateAccount(0)
	before := relays.GetLastCursor(login)
	relays.Stop(0)
	for _, name := range []string{"HEAD", "segments"} {
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(crashed, name)), os.Rename(filepath.Join(directory, "store", name), filepath.Join(crashed, name))))
	}
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "store")), os.Rename(crashed, filepath.Join(directory, "store"))))
	path, _, offset := findStoredMail(t, directory, mails[5])
	require.NoError(t, os.Truncate(path, int64(offset)))

	relays.Restart(0)
	if problems := relays.Server(0).ListDamage(t.Context()); len(problems) != 1 || !strings.Contains(problems[0], "were lost") {
		t.Errorf("the relay reports %q, expected a loss", problems)
	}
	submitMails(t, relays, login, 1)
	if count, after := len(relays.FetchMail(login)), relays.GetLastCursor(login); count != 6 || after.UID <= before.UID || after.UIDValidity != before.UIDValidity {
		t.Errorf("the mailbox has %d messages up to %+v, expected 6 up to a UID after %+v", count, after, before)
	}
	if _, err := relay.Backup(t.Context(), directory, io.Discard); err == nil || !strings.Contains(err.Error(), "were lost") {
		t.Errorf("Backup returned %v, expected the loss", err)
	}
	lostLogin.Password += "OTHER"
	if _, err := relays.API().CreateAccount(t.Context(), lostLogin); err == nil {
		t.Errorf("the relay gave %s to another password", lostLogin.Address)
	}
	_, err := relays.Server(0).AcceptDamage(t.Context())
	require.NoError(t, err)
	relays.CreateAccount(0)
}

func TestRelayDoesNotStartWithoutItsStore(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	login, directory := relays.CreateAccount(0), filepath.Join(relays.Config(0).Directory, "store")
	submitMails(t, relays, login, 1)
	relays.Stop(0)
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	for range 2 { // The first attempt leaves an empty directory, as a mount point is.
		if _, err := relay.Start(t.Context(), relays.Config(0), relay.Options{}); !errors.Is(err, store.ErrCorrupt) || !strings.Contains(err.Error(), relay.StoreMarkerName) {
			t.Fatalf("Start returned %v, expected ErrCorrupt with the way out", err)
		}
	}
	require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".unmounted", directory)))
	relays.Restart(0)
	if count := len(relays.FetchMail(login)); count != 1 {
		t.Fatalf("the mailbox has %d messages, expected 1", count)
	}
}
