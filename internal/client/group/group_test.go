package group

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

const testID = "abcdefghijk"

var start = time.Unix(1767225600, 0)

func formatFingerprint(user int) cert.Fingerprint {
	return cert.Fingerprint(fmt.Sprintf("%040d", user))
}

func newTestGroup(users ...int) *Group {
	g := &Group{ID: testID}
	g.Rename("name", start)
	for _, user := range users {
		g.SetMember(formatFingerprint(user), false, start)
	}
	return g
}

// transmit returns what a receiver decodes from a message of sender.
func transmit(g *Group, sender int) *Group {
	for index := range g.Members {
		g.Members[index].Address = address.Address(fmt.Sprintf("user%s@relay.test", g.Members[index].Fingerprint[38:]))
	}
	message := pgpmime.Message{Date: start, Headers: map[string]string{}}
	g.EncodeHeaders(&message)
	return Decode(message, formatFingerprint(sender))
}

func TestMembersConvergeInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		senders := []*Group{newTestGroup(0, 1, 2), newTestGroup(0, 1, 2)}
		type message struct {
			view   *Group
			sender int
		}
		var messages []message
		for range rapid.IntRange(1, 10).Draw(t, "change_count") {
			sender := rapid.IntRange(0, 1).Draw(t, "sender")
			now := start.Add(time.Duration(rapid.IntRange(-2, 2).Draw(t, "clock")) * time.Second)
			if rapid.Bool().Draw(t, "is_rename") {
				senders[sender].Rename(rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name"), now)
			} else {
				member, removed := formatFingerprint(rapid.IntRange(3, 5).Draw(t, "member")), rapid.Bool().Draw(t, "removed")
				if senders[sender].SetMember(member, removed, now); senders[sender].HasMember(member) == removed {
					t.Fatal("a change lost against the entry that it replaced")
				}
			}
			messages = append(messages, message{transmit(senders[sender], sender), sender})
		}
		var results [2]string
		for index := range results {
			receiver := &Group{ID: testID}
			for _, entry := range rapid.Permutation(messages).Draw(t, "order") {
				receiver.Merge(entry.view, formatFingerprint(entry.sender), formatFingerprint(2))
			}
			results[index] = fmt.Sprint(receiver.Name, receiver.ListMembers())
		}
		if results[0] != results[1] {
			t.Fatalf("results differ: %q", results)
		}
	})
}

func TestRemovedMemberCannotChangeTheGroup(t *testing.T) {
	receiver, removed := newTestGroup(0, 1), newTestGroup(0, 1)
	receiver.SetMember(formatFingerprint(1), true, start)
	removed.SetMember(formatFingerprint(1), false, start.Add(time.Hour))
	removed.Rename("other", start.Add(time.Hour))
	receiver.Merge(transmit(removed, 1), formatFingerprint(1), formatFingerprint(0))
	if receiver.HasMember(formatFingerprint(1)) || receiver.Name != "name" {
		t.Errorf("group = %+v", receiver)
	}
}

func TestGossipCoversNewMembersAndChangedVersions(t *testing.T) {
	g := newTestGroup(0, 1, 2)
	first, second, third := formatFingerprint(1), formatFingerprint(2), formatFingerprint(3)
	versions := map[cert.Fingerprint]uint32{first: 5, second: 5}
	expectGossip := func(expected ...cert.Fingerprint) {
		t.Helper()
		actual := g.SelectGossip(versions)
		if !slices.Equal(actual, expected) {
			t.Errorf("gossip = %v, expected %v", actual, expected)
		}
		for _, member := range actual {
			g.FindMember(member).GossipedVersion = new(versions[member])
		}
	}
	expectGossip(first, second)
	expectGossip()
	versions[second]++
	expectGossip(second)
	versions[third] = 1
	g.SetMember(third, false, start)
	expectGossip(first, second, third)
}

func TestMessageWithoutTimestampsAppliesItsChange(t *testing.T) {
	g := newTestGroup(0, 1, 2)
	headers := BuildMemberHeaders(formatFingerprint(2), true)
	headers[headerID] = testID
	view := Decode(pgpmime.Message{Date: start.Add(time.Hour), Headers: headers}, formatFingerprint(1))
	g.Merge(view, formatFingerprint(1), formatFingerprint(0))
	if expected := []cert.Fingerprint{formatFingerprint(0), formatFingerprint(1)}; !reflect.DeepEqual(g.ListMembers(), expected) || g.Name != "name" {
		t.Errorf("group = %+v", g)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(testID, string(formatFingerprint(1)+" "+formatFingerprint(2)), "1 99999999999999999999", uint8(1), int64(-1))
	f.Add("short", "x", "", uint8(3), int64(1)<<62)
	f.Fuzz(func(t *testing.T, id, fingerprints, timestamps string, recipientCount uint8, date int64) {
		view := Decode(pgpmime.Message{
			To: make([]address.Address, recipientCount), Date: time.Unix(date, 0),
			Headers: map[string]string{
				headerID: id, headerFingerprints: fingerprints, headerTimestamps: timestamps, headerAdded + fingerprintSuffix: fingerprints,
			},
		}, formatFingerprint(0))
		if view == nil {
			return
		}
		if strings.ContainsAny(view.ID, " \r\n") || len(view.Members) > maxEntries {
			t.Fatalf("view = %+v", view)
		}
		// No timestamp may keep the user from removing a member.
		for _, member := range view.ListMembers() {
			if view.SetMember(member, true, start); view.HasMember(member) {
				t.Fatalf("%s cannot be removed", member)
			}
		}
	})
}
