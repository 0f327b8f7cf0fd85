package federation

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/queue"
)

const (
	// Batches above queue.MaxBatchBytes are single large messages. They share
	// largeMessageBudget bytes of memory. Other batches never wait, so slow
	// destinations cannot block chat.
	largeMessageBudget = 128 << 20
	// A request may take baseTimeout, plus the time that its data needs at
	// minBytesPerSecond.
	baseTimeout       = time.Minute
	minBytesPerSecond = 32 << 10

	reasonTooLarge = "5.3.4 message exceeds the size limit"
)

func computeTimeout(byteCount int) time.Duration {
	return baseTimeout + time.Duration(byteCount/minBytesPerSecond)*time.Second
}

// messageBuilder turns queued messages into signed RFC 5322 messages.
type messageBuilder struct {
	domain        string
	signatures    *signatureCache
	largeMessages *semaphore.Weighted
}

func newMessageBuilder(domain string, signer *mailauth.Signer) *messageBuilder {
	return &messageBuilder{domain, &signatureCache{sign: signer.Sign}, semaphore.NewWeighted(largeMessageBudget)}
}

// reserveMemory waits until the data of messages may be loaded.
func (b *messageBuilder) reserveMemory(ctx context.Context, messages []queue.Message) (release func(), err error) {
	if len(messages) != 1 || messages[0].Size <= queue.MaxBatchBytes {
		return func() {}, nil
	}
	weight := int64(min(messages[0].Size, largeMessageBudget))
	return func() { b.largeMessages.Release(weight) }, b.largeMessages.Acquire(ctx, weight)
}

// buildSignedMessage returns the envelope with Data set. A sliced update becomes
// one message with the key packets of all its recipients, because each message
// costs a signature.
func (b *messageBuilder) buildSignedMessage(ctx context.Context, queued queue.Message) (envelope.Envelope, error) {
	data, err := queued.LoadData(ctx)
	if err != nil {
		return envelope.Envelope{}, fmt.Errorf("load queued message: %w", err)
	}
	// Signing fails only for a malformed header. The message then goes
	// unsigned, and the destination refuses it.
	message := envelope.Envelope{From: queued.From, Recipients: queued.Recipients}
	var signature string
	if queued.IsSliced() {
		// A relay can sign only for its own domain, also when it forwards.
		message.From = address.UpdateSender(b.domain)
		data = assembleSlices(message.From, queued, data)
		signature, _ = b.signatures.sign(data)
	} else {
		signature, _ = b.signatures.getSignature(queued.DataID, data)
	}
	message.Data = append(append(make([]byte, 0, len(signature)+len(data)), signature...), data...)
	return message, nil
}

// assembleSlices returns the same bytes for every retry, so that receivers can
// drop it. Sorting the key packets by their ciphertext makes their order
// independent of the addresses.
func assembleSlices(from address.Address, queued queue.Message, payload []byte) []byte {
	keyPackets := slices.CompactFunc(slices.SortedFunc(slices.Values(queued.KeyPackets), slices.Compare), slices.Equal)
	digest := sha256.Sum256(slices.Concat(append([][]byte{payload}, keyPackets...)...))
	return keyupdate.Assemble(from, fmt.Sprintf("%x@localhost", digest[:16]), queued.CreatedAt, keyPackets, payload)
}
