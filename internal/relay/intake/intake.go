// Package intake has the checks that a whole message must pass to enter the
// relay, whichever protocol carries it.
package intake

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/dsn"
	"example.org/vostok/internal/pgpmime"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
)

// GreetingMarker follows the domain in a relay's SMTP greeting. It tells a sender
// that the relay also has the native protocol.
const GreetingMarker = " Vostok"

// KeyLookupTimeout limits the DKIM key lookups for one request.
const KeyLookupTimeout = 20 * time.Second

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
// DKIM signature of its author's domain. The reverse path from is not
// authenticated, and differs from the author in forwarded mail.
func CheckInbound(ctx context.Context, from address.Address, data []byte, lookupTXT mailauth.LookupTXT) (envelope.Envelope, *envelope.Result) {
	message, _, refusal := Check(from, data)
	if refusal != nil {
		return message, refusal
	}
	switch err := mailauth.Verify(ctx, data, message.SourceDomain, lookupTXT); {
	case errors.Is(err, mailauth.ErrKeyUnavailable):
		return message, newRefusal(451, "4.7.5 ", err)
	case err != nil:
		return message, newRefusal(554, "5.7.1 ", err)
	}
	return message, nil
}

func newRefusal(code int, prefix string, cause error) *envelope.Result {
	return new(envelope.NewResult(code, dsn.SanitizeText(prefix+cause.Error())))
}
