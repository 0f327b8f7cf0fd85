package intake

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"net/mail"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// GreetingMarker follows the domain in a relay's SMTP greeting. It tells a sender
// that the relay also has the native protocol.
const GreetingMarker = " Vostok"

// KeyLookupTimeout limits the DKIM key lookups for one request.
const KeyLookupTimeout = 20 * time.Second

// ReadMemoryBytes is what a caller of ReadMessage and the checks reserves.
const ReadMemoryBytes = 4 * store.ChunkBytes

// maxJoinRequestBytes leaves room for an Autocrypt header and an avatar.
const maxJoinRequestBytes = 128 << 10

// maxBounceRecipients is the most recipients that one submission can have.
const maxBounceRecipients = 1000

// literalSource is the SourceDomain of all relays that have only an IP address.
// Their mail has no DKIM signature, so they share one quota.
const literalSource = "[unauthenticated]"

// ReadMessage returns an envelope with the Data or, above store.ChunkBytes, the Body
// of source. It takes about ReadMemoryBytes. The caller limits the length of source,
// and calls database.DiscardBody once the message is stored or refused.
func ReadMessage(ctx context.Context, database *store.Store, source io.Reader) (message envelope.Envelope, err error) {
	start, err := io.ReadAll(io.LimitReader(source, store.ChunkBytes+1))
	if err != nil || len(start) <= store.ChunkBytes {
		return envelope.Envelope{Data: start}, err
	}
	message.Body, err = database.WriteBody(ctx, io.MultiReader(bytes.NewReader(start), source))
	return message, err
}

// CheckInbound is CheckInboundBody for data in memory.
func CheckInbound(ctx context.Context, received envelope.Envelope, lookupTXT mailauth.LookupTXT) (envelope.Envelope, *envelope.Result) {
	return CheckInboundBody(ctx, nil, received, lookupTXT)
}

// CheckBody requires that received is mail with one author, and that it is encrypted
// or a request to join. It reads the From, Recipients, DeliveryIDs, Data and Body of received, and
// returns it completed, or the reply that refuses or defers it.
func CheckBody(ctx context.Context, database *store.Store, received envelope.Envelope) (envelope.Envelope, mailauth.Header, *envelope.Result) {
	data, err := received.OpenData(ctx, database)
	if err != nil {
		return received, mailauth.Header{}, newUnreadableResult()
	}
	header, err := mailauth.ReadHeader(data)
	if errors.Is(err, mailauth.ErrUnreadable) {
		return received, header, newUnreadableResult()
	} else if err != nil {
		return received, header, newRefusal(554, "5.6.0 malformed message: ", err)
	}
	if received.HasBody() {
		err = pgpmime.CheckEncryptedStream(data)
	} else if err = pgpmime.CheckEncrypted(received.Data); err != nil && isJoinRequest(received.Data) {
		err = nil
	}
	if errors.Is(err, pgpmime.ErrNotEncrypted) {
		// 523 is the code by which Delta Chat recognizes this refusal.
		return received, header, newRefusal(523, "5.7.10 encryption needed: ", err)
	}
	key, keyErr := header.ReadDeduplicationKey()
	original, originalErr := identifyOriginal(header)
	if err != nil || keyErr != nil || originalErr != nil {
		return received, header, newUnreadableResult()
	}
	return envelope.Envelope{
		// An empty sender in a mailbox marks this relay's own notifications.
		From: cmp.Or(received.From, header.From), Recipients: received.Recipients, DeliveryIDs: received.DeliveryIDs, Data: received.Data, Body: received.Body,
		Class: envelope.ClassifySender(header.From), SourceDomain: header.From.Domain(), DeduplicationKey: key, Original: original,
	}, header, nil
}

// identifyOriginal returns nil unless header has ReplacedAuthors.
func identifyOriginal(header mailauth.Header) (original *envelope.Original, err error) {
	if len(header.ReplacedAuthors) > 0 {
		original = &envelope.Original{}
		for _, author := range header.ReplacedAuthors {
			header.From, original.SourceDomains = author, append(original.SourceDomains, author.Domain())
		}
		original.DeduplicationKey, err = header.ReadDeduplicationKey()
	}
	return original, err
}

// CheckInboundBody is CheckBody for mail from another relay, which must also have the
// DKIM signature of its author's domain. The From of received is not authenticated,
// and differs from the author in forwarded mail. A bounce passes too; see convertBounce.
func CheckInboundBody(ctx context.Context, database *store.Store, received envelope.Envelope, lookupTXT mailauth.LookupTXT) (envelope.Envelope, *envelope.Result) {
	message, header, refusal := CheckBody(ctx, database, received)
	if refusal != nil {
		var isBounce bool
		var err error
		if message, isBounce, err = convertBounce(ctx, database, received, header); err != nil {
			return received, newUnreadableResult()
		} else if !isBounce {
			return received, refusal
		}
	}
	message.IsFromThirdParty = true
	// An IP address has no DNS record for a key. As on stock relays, only the
	// encryption authenticates such an author.
	if domain := header.From.Domain(); strings.HasPrefix(domain, "[") && !slices.ContainsFunc(received.Recipients, func(recipient address.Address) bool {
		return recipient.Domain() == domain
	}) {
		message.SourceDomain = literalSource
		return message, nil
	}
	ctx, cancel := context.WithTimeout(ctx, KeyLookupTimeout)
	defer cancel()
	switch err := header.Verify(ctx, message.SourceDomain, lookupTXT); {
	case errors.Is(err, mailauth.ErrUnreadable):
		return message, newUnreadableResult()
	case errors.Is(err, mailauth.ErrKeyUnavailable):
		return message, newRefusal(451, "4.7.5 ", err)
	case err != nil:
		return message, newRefusal(554, "5.7.1 ", err)
	}
	return message, nil
}

// isJoinRequest reports whether data is the cleartext first message of the
// Secure-Join protocol, which invite links of older Delta Chat versions start with.
// Its only part has a fixed text.
func isJoinRequest(data []byte) bool {
	message, err := mail.ReadMessage(bytes.NewReader(data))
	if err != nil || len(data) > maxJoinRequestBytes {
		return false
	}
	step := message.Header.Get("Secure-Join")
	mediaType, parameters, _ := mime.ParseMediaType(message.Header.Get("Content-Type"))
	if step != "vc-request" && step != "vg-request" || !strings.HasPrefix(mediaType, "multipart/") {
		return false
	}
	parts := multipart.NewReader(message.Body, parameters["boundary"])
	part, err := parts.NextPart()
	if err != nil {
		return false
	}
	partType, _, _ := mime.ParseMediaType(cmp.Or(part.Header.Get("Content-Type"), "text/plain"))
	text, err := io.ReadAll(part)
	_, nextErr := parts.NextPart()
	return err == nil && errors.Is(nextErr, io.EOF) && partType == "text/plain" && strings.EqualFold(string(bytes.TrimSpace(text)), "Secure-Join: "+step)
}

// NewBlockedResult refuses mail from a domain that the operator has blocked.
func NewBlockedResult() *envelope.Result {
	return new(envelope.NewResult(550, "5.7.1 the operator of this relay has blocked the sender's domain"))
}

func newUnreadableResult() *envelope.Result {
	return new(envelope.NewResult(451, "4.3.0 local storage error, try again later"))
}

// convertBounce replaces another relay's delivery status notification by one of
// this relay. It keeps only what concerns addresses in the author's domain, so
// that no relay can report for another, or put a header or a part in a mailbox.
// The bounce of an update goes to its owner.
func convertBounce(ctx context.Context, database *store.Store, received envelope.Envelope, header mailauth.Header) (message envelope.Envelope, isBounce bool, _ error) {
	if received.From != "" || len(received.Recipients) != 1 || header.From == "" || header.From.Local() != dsn.SenderLocalPart {
		return message, false, nil
	}
	report, err := dsn.Parse(received.Data)
	report.Recipients = slices.DeleteFunc(report.Recipients, func(recipient dsn.Recipient) bool {
		return recipient.Address.Domain() != header.From.Domain() || recipient.Action != dsn.Failed && recipient.Action != dsn.Delayed
	})
	if err != nil || report.MessageID == "" || len(report.Recipients) == 0 {
		return message, false, nil //nolint:nilerr // It is other mail.
	}
	report.Recipients = report.Recipients[:min(len(report.Recipients), maxBounceRecipients)]
	recipient := received.Recipients[0]
	if recipient.Local() == address.UpdateLocalPart && database != nil {
		err = database.ViewLocal(ctx, func(reader store.Reader) error {
			owner, err := queue.FindUpdateOwner(reader, report.MessageID)
			if owner.Address != "" {
				recipient, report.MessageID = owner.Address, owner.Reference
			}
			return err
		})
	}
	return envelope.Envelope{
		Recipients:       []address.Address{recipient},
		Data:             dsn.Format(report, recipient, time.Now()),
		SourceDomain:     header.From.Domain(),
		DeduplicationKey: header.ComputeDeduplicationKey(),
	}, true, err
}

func newRefusal(code int, prefix string, cause error) *envelope.Result {
	return new(envelope.NewResult(code, dsn.SanitizeText(prefix+cause.Error())))
}
