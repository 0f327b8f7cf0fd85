package interop

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/engine"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/relay/relaytest"
)

// mixedGroup is a group of Alice on relay 0, Carol on relay 2 and Bob, who uses Delta Chat, on relay 1.
// Erin, on relay 3, is a contact of Alice and Carol.
type mixedGroup struct {
	t                  *testing.T
	relays             *relaytest.Network
	alice, carol, erin vostokUser
	bob                *deltaChatUser
	id                 string
	chatID, textCount  int
}

// openWithClockOffset returns another handle on the profile, whose clock is ahead of the system's by offset.
func (u vostokUser) openWithClockOffset(offset time.Duration) vostokUser {
	device, err := client.Open(u.directory, client.Options{Network: u.relays.Network(), Clock: clock.New(clock.Settings{Offset: offset})})
	require.NoError(u.t, err)
	u.t.Cleanup(func() { require.NoError(u.t, device.Close()) })
	u.Client = device
	return u
}

func startMixedGroup(t *testing.T, relays *relaytest.Network) *mixedGroup {
	g := &mixedGroup{
		t: t, relays: relays, bob: newDeltaChatUser(t, relays, 1, "Bob"),
		alice: newVostokUser(t, relays, 0, "Alice"), carol: newVostokUser(t, relays, 2, "Carol"), erin: newVostokUser(t, relays, 3, "Erin"),
	}
	g.alice.importCard(g.erin.exportCard())
	g.carol.importCard(g.erin.exportCard())
	created, err := g.alice.CreateGroup("first", g.alice.importCard(g.bob.exportCard()), g.alice.importCard(g.carol.exportCard()))
	require.NoError(t, err)
	g.id = created.ID
	g.alice.sendDraft(client.Draft{Group: g.id, Text: "welcome"})
	g.chatID, _ = g.bob.waitForGroup("first", 3)
	g.bob.callMethod(nil, "accept_chat", g.chatID)
	g.carol.waitForGroup("first", 3)
	return g
}

func (g *mixedGroup) requireChange(_ client.Group, err error) {
	g.t.Helper()
	require.NoError(g.t, err)
}

// writeAs sends a text as the named member, and waits until the other two have it.
func (g *mixedGroup) writeAs(name string) {
	g.t.Helper()
	g.textCount++
	text := fmt.Sprint(name, " ", g.textCount)
	if writer, usesVostok := map[string]vostokUser{"Alice": g.alice, "Carol": g.carol}[name]; usesVostok {
		writer.sendDraft(client.Draft{Group: g.id, Text: text})
		g.relays.WaitUntil("Delta Chat has "+text, func() bool {
			return slices.ContainsFunc(g.bob.listMessages(g.chatID), func(message deltaChatMessage) bool { return message.Text == text })
		})
	} else {
		g.bob.sendText(g.chatID, text)
	}
	g.alice.waitForGroupText(client.Group{ID: g.id}, text)
	g.carol.waitForGroupText(client.Group{ID: g.id}, text)
}

// expectGroup waits until all three show the group, and requires that it stays so while each writes.
func (g *mixedGroup) expectGroup(name string, memberCount int) {
	g.t.Helper()
	for _, writer := range []string{"Bob", "Carol", "Alice", ""} {
		g.alice.waitForGroup(name, memberCount)
		g.carol.waitForGroup(name, memberCount)
		g.bob.waitForGroup(name, memberCount)
		if writer != "" {
			g.writeAs(writer)
		}
	}
}

func (g *mixedGroup) restartRelays(indexes ...int) {
	for _, index := range indexes {
		g.relays.Restart(index)
	}
	// Delta Chat would otherwise delay its next connection.
	g.bob.callMethod(nil, "stop_io")
	g.bob.callMethod(nil, "start_io")
}

// changeOffline runs change while no relay can tell the time.
func (g *mixedGroup) changeOffline(change func()) {
	for index := range 4 {
		g.relays.Stop(index)
	}
	change()
	g.restartRelays(0, 1, 2, 3)
	require.NoError(g.t, errors.Join(g.alice.Sync(g.t.Context()), g.carol.Sync(g.t.Context())))
}

func (g *mixedGroup) findContactID(member vostokUser) int {
	var contactIDs []int
	g.bob.callMethod(&contactIDs, "get_chat_contacts", g.chatID)
	for _, contactID := range contactIDs {
		var contact struct{ Address string }
		if g.bob.callMethod(&contact, "get_contact", contactID); bytes.Contains(member.exportCard(), []byte(contact.Address)) {
			return contactID
		}
	}
	g.t.Fatalf("Delta Chat does not list %s", member.Fingerprint())
	return 0
}

func TestMixedGroupConvergesUnderWrongClocks(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{3 * time.Hour, 5 * time.Minute, -3 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			g := startMixedGroup(t, relaytest.Start(t, 4, relaytest.Options{}))
			g.alice, g.carol = g.alice.openWithClockOffset(offset), g.carol.openWithClockOffset(-offset)
			g.changeOffline(func() {
				g.requireChange(g.alice.AddGroupMember(t.Context(), g.id, g.erin.Fingerprint()))
				g.requireChange(g.carol.RenameGroup(t.Context(), g.id, "second"))
			})
			g.expectGroup("second", 4)
			g.bob.callMethod(nil, "remove_contact_from_chat", g.chatID, g.findContactID(g.erin))
			g.bob.callMethod(nil, "set_chat_name", g.chatID, "third")
			g.expectGroup("third", 3)
			g.requireChange(g.carol.AddGroupMember(t.Context(), g.id, g.erin.Fingerprint()))
			g.expectGroup("third", 4)
			g.erin.waitForGroup("third", 4)
		})
	}
}

// Erin's removal reaches Bob and Erin only after her next addition.
func TestMixedGroupConvergesUnderReordering(t *testing.T) {
	t.Parallel()
	g := startMixedGroup(t, relaytest.Start(t, 4, relaytest.Options{}))
	g.requireChange(g.alice.AddGroupMember(t.Context(), g.id, g.erin.Fingerprint()))
	g.expectGroup("first", 4)
	g.relays.Stop(1)
	g.relays.Stop(3)
	g.requireChange(g.alice.RemoveGroupMember(t.Context(), g.id, g.erin.Fingerprint()))
	g.carol.waitForGroup("first", 3)
	g.relays.Stop(0)
	g.restartRelays(1, 3)
	g.carol = g.carol.openWithClockOffset(-3 * time.Hour)
	g.requireChange(g.carol.AddGroupMember(t.Context(), g.id, g.erin.Fingerprint()))
	g.requireChange(g.carol.RenameGroup(t.Context(), g.id, "second"))
	g.bob.waitForGroup("second", 4)
	g.erin.waitForGroup("second", 4)
	g.restartRelays(0)
	g.relays.WaitUntilSettled()
	g.expectGroup("second", 4)
	g.erin.waitForGroup("second", 4)
}

// discardWaitingMail acknowledges the mail of u without reading it.
func (u vostokUser) discardWaitingMail() {
	u.relays.WaitUntilSettled()
	device, err := engine.Open(u.directory, client.Options{Network: u.relays.Network()})
	require.NoError(u.t, err)
	mailboxes, err := profile.Read(device.Profile, (*store.Tx).ListMailboxes)
	require.NoError(u.t, errors.Join(err, device.Close()))
	for _, mailbox := range mailboxes {
		login := profile.GetCredentials(mailbox)
		require.NoError(u.t, u.relays.API().AcknowledgeMail(u.t.Context(), login, device.GetDeviceID(), api.DeviceRequest{DeviceCursor: u.relays.GetLastCursor(login)}))
		u.relays.WaitUntil("the mailbox is empty", func() bool { return len(u.relays.FetchMail(login)) == 0 })
	}
}

// Delta Chat's clock cannot be set, so all others start in the past. Carol's backup precedes Erin's removal, whose
// notice is lost, so that her account record lacks it too.
func TestMixedGroupConvergesAfter60QuietDays(t *testing.T) {
	t.Parallel()
	const quietPeriod = 61 * 24 * time.Hour
	for _, firstWriter := range []string{"Alice", "Bob", "Carol"} {
		t.Run(firstWriter, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, 4, relaytest.Options{})
			relays.Clock().Jump(-quietPeriod)
			g, path := startMixedGroup(t, relays), filepath.Join(t.TempDir(), "backup")
			g.requireChange(g.alice.AddGroupMember(t.Context(), g.id, g.erin.Fingerprint()))
			g.bob.waitForGroup("first", 4)
			g.carol.waitForGroup("first", 4)
			require.NoError(t, g.carol.Backup(t.Context(), path, "passphrase"))
			g.requireChange(g.alice.RemoveGroupMember(t.Context(), g.id, g.erin.Fingerprint()))
			g.bob.waitForGroup("first", 3)
			g.carol.discardWaitingMail()
			relays.Clock().Jump(quietPeriod)
			backup, err := os.ReadFile(path)
			require.NoError(t, err)
			restored, err := client.Restore(t.Context(), t.TempDir(), bytes.NewReader(backup), client.RestoreOptions{Passphrase: "passphrase"}, client.Options{Network: relays.Network()})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, restored.Close()) })
			g.carol.Client = restored
			g.carol.waitForGroup("first", 4)
			if g.writeAs(firstWriter); firstWriter == "Carol" {
				g.writeAs("Alice")
			}
			g.expectGroup("first", 3)
		})
	}
}

func TestNewDeltaChatMemberLearnsAnUnsharedAddressOnlyFromItsOwner(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 4, relaytest.Options{})
	alice, carol, bob := newVostokUser(t, relays, 0, "Alice"), newVostokUser(t, relays, 2, "Carol"), newDeltaChatUser(t, relays, 1, "Bob")
	alice.importCard(carol.exportCard())
	group, err := carol.CreateGroup("Hiking", carol.importCard(alice.exportCard()))
	require.NoError(t, err)
	carol.sendDraft(client.Draft{Group: group.ID, Text: "first"})
	moved, err := alice.Move(t.Context(), relays.Domain(3), client.MoveOptions{Now: true, RetireLocator: true})
	require.NoError(t, err)
	carol.importCard(alice.exportCard())
	_, err = carol.AddGroupMember(t.Context(), group.ID, carol.importCard(bob.exportCard()))
	require.NoError(t, err)
	carol.sendDraft(client.Draft{Group: group.ID, Text: "welcome"})
	chatID, contactIDs := bob.waitForGroup("Hiking", 3)
	hasAddress := func() bool {
		return slices.ContainsFunc(contactIDs, func(contactID int) bool {
			return contactID != selfContactID && slices.Contains(bob.listAddresses(contactID), moved.Address)
		})
	}
	if hasAddress() {
		t.Error("another member has passed the address on")
	}
	bob.callMethod(nil, "accept_chat", chatID)
	bob.sendText(chatID, "before")
	carol.waitForGroupText(group, "before")
	alice.waitForGroupText(group, "welcome")
	relays.WaitUntil("Delta Chat has the address", hasAddress)
	bob.sendText(chatID, "after")
	alice.waitForGroupText(group, "after")
	bob.waitForTexts(chatID, "welcome")
}

// Alice's former relay is dead, and she syncs only after Bob has written.
func TestNewDeltaChatMemberReachesAnOfflineMover(t *testing.T) {
	t.Parallel()
	for _, creator := range []string{"mover", "contact"} {
		t.Run(creator, func(t *testing.T) {
			t.Parallel()
			relays := relaytest.Start(t, 4, relaytest.Options{})
			alice, carol, bob := newVostokUser(t, relays, 0, "Alice"), newVostokUser(t, relays, 2, "Carol"), newDeltaChatUser(t, relays, 1, "Bob")
			alice.importCard(carol.exportCard())
			carol.importCard(alice.exportCard())
			_, err := alice.Move(t.Context(), relays.Domain(3), client.MoveOptions{Now: true, RetireLocator: true})
			require.NoError(t, err)
			relays.Stop(0)
			var group client.Group
			if creator == "mover" {
				group, err = alice.CreateGroup("Hiking", carol.Fingerprint())
				require.NoError(t, err)
				alice.sendDraft(client.Draft{Group: group.ID, Text: "first"})
				carol.waitForGroupText(group, "first")
				_, err = carol.AddGroupMember(t.Context(), group.ID, carol.importCard(bob.exportCard()))
			} else {
				group, err = carol.CreateGroup("Hiking", carol.importCard(alice.exportCard()), carol.importCard(bob.exportCard()))
			}
			require.NoError(t, err)
			carol.sendDraft(client.Draft{Group: group.ID, Text: "welcome"})
			chatID, _ := bob.waitForGroup("Hiking", 3)
			bob.callMethod(nil, "accept_chat", chatID)
			bob.waitForTexts(chatID, "welcome")
			bob.sendText(chatID, "hello")
			carol.waitForGroupText(group, "hello")
			alice.waitForGroupText(group, "hello")
		})
	}
}
