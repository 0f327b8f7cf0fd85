package federation

import (
	"fmt"
	"net/http"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// serveMXDeliv has one reply for all recipients. It reports success if any has
// the message and none is deferred, so that one closed mailbox fails no other.
func (r *Receiver) serveMXDeliv(writer http.ResponseWriter, request *http.Request) {
	result, err := r.handleMXDeliv(request)
	if err != nil {
		refusal := r.classifyError(request.Context(), err)
		http.Error(writer, refusal.text, refusal.status)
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
	data, release, err := r.readBody(request, envelope.Chat, r.mxdelivBudget)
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
	err = r.options.Store.Update(request.Context(), func(tx *store.Tx) error {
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
