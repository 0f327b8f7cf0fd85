package federation

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
)

const separateSliceCount = 20

func buildSlicedRequest(messageCount int) *outgoing {
	update := envelope.Envelope{Class: envelope.Update, Data: []byte("payload")}
	for index := range separateSliceCount {
		update.Recipients, update.KeyPackets = append(update.Recipients, address.Address(fmt.Sprint("user", index, "@", remoteDomain))), append(update.KeyPackets, []byte{byte(index)})
	}
	request := &outgoing{Batch: queue.Batch{Domain: remoteDomain, Stream: queue.StreamUpdate}}
	for range messageCount {
		request.Messages = append(request.Messages, queue.Message{
			Content: &queue.Content{Envelope: envelope.Envelope{Class: update.Class, Data: update.Data}, IsSliced: true}, RecipientCount: separateSliceCount, PackedRecipients: queue.PackRecipients(nil, update, nil),
		})
	}
	return request
}

func TestSeparateSlicesShareTheParallelConnections(t *testing.T) {
	builder := startTransport(t, newScriptedServer()).messages
	for _, messageCount := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			server, request := &slowServer{connectionLimit: 100}, buildSlicedRequest(messageCount)
			err := builder.sendSigned(t.Context(), request, true, func(signedMessage) ([]envelope.Result, error) { return server.sendMessage(request.Messages[0]) })
			if err != nil || server.peakCount != maxUpdateConnections || len(server.sequences) != messageCount*separateSliceCount {
				t.Errorf("%d requests used %d connections, with the error %v", len(server.sequences), server.peakCount, err)
			}
		})
	}
}

func TestFailedSliceGivesUntriedRecipientsNoResult(t *testing.T) {
	builder, request := startTransport(t, newScriptedServer()).messages, buildSlicedRequest(1)
	var requestCount atomic.Int32
	err := builder.sendSigned(t.Context(), request, true, func(signedMessage) ([]envelope.Result, error) {
		if requestCount.Add(1) > 1 {
			return nil, errors.New("connection reset")
		}
		return repeatResult(1, 250, ""), nil
	})
	if err == nil || len(request.results) > 0 {
		t.Errorf("%d messages have results, with the error %v; expected only an error", len(request.results), err)
	}
}

func TestSeparateSlicesPassAConnectionLimit(t *testing.T) {
	builder := startTransport(t, newScriptedServer()).messages
	synctest.Test(t, func(t *testing.T) {
		server, request := &slowServer{connectionLimit: 2}, buildSlicedRequest(1)
		err := builder.sendSigned(t.Context(), request, true, func(signedMessage) ([]envelope.Result, error) { return server.sendMessage(request.Messages[0]) })
		if err != nil || len(server.sequences) != separateSliceCount {
			t.Errorf("%d of %d slices were accepted, with the error %v", len(server.sequences), separateSliceCount, err)
		}
	})
}

func TestSecondFailureOfSeparateSlicesKeepsTheirResults(t *testing.T) {
	builder, request := startTransport(t, newScriptedServer()).messages, buildSlicedRequest(1)
	for range 2 {
		var requestCount atomic.Int32
		_ = builder.sendSigned(t.Context(), request, true, func(signedMessage) ([]envelope.Result, error) {
			if requestCount.Add(1) > 1 {
				return nil, errors.New("connection reset")
			}
			return repeatResult(1, 250, ""), nil
		})
	}
	if len(request.results) != 1 || request.results[0][0].Code != 250 || request.results[0][1] != envelope.NewResult(451, queue.ReasonNotTried) {
		t.Errorf("the results are %v, expected one delivery and deferrals", request.results)
	}
}
