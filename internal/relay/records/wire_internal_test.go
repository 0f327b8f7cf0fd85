package records

import (
	"reflect"
	"testing"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
)

var (
	exampleRecord     = &record.Record{Sequence: 300, Ciphertext: []byte("ciphertext"), Signature: make([]byte, 64)}
	exampleOperations = []api.RecordOperation{
		{Relay: "other.test", Key: record.Key{1}},
		{Relay: "other.test", Key: record.Key{2}, Write: exampleRecord, IfSequence: new(uint64(0)), MustNotGrow: true, IsVerified: true},
		{Relay: "other.test", Key: record.Key{3}, Write: exampleRecord, IsFromNewAccount: true, IfPreviousWritten: true},
	}
	exampleResults = []api.RecordResult{{}, {Record: exampleRecord, Error: api.Errorf(api.CodeConflict, "conflict")}, {ReplacedBytes: 553}}
)

func TestBinaryExchangeRoundTrips(t *testing.T) {
	if decoded, err := decodeOperations(encodeOperations(exampleOperations), "other.test"); err != nil || !reflect.DeepEqual(decoded, exampleOperations) {
		t.Errorf("operations are %+v, %v, expected %+v", decoded, err, exampleOperations)
	}
	if decoded, err := decodeResults(encodeResults(exampleResults)); err != nil || !reflect.DeepEqual(decoded, exampleResults) {
		t.Errorf("results are %+v, %v, expected %+v", decoded, err, exampleResults)
	}
}

func FuzzDecodeExchange(f *testing.F) {
	f.Add(encodeOperations(exampleOperations))
	f.Add(encodeResults(exampleResults))
	f.Fuzz(func(t *testing.T, body []byte) {
		operations, _ := decodeOperations(body, "other.test")
		results, _ := decodeResults(body)
		if max(len(operations), len(results)) > api.MaxRecordOperations {
			t.Errorf("decoded %d operations and %d results, expected at most %d", len(operations), len(results), api.MaxRecordOperations)
		}
	})
}

// A relay that reads only version 1 would take the known sequence for the next operation's flags.
func TestKnownSequenceNeedsBinaryVersion2(t *testing.T) {
	operations := []api.RecordOperation{{Relay: "other.test", Key: record.Key{1}, KnownSequence: 7 << 32}, {Relay: "other.test"}}
	encoded := encodeOperations(operations)
	if versions := [2]byte{encodeOperations(exampleOperations)[0], encoded[0]}; versions != [2]byte{1, 2} {
		t.Errorf("requests without and with a known sequence have the versions %v, expected [1 2]", versions)
	}
	if decoded, err := decodeOperations(encoded, "other.test"); err != nil || !isBinary(encoded) || !reflect.DeepEqual(decoded, operations) {
		t.Errorf("operations are %+v, %v, expected %+v", decoded, err, operations)
	}
}
