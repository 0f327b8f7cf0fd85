package announce

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
)

func TestShortOutageOfAFormerTargetLosesNoForward(t *testing.T) {
	contact, _ := newMovedContact("first")
	f := newFailover(t, &api.UploadStatus{}, SkipList{})
	contact.MovedAt = f.now
	book := NewBook([]Contact{contact}, failoverTagger, account.Release{}, firstMoveAt)
	forward := Forward{target: Target{Address: "first@closed.test"}, contact: book.eligible[0], forwardedAt: f.now.Add(-time.Hour)}
	for downFor, expected := range map[time.Duration]int{3 * time.Minute: 0, deathThreshold: 1} {
		report := api.ProgressReport{Destinations: map[string]api.Destination{forward.listFormerTargetDomains()[0]: {DownFor: new(api.Duration(downFor))}}}
		if lost := f.evidence.ListLostForwards(f.account, []Forward{forward}, report, Timers{}, f.now); len(lost) != expected {
			t.Errorf("%d forwards are lost after an outage of %v, expected %d", len(lost), downFor, expected)
		}
	}
}
