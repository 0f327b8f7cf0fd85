package records

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/store"
)

// binaryVersion is the first byte of a binary exchange between relays, and of its
// response. It starts no JSON text. The package comment has the layout.
const binaryVersion = 1

// knownSequenceVersion starts a request in which an operation has a known sequence.
const knownSequenceVersion = 2

// The flags of an operation or a result.
const (
	flagRecord = 1 << iota
	flagIfSequence
	flagMustNotGrow
	flagNewAccount
	flagError
	flagKnownSequence
	flagUnchanged
	flagWatch
	// An operation has these in place of two flags of a result.
	flagIfPrevious, flagVerified = flagError, flagUnchanged
)

func selectFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// countEncodedBytes bounds what putRecord appends.
func countEncodedBytes(value *record.Record) int {
	if value == nil {
		return 0
	}
	return len(value.Ciphertext) + len(value.Signature) + 3*binary.MaxVarintLen64
}

func putRecord(encoder *store.Encoder, value *record.Record) {
	if value != nil {
		encoder.Grow(countEncodedBytes(value)).PutUint(value.Sequence).PutBytes(value.Ciphertext).PutBytes(value.Signature)
	}
}

// readRecord returns slices of the decoder's input.
func readRecord(decoder *store.Decoder, flags uint64) *record.Record {
	if flags&flagRecord == 0 {
		return nil
	}
	return new(decodeRecord(decoder))
}

// decodeRecord reverses putRecord.
func decodeRecord(decoder *store.Decoder) record.Record {
	return record.Record{Sequence: decoder.ReadUint(), Ciphertext: decoder.ReadSharedBytes(), Signature: decoder.ReadSharedBytes()}
}

// encodeOperations leaves out the relay, which is the receiver.
func encodeOperations(operations []api.RecordOperation) []byte {
	version := byte(binaryVersion)
	if slices.ContainsFunc(operations, func(operation api.RecordOperation) bool { return operation.KnownSequence != 0 }) {
		version = knownSequenceVersion
	}
	byteCount := 0
	for _, operation := range operations {
		byteCount += len(operation.Key) + 3*binary.MaxVarintLen64 + countEncodedBytes(operation.Write)
	}
	encoder := store.NewEncoder(version).Grow(byteCount).PutUint(uint64(len(operations)))
	for _, operation := range operations {
		encoder.PutUint(selectFlag(operation.Write != nil, flagRecord) | selectFlag(operation.IfSequence != nil, flagIfSequence) |
			selectFlag(operation.MustNotGrow, flagMustNotGrow) | selectFlag(operation.IsFromNewAccount, flagNewAccount) |
			selectFlag(operation.KnownSequence != 0, flagKnownSequence) | selectFlag(operation.Watch, flagWatch) |
			selectFlag(operation.IfPreviousWritten, flagIfPrevious) | selectFlag(operation.IsVerified || operation.IgnoresUnchanged, flagVerified))
		putRecord(encoder.PutBytes(operation.Key[:]), operation.Write)
		if operation.IfSequence != nil {
			encoder.PutUint(*operation.IfSequence)
		}
		if operation.KnownSequence != 0 {
			encoder.PutUint(operation.KnownSequence)
		}
	}
	return encoder.Bytes()
}

func decodeOperations(body []byte, relay string) ([]api.RecordOperation, error) {
	decoder := store.NewDecoder(body, store.SelectVersion(body, binaryVersion, knownSequenceVersion))
	count := decoder.ReadCount()
	if count > api.MaxRecordOperations {
		return nil, fmt.Errorf("request has %d operations, the limit is %d", count, api.MaxRecordOperations)
	}
	operations := make([]api.RecordOperation, count)
	for index := range operations {
		flags, key := decoder.ReadUint(), decoder.ReadSharedBytes()
		if len(key) != len(record.Key{}) {
			return nil, fmt.Errorf("operations[%d]: key has %d bytes, expected %d", index, len(key), len(record.Key{}))
		}
		operations[index] = api.RecordOperation{
			Relay: relay, Key: record.Key(key), Write: readRecord(decoder, flags),
			MustNotGrow: flags&flagMustNotGrow != 0, IsFromNewAccount: flags&flagNewAccount != 0, Watch: flags&flagWatch != 0,
			IfPreviousWritten: flags&flagIfPrevious != 0, IsVerified: flags&flagVerified != 0 && flags&flagRecord != 0,
			IgnoresUnchanged: flags&flagVerified != 0 && flags&flagRecord == 0,
		}
		if flags&flagIfSequence != 0 {
			operations[index].IfSequence = new(decoder.ReadUint())
		}
		if flags&flagKnownSequence != 0 {
			operations[index].KnownSequence = decoder.ReadUint()
		}
	}
	return operations, decoder.Finish()
}

func encodeResults(results []api.RecordResult) []byte {
	encoder := store.NewEncoder(binaryVersion).PutUint(uint64(len(results)))
	for _, result := range results {
		encoder.PutUint(selectFlag(result.Record != nil, flagRecord) | selectFlag(result.Error != nil, flagError) | selectFlag(result.Unchanged, flagUnchanged) |
			selectFlag(result.IsWatched, flagWatch))
		encoder.PutUint(uint64(result.ReplacedBytes))
		if putRecord(encoder, result.Record); result.Error != nil {
			encoder.PutString(string(result.Error.Code)).PutString(result.Error.Message)
		}
	}
	return encoder.Bytes()
}

func decodeResults(body []byte) ([]api.RecordResult, error) {
	decoder := store.NewDecoder(body, binaryVersion)
	results := make([]api.RecordResult, min(decoder.ReadCount(), api.MaxRecordOperations))
	for index := range results {
		flags, replacedBytes := decoder.ReadUint(), min(decoder.ReadUint(), record.MaxCiphertextSize+overheadBytes)
		results[index] = api.RecordResult{
			ReplacedBytes: int(replacedBytes), Record: readRecord(decoder, flags), Unchanged: flags&flagUnchanged != 0, IsWatched: flags&flagWatch != 0,
		}
		if flags&flagError != 0 {
			results[index].Error = &api.Error{Code: api.ErrorCode(decoder.ReadString()), Message: decoder.ReadString()}
		}
	}
	return results, decoder.Finish()
}
