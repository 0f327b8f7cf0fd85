package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/locate"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// hiddenMove has a user with two devices and the contact bob. writer has the user's first certificate, and is no contact.
type hiddenMove struct{ laptop, phone, bob, writer *testDevice }

const laterRelayIndex = 3

func startHiddenMove(t *testing.T) hiddenMove {
	testutil.SkipIfShort(t)
	relays, laptop, bob := startChat(t, 4)
	m := hiddenMove{laptop: laptop, phone: laptop.linkSibling(), bob: bob, writer: createTestDevice(t, relays, 1)}
	bob.importDevice(laptop)
	m.writer.importDevice(laptop)
	syncInTurn(laptop, m.phone)
	return m
}

func (m hiddenMove) retireLocator() {
	m.laptop.retireLocator(2)
	m.laptop.relays.WaitUntilSettled()
	m.laptop.relays.Clock().Jump(time.Minute)
}

// expectUpdate lets device move again, and compares whether the writer then has its addresses.
func (m hiddenMove) expectUpdate(device *testDevice, expected bool) {
	device.t.Helper()
	device.moveTo(laterRelayIndex)
	device.relays.WaitUntil("the move is served", func() bool {
		device.relays.Clock().Jump(10 * time.Second)
		syncDevices(device)
		status, err := device.GetStatus(device.t.Context())
		require.NoError(device.t, err)
		return status.State == types.ChangeStateServed
	})
	syncDevices(m.bob, m.writer)
	current := device.getCertificate().RelayList().Addresses
	require.Equal(device.t, current, m.bob.listContactAddresses(device))
	if expected {
		require.Equal(device.t, current, m.writer.listContactAddresses(device))
	} else {
		require.Equal(device.t, device.relays.Domain(0), m.writer.listContactAddresses(device)[0].Domain())
	}
}

func TestStrangerWhomAnUninformedSiblingHasSeenGetsNoHiddenAddress(t *testing.T) {
	m := startHiddenMove(t)
	m.retireLocator()
	m.writer.sendText(m.laptop, "1", types.MessageStateSubmitted)
	syncInTurn(m.phone, m.laptop)
	runComparison(m.phone, m.laptop)
	m.expectUpdate(m.phone, false)
}

func TestStrangerStaysExcludedAfterASecondRetirement(t *testing.T) {
	m := startHiddenMove(t)
	m.retireLocator()
	m.writer.sendText(m.laptop, "1", types.MessageStateSubmitted)
	syncInTurn(m.phone)
	m.phone.retireLocator(1)
	m.expectUpdate(m.phone, false)
}

func TestDeletedContactWhoWritesToTheOldAddressGetsNoHiddenAddress(t *testing.T) {
	for _, name := range []string{"laptop", "phone"} {
		t.Run(name, func(t *testing.T) {
			m := startHiddenMove(t)
			m.laptop.importDevice(m.writer)
			syncInTurn(m.laptop, m.phone)
			require.NoError(t, m.laptop.DeleteContact(m.writer.Fingerprint()))
			m.retireLocator()
			m.writer.sendText(m.laptop, "1", types.MessageStateSubmitted)
			device := map[string]*testDevice{"laptop": m.laptop, "phone": m.phone}[name]
			syncInTurn(device)
			m.expectUpdate(device, false)
		})
	}
}

func TestStrangerGetsLaterUpdatesOnceASiblingHasReplied(t *testing.T) {
	m := startHiddenMove(t)
	m.retireLocator()
	m.writer.sendText(m.laptop, "1", types.MessageStateSubmitted)
	syncInTurn(m.phone, m.laptop)
	m.laptop.sendText(m.writer, "2", types.MessageStateSubmitted)
	syncInTurn(m.phone)
	m.expectUpdate(m.phone, true)
}

// The phone fetches the writer's first message after the retirement.
func TestSiblingUpdatesAWriterFromBeforeTheRetirement(t *testing.T) {
	m := startHiddenMove(t)
	m.writer.sendText(m.laptop, "1", types.MessageStateSubmitted)
	m.laptop.relays.WaitUntilSettled()
	m.retireLocator()
	syncInTurn(m.laptop, m.phone, m.phone)
	m.expectUpdate(m.phone, true)
}

func TestEligibleContactGetsTheUpdateOfAHiddenMove(t *testing.T) {
	for name, isImportedFirst := range map[string]bool{"known to a sibling, and writes after it": true, "imported after it": false} {
		t.Run(name, func(t *testing.T) {
			m := startHiddenMove(t)
			if isImportedFirst {
				m.phone.importDevice(m.writer)
			}
			m.retireLocator()
			m.writer.sendText(m.laptop, "1", types.MessageStateSubmitted)
			if syncInTurn(m.phone); !isImportedFirst {
				m.phone.importDevice(m.writer)
			}
			m.phone.relays.WaitUntil("the writer has the new address", func() bool {
				syncInTurn(m.phone, m.writer)
				return slices.Equal(m.writer.listContactAddresses(m.laptop), m.laptop.getCertificate().RelayList().Addresses)
			})
		})
	}
}

func TestComparisonSharesALostApproval(t *testing.T) {
	m := startHiddenMove(t)
	m.retireLocator()
	m.writer.sendText(m.laptop, "1", types.MessageStateSubmitted)
	syncInTurn(m.phone, m.laptop)
	m.laptop.importDevice(m.writer)
	require.NoError(t, m.laptop.Store.Update(t.Context(), func(tx *store.Tx) error {
		queued, err := tx.ListQueuedContactChanges(1)
		require.NoError(t, err)
		return tx.DeleteContactChange(queued[0].ID)
	}))
	runComparison(m.phone, m.laptop)
	mayLearn, err := profile.Read(m.phone.Profile, func(tx *store.Tx) (bool, error) {
		contact, err := contacts.RequireContact(tx, m.writer.Fingerprint())
		require.NoError(t, err)
		policy, err := contacts.LoadAddressPolicy(tx)
		return policy.MayLearnAddress(contact), err
	})
	require.NoError(t, err)
	require.True(t, mayLearn)
}

func TestRestoredProfileDoesNotUpdateAContactWhoWasDeletedSince(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, laptop, bob := startChat(t, 4)
	m := hiddenMove{laptop: laptop, bob: bob, writer: createTestDevice(t, relays, 1)}
	bob.importDevice(laptop)
	laptop.importDevice(m.writer)
	laptop.sendText(m.writer, "1", types.MessageStateSubmitted)
	backup := laptop.writeBackup()
	relays.Clock().Jump(time.Minute)
	require.NoError(t, laptop.DeleteContact(m.writer.Fingerprint()))
	m.retireLocator()
	restored := laptop.restoreFrom(backup, false)
	syncInTurn(restored)
	restored.expectContactCount(1)
	m.expectUpdate(restored, false)
}

func TestGroupMessageAfterAnUnknownDeletionKeepsTheContactOnBothDevices(t *testing.T) {
	testutil.SkipIfShort(t)
	group, laptop, bob, _ := startGroup(t)
	phone := laptop.linkSibling()
	syncInTurn(laptop, phone)
	require.NoError(t, phone.DeleteContact(bob.Fingerprint()))
	syncInTurn(phone)
	laptop.relays.Clock().Jump(time.Minute)
	_, err := laptop.QueueDraft(t.Context(), types.Draft{Group: group.ID, Text: "2"})
	require.NoError(t, err)
	syncInTurn(laptop, phone, laptop)
	phone.expectContactCount(2)
	laptop.expectContactCount(2)
}

func TestLookupAfterARestoreIsRepeatedUntilTheRecordRelaysAnswer(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	relays := relaytest.Start(t, 6, relaytest.Options{Configure: suggestRecordRelays("relay4.test", "relay5.test", "relay6.test")})
	alice, bob := createTestDevice(t, relays, 0), createTestDevice(t, relays, 1)
	alice.importDevice(bob)
	bob.moveTo(2)
	require.NoError(t, alice.Store.Update(t.Context(), locate.RequestAllLookups))
	for index := 3; index < 6; index++ {
		relays.Stop(index)
	}
	require.NoError(t, alice.Lookups.Reconcile(t.Context()))
	require.Equal(t, relays.Domain(1), alice.listContactAddresses(bob)[0].Domain())
	for index := 3; index < 6; index++ {
		relays.Restart(index)
	}
	relays.WaitUntil("alice has the new address", func() bool {
		relays.Clock().Jump(time.Minute)
		require.NoError(t, alice.Lookups.Reconcile(t.Context()))
		return alice.listContactAddresses(bob)[0].Domain() == relays.Domain(2)
	})
}

// The writer has the user's key, and so needs no answer before the request to join.
func TestLinkThatAnUninformedSiblingAcceptsRevealsNoHiddenAddress(t *testing.T) {
	m := startHiddenMove(t)
	link, err := m.phone.GetInviteLink("")
	require.NoError(t, err)
	m.retireLocator()
	_, err = m.writer.Join(t.Context(), link)
	require.NoError(t, err)
	syncInTurn(m.writer, m.phone, m.laptop, m.phone)
	m.expectUpdate(m.phone, false)
}
