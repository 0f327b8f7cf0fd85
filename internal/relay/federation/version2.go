package federation

import (
	"errors"
	"fmt"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// The native protocol without marks, which relays of store format 2 speak. Its fields are
// encoded as in docs/delivery.md, and a response has one result for each recipient, in order.
//
//	request  = 0x02, domain, has_backlog, is_retry, read_at, list of message
//	message  = 0 (whole), from, data, list of (local_part)
//	         | 1 (sliced), is_forwarded, deduplication_key, from, payload, list of (local_part, key_packet)
//	response = 0x02, list of (run_length, smtp_code, reason)
//
// A batch that was not read after all that recentBatches has forgotten may come from a replaced
// leader, and is unavailable. With is_retry it clears the stored times, so a sender whose clock
// was set back succeeds at its third attempt.
const (
	batchVersion = 2
	// maxVersion2Recipients also limits the messages of a request.
	maxVersion2Recipients = 1024
	// maxVersion2Batches of updates are in flight from one sender.
	maxVersion2Batches = 4
)

// batch is the body of a request. Its messages have From, Recipients, Data and,
// for slices, KeyPackets, IsForwarded and DeduplicationKey.
type batch struct {
	// domain is that of all recipients.
	domain string
	// hasBacklog says that the sender is waiting to send more.
	hasBacklog bool
	// isRetry marks the only batch in flight after a failure. readAt is when the sender
	// read the batch from its queue, in Unix nanoseconds. With 0 it is never late.
	isRetry  bool
	readAt   uint64
	messages []envelope.Envelope
}

func (b batch) encode() []byte {
	byteCount := 0
	for _, message := range b.messages {
		byteCount += message.CountBytes() + len(message.From) + len(message.DeduplicationKey) + 8
	}
	fields := store.NewEncoder(batchVersion).Grow(byteCount + address.MaxLength).PutString(b.domain).
		PutBool(b.hasBacklog).PutBool(b.isRetry).PutUint(b.readAt).PutUint(uint64(len(b.messages)))
	for _, message := range b.messages {
		if fields.PutBool(message.IsSliced()); message.IsSliced() {
			fields.PutBool(message.IsForwarded).PutBytes(message.DeduplicationKey)
		}
		fields.PutString(message.From.String()).PutBytes(message.Data).PutUint(uint64(len(message.Recipients)))
		for index, recipient := range message.Recipients {
			if fields.PutString(recipient.Local()); message.IsSliced() {
				fields.PutBytes(message.KeyPackets[index])
			}
		}
	}
	return fields.Bytes()
}

// decodeBatch returns slices of body. It does not validate addresses: a malformed recipient matches no
// account, and the caller checks From.
func decodeBatch(body []byte) (batch, error) {
	fields := store.NewDecoder(body, batchVersion)
	b := batch{domain: fields.ReadString(), hasBacklog: fields.ReadBool(), isRetry: fields.ReadBool(), readAt: fields.ReadUint()}
	messageCount, recipientTotal := fields.ReadCount(), 0
	if messageCount > maxVersion2Recipients || len(b.domain) > address.MaxLength {
		return batch{}, fmt.Errorf("batch has more than %d messages, or its domain is too long", maxVersion2Recipients)
	}
	b.messages = make([]envelope.Envelope, messageCount)
	for messageIndex := range b.messages {
		isSliced, message := fields.ReadBool(), &b.messages[messageIndex]
		if isSliced {
			message.IsForwarded, message.DeduplicationKey = fields.ReadBool(), fields.ReadSharedBytes()
		}
		message.From, message.Data = address.Address(fields.ReadString()), fields.ReadSharedBytes()
		recipientCount := fields.ReadCount()
		if recipientTotal += recipientCount; recipientTotal > maxVersion2Recipients {
			return batch{}, fmt.Errorf("batch has more than %d recipients", maxVersion2Recipients)
		}
		message.Recipients = make([]address.Address, recipientCount)
		if isSliced {
			message.KeyPackets = make([][]byte, recipientCount)
		}
		for index := range recipientCount {
			if message.Recipients[index] = address.Address(fields.ReadString() + "@" + b.domain); isSliced {
				message.KeyPackets[index] = fields.ReadSharedBytes()
			}
		}
	}
	if err := fields.Finish(); err != nil {
		return batch{}, fmt.Errorf("malformed batch: %w", err)
	}
	return b, nil
}

// encodeResults returns the body of a response: the results of all recipients
// of all messages in order, as runs of equal results.
func encodeResults(results [][]envelope.Result) []byte {
	type run struct {
		length int
		result envelope.Result
	}
	var runs []run
	for _, messageResults := range results {
		for _, result := range messageResults {
			if len(runs) == 0 || runs[len(runs)-1].result != result {
				runs = append(runs, run{result: result})
			}
			runs[len(runs)-1].length++
		}
	}
	fields := store.NewEncoder(batchVersion).PutUint(uint64(len(runs)))
	for _, each := range runs {
		reason := each.result.Reason
		fields.PutUint(uint64(each.length)).PutUint(uint64(each.result.Code)).PutString(reason[:min(len(reason), maxReasonBytes)])
	}
	return fields.Bytes()
}

// decodeResults returns one result for each recipient of each of messages.
func decodeResults(body []byte, messages []envelope.Envelope) ([][]envelope.Result, error) {
	recipientCount := 0
	for _, message := range messages {
		recipientCount += len(message.Recipients)
	}
	all := make([]envelope.Result, 0, recipientCount)
	fields := store.NewDecoder(body, batchVersion)
	for range fields.ReadCount() {
		length, code, reason := fields.ReadUint(), fields.ReadUint(), fields.ReadString()
		if length > uint64(recipientCount-len(all)) || code > 599 {
			return nil, errors.New("response has too many results or an invalid code")
		}
		result := envelope.NewResult(int(code), dsn.SanitizeText(reason))
		for range length {
			all = append(all, result)
		}
	}
	if err := fields.Finish(); err != nil {
		return nil, fmt.Errorf("malformed response: %w", err)
	}
	if len(all) != recipientCount {
		return nil, fmt.Errorf("response has %d results, expected %d", len(all), recipientCount)
	}
	results := make([][]envelope.Result, len(messages))
	for index, message := range messages {
		results[index], all = all[:len(message.Recipients)], all[len(message.Recipients):]
	}
	return results, nil
}
