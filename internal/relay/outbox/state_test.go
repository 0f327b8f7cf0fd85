package outbox

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.org/vostok/internal/api"
)

var testStart = time.Unix(1_800_000_000, 0).UTC()

func drawMinutes(t *rapid.T, label string, maxMinutes int) time.Duration {
	return time.Duration(rapid.IntRange(0, maxMinutes).Draw(t, label)) * time.Minute
}

func drawRecipients(t *rapid.T) (recipients api.Recipients) {
	for _, size := range rapid.SliceOfN(rapid.IntRange(1, 3), 0, 3).Draw(t, "chunk sizes") {
		recipients.Chunks = append(recipients.Chunks, api.Chunk{Recipients: make([]api.Recipient, size)})
	}
	return recipients
}

func TestStateKeepsInvariantsUnderAnyRequestOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var state State
		now, restart := testStart, Restart{At: testStart, Grace: 2 * time.Minute}
		drawVersion := func() uint32 { return rapid.Uint32Range(1, 5).Draw(t, "version") }
		checkTransition := func(next State, err error) {
			switch {
			case err != nil && next != state:
				t.Fatalf("refused request changed %+v to %+v", state, next)
			case state.Stage == api.StateCancelled && next != state:
				t.Fatalf("tombstone changed to %+v", next)
			case state.IsReleased() && (!next.IsReleased() || next.Version != state.Version || next.ChunkCount != state.ChunkCount):
				t.Fatalf("released announcement %+v changed to %+v", state, next)
			case next.Version < state.Version || next.Revision < state.Revision:
				t.Fatalf("%+v regressed to %+v", state, next)
			case next.IsReleased() && now.Before(next.ReleaseAt):
				t.Fatalf("released at %v, expected %v or later", now, next.ReleaseAt)
			}
			if decoded, err := decodeState(encodeState(next)); err != nil || decoded != next {
				t.Fatalf("row of %+v decodes to %+v, %v", next, decoded, err)
			}
			state = next
		}
		t.Repeat(map[string]func(*rapid.T){
			"upload": func(t *rapid.T) {
				checkTransition(state.Upload(api.Announcement{
					Content: api.Content{Version: drawVersion()}, Recipients: drawRecipients(t),
					ReleaseAfter: api.Duration(drawMinutes(t, "hold", 12)), ReleaseDeadline: api.Duration(drawMinutes(t, "deadline", 20)),
				}, now))
			},
			"amend": func(t *rapid.T) {
				checkTransition(state.Amend(api.Amendment{
					IfRevision: state.Revision - rapid.Uint64Range(0, 1).Draw(t, "staleness"),
					Content:    &api.Content{Version: drawVersion()}, Recipients: new(drawRecipients(t)),
					ReleaseAfter: new(api.Duration(drawMinutes(t, "hold", 12))),
				}, now))
			},
			"cancel":  func(*rapid.T) { checkTransition(state.Cancel(drawVersion(), now), nil) },
			"restart": func(t *rapid.T) { now = now.Add(drawMinutes(t, "outage", 30)); restart.At = now },
			"advance": func(t *rapid.T) {
				now = now.Add(drawMinutes(t, "step", 8))
				checkTransition(state.Advance(now, restart), nil)
				if state.Stage == api.StateHeld && !now.Before(state.Deadline) && !now.Before(restart.At.Add(restart.Grace)) {
					t.Fatalf("still held at %v, after the deadline and the grace period: %+v", now, state)
				}
			},
			"deliver": func(*rapid.T) { checkTransition(state.AddProgress(Progress{Delivered: 1}, now), nil) },
		})
	})
}

func TestGraceIsNoLongerThanTheHold(t *testing.T) {
	upload := api.Announcement{ReleaseAfter: api.Duration(time.Second), ReleaseDeadline: api.Duration(time.Minute)}
	state, err := State{}.Upload(upload, testStart)
	if err != nil {
		t.Fatal(err)
	}
	restart := Restart{At: testStart.Add(time.Hour), Grace: 2 * time.Minute}
	if state = state.Advance(restart.At, restart); state.IsReleased() {
		t.Fatal("released without a grace period")
	}
	if state = state.Advance(restart.At.Add(time.Second), restart); !state.IsReleased() {
		t.Fatalf("not released after the hold time: %+v", state)
	}
}

func TestClockThatIsSetBackAfterTheStartCausesNoGrace(t *testing.T) {
	restart := Restart{At: time.Unix(1_800_000_000, 0), Grace: 2 * time.Minute}
	now := restart.At.Add(-50 * time.Hour)
	hold := api.Duration(12 * time.Minute)
	state, err := State{}.Upload(api.Announcement{ReleaseAfter: hold, ReleaseDeadline: hold}, now)
	if state = state.Advance(now.Add(time.Duration(hold)), restart); err != nil || !state.IsReleased() {
		t.Fatalf("the release is postponed to %v (error %v)", state.ReleaseAt, err)
	}
}
