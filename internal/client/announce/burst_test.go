package announce

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/timing"
)

func TestLateUploadGivesHolderAndStandbyTheSameHold(t *testing.T) {
	evidence, now := Evidence{Version: 1, HoldEnd: firstMoveAt}, firstMoveAt.Add(time.Hour)
	expected := evidence.ComputeHold(false, Timers{}, now)
	evidence.ApplyAnswer(Answer{Uploads: []api.UploadStatus{{Version: 1, ReleaseIn: api.Duration(expected)}}}, now)
	if actual := evidence.ComputeHold(false, Timers{}, now); actual != expected {
		t.Errorf("the second upload has a hold of %v, expected %v", actual, expected)
	}
}

func TestRecentVersionsIncludeThoseOfConcurrentChanges(t *testing.T) {
	merged, sibling := newMovedAccount(t, 0), newMovedAccount(t)
	change := account.Change{ID: "concurrent", Time: account.NewTimestamp(firstMoveAt.Add(time.Minute)), Added: []api.Credentials{{Address: "user@second.test"}}}
	if err := sibling.State.AddChange(change); err != nil {
		t.Fatal(err)
	}
	dueAt := firstMoveAt.Add(timing.Hold)
	expected := []DueVersion{{Version: sibling.State.RequiredVersion(), DueAt: dueAt.Add(time.Minute)}, {Version: merged.State.RequiredVersion(), DueAt: dueAt}}
	merged.State.Merge(sibling.State)
	isEqual := func(first, second DueVersion) bool {
		return first.Version == second.Version && first.DueAt.Equal(second.DueAt)
	}
	if actual := merged.ListRecentVersions(Timers{})[1:]; !slices.EqualFunc(actual, expected, isEqual) {
		t.Errorf("the earlier versions are %v, expected %v", actual, expected)
	}
}
