package deviceoutbox

import (
	"testing"
	"time"

	"golang.org/x/time/rate"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/keyupdate"
)

func TestPausesStayWithinTheStockLimitBesideChat(t *testing.T) {
	limiter, now := rate.NewLimiter(1, 10), time.Unix(0, 0)
	for index := range keyupdate.MaxChunks {
		now = now.Add(ComputePause(index))
		messageCount := 1
		if index%4 == 0 {
			messageCount++ // A chat message.
		}
		if !limiter.AllowN(now, messageCount) {
			t.Fatalf("the relay would defer chunk %d", index)
		}
	}
}

func TestAmendmentsPostponeTheReleaseUpToTheDeadline(t *testing.T) {
	var entry Entry
	start, hold := time.Unix(1000, 0), 12*time.Minute
	entry.Upload(1, nil, hold, 20*time.Minute, start)
	entry.Upload(9, nil, 0, 0, start)
	entry.Amend(2, nil, &hold, start.Add(10*time.Minute))
	for elapsed, expected := range map[time.Duration]bool{12 * time.Minute: false, 20 * time.Minute: true, -2 * time.Hour: true} {
		if actual := entry.IsDue(time.Hour, start.Add(elapsed)); actual != expected || entry.Version != 2 {
			t.Errorf("after %v: IsDue is %t and the version is %d", elapsed, actual, entry.Version)
		}
	}
}

func TestCancelKeepsNewerAndReleasedEntries(t *testing.T) {
	now := time.Unix(1000, 0)
	var unknown, held, released Entry
	held.Upload(2, nil, 0, 0, now)
	released.Upload(1, nil, 0, 0, now)
	released.Release([]Message{{}})
	for entry, expected := range map[*Entry]api.AnnouncementState{&unknown: api.StateCancelled, &held: api.StateHeld, &released: api.StateReleased} {
		entry.Cancel(1)
		if entry.Upload(3, nil, 0, 0, now); entry.State != expected {
			t.Errorf("state is %s, expected %s", entry.State, expected)
		}
	}
}

func TestStatusCountsAddresses(t *testing.T) {
	var entry Entry
	now := time.Unix(1000, 0)
	if _, err := entry.GetStatus(api.DetailNone, now); !api.HasCode(err, api.CodeNotFound) {
		t.Errorf("the error for an unknown entry is %v", err)
	}
	entry.Upload(1, nil, 0, 0, now)
	entry.Release([]Message{{Recipients: []address.Address{"a@r.test"}}, {Recipients: []address.Address{"b@r.test", "c@r.test"}}})
	entry.Accept(1, []address.Address{"c@r.test"})
	status, err := entry.GetStatus(api.DetailUndelivered, now)
	if err != nil || status.Served || status.Delivered != 1 || status.Pending != 1 || status.Refused != 1 || len(status.Undelivered) != 2 {
		t.Errorf("status is %+v, error %v", status, err)
	}
	entry.Accept(0, nil)
	if status, err = entry.GetStatus(api.DetailNone, now); err != nil || !status.Served || status.State != api.StateDone || status.ChunkCount != 2 {
		t.Errorf("status is %+v, error %v", status, err)
	}
}
