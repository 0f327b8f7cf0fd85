package announce

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// applyListings makes the first mailboxes answer with statuses.
func (f *failover) applyListings(statuses ...api.UploadStatus) {
	for index, status := range statuses {
		status.Version, status.RecipientCount = f.evidence.Version, len(status.Held)
		f.answers[index].Err, f.answers[index].Uploads = nil, []api.UploadStatus{status}
		f.evidence.ApplyAnswer(f.answers[index], f.now)
	}
}

func TestEachFormerRelayThatIsDownOrDeadHasItsOwnRedirect(t *testing.T) {
	deadContact, deadRedirect := newMovedContact("dead")
	downContact, downRedirect := newMovedContact("down")
	f := newFailover(t, nil, SkipList{})
	f.applyListings(api.UploadStatus{
		Held: deadRedirect.Former.Union(downRedirect.Former),
		Down: map[string]api.Duration{"down.test": api.Duration(time.Minute), "dead.test": api.Duration(timing.OutageThreshold)},
	})
	require.Equal(t, []api.Redirect{deadRedirect, downRedirect}, f.planUploads(deadContact, downContact).Steps[0].Redirects)
}

func TestOpenAttemptIsAwaitedAlthoughAnotherHolderListsItsRelayAsDead(t *testing.T) {
	contact, redirect := newMovedContact("first")
	for outage, expectsUpload := range map[time.Duration]bool{time.Minute: false, timing.OutageThreshold: true} {
		f := newFailover(t, nil, SkipList{})
		f.applyListings(
			api.UploadStatus{Held: redirect.Former, LeaseCount: 1, Down: map[string]api.Duration{"first.test": api.Duration(outage)}},
			api.UploadStatus{Held: redirect.Former, IsStandby: true, Down: map[string]api.Duration{"first.test": api.Duration(time.Hour)}})
		require.Equal(t, expectsUpload, len(f.planUploads(contact).Recipients) > 0, "the sender lists an outage of %v", outage)
	}
}

// The device has missed the contact's move, and has given one holder the former address while a sibling gave the other the new one.
func TestConflictAdoptsTheAddressesThatASiblingHasReplaced(t *testing.T) {
	contact, redirect := newMovedContact("first")
	contact.Addresses, contact.FormerAddresses = contact.FormerAddresses, nil
	f := newFailover(t, nil, SkipList{})
	f.account.State.Devices = []account.Device{{ID: "first"}, {ID: "second"}}
	f.applyListings(
		api.UploadStatus{Revision: 2, Held: redirect.Former},
		api.UploadStatus{Revision: 1, Held: redirect.Successors, Skip: redirect.Former, Replaced: redirect.Former})
	f.evidence.ApplyConflict(f.answers[1].Mailbox)
	steps := f.planUploads(contact).Steps
	require.NotEmpty(t, steps)
	for _, step := range steps {
		require.Equal(t, redirect.Former, step.Skip)
		require.False(t, step.Missing.Includes(redirect.Former))
	}
}

func TestUploadOfADeviceWithSiblingsIsConditional(t *testing.T) {
	contact, _ := newMovedContact("first")
	contact.FormerAddresses = nil
	f := newFailover(t, nil, SkipList{})
	f.applyListings(api.UploadStatus{Delivered: release.TagSet{1}})
	require.Nil(t, f.planUploads(contact).Steps[0].IfStored)
	f.account.State.Devices = []account.Device{{ID: "first"}, {ID: "second"}}
	require.NotNil(t, f.planUploads(contact).Steps[0].IfStored)
}

func TestFormerAddressIsSkippedAfterTheNewOneIsDelivered(t *testing.T) {
	contact, redirect := newMovedContact("first")
	f := newFailover(t, nil, SkipList{})
	f.applyListings(
		api.UploadStatus{Revision: 1, Delivered: redirect.Successors, Skip: redirect.Former, Replaced: redirect.Former},
		api.UploadStatus{Revision: 2, Held: redirect.Former, IsStandby: true})
	steps := f.planUploads(contact).Steps
	require.True(t, slices.ContainsFunc(steps, func(step Step) bool {
		return step.Mailbox == f.answers[1].Mailbox && step.Revision > 2 && slices.Equal(step.Skip, redirect.Former)
	}), "the uploads are %+v", steps)
}
