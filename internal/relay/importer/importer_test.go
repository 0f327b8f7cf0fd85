package importer_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/importer"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/push"
	"example.org/vostok/internal/relay/store"
)

const (
	alice address.Address = "alice@" + mailboxtest.Domain
	bob   address.Address = "bob@" + mailboxtest.Domain
	// passwordHash is the output of `doveadm pw -s SHA512-CRYPT` for password.
	password, passwordHash = "stock password", "{SHA512-CRYPT}$6$XrIelqbUfzcygFTa$uH9neZqXiMJan1Rawu7A.2rqE49IVM2/BzblYlc99fUtIW4EMgUEc13cmGF3Lr/6GMQaqCvc2J7cNC6lDETQt0"
)

type fixture struct {
	*mailboxtest.Fixture
	t         *testing.T
	directory string
}

func newFixture(t *testing.T) fixture {
	return fixture{mailboxtest.New(t, mailbox.Limits{}), t, t.TempDir()}
}

// writeFiles replaces the directory of owner.
func writeFiles(t testing.TB, directory string, owner address.Address, files map[string]string) {
	require.NoError(t, os.RemoveAll(filepath.Join(directory, owner.String())))
	for name, content := range files {
		path := filepath.Join(directory, owner.String(), name)
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)))
	}
}

func compressText(text string) string {
	var output bytes.Buffer
	writer := gzip.NewWriter(&output)
	_, _ = writer.Write([]byte(text)) // A buffer never fails.
	_ = writer.Close()
	return output.String()
}

func (f fixture) getOptions() importer.Options {
	return importer.Options{
		Directory: f.directory, Store: f.Store, Accounts: f.Accounts, Mailboxes: f.Mailboxes, Clock: f.Clock, ExpiryClock: f.Clock, MaxMessageBytes: 1 << 20,
	}
}

func (f fixture) runImport(expectedProblems ...string) importer.Summary {
	f.t.Helper()
	summary, err := importer.Run(f.t.Context(), f.getOptions())
	require.NoError(f.t, err)
	for _, expected := range expectedProblems {
		if !strings.Contains(fmt.Sprint(summary.Problems), expected) {
			f.t.Errorf("problems are %v, expected %q", summary.Problems, expected)
		}
	}
	if summary.ProblemCount != len(expectedProblems) {
		f.t.Fatalf("problems are %v, expected %d", summary.Problems, len(expectedProblems))
	}
	return summary
}

// requireMail takes each message as its UID, flags and content.
func (f fixture) requireMail(owner address.Address, expected ...string) {
	f.t.Helper()
	contents := f.ReadMessages(owner)
	var actual []string
	f.View(func(reader store.Reader) error {
		return f.Mailboxes.Scan(reader, owner, 0, func(message mailbox.Message) (bool, error) {
			actual = append(actual, fmt.Sprintf("%d %d %s", message.UID, message.Flags, contents[len(actual)]))
			return true, nil
		})
	})
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("%s has %.80q, expected %.80q", owner, actual, expected)
	}
}

func TestImportKeepsPasswordUIDsFlagsAndTokens(t *testing.T) {
	f, large := newFixture(t), strings.Repeat("0123456789\n", 60_000)
	writeFiles(t, f.directory, alice, map[string]string{
		"password": passwordHash, "metadata.json": fmt.Sprintf(`{"devicetoken": {"fresh": %d, "expired": 1000}}`, time.Now().Unix()),
		"dovecot-uidlist":  "3 V4000000000 N3 Gabc\n2 :deleted\n5 W9 :1.a,S=4\n7 :2.b\n8 :3.c\n9 :expunged\n10 :unfinis",
		"cur/1.a,S=4:2,FS": compressText("one\n"), "new/2.b": "two\r\n\n", "new/3.c": compressText(large), "new/4.d": "unlisted", "tmp/5.e": "incomplete",
		".DeltaChat/cur/6.f:2,S": "moved",
	})
	writeFiles(t, f.directory, "pending_notifications", map[string]string{"file": ""})
	if summary := f.runImport(); summary.Accounts != 1 || summary.Messages != 5 {
		t.Errorf("summary is %+v, expected 1 account and 5 messages", summary)
	}
	f.SimulatePowerLoss()
	expected := []string{"5 5 one\r\n", "7 0 two\r\n\r\n", "8 0 " + strings.ReplaceAll(large, "\n", "\r\n"), "10 0 unlisted", "11 1 moved"}
	f.requireMail(alice, expected...)
	if summary := f.runImport(); summary.Messages != 0 || f.GetStatus(alice).UIDValidity != 4000000000 {
		t.Errorf("a second run gives %+v and status %+v, expected no change and the source's UIDVALIDITY", summary, f.GetStatus(alice))
	}
	require.NoError(t, f.Accounts.Authenticate(t.Context(), alice, password))
	if err := f.Accounts.Authenticate(t.Context(), alice, password+"!"); !errors.Is(err, account.ErrWrongPassword) {
		t.Errorf("a wrong password returned %v, expected ErrWrongPassword", err)
	}
	f.View(func(reader store.Reader) error {
		tokens, err := push.ListTokens(reader, alice, time.Now())
		if len(tokens) != 1 || tokens[0].Value != "fresh" {
			t.Errorf("tokens are %v, expected only the fresh one", tokens)
		}
		return errors.Join(err, importer.CheckFinished(reader))
	})
}

func TestLaterRunsMirrorTheSourceUntilTheRelayHasServed(t *testing.T) {
	f := newFixture(t)
	writeFiles(t, f.directory, alice, map[string]string{"password": passwordHash, "dovecot-uidlist": "3 V7 N1\n1 :a\n2 :b\n", "new/a": "a", "new/b": "b"})
	f.runImport()
	writeFiles(t, f.directory, alice, map[string]string{"password": passwordHash, "dovecot-uidlist": "3 V7 N6\n2 :b\n3 :c\n", "cur/b:2,S": "b", "new/c": "c"})
	f.runImport()
	f.requireMail(alice, "2 1 b", "3 0 c")

	f.recordRelayRun()
	f.Deliver(envelope.Envelope{Recipients: []address.Address{alice}, Data: []byte("after the switch")})
	writeFiles(t, f.directory, alice, map[string]string{"password": passwordHash, "dovecot-uidlist": "3 V7 N6\n6 :d\n", "new/d": "d"})
	f.runImport()
	f.requireMail(alice, "2 1 b", "3 0 c", "6 0 after the switch", "7 0 d")
}

func TestBadMailboxesAreReportedAndKeptFromStrangers(t *testing.T) {
	f := newFixture(t)
	const taken, noPassword = "taken@" + mailboxtest.Domain, "nopassword@" + mailboxtest.Domain
	require.NoError(t, f.Accounts.Authenticate(t.Context(), taken, mailboxtest.Password))
	aliceFiles := map[string]string{"password": passwordHash, "dovecot-uidlist": "1 7 4\n1 a\n2 b\n3 c\n", "new/a": "a", "new/b": compressText("b")[:12], "new/c": "c"}
	writeFiles(t, f.directory, alice, aliceFiles)
	writeFiles(t, f.directory, bob, map[string]string{"password": passwordHash, "dovecot-uidlist": "garbage\n", "new/a": "a"})
	writeFiles(t, f.directory, taken, map[string]string{"password": passwordHash, "new/a": "secret"})
	writeFiles(t, f.directory, noPassword, map[string]string{"password": "{PLAIN}secret", "new/bomb": compressText(strings.Repeat("x", 3<<20))})
	require.NoError(t, os.Symlink(filepath.Join(f.directory, taken, "new/a"), filepath.Join(f.directory, noPassword, "new/link")))
	lasting := []string{"dovecot-uidlist: the header", "somebody has signed up", "SHA512-CRYPT", "twice as large", "not a regular file"}
	f.runImport(append(lasting, "message b: unexpected EOF")...)
	f.requireMail(alice, "1 0 a", "3 0 c")
	f.requireMail(taken)
	for _, guess := range []string{"a stranger's password", "", "mismatch"} {
		if err := f.Accounts.Authenticate(t.Context(), noPassword, guess); !errors.Is(err, account.ErrWrongPassword) {
			t.Errorf("a login to the account without a password returned %v, expected ErrWrongPassword", err)
		}
	}
	aliceFiles["new/b"] = "b"
	writeFiles(t, f.directory, alice, aliceFiles)
	f.runImport(lasting...)
	f.requireMail(alice, "1 0 a", "2 0 b", "3 0 c")
}

func TestInterruptedImportBlocksTheRelayAndResumes(t *testing.T) {
	f := newFixture(t)
	const accountCount = 300
	for index := range accountCount {
		writeFiles(t, f.directory, address.Address(fmt.Sprint(index, "@", mailboxtest.Domain)), map[string]string{"password": passwordHash, "new/a": "a"})
	}
	ctx, cancel := context.WithCancel(t.Context())
	options := f.getOptions()
	options.ReportProgress = func(int, int) { cancel() }
	if _, err := importer.Run(ctx, options); !errors.Is(err, context.Canceled) {
		t.Fatalf("Run returned %v, expected a cancellation", err)
	}
	if f.SimulatePowerLoss(); f.Store.View(t.Context(), importer.CheckFinished) == nil {
		t.Error("CheckFinished accepts an interrupted import")
	}
	f.runImport()
	f.View(func(reader store.Reader) error {
		totals, err := f.Mailboxes.Verify(reader)
		if totals != (mailbox.Totals{Accounts: accountCount, Messages: accountCount}) {
			t.Errorf("totals are %+v, expected %d of each", totals, accountCount)
		}
		return errors.Join(err, importer.CheckFinished(reader))
	})
}
