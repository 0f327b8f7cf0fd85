package engine

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/testutil"
)

// importOtherProgram imports a contact whose certificate has no locator, like one of Delta Chat.
func (d *testDevice) importOtherProgram(mailbox profile.Address) profile.Fingerprint {
	user := certtest.NewUser(d.t, mailbox)
	_, err := d.ImportContacts(bytes.NewReader(user.Certificate.Bytes()))
	require.NoError(d.t, err)
	return user.Certificate.Fingerprint()
}

// revealsAddress reports whether the last message of the group, which d has written, has the current address of mover.
func (d *testDevice) revealsAddress(groupID string, mover *testDevice) bool {
	content, err := profile.Read(d.Profile, func(tx *store.Tx) (pgpmime.Message, error) {
		row, _, err := tx.GetLastShownMessage(groupID)
		if require.NoError(d.t, err); !row.Outgoing {
			d.t.Fatalf("the last message is %q, expected an outgoing one", row.Text)
		}
		return d.Compose(tx, row, true)
	})
	require.NoError(d.t, err)
	hidden := mover.getCertificate().RelayList().Addresses[0]
	isGossiped := slices.ContainsFunc(content.Gossip, func(gossip pgpmime.Gossip) bool {
		return slices.Contains(gossip.Certificate.RelayList().Addresses, hidden)
	})
	if isListed := slices.Contains(content.To, hidden); isListed != isGossiped {
		d.t.Errorf("the address is in To: %t, and in the gossip: %t, expected the same", isListed, isGossiped)
	}
	return isGossiped
}

func TestAdditionGivesAnotherProgramOnlyASharedAddress(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for trigger, expected := range map[string]bool{
		"mover has written": true, "mover has not written": false, "newcomer uses Vostok": false, "mover blocks a member": false,
		"mover has blocked a member since": false, "mover has retired again": false, "message precedes an addition": false,
	} {
		t.Run(trigger, func(t *testing.T) {
			group, alice, bob, carol := startGroup(t)
			newcomer, dave := bob.importOtherProgram("erin@relay2.test"), createTestDevice(t, alice.relays, 1)
			if bob.importDevice(dave); trigger == "mover blocks a member" {
				require.NoError(t, alice.Block(carol.Fingerprint()))
			}
			alice.retireLocator(3)
			bob.importDevice(alice)
			switch trigger {
			case "mover has not written":
			case "message precedes an addition":
				delayed := alice.composeDelayedMail(group.ID, bob)
				bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
				_, _, err := alice.Outgoing.SubmitMail(t.Context(), delayed)
				require.NoError(t, err)
				bob.syncUntilStored("delayed")
			default:
				alice.sendDraft(types.Draft{Group: group.ID, Text: "2"})
				bob.syncUntilStored("2")
			}
			switch trigger {
			case "newcomer uses Vostok":
				newcomer = dave.Fingerprint()
			case "mover has blocked a member since":
				require.NoError(t, alice.Block(carol.Fingerprint()))
				alice.sendDraft(types.Draft{Group: group.ID, Text: "3"})
				bob.syncUntilStored("3")
			case "mover has retired again":
				alice.retireLocator(2)
				bob.importDevice(alice)
			}
			bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, newcomer))
			if actual := bob.revealsAddress(group.ID, alice); actual != expected {
				t.Errorf("the addition has the address: %t, expected %t", actual, expected)
			}
			if bob.sendDraft(types.Draft{Group: group.ID, Text: "4"}); bob.revealsAddress(group.ID, alice) {
				t.Error("a later message has the address")
			}
		})
	}
}

func TestContactWhoAddsAMoverGivesTheirAddressOnlyToAnotherProgram(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	alice.retireLocator(2)
	bob.importDevice(alice)
	carol := createTestDevice(t, relays, 1)
	bob.importDevice(carol)
	for member, expected := range map[profile.Fingerprint]bool{bob.importOtherProgram("erin@relay2.test"): true, carol.Fingerprint(): false} {
		created := bob.requireGroup(bob.CreateGroup("a", alice.Fingerprint(), member))
		bob.sendDraft(types.Draft{Group: created.ID, Text: "1"})
		extended := bob.requireGroup(bob.CreateGroup("b", member))
		bob.sendDraft(types.Draft{Group: extended.ID, Text: "1"})
		bob.requireGroup(bob.AddGroupMember(t.Context(), extended.ID, alice.Fingerprint()))
		for _, group := range []types.Group{created, extended} {
			if actual := bob.revealsAddress(group.ID, alice); actual != expected {
				t.Errorf("group %q has the address: %t, expected %t", group.Name, actual, expected)
			}
		}
	}
}

// Carol's message, which lists Dave, reaches Alice before Bob's addition of him.
func TestMoverIntroducesThemselvesAfterAnOvertakenAddition(t *testing.T) {
	group, alice, bob, carol := startGroup(t)
	dave := createTestDevice(t, alice.relays, 1)
	bob.importDevice(dave)
	alice.retireLocator(3)
	for _, member := range []*testDevice{bob, carol} {
		member.importDevice(alice)
	}
	carol.addMemberWithoutKey(group.ID, dave)
	_, _, err := carol.Outgoing.SubmitMail(t.Context(), carol.composeDelayedMail(group.ID, alice))
	require.NoError(t, err)
	alice.syncUntilStored("delayed")
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	alice.syncUntilStored("Added " + dave.getFirstLogin().Address.String() + ".")
	alice.relays.WaitUntil("the new member has the current addresses", func() bool {
		syncDevices(alice, dave)
		contact, _ := dave.GetContact(alice.Fingerprint())
		return slices.Equal(contact.Addresses, alice.getCertificate().RelayList().Addresses)
	})
}
