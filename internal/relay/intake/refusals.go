package intake

import (
	"cmp"
	"context"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// Queue is the part of [queue.Queue] that sends notifications.
type Queue interface {
	Enqueue(tx *store.Tx, message envelope.Envelope, origin queue.Origin) error
}

// Mailboxes is the part of the mailbox service that stores a message with a shared reply.
type Mailboxes interface {
	queue.Mailboxes
	// ListRetries reports for each recipient whether they have got the message before.
	ListRetries(reader store.Reader, message envelope.Envelope) ([]bool, error)
}

// SharedReply is a message whose protocol has one reply for all recipients.
type SharedReply struct {
	message envelope.Envelope
	// messageID is empty unless the message may need a notification.
	messageID string
}

// PrepareSharedReply takes a result of CheckInboundBody. Call it outside a transaction.
func PrepareSharedReply(ctx context.Context, database *store.Store, message envelope.Envelope) (SharedReply, error) {
	// A notification goes only to a sender whose domain has signed the message, so it is no backscatter.
	if len(message.Recipients) == 1 || message.Class != envelope.Chat || message.From == "" || message.From.Domain() != message.SourceDomain {
		return SharedReply{message: message}, nil
	}
	data, err := message.OpenData(ctx, database)
	if err != nil {
		return SharedReply{}, err
	}
	header, err := mailauth.ReadHeader(data)
	if err != nil || header.From != message.From { // No signature covers the reverse path.
		return SharedReply{message: message}, err
	}
	return SharedReply{message, strings.Trim(header.MessageID, "<>")}, nil
}

// Deliver stores the message and returns the reply. After a deferral, those who have the
// message drop the retry. The sender is told who has refused it when the last other
// recipient gets it, and so not again for a replay.
func (r SharedReply) Deliver(tx *store.Tx, mailboxes Mailboxes, outgoing Queue, now time.Time) (envelope.Result, error) {
	isRetry, err := mailboxes.ListRetries(tx, r.message)
	if err != nil {
		return envelope.Result{}, err
	}
	results, err := mailboxes.Deliver(tx, r.message)
	if err != nil {
		return envelope.Result{}, err
	}
	combined, domain, report := envelope.CombineResults(results), r.message.Recipients[0].Domain(), dsn.Report{MessageID: r.messageID}
	isStored, err := mailboxes.ListRetries(tx, r.message)
	if err != nil {
		return envelope.Result{}, err
	}
	isNew, isComplete := false, true
	for index, result := range results {
		hasMessage := result.Status == envelope.Delivered || isStored[index]
		isNew, isComplete = isNew || hasMessage && !isRetry[index], isComplete && (hasMessage || result.Status == envelope.Refused)
		// The postmaster is a contact of subscribers, so their updates name it.
		if recipient := r.message.Recipients[index]; result.Status == envelope.Refused && recipient != notice.Sender(domain) {
			status := cmp.Or(result.GetEnhancedStatus(), "5.0.0")
			report.Recipients = append(report.Recipients, dsn.Recipient{Address: recipient, Action: dsn.Failed, Status: status, Diagnostic: result.String()})
		}
	}
	if !isComplete || !isNew || r.messageID == "" || len(report.Recipients) == 0 {
		return combined, nil
	}
	return combined, outgoing.Enqueue(tx, envelope.Envelope{
		Recipients: []address.Address{r.message.From}, Data: dsn.FormatFrom(domain, report, r.message.From, now), SourceDomain: domain,
	}, queue.Origin{})
}
