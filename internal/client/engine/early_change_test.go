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
			buildChange := func(state *group.Group, subject certtest.User, isRemoval bool, delay time.Duration) pgpmime.Message {
				message := pgpmime.Message{Date: start.Add(delay), Headers: group.BuildMemberHeaders(subject.Identity.Fingerprint(), isRemoval)}
				state.SetMember(subject.Identity.Fingerprint(), isRemoval, message.Date)
				state.EncodeHeaders(&message)
				return message
			}
			d.receiveDated(bob, start, buildChange(state, carol, false, 0))
			davesState := state.Clone()
			addition := buildChange(state, dave, false, time.Minute)
			if followsAddition {
				davesState = state
			}
			d.receiveDated(dave, start, buildChange(davesState, carol, true, 2*time.Minute))
			d.receiveDated(bob, start, addition)
			if stored, err := d.GetGroup(state.ID); err != nil || slices.Contains(stored.Members, carol.Identity.Fingerprint()) == followsAddition {
				t.Errorf("members = %v, expected the removal to apply: %t; error %v", stored.Members, followsAddition, err)
			}
		})
	}
}
