package queue

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// Stream is a kind of mail that is sent in order, one batch at a time, and delays
// no other kind. Its values are stored on disk, and are wire format.
type Stream byte

// The streams to each destination.
const (
	// StreamChat has chat of up to SmallBytes.
	StreamChat Stream = iota
	// StreamUpdate has updates of up to MediumBytes.
	StreamUpdate
	// StreamMedium has the other messages of up to MediumBytes.
	StreamMedium
	// StreamLarge has the rest, with one message in each batch.
	StreamLarge
	StreamCount
)

// The sizes that separate the streams.
const (
	SmallBytes  = 48 << 10
	MediumBytes = 1 << 20
)

// Limits of a Batch. Its first message may exceed MaxBatchBytes.
const (
	// MaxMessageRecipients is the limit per transaction of stock relays.
	MaxMessageRecipients = 1000
	MaxBatchRecipients   = 8192
	MaxBatchBytes        = 2 << 20
)

// The reasons of deferrals that no destination has answered.
const (
	ReasonDamaged    = "4.3.0 the message is damaged on the sending relay"
	ReasonLeaseEnded = "4.4.7 the lease ended before the message was sent"
	ReasonNotTried   = "4.4.2 a request failed before this recipient"
)

// NewDamageResult returns the result for a message whose body has failed with err. It waits only
// while a repair is possible. A refusal frees its quota, and makes its sender use their own copy.
func NewDamageResult(err error) envelope.Result {
	if errors.Is(err, store.ErrBlobLost) {
		return envelope.NewResult(554, "5.3.0 the message is damaged beyond repair on the sending relay")
	}
	return envelope.NewResult(451, ReasonDamaged)
}

// streamLimits has the limits of each Stream.
var streamLimits = [StreamCount]struct {
	// batchMessages keeps batches of whole messages short, since each costs a signature.
	batchMessages, batchBytes int
	// windowBytes bounds the log in memory, and ownerBytes what one owner has queued.
	windowBytes, ownerBytes int64
}{
	StreamChat:   {64, 256 << 10, 16 << 20, 64 << 20},
	StreamUpdate: {MaxBatchRecipients, MaxBatchBytes, 256 << 20, 64 << 20},
	StreamMedium: {16, MaxBatchBytes, 4 << 20, 128 << 20},
	StreamLarge:  {1, 0, 4 << 20, 256 << 20},
}

func selectStream(class envelope.Class, size int64) Stream {
	switch {
	case size > MediumBytes:
		return StreamLarge
	case class == envelope.Update:
		return StreamUpdate
	case size > SmallBytes:
		return StreamMedium
	}
	return StreamChat
}

// Content is what a queued message has for all its destinations. It is immutable.
type Content struct {
	// Envelope has no Recipients, DeliveryIDs or KeyPackets. Only in StreamLarge is its Data nil.
	// Its Body, if any, stays valid during Transport.Deliver.
	Envelope envelope.Envelope
	Ticket   Ticket
	// FirstTicket is the one that Append returned, which retries keep. Messages with
	// the same one have the same data.
	FirstTicket Ticket
	// Date is the wall time at which the message was first queued.
	Date     time.Time
	IsSliced bool
	// SendsWhole is set if the destination has answered with envelope.CodeSendWhole.
	SendsWhole bool
}

// Message is a queued message with some of its recipients in one domain.
type Message struct {
	*Content
	RecipientCount int
	// PackedRecipients has each local part and, if IsSliced, its key packet. Both have their
	// length in front, as an unsigned varint. A zero byte and a delivery ID may precede a local part.
	PackedRecipients []byte
}

// Batch is the next messages of one stream. An empty one checks that the destination
// answers, and reads its mark.
type Batch struct {
	Domain   string
	Stream   Stream
	Messages []Message
	// Previous is the mark that the destination must have to accept the batch.
	Previous Ticket
	// SettleVersion is stored with the mark, and returned in Reply.
	SettleVersion uint64
	// HasBacklog is true if a full batch is waiting behind this one.
	HasBacklog bool
	// IsKnownDomain makes a missing domain a failure instead of a refusal.
	IsKnownDomain bool
	// IsPing marks an empty batch whose reply may repeat Previous instead of the stored mark.
	IsPing bool
	// KnownEpoch is the running epoch of the destination's lineage that the queue has, or 0.
	KnownEpoch api.Epoch
	// SenderEpoch is the running epoch of this relay.
	SenderEpoch api.Epoch
	// Memory, unless nil, is the reservation under which the batch is written.
	Memory *budget.Reservation
}

// Exception is a result other than Delivered, for Count recipients of the message
// whose ticket has Sequence, from the one at Index on.
type Exception struct {
	Sequence     uint64
	Index, Count int
	Result       envelope.Result
}

// AppendExceptions adds to exceptions the results of one message that are not Delivered.
func AppendExceptions(exceptions []Exception, sequence uint64, results []envelope.Result) []Exception {
	for index, result := range results {
		switch {
		case result.Status == envelope.Delivered:
		case index > 0 && result == results[index-1]:
			exceptions[len(exceptions)-1].Count++
		default:
			exceptions = append(exceptions, Exception{sequence, index, 1, result})
		}
	}
	return exceptions
}

// Reply is the answer to a Batch.
type Reply struct {
	// Exceptions are in the order of the messages. With HasMark, they are those of
	// the batch that set the mark.
	Exceptions []Exception
	// MessageCount is the number of messages, from the first on, that were sent. Without
	// HasMark, each of them has a result.
	MessageCount int
	// IsUnknownDomain says that the domain does not exist, or accepts no mail.
	IsUnknownDomain bool
	// IsForeign says that a mail server other than a Vostok relay has answered.
	IsForeign bool

	// HasMark is true if the destination keeps marks. Mark is then the last ticket
	// that it has, and SettleVersion that of the batch with that ticket.
	HasMark       bool
	Mark          Ticket
	SettleVersion uint64
	// Epoch is the destination's running epoch. Lineage is set if that differs from Batch.KnownEpoch.
	Epoch   api.Epoch
	Lineage api.Lineage
	// Position is set if this request has stored the batch. A store that has it has the batch.
	Position api.Position
}

// ErrDestinationBusy is wrapped by the error for a batch that a working relay has declined for now, in an
// authenticated reply. It is no outage.
var ErrDestinationBusy = errors.New("the destination is busy")

// Transport carries messages to other relays.
type Transport interface {
	// Deliver sends batch. An error means that the destination as a whole is failing;
	// the MessageCount and the Exceptions of the reply still apply. Without an error,
	// a reply to messages has a positive MessageCount. Deliver must return
	// soon after ctx ends.
	Deliver(ctx context.Context, batch Batch) (Reply, error)
}
