package records_test

import (
	"cmp"
	"encoding/json"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/internal/timing"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const (
	ownRelay    = "relay1.test"
	recordRelay = "relay2.test"
)

type fixture struct {
	*relaytest.Network
	t      *testing.T
	login  api.Credentials
	signer record.Signer
}

func newFixture(t *testing.T, options relaytest.Options) *fixture {
	t.Parallel()
	// An operation on another relay times out after 5 s, which an fsync on a busy machine can exceed.
	disks := []vfs.FS{vfs.NewMem(), vfs.NewMem()}
	options.ConfigureOptions = func(index int, relayOptions *relay.Options) { relayOptions.FS = disks[index] }
	relays := relaytest.Start(t, len(disks), options)
	return &fixture{relays, t, relays.CreateAccount(0), record.NewSigner([32]byte{1})}
}

func (f *fixture) buildWrite(domain string, sequence uint64, ifSequence *uint64) api.RecordOperation {
	sealed, err := f.signer.Seal([32]byte{}, sequence, []byte("content"))
	if err != nil {
		f.t.Error(err)
	}
	return api.RecordOperation{Relay: domain, Key: f.signer.Key(), Write: &sealed, IfSequence: ifSequence}
}

// requireResult runs one operation and checks its error code and the sequence
// number of the returned record, where 0 means none.
func (f *fixture) requireResult(operation api.RecordOperation, code api.ErrorCode, sequence uint64) {
	f.t.Helper()
	results, err := f.API().ExchangeRecords(f.t.Context(), f.login, []api.RecordOperation{operation})
	if err != nil {
		f.t.Fatal(err)
	}
	actual := api.RecordResult{Record: cmp.Or(results[0].Record, &record.Record{}), Error: cmp.Or(results[0].Error, &api.Error{})}
	if actual.Error.Code != code || actual.Record.Sequence != sequence {
		f.t.Fatalf("result has error %v and sequence %d, expected code %q and sequence %d", actual.Error, actual.Record.Sequence, code, sequence)
	}
}

func TestCompareAndSwapOnOwnAndOtherRelay(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	for index, domain := range []string{ownRelay, recordRelay} {
		read := api.RecordOperation{Relay: domain, Key: f.signer.Key()}
		f.requireResult(read, "", 0)
		f.requireResult(f.buildWrite(domain, 5, new(uint64(1))), api.CodeConflict, 0)
		first := f.buildWrite(domain, 5, new(uint64(0)))
		f.requireResult(first, "", 0)
		f.requireResult(first, "", 0)
		f.requireResult(f.buildWrite(domain, 6, new(uint64(0))), api.CodeConflict, 5)
		f.requireResult(f.buildWrite(domain, 5, nil), api.CodeConflict, 5)
		f.requireResult(f.buildWrite(domain, 6, new(uint64(5))), "", 0)
		f.Restart(0) // The relay gets a new secret, which its peer has to fetch.
		f.requireResult(f.buildWrite(domain, 9, nil), "", 0)
		f.Restart(index)
		// The read replaces the closed connections. A write on one would be resent, and its conflict would then be ambiguous.
		f.requireResult(read, "", 9)
		f.requireResult(first, api.CodeConflict, 9)
		forged := f.buildWrite(domain, 10, nil)
		forged.Write.Sequence++
		f.requireResult(forged, api.CodeInvalidRequest, 0)
		f.requireResult(read, "", 9)
	}
}

func TestForgedFirstRecordIsRefused(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	buildForgery := func(sequence uint64) api.RecordOperation {
		forged := f.buildWrite(recordRelay, sequence, nil)
		forged.Write.Signature[0] ^= 1
		return forged
	}
	for index, ifSequence := range []*uint64{nil, new(uint64(0))} {
		for _, forgedSequence := range []uint64{1, 5, math.MaxUint64} {
			f.signer = record.NewSigner([32]byte{byte(index), byte(forgedSequence)})
			read := api.RecordOperation{Relay: recordRelay, Key: f.signer.Key()}
			f.requireResult(buildForgery(forgedSequence), api.CodeInvalidRequest, 0)
			f.requireResult(read, "", 0)
			if stored, err := f.API().GetRecord(t.Context(), recordRelay, read.Key); stored != nil || err != nil {
				t.Fatalf("GetRecord returned %v, %v; expected no record", stored, err)
			}
			f.requireResult(f.buildWrite(recordRelay, 5, new(uint64(4))), api.CodeConflict, 0)
			f.requireResult(f.buildWrite(recordRelay, 5, ifSequence), "", 0)
			f.requireResult(buildForgery(6), api.CodeInvalidRequest, 0)
			f.requireResult(buildForgery(5), api.CodeInvalidRequest, 0)
			f.requireResult(read, "", 5)
		}
	}
}

func TestReadOmitsKnownRecord(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	f.requireResult(f.buildWrite(recordRelay, 5, nil), "", 0)
	f.requireResult(api.RecordOperation{Relay: recordRelay, Key: f.signer.Key(), KnownSequence: 5}, "", 0)
	f.requireResult(api.RecordOperation{Relay: recordRelay, Key: f.signer.Key(), KnownSequence: 4}, "", 5)
}

func TestExactlyOneConcurrentSwapSucceeds(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	var successCount atomic.Int32
	var writers sync.WaitGroup
	for index := range uint64(8) {
		writers.Go(func() {
			results, err := f.API().ExchangeRecords(t.Context(), f.login, []api.RecordOperation{f.buildWrite(recordRelay, index+1, new(uint64(0)))})
			if err == nil && results[0].Error == nil {
				successCount.Add(1)
			}
		})
	}
	writers.Wait()
	if successCount.Load() != 1 {
		t.Fatalf("%d swaps succeeded, expected 1", successCount.Load())
	}
}

func TestWaitEndsAtNextWrite(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	for knownSequence := range uint64(2) {
		sequences := make(chan uint64)
		go func() {
			result, err := f.API().WaitForRecord(t.Context(), recordRelay, f.signer.Key(), knownSequence)
			if err != nil {
				t.Error(err)
			}
			sequences <- cmp.Or(result.Record, &record.Record{}).Sequence
		}()
		f.requireResult(f.buildWrite(recordRelay, knownSequence+1, nil), "", 0)
		if sequence := <-sequences; sequence != knownSequence+1 {
			t.Fatalf("wait returned sequence %d, expected %d", sequence, knownSequence+1)
		}
	}
}

func TestWriteNeedsConfirmedAuthenticatingRelay(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	// The certificate is valid, but for another domain.
	body, err := json.Marshal(api.RecordExchange{Operations: []api.RecordOperation{f.buildWrite(recordRelay, 1, nil)}})
	if err != nil {
		t.Fatal(err)
	}
	response, err := f.NewPeer(1, ownRelay).Call(t.Context(), recordRelay, peer.KindRecords, body)
	if err != nil || response.Status != peer.StatusUnsupported {
		t.Errorf("write with another relay's certificate returned %+v and %v, expected StatusUnsupported", response, err)
	}
}

func TestQuotaRefusesNewRecordsUntilOldOnesExpire(t *testing.T) {
	f := newFixture(t, relaytest.Options{Configure: func(config *relay.Config) {
		// A relay that knew the other would spend some of the quota on its witness record.
		config.Records.QuotaBytes, config.Records.SuggestedRelays, config.Records.UsesPublicList = 1000, []string{config.Domain}, false
	}})
	f.requireResult(f.buildWrite(recordRelay, 1, nil), "", 0)
	f.requireResult(f.buildWrite(recordRelay, 2, nil), api.CodeRateLimited, 0)
	f.Clock().Jump(timing.RecordLifetime / 2)
	f.requireResult(f.buildWrite(recordRelay, 2, nil), "", 0)
	f.Clock().Jump(timing.RecordLifetime/2 + time.Hour)

	firstKey := f.signer.Key()
	f.signer = record.NewSigner([32]byte{2})
	f.requireResult(f.buildWrite(recordRelay, 1, nil), api.CodeForbidden, 0)
	f.requireResult(api.RecordOperation{Relay: recordRelay, Key: firstKey}, "", 2)
	f.Clock().Jump(timing.RecordLifetime / 2)
	f.WaitUntil("the first record expires", func() bool {
		stored, err := f.API().GetRecord(t.Context(), recordRelay, firstKey)
		return err == nil && stored == nil
	})
	f.requireResult(f.buildWrite(recordRelay, 1, nil), "", 0)
}

func TestSilentRelayFailsOnlyItsOwnOperations(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { silent.Close() })
	f := newFixture(t, relaytest.Options{EditNetworkFile: func(file *network.File, _ *testnet.Authority) {
		file.Relays = append(file.Relays, network.Node{Domain: "silent.test", Host: "127.0.0.1", HTTPSPort: silent.Addr().(*net.TCPAddr).Port})
	}})
	for sequence := range uint64(3) {
		results, err := f.API().ExchangeRecords(t.Context(), f.login, []api.RecordOperation{
			f.buildWrite("silent.test", sequence+1, nil), f.buildWrite(recordRelay, sequence+1, nil), f.buildWrite("unknown.test", sequence+1, nil),
		})
		if err != nil || results[1].Error != nil || !api.HasCode(results[0].Error, api.CodeUnavailable) || !api.HasCode(results[2].Error, api.CodeUnavailable) {
			t.Fatalf("exchange returned %+v, %v; expected only the second write to succeed", results, err)
		}
	}
}

func TestInfoSuggestsOtherRelays(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	if info, err := f.API().GetInfo(t.Context(), ownRelay); err != nil || !slices.Equal(info.RecordRelays, []string{recordRelay}) {
		t.Fatalf("record relays are %v, %v; expected %s", info.RecordRelays, err, recordRelay)
	}
}

func TestReadWithKnownSequenceDistinguishesUnchangedFromLost(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	read := func(knownSequence uint64) api.RecordResult {
		results, err := f.API().ExchangeRecords(t.Context(), f.login, []api.RecordOperation{{Relay: recordRelay, Key: f.signer.Key(), KnownSequence: knownSequence}})
		if err != nil {
			t.Fatal(err)
		}
		return results[0]
	}
	if result := read(5); result != (api.RecordResult{}) {
		t.Fatalf("result for an absent record is %+v, expected the zero value", result)
	}
	f.requireResult(f.buildWrite(recordRelay, 5, nil), "", 0)
	for _, knownSequence := range []uint64{4, 5, 6} {
		if result := read(knownSequence); result.Unchanged != (knownSequence == 5) || (result.Record != nil) != (knownSequence == 4) {
			t.Errorf("result for stored sequence 5 and known sequence %d is %+v", knownSequence, result)
		}
	}
}
