package federation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
)

// errNativeRefusal is wrapped by the error for a request that a Vostok relay
// cannot take now.
var errNativeRefusal = errors.New("relay refused the batch")

// errUnsupported is wrapped by the error for a request that a Vostok relay does
// not take from this sender, or for this domain, or in this version.
var errUnsupported = errors.New("relay takes no native batch from this one")

// errTooLarge is wrapped by the error for a request above a relay's size limit.
var errTooLarge = errors.New("request is too large")

var (
	linkBatchCount = counter.New("link_batches", "Batches of mail that the relay has sent on links.")
	probeCount     = counter.New("link_probes", "Empty batches that the relay has sent on links.")
)

// callPeer returns the body of a successful response.
func (t *Transport) callPeer(ctx context.Context, host string, kind peer.Kind, payload peer.Payload) ([]byte, error) {
	response, err := t.options.Peers.Send(ctx, host, kind, payload)
	if err != nil || response.Status == peer.StatusOK {
		return response.Body, err
	}
	switch err = errNativeRefusal; response.Status {
	case peer.StatusTooLarge:
		err = fmt.Errorf("%w: %w", err, errTooLarge)
	case peer.StatusUnavailable:
		if string(response.Body) != textLocalError {
			err = fmt.Errorf("%w: %w", err, queue.ErrDestinationBusy)
		}
	case peer.StatusUnsupported:
		err = errUnsupported
	}
	return nil, fmt.Errorf("%w: %s", err, dsn.SanitizeText(string(response.Body)))
}

// deliverWithMark sends the first messages of request, and nearly always all, in one request.
func (t *Transport) deliverWithMark(ctx context.Context, host string, request *outgoing) (queue.Reply, error) {
	messages, wholeCount, byteCount := request.Messages, 0, 0
	for index, message := range messages {
		size := len(message.Envelope.Data) + len(message.PackedRecipients) + len(message.Envelope.From) + len(message.Envelope.DeduplicationKey) + 32
		if !message.IsSliced || message.SendsWhole {
			const signedOverheadBytes = 2 << 10
			if wholeCount, size = wholeCount+1, size+signedOverheadBytes; message.SendsWhole {
				size *= 2 // Armor.
			}
		}
		if index > 0 && (wholeCount > maxWholeMessages || byteCount+size > maxBatchBytes) {
			messages = messages[:index]
			break
		}
		byteCount += size
	}
	header := streamHeader{
		domain: request.Domain, stream: request.Stream, hasBacklog: request.HasBacklog || len(messages) < len(request.Messages),
		isPing: request.IsPing, knownEpoch: request.KnownEpoch, senderEpoch: request.SenderEpoch,
		previous: request.Previous, settleVersion: request.SettleVersion, messageCount: len(messages),
	}
	if len(messages) > 0 {
		header.epoch = messages[len(messages)-1].Ticket.Epoch
		linkBatchCount.Add(1)
	} else {
		probeCount.Add(1)
	}
	kind, payload, err := t.encodeStreamBatch(ctx, request, header, byteCount)
	if err != nil {
		return queue.Reply{}, err
	}
	body, err := t.callPeer(ctx, host, kind, payload)
	if errors.Is(err, errTooLarge) && len(messages) == 1 {
		request.results = append(request.results, repeatResult(messages[0].RecipientCount, 552, reasonTooLarge))
		return queue.Reply{}, nil
	} else if err != nil {
		return queue.Reply{}, err
	}
	reply, err := decodeReply(body, request.KnownEpoch)
	reply.MessageCount = len(messages)
	if err != nil {
		return queue.Reply{}, err
	}
	return reply, nil
}

func (t *Transport) encodeStreamBatch(ctx context.Context, request *outgoing, header streamHeader, sizeHint int) (peer.Kind, peer.Payload, error) {
	fields, updateSender := header.encode(sizeHint), address.UpdateSender(t.options.Domain)
	var sequence uint64
	for _, queued := range request.Messages[:header.messageCount] {
		step, content := queued.Ticket.Sequence-sequence, &queued.Envelope
		if sequence += step; queued.IsSliced && !queued.SendsWhole {
			flags, from := uint64(flagSliced), content.From
			if content.IsForwarded {
				flags |= flagForwarded
			}
			if from == updateSender {
				from = ""
			}
			encodeStreamMessage(fields, step, flags, from, content.DeduplicationKey, queued.RecipientCount, queued.PackedRecipients)
			fields.PutBytes(content.Data)
			continue
		}
		// A whole message is signed here too, so that it can be forwarded.
		message, err := t.buildLinkMessage(ctx, request, queued)
		if err != nil {
			return 0, peer.Payload{}, err
		}
		packed := queued.PackedRecipients
		if queued.IsSliced {
			packed = queue.PackRecipients(nil, envelope.Envelope{Recipients: message.recipients, DeliveryIDs: queued.Unpack(request.Domain).DeliveryIDs}, nil)
		} else if message.renewalFlags != 0 { // Delta Chat ignores an update in this form, so its sender must not find it stored.
			packed = queue.PackRecipients(nil, envelope.Envelope{Recipients: message.recipients}, nil)
		}
		encodeStreamMessage(fields, step, message.renewalFlags, message.from, nil, queued.RecipientCount, packed)
		if message.body != nil {
			// The batch has empty data, and the message follows it.
			encoded := fields.PutBytes(nil).Bytes()
			head := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded, []byte(message.signature))
			return peer.KindLargeMessage, peer.Payload{Head: head, Body: message.body, Memory: request.Memory}, nil
		}
		fields.PutBytes(slices.Concat([]byte(message.signature), message.data))
	}
	return peer.KindStream, peer.Payload{Head: fields.Bytes(), ReleasesHead: true, Memory: request.Memory}, nil
}
