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

func TestUnverifiedReplacementKeepsThePreviousRecord(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	// sendWrite returns the error code of a write with the flag verified, which expects the previous sequence.
	sendWrite := func(sequence uint64, isForged bool) api.ErrorCode {
		t.Helper()
		operation := f.buildWrite(recordRelay, sequence, new(sequence-1))
		if operation.IsVerified = true; isForged {
			operation.Write.Signature[0] ^= 1
		}
		response, err := f.NewPeer(0, ownRelay).Call(t.Context(), recordRelay, peer.KindRecords, records.EncodeOperations([]api.RecordOperation{operation}))
		require.NoError(t, err)
		results, err := records.DecodeResults(response.Body)
		require.NoError(t, err)
		return cmp.Or(results[0].Error, &api.Error{}).Code
	}
	for index, test := range []struct {
		isFirstForged, isSecondForged bool
		expectedSequence              uint64
	}{{false, false, 2}, {false, true, 1}, {true, false, 2}, {true, true, 0}} {
		f.signer = record.NewSigner([32]byte{byte(index)})
		require.Empty(t, sendWrite(1, test.isFirstForged))
		require.Empty(t, sendWrite(2, test.isSecondForged), "the second write was verified at once")
		require.Equal(t, api.CodeInvalidRequest, sendWrite(3, true), "a third write must not displace the first")
		f.Restart(1)
		f.requireResult(api.RecordOperation{Relay: recordRelay, Key: f.signer.Key()}, "", test.expectedSequence)
		f.requireResult(f.buildWrite(recordRelay, 9, new(uint64(8))), api.CodeConflict, test.expectedSequence)
		f.requireResult(f.buildWrite(recordRelay, test.expectedSequence+1, &test.expectedSequence), "", 0)
		f.requireResult(api.RecordOperation{Relay: recordRelay, Key: f.signer.Key()}, "", test.expectedSequence+1)
	}
}
