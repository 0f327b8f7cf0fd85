package federation

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// ServeMXDeliv serves a POST to PathMXDeliv.
//
// It has one reply for all recipients. It reports success if any has
// the message and none is deferred, so that one closed mailbox fails no other.
func (r *Receiver) ServeMXDeliv(writer http.ResponseWriter, request *http.Request) {
	if request.ContentLength < 0 {
		http.Error(writer, "request has no Content-Length", http.StatusLengthRequired)
		return
	}
	result, err := r.handleMXDeliv(request)
	if err != nil {
		refusal, status := r.classifyError(request.Context(), err), http.StatusServiceUnavailable
		if refusal.status == peer.StatusTooLarge {
			status = http.StatusRequestEntityTooLarge
		}
		http.Error(writer, refusal.text, status)
	} else if result.Status != envelope.Delivered {
		http.Error(writer, result.String(), http.StatusBadRequest)
	}
}

func (r *Receiver) handleMXDeliv(request *http.Request) (envelope.Result, error) {
	message := envelope.Envelope{From: address.Address(request.Header.Get(fieldMailFrom))}
	values := request.Header.Values(fieldMailTo)
	if len(values) == 0 || len(values) > queue.MaxBatchRecipients {
		return envelope.NewResult(554, fmt.Sprintf("5.5.0 expected 1 to %d X-MAIL-TO fields", queue.MaxBatchRecipients)), nil
	}
	for _, value := range values {
		recipient, err := address.Parse(value)
		if err != nil {
			return envelope.NewResult(501, "5.1.3 malformed recipient"), nil
		}
		if recipient.Domain() != r.options.Domain {
			return envelope.NewResult(550, "5.7.1 this relay accepts mail only for "+r.options.Domain), nil
		}
		message.Recipients = append(message.Recipients, recipient)
	}
	upload := peer.Request{Length: int(min(request.ContentLength, math.MaxInt32)), ReadBody: func() ([]byte, error) {
		body := make([]byte, request.ContentLength)
		_, err := io.ReadFull(request.Body, body)
		return body, err
	}}
	data, release, err := r.readBody(request.Context(), upload, envelope.Chat, r.mxdelivBudget)
	if err != nil {
		return envelope.Result{}, err
	}
	defer release()
	message.Data = data
	message, refusal := r.checkWholeMessage(request.Context(), time.Now().Add(intake.KeyLookupTimeout), message)
	if refusal != nil {
		return *refusal, nil
	}
	var combined envelope.Result
	err = r.options.Store.UpdateUrgently(request.Context(), func(tx *store.Tx) error {
		results, err := r.options.Mailboxes.Deliver(tx, message)
		for index, result := range results {
			if index == 0 || result.Status < combined.Status { // Deferred, Delivered, Refused
				combined = result
			}
		}
		return err
	})
	return combined, err
}
