package federation

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

const (
	// tableMarks has, by sending domain and stream, the time of the last batch and the reply to it.
	tableMarks  = store.TableFederation + 1
	markVersion = 2

	noticeTimeout        = 15 * time.Second
	maxConcurrentNotices = 32
)

func buildMarkKey(sender string, stream queue.Stream) store.Key {
	return store.NewKey(tableMarks).AppendString(sender).AppendByte(byte(stream))
}

func encodeMark(reply queue.Reply, storedAt time.Time) []byte {
	row := store.NewEncoder(markVersion).PutTime(storedAt).PutUint(reply.Mark.Epoch).PutUint(reply.Mark.Sequence).PutUint(reply.SettleVersion)
	return putExceptions(row, reply.Exceptions).Bytes()
}

// decodeMark returns the reply of a row, and when it was written. Version 1 nests a response
// of version 3, which has two more fields.
func decodeMark(value []byte) (reply queue.Reply, storedAt time.Time, err error) {
	version := store.SelectVersion(value, 1, markVersion)
	row := store.NewDecoder(value, version)
	if storedAt = row.ReadTime(); version == 1 {
		row = store.NewDecoder(row.ReadSharedBytes(), 3)
	}
	if reply.Mark, reply.SettleVersion = (queue.Ticket{Epoch: row.ReadUint(), Sequence: row.ReadUint()}), row.ReadUint(); version == 1 {
		_, _ = row.ReadUint(), row.ReadBool()
	}
	if reply.Exceptions, err = readExceptions(row); err != nil {
		return queue.Reply{}, storedAt, fmt.Errorf("read mark: %w", err)
	}
	return reply, storedAt, nil
}

// loadMark returns the reply to the last batch of a stream, or one with the zero mark.
func loadMark(reader store.Reader, key store.Key) (queue.Reply, error) {
	value, found, err := reader.Get(key)
	if err != nil || !found {
		return queue.Reply{}, err
	}
	reply, _, err := decodeMark(value)
	return reply, err
}

// DeleteChatMarks shows the relay at sender that its chat may be lost, so that its drains forward it again.
func DeleteChatMarks(tx *store.Tx, sender string) (hadMarks bool, _ error) {
	for stream := range queue.StreamCount {
		key := buildMarkKey(sender, stream)
		if _, found, err := tx.Get(key); err != nil {
			return false, err
		} else if found && stream != queue.StreamUpdate {
			tx.Delete(key)
			hadMarks = true
		}
	}
	return hadMarks, nil
}

// NewMigration returns the step to store format 5, which deletes the fingerprints of batches without marks.
func NewMigration() store.Migration {
	table := store.NewKey(store.TableFederation)
	return store.NewRangeDeletion(5, "recent batches", table, table.End())
}

func (r *Receiver) handleStream(ctx context.Context, request peer.Request) ([]byte, error) {
	if request.Length > maxBatchBytes {
		return nil, errMessageTooLarge
	}
	body, err := request.ReadBody()
	if err != nil {
		return nil, errIncomplete
	}
	received, err := decodeStreamBatch(body)
	if err != nil {
		return nil, wrapMalformed(err)
	}
	reply, err := r.receiveBatch(ctx, request.Sender, received)
	// The store may keep the data of a message that becomes a blob of its own.
	if err == nil && !slices.ContainsFunc(received.messages, func(message envelope.Envelope) bool {
		return !message.IsSliced() || len(message.Data) > queue.SmallBytes
	}) {
		peer.ReleaseBuffer(body)
	}
	return reply, err
}

// handleLargeMessage serves a batch of one message whose data follows the batch.
func (r *Receiver) handleLargeMessage(ctx context.Context, request peer.Request) ([]byte, error) {
	const lengthBytes, maxHeadBytes = 4, 128 << 10
	var length uint32
	if err := binary.Read(request.Body, binary.BigEndian, &length); err != nil || length > maxHeadBytes {
		return nil, &requestError{peer.StatusMalformed, fmt.Sprintf("the request does not start with a batch of at most %d bytes", maxHeadBytes)}
	}
	head := make([]byte, length)
	if _, err := io.ReadFull(request.Body, head); err != nil {
		return nil, errIncomplete
	}
	received, err := decodeStreamBatch(head)
	if err != nil {
		return nil, wrapMalformed(err)
	} else if len(received.messages) != 1 || received.messages[0].IsSliced() {
		return nil, &requestError{peer.StatusMalformed, "a large request must have one whole message"}
	} else if received.domain != r.options.Domain {
		return nil, r.newForeignDomainError()
	}
	message, err := r.readMessage(ctx, nil, request.Body, int64(request.Length-lengthBytes-len(head)))
	if err != nil {
		return nil, err
	}
	defer r.options.Store.DiscardBody(ctx, message.Body)
	received.messages[0].Data, received.messages[0].Body = message.Data, message.Body
	return r.receiveBatch(ctx, request.Sender, received)
}

// receiveBatch returns the encoded reply to a batch, a probe or a ping.
func (r *Receiver) receiveBatch(ctx context.Context, sender string, received *streamBatch) (_ []byte, err error) {
	if received.domain != r.options.Domain {
		return nil, r.newForeignDomainError()
	}
	if r.options.NoteRequest != nil {
		r.options.NoteRequest(sender, received.senderEpoch)
	}
	var reply queue.Reply
	serve := func() (err error) {
		reply, err = r.applyBatch(ctx, sender, received)
		return err
	}
	switch {
	case len(received.messages) == 0 && received.isPing:
		reply.Mark = received.previous
	case received.stream == queue.StreamUpdate:
		err = r.fences.runInOrder(ctx, sender, received, serve)
	default:
		err = serve()
	}
	if err != nil {
		return nil, err
	}
	reply.Lineage = r.options.Store.GetLineage()
	return encodeReply(reply, received.knownEpoch), nil
}

// applyBatch commits the mail, the exceptions and the sender's mark in one transaction.
// A probe, or a batch that does not follow the stored mark, changes nothing and gets the stored reply.
func (r *Receiver) applyBatch(ctx context.Context, sender string, received *streamBatch) (reply queue.Reply, err error) {
	key := buildMarkKey(sender, received.stream)
	if len(received.messages) == 0 {
		// The mark of a replaced leader would look like a loss, so this is no local view.
		err = r.options.Store.View(ctx, func(reader store.Reader) (err error) {
			reply, err = loadMark(reader, key)
			return err
		})
		return reply, err
	}
	class := envelope.Chat
	if received.stream == queue.StreamUpdate {
		class = envelope.Update
	}
	refusals, isStored := r.checkMessages(ctx, sender, class, received.messages), false
	err = r.commitMail(ctx, class, received.hasBacklog, func(tx *store.Tx) (err error) {
		if reply, err = loadMark(tx, key); err != nil || reply.Mark != received.previous {
			return err
		}
		reply, isStored = queue.Reply{Mark: received.getMark(), SettleVersion: received.settleVersion}, true
		reply.Exceptions, err = r.deliverMessages(tx, received, refusals)
		tx.Set(key, encodeMark(reply, r.options.Clock.Now()))
		return err
	})
	// A repeat gets no position: damage may have removed mail since, and left its mark.
	if isStored {
		reply.Position = r.options.Store.GetPosition()
	}
	return reply, err
}

// deliverMessages delivers each message that has no refusals.
func (r *Receiver) deliverMessages(tx *store.Tx, received *streamBatch, refusals [][]envelope.Result) (exceptions []queue.Exception, err error) {
	accepted := received.messages
	if slices.ContainsFunc(refusals, func(refusal []envelope.Result) bool { return refusal != nil }) {
		accepted = nil
		for index, refusal := range refusals {
			if refusal == nil {
				accepted = append(accepted, received.messages[index])
			}
		}
	}
	delivered, err := r.options.Mailboxes.DeliverBatch(tx, accepted)
	if err != nil {
		return nil, err
	}
	for index, results := range refusals {
		if results == nil {
			results, delivered = delivered[0], delivered[1:]
		}
		exceptions = queue.AppendExceptions(exceptions, received.sequences[index], withholdConfirmation(results, received.flags[index]))
	}
	return exceptions, nil
}

// RunNotices asks the relays that have sent mail recently to read their marks, since this relay may
// have been down or restored. They also do so unasked, every few minutes. It returns nil when ctx ends.
func (r *Receiver) RunNotices(ctx context.Context, peers peer.Caller) error {
	var senders []string
	table := store.NewKey(tableMarks)
	err := r.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		return reader.Scan(table, table.End(), func(key, value []byte) (bool, error) {
			_, storedAt, err := decodeMark(value)
			if r.options.Clock.Now().Sub(storedAt) < timing.QueueLifetime {
				senders = append(senders, store.NewKeyDecoder(key).ReadString())
			}
			return true, err
		})
	})
	if err != nil && ctx.Err() == nil {
		r.options.Logger.Warn("cannot list the relays that have marks", "error", err)
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentNotices)
	for _, sender := range slices.Compact(senders) {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
			defer cancel()
			_, _ = peers.Call(ctx, sender, peer.KindNotice, nil) // After a failure, the sender's next probe tells it.
			return nil
		})
	}
	_ = group.Wait()
	<-ctx.Done()
	return nil
}

// NewNoticeHandler returns the handler of peer.KindNotice for a relay's queue.
func NewNoticeHandler(outgoing *queue.Queue) peer.Handler {
	return func(_ context.Context, request peer.Request) peer.Response {
		outgoing.NoteContact(request.Sender)
		return peer.Response{Status: peer.StatusOK}
	}
}
