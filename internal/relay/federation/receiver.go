package federation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/ratelimit"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxOperatorRequests bounds the requests that one registered domain has in progress.
	// Small ones need no reservation.
	maxOperatorRequests = 256
	// maxBacklogCommits bounds the full update batches that are ahead of chat in
	// the store. The others wait in arrival order.
	maxBacklogCommits = 2
	// batchLookupTimeout is how long the DKIM keys of a batch can hold up its stream. A
	// message whose key comes later is deferred, and finds it cached.
	batchLookupTimeout = 2 * time.Second
	// textLocalError is wire format. It is the only text of peer.StatusUnavailable that shows a relay which does not work.
	textLocalError = "local error, try again later"
)

// Mailboxes stores received mail.
type Mailboxes interface {
	intake.Mailboxes
	// DeliverBatch is Deliver for each of messages, which it stores together.
	DeliverBatch(tx *store.Tx, messages []envelope.Envelope) ([][]envelope.Result, error)
}

// ReceiverOptions are the dependencies and settings of a Receiver. Those from Memory on
// are optional.
type ReceiverOptions struct {
	Domain          string
	Store           *store.Store
	Mailboxes       Mailboxes
	Logger          *slog.Logger
	LookupTXT       mailauth.LookupTXT
	MaxMessageBytes int64
	// FindDeliveries answers queries from one linearizable view of the mailboxes.
	FindDeliveries func(context.Context, []api.DeliveryQuery) ([][]api.DeliveryAnswer, error)
	// Bounces takes the notifications for senders on /mxdeliv.
	Bounces intake.Queue
	// Slots is that of the queue.
	Slots  *queue.Slots
	Memory *budget.Budget
	// Clock is the relay's expiry clock.
	Clock *clock.Clock
	// NoteRequest is queue.Queue.NoteRequest.
	NoteRequest func(domain string, epoch api.Epoch)
	// IsBlocked reports whether the operator refuses the mail of a domain.
	IsBlocked func(domain string) bool
	// WaitForRoom is mailbox.Service.WaitForJournalRoom.
	WaitForRoom func(context.Context)
}

// Receiver accepts mail on the HTTPS port. It replies only once the mail is durable.
type Receiver struct {
	options        ReceiverOptions
	backlogCommits *semaphore.Weighted
	queryRate      *ratelimit.Limiter[string]
	fences         fences

	mutex         sync.Mutex
	requestCounts map[string]int
}

// NewReceiver returns a Receiver; see Register, ServeMXDeliv and RunNotices.
func NewReceiver(options ReceiverOptions) *Receiver {
	options.Clock = cmp.Or(options.Clock, clock.System())
	if options.IsBlocked == nil {
		options.IsBlocked = func(string) bool { return false }
	}
	return &Receiver{
		options: options, backlogCommits: semaphore.NewWeighted(maxBacklogCommits),
		queryRate:     ratelimit.New[string](options.Clock, queryBurst, queryPeriod),
		requestCounts: map[string]int{},
	}
}

// Register passes the handler of each kind of request to handle.
func (r *Receiver) Register(handle func(peer.Kind, peer.Handler)) {
	for kind, serve := range map[peer.Kind]func(context.Context, peer.Request) ([]byte, error){
		peer.KindStream:       r.handleStream,
		peer.KindLargeMessage: r.handleLargeMessage,
		peer.KindQuery:        r.handleQuery,
	} {
		handle(kind, func(ctx context.Context, request peer.Request) peer.Response {
			body, err := r.admitRequest(ctx, request, kind == peer.KindLargeMessage || request.Length > maxBatchBytes, serve)
			if err != nil {
				refusal := r.classifyError(ctx, err)
				return peer.Response{Status: refusal.status, Body: []byte(refusal.text)}
			}
			return peer.Response{Status: peer.StatusOK, Body: body}
		})
	}
}

// requestError is a refusal of a whole request.
type requestError struct {
	status peer.Status
	text   string
}

func (e *requestError) Error() string { return e.text }

var (
	errIncomplete      = &requestError{peer.StatusUnavailable, "request body is incomplete"}
	errMessageTooLarge = &requestError{peer.StatusTooLarge, "552 " + reasonTooLarge}
)

func wrapMalformed(err error) error {
	if err == nil {
		return nil
	}
	return &requestError{peer.StatusMalformed, err.Error()}
}

func (r *Receiver) newForeignDomainError() error {
	return &requestError{peer.StatusUnsupported, "this relay accepts mail only for " + r.options.Domain}
}

// classifyError logs the cause of an internal error, which the peer is not told.
func (r *Receiver) classifyError(ctx context.Context, err error) *requestError {
	if refusal, isRefusal := errors.AsType[*requestError](err); isRefusal {
		return refusal
	} else if errors.Is(err, budget.ErrBusy) || errors.Is(err, queue.ErrLimited) {
		return &requestError{peer.StatusUnavailable, budget.ErrBusy.Error()}
	}
	if ctx.Err() == nil && !errors.Is(err, store.ErrClosed) {
		r.options.Logger.Error("delivery request failed", "error", err)
	}
	return &requestError{peer.StatusUnavailable, textLocalError}
}

// admitRequest charges the sender's operator. It waits for memory before the body is read,
// so that TCP slows the sender.
func (r *Receiver) admitRequest(ctx context.Context, request peer.Request, isStreamed bool, serve func(context.Context, peer.Request) ([]byte, error)) ([]byte, error) {
	operator := address.GetRegisteredDomain(request.Sender)
	defer r.addRequestCount(operator, -1)
	if r.addRequestCount(operator, 1) > maxOperatorRequests {
		return nil, &requestError{peer.StatusUnavailable, fmt.Sprintf("more than %d concurrent requests", maxOperatorRequests)}
	} else if int64(request.Length) > r.options.MaxMessageBytes+maxBatchBytes {
		return nil, errMessageTooLarge
	}
	if request.Length > peer.MaxSmallBytes {
		owner, amount := budget.IdentifyPeer(operator), 2*int64(request.Length) // The body, and what is decoded from it.
		if isStreamed {
			owner, amount = owner.ForTransfer(), intake.ReadMemoryBytes
		}
		memory, err := r.options.Memory.Reserve(ctx, owner, amount)
		if err != nil {
			return nil, err
		}
		defer memory.Release()
		request.Body = memory.Reader(request.Body, request.Interrupt)
	}
	return serve(store.WithOwner(ctx, store.Owner("peer:"+operator)), request)
}

func (r *Receiver) addRequestCount(operator string, delta int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := r.requestCounts[operator] + delta
	if r.requestCounts[operator] = count; count == 0 {
		delete(r.requestCounts, operator)
	}
	return count
}

// readMessage reads a message of size bytes, which begins with start and continues in
// source. The caller discards its Body.
func (r *Receiver) readMessage(ctx context.Context, start []byte, source io.Reader, size int64) (envelope.Envelope, error) {
	if size > r.options.MaxMessageBytes {
		return envelope.Envelope{}, errMessageTooLarge
	}
	return intake.ReadMessage(ctx, r.options.Store, &exactReader{io.MultiReader(bytes.NewReader(start), source), size})
}

// exactReader returns errIncomplete unless its source has the remaining bytes.
type exactReader struct {
	source    io.Reader
	remaining int64
}

func (r *exactReader) Read(buffer []byte) (int, error) {
	if r.remaining == 0 {
		return 0, io.EOF
	}
	count, err := r.source.Read(buffer[:min(int64(len(buffer)), r.remaining)])
	if r.remaining -= int64(count); err != nil && r.remaining > 0 {
		return count, errIncomplete
	}
	return count, nil
}

// commitMail runs function. Chat goes first, and updates wait to share an fsync unless
// their sender has more.
func (r *Receiver) commitMail(ctx context.Context, class envelope.Class, hasBacklog bool, function func(*store.Tx) error) (err error) {
	switch {
	case class == envelope.Chat:
		err = r.options.Store.UpdateUrgently(ctx, function)
	case !hasBacklog:
		err = r.options.Store.UpdateWithin(ctx, r.options.Slots.ReserveCommitDelay(), function)
	default:
		if r.options.WaitForRoom != nil {
			r.options.WaitForRoom(ctx)
		}
		if err = r.backlogCommits.Acquire(ctx, 1); err == nil {
			defer r.backlogCommits.Release(1)
			err = r.options.Store.Update(ctx, function)
		}
	}
	if err == nil {
		crashpoint.Reach("relay.inbound.after-commit")
	}
	return err
}

// checkMessages completes the envelopes. It returns results for those that it
// refuses, and nil for the others.
func (r *Receiver) checkMessages(ctx context.Context, sender string, class envelope.Class, messages []envelope.Envelope) [][]envelope.Result {
	deadline, updateSender, isBlocked := time.Now().Add(batchLookupTimeout), address.UpdateSender(sender), r.options.IsBlocked(sender)
	results := make([][]envelope.Result, len(messages))
	for index := range messages {
		var refusal *envelope.Result
		if message := &messages[index]; isBlocked {
			refusal = intake.NewBlockedResult()
		} else if !message.IsSliced() {
			refusal = r.checkWholeMessage(ctx, deadline, message)
			message.IsFromThirdParty = message.SourceDomain != sender
		} else if err := checkSlices(message, updateSender, class); err != nil {
			refusal = new(envelope.NewResult(554, "5.6.0 "+err.Error()))
		}
		if refusal != nil {
			results[index] = repeatResult(len(messages[index].Recipients), refusal.Code, refusal.Reason)
		}
	}
	return results
}

// checkWholeMessage completes message unless it returns a refusal. Its key lookups end at deadline.
func (r *Receiver) checkWholeMessage(ctx context.Context, deadline time.Time, message *envelope.Envelope) *envelope.Result {
	if message.GetSize() > r.options.MaxMessageBytes {
		return new(envelope.NewResult(552, reasonTooLarge))
	}
	from, err := address.Parse(message.From.String())
	if err != nil && message.From != "" {
		return new(envelope.NewResult(501, "5.1.7 malformed sender"))
	}
	message.From = from
	checked, refusal := intake.CheckInboundBody(ctx, r.options.Store, *message, func(ctx context.Context, name string) ([]string, error) {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		return r.options.LookupTXT(ctx, name)
	})
	if refusal == nil && checked.HasSource(r.options.IsBlocked) {
		refusal = intake.NewBlockedResult()
	} else if refusal == nil {
		*message = checked
	}
	return refusal
}

// checkSlices requires that the packets can only form encrypted messages. The
// origin that a forwarded update names is not verified: the update proves itself
// to its recipient, and the quota is charged to the relay of updateSender.
func checkSlices(message *envelope.Envelope, updateSender address.Address, class envelope.Class) error {
	if message.From = cmp.Or(message.From, updateSender); message.From != updateSender {
		from, err := address.Parse(message.From.String())
		if err != nil || from != message.From || from.Local() != address.UpdateLocalPart || !message.IsForwarded {
			return errors.New("an update must be from the sending relay's update address, or be forwarded")
		}
	}
	if class != envelope.Update {
		return errors.New("a chat batch cannot hold slices")
	}
	version := 2
	if keyupdate.CheckPayload(message.Data, version) != nil {
		version = 1
		if err := keyupdate.CheckPayload(message.Data, version); err != nil {
			return err
		}
	}
	for _, keyPacket := range message.KeyPackets {
		if err := keyupdate.CheckKeyPacket(keyPacket, version); err != nil {
			return err
		}
	}
	message.Class, message.SourceDomain = envelope.Update, updateSender.Domain()
	return nil
}
