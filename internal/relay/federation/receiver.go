package federation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/intake"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

const (
	// The bodies being handled share one budget per class, and those above
	// maxBatchBytes a third. Small chat, bounded by connections, needs none.
	// /mxdeliv has its own, because anyone can hold it with a slow upload.
	classBudgetBytes = 32 << 20
	smallChatBytes   = peer.MaxSmallBytes
	// A sending operator may have this many requests of one class in progress.
	maxChatRequests   = 16
	maxUpdateRequests = 4 * queue.MaxUpdateBatches
	// maxBacklogCommits bounds the full update batches that are ahead of chat in
	// the store. The others wait in arrival order.
	maxBacklogCommits = 2
)

// ReceiverOptions are the dependencies and settings of a Receiver. All are
// required.
type ReceiverOptions struct {
	Domain          string
	Store           *store.Store
	Mailboxes       queue.Mailboxes
	Logger          *slog.Logger
	LookupTXT       mailauth.LookupTXT
	MaxMessageBytes int64
	// Slots is that of the queue.
	Slots *queue.Slots
}

// Receiver accepts mail on the HTTPS port. It replies only once the mail is durable.
type Receiver struct {
	options        ReceiverOptions
	classBudgets   [envelope.Update + 1]*semaphore.Weighted
	largeBudget    *semaphore.Weighted
	mxdelivBudget  *semaphore.Weighted
	backlogCommits *semaphore.Weighted

	mutex         sync.Mutex
	requestCounts map[senderLane]int
}

type senderLane struct {
	operator string
	class    envelope.Class
}

// NewReceiver returns a Receiver; see Register and ServeMXDeliv.
func NewReceiver(options ReceiverOptions) *Receiver {
	r := &Receiver{
		options:     options,
		largeBudget: semaphore.NewWeighted(largeMessageBudget), backlogCommits: semaphore.NewWeighted(maxBacklogCommits),
		mxdelivBudget: semaphore.NewWeighted(largeMessageBudget), requestCounts: map[senderLane]int{},
	}
	for class := range envelope.Update + 1 {
		r.classBudgets[class] = semaphore.NewWeighted(classBudgetBytes)
	}
	return r
}

// Register passes the handler of each kind of batch to handle.
func (r *Receiver) Register(handle func(peer.Kind, peer.Handler)) {
	for class := range envelope.Update + 1 {
		handle(getKind(class), func(ctx context.Context, request peer.Request) peer.Response {
			body, err := r.handleBatch(ctx, request, class)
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

// classifyError logs the cause of an internal error, which the peer is not told.
func (r *Receiver) classifyError(ctx context.Context, err error) *requestError {
	if refusal, isRefusal := errors.AsType[*requestError](err); isRefusal {
		return refusal
	}
	if ctx.Err() == nil && !errors.Is(err, store.ErrClosed) {
		r.options.Logger.Error("delivery request failed", "error", err)
	}
	return &requestError{peer.StatusUnavailable, "local error, try again later"}
}

func (r *Receiver) handleBatch(ctx context.Context, request peer.Request, class envelope.Class) ([]byte, error) {
	sender := request.Sender
	lane := senderLane{address.GetRegisteredDomain(sender), class}
	defer r.addRequestCount(lane, -1)
	if limit := [...]int{envelope.Chat: maxChatRequests, envelope.Update: maxUpdateRequests}[class]; r.addRequestCount(lane, 1) > limit {
		return nil, &requestError{peer.StatusUnavailable, fmt.Sprintf("more than %d concurrent requests", limit)}
	}
	budget := r.classBudgets[class]
	if request.Length > maxBatchBytes {
		budget = r.largeBudget
	}
	body, release, err := r.readBody(ctx, request, class, budget)
	if err != nil {
		return nil, err
	}
	defer release()
	received, err := decodeBatch(body)
	if err != nil {
		return nil, &requestError{peer.StatusMalformed, err.Error()}
	}
	if received.domain != r.options.Domain {
		return nil, &requestError{peer.StatusUnsupported, "this relay accepts mail only for " + r.options.Domain}
	}
	results := r.checkMessages(ctx, sender, class, received.messages)
	var delay time.Duration
	if class == envelope.Update && received.hasBacklog {
		if err := r.backlogCommits.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer r.backlogCommits.Release(1)
	} else if class == envelope.Update {
		delay = r.options.Slots.ReserveCommitDelay()
	}
	fingerprints := computeFingerprints(received.messages)
	var isLate bool
	storeBatch := func(tx *store.Tx) (err error) {
		isLate, err = r.storeMessages(tx, sender, received, fingerprints, results)
		return err
	}
	if class == envelope.Chat {
		err = r.options.Store.UpdateUrgently(ctx, storeBatch)
	} else {
		err = r.options.Store.UpdateWithin(ctx, delay, storeBatch)
	}
	if err != nil {
		return nil, err
	}
	if isLate {
		return nil, &requestError{peer.StatusUnavailable, "a batch that was read later has overtaken this one"}
	}
	crashpoint.Reach("relay.inbound.after-commit")
	return encodeResults(results), nil
}

func (r *Receiver) addRequestCount(lane senderLane, delta int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := r.requestCounts[lane] + delta
	if r.requestCounts[lane] = count; count == 0 {
		delete(r.requestCounts, lane)
	}
	return count
}

// readBody waits for memory before it reads, so that TCP slows the sender.
func (r *Receiver) readBody(ctx context.Context, request peer.Request, class envelope.Class, budget *semaphore.Weighted) (body []byte, release func(), err error) {
	length := int64(request.Length)
	if length > r.options.MaxMessageBytes+maxBatchBytes {
		return nil, nil, &requestError{peer.StatusTooLarge, "552 " + reasonTooLarge}
	}
	release = func() {}
	if class != envelope.Chat || length > smallChatBytes {
		weight := min(length, largeMessageBudget)
		if err := budget.Acquire(ctx, weight); err != nil {
			return nil, nil, err
		}
		release = func() { budget.Release(weight) }
	}
	if body, err = request.ReadBody(); err != nil {
		release()
		return nil, nil, &requestError{peer.StatusUnavailable, "request body is incomplete"}
	}
	return body, release, nil
}

// checkMessages completes the envelopes. It returns results for those that it
// refuses, and nil for the others.
func (r *Receiver) checkMessages(ctx context.Context, sender string, class envelope.Class, messages []envelope.Envelope) [][]envelope.Result {
	deadline := time.Now().Add(intake.KeyLookupTimeout)
	results := make([][]envelope.Result, len(messages))
	for index, message := range messages {
		var refusal *envelope.Result
		if !message.IsSliced() {
			messages[index], refusal = r.checkWholeMessage(ctx, deadline, message)
		} else if err := checkSlices(&messages[index], sender, class); err != nil {
			refusal = new(envelope.NewResult(554, "5.6.0 "+err.Error()))
		}
		if refusal != nil {
			results[index] = repeatResult(message, refusal.Code, refusal.Reason)
		}
	}
	return results
}

func (r *Receiver) checkWholeMessage(ctx context.Context, deadline time.Time, message envelope.Envelope) (envelope.Envelope, *envelope.Result) {
	if int64(len(message.Data)) > r.options.MaxMessageBytes {
		return message, new(envelope.NewResult(552, reasonTooLarge))
	}
	from, err := address.Parse(message.From.String())
	if err != nil && message.From != "" {
		return message, new(envelope.NewResult(501, "5.1.7 malformed sender"))
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	message.From = from
	return intake.CheckInbound(ctx, message, r.options.LookupTXT)
}

// checkSlices requires that the packets can only form encrypted messages. The
// origin that a forwarded update names is not verified: the update proves itself
// to its recipient, and the quota is charged to sender.
func checkSlices(message *envelope.Envelope, sender string, class envelope.Class) error {
	if message.From != address.UpdateSender(sender) {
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
	message.Class, message.SourceDomain = envelope.Update, sender
	return nil
}

// storeMessages delivers each message whose results are nil, and sets them. It
// delivers nothing if the batch is late.
func (r *Receiver) storeMessages(tx *store.Tx, sender string, received batch, fingerprints []uint64, results [][]envelope.Result) (isLate bool, err error) {
	var recent *recentBatches
	if slices.ContainsFunc(received.messages, envelope.Envelope.IsSliced) {
		if recent, err = loadRecentBatches(tx, sender); err != nil {
			return false, err
		}
		defer recent.save(tx)
		if recent.checkLate(received) {
			return true, nil
		}
		recent.takeEarlierAttempts(fingerprints)
		defer recent.addBatch(received)
	}
	for index, message := range received.messages {
		switch {
		case results[index] != nil:
		case message.IsSliced():
			results[index], err = recent.deliverOnce(tx, r.options.Mailboxes, message, fingerprints[index])
		default: // The mailboxes recognize a whole message.
			results[index], err = r.options.Mailboxes.Deliver(tx, message)
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}
