package group

import (
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

// The views that these tests build as literals are those of Delta Chat.

// keepsOmittedMember reports whether Dave, whom Alice added at second 2000, still lists Mallory after
// sender omits her 61 quiet days later. Only Alice has named Mallory to him, as added at addedAt.
func keepsOmittedMember(sender cert.Fingerprint, addedAt int64) bool {
	newView := func(sender cert.Fingerprint, sentAt int64, members ...Member) *View {
		view := &View{Sender: sender, SentAt: sentAt, LatestSeenAt: 2000, IsComplete: true, hasTimestamps: true}
		view.Members = append([]Member{{Fingerprint: "alice", ChangedAt: 1000}, {Fingerprint: "bob", ChangedAt: 1000}, {Fingerprint: "dave", ChangedAt: 2000}}, members...)
		return view
	}
	state, later := &Group{}, time.Unix(3000, 0).Add(61*24*time.Hour)
	state.Merge(newView("alice", 3000, Member{Fingerprint: "mallory", ChangedAt: addedAt}), "dave", time.Unix(3000, 0), true)
	state.Merge(newView(sender, later.Unix()), "dave", later, true)
	return state.HasMember("mallory")
}

func TestOmissionByTheSenderOfAnEntryRemovesItInAQuietGroup(t *testing.T) {
	if keepsOmittedMember("alice", 1000) {
		t.Error("the removed member is still listed")
	}
}

// Delta Chat gives the creator of a group the timestamp 0.
func TestOmissionRemovesAnEntryWithoutTimestampInAQuietGroup(t *testing.T) {
	if keepsOmittedMember("bob", 0) {
		t.Error("the removed member is still listed")
	}
}

// Alice may have been restored from a backup that lacks the later addition.
func TestOmissionOfALaterMemberRemovesNobodyInAQuietGroup(t *testing.T) {
	if !keepsOmittedMember("alice", 2500) {
		t.Error("the omitted member is no longer listed")
	}
}

// buildJoinedGroup returns the group of Dave, who was added at second 2000, after a message of Alice that lists erin.
func buildJoinedGroup(erin Member) *Group {
	state := &Group{}
	view := &View{Sender: "alice", SentAt: 2000, IsComplete: true, hasTimestamps: true}
	view.Members = []Member{{Fingerprint: "alice", ChangedAt: 1000}, {Fingerprint: "dave", ChangedAt: 2000}, erin}
	state.Merge(view, "dave", time.Unix(2000, 0), true)
	return state
}

// mergeRestoredView merges a message that omits Erin, and that Alice writes 61 quiet days later from a backup
// whose last message is Dave's addition at second backupAt.
func mergeRestoredView(state *Group, backupAt int64) {
	later := time.Unix(2000, 0).Add(61 * 24 * time.Hour)
	view := &View{Sender: "alice", SentAt: later.Unix(), LatestSeenAt: backupAt, IsComplete: true, hasTimestamps: true}
	view.Members = []Member{{Fingerprint: "alice", ChangedAt: 1000}, {Fingerprint: "dave", ChangedAt: backupAt}}
	state.Merge(view, "dave", later, true)
}

// Dave left after Alice's backup. She added Erin, and then Dave again.
func TestOmissionOfAMemberAddedAfterTheSendersLastMessageRemovesNobody(t *testing.T) {
	state := buildJoinedGroup(Member{Fingerprint: "erin", ChangedAt: 1500})
	mergeRestoredView(state, 1000)
	if !state.HasMember("erin") {
		t.Error("the omitted member is no longer listed")
	}
}

// Bob removed Mallory before he knew of Dave, so Dave got no notice.
func TestNewMemberOfAQuietGroupLearnsAnOldRemoval(t *testing.T) {
	const alice, bob, mallory, dave = 0, 1, 2, 3
	adder, remover, joiner, later := newTestGroup(alice, bob, mallory), newTestGroup(alice, bob, mallory), &Group{ID: testID}, start.AddDate(0, 0, 61)
	remover.SetMember(formatFingerprint(mallory), true, start.Add(time.Minute))
	addition := announceMember(adder, alice, dave, false, start.Add(2*time.Minute))
	joiner.Merge(addition, formatFingerprint(dave), start.Add(2*time.Minute), true)
	remover.Merge(addition, formatFingerprint(bob), start.Add(2*time.Minute), true)
	view := transmitAt(remover, bob, later, map[string]string{})
	view.LatestSeenAt = addition.SentAt
	if joiner.Merge(view, formatFingerprint(dave), later, true); joiner.HasMember(formatFingerprint(mallory)) {
		t.Error("the removed member is still listed")
	}
}

// Bob added Erin just before Alice added Dave. Alice's backup precedes Bob's notice.
func TestRestoredSenderExpelsNoConcurrentlyAddedMember(t *testing.T) {
	const alice, dave, erin = 0, 2, 3
	for _, addedAt := range []time.Time{start.Add(time.Second), start.Add(time.Hour)} {
		sender, joiner, later := newTestGroup(alice, 1), &Group{ID: testID}, start.AddDate(0, 0, 61)
		sender.SetMember(formatFingerprint(dave), false, start.Add(time.Minute))
		backup := sender.Clone()
		sender.SetMember(formatFingerprint(erin), false, addedAt)
		joiner.Merge(transmitAt(sender, alice, start.Add(time.Minute), map[string]string{}), formatFingerprint(dave), start.Add(time.Minute), true)
		view := transmitAt(backup, alice, later, map[string]string{})
		view.LatestSeenAt = start.Add(time.Minute).Unix()
		if joiner.Merge(view, formatFingerprint(dave), later, true); !joiner.HasMember(formatFingerprint(erin)) {
			t.Errorf("the member who was added at %v is no longer listed", addedAt)
		}
	}
}

func TestOldRemovalIsListedWithoutAnAddress(t *testing.T) {
	g, message := newTestGroup(0, 1), pgpmime.Message{Date: start.AddDate(0, 0, 61), Headers: map[string]string{}}
	g.FindMember(formatFingerprint(1)).Address = "bob@relay.test"
	g.SetMember(formatFingerprint(1), true, start)
	if g.EncodeHeaders(&message); !strings.HasSuffix(message.Headers[headerPastMembers], ".invalid") {
		t.Errorf("past members are %q, expected one without an address", message.Headers[headerPastMembers])
	}
}
