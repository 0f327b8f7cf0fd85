package federation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxJoinedSlices bounds the key packets in a message to a stock relay.
	maxJoinedSlices = 200
	// maxUnmarkedDuration ends a batch to a relay without marks, so that its results are
	// recorded, and a crash repeats little.
	maxUnmarkedDuration = 2 * time.Second

	reasonTooLarge = "5.3.4 message exceeds the size limit"
)

// outgoing is a batch that is being sent.
type outgoing struct {
	queue.Batch
	// body reads the data of the only message, if that is not in memory.
	body *bodyReader
	// results has, without marks, those of the messages that have been sent.
	results [][]envelope.Result
	// isForeign is as in queue.Reply.
	isForeign bool
	// lineage is that of a Vostok relay without a link, or nil.
	lineage api.Lineage
}

// bodyReader keeps its first error, which the protocols would report as their own.
type bodyReader struct {
	source *io.SectionReader
	err    error
}

func (r *bodyReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.source.ReadAt(buffer, offset)
	if r.err == nil && count < len(buffer) && offset+int64(count) < r.source.Size() {
		r.err = err
	}
	return count, err
}

// sendInParts passes message to send with up to partSize recipients at a time. After an
// error it returns no results if there are none, and otherwise defers those who have none.
func sendInParts(message envelope.Envelope, partSize int, send func(envelope.Envelope) ([]envelope.Result, error)) (results []envelope.Result, err error) {
	for len(results) < len(message.Recipients) && err == nil {
		var partResults []envelope.Result
		partResults, err = send(selectRange(message, len(results), min(len(results)+partSize, len(message.Recipients))))
		results = append(results, partResults...)
	}
	if len(results) == 0 {
		return nil, err
	}
	return append(results, repeatResult(len(message.Recipients)-len(results), 451, queue.ReasonNotTried)...), err
}

// selectRange returns message for the recipients from index start to before end.
func selectRange(message envelope.Envelope, start, end int) envelope.Envelope {
	if message.Recipients = message.Recipients[start:end]; message.IsSliced() {
		message.KeyPackets = message.KeyPackets[start:end]
	}
	if message.DeliveryIDs != nil {
		message.DeliveryIDs = message.DeliveryIDs[start:end]
	}
	return message
}

// signedMessage is an RFC 5322 message, in two parts.
type signedMessage struct {
	from       address.Address
	recipients []address.Address
	// deliveryIDs is as in envelope.Envelope.
	deliveryIDs []api.DeliveryID
	// isJoined is true for an update with the key packets of several recipients.
	isJoined bool
	// signature has the whole header if that was replaced.
	signature string
	// data is the rest, unless it is in body.
	data []byte
	body *io.SectionReader
	// renewalFlags is the argument of withholdConfirmation.
	renewalFlags uint64
}

func (m signedMessage) getSize() int64 {
	if m.body != nil {
		return int64(len(m.signature)) + m.body.Size()
	}
	return int64(len(m.signature) + len(m.data))
}

func (m signedMessage) open() io.Reader {
	if m.body != nil {
		return io.MultiReader(strings.NewReader(m.signature), io.NewSectionReader(m.body, 0, m.body.Size()))
	}
	return io.MultiReader(strings.NewReader(m.signature), bytes.NewReader(m.data))
}

// messageBuilder turns queued messages into signed RFC 5322 messages.
type messageBuilder struct {
	domain     string
	signer     *mailauth.Signer
	signatures signatureCache
	lookupTXT  mailauth.LookupTXT
	clock      *clock.Clock
}

// buildSignedMessage signs part, which is queued for some of its recipients. A sliced
// update becomes one message with the key packets of all of them, because each message
// costs a signature. A forward from another domain, or an unverified one, gets none; see renewSignature.
func (b *messageBuilder) buildSignedMessage(ctx context.Context, request *outgoing, queued queue.Message, part envelope.Envelope) (signedMessage, error) {
	// Signing fails only for a malformed header. The message then goes unsigned, and the
	// destination refuses it.
	message := signedMessage{from: part.From, recipients: part.Recipients, deliveryIDs: part.DeliveryIDs, isJoined: len(part.KeyPackets) > 1, data: part.Data}
	if part.IsSliced() {
		// A relay can sign only for its own domain, also when it forwards.
		message.from = address.UpdateSender(b.domain)
		message.data = assembleSlices(message.from, queued.Date, part)
		message.signature, _ = b.signer.Sign(message.data)
		return message, nil
	}
	if request.body != nil {
		message.body = io.NewSectionReader(request.body, 0, request.body.source.Size())
	}
	if part.SourceDomain == envelope.UnverifiedSource {
		return message, nil
	}
	var err error
	message.signature, err = b.signatures.getSignature(ctx, queued.FirstTicket, func() (signature string, _ error) {
		if message.body == nil {
			signature, _ = b.signer.Sign(message.data)
			return signature, nil
		}
		if header, err := mailauth.ReadHeader(message.body); err == nil {
			signature, _ = b.signer.SignParsed(header)
		}
		return signature, request.body.err
	})
	return message, err
}

// assembleSlices returns the same bytes for every retry, so that receivers can
// drop it. Sorting the key packets by their ciphertext makes their order
// independent of the addresses.
func assembleSlices(from address.Address, date time.Time, message envelope.Envelope) []byte {
	keyPackets := slices.CompactFunc(slices.SortedFunc(slices.Values(message.KeyPackets), slices.Compare), slices.Equal)
	digest := sha256.Sum256(slices.Concat(append([][]byte{message.Data}, keyPackets...)...))
	return keyupdate.Assemble(from, fmt.Sprintf("%s%x@localhost", queue.FormatPayloadDigest(message.Data), digest[:8]), date, keyPackets, message.Data)
}

// sendSigned passes each message of request to send as one or more signed messages. A user of
// a Vostok relay gets no key packet but their own.
func (b *messageBuilder) sendSigned(ctx context.Context, request *outgoing, isVostok bool, send func(signedMessage) ([]envelope.Result, error)) error {
	connections := make(chan struct{}, maxUpdateConnections)
	return request.sendEach(func(queued queue.Message) ([]envelope.Result, error) {
		sendPart := func(part envelope.Envelope) ([]envelope.Result, error) {
			message, err := b.buildSignedMessage(ctx, request, queued, part)
			if err == nil && !isVostok { // Without a link, the release of a Vostok relay is unknown.
				message, err = b.renewSignature(ctx, queued, message, true)
			}
			if err != nil {
				return nil, err
			}
			results, err := send(message)
			return withholdConfirmation(results, message.renewalFlags), err
		}
		switch message := queued.Unpack(request.Domain); {
		case queued.IsSliced && isVostok:
			results, err := sendSeparateSlices(message, connections, sendPart)
			// A deferral would pass as the destination's answer, so the message is first sent once more. Only a Vostok relay drops the repeats.
			if isVostok && err != nil && results != nil && !b.signatures.getEntry(queued.Ticket).wasInterrupted.Swap(true) {
				results = nil
			}
			return results, err
		case queued.IsSliced:
			return sendInParts(message, maxJoinedSlices, sendPart)
		default:
			return sendInParts(message, queue.MaxMessageRecipients, sendPart)
		}
	})
}

func isDamage(err error) bool {
	return errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrBlobNotFound)
}

// repeatResult returns one result for count recipients.
func repeatResult(count, code int, reason string) []envelope.Result {
	return slices.Repeat([]envelope.Result{envelope.NewResult(code, reason)}, count)
}
