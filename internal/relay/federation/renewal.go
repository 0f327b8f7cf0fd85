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

// maxKeyWait is how long a deferred forward waits for the name server of its author.
const maxKeyWait = 30 * time.Second

// buildLinkMessage returns a whole message for the native protocol.
func (t *Transport) buildLinkMessage(ctx context.Context, request *outgoing, queued queue.Message) (signedMessage, error) {
	builder := t.selectLinkBuilder(ctx)
	original, err := builder.buildSignedMessage(ctx, request, queued, queued.Unpack(request.Domain))
	if err != nil {
		return original, err
	}
	return builder.renewSignature(ctx, queued, original, false)
}

// renewSignature returns a forwarded message as the destination accepts it. If the author's
// signature has expired, its key is withdrawn or the message was imported, a reserved address of
// this relay becomes the outer author. Chat programs take the author from the encrypted part.
func (b *messageBuilder) renewSignature(ctx context.Context, queued queue.Message, message signedMessage, enforcesExpiry bool) (signedMessage, error) {
	if message.signature != "" {
		return message, nil
	}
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
	// Imported mail needs no flags: it counts as unfetched in its mailbox whatever the result.
	if queued.Envelope.SourceDomain != envelope.UnverifiedSource {
		if message.renewalFlags, err = b.checkAuthorSignature(ctx, queued, header, enforcesExpiry); message.renewalFlags == 0 {
			return message, err
		}
	}
	replaced, section, body := header.ReplaceAuthor(address.Address(address.ForwardLocalPart + "@" + b.domain))
	signature, err := b.signer.SignParsed(replaced)
	if message.signature = signature + section; message.body != nil {
		message.body = body
	} else { // Only the single message of a batch may have a body.
		message.data = message.data[int64(len(message.data))-body.Size():]
	}
	return message, err
}

// checkAuthorSignature returns the flag of the cause for which a forward must be signed anew, or 0.
func (b *messageBuilder) checkAuthorSignature(ctx context.Context, queued queue.Message, header mailauth.Header, enforcesExpiry bool) (flags uint64, _ error) {
	const maxClockError, keyLookupTimeout = time.Hour, 2 * time.Second
	var arrivalTime time.Time
	if enforcesExpiry {
		arrivalTime = time.Now().Add(maxClockError)
	}
	ctx, cancel := context.WithTimeout(ctx, keyLookupTimeout)
	defer cancel()
	switch err := header.VerifyAt(ctx, header.From.Domain(), b.lookupTXT, arrivalTime); {
	case err == nil || errors.Is(err, mailauth.ErrUnsigned):
		return 0, nil
	case errors.Is(err, mailauth.ErrUnreadable):
		return 0, err
	case !errors.Is(err, mailauth.ErrKeyUnavailable):
		return flagSignatureInvalid, nil
	case enforcesExpiry || queued.Ticket == queued.FirstTicket || b.clock.Now().Sub(queued.Date) < maxKeyWait:
		// One failed lookup must not replace the author, and a stock relay would store each retry.
		return 0, nil
	default:
		// The name server may be dead. If it returns, a retry of the drain delivers the original.
		return flagSignatureInvalid | flagKeyUnavailable, nil
	}
}

// withholdConfirmation replaces each delivery in results if flags says that the author was
// replaced. The result is final, so that the forward delays no other. On a link the receiver
// calls it, so that the mark has the result if the reply is lost.
func withholdConfirmation(results []envelope.Result, flags uint64) []envelope.Result {
	var replacement envelope.Result
	switch flags & (flagSignatureInvalid | flagKeyUnavailable) {
	case flagSignatureInvalid:
		replacement = envelope.NewResult(554, envelope.ReasonSignatureInvalid)
	case flagSignatureInvalid | flagKeyUnavailable:
		replacement = envelope.NewResult(554, envelope.ReasonKeyUnavailable)
	case flagKeyUnavailable: // The drains of release 013c8072 leave the retry to their queue.
		replacement = envelope.NewResult(451, "4.7.5 the author's DKIM key is unavailable")
	default:
		return results
	}
	results = slices.Clone(results)
	for index := range results {
		if results[index].Status == envelope.Delivered {
			results[index] = replacement
		}
	}
	return results
}
