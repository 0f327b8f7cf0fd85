package federation

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
)

// maxRepeatedMessages bounds the signatures that one reply can ask for. The other
// recipients stay deferred.
const maxRepeatedMessages = 16

// errNativeRefusal is wrapped by the error for a request that a Vostok relay
// cannot take now.
var errNativeRefusal = errors.New("relay refused the batch")

// errUnsupported is wrapped by the error for a request that a Vostok relay does
// not take from this sender, or for this domain.
var errUnsupported = errors.New("relay takes no native batch from this one")

func getKind(class envelope.Class) peer.Kind {
	if class == envelope.Update {
		return peer.KindUpdate
	}
	return peer.KindChat
}

// deliverNatively sends the batch, and then as signed messages the slices for
// which the receiver asks for that.
func (t *Transport) deliverNatively(ctx context.Context, host string, request queue.Batch) ([][]envelope.Result, error) {
	results, err := t.sendBatch(ctx, host, request, false)
	repeated := queue.Batch{Domain: request.Domain}
	var pendingResults []*envelope.Result
	for messageIndex := range results {
		var indexes []int
		message := request.Messages[messageIndex]
		for index := range results[messageIndex] {
			if result := &results[messageIndex][index]; result.Code == envelope.CodeSendWhole && message.IsSliced() {
				indexes, pendingResults = append(indexes, index), append(pendingResults, result)
			}
		}
		if len(indexes) > 0 && len(repeated.Messages) < maxRepeatedMessages {
			message.Envelope = message.SelectRecipients(indexes...)
			repeated.Messages = append(repeated.Messages, message)
		}
	}
	if len(repeated.Messages) > 0 {
		// After an error the recipients stay deferred.
		repeatedResults, _ := t.sendBatch(ctx, host, repeated, true)
		for index, result := range slices.Concat(repeatedResults...) {
			*pendingResults[index] = result
		}
	}
	return results, err
}

// sendBatch sends the whole batch in one request. With joinSlices, the slices of
// each update become one signed message.
func (t *Transport) sendBatch(ctx context.Context, host string, request queue.Batch, joinSlices bool) ([][]envelope.Result, error) {
	release, err := t.messages.reserveMemory(ctx, request.Messages)
	if err != nil {
		return nil, err
	}
	defer release()
	body := batch{domain: request.Domain, hasBacklog: request.HasBacklog, isRetry: request.IsRetry, messages: make([]envelope.Envelope, len(request.Messages))}
	for index, message := range request.Messages {
		// A whole message is signed here too, so that it can be forwarded.
		if body.messages[index] = message.Envelope; message.IsSliced() && !joinSlices {
			body.messages[index].Data, err = message.LoadData(ctx)
		} else {
			body.messages[index], err = t.messages.buildSignedMessage(ctx, message)
		}
		if err != nil {
			return nil, err
		}
	}
	class := request.Messages[0].Class
	if class == envelope.Update && !request.ReadAt.IsZero() {
		body.readAt = uint64(request.ReadAt.UnixNano())
	}
	encoded := body.encode()
	ctx, cancel := context.WithTimeout(ctx, computeTimeout(len(encoded)))
	defer cancel()
	response, err := t.options.Peers.Call(ctx, host, getKind(class), encoded)
	switch {
	case err != nil:
		return nil, err
	case response.Status == peer.StatusOK:
		return decodeResults(response.Body, body.messages)
	case response.Status == peer.StatusTooLarge && len(body.messages) == 1:
		return [][]envelope.Result{repeatResult(body.messages[0], 552, reasonTooLarge)}, nil
	case response.Status == peer.StatusUnsupported:
		return nil, fmt.Errorf("%w: %s", errUnsupported, dsn.SanitizeText(string(response.Body)))
	}
	return nil, fmt.Errorf("%w: %s", errNativeRefusal, dsn.SanitizeText(string(response.Body)))
}
