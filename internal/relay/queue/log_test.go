package queue

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// slowBlobReader counts the reads that overlap.
type slowBlobReader struct {
	store.Reader
	mutex                  sync.Mutex
	runningCount, maxCount int
}

func (r *slowBlobReader) addRunning(delta int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.runningCount += delta
	r.maxCount = max(r.maxCount, r.runningCount)
}

func (r *slowBlobReader) GetBlob(id store.BlobID) ([]byte, error) {
	r.addRunning(1)
	defer r.addRunning(-1)
	time.Sleep(time.Millisecond)
	return r.Reader.GetBlob(id)
}

func TestStartReadsTheBlobsOfTheLogConcurrentlyAndKeepsTheirOrder(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.stop()
		var expected, actual []uint64
		for index := range 2*maxLoadedRows + 1 {
			ticket, err := f.tryAppend(buildMessage(envelope.Chat, fmt.Sprint("text", index), 2*maxInlineEntryBytes, alice), Terms{Owner: sender})
			require.NoError(t, err)
			expected = append(expected, ticket.Sequence)
		}
		loaded, reader := newEmptyQueue(f.queue.options), &slowBlobReader{}
		require.NoError(t, f.store.View(t.Context(), func(view store.Reader) error {
			reader.Reader = view
			_, err := loaded.loadState(reader)
			return err
		}))
		for _, pending := range loaded.destinations[alice.Domain()].streams[StreamChat].sections {
			actual = append(actual, pending.getSequence())
		}
		require.Equal(t, expected, actual)
		require.Equal(t, maxConcurrentLoads, reader.maxCount)
	})
}
