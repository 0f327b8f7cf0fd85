package engine

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/testutil"
)

// joinFixture is a group of alice, bob and carol, with a link of alice. dave is no member.
type joinFixture struct {
	t                       *testing.T
	groupID, link           string
	alice, bob, carol, dave *testDevice
}

func (f *joinFixture) join(joiner *testDevice) {
	_, err := joiner.Join(f.t.Context(), f.link)
	require.NoError(f.t, err)
	joiner.relays.WaitUntilSettled()
}

// skipUntilSettled advances the clock past the holds of updates, and the backoffs after an outage.
func (f *joinFixture) skipUntilSettled() {
	relays := f.alice.relays
	relays.WaitUntil("all relays are settled", func() bool {
		relays.Clock().Jump(time.Minute)
		return !slices.ContainsFunc([]int{0, 1, 2, 3}, func(index int) bool { return !relays.GetStatus(index).IsSettled() })
	})
}

func (f *joinFixture) remove(remover, member *testDevice) {
	remover.relays.Clock().Jump(5 * time.Second)
	remover.requireGroup(remover.RemoveGroupMember(f.t.Context(), f.groupID, member.Fingerprint()))
}

func (f *joinFixture) restoreOffline(backup string) *testDevice {
	content, err := os.ReadFile(backup)
	require.NoError(f.t, err)
	relays := f.alice.relays
	for index := range 4 {
		relays.Stop(index)
	}
	restored := &testDevice{t: f.t, relays: relays, directory: f.t.TempDir()}
	restored.adoptClient(Restore(f.t.Context(), restored.directory, bytes.NewReader(content), types.RestoreOptions{Passphrase: "passphrase"}, restored.buildOptions()))
	link, err := restored.GetInviteLink(f.groupID)
	require.NoError(f.t, err)
	require.Equal(f.t, f.link, link)
	for index := range 4 {
		relays.Restart(index)
	}
	return restored
}

// Each case returns the device that answers the link, and the joiner.
var joinCases = map[string]struct {
	run      func(*joinFixture) (inviter, joiner *testDevice)
	isMember bool
}{
	"removal on a sibling, then a restore": {func(f *joinFixture) (_, _ *testDevice) {
		laptop := f.alice.linkSibling()
		// A device that was linked before the link was made has no row for it.
		require.NoError(f.t, laptop.Store.Update(f.t.Context(), func(tx *store.Tx) error { return tx.DeleteInvitation(f.groupID) }))
		exchangeMail(f.alice, laptop)
		backup := f.alice.writeBackup()
		_, err := laptop.RemoveDevice(f.t.Context(), string(f.alice.DeviceID))
		require.NoError(f.t, err)
		f.remove(laptop, f.carol)
		exchangeMail(laptop, f.carol)
		restored := f.alice.restoreFrom(backup, false)
		link, err := restored.GetInviteLink(f.groupID)
		require.NoError(f.t, err)
		require.NotEqual(f.t, f.link, link)
		f.join(f.carol)
		exchangeMail(restored)
		exchangeMail(laptop, restored)
		return restored, f.carol
	}, false},
	"removal, then a rollback of the directory": {func(f *joinFixture) (_, _ *testDevice) {
		original, copied := f.alice.copyProfile()
		f.remove(original, f.carol)
		exchangeMail(original, f.carol)
		f.join(f.carol)
		exchangeMail(copied)
		f.bob.sendDraft(types.Draft{Group: f.groupID, Text: "2"})
		exchangeMail(f.bob, copied)
		return f.bob, f.carol
	}, false},
	"reset that the first copy of the record has missed": {func(f *joinFixture) (_, _ *testDevice) {
		laptop := f.alice.linkSibling()
		_, err := f.alice.AddAddress(f.t.Context(), f.alice.relays.Domain(3))
		require.NoError(f.t, err)
		f.skipUntilSettled()
		syncDevices(f.alice, laptop, f.dave)
		f.alice.relays.Stop(3)
		require.NoError(f.t, laptop.WithdrawInviteLink(f.groupID))
		f.alice.relays.Restart(3)
		_, err = f.dave.Join(f.t.Context(), f.link)
		require.NoError(f.t, err)
		f.skipUntilSettled()
		syncDevices(f.alice)
		f.skipUntilSettled()
		return f.alice, f.dave
	}, false},
	"request that overtakes a removal": {func(f *joinFixture) (_, _ *testDevice) {
		f.alice.relays.Stop(0)
		f.remove(f.bob, f.carol)
		f.carol.relays.WaitUntil("carol is removed", func() bool {
			syncDevices(f.carol)
			return len(f.carol.requireGroup(f.carol.GetGroup(f.groupID)).Members) == 2
		})
		f.alice.relays.Stop(1)
		f.alice.relays.Restart(0)
		f.alice.relays.Clock().Jump(5 * time.Second)
		_, err := f.carol.Join(f.t.Context(), f.link)
		require.NoError(f.t, err)
		f.alice.relays.WaitUntil("alice has answered", func() bool {
			syncDevices(f.alice, f.carol)
			return len(f.carol.listInbox()) > 2
		})
		f.alice.relays.Restart(1)
		return f.alice, f.carol
	}, false},
	"request from before a departure": {func(f *joinFixture) (_, _ *testDevice) {
		f.join(f.dave)
		f.bob.importDevice(f.dave)
		f.bob.requireGroup(f.bob.AddGroupMember(f.t.Context(), f.groupID, f.dave.Fingerprint()))
		exchangeMail(f.dave)
		f.remove(f.dave, f.dave)
		return f.alice, f.dave
	}, false},
	"request after a departure": {func(f *joinFixture) (_, _ *testDevice) {
		f.remove(f.carol, f.carol)
		f.join(f.carol)
		return f.alice, f.carol
	}, true},
	"pending join in a backup from before a departure": {func(f *joinFixture) (_, _ *testDevice) {
		erin := createTestDevice(f.t, f.alice.relays, 3)
		f.join(erin)
		backup := erin.writeBackup()
		exchangeMail(f.alice, erin)
		f.remove(erin, erin)
		exchangeMail(f.alice, erin)
		f.alice.relays.Clock().Jump(time.Hour)
		return f.alice, erin.restoreFrom(backup, false)
	}, false},
	"request from before a block": {func(f *joinFixture) (_, _ *testDevice) {
		f.alice.importDevice(f.dave)
		f.alice.linkSibling()
		f.join(f.dave)
		require.NoError(f.t, f.alice.BlockAfterRefresh(f.t.Context(), f.dave.Fingerprint()))
		return f.alice, f.dave
	}, false},
	"link from after a removal that a sibling reads late": {func(f *joinFixture) (_, _ *testDevice) {
		phone := f.alice.linkSibling()
		f.remove(f.alice, f.carol)
		var err error
		f.link, err = f.alice.GetInviteLink(f.groupID)
		require.NoError(f.t, err)
		syncDevices(f.alice)
		_, err = phone.GetInviteLink(f.groupID)
		require.NoError(f.t, err)
		exchangeMail(phone, f.alice)
		f.join(f.dave)
		return f.alice, f.dave
	}, true},
	"request that waits during an offline restore": {func(f *joinFixture) (_, _ *testDevice) {
		backup := f.alice.writeBackup()
		f.join(f.dave)
		return f.restoreOffline(backup), f.dave
	}, true},
}

func TestLinkAdmitsOnlyWhoMayStillJoin(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, test := range joinCases {
		t.Run(name, func(t *testing.T) {
			group, alice, bob, carol := startGroup(t)
			f := &joinFixture{t: t, groupID: group.ID, alice: alice, bob: bob, carol: carol, dave: createTestDevice(t, alice.relays, 2)}
			f.dave.importDevice(alice)
			var err error
			f.link, err = alice.GetInviteLink(group.ID)
			require.NoError(t, err)
			inviter, joiner := test.run(f)
			for range 3 {
				for _, device := range []*testDevice{inviter, joiner} {
					f.skipUntilSettled()
					syncDevices(device)
				}
			}
			inviter.expectMembership(group.ID, joiner, test.isMember)
		})
	}
}

func TestSiblingShowsMailFromBeforeABlockThatItReadsFirst(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, phone, bob := startChat(t, 3)
	bob.importDevice(phone)
	laptop := phone.linkSibling()
	_, err := phone.AddAddress(t.Context(), relays.Domain(2))
	require.NoError(t, err)
	syncDevices(phone, laptop, phone, laptop)
	bob.sendText(phone, "1", types.MessageStateSubmitted)
	phone.syncUntilStored("1")
	relays.Clock().Jump(5 * time.Second)
	require.NoError(t, phone.BlockAfterRefresh(t.Context(), bob.Fingerprint()))
	syncDevices(phone)
	relays.Stop(0)
	relays.WaitUntil("the laptop has the block", func() bool {
		_ = laptop.Sync(t.Context()) // One of its relays is down.
		contact, err := laptop.GetContact(bob.Fingerprint())
		return err == nil && contact.Blocked
	})
	relays.Restart(0)
	laptop.syncAndExpectInbox("1")
}

func TestRestoredDeviceDiscardsMailFromAfterARecordedBlock(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, alice, bob := startChat(t, 4)
	bob.importDevice(alice)
	alice.moveTo(2)
	exchangeMail(alice, bob)
	backup := alice.writeBackup()
	require.NoError(t, alice.BlockAfterRefresh(t.Context(), bob.Fingerprint()))
	syncDevices(alice)
	relays.Clock().Jump(5 * time.Second)
	bob.sendText(alice, "1", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	alice.restoreFrom(backup, false).syncAndExpectInbox()
}

func TestOnlyDeviceAdmitsWhileTwoRecordRelaysAreDown(t *testing.T) {
	testutil.SkipIfShort(t)
	group, alice, _, _ := startGroup(t)
	dave := createTestDevice(t, alice.relays, 0)
	link, err := alice.GetInviteLink(group.ID)
	require.NoError(t, err)
	syncDevices(alice)
	for index := 1; index < 4; index++ {
		alice.relays.Stop(index)
	}
	_, err = dave.Join(t.Context(), link)
	require.NoError(t, err)
	alice.relays.WaitUntil("dave is a member", func() bool {
		_, _ = alice.Sync(t.Context()), dave.Sync(t.Context()) // Their other record relays are down.
		return len(alice.requireGroup(alice.GetGroup(group.ID)).Members) == 4
	})
}

func TestBlockUnderAFastClockDiscardsLaterMail(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, phone, bob := startChat(t, 3)
	bob.importDevice(phone)
	laptop := phone.linkSibling().openWithClockOffset(10 * time.Minute)
	phone = phone.openWithClockOffset(10 * time.Minute)
	require.NoError(t, phone.BlockAfterRefresh(t.Context(), bob.Fingerprint()))
	syncDevices(phone)
	relays.WaitUntilSettled()
	relays.Clock().Jump(5 * time.Second)
	bob.sendText(phone, "1", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	phone.syncAndExpectInbox()
	laptop.syncAndExpectInbox()
}
