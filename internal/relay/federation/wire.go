package federation

import (
	"errors"
	"fmt"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// The native protocol with marks; see the package comment.
const (
	streamVersion = 4
	// maxBatchBytes limits a request, apart from the data of a large message.
	maxBatchBytes = 4 << 20
	// maxWholeMessages bounds the signatures that one request makes and checks.
	maxWholeMessages = 256
	// maxReasonBytes keeps the largest response under peer.MaxResponseBytes.
	maxReasonBytes = 200

	flagSliced, flagForwarded = 1, 2
	// A forward that was signed anew has the flag of the cause; see withholdConfirmation.
	flagSignatureInvalid, flagKeyUnavailable = 4, 8
)

// streamHeader starts a request.
type streamHeader struct {
	// domain is that of all recipients.
	domain             string
	stream             queue.Stream
	hasBacklog, isPing bool
	// senderEpoch and knownEpoch are as in queue.Batch.
	senderEpoch, knownEpoch api.Epoch
	// previous is the mark that the batch follows, and epoch that of its last message.
	previous             queue.Ticket
	epoch, settleVersion uint64
	messageCount         int
}

func (h streamHeader) encode(sizeHint int) *store.Encoder {
	return store.NewEncoder(streamVersion).MoveTo(peer.TakeBuffer(sizeHint + len(h.domain) + 64)).PutString(h.domain).PutUint(uint64(h.stream)).
		PutBool(h.hasBacklog).PutBool(h.isPing).PutUint(uint64(h.senderEpoch)).PutUint(uint64(h.knownEpoch)).
		PutUint(h.previous.Epoch).PutUint(h.previous.Sequence).PutUint(h.epoch).PutUint(h.settleVersion).PutUint(uint64(h.messageCount))
}

// encodeStreamMessage appends all of a message but its data, whose length and bytes must
// follow. from is empty in a slice from the sender's own update address.
func encodeStreamMessage(fields *store.Encoder, sequenceStep, flags uint64, from address.Address, deduplicationKey []byte, count int, packed []byte) {
	fields.PutUint(sequenceStep).PutUint(flags).PutString(from.String()).PutBytes(deduplicationKey).PutUint(uint64(count)).PutBytes(packed)
}

// streamBatch is a decoded request. Its messages have From, Recipients, DeliveryIDs, Data and, for
// slices, KeyPackets, IsForwarded and DeduplicationKey.
type streamBatch struct {
	streamHeader
	messages  []envelope.Envelope
	sequences []uint64
	flags     []uint64
}

func (b *streamBatch) getMark() queue.Ticket {
	return queue.Ticket{Epoch: b.epoch, Sequence: b.sequences[len(b.sequences)-1]}
}

// decodeStreamBatch returns slices of body, and allocates nothing per recipient. It does
// not validate addresses: a malformed recipient matches no account, and the caller checks From.
func decodeStreamBatch(body []byte) (*streamBatch, error) {
	fields := store.NewDecoder(body, streamVersion)
	b := &streamBatch{streamHeader: streamHeader{
		fields.ReadString(), queue.Stream(min(fields.ReadUint(), uint64(queue.StreamCount))), fields.ReadBool(), fields.ReadBool(),
		api.Epoch(fields.ReadUint()), api.Epoch(fields.ReadUint()),
		queue.Ticket{Epoch: fields.ReadUint(), Sequence: fields.ReadUint()}, fields.ReadUint(), fields.ReadUint(), fields.ReadCount(),
	}}
	if b.messageCount > queue.MaxBatchRecipients || len(b.domain) > address.MaxLength || b.stream == queue.StreamCount {
		return nil, fmt.Errorf("batch has more than %d messages, a domain that is too long, or an unknown stream", queue.MaxBatchRecipients)
	}
	b.messages, b.sequences, b.flags = make([]envelope.Envelope, b.messageCount), make([]uint64, b.messageCount), make([]uint64, b.messageCount)
	type packedRecipients struct {
		isSliced bool
		count    int
		packed   []byte
	}
	lists := make([]packedRecipients, b.messageCount)
	var sequence uint64
	var recipientCount, wholeCount int
	for index := range b.messages {
		step, flags := fields.ReadUint(), fields.ReadUint()
		b.messages[index] = envelope.Envelope{
			IsForwarded: flags&flagForwarded != 0, From: address.Address(fields.ReadString()), DeduplicationKey: fields.ReadSharedBytes(),
		}
		lists[index] = packedRecipients{flags&flagSliced != 0, fields.ReadCount(), fields.ReadSharedBytes()}
		b.messages[index].Data, b.sequences[index], b.flags[index] = fields.ReadSharedBytes(), sequence+step, flags
		if flags&flagSliced == 0 {
			wholeCount++
		}
		if recipientCount += lists[index].count; b.sequences[index] <= sequence || lists[index].count == 0 {
			return nil, fmt.Errorf("message %d of the batch is truncated, out of order or has no recipients", index)
		} else if recipientCount > queue.MaxBatchRecipients || wholeCount > maxWholeMessages {
			return nil, fmt.Errorf("batch has more than %d recipients or %d whole messages", queue.MaxBatchRecipients, maxWholeMessages)
		}
		sequence += step
	}
	if err := fields.Finish(); err != nil {
		return nil, fmt.Errorf("malformed batch: %w", err)
	}
	const typicalLocalBytes = 16
	var text strings.Builder
	text.Grow(recipientCount * (typicalLocalBytes + len(b.domain)))
	recipients, ids, keyPackets := make([]address.Address, recipientCount), make([]api.DeliveryID, recipientCount), make([][]byte, recipientCount)
	for index, list := range lists {
		message, packed := &b.messages[index], list.packed
		if message.Recipients, recipients = recipients[:list.count:list.count], recipients[list.count:]; list.isSliced {
			message.KeyPackets, keyPackets = keyPackets[:list.count:list.count], keyPackets[list.count:]
		}
		for position := range list.count {
			recipient, isValid := queue.CutRecipient(&packed, list.isSliced)
			if list.isSliced {
				message.KeyPackets[position] = recipient.KeyPacket
			}
			if ids[position] = recipient.ID; !recipient.ID.IsZero() {
				message.DeliveryIDs = ids[:list.count:list.count]
			}
			if !isValid || len(recipient.Local) > address.MaxLength || position == list.count-1 && len(packed) > 0 {
				return nil, fmt.Errorf("message %d of the batch has malformed recipients", index)
			}
			start := text.Len()
			text.Write(recipient.Local)
			text.WriteByte('@')
			text.WriteString(b.domain)
			message.Recipients[position] = address.Address(text.String()[start:])
		}
		ids = ids[list.count:]
	}
	return b, nil
}

// encodeReply returns the body of a response.
func encodeReply(reply queue.Reply, knownEpoch api.Epoch) []byte {
	fields := store.NewEncoder(streamVersion).PutUint(reply.Mark.Epoch).PutUint(reply.Mark.Sequence).PutUint(reply.SettleVersion)
	return putExceptions(putLineage(putPosition(fields, reply.Position), reply.Lineage, knownEpoch), reply.Exceptions).Bytes()
}

func decodeReply(body []byte, knownEpoch api.Epoch) (reply queue.Reply, err error) {
	fields := store.NewDecoder(body, streamVersion)
	reply = queue.Reply{
		HasMark: true, Mark: queue.Ticket{Epoch: fields.ReadUint(), Sequence: fields.ReadUint()}, SettleVersion: fields.ReadUint(),
		Position: readPosition(fields), Lineage: readLineage(fields), Epoch: knownEpoch,
	}
	if reply.Lineage != nil {
		reply.Epoch = reply.Lineage.GetEpoch()
	}
	if reply.Exceptions, err = readExceptions(fields); err != nil {
		return queue.Reply{}, fmt.Errorf("malformed response: %w", err)
	}
	return reply, nil
}

// putExceptions writes a reason only where it differs from the previous one.
func putExceptions(fields *store.Encoder, exceptions []queue.Exception) *store.Encoder {
	fields.PutUint(uint64(len(exceptions)))
	var previous queue.Exception
	for _, exception := range exceptions {
		fields.PutUint(exception.Sequence - previous.Sequence).PutUint(uint64(exception.Index)).PutUint(uint64(exception.Count))
		if result := exception.Result; result == previous.Result {
			fields.PutUint(0)
		} else {
			fields.PutUint(uint64(result.Code)).PutString(result.Reason[:min(len(result.Reason), maxReasonBytes)])
		}
		previous = exception
	}
	return fields
}

// readExceptions requires that they end fields.
func readExceptions(fields *store.Decoder) (exceptions []queue.Exception, _ error) {
	var exception queue.Exception
	for range fields.ReadCount() {
		step, index, count, code := fields.ReadUint(), fields.ReadUint(), fields.ReadUint(), fields.ReadUint()
		if max(index, count) > queue.MaxBatchRecipients || code > 599 || len(exceptions) == queue.MaxBatchRecipients {
			return nil, errors.New("too many results or an invalid code")
		}
		if exception.Sequence, exception.Index, exception.Count = exception.Sequence+step, int(index), int(count); code != 0 {
			exception.Result = envelope.NewResult(int(code), dsn.SanitizeText(fields.ReadString()))
		}
		exceptions = append(exceptions, exception)
	}
	return exceptions, fields.Finish()
}

func putPosition(fields *store.Encoder, position api.Position) *store.Encoder {
	return fields.PutUint(uint64(position.Epoch)).PutUint(position.Sequence)
}

func readPosition(fields *store.Decoder) api.Position {
	return api.Position{Epoch: api.Epoch(fields.ReadUint()), Sequence: fields.ReadUint()}
}

// putLineage writes an empty list if the running epoch is knownEpoch.
func putLineage(fields *store.Encoder, lineage api.Lineage, knownEpoch api.Epoch) *store.Encoder {
	if lineage.GetEpoch() == knownEpoch {
		lineage = nil
	}
	fields.PutUint(uint64(len(lineage)))
	for _, end := range lineage {
		putPosition(fields, end)
	}
	return fields
}

// readLineage returns nil for an empty list. It skips the epoch 0, and those past the limit.
func readLineage(fields *store.Decoder) (lineage api.Lineage) {
	for range fields.ReadCount() {
		if end := readPosition(fields); end.Epoch != 0 && len(lineage) < api.MaxLineageLength {
			lineage = append(lineage, end)
		}
	}
	return lineage
}
