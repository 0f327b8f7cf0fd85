package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/governor"
	"example.org/vostok/internal/relay/store"
)

// fakeMeter is a process that gets capacity cores, and uses usedCores while many goroutines wait.
type fakeMeter struct {
	mutex               sync.Mutex
	capacity, usedCores float64
	usage               governor.Usage
	readAt              time.Time
	measurementCount    atomic.Int32
}

func (m *fakeMeter) setLoad(capacity, usedCores float64) {
	m.ReadUsage()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity, m.usedCores = capacity, usedCores
}

func (m *fakeMeter) ReadUsage() governor.Usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	cpuTime := time.Duration(m.usedCores * float64(now.Sub(m.readAt)))
	m.usage, m.readAt = governor.Usage{CPUTime: m.usage.CPUTime + cpuTime, WaitTime: m.usage.WaitTime + 10*cpuTime}, now
	return m.usage
}

func (m *fakeMeter) MeasureCapacity(context.Context, int, float64) (float64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.measurementCount.Add(1); m.capacity == 0 {
		return 0, errors.New("the capacity is unknown")
	}
	return m.capacity, nil
}

// The figures are those of journal/slow-leader.md. Only node 3 is clearly faster, and it would
// lose an ordinary election to a node with a lower number.
func TestLeaderThatIsShortOfCPUTimeHandsOverToTheFastestFollower(t *testing.T) {
	c := startCluster(t, useDefaultTicks)
	c.waitUntilRedundant()
	confirmed := map[store.BlobID][]byte{}
	c.meters[1].setLoad(1.8, 1.3)
	c.meters[2].setLoad(1.9, 1.3)
	c.meters[3].setLoad(3.4, 1.3)
	c.waitUntil("node 3 leads", func() bool {
		c.putBlobs(confirmed, 5, 1000)
		return c.getReport(3).Role == RoleLeader
	})
	require.False(t, c.getReport(1).Unfit == IneligibleSlow && c.getReport(2).Unfit == IneligibleSlow, "the leadership has passed through both slow nodes")
	c.waitUntilIntact(confirmed)
}

func TestFollowersAreMeasuredOnlyIfTheLeaderUsesMuchOfItsCapacity(t *testing.T) {
	c := startCluster(t, nil)
	c.waitUntilRedundant()
	for id, capacity := range map[uint64]float64{1: 2, 2: 4, 3: 0} {
		c.meters[id].setLoad(capacity, 0)
	}
	require.Equal(t, capacities{1: 2}, c.getNode(1).measureCapacities(t.Context(), 0.7))
	require.Zero(t, c.meters[2].measurementCount.Load())
}

// simulateWindows returns the successor that node 1 chooses within windowCount windows, or 0. Its
// measurements take their results from results in turn.
func simulateWindows(windowCount int, perWindow governor.Usage, results ...capacities) (successor uint64, measurementCount int) {
	var shortage cpuShortage
	var usage governor.Usage
	now := time.Now()
	shortage.startWindow(now, usage)
	for index := 0; index < windowCount && successor == 0; index++ {
		now, usage = now.Add(5*time.Second), governor.Usage{CPUTime: usage.CPUTime + perWindow.CPUTime, WaitTime: usage.WaitTime + perWindow.WaitTime}
		if _, isDue := shortage.endWindow(now, usage); isDue {
			successor = shortage.recordCapacities(1, results[measurementCount%len(results)])
			measurementCount++
		}
	}
	return successor, measurementCount
}

func TestOnlyALastingAndClearDifferenceCausesAHandover(t *testing.T) {
	const windowsPerHour = 720
	saturated := governor.Usage{CPUTime: 5 * time.Second, WaitTime: time.Minute}
	equal, secondIsFaster, thirdIsFaster := capacities{0, 1, 1, 1}, capacities{0, 1, 2, 1}, capacities{0, 1, 1, 2}
	for name, test := range map[string]struct {
		usage               governor.Usage
		results             []capacities
		expectedSuccessor   uint64
		maxMeasurementCount int
	}{
		"one faster follower":    {saturated, []capacities{thirdIsFaster}, 3, handoverScore},
		"two faster followers":   {saturated, []capacities{{0, 1, 3, 2}}, 2, handoverScore},
		"one odd measurement":    {saturated, append(slices.Repeat([]capacities{thirdIsFaster}, handoverScore-1), equal), 3, handoverScore + 2},
		"equal nodes":            {saturated, []capacities{equal}, 0, 35},
		"small difference":       {saturated, []capacities{{0, 1, 1.4, 1.4}}, 0, 60},
		"failing followers":      {saturated, []capacities{{0, 1, 0, 0}}, 0, 60},
		"failing leader":         {saturated, []capacities{{}}, 0, 60},
		"short bursts":           {saturated, []capacities{thirdIsFaster, thirdIsFaster, equal, equal}, 0, 200},
		"alternating followers":  {saturated, []capacities{secondIsFaster, thirdIsFaster}, 0, windowsPerHour},
		"leader without waiters": {governor.Usage{CPUTime: 5 * time.Second, WaitTime: time.Second}, []capacities{thirdIsFaster}, 0, 0},
		"idle leader":            {governor.Usage{CPUTime: 50 * time.Millisecond, WaitTime: time.Minute}, []capacities{thirdIsFaster}, 0, 0},
	} {
		successor, measurementCount := simulateWindows(windowsPerHour, test.usage, test.results...)
		require.Equal(t, test.expectedSuccessor, successor, name)
		require.LessOrEqual(t, measurementCount, test.maxMeasurementCount, name)
	}
}
