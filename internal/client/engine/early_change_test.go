package engine

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
)

func TestChangeThatOvertakesItsAuthorsAdditionAppliesWithIt(t *testing.T) {
	bob, carol, dave := certtest.NewUser(t, "bob@relay2.test"), certtest.NewUser(t, "carol@relay2.test"), certtest.NewUser(t, "dave@relay2.test")
	for name, followsAddition := range map[string]bool{"made after the addition": true, "made before it": false} {
		t.Run(name, func(t *testing.T) {
			d, start := newOfflineDevice(t, bob, carol, dave), time.Now().Add(-time.Hour)
			state := &group.Group{ID: group.NewID(), Name: "a"}
			for _, member := range []profile.Fingerprint{d.Fingerprint(), bob.Identity.Fingerprint()} {
				state.SetMember(member, false, start)
			}
			d.receiveDated(bob, start, buildMemberChange(state, carol, false, start))
			davesState := state.Clone()
			addition := buildMemberChange(state, dave, false, start.Add(time.Minute))
			if followsAddition {
				davesState = state
			}
			d.receiveDated(dave, start, buildMemberChange(davesState, carol, true, start.Add(2*time.Minute)))
			d.receiveDated(bob, start, addition)
			if stored, err := d.GetGroup(state.ID); err != nil || slices.Contains(stored.Members, carol.Identity.Fingerprint()) == followsAddition {
				t.Errorf("members = %v, expected the removal to apply: %t; error %v", stored.Members, followsAddition, err)
			}
		})
	}
}

func TestIgnoredDepartureUndoesNoLaterAddition(t *testing.T) {
	bob, dave := certtest.NewUser(t, "bob@relay2.test"), certtest.NewUser(t, "dave@relay2.test")
	d, start := newOfflineDevice(t, bob, dave), time.Now().Add(-time.Hour)
	state := &group.Group{ID: group.NewID(), Name: "a"}
	for _, member := range []profile.Fingerprint{d.Fingerprint(), bob.Identity.Fingerprint(), dave.Identity.Fingerprint()} {
		state.SetMember(member, false, start)
	}
	departure := buildMemberChange(state.Clone(), dave, true, start.Add(3*time.Minute)) // Dave's clock is fast.
	d.receiveDated(bob, start, buildMemberChange(state, dave, true, start.Add(time.Minute)))
	d.receiveDated(dave, start, departure)
	state.Merge(group.Decode(departure, dave.Identity.Fingerprint()), bob.Identity.Fingerprint(), start, true)
	d.receiveDated(bob, start, buildMemberChange(state, dave, false, start.Add(2*time.Minute)))
	if stored, err := d.GetGroup(state.ID); err != nil || !slices.Contains(stored.Members, dave.Identity.Fingerprint()) {
		t.Errorf("members = %v, expected the added one; error %v", stored.Members, err)
	}
}

// buildMemberChange applies a change to state, and returns its notice.
func buildMemberChange(state *group.Group, subject certtest.User, isRemoval bool, date time.Time) pgpmime.Message {
	message := pgpmime.Message{Date: date, Headers: group.BuildMemberHeaders(subject.Identity.Fingerprint(), isRemoval)}
	state.SetMember(subject.Identity.Fingerprint(), isRemoval, date)
	state.EncodeHeaders(&message)
	return message
}
