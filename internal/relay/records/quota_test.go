package records_test

import (
	"testing"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// writeRecord returns the code of the write, which is empty for a success.
func (f *fixture) writeRecord(login api.Credentials, seed [32]byte, sequence uint64, size int) api.ErrorCode {
	f.t.Helper()
	signer := record.NewSigner(seed)
	sealed, err := signer.Seal([32]byte{}, sequence, make([]byte, size))
	if err != nil {
		f.t.Fatal(err)
	}
	results, err := f.API().ExchangeRecords(f.t.Context(), login, []api.RecordOperation{{Relay: recordRelay, Key: signer.Key(), Write: &sealed}})
	if err != nil {
		f.t.Fatal(err)
	}
	if results[0].Error == nil {
		return ""
	}
	return results[0].Error.Code
}

func TestAccountsOfOneAddressStoreOnlyItsAllowance(t *testing.T) {
	testutil.SkipIfShort(t)
	f := newFixture(t, relaytest.Options{Configure: func(config *relay.Config) { config.Limits.ExemptNetworks = nil }})
	const accountCount, accountLimit, clientLimit = 33, 4 << 20, 32 << 20
	totalBytes := 0
	for accountIndex := range byte(accountCount) {
		login, storedBytes := f.CreateAccount(0), 0
		for index := byte(0); f.writeRecord(login, [32]byte{accountIndex, index}, 1, record.MaxPlaintextSize) == ""; index++ {
			if storedBytes += record.MaxPlaintextSize; storedBytes > accountLimit {
				t.Fatalf("account %d has stored %d bytes, the limit is %d", accountIndex, storedBytes, accountLimit)
			}
		}
		totalBytes += storedBytes
	}
	if totalBytes > clientLimit || totalBytes < clientLimit*9/10 {
		t.Errorf("%d accounts have stored %d bytes, expected nearly %d", accountCount, totalBytes, clientLimit)
	}
	if code := f.writeRecord(f.login, [32]byte{0, 0}, 2, record.MaxPlaintextSize); code != "" {
		t.Errorf("replacing a record at the limit gives %q, expected success", code)
	}
}

func TestLargeRecordsLeaveHalfOfTheQuotaToSmallOnes(t *testing.T) {
	f := newFixture(t, relaytest.Options{Configure: func(config *relay.Config) { config.Records.QuotaBytes = 1 << 20 }})
	largeCount := byte(0)
	for f.writeRecord(f.login, [32]byte{1, largeCount}, 1, record.MaxPlaintextSize) == "" {
		largeCount++
	}
	if code := f.writeRecord(f.login, [32]byte{2}, 1, 1000); largeCount != 3 || code != "" {
		t.Errorf("%d large records were stored and a small one then gives %q, expected 3 and success", largeCount, code)
	}
}
