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
func transmit(g *Group, sender int) *View {
	return transmitAt(g, sender, start, map[string]string{})
}

func transmitAt(g *Group, sender int, date time.Time, headers map[string]string) *View {
	for index := range g.Members {
		g.Members[index].Address = address.Address(fmt.Sprintf("user%s@relay.test", g.Members[index].Fingerprint[38:]))
	}
	message := pgpmime.Message{Date: date, Headers: headers}
	g.EncodeHeaders(&message)
	return Decode(message, formatFingerprint(sender))
}

func TestMembersConvergeInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		senders := []*Group{newTestGroup(0, 1, 2), newTestGroup(0, 1, 2)}
		type message struct {
			view   *View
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
				receiver.Merge(entry.view, formatFingerprint(2), start.Add(time.Minute), true)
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
	receiver.Merge(transmit(removed, 1), formatFingerprint(0), start.Add(time.Hour), true)
	if receiver.HasMember(formatFingerprint(1)) || receiver.Name != "name" {
		t.Errorf("group = %+v", receiver)
	}
}

func TestGossipRepeatsUntilADurableMessageCarriesIt(t *testing.T) {
	g, versions, now := newTestGroup(), map[cert.Fingerprint]uint32{}, start
	addMember := func(user int) {
		g.SetMember(formatFingerprint(user), false, start)
		versions[formatFingerprint(user)] = 1
	}
	for user := range 10 {
		addMember(user)
	}
	for _, step := range []struct {
		change   func()
		expected string
	}{
		{func() {}, "[] true"},
		{func() { versions[formatFingerprint(2)]++ }, fmt.Sprintf("[%s] false", formatFingerprint(2))},
		{func() { addMember(10) }, "[] true"},
		{func() { now = now.Add(48 * time.Hour) }, "[] true"},
		{func() {
			g.Merge(transmitAt(g, 1, now, map[string]string{HeaderLacksKeys: "1"}), formatFingerprint(0), now, true)
		}, "[] true"},
	} {
		step.change()
		for index, expected := range []string{step.expected, step.expected, "[] false"} {
			if actual := fmt.Sprintln(g.PlanGossip(versions, now, index > 0)); actual != expected+"\n" {
				t.Fatalf("message %d has gossip %s, expected %s", index, actual, expected)
			}
		}
	}
}

func TestNoTimestampPreventsARemoval(t *testing.T) {
	target, now := formatFingerprint(2), start.Add(time.Hour)
	for _, timestamp := range []int64{now.Unix() + maxClockSkew, now.Unix() + maxClockSkew + 1, maxFreeTimestamp, maxFreeTimestamp + maxTimestampStep, 1<<48 - 1, 1<<timestampBits - 1} {
		for _, pinningUser := range []int{2, 3} {
			remover, observer, pinner := newTestGroup(0, 1, 2, 3), newTestGroup(0, 1, 2, 3), newTestGroup(0, 1, 2, 3)
			pinner.FindMember(target).ChangedAt, pinner.NamedAt = timestamp, timestamp
			pin := transmit(pinner, pinningUser)
			remover.Merge(pin, formatFingerprint(0), now, true)
			observer.Merge(pin, formatFingerprint(1), now, true)
			remover.SetMember(target, true, now)
			observer.Merge(transmitAt(remover, 0, now, BuildMemberHeaders(target, true)), formatFingerprint(1), now, true)
			remover.Rename("other", now)
			observer.Merge(transmitAt(remover, 0, now, BuildRenameHeaders("name")), formatFingerprint(1), now, true)
			observer.Merge(pin, formatFingerprint(1), now, false)
			if observer.HasMember(target) || observer.Name != "other" {
				t.Errorf("timestamp %d from user %d: group is %+v", timestamp, pinningUser, observer)
			}
		}
	}
}

func TestChangeByAWrongClockApplies(t *testing.T) {
	const decade = 10 * 365 * 24 * time.Hour
	for _, clocks := range [][2]time.Duration{{decade, 0}, {-decade, 0}, {0, decade}, {0, -decade}} {
		sender, receiver, sentAt := newTestGroup(0, 1, 2), newTestGroup(0, 1, 2), start.Add(clocks[0])
		for _, removed := range []bool{true, false, true} {
			sender.SetMember(formatFingerprint(2), removed, sentAt)
			receiver.Merge(transmitAt(sender, 0, sentAt, BuildMemberHeaders(formatFingerprint(2), removed)), formatFingerprint(1), start.Add(clocks[1]), true)
			if receiver.HasMember(formatFingerprint(2)) == removed {
				t.Errorf("clock offsets %v: removed = %t was not applied", clocks, removed)
			}
		}
	}
}

func TestReturningMemberLearnsOfAnOldRemoval(t *testing.T) {
	self, later := formatFingerprint(1), start.Add(62*24*time.Hour)
	for _, wasRemoved := range []bool{true, false} {
		sender, receiver := newTestGroup(0, 1, 2), newTestGroup(0, 1, 2)
		receiver.Merge(transmit(sender, 0), self, start, true)
		receiver.SetMember(self, wasRemoved, start)
		sender.SetMember(formatFingerprint(2), true, start.Add(time.Hour))
		sender.SetMember(self, false, later)
		receiver.Merge(transmitAt(sender, 0, later, map[string]string{}), self, later, true)
		if expected := []cert.Fingerprint{formatFingerprint(0), self}; !slices.Equal(receiver.ListMembers(), expected) {
			t.Errorf("wasRemoved = %t: members are %v", wasRemoved, receiver.ListMembers())
		}
	}
}

func TestMessageWithoutTimestampsAppliesItsChange(t *testing.T) {
	g := newTestGroup(0, 1, 2)
	headers := BuildMemberHeaders(formatFingerprint(2), true)
	headers[headerID] = testID
	view := Decode(pgpmime.Message{Date: start.Add(time.Hour), Headers: headers}, formatFingerprint(1))
	g.Merge(view, formatFingerprint(0), start.Add(time.Hour), true)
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
