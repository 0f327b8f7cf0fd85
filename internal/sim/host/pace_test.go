package host

import (
	"testing"
	"time"
)

func TestAuditEndsAtApplyTime(t *testing.T) {
	t.Parallel()
	const userCount, applyTime = 10_000, 1000 * time.Second
	for _, test := range []struct {
		name                         string
		mailboxTime, clientTime      time.Duration
		maxDuration                  time.Duration
		minSmall, minLarge, maxLarge int
	}{
		{"fast host", 20 * time.Millisecond, 70 * time.Millisecond, 900 * time.Second, 5000, 5000, 5000},
		{"time for half", 50 * time.Millisecond, 100 * time.Millisecond, applyTime + time.Second, 4500, 0, 500},
		{"slow host", 150 * time.Millisecond, 300 * time.Millisecond, 1550 * time.Second, 0, 0, 100},
	} {
		var elapsed time.Duration
		var clientCounts [2]int
		for position := range userCount {
			if elapsed < computeApplyDeadline(applyTime, float64(position)/userCount, float64(position%2)) {
				elapsed += test.clientTime
				clientCounts[position%2]++
			}
			elapsed += test.mailboxTime
		}
		if small, large := clientCounts[0], clientCounts[1]; elapsed > test.maxDuration || small < test.minSmall || large < test.minLarge || large > test.maxLarge {
			t.Errorf("%s: took %v with %d clients on small relays and %d on large ones, expected %+v", test.name, elapsed, small, large, test)
		}
	}
}
