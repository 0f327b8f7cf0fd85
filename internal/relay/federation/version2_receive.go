package federation

import (
	"context"
	"io"
	"slices"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/store"
)

// handleVersion2 serves a batch of a relay that sends no marks.
func (r *Receiver) handleVersion2(ctx context.Context, request peer.Request, class envelope.Class) ([]byte, error) {
	received, err := r.readVersion2(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(received.messages) == 1 {
		defer r.options.Store.DiscardBody(ctx, received.messages[0].Body)
	}
	if received.domain != r.options.Domain {
		return nil, r.newForeignDomainError()
	}
	results, fingerprints := r.checkMessages(ctx, request.Sender, class, received.messages), computeFingerprints(received.messages)
	var isLate bool
	err = r.commitMail(ctx, class, received.hasBacklog, func(tx *store.Tx) (err error) {
		isLate, err = r.storeVersion2(tx, request.Sender, received, fingerprints, results)
		return err
	})
	if err == nil && isLate {
		err = &requestError{peer.StatusUnavailable, "a batch that was read later has overtaken this one"}
	}
	if err != nil {
		return nil, err
	}
	return encodeResults(results), nil
}

// readVersion2 streams a request above maxBatchBytes, which is one whole message.
func (r *Receiver) readVersion2(ctx context.Context, request peer.Request) (batch, error) {
	if request.Length <= maxBatchBytes {
		body, err := request.ReadBody()
		if err != nil {
			return batch{}, errIncomplete
		}
		received, err := decodeBatch(body)
		return received, wrapMalformed(err)
	}
	const maxHeadBytes, maxTailBytes = 1 << 10, 128 << 10
	head := make([]byte, maxHeadBytes)
	if _, err := io.ReadFull(request.Body, head); err != nil {
		return batch{}, errIncomplete
	}
	fields := store.NewDecoder(head, batchVersion)
	domain, _, _, _, messageCount := fields.ReadString(), fields.ReadBool(), fields.ReadBool(), fields.ReadUint(), fields.ReadUint()
	isSliced, from, size, start := fields.ReadBool(), fields.ReadString(), fields.ReadUint(), fields.ReadRemainingBytes()
	available := uint64(request.Length - maxHeadBytes + len(start))
	if messageCount != 1 || isSliced || size > available || available-size > maxTailBytes {
		return batch{}, &requestError{peer.StatusTooLarge, "a large request must have one whole message"}
	}
	message, err := r.readMessage(ctx, start, request.Body, int64(size))
	if err != nil {
		return batch{}, err
	}
	tail, err := io.ReadAll(request.Body)
	var received batch
	if err == nil {
		emptied := store.NewEncoder(batchVersion).PutString(domain).PutBool(false).PutBool(false).PutUint(0).PutUint(1).PutBool(false).PutString(from).PutBytes(nil)
		received, err = decodeBatch(append(emptied.Bytes(), tail...))
	}
	if err != nil {
		r.options.Store.DiscardBody(ctx, message.Body)
		return batch{}, wrapMalformed(err)
	}
	received.messages[0].Data, received.messages[0].Body = message.Data, message.Body
	return received, nil
}

// storeVersion2 delivers each message whose results are nil, and sets them. It
// delivers nothing if the batch is late.
func (r *Receiver) storeVersion2(tx *store.Tx, sender string, received batch, fingerprints []uint64, results [][]envelope.Result) (isLate bool, err error) {
	var recent *recentBatches
	if slices.ContainsFunc(received.messages, envelope.Envelope.IsSliced) {
		if recent, err = loadRecentBatches(tx, sender); err != nil {
			return false, err
		}
		defer recent.save(tx)
		if recent.checkLate(received) {
			return true, nil
		}
		recent.takeEarlierAttempts(fingerprints)
		defer recent.addBatch(received)
	}
	for index, message := range received.messages {
		switch {
		case results[index] != nil:
		case message.IsSliced():
			results[index], err = recent.deliverOnce(tx, r.options.Mailboxes, message, fingerprints[index])
		default: // The mailboxes recognize a whole message.
			results[index], err = r.options.Mailboxes.Deliver(tx, message)
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}
