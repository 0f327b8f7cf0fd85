package mailbox

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/drainorder"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxPackBytes bounds the updates that share a blob, whose space is freed with the
	// last of its slices.
	maxPackBytes = 16 << 10
	// maxSlicesPerRecipient bounds the keys that can share an address in one update.
	maxSlicesPerRecipient = 16
	// hookPrefixBytes is the part of a large message that a ChatHook gets.
	hookPrefixBytes = 16 << 10
)

var storedMessageCount = counter.New("stored_messages", "Messages and slices that were added to a mailbox.")

// Deliver appends message to the mailbox of each recipient, and returns one
// result per recipient, in order. The body is stored once. A full mailbox
// defers. A recipient who is listed twice, or who already got a message with
// the same deduplication key, is reported as Delivered and gets no second copy.
// In a sliced update, that applies to each pair of recipient and key packet.
func (s *Service) Deliver(tx *store.Tx, message envelope.Envelope) ([]envelope.Result, error) {
	results, err := s.DeliverBatch(tx, []envelope.Envelope{message})
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

// DeliverBatch is Deliver for each of messages, in order. All their slices together
// cost one row, and their payloads share blobs. It keeps no reference to messages.
func (s *Service) DeliverBatch(tx *store.Tx, messages []envelope.Envelope) ([][]envelope.Result, error) {
	return s.newDelivery(tx, messages).run()
}

// Append stores a message that owner has uploaded, and returns its UID, or 0 for a
// repeat. message is the result of intake.CheckBody. Unless owner is its author, no
// drain forwards it.
func (s *Service) Append(tx *store.Tx, owner address.Address, message envelope.Envelope) (uid uint32, result envelope.Result, err error) {
	prefix := message.Data
	if message.HasBody() {
		if prefix, err = tx.GetBlobRange(message.Body.ID, 0, min(message.Body.Size, mailauth.MaxHeaderBytes)); err != nil {
			return 0, result, err
		}
	}
	header, headerErr := mailauth.ParseHeader(prefix)
	message.From, message.Recipients, message.Class = owner, []address.Address{owner}, envelope.Chat
	current := s.newDelivery(tx, []envelope.Envelope{message})
	current.isUpload, current.isLocalOnly = true, headerErr != nil || header.From != owner
	results, err := current.run()
	if err != nil {
		return 0, result, err
	}
	return current.entry.UID, results[0][0], nil
}

// delivery is one call of DeliverBatch.
type delivery struct {
	*Service
	tx                    *store.Tx
	messages              []envelope.Envelope
	isUpload, isLocalOnly bool
	// isJournalFull makes slices go to runs at once.
	isJournalFull bool
	hasOverrides  bool
	now           time.Time // on the expiry clock

	// The fields for the current message. entry lacks what differs by recipient.
	index   int
	entry   Message
	record  deliveryRecord
	results []envelope.Result
	// The first skippedCount key packets of the message have skippedBytes.
	skippedCount, skippedBytes int
	// repeats has the earlier indexes of the recipients that occur several times.
	repeats map[*state][]int

	// blob holds the bodies of the messages before blobEnd, at blobOffsets if it is a
	// pack. It has unusedReferences for the recipients that have not been admitted.
	blob             store.BlobID
	blobEnd          int
	blobOffsets      []uint32
	unusedReferences int

	journalRow []byte
	// journaled has the slot of the mailbox for each entry of journalRow.
	journaled []*journalSlot
	// firstDrainedUIDs has the first UID of each draining mailbox that the Forwarder
	// has not been told of.
	firstDrainedUIDs map[*state]uint32

	// appended has the recipients of the messages of each class.
	appended     [2][]address.Address
	chats        []appendedChat
	drained      []Drained
	arrivalCount int
}

type appendedChat struct {
	recipients []address.Address
	prefix     []byte
}

func (s *Service) newDelivery(tx *store.Tx, messages []envelope.Envelope) *delivery {
	byteCount, _ := s.journal.measure()
	return &delivery{
		Service: s, tx: tx, messages: messages, isJournalFull: byteCount > 2*s.indexingBytes,
		now: s.expiryClock.Now(), entry: Message{Received: s.clock.Now()},
	}
}

func (d *delivery) run() (_ [][]envelope.Result, err error) {
	recipientCount := 0
	for _, message := range d.messages {
		if recipientCount += len(message.Recipients); message.IsSliced() &&
			(len(message.KeyPackets) != len(message.Recipients) || slices.ContainsFunc(message.KeyPackets, isEmpty)) {
			return nil, errors.New("sliced envelope lacks a key packet for some recipient")
		}
	}
	if d.forwarder != nil {
		if d.hasOverrides, err = d.forwarder.HasOverrides(d.tx); err != nil {
			return nil, err
		}
	}
	if len(d.messages) > 0 && d.messages[0].IsSliced() {
		d.appended[envelope.Update], d.journaled = make([]address.Address, 0, recipientCount), make([]*journalSlot, 0, recipientCount)
	}
	results, unassigned := make([][]envelope.Result, len(d.messages)), make([]envelope.Result, recipientCount)
	d.journalRow, d.journalBuffer = d.journalBuffer[:0], nil // The hooks may start another delivery.
	for d.index = range d.messages {
		count := len(d.messages[d.index].Recipients)
		results[d.index], unassigned = unassigned[:count:count], unassigned[count:]
		if err := d.deliverMessage(results[d.index]); err != nil {
			return nil, err
		}
	}
	return results, d.finish()
}

func isEmpty(data []byte) bool { return len(data) == 0 }

func (d *delivery) deliverMessage(results []envelope.Result) (err error) {
	message := &d.messages[d.index]
	if d.record, err = loadDeliveryRecord(d.tx, message, d.isUpload); err != nil {
		return err
	}
	d.envelopeCount++
	d.results, d.repeats, d.skippedCount, d.skippedBytes = results, nil, 0, 0
	d.entry = Message{From: message.From, Class: message.Class, Received: d.entry.Received, storedAt: d.now, IsForwarded: message.IsForwarded, isLocalOnly: d.isLocalOnly}
	if !message.IsSliced() {
		d.entry.sourceDomain, d.entry.deduplicationKey = message.SourceDomain, message.DeduplicationKey
		if drainorder.HasField(message.Data) {
			d.entry.From = "" // It concerns this address alone, so nobody waits for it or forwards it.
		}
	}
	appended := &d.appended[message.Class]
	firstAppended := len(*appended)
	var drainedIndexes []int
	var drainedUIDs []uint32
	for index := range message.Recipients {
		var current *state
		if current, results[index], err = d.deliverToRecipient(index); err != nil {
			return err
		}
		if current == nil {
			continue
		}
		if *appended = append(*appended, current.owner); current.isDraining && d.entry.IsForwardable() {
			drainedIndexes, drainedUIDs = append(drainedIndexes, index), append(drainedUIDs, d.entry.UID)
			if d.firstDrainedUIDs == nil {
				d.firstDrainedUIDs = map[*state]uint32{}
			}
			d.firstDrainedUIDs[current] = cmp.Or(d.firstDrainedUIDs[current], d.entry.UID)
		}
	}
	if len(*appended) == firstAppended {
		return nil
	}
	d.record.save(d.tx, d.now)
	if len(drainedIndexes) > 0 {
		drained := Drained{message.SelectRecipients(drainedIndexes...), drainedUIDs}
		if !message.IsSliced() {
			drained.Data, drained.Body = nil, store.Body{ID: d.blob, Size: d.entry.Size}
		}
		d.drained = append(d.drained, drained)
	}
	if message.Class == envelope.Chat && len(d.chatHooks) > 0 {
		chat := appendedChat{slices.Clip((*appended)[firstAppended:]), message.Data}
		if message.Data == nil {
			// The hooks need no body, so damage must not stop the delivery.
			chat.prefix, _ = d.tx.GetBlobRange(d.blob, 0, min(d.entry.Size, hookPrefixBytes))
		}
		d.chats = append(d.chats, chat)
	}
	return nil
}

// deliverToRecipient returns the mailbox only if it has appended to it.
func (d *delivery) deliverToRecipient(index int) (_ *state, result envelope.Result, err error) {
	message := &d.messages[d.index]
	isRetry, err := d.record.contains(d.tx, message, index)
	if err != nil {
		return nil, result, err
	}
	current, result, err := d.loadRecipient(message.Recipients[index], isRetry)
	if current == nil {
		return nil, result, err
	}
	if isRetry {
		result, err = d.confirmDelivery(current, d.record.updated)
		return nil, result, err
	}
	if message.IsSliced() {
		if current.isDraining && d.hasOverrides && !message.IsForwarded && message.SourceDomain != d.accounts.Domain() {
			if needsSignature, err := d.forwarder.NeedsSignedUpdates(d.tx, current.owner); err != nil || needsSignature {
				return nil, envelope.NewResult(envelope.CodeSendWhole, "4.6.0 mailbox takes updates only as signed messages"), err
			}
		}
		if result, err = d.checkRepeatedSlice(current, index); err != nil || result.Code != 0 {
			return nil, result, err
		}
		d.entry.Size = message.GetSize() + int64(len(message.KeyPackets[index]))
	} else {
		d.entry.Size = message.GetSize()
	}
	result, err = d.checkQuota(d.tx, current, &d.entry, message.SourceDomain)
	if err == nil && result.Code == codeMailboxFull {
		if err = d.writeJournalRow(); err == nil {
			result, err = d.handleFullMailbox(d.tx, current, &d.entry, message.SourceDomain, cmp.Or(d.firstDrainedUIDs[current], current.nextUID))
		}
	}
	if err != nil || result.Status != envelope.Delivered {
		return nil, result, err
	}
	if err := d.appendEntry(current, index); err != nil {
		return nil, result, err
	}
	d.record.add(d.tx, message, index, d.now)
	if d.isAwaited() && (current.isDraining || d.isDormant(current.owner, time.Unix(current.lastLogin, 0), d.now)) {
		d.arrivalCount++
	}
	result, err = d.confirmDelivery(current, d.now)
	return current, result, err
}

// isAwaited reports whether the sender of the current message is a person who
// expects it to be read.
func (d *delivery) isAwaited() bool {
	return d.entry.Class == envelope.Chat && d.entry.From != "" && !d.isUpload
}

// confirmDelivery returns the result for a message that current has stored. A closing
// relay confirms no chat that it may never hand over. The sender keeps it and
// retries, so it reaches a later address or is reported as undelivered, and an owner
// who returns in time finds it without delay.
func (d *delivery) confirmDelivery(current *state, storedAt time.Time) (envelope.Result, error) {
	if d.isAwaited() && d.record.key != nil {
		if isUncertain, err := d.isHandoverUncertain(d.tx, current, storedAt, d.now); err != nil || isUncertain {
			return envelope.NewResult(450, "4.2.1 this relay is shutting down, and the recipient has neither fetched the message nor moved"), err
		}
	}
	return newDeliveredResult(), nil
}

// loadRecipient returns the state of recipient's mailbox, or nil and the result.
func (d *delivery) loadRecipient(recipient address.Address, isRetry bool) (*state, envelope.Result, error) {
	if cached, found := d.states.Get(d.tx, recipient.Local()); found && cached.isKnownActive && cached.owner == recipient {
		return cached, envelope.Result{}, nil
	}
	holder, result, err := d.checkAccount(d.tx, recipient, d.messages[d.index].IsSliced())
	if err != nil || result.Status != envelope.Delivered {
		if isRetry {
			return nil, newDeliveredResult(), err
		}
		if holder.State == account.Retired && d.isAwaited() {
			d.arrivalCount++
		}
		return nil, result, err
	}
	// The states with entries in journalRow are cached: one batch is far smaller than
	// the half of the cache that has to fill up before a used entry is evicted.
	current, err := d.loadState(d.tx, recipient)
	if err != nil {
		return nil, result, err
	}
	current.isKnownActive, current.lastLogin = true, holder.LastLogin.Unix()
	return current, result, nil
}

// checkRepeatedSlice returns a result if the mailbox must not get the slice at index.
func (d *delivery) checkRepeatedSlice(current *state, index int) (envelope.Result, error) {
	message := &d.messages[d.index]
	if current.lastEnvelope != d.envelopeCount {
		current.lastEnvelope, current.lastRecipientIndex = d.envelopeCount, index
	} else {
		if d.repeats == nil {
			d.repeats = map[*state][]int{}
		}
		earlier := d.repeats[current]
		if earlier == nil {
			earlier = []int{current.lastRecipientIndex}
		}
		for _, earlierIndex := range earlier {
			if bytes.Equal(message.KeyPackets[earlierIndex], message.KeyPackets[index]) {
				return d.results[earlierIndex], nil
			}
		}
		if len(earlier) == maxSlicesPerRecipient {
			return envelope.NewResult(550, "5.5.3 the update has too many key packets for one mailbox"), nil
		}
		d.repeats[current] = append(earlier, index)
	}
	if d.record.key == nil {
		return envelope.Result{}, nil
	}
	if isStored, err := d.containsSlice(current, message.KeyPackets[index]); err != nil || !isStored {
		return envelope.Result{}, err
	}
	return newDeliveredResult(), nil
}

// appendEntry stores d.entry in the mailbox.
func (d *delivery) appendEntry(current *state, index int) error {
	if err := d.takeBodyReference(index); err != nil {
		return err
	}
	isJournaled := d.entry.IsSlice() && !d.isJournalFull
	if !isJournaled || current.hasUnsavedSkip {
		if err := d.writeJournalRow(); err != nil {
			return err
		}
	}
	if current.hasUnsavedSkip {
		if err := d.writeCheckpoint(d.tx, current); err != nil {
			return err
		}
	}
	if d.entry.UID = current.nextUID; !isJournaled {
		return d.appendRun(d.tx, current, d.entry)
	}
	if len(d.journalRow) == 0 {
		d.journalRow = append(d.journalRow, journalVersion)
	}
	d.entryBuffer = d.entry.appendEntry(d.entryBuffer[:0])
	d.journalRow = append(binary.AppendUvarint(appendField(d.journalRow, current.owner.Local()), uint64(len(d.entryBuffer))), d.entryBuffer...)
	current.nextUID, current.tailLength, d.journaled = current.nextUID+1, current.tailLength+1, append(d.journaled, &current.slot)
	return current.addUsage(d.tx, &d.entry, 1)
}

// takeBodyReference points d.entry to the body of the current message, for the
// recipient at index. It stores the body at the first call.
func (d *delivery) takeBodyReference(index int) (err error) {
	if d.index >= d.blobEnd {
		if err := d.tx.ReleaseBlob(d.blob, d.unusedReferences); err != nil {
			return err
		}
		if err := d.storeBodies(); err != nil {
			return err
		}
	}
	message := &d.messages[d.index]
	d.unusedReferences--
	if d.entry.blob, d.entry.isPacked = d.blob, len(d.blobOffsets) > 0; d.entry.isPacked {
		for ; d.skippedCount < index; d.skippedCount++ {
			d.skippedBytes += len(message.KeyPackets[d.skippedCount])
		}
		d.entry.pack = packLocation{
			offset: d.blobOffsets[len(d.blobOffsets)-(d.blobEnd-d.index)], senderLength: uint32(len(message.From)),
			gapLength: uint32(d.skippedBytes), keyPacketLength: uint32(len(message.KeyPackets[index])), keyPacketTag: computeTag(message.KeyPackets[index]),
		}
	} else if message.IsSliced() {
		d.entry.keyPacket = message.KeyPackets[index]
	}
	return nil
}

// measurePacked returns the bytes that message takes in a pack, or 0 if it is stored
// alone. A forwarded payload is, since other drains bring the same one. So is an update
// for more than one chunk, which would let one slice keep many refused key packets.
func measurePacked(message *envelope.Envelope) int {
	if !message.IsSliced() || message.IsForwarded || message.HasBody() {
		return 0
	}
	byteCount := len(message.From) + len(message.Data)
	for _, keyPacket := range message.KeyPackets {
		byteCount += len(keyPacket)
	}
	if byteCount > 2*maxPackBytes {
		return 0
	}
	return byteCount
}

// storeBodies stores the current body, in one pack with the updates that follow it.
func (d *delivery) storeBodies() (err error) {
	d.blobEnd, d.blobOffsets, d.packBuffer, d.unusedReferences = d.index, d.blobOffsets[:0], d.packBuffer[:0], 0
	for ; d.blobEnd < len(d.messages); d.blobEnd++ {
		next := &d.messages[d.blobEnd]
		if byteCount := measurePacked(next); byteCount == 0 || d.blobEnd > d.index && len(d.packBuffer)+byteCount > maxPackBytes {
			break
		}
		d.blobOffsets, d.unusedReferences = append(d.blobOffsets, uint32(len(d.packBuffer))), d.unusedReferences+len(next.Recipients)
		d.packBuffer = append(append(d.packBuffer, next.From...), next.Data...)
		for _, keyPacket := range next.KeyPackets {
			d.packBuffer = append(d.packBuffer, keyPacket...)
		}
	}
	if len(d.blobOffsets) > 0 {
		d.blob, err = d.tx.PutBlob(d.packBuffer, d.unusedReferences)
		return err
	}
	d.blobEnd, d.unusedReferences = d.index+1, len(d.messages[d.index].Recipients)
	d.blob, err = d.messages[d.index].StoreData(d.tx, d.unusedReferences)
	return err
}

// writeJournalRow stores the entries so far. It precedes anything that reads a tail.
func (d *delivery) writeJournalRow() error {
	if len(d.journalRow) == 0 {
		return nil
	}
	byteCount, _ := d.journal.measure()
	if byteCount == 0 || byteCount+len(d.journalRow) >= d.indexingBytes {
		grown := d.journalGrown
		d.tx.OnCommit(func() { signal(grown) })
	}
	journalRowCount.Add(1)
	err := d.journal.appendRow(d.tx, bytes.Clone(d.journalRow), d.journaled)
	d.journalRow, d.journaled = d.journalRow[:0], d.journaled[:0]
	return err
}

// finish runs the hooks last, because they may deliver to the same mailboxes.
func (d *delivery) finish() error {
	if err := errors.Join(d.writeJournalRow(), d.tx.ReleaseBlob(d.blob, d.unusedReferences), d.addArrivals(d.tx, d.arrivalCount)); err != nil {
		return err
	}
	d.journalBuffer = d.journalRow
	watchers, chats, updates := &d.watchers, d.appended[envelope.Chat], d.appended[envelope.Update]
	if len(chats)+len(updates) == 0 {
		return nil
	}
	d.tx.OnCommit(func() {
		storedMessageCount.Add(len(chats) + len(updates))
		watchers.notify(ChangeChat, chats...)
		watchers.notify(ChangeUpdate, updates...)
	})
	if len(d.drained) > 0 && d.forwarder != nil {
		if err := d.forwarder.ForwardNewMail(d.tx, d.drained); err != nil {
			return err
		}
	}
	for _, chat := range d.chats {
		for _, hook := range d.chatHooks {
			if err := hook(d.tx, chat.recipients, chat.prefix); err != nil {
				return err
			}
		}
	}
	return nil
}
