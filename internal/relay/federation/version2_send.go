package federation

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// deliverByVersion2 sends request to a relay that keeps no marks. It recognizes a repeat of
// its last few requests by their content.
func (t *Transport) deliverByVersion2(ctx context.Context, host string, request *outgoing) error {
	kind := peer.KindChat
	if request.Stream == queue.StreamUpdate {
		kind = peer.KindUpdate
	}
	for start := time.Now(); ; {
		body, payload := batch{domain: request.Domain}, peer.Payload{Memory: request.Memory}
		var recipientCount, byteCount int
		for _, queued := range request.Messages[len(request.results):] {
			if recipientCount += queued.RecipientCount; len(body.messages) > 0 && (recipientCount > maxVersion2Recipients || byteCount > queue.MediumBytes) {
				body.hasBacklog = true
				break
			}
			message := queued.Unpack(request.Domain)
			if !queued.IsSliced || queued.SendsWhole {
				signed, err := t.selectLinkBuilder(ctx).buildSignedMessage(ctx, request, queued, message)
				if err != nil {
					return err
				}
				if signed.body != nil {
					payload = encodeLargeVersion2(request, signed)
				}
				message = envelope.Envelope{From: signed.from, Recipients: signed.recipients, Data: slices.Concat([]byte(signed.signature), signed.data)}
			}
			body.messages, byteCount = append(body.messages, message), byteCount+message.CountBytes()
		}
		// The receiver then remembers enough for a repeat of all requests of this call.
		if body.hasBacklog = body.hasBacklog || request.HasBacklog || len(request.results) > 0; payload.Body == nil {
			payload.Head = body.encode()
		}
		linkBatchCount.Add(1)
		response, err := t.callPeer(ctx, host, kind, payload)
		var results [][]envelope.Result
		if errors.Is(err, errTooLarge) && len(body.messages) == 1 {
			results, err = append(results, repeatResult(len(body.messages[0].Recipients), 552, reasonTooLarge)), nil
		} else if err == nil {
			results, err = decodeResults(response, body.messages)
		}
		if request.results = append(request.results, results...); err != nil || len(request.results) == len(request.Messages) || time.Since(start) > maxUnmarkedDuration {
			return err
		}
	}
}

// encodeLargeVersion2 is batch.encode for one whole message that is streamed.
func encodeLargeVersion2(request *outgoing, message signedMessage) peer.Payload {
	head := store.NewEncoder(batchVersion).PutString(request.Domain).PutBool(false).PutBool(false).PutUint(0).PutUint(1).
		PutBool(false).PutString(message.from.String()).PutUint(uint64(message.getSize()))
	tail := store.NewEncoder(0).PutUint(uint64(len(message.recipients)))
	for _, recipient := range message.recipients {
		tail.PutString(recipient.Local())
	}
	return peer.Payload{Head: append(head.Bytes(), message.signature...), Body: message.body, Tail: tail.Bytes()[1:], Memory: request.Memory}
}
