package announce

import (
	"slices"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/release"
)

// A merge of the contact's concurrent changes can bring a removed address back.
func TestContactWhoReturnsToASkippedAddressIsPending(t *testing.T) {
	a, tagger := newMovedAccount(t, 0), release.NewTagger([32]byte{})
	contact := Contact{
		Contact:         keyupdate.Contact{Fingerprint: "contact", Addresses: []address.Address{"first@a.test"}, LastSeen: firstMoveAt},
		FormerAddresses: []address.Address{"second@b.test"},
	}
	first, second := tagger.ComputeTag("contact", "first@a.test"), tagger.ComputeTag("contact", "second@b.test")
	var evidence Evidence
	evidence.Follow(a)
	evidence.ApplyAnswer(Answer{Mailbox: a.ListMailboxes()[0], Uploads: []api.UploadStatus{{
		Version: evidence.Version, RecipientCount: 1, Skip: release.TagSet{first}, Held: release.TagSet{second},
		Down: map[string]api.Duration{"b.test": api.Duration(deathThreshold)},
	}}}, firstMoveAt)
	assessment := evidence.Assess(a, NewBook([]Contact{contact}, tagger, account.Release{}, firstMoveAt), nil, Timers{}, firstMoveAt)
	if pending := assessment.ListPendingTags(); !slices.Equal(pending, release.TagSet{first}) || !slices.Equal(assessment.skip, release.TagSet{second}) {
		t.Errorf("%v is pending and %v skipped, expected %v and %v", pending, assessment.skip, first, second)
	}

	contact.Addresses, contact.FormerAddresses = append(contact.Addresses, contact.FormerAddresses...), nil
	assessment = evidence.Assess(a, NewBook([]Contact{contact}, tagger, account.Release{}, firstMoveAt), nil, Timers{}, firstMoveAt)
	if pending := assessment.ListPendingTags(); !pending.Contains(first) || len(assessment.skip) > 0 {
		t.Errorf("with both addresses, %v is pending and %v skipped, expected both and none", pending, assessment.skip)
	}
}
