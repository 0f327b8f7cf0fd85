package federation

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/queue"
)

const reasonRenewed = "stored only as mail from noreply@, in which form Delta Chat ignores an address update: "

// maxKeyWait is how long a deferred forward waits for the name server of its author.
const maxKeyWait = 30 * time.Second

// renewSignature returns a forwarded message as the destination accepts it. If the author's
// signature has expired or its key is withdrawn, a reserved address of this relay becomes the
// outer author. Chat programs take the author from the encrypted part. This signs nothing
// forged, because a drain forwards only mail whose author was verified on arrival.
func (b *messageBuilder) renewSignature(ctx context.Context, request *outgoing, queued queue.Message, message signedMessage, enforcesExpiry bool) (signedMessage, error) {
	const maxClockError, keyLookupTimeout = time.Hour, 2 * time.Second
	content := message.body
	if content == nil {
		content = io.NewSectionReader(bytes.NewReader(message.data), 0, int64(len(message.data)))
	}
	header, err := mailauth.ReadHeader(content)
	if errors.Is(err, mailauth.ErrUnreadable) {
		return message, err
	} else if err != nil {
		return message, nil // The destination refuses it.
	}
	var arrivalTime time.Time
	if enforcesExpiry {
		arrivalTime = time.Now().Add(maxClockError)
	}
	ctx, cancel := context.WithTimeout(ctx, keyLookupTimeout)
	defer cancel()
	err = header.VerifyAt(ctx, header.From.Domain(), b.lookupTXT, arrivalTime)
	switch {
	case err == nil || errors.Is(err, mailauth.ErrUnsigned):
		return message, nil
	case errors.Is(err, mailauth.ErrUnreadable):
		return message, err
	case !errors.Is(err, mailauth.ErrKeyUnavailable):
		request.renewals.Store(queued.Ticket, envelope.NewResult(554, "5.7.1 "+reasonRenewed+"the author's DKIM signature is no longer valid"))
	case enforcesExpiry || queued.Ticket == queued.FirstTicket || b.clock.Now().Sub(queued.Date) < maxKeyWait:
		// One failed lookup must not replace the author, and a stock relay would store each retry.
		return message, nil
	default:
		// The name server may be dead. If it returns, a retry delivers the original.
		request.renewals.Store(queued.Ticket, envelope.NewResult(451, "4.7.5 "+reasonRenewed+"the author's DKIM key is unavailable"))
	}
	replaced, section, body := header.ReplaceAuthor(address.Address(address.ForwardLocalPart + "@" + b.domain))
	signature, err := b.signer.SignParsed(replaced)
	return signedMessage{from: message.from, recipients: message.recipients, signature: signature + section, body: body}, err
}

// reportRenewals withholds the confirmation of each message that was accepted only with another
// author. The drain then reports it and keeps its copy.
func (o *outgoing) reportRenewals(reply *queue.Reply) {
	sent := o.Messages[:reply.MessageCount]
	if len(sent) == 0 || reply.HasMark && reply.Mark != sent[len(sent)-1].Ticket {
		return
	}
	for _, message := range sent {
		renewal, isRenewed := o.renewals.Load(message.Ticket)
		if !isRenewed {
			continue
		}
		sequence, results := message.Ticket.Sequence, slices.Repeat([]envelope.Result{renewal.(envelope.Result)}, message.RecipientCount)
		var earlier, later []queue.Exception
		for _, exception := range reply.Exceptions {
			switch {
			case exception.Sequence < sequence:
				earlier = append(earlier, exception)
			case exception.Sequence > sequence:
				later = append(later, exception)
			default:
				for index := exception.Index; index < min(exception.Index+exception.Count, len(results)); index++ {
					results[index] = exception.Result
				}
			}
		}
		reply.Exceptions = append(queue.AppendExceptions(earlier, sequence, results), later...)
	}
}
