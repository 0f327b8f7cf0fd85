package announce

import (
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
)

// Concurrent devices can upload recipients to a relay and supersede them there.
func TestSupersededRecipientsAreNotTakenForBlocked(t *testing.T) {
	status := &api.UploadStatus{Revision: 3, RecipientCount: 2, Skip: release.TagSet{supersededTag, 7, 9}}
	evidence := &Evidence{Reports: map[address.Address]Report{"alice@one.test": {Upload: status}}}
	if skip := evidence.collectHoldings(&View{}, Timers{}, time.Time{}).skip; len(skip) != 0 {
		t.Errorf("the blocked tags are %v, expected none", skip)
	}
	status.Skip = status.Skip[1:]
	if skip := evidence.collectHoldings(&View{}, Timers{}, time.Time{}).skip; len(skip) != 2 {
		t.Errorf("the blocked tags are %v, expected 7 and 9", skip)
	}
}
