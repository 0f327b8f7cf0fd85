package records_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/relay/relaytest"
)

func TestDependentWriteNeedsThePreviousOneOnItsRelay(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	f.requireResult(f.buildWrite(ownRelay, 1, nil), "", 0)
	operations := []api.RecordOperation{f.buildWrite(ownRelay, 2, new(uint64(0))), f.buildWrite(recordRelay, 2, new(uint64(0)))}
	f.signer = record.NewSigner([32]byte{2})
	buildDependentWrite := func(domain string, sequence uint64) api.RecordOperation {
		operation := f.buildWrite(domain, sequence, nil)
		operation.IfPreviousWritten = true
		return operation
	}
	forged := f.buildWrite(recordRelay, 8, nil)
	forged.Write.Signature[0] ^= 1
	operations = append(operations, buildDependentWrite(ownRelay, 7), buildDependentWrite(recordRelay, 7), forged, buildDependentWrite(recordRelay, 9))
	results, err := f.API().ExchangeRecords(t.Context(), f.login, operations)
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []api.ErrorCode{api.CodeConflict, "", api.CodeConflict, "", api.CodeInvalidRequest, api.CodeConflict} {
		if actual := results[index].Error; (actual == nil) != (expected == "") || actual != nil && actual.Code != expected {
			t.Errorf("results[%d] has the error %v, expected the code %q", index, actual, expected)
		}
	}
	f.requireResult(api.RecordOperation{Relay: ownRelay, Key: f.signer.Key()}, "", 0)
	f.requireResult(api.RecordOperation{Relay: recordRelay, Key: f.signer.Key()}, "", 7)

	// In a batch, such a write would depend on that of another account.
	for _, previous := range []api.RecordOperation{f.buildWrite(ownRelay, 10, nil), {Relay: recordRelay, Key: f.signer.Key()}} {
		_, err := f.API().ExchangeRecords(t.Context(), f.login, []api.RecordOperation{previous, buildDependentWrite(recordRelay, 10)})
		if !api.HasCode(err, api.CodeInvalidRequest) {
			t.Errorf("a dependent write after %+v has returned %v, expected invalid_request", previous, err)
		}
	}
}

func TestUploadCarriesOneWriteToItsRelay(t *testing.T) {
	f := newFixture(t, relaytest.Options{})
	announcer := relaytest.NewAnnouncer(t, f.login.Address)
	forged := f.buildWrite(ownRelay, 9, nil)
	forged.Write.Signature[0] ^= 1
	for index, entry := range []struct {
		write    api.RecordOperation
		expected api.ErrorCode
	}{
		{f.buildWrite(ownRelay, 5, new(uint64(0))), ""},
		{f.buildWrite(ownRelay, 6, new(uint64(0))), api.CodeConflict},
		{forged, api.CodeInvalidRequest},
		{f.buildWrite(recordRelay, 7, nil), api.CodeInvalidRequest},
	} {
		upload := announcer.BuildUpload(uint32(index+1), time.Hour, f.login.Address)
		upload.RecordWrite = &entry.write
		list, err := f.API().PutUpload(t.Context(), f.login, upload)
		if err != nil || list.Uploads[len(list.Uploads)-1].Version != upload.Version {
			t.Fatalf("upload %d has returned %+v, %v; expected it to be stored", index, list, err)
		}
		if actual := list.RecordResult.Error; (actual == nil) != (entry.expected == "") || actual != nil && actual.Code != entry.expected {
			t.Errorf("the write of upload %d has the error %v, expected the code %q", index, actual, entry.expected)
		}
	}
	refused := announcer.BuildUpload(9, time.Hour, f.login.Address)
	refused.RecordWrite, refused.IfStored = new(f.buildWrite(ownRelay, 10, nil)), &api.UploadCounts{LeaseCount: 1}
	if _, err := f.API().PutUpload(t.Context(), f.login, refused); !api.HasCode(err, api.CodeConflict) {
		t.Errorf("an upload with other counts has returned %v, expected a conflict", err)
	}
	f.Restart(0)
	f.requireResult(api.RecordOperation{Relay: ownRelay, Key: f.signer.Key()}, "", 5)
	f.requireResult(api.RecordOperation{Relay: recordRelay, Key: f.signer.Key()}, "", 0)
}
