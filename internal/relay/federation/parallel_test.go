package federation

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
)

// slowServer takes a round trip for each message, and refuses connections past its limit.
type slowServer struct {
	connectionLimit int
	// failsFrom, unless zero, is the first sequence that fails. Only acceptedSequence succeeds after it.
	failsFrom, acceptedSequence uint64

	mutex                  sync.Mutex
	activeCount, peakCount int
	sequences              []uint64
}

func (s *slowServer) sendMessage(message queue.Message) ([]envelope.Result, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.activeCount == s.connectionLimit {
		return nil, errors.New("421 too many connections")
	}
	s.activeCount++
	s.peakCount = max(s.peakCount, s.activeCount)
	s.mutex.Unlock()
	time.Sleep(10 * time.Millisecond)
	s.mutex.Lock()
	s.activeCount--
	sequence := message.Ticket.Sequence
	if s.failsFrom > 0 && sequence >= s.failsFrom && sequence != s.acceptedSequence {
		return nil, errors.New("connection reset")
	}
	s.sequences = append(s.sequences, sequence)
	return repeatResult(1, 250, ""), nil
}

func buildOutgoing(stream queue.Stream, messageCount int) *outgoing {
	request := &outgoing{Batch: buildBatch(remoteDomain, slices.Repeat([]envelope.Envelope{buildMessage("bob")}, messageCount)...)}
	request.Stream = stream
	return request
}

func TestOnlyUpdatesUseParallelConnectionsAndEachIsSentOnce(t *testing.T) {
	const messageCount = 100
	for name, test := range map[string]struct {
		stream                             queue.Stream
		connectionLimit, expectedPeakCount int
	}{
		"chat":           {queue.StreamChat, 50, 1},
		"updates":        {queue.StreamUpdate, 50, maxUpdateConnections},
		"limited server": {queue.StreamUpdate, 2, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			server, request := &slowServer{connectionLimit: test.connectionLimit}, buildOutgoing(test.stream, messageCount)
			require.NoError(t, request.sendEach(server.sendMessage))
			distinctCount := len(slices.Compact(slices.Sorted(slices.Values(server.sequences))))
			hasFailure := slices.ContainsFunc(request.results, func(results []envelope.Result) bool { return results[0].Code != 250 })
			if len(server.sequences) != messageCount || distinctCount != messageCount || len(request.results) != messageCount || hasFailure {
				t.Errorf("%s: the server has %v, and the results are %s", name, server.sequences, formatCodes(request.results))
			}
			if server.peakCount != test.expectedPeakCount {
				t.Errorf("%s: %d concurrent messages, expected %d", name, server.peakCount, test.expectedPeakCount)
			}
		})
	}
}

func TestFailedUpdateIsDeferredOnlyIfAnotherHasOvertakenIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, request := &slowServer{connectionLimit: 50, failsFrom: 3, acceptedSequence: 5}, buildOutgoing(queue.StreamUpdate, 100)
		err := request.sendEach(server.sendMessage)
		if codes, expected := formatCodes(request.results), "[[250] [250] [451] [451] [250]]"; err == nil || codes != expected {
			t.Errorf("the codes are %s with error %v, expected %s with an error", codes, err, expected)
		}
	})
}
