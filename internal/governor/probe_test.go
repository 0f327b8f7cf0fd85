package governor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbeEndsEarlyOnlyForALeaderThatGetsMostOfItsThreads(t *testing.T) {
	for _, test := range []struct {
		cores, minCores float64
		expected        time.Duration
	}{{3, 0, shortProbeDuration}, {2.5, 0, probeDuration}, {4, 3, probeDuration}} {
		var last time.Duration
		cores := runProbe(func(duration time.Duration) float64 { last = duration; return test.cores }, 4, test.minCores)
		require.Equal(t, test.cores, cores)
		require.Equal(t, test.expected, last, "duration of the probe for %+v", test)
	}
}
