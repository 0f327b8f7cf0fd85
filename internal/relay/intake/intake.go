// Package intake has the checks that a whole message must pass to enter the
// relay, whichever protocol carries it.
package intake

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
)

// GreetingMarker follows the domain in a relay's SMTP greeting. It tells a sender
// that the relay also has the native protocol.
const GreetingMarker = " Vostok"

// KeyLookupTimeout limits the DKIM key lookups for one request.
const KeyLookupTimeout = 20 * time.Second

// maxBounceRecipients is the most recipients that one submission can have.
const maxBounceRecipients = 1000

// Check requires that data is encrypted mail with one author. It returns the
// envelope without its recipients, or the reply that refuses it.
func Check(from address.Address, data []byte) (envelope.Envelope, mailauth.Header, *envelope.Result) {
	header, err := mailauth.ParseHeader(data)
	if err != nil {
		return envelope.Envelope{}, header, newRefusal(554, "5.6.0 malformed message: ", err)
	}
	if err := pgpmime.CheckEncrypted(data); err != nil {
		// 523 is the code by which Delta Chat recognizes this refusal.
		return envelope.Envelope{}, header, newRefusal(523, "5.7.10 encryption needed: ", err)
	}
	if from == "" {
		from = header.From // An empty sender in a mailbox marks this relay's own notifications.
	}
	return envelope.Envelope{
		From:             from,
		Class:            envelope.ClassifySender(header.From),
		Data:             data,
		SourceDomain:     header.From.Domain(),
		DeduplicationKey: header.ComputeDeduplicationKey(),
	}, header, nil
}

// CheckInbound is Check for mail from another relay, which must also have the
// DKIM signature of its author's domain. It reads the From, Recipients and Data
// of received. That From is not authenticated, and differs from the author in
// forwarded mail. The only cleartext that passes is a bounce; see convertBounce.
func CheckInbound(ctx context.Context, received envelope.Envelope, lookupTXT mailauth.LookupTXT) (envelope.Envelope, *envelope.Result) {
	message, header, refusal := Check(received.From, received.Data)
	if refusal != nil {
		var isBounce bool
		if message, isBounce = convertBounce(received, header); !isBounce {
			return received, refusal
		}
	}
	message.Recipients = received.Recipients
	switch err := mailauth.Verify(ctx, received.Data, message.SourceDomain, lookupTXT); {
	case errors.Is(err, mailauth.ErrKeyUnavailable):
		return message, newRefusal(451, "4.7.5 ", err)
	case err != nil:
		return message, newRefusal(554, "5.7.1 ", err)
	}
	return message, nil
}

// convertBounce replaces another relay's delivery status notification by one of
// this relay. It keeps only what concerns addresses in the author's domain, so
// that no relay can report for another, or put a header or a part in a mailbox.
func convertBounce(received envelope.Envelope, header mailauth.Header) (message envelope.Envelope, isBounce bool) {
	if received.From != "" || len(received.Recipients) != 1 || header.From == "" || header.From.Local() != dsn.SenderLocalPart {
		return message, false
	}
	report, err := dsn.Parse(received.Data)
	report.Recipients = slices.DeleteFunc(report.Recipients, func(recipient dsn.Recipient) bool {
		return recipient.Address.Domain() != header.From.Domain() || recipient.Action != dsn.Failed && recipient.Action != dsn.Delayed
	})
	if err != nil || report.MessageID == "" || len(report.Recipients) == 0 {
		return message, false
	}
	report.Recipients = report.Recipients[:min(len(report.Recipients), maxBounceRecipients)]
	return envelope.Envelope{
		Data:             dsn.Format(report, received.Recipients[0], time.Now()),
		SourceDomain:     header.From.Domain(),
		DeduplicationKey: header.ComputeDeduplicationKey(),
	}, true
}

func newRefusal(code int, prefix string, cause error) *envelope.Result {
	return new(envelope.NewResult(code, dsn.SanitizeText(prefix+cause.Error())))
}
