package records

import (
	"context"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// What the users of this relay may add to record stores in a day. A change of the relay
// list adds about 20 KiB, and 400 KiB with 5,000 contacts. Replacing a record costs only
// the bytes by which it grows, so a writer at these limits keeps their records current.
const (
	accountGrowthPerDay = 4 << 20
	clientGrowthPerDay  = 32 << 20
	// maxSmallRecordBytes is above the records of nearly all accounts.
	maxSmallRecordBytes = 16 << 10
)

// Client is where a request comes from.
type Client struct {
	// Name identifies the IP address or its prefix. It is empty for an exempt one.
	Name string
	// IsNewAccount is true for an account that is not established yet.
	IsNewAccount bool
}

// takeGrowth charges owner and their client, and returns 0, or else when to try again.
// A negative byteCount is a refund.
func (s *Service) takeGrowth(owner address.Address, client Client, byteCount int) time.Duration {
	delay := s.accountGrowth.Take(owner, byteCount)
	if delay == 0 && client.Name != "" {
		if delay = s.clientGrowth.Take(client.Name, byteCount); delay > 0 {
			s.accountGrowth.Take(owner, -byteCount)
		}
	}
	return delay
}

// AdmitUpload charges owner for the records that the holder of upload will write.
func (s *Service) AdmitUpload(ctx context.Context, owner address.Address, upload api.Upload) error {
	// Padding at most doubles the five bytes of a recipient's tag.
	byteCount := len(upload.ListRecordRelays()) * (countChargedBytes(upload.Release) + 2*overheadBytes + 10*upload.CountRecipients())
	delay := s.takeGrowth(owner, s.options.IdentifyClient(ctx), byteCount)
	if delay == 0 {
		return nil
	}
	refusal := api.Errorf(api.CodeRateLimited, "your account or your IP address has added too many bytes of records today")
	refusal.RetryAfter = api.Duration(delay)
	return refusal
}

// chargeWrites charges each write as if it created its record, and restricts those that
// exceed the limits to replacing one. The result refunds what the records did not grow by.
func (s *Service) chargeWrites(ctx context.Context, owner address.Address, operations []api.RecordOperation) (refund func([]api.RecordResult)) {
	client := s.options.IdentifyClient(ctx)
	for index := range operations {
		if operation := &operations[index]; operation.Write != nil {
			operation.IsFromNewAccount = client.IsNewAccount
			operation.MustNotGrow = s.takeGrowth(owner, client, countChargedBytes(*operation.Write)) > 0
		}
	}
	return func(results []api.RecordResult) {
		unusedBytes := 0
		for index, operation := range operations {
			switch result := results[index]; {
			case operation.Write == nil || operation.MustNotGrow:
			case result.Error == nil:
				unusedBytes += min(max(result.ReplacedBytes, 0), countChargedBytes(*operation.Write))
			case result.Error.Code != api.CodeUnavailable:
				unusedBytes += countChargedBytes(*operation.Write)
			}
		}
		s.takeGrowth(owner, client, -unusedBytes)
	}
}

// checkGrowth refuses a write that makes a record larger when usage, the bytes of its
// authenticating relay's operator, would exceed their quota. Large records and new accounts can
// fill only a part of it, so that neither starves the others.
func (s *Service) checkGrowth(authenticatingRelay string, usage int64, operation api.RecordOperation) *api.Error {
	size, limit := int64(countChargedBytes(*operation.Write)), s.options.RelayQuotaBytes
	if size > maxSmallRecordBytes {
		limit /= 2
	} else if operation.IsFromNewAccount {
		limit -= limit / 4
	}
	if usage+size <= limit {
		return nil
	}
	return api.Errorf(api.CodeForbidden, "%s has used %d bytes of its record quota, and this write is admitted up to %d", authenticatingRelay, usage, limit)
}
