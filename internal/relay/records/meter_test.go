package records_test

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/records"
	"example.org/vostok/internal/relay/slot"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// buildLargestExchange returns the write of the largest record, and the most reads of it that one request can have.
func buildLargestExchange(t *testing.T) (writes, reads []api.RecordOperation) {
	signer := record.NewSigner([32]byte{1})
	sealed, err := signer.Seal([32]byte{}, 1, make([]byte, record.MaxPlaintextSize))
	if err != nil {
		t.Fatal(err)
	}
	return []api.RecordOperation{{Relay: ownRelay, Key: signer.Key(), Write: &sealed}},
		slices.Repeat([]api.RecordOperation{{Relay: ownRelay, Key: signer.Key()}}, api.MaxRecordOperations)
}

func TestLargeResultsNeedMemoryFromTheBudget(t *testing.T) {
	const totalBytes = 64 << 20
	database, err := store.Open("/store", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close() //nolint:errcheck // The store is in memory.
	memory := budget.New(totalBytes)
	service := records.New(records.Options{
		Slots:  slot.New(clock.System(), ownRelay),
		Domain: ownRelay, Store: database, Clock: clock.System(), ExpiryClock: clock.System(), Logger: slog.New(slog.DiscardHandler),
		RelayQuotaBytes: totalBytes, Memory: memory,
	})
	countRecords := func(operations []api.RecordOperation) (recordCount int) {
		t.Helper()
		body, err := json.Marshal(api.RecordExchange{Operations: operations})
		require.NoError(t, err)
		response := service.ServePeer(t.Context(), peer.Request{Sender: recordRelay, Length: len(body), Body: bytes.NewReader(body), Interrupt: func() {}})
		require.Equal(t, peer.StatusOK, response.Status)
		var decoded api.RecordResults
		require.NoError(t, json.Unmarshal(response.Body, &decoded))
		for _, result := range decoded.Results {
			if result.Record != nil {
				recordCount++
			} else if result.Error != nil {
				require.Equal(t, api.CodeUnavailable, result.Error.Code)
			}
		}
		return recordCount
	}
	writes, reads := buildLargestExchange(t)
	countRecords(writes)
	require.Equal(t, 29, countRecords(reads), "the records that fit in one response")
	if memory.GetStats().Held != 0 {
		t.Fatalf("%d bytes are still held", memory.GetStats().Held)
	}
	for amount := int64(totalBytes / 4); amount > 1<<20; amount /= 2 {
		if _, err := memory.TryReserve(budget.IdentifyPeer(strconv.FormatInt(amount, 10)), amount); err != nil {
			t.Fatal(err)
		}
	}
	require.Less(t, countRecords(reads), 8)
	require.Equal(t, 1, countRecords(reads[:1]))
}

func TestSmallestRelayServesTheLargestResults(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	f.Reconfigure(0, func(config *relay.Config) { config.Limits.MemoryBytes = 256 << 20 })
	writes, reads := buildLargestExchange(t)
	_, writeErr := f.API().ExchangeRecords(t.Context(), f.login, writes)
	results, err := f.API().ExchangeRecords(t.Context(), f.login, reads)
	if writeErr != nil || err != nil || slices.ContainsFunc(results, func(result api.RecordResult) bool { return result.Record == nil }) {
		t.Fatalf("a record is missing, with the errors %v and %v", writeErr, err)
	}
}
