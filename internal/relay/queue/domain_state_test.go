package queue

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
)

func TestFullTableOfDestinationsMakesRoomForANewDomain(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		// The table has filled during a clean-up, which has taken the wake-up.
		f.queue.mutex.Lock()
		for index := range 2 * maxDestinations {
			d := &destination{domain: fmt.Sprint(index, ".invalid"), heapIndex: -1}
			for kind := range StreamCount {
				d.streams[kind].destination, d.streams[kind].kind = d, kind
			}
			f.queue.destinations[d.domain] = d
		}
		f.queue.mutex.Unlock()
		require.Equal(t, api.DomainUnknown, f.queue.CheckDomain(t.Context(), "new.test").State)
		time.Sleep(time.Minute)
		require.NotEqual(t, api.DomainUnknown, f.queue.CheckDomain(t.Context(), "new.test").State)
	})
}
