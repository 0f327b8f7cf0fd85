package records

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/slot"
	"example.org/vostok/internal/relay/store"
)

// scriptedRecordRelay answers each operation with its result.
type scriptedRecordRelay func(api.RecordOperation) api.RecordResult

func (answer scriptedRecordRelay) Call(_ context.Context, host string, kind peer.Kind, body []byte) (peer.Response, error) {
	if kind == peer.KindRecordChanges {
		return peer.Response{Status: peer.StatusOK, Body: changePoll{isReset: true}.encode()}, nil
	}
	operations, err := decodeOperations(body, host)
	var results []api.RecordResult
	for _, operation := range operations {
		results = append(results, answer(operation))
	}
	return peer.Response{Status: peer.StatusOK, Body: encodeResults(results)}, err
}

// lookUpKeys asks remote for keyCount keys, whose first two bytes are their index.
func lookUpKeys(t *testing.T, remote scriptedRecordRelay, keyCount int) []api.RecordResult {
	database, err := store.Open("/store", store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	service := New(Options{
		Domain: "own.test", Store: database, Slots: slot.New(clock.System(), "own.test"), Peers: remote, Clock: clock.System(), ExpiryClock: clock.System(),
		Logger: slog.New(slog.DiscardHandler), Memory: budget.New(1 << 30),
	})
	defer func() {
		service.lookups.stop()
		require.NoError(t, database.Close())
	}()
	operations := make([]api.RecordOperation, keyCount)
	for index := range operations {
		operations[index] = api.RecordOperation{Relay: "other.test", Key: record.Key{byte(index), byte(index >> 8)}, IsLookup: true}
	}
	results, err := service.Exchange(t.Context(), "user@own.test", operations)
	require.NoError(t, err)
	return results
}

func buildResultOfSize(byteCount int) api.RecordResult {
	return api.RecordResult{Record: &record.Record{Sequence: 1, Ciphertext: make([]byte, byteCount), Signature: make([]byte, 64)}}
}

func TestInvalidResultFailsOnlyItsOperation(t *testing.T) {
	sent := []api.RecordResult{
		{Error: &api.Error{Code: api.CodeForbidden, Message: strings.Repeat("\x01", 1<<20)}},
		{Error: &api.Error{Code: api.ErrorCode(strings.Repeat("x", 1<<20))}},
		buildResultOfSize(record.MaxCiphertextSize + 1),
		buildResultOfSize(300),
	}
	results := lookUpKeys(t, func(operation api.RecordOperation) api.RecordResult { return sent[operation.Key[0]] }, len(sent))
	for index, expected := range []api.ErrorCode{api.CodeForbidden, api.CodeUnavailable, api.CodeUnavailable} {
		require.Equal(t, expected, results[index].Error.Code)
		require.LessOrEqual(t, len(results[index].Error.Message), maxErrorTextBytes)
	}
	require.Equal(t, sent[3].Record, results[3].Record)
}

func TestRoundOfLookupsKeepsABoundedNumberOfLargeRecords(t *testing.T) {
	const largeBytes, smallBytes = 60 << 10, 300
	results := lookUpKeys(t, func(operation api.RecordOperation) api.RecordResult {
		return buildResultOfSize([]int{smallBytes, largeBytes}[operation.Key[0]%2])
	}, 1024)
	keptBytes := 0
	for index, result := range results {
		if index%2 == 0 {
			require.Len(t, result.Record.Ciphertext, smallBytes)
		} else if result.Record != nil {
			keptBytes += len(result.Record.Ciphertext)
		}
	}
	require.Positive(t, keptBytes)
	require.LessOrEqual(t, keptBytes, maxResultBytes)
}
