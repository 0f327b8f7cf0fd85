package federation

import (
	"fmt"
	"net/http"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/store"
)

// maxReceivedRecipients bounds the recipients of a request to PathMXDeliv.
const maxReceivedRecipients = 1024

// ServeMXDeliv serves a POST to PathMXDeliv.
func (r *Receiver) ServeMXDeliv(writer http.ResponseWriter, request *http.Request) {
	if request.ContentLength < 0 {
		http.Error(writer, "request has no Content-Length", http.StatusLengthRequired)
		return
	}
	if request.Header.Get(fieldJoined) != "" {
		http.Error(writer, textSendSeparately, statusSendSeparately)
		return
	}
	controller := http.NewResponseController(writer)
	result, err := r.handleMXDeliv(request, func() { _ = controller.SetReadDeadline(time.Now()) })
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

func (r *Receiver) handleMXDeliv(request *http.Request, interrupt func()) (envelope.Result, error) {
	message := envelope.Envelope{From: address.Address(request.Header.Get(fieldMailFrom))}
	values := request.Header.Values(fieldMailTo)
	if len(values) == 0 || len(values) > maxReceivedRecipients {
		return envelope.NewResult(554, fmt.Sprintf("5.5.0 expected 1 to %d X-MAIL-TO fields", maxReceivedRecipients)), nil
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
	message.DeliveryIDs = parseDeliveryIDs(request.Header.Get(fieldDeliveryIDs), len(values))
	// The sender is not known yet, so the client's address is charged.
	ctx := request.Context()
	owner, amount := budget.GetOwner(ctx), 4*request.ContentLength
	if amount > intake.ReadMemoryBytes {
		owner, amount = owner.ForTransfer(), intake.ReadMemoryBytes
	}
	memory, err := r.options.Memory.Reserve(ctx, owner, amount)
	if err != nil {
		return envelope.Result{}, err
	}
	defer memory.Release()
	content, err := r.readMessage(ctx, nil, memory.Reader(request.Body, interrupt), request.ContentLength)
	if err != nil {
		return envelope.Result{}, err
	}
	defer r.options.Store.DiscardBody(ctx, content.Body)
	message.Data, message.Body = content.Data, content.Body
	if refusal := r.checkWholeMessage(ctx, time.Now().Add(intake.KeyLookupTimeout), &message); refusal != nil {
		return *refusal, nil
	}
	shared, err := intake.PrepareSharedReply(ctx, r.options.Store, message)
	if err != nil {
		return envelope.Result{}, err
	}
	var result envelope.Result
	err = r.options.Store.UpdateUrgently(ctx, func(tx *store.Tx) (err error) {
		result, err = shared.Deliver(tx, r.options.Mailboxes, r.options.Bounces, time.Now())
		return err
	})
	return result, err
}
