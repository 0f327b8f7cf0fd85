package governor

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeterWorksOnlyDuringRunAndRestoresTheProcessorCount(t *testing.T) {
	t.Setenv("GOGC", "100")
	t.Setenv("GOMAXPROCS", "")
	_, err := Meter{}.MeasureCapacity(t.Context(), 1, 0)
	require.ErrorIs(t, err, errNotGoverned)
	require.Zero(t, Meter{}.ReadUsage())

	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		Run(ctx)
	}()
	defer func() { cancel(); <-stopped }()
	require.Eventually(t, func() bool { return processors.getMaxCount() > 0 }, time.Minute, time.Millisecond)

	before := Meter{}.ReadUsage()
	cores, err := Meter{}.MeasureCapacity(ctx, 2, 0)
	require.NoError(t, err)
	require.Greater(t, Meter{}.ReadUsage().CPUTime, before.CPUTime)
	require.Positive(t, cores)
	require.LessOrEqual(t, cores, 2.0)
	processors.update(func() { require.Zero(t, processors.probeCount) })

	upperBound, err := Meter{}.MeasureCapacity(ctx, 1<<20, 1<<20)
	require.NoError(t, err)
	require.Equal(t, float64(min(processors.getMaxCount(), runtime.NumCPU())), upperBound)
}

func TestStolenShareIgnoresIdleTime(t *testing.T) {
	first := machineTimes{busy: 100, stolen: 10}
	require.InDelta(t, 0.75, computeStolenShare(first, machineTimes{busy: 101, stolen: 13}), 1e-9)
	require.Zero(t, computeStolenShare(first, first))
	require.Zero(t, computeStolenShare(first, machineTimes{}))
}

func TestExpectedBurstGetsAllProcessorsWithoutLoad(t *testing.T) {
	t.Setenv("GOGC", "100")
	t.Setenv("GOMAXPROCS", "")
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		Run(ctx)
	}()
	defer func() { cancel(); <-stopped }()
	ExpectBurst()
	require.Eventually(t, func() (usesAll bool) {
		processors.update(func() { usesAll = processors.maxCount > 0 && processors.chosenCount == processors.maxCount })
		return usesAll
	}, time.Minute, time.Millisecond)
}
