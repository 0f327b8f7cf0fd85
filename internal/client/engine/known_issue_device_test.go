package engine

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/testutil"
)

// The sibling shows the message before it can know of the block. Agreement would
// erase a message that the user may have read, or show one that followed the block.
func TestKnownIssueSiblingShowsMailThatFollowsAnOfflineBlock(t *testing.T) {
	relays, bob, laptop := startChat(t, 2)
	laptop.importDevice(bob)
	phone := laptop.linkSibling()
	require.NoError(t, laptop.Block(bob.Fingerprint()))
	relays.Clock().Jump(time.Second)
	bob.sendText(laptop, "1", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	syncInTurn(phone)
	runComparison(laptop, phone)
	laptop.syncAndExpectInbox()
	knownissue.ExpectFailure(t, len(phone.listInbox()) == 0, "the sibling shows %q, expected nothing", phone.listInbox())
}

// Clones of a machine are equal in all that a device can read, so nothing tells which one a restore means.
func TestKnownIssueRestoreRemovesBothClonesOfAMachine(t *testing.T) {
	testutil.SkipIfShort(t)
	_, alice, bob := startChat(t, 2)
	const location = "cloned machine"
	bob.Options.Location = location
	backup := bob.writeBackup()
	original, cloned := bob.copyProfile()
	original.Options.Location, cloned.Options.Location = location, location
	alice.sendText(original, "1", types.MessageStateSubmitted)
	syncInTurn(original, cloned, original)
	original.expectDeviceCount(2)
	syncInTurn(original.restoreFrom(backup, false))
	original.expectRemoval(true)
	err := cloned.Sync(t.Context())
	knownissue.ExpectFailure(t, err == nil, "Sync of the clone = %v, expected it to stay linked", err)
}

// removeBackupLocation rewrites the backup at path without the file name, as an earlier release wrote it.
func removeBackupLocation(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	header, ciphertext, _ := bytes.Cut(content, []byte("\n"))
	passphrase := []byte("passphrase")
	message, err := openpgp.ReadMessage(bytes.NewReader(ciphertext), nil, func([]openpgp.Key, bool) ([]byte, error) { return passphrase, nil }, nil)
	require.NoError(t, err)
	output := bytes.NewBuffer(slices.Concat(header, []byte("\n")))
	plaintext, err := openpgp.SymmetricallyEncrypt(output, passphrase, &openpgp.FileHints{IsBinary: true}, nil)
	require.NoError(t, err)
	_, err = io.Copy(plaintext, message.UnverifiedBody)
	require.NoError(t, errors.Join(err, plaintext.Close(), os.WriteFile(path, output.Bytes(), 0o600)))
}

// An earlier release ended a group's link at a removal without a record of it, so keeping the link could readmit that member.
func TestKnownIssueRestoreEndsTheGroupLinksOfAnEarlierRelease(t *testing.T) {
	group, alice, _, _ := startGroup(t)
	contactLink, contactErr := alice.GetInviteLink("")
	groupLink, err := alice.GetInviteLink(group.ID)
	require.NoError(t, errors.Join(contactErr, err))
	backup := alice.writeBackup()
	removeBackupLocation(t, backup)
	restored := alice.restoreFrom(backup, false)
	if current, err := restored.GetInviteLink(""); err != nil || current != contactLink {
		t.Errorf("GetInviteLink returned a new one-to-one link, or the error %v", err)
	}
	current, err := restored.GetInviteLink(group.ID)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, current == groupLink, "the group has a new link, expected the earlier one")
}
