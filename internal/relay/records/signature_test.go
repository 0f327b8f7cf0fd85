package records_test

import (
	"cmp"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/records"
	"example.org/vostok/relay/relaytest"
)

func TestForgeryOfADishonestAuthenticatingRelayDecidesNoAnswer(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	authenticatingRelay := f.NewPeer(0, ownRelay)
	// sendForgeries returns the error code of the last one.
	sendForgeries := func(isVerified bool, sequences ...uint64) api.ErrorCode {
		t.Helper()
		var operations []api.RecordOperation
		for _, sequence := range sequences {
			forged := f.buildWrite(recordRelay, sequence, nil)
			forged.Write.Signature[0] ^= 1
			forged.IsVerified = isVerified
			operations = append(operations, forged)
		}
		response, callErr := authenticatingRelay.Call(t.Context(), recordRelay, peer.KindRecords, records.EncodeOperations(operations))
		results, err := records.DecodeResults(response.Body)
		if err := cmp.Or(callErr, err); err != nil {
			t.Fatal(err)
		}
		return cmp.Or(results[len(results)-1].Error, &api.Error{}).Code
	}
	requireRefusal := func(name string, code api.ErrorCode) {
		t.Helper()
		if code != api.CodeInvalidRequest {
			t.Fatalf("%s has the code %q, expected invalid_request", name, code)
		}
	}
	for index, ifSequence := range []*uint64{nil, new(uint64(0))} {
		for _, forgedSequence := range []uint64{1, 5, math.MaxUint64 - 1} {
			f.signer = record.NewSigner([32]byte{byte(index), byte(forgedSequence)})
			read := api.RecordOperation{Relay: recordRelay, Key: f.signer.Key()}
			requireRefusal("a forgery without the flag", sendForgeries(false, forgedSequence))
			requireRefusal("the second forgery of a request", sendForgeries(true, forgedSequence, forgedSequence+1))

			f.requireResult(read, "", 0)
			known := api.RecordOperation{Relay: recordRelay, Key: read.Key, KnownSequence: forgedSequence}
			if results, err := f.API().ExchangeRecords(t.Context(), f.login, []api.RecordOperation{known}); err != nil || results[0] != (api.RecordResult{}) {
				t.Fatalf("a read with the forged sequence has returned %+v, %v; expected no record and no change", results, err)
			}
			if stored, err := f.API().GetRecord(t.Context(), recordRelay, read.Key); stored != nil || err != nil {
				t.Fatalf("GetRecord has returned %v, %v; expected no record", stored, err)
			}
			f.requireResult(f.buildWrite(recordRelay, 5, new(uint64(4))), api.CodeConflict, 0)
			f.requireResult(f.buildWrite(recordRelay, 5, ifSequence), "", 0)
			requireRefusal("a forgery after a record", sendForgeries(true, 6))
			f.requireResult(read, "", 5)
		}
	}
}

func TestReadThatIgnoresUnchangedReturnsOnlyANewerRecord(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	f.requireResult(f.buildWrite(recordRelay, 5, nil), "", 0)
	var reads []api.RecordOperation
	for _, knownSequence := range []uint64{4, 5, 6} {
		reads = append(reads, api.RecordOperation{Key: f.signer.Key(), KnownSequence: knownSequence, IgnoresUnchanged: true})
	}
	response, err := f.NewPeer(0, ownRelay).Call(t.Context(), recordRelay, peer.KindRecords, records.EncodeOperations(reads))
	require.NoError(t, err)
	results, err := records.DecodeResults(response.Body)
	require.NoError(t, err)
	require.EqualValues(t, 5, results[0].Record.Sequence)
	require.Equal(t, []api.RecordResult{{}, {}}, results[1:])
}

func TestFirstRecordThatOnlyItsAuthenticatingRelayHasVerifiedSurvivesARestart(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	f.requireResult(f.buildWrite(recordRelay, 5, nil), "", 0)
	f.Restart(1)
	f.requireResult(f.buildWrite(recordRelay, 4, nil), api.CodeConflict, 5)
	f.requireResult(api.RecordOperation{Relay: recordRelay, Key: f.signer.Key()}, "", 5)
}
