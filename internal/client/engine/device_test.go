package engine

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/devices"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

func (d *testDevice) exportLinkFile() []byte {
	d.t.Helper()
	path := filepath.Join(d.t.TempDir(), "link")
	require.NoError(d.t, d.ExportDevice(d.t.Context(), path))
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		d.t.Fatalf("link file: %v, %v", info, err)
	}
	linkFile, err := os.ReadFile(path)
	require.NoError(d.t, err)
	return linkFile
}

func (d *testDevice) importLinkFile(linkFile []byte, name string) *testDevice {
	d.t.Helper()
	sibling := &testDevice{t: d.t, relays: d.relays, directory: d.t.TempDir()}
	return sibling.adoptClient(ImportDevice(d.t.Context(), sibling.directory, bytes.NewReader(linkFile), name, sibling.buildOptions()))
}

func (d *testDevice) linkSibling() *testDevice {
	d.t.Helper()
	sibling := d.importLinkFile(d.exportLinkFile(), "sibling")
	require.NoError(d.t, d.Sync(d.t.Context()))
	return sibling
}

func (d *testDevice) moveTo(relayIndex int) {
	d.t.Helper()
	_, err := d.Move(d.t.Context(), d.relays.Domain(relayIndex), types.MoveOptions{Now: true})
	require.NoError(d.t, err)
}

func syncDevices(devices ...*testDevice) {
	for _, d := range devices {
		d.t.Helper()
		require.NoError(d.t, d.Sync(d.t.Context()))
	}
}

func TestLinkedDeviceGetsHistoryAndLaterMail(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	bob.syncAndExpectInbox("1")
	linkFile := bob.exportLinkFile()
	alice.sendText(bob, "2", types.MessageStateSubmitted)
	bob.syncAndExpectInbox("1", "2")

	// Two imports of one file must not share a cursor on the relay.
	phone, tablet := bob.importLinkFile(linkFile, "phone"), bob.importLinkFile(linkFile, "tablet")
	alice.sendText(bob, "3", types.MessageStateSubmitted)
	for _, d := range []*testDevice{bob, phone, tablet} {
		d.syncAndExpectInbox("1", "2", "3")
	}
	if mails := relays.FetchMail(bob.getFirstLogin()); len(mails) != 0 {
		t.Errorf("the relay keeps %d mails that every device has", len(mails))
	}
	listed, err := bob.ListDevices()
	if err != nil || len(listed) != 3 || !listed[0].Current || slices.ContainsFunc(listed, func(device types.Device) bool { return device.Reserved }) {
		t.Errorf("ListDevices = %+v, %v", listed, err)
	}
}

func TestImportDeviceRefusesOtherFiles(t *testing.T) {
	_, alice, _ := startChat(t, 2)
	linkFile := alice.exportLinkFile()
	directory := t.TempDir()
	for name, content := range map[string][]byte{"empty": nil, "text": []byte(strings.Repeat("text", 1000)), "truncated": linkFile[:len(linkFile)/2]} {
		if _, err := ImportDevice(t.Context(), directory, bytes.NewReader(content), "", alice.buildOptions()); err == nil {
			t.Errorf("%s file was imported", name)
		}
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("failed imports left %v, %v", entries, err)
	}
	if _, err := ImportDevice(t.Context(), alice.directory, bytes.NewReader(linkFile), "", alice.buildOptions()); !errors.Is(err, profile.ErrProfileExists) {
		t.Errorf("import over a profile returned %v", err)
	}
	if err := alice.ExportDevice(t.Context(), filepath.Join(alice.directory, "profile.db")); err == nil {
		t.Error("the export replaced the profile")
	}
	if listed, err := alice.ListDevices(); err != nil || len(listed) != 2 {
		t.Errorf("after a failed export: %+v, %v", listed, err)
	}
}

func TestContactsBlocksAndSentMessagesSync(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	phone, carol := alice.linkSibling(), createTestDevice(t, relays, 1)
	phone.importDevice(carol)
	phone.sendText(carol, "from the phone", types.MessageStateSubmitted)
	require.NoError(t, errors.Join(alice.Block(bob.Fingerprint()), phone.RenameContact(bob.Fingerprint(), "Robert")))
	syncDevices(alice, phone, alice)

	listed, err := alice.ListContacts()
	phoneContacts, phoneErr := phone.ListContacts()
	require.NoError(t, errors.Join(err, phoneErr))
	isEdited := func(contact types.Contact) bool { return contact.Name == "Robert" && contact.Blocked }
	if !reflect.DeepEqual(listed, phoneContacts) || len(listed) != 2 || !slices.ContainsFunc(listed, isEdited) {
		t.Errorf("contacts = %+v and %+v", listed, phoneContacts)
	}
	for _, d := range []*testDevice{alice, phone} {
		messages, err := d.ListMessages(types.MessageQuery{Contact: carol.Fingerprint()})
		if err != nil || len(messages) != 1 || !messages[0].Outgoing || messages[0].Text != "from the phone" {
			t.Errorf("messages = %+v, %v", messages, err)
		}
	}
	carol.syncAndExpectInbox("from the phone")

	// The unblock follows the block, though its device's clock is behind.
	behind := &testDevice{t: t, relays: relays, directory: phone.directory}
	behind.adoptClient(Open(phone.directory, types.Options{Network: relays.Network(), Clock: clock.New(clock.Settings{Offset: -time.Hour})}))
	require.NoError(t, behind.Unblock(bob.Fingerprint()))
	syncDevices(phone, alice)
	if contact, err := alice.GetContact(bob.Fingerprint()); err != nil || contact.Blocked {
		t.Errorf("after Unblock: %+v, %v", contact, err)
	}
}

// snapshotRelayDisk returns a function that restarts the relay with its present store.
func snapshotRelayDisk(t *testing.T, relays *relaytest.Network, relayIndex int) (rollBack func()) {
	oldDisk, storeDirectory := t.TempDir(), filepath.Join(relays.Config(relayIndex).Directory, "store")
	relays.Stop(relayIndex)
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(storeDirectory)))
	relays.Restart(relayIndex)
	return func() {
		relays.Stop(relayIndex)
		require.NoError(t, os.RemoveAll(storeDirectory))
		require.NoError(t, os.CopyFS(storeDirectory, os.DirFS(oldDisk)))
		relays.RestartWithoutWitnesses(relayIndex)
	}
}

func TestSiblingGetsMailAfterTheRelayForgetsItsLink(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	rollBackRelay := snapshotRelayDisk(t, relays, 1)
	phone := bob.linkSibling()
	syncDevices(phone, bob)
	rollBackRelay()
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	bob.syncAndExpectInbox("1")
	phone.syncAndExpectInbox("1")
}

func TestRemovedDeviceStopsAndHoldsNoMail(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	phone := bob.linkSibling()
	if _, err := bob.RemoveDevice(t.Context(), string(bob.DeviceID)); err == nil {
		t.Error("a device removed itself")
	}
	_, err := bob.RemoveDevice(t.Context(), "Sibling")
	require.NoError(t, err)
	if err := phone.Sync(t.Context()); !errors.Is(err, devices.ErrDeviceRemoved) {
		t.Errorf("Sync returned %v", err)
	}
	if err := phone.Run(t.Context()); !errors.Is(err, devices.ErrDeviceRemoved) {
		t.Errorf("Run returned %v", err)
	}
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	bob.syncAndExpectInbox("1")
	if mails := relays.FetchMail(bob.getFirstLogin()); len(mails) != 0 {
		t.Errorf("the relay keeps %d mails", len(mails))
	}
}

func TestDeviceThatSleepsPastTheDrainGetsAllMail(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, isSecondRelayLost := range map[string]bool{"forwarded": false, "new relay is lost too": true} {
		t.Run(name, func(t *testing.T) {
			relays, alice, bob := startChat(t, 4)
			phone := bob.linkSibling()
			bob.moveTo(2)
			alice.sendText(bob, "to the old address", types.MessageStateSubmitted)
			bob.syncAndExpectInbox("to the old address")
			if isSecondRelayLost {
				relays.Stop(2)
				bob.moveTo(3)
			}
			relays.Clock().Jump(40 * 24 * time.Hour)
			if !isSecondRelayLost {
				relays.Stop(1)
			}
			syncDevices(phone)
			if inbox := phone.listInbox(); !slices.Equal(inbox, []string{"to the old address"}) {
				t.Errorf("inbox = %q", inbox)
			}
		})
	}
}

func TestMailboxIsFetchedOnceMoreAfterItsDrain(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	alice.sendText(bob, "last", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	replacement := relays.CreateAccount(2)
	require.NoError(t, bob.Store.Update(t.Context(), func(tx *store.Tx) error {
		certificate, err := tx.GetOwnCertificate()
		return errors.Join(err, tx.PublishAccount(certificate, []store.Mailbox{{Address: replacement.Address, Password: replacement.Password}}))
	}))
	bob.startRun()
	bob.waitForInbox("last")
	relays.WaitUntil("the mailbox is forgotten", func() bool {
		mailboxes, err := profile.Read(bob.Profile, (*store.Tx).ListMailboxes)
		return err == nil && len(mailboxes) == 1
	})
}
