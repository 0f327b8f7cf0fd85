//go:build unix

package records_test

import (
	"crypto/rand"
	"errors"
	"testing"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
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
