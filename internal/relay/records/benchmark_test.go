//go:build unix

package records_test

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/records"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

// BenchmarkMove measures the record work of one move: a new locator on three
// record relays. The CPU time is that of the client and all four relays.
func BenchmarkMove(b *testing.B) {
	relays := relaytest.Start(b, 4, relaytest.Options{})
	login := relays.CreateAccount(0)
	run := func(name string, send func(operations []api.RecordOperation) error) {
		b.Run(name, func(b *testing.B) {
			start := testutil.MeasureCPUTime()
			for b.Loop() {
				var seed [32]byte
				_, _ = rand.Read(seed[:])
				signer := record.NewSigner(seed)
				sealed, err := signer.Seal(seed, 1, make([]byte, 700))
				var operations []api.RecordOperation
				for index := 1; index <= 3; index++ {
					operations = append(operations, api.RecordOperation{Relay: relays.Domain(index), Key: signer.Key(), Write: &sealed})
				}
				if err := errors.Join(err, send(operations)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64((testutil.MeasureCPUTime()-start).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
	exchange := func(operations []api.RecordOperation) error {
		results, err := relays.API().ExchangeRecords(b.Context(), login, operations)
		for _, result := range results {
			if result.Error != nil {
				return result.Error
			}
		}
		return err
	}
	run("write-through-own-relay", exchange)
	run("read-through-own-relay", func(operations []api.RecordOperation) error {
		for index := range operations {
			operations[index].Write = nil
		}
		return exchange(operations)
	})
	run("read-directly", func(operations []api.RecordOperation) (err error) {
		transport := relays.Network().NewHTTPTransport()
		defer transport.CloseIdleConnections()
		for _, operation := range operations {
			_, readErr := api.NewClient(transport).GetRecord(b.Context(), operation.Relay, operation.Key)
			err = errors.Join(err, readErr)
		}
		return err
	})
}

// BenchmarkClaimAndReport measures the CPU time of a record relay, and of its link, for the two writes of a lease.
// One iteration is a request with the claims of 24 movers, and one with their reports.
func BenchmarkClaimAndReport(b *testing.B) {
	const moverCount, reportBytes = 24, 2000
	relays := relaytest.Start(b, 2, relaytest.Options{})
	holder := relays.NewPeer(0, ownRelay)
	requests := make([][]byte, 2*b.N)
	for index := range requests {
		operations, previous := make([]api.RecordOperation, moverCount), uint64(index%2)
		for mover := range operations {
			signer := record.NewSigner(sha256.Sum256(fmt.Append(nil, index/2, " ", mover)))
			sealed, err := signer.Seal([32]byte{}, previous+1, make([]byte, previous*reportBytes))
			require.NoError(b, err)
			operations[mover] = api.RecordOperation{Key: signer.Key(), Write: &sealed, IfSequence: &previous, IsVerified: true}
		}
		requests[index] = records.EncodeOperations(operations)
	}
	start := testutil.MeasureCPUTime()
	for _, request := range requests {
		response, err := holder.Call(b.Context(), recordRelay, peer.KindRecords, request)
		require.NoError(b, err)
		results, err := records.DecodeResults(response.Body)
		require.NoError(b, err)
		require.Nil(b, results[moverCount-1].Error)
	}
	b.ReportMetric(float64((testutil.MeasureCPUTime()-start).Microseconds())/float64(b.N*moverCount), "cpu-µs/lease")
}
