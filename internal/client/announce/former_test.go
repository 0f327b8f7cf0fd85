package announce

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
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
		Down: map[string]api.Duration{"b.test": api.Duration(timing.OutageThreshold)},
	}}}, firstMoveAt)
	assessment := evidence.Assess(a, NewContactIndex([]Contact{contact}, tagger, account.Release{}, firstMoveAt), nil, Timers{}, firstMoveAt)
	if pending := assessment.ListPendingTags(); !slices.Equal(pending, release.TagSet{first}) || !slices.Equal(assessment.skip, release.TagSet{second}) {
		t.Errorf("%v is pending and %v skipped, expected %v and %v", pending, assessment.skip, first, second)
	}

	contact.Addresses, contact.FormerAddresses = append(contact.Addresses, contact.FormerAddresses...), nil
	assessment = evidence.Assess(a, NewContactIndex([]Contact{contact}, tagger, account.Release{}, firstMoveAt), nil, Timers{}, firstMoveAt)
	if pending := assessment.ListPendingTags(); !pending.Contains(first) || len(assessment.skip) > 0 {
		t.Errorf("with both addresses, %v is pending and %v skipped, expected both and none", pending, assessment.skip)
	}
}

// A sibling has replaced the only address that this device knows.
func TestReplacedAddressIsPendingOnceItsSuccessorIsLost(t *testing.T) {
	a, tagger := newMovedAccount(t, 0), release.NewTagger([32]byte{})
	contact := Contact{Contact: keyupdate.Contact{Fingerprint: "contact", Addresses: []address.Address{"first@a.test"}, LastSeen: firstMoveAt}}
	skip, successors := release.TagSet{tagger.ComputeTag("contact", "first@a.test")}, release.TagSet{7}
	for name, test := range map[string]struct {
		status    api.UploadStatus
		isPending bool
	}{
		"blocked":   {api.UploadStatus{}, false},
		"held":      {api.UploadStatus{Replaced: skip, Held: successors}, false},
		"delivered": {api.UploadStatus{Replaced: skip, Delivered: successors}, false},
		"lost":      {api.UploadStatus{Replaced: skip}, true},
	} {
		var evidence Evidence
		evidence.Follow(a)
		test.status.Version, test.status.Skip = evidence.Version, skip
		evidence.ApplyAnswer(Answer{Mailbox: a.ListMailboxes()[0], Uploads: []api.UploadStatus{test.status}}, firstMoveAt)
		assessment := evidence.Assess(a, NewContactIndex([]Contact{contact}, tagger, account.Release{}, firstMoveAt), nil, Timers{}, firstMoveAt)
		if isPending := len(assessment.pending) > 0; isPending != test.isPending || isPending == assessment.skip.Includes(skip) {
			t.Errorf("%s: isPending is %t with the skipped tags %v, expected %t", name, isPending, assessment.skip, test.isPending)
		}
	}
}

func TestHeldAddressIsNotReplacedWhileAnyHolderCanSendToIt(t *testing.T) {
	a, tagger := newMovedAccount(t, 0), release.NewTagger([32]byte{})
	contact := Contact{
		Contact:         keyupdate.Contact{Fingerprint: "contact", Addresses: []address.Address{"second@b.test"}, LastSeen: firstMoveAt},
		FormerAddresses: []address.Address{"first@a.test"},
	}
	for name, test := range map[string]struct {
		releaseIn  time.Duration
		down       map[string]api.Duration
		isReplaced bool
	}{
		"early in the hold":      {10 * time.Minute, nil, true},
		"late in the hold":       {time.Minute, nil, true},
		"at the end of the hold": {10 * time.Second, nil, false},
		"overdue":                {-time.Minute, nil, false},
		"former relay is down":   {-time.Minute, map[string]api.Duration{"a.test": api.Duration(5 * time.Minute)}, true},
	} {
		evidence := Evidence{Version: a.State.RequiredVersion(), HoldEnd: firstMoveAt.Add(test.releaseIn)}
		evidence.ApplyAnswer(Answer{Mailbox: a.ListMailboxes()[0], Uploads: []api.UploadStatus{{
			Version: evidence.Version, RecipientCount: 1, Held: release.TagSet{tagger.ComputeTag("contact", "first@a.test")}, Down: test.down,
		}}}, firstMoveAt)
		assessment := evidence.Assess(a, NewContactIndex([]Contact{contact}, tagger, account.Release{}, firstMoveAt), nil, Timers{}, firstMoveAt)
		if isReplaced := len(assessment.pending) > 0; isReplaced != test.isReplaced {
			t.Errorf("%s: isReplaced is %t, expected %t", name, isReplaced, test.isReplaced)
		}
	}
}

// A sibling has uploaded the burst's previous version for the contact's second address, and has replaced the first.
func TestLaterVersionOfABurstInheritsReplacedAddresses(t *testing.T) {
	a, tagger := newMovedAccount(t, 0, time.Minute), release.NewTagger([32]byte{})
	first, second := tagger.ComputeTag("contact", "first@a.test"), tagger.ComputeTag("contact", "second@b.test")
	for name, test := range map[string]struct {
		former   []address.Address
		expected release.Tag
	}{
		"device has missed the move": {nil, second},
		"contact has returned since": {[]address.Address{"second@b.test"}, first},
	} {
		contact := Contact{Contact: keyupdate.Contact{Fingerprint: "contact", Addresses: []address.Address{"first@a.test"}, LastSeen: firstMoveAt}, FormerAddresses: test.former}
		evidence := Evidence{Version: a.State.RequiredVersion(), HoldEnd: firstMoveAt.Add(timing.Hold)}
		answers := []Answer{{Mailbox: a.ListMailboxes()[0], Uploads: []api.UploadStatus{{
			Version: evidence.Version - 61, RecipientCount: 1, Held: release.TagSet{second}, Skip: release.TagSet{first}, Replaced: release.TagSet{first},
		}}}}
		now := firstMoveAt.Add(time.Minute)
		assessment := evidence.Assess(a, NewContactIndex([]Contact{contact}, tagger, account.Release{}, firstMoveAt), answers, Timers{}, now)
		if missing := evidence.PlanUploads(a, assessment, answers, timing.Hold, Timers{}, now).Steps[0].Missing; !slices.Equal(missing, release.TagSet{test.expected}) {
			t.Errorf("%s: the upload has %v, expected %v", name, missing, test.expected)
		}
	}
}
