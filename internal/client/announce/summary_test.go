package announce

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// summarizeMove returns an account whose summary covers contactCount contacts with five addresses each.
// The first deliveredCount have the update, and the relays of the others are down.
func summarizeMove(t *testing.T, contactCount, deliveredCount int) (a *Account, contacts []Contact) {
	a, now := newMovedAccount(t, 0), firstMoveAt.Add(2*time.Hour)
	evidence := &Evidence{Version: a.State.RequiredVersion(), HoldEnd: firstMoveAt.Add(timing.Hold)}
	status := api.UploadStatus{Version: evidence.Version, HasIDs: true, Down: map[string]api.Duration{"down.test": api.Duration(time.Hour)}}
	for index := range contactCount {
		contact := keyupdate.Contact{Fingerprint: cert.Fingerprint(fmt.Sprintf("%040d", index)), LastSeen: firstMoveAt}
		domain, tags := "up.test", &status.Delivered
		if index >= deliveredCount {
			domain, tags = "down.test", &status.Held
		}
		for addressIndex := range cert.MaxAddresses {
			mailbox := address.Address(fmt.Sprintf("user%d-%d@%s", index, addressIndex, domain))
			contact.Addresses, *tags = append(contact.Addresses, mailbox), append(*tags, failoverTagger.ComputeTag(contact.Fingerprint, mailbox))
		}
		contacts = append(contacts, Contact{Contact: contact})
	}
	status.Delivered, status.Held = release.NewTagSet(status.Delivered), release.NewTagSet(status.Held)
	evidence.ApplyAnswer(Answer{Mailbox: a.ListMailboxes()[0], Uploads: []api.UploadStatus{status}}, now)
	contactIndex := NewContactIndex(contacts, failoverTagger, a.State.GetRelease(), firstMoveAt)
	evidence.Record(a, evidence.Assess(a, contactIndex, nil, Timers{}, now), now)
	return a, contacts
}

func TestSummaryIsBoundedAndTellsReachedContactsFromOthers(t *testing.T) {
	const contactCount = keyupdate.MaxContacts - 1
	for _, deliveredCount := range []int{1, 1700, contactCount} {
		a, contacts := summarizeMove(t, contactCount, deliveredCount)
		summary := a.State.GetRelease().Summary
		require.NotNil(t, summary)
		require.LessOrEqual(t, len(summary.Delivered)+len(summary.Undelivered), account.MaxSummaryTags)

		// A sibling without evidence knows one more contact.
		contacts = append(contacts, Contact{Contact: keyupdate.Contact{Fingerprint: "sibling's", Addresses: []address.Address{"carol@up.test"}, LastSeen: firstMoveAt}})
		evidence, contactIndex := &Evidence{Version: a.State.RequiredVersion()}, NewContactIndex(contacts, failoverTagger, a.State.GetRelease(), firstMoveAt)
		evidence.UseSummary(a, contactIndex)
		views := evidence.Assess(a, contactIndex, nil, Timers{}, firstMoveAt.Add(3*time.Hour)).Contacts
		expectedCount := len(views) - deliveredCount
		require.Len(t, views, len(contacts))
		require.Equal(t, expectedCount, len(slices.DeleteFunc(views, func(view ContactView) bool { return view.State != ContactNotUploaded })))
	}
}

func TestOnlyAContactWhoTurnsUpAfterTheDeviceHasSeenTheExpiryIsLeftOut(t *testing.T) {
	a, contacts := summarizeMove(t, 1, 1)
	evidence, now := &Evidence{Version: a.State.RequiredVersion()}, firstMoveAt.Add(timing.UploadLifetime+time.Hour)
	for expectedCount, name := range []cert.Fingerprint{"known while offline", "new"} {
		contacts = append(contacts, Contact{Contact: keyupdate.Contact{Fingerprint: name, Addresses: []address.Address{"carol@up.test"}, LastSeen: firstMoveAt}})
		contactIndex := NewContactIndex(contacts, failoverTagger, a.State.GetRelease(), firstMoveAt)
		evidence.UseSummary(a, contactIndex)
		require.Equal(t, expectedCount, evidence.Assess(a, contactIndex, nil, Timers{}, now).LeftOutCount, name)
	}
}
