package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/record"
)

// Paths of the record store.
const (
	// PathRecordExchange takes a POST with a [RecordExchange] from an account.
	PathRecordExchange = PathPrefix + "/record-exchange"
	// PathRecords is followed by a record key. GET needs no login, and returns
	// a [RecordResult].
	PathRecords = PathPrefix + "/records/"
)

// QueryAfter is the query parameter of GET PathRecords that delays the response
// while the stored sequence number (0 for no record) equals its value, for at
// most MaxRecordWait.
const QueryAfter = "after"

const (
	// MaxRecordOperations limits the operations of one exchange.
	MaxRecordOperations = 64
	// MaxRecordWait is the longest delay that QueryAfter causes, in real time.
	MaxRecordWait = 4 * time.Minute
)

// RecordOperation reads or writes the copy of a record on one relay.
type RecordOperation struct {
	// Relay is the domain that has the copy.
	Relay string     `json:"relay"`
	Key   record.Key `json:"key"`
	// Write is nil for a read. It replaces the stored record if its sequence
	// number is greater and IfSequence holds. Writing the stored record again
	// succeeds, and renews its lifetime.
	Write *record.Record `json:"write,omitempty"`
	// IfSequence makes Write a compare-and-swap: it must be the stored sequence
	// number, or 0 if the relay has no record.
	IfSequence *uint64 `json:"if_sequence,omitempty"`
	// IfPreviousWritten makes Write depend on the exchange's previous operation for the same relay, which must
	// be a write. Unless that succeeds, the result is CodeConflict without a record. Both share one transaction.
	IfPreviousWritten bool `json:"if_previous_written,omitempty"`
	// KnownSequence lets a read omit a record whose sequence number is not greater.
	KnownSequence uint64 `json:"known_sequence,omitempty"`
	// IgnoresUnchanged lets a read with KnownSequence give the same result for an equal record as for none,
	// which needs no verification. No device can set it.
	IgnoresUnchanged bool `json:"-"`
	// MustNotGrow and IsFromNewAccount are set by the relay that has authenticated the writer.
	// The first admits it only if it replaces a record that is at least as large.
	MustNotGrow      bool `json:"must_not_grow,omitempty"`
	IsFromNewAccount bool `json:"new_account,omitempty"`
	// IsVerified means that the relay which has authenticated the writer of Write has verified its signature. No device can set it.
	IsVerified bool `json:"-"`
	// IsLookup marks the read of a contact's record. An exchange of only such reads
	// waits up to a second, to be mixed with those of other accounts.
	IsLookup bool `json:"is_lookup,omitempty"`
	// Watch asks for one notification when the result of a lookup may have changed. A device gets it
	// on the IMAP connection that has carried the exchange, and a relay in the response to a poll.
	Watch bool `json:"watch,omitempty"`
}

// RecordExchange is a list of operations. Those for one relay run
// in order, and different relays are asked in parallel.
type RecordExchange struct {
	Operations []RecordOperation `json:"operations"`
	// IsGreeting, between relays, asks the receiver to check the sender for its list
	// of record relays.
	IsGreeting bool `json:"greeting,omitempty"`
}

// RecordResult is the outcome of one operation.
type RecordResult struct {
	// Record is the stored record after a read or a CodeConflict, and nil if the
	// relay has none. It is nil after a successful write. It is not verified.
	Record *record.Record `json:"record,omitempty"`
	// Error is nil for a success. CodeConflict means that a write changed
	// nothing. After CodeUnavailable, a write may or may not have had its effect.
	Error *Error `json:"error,omitempty"`
	// ReplacedBytes is the charged size of the record that a write replaced.
	ReplacedBytes int `json:"replaced_bytes,omitempty"`
	// Unchanged is true, and Record is omitted, if a wait ended without a change, or
	// if the stored sequence number is the KnownSequence of a read.
	Unchanged bool `json:"unchanged,omitempty"`
	// IsWatched confirms RecordOperation.Watch.
	IsWatched bool `json:"is_watched,omitempty"`
}

// RecordResults answers a RecordExchange, with one result per operation.
type RecordResults struct {
	Results []RecordResult `json:"results"`
}

// Validate checks the limits. It does not verify signatures.
func (e RecordExchange) Validate() error {
	if len(e.Operations) > MaxRecordOperations {
		return fmt.Errorf("operations has %d entries, the limit is %d", len(e.Operations), MaxRecordOperations)
	}
	for index, operation := range e.Operations {
		if err := operation.validate(); err != nil {
			return fmt.Errorf("operations[%d]: %w", index, err)
		}
		if operation.IfPreviousWritten && !endsWithWrite(e.Operations[:index], operation.Relay) {
			return fmt.Errorf("operations[%d]: if_previous_written needs a write as the previous operation for %s", index, operation.Relay)
		}
	}
	return nil
}

func endsWithWrite(operations []RecordOperation, relay string) bool {
	for _, operation := range slices.Backward(operations) {
		if operation.Relay == relay {
			return operation.Write != nil
		}
	}
	return false
}

func (o RecordOperation) validate() error {
	if domain, err := address.ParseDomain(o.Relay); err != nil || domain != o.Relay {
		return fmt.Errorf("relay %.80q is not a normalized domain", o.Relay)
	}
	if o.Write != nil {
		return o.Write.Validate()
	}
	if o.IfSequence != nil || o.IfPreviousWritten {
		return errors.New("if_sequence and if_previous_written need write")
	}
	return nil
}

// ExchangeRecords has the relay of login carry out the operations, on itself or
// on other relays, which do not learn who asks. It returns one result for each.
// A relay that does not answer delays the response by at most a few seconds.
func (c *Client) ExchangeRecords(ctx context.Context, login Credentials, operations []RecordOperation) ([]RecordResult, error) {
	call := newRequest(login, http.MethodPost, PathRecordExchange, nil)
	var response RecordResults
	call.body = RecordExchange{Operations: operations}
	// A transport may resend a request whose connection closes before the reply. It
	// calls GetConn before each attempt.
	var attemptCount atomic.Int32
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) { attemptCount.Add(1) }})
	if !slices.ContainsFunc(operations, func(o RecordOperation) bool { return o.Write != nil || o.IsLookup || o.Relay != call.domain }) {
		ctx = context.WithValue(ctx, localReadKey{}, true)
	}
	if err := c.send(ctx, call, &response); err != nil {
		return nil, err
	}
	if len(response.Results) != len(operations) {
		return nil, fmt.Errorf("relay %s: response has %d results, expected %d", call.domain, len(response.Results), len(operations))
	}
	if attemptCount.Load() > 1 {
		ReplaceAmbiguousConflicts(operations, response.Results)
	}
	return response.Results, nil
}

type localReadKey struct{}

// IsLocalRead reports whether request is an exchange that only reads the records of its own relay, which answers it at once.
func IsLocalRead(request *http.Request) bool { return request.Context().Value(localReadKey{}) != nil }

// ReplaceAmbiguousConflicts corrects the results of operations that were sent more than
// once. If the stored record is newer than a write, an earlier attempt may have stored
// that write, so its CodeConflict becomes CodeUnavailable.
func ReplaceAmbiguousConflicts(operations []RecordOperation, results []RecordResult) {
	for index, operation := range operations {
		if stored := results[index].Record; operation.Write != nil && stored != nil && stored.Sequence > operation.Write.Sequence {
			results[index] = RecordResult{Error: Errorf(CodeUnavailable, "the reply of %s to the write was lost", operation.Relay)}
		}
	}
}

// GetRecord reads a record directly from the relay at domain, which therefore
// sees the caller's IP address. It returns nil if that relay has none.
func (c *Client) GetRecord(ctx context.Context, domain string, key record.Key) (*record.Record, error) {
	var result RecordResult
	err := c.send(ctx, request{domain: domain, method: http.MethodGet, path: PathRecords + key.String()}, &result)
	return result.Record, err
}

// WaitForRecord is like GetRecord, but waits while the stored sequence number
// (0 for no record) is knownSequence. After MaxRecordWait the result is Unchanged.
func (c *Client) WaitForRecord(ctx context.Context, domain string, key record.Key, knownSequence uint64) (RecordResult, error) {
	var result RecordResult
	path := fmt.Sprintf("%s%s?%s=%d", PathRecords, key, QueryAfter, knownSequence)
	err := c.send(ctx, request{domain: domain, method: http.MethodGet, path: path}, &result)
	return result, err
}
