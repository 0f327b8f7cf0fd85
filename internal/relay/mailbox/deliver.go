package mailbox

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/keytable"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxSlicesPerRecipient bounds the keys that can share an address in one update.
	maxSlicesPerRecipient = api.MaxKeyPacketsPerAddress
	// hookPrefixBytes is the part of a large message that a ChatHook gets.
	hookPrefixBytes = 16 << 10
)

var storedMessageCount = counter.New("stored_messages", "Messages and slices that were added to a mailbox.")

// Deliver appends message to the mailbox of each recipient, and returns one
// result per recipient, in order. The body is stored once. A full mailbox
// defers. A recipient who is listed twice, or who already got a message with
// the same deduplication key, is reported as Delivered and gets no second copy.
// In a sliced update, that applies to each pair of recipient and key packet.
//
// After Delivered, FindDeliveries finds the recipient's ID. The exceptions are a forward that
// a draining mailbox has got before, so that a cycle of drains always ends, and a third party's replay.
func (s *Service) Deliver(tx *store.Tx, message envelope.Envelope) ([]envelope.Result, error) {
	results, err := s.DeliverBatch(tx, []envelope.Envelope{message})
	if err != nil {
		return nil, err
	}
	return slices.Clone(results[0]), nil
}

// DeliverBatch is Deliver for each of messages, in order. All their slices together
// cost one row and one blob. It keeps no reference to the slices of messages. The caller
// must not modify the results.
func (s *Service) DeliverBatch(tx *store.Tx, messages []envelope.Envelope) ([][]envelope.Result, error) {
	current := s.newDelivery(tx, messages)
	defer current.release()
	return current.run()
}

// Append stores a message that owner has uploaded, and returns its UID, or 0 if the
// mailbox has it. message is the result of intake.CheckBody. Unless owner is its author, no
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
	defer current.release()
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
	hasOverrides          bool
	now                   time.Time // on the expiry clock
	// firstEnvelope is the envelopeCount of the first message.
	firstEnvelope uint64

	// laterMessages follow the current one. The headers of the next prefetchedCount recipients are in the processor's cache.
	laterMessages   []envelope.Envelope
	prefetchedCount int

	// The fields for the current message. entry lacks what differs by recipient.
	message *envelope.Envelope
	entry   Message
	record  deliveryRecord
	// results is nil while all recipients have the message.
	results []envelope.Result
	// repeats has the earlier indexes of the recipients that occur several times.
	repeats map[*header][]int
	// hasAppended is true once entry has its blob, if it gets one. That has
	// unusedReferences for the recipients that have not been admitted.
	hasAppended      bool
	unusedReferences int

	deliveryBuffers
	// appended has the recipients of the messages of each class.
	appended     *[2][]address.Address
	chats        []appendedChat
	arrivalCount int
}

// deliveryBuffers are reused by the next delivery.
type deliveryBuffers struct {
	staging
	// The envelopes of drained are parts of the slices that follow it.
	drained           []Drained
	drainedRecipients []address.Address
	drainedKeyPackets [][]byte
	drainedUIDs       []uint32
	drainedIDs        []api.DeliveryID
}

type appendedChat struct {
	recipients []address.Address
	prefix     []byte
}

// appendedLists holds the values of delivery.appended, which outlive their transaction.
var appendedLists = sync.Pool{New: func() any { return new([2][]address.Address) }}

// deliveredResults is shared by the messages that all their recipients have.
var deliveredResults = slices.Repeat([]envelope.Result{newDeliveredResult()}, 1024)

func (s *Service) newDelivery(tx *store.Tx, messages []envelope.Envelope) *delivery {
	d := s.idleDelivery
	if s.idleDelivery = nil; d == nil { // The hooks may start a delivery within another.
		d = &delivery{}
	}
	d.Service, d.tx, d.messages, d.now, d.entry.Received = s, tx, messages, s.expiryClock.Now(), s.clock.Now()
	d.firstEnvelope, d.appended = s.envelopeCount+1, appendedLists.Get().(*[2][]address.Address)
	return d
}

func (d *delivery) release() {
	d.Service.idleDelivery = d
	*d = delivery{deliveryBuffers: deliveryBuffers{
		staging: d.staging.reset(), drained: resetSlice(d.drained), drainedRecipients: resetSlice(d.drainedRecipients),
		drainedKeyPackets: resetSlice(d.drainedKeyPackets), drainedUIDs: d.drainedUIDs[:0], drainedIDs: d.drainedIDs[:0],
	}}
}

// resetSlice empties a buffer, so that it keeps nothing alive.
func resetSlice[T any](buffer []T) []T {
	clear(buffer)
	return buffer[:0]
}

func (d *delivery) run() (_ [][]envelope.Result, err error) {
	for index := range d.messages {
		if message := &d.messages[index]; message.KeyPackets != nil &&
			(len(message.KeyPackets) != len(message.Recipients) || slices.ContainsFunc(message.KeyPackets, isEmpty)) {
			return nil, errors.New("sliced envelope lacks a key packet for some recipient")
		} else if message.DeliveryIDs != nil && len(message.DeliveryIDs) != len(message.Recipients) {
			return nil, fmt.Errorf("envelope has %d delivery IDs for %d recipients", len(message.DeliveryIDs), len(message.Recipients))
		}
	}
	if d.forwarder != nil {
		if d.hasOverrides, err = d.forwarder.HasOverrides(d.tx); err != nil {
			return nil, err
		}
	}
	results := make([][]envelope.Result, len(d.messages))
	for index := range d.messages {
		d.message, d.laterMessages = &d.messages[index], d.messages[index+1:]
		if err := d.deliverMessage(); err != nil {
			return nil, err
		}
		if count := len(d.message.Recipients); d.results == nil && count <= len(deliveredResults) {
			results[index] = deliveredResults[:count:count]
		} else {
			results[index] = d.getResults()
		}
	}
	return results, d.finish()
}

func isEmpty(data []byte) bool { return len(data) == 0 }

func (d *delivery) getResults() []envelope.Result {
	if d.results == nil {
		d.results = slices.Repeat(deliveredResults[:1], len(d.message.Recipients))
	}
	return d.results
}

func (d *delivery) isSliced() bool { return d.message.KeyPackets != nil }

func (d *delivery) deliverMessage() (err error) {
	message := d.message
	if d.record, err = loadDeliveryRecord(d.tx, message, d.isUpload); err != nil {
		return err
	}
	isOrder, err := d.isDrainOrder()
	if err != nil {
		return err
	}
	d.envelopeCount++
	d.results, d.repeats, d.hasAppended, d.unusedReferences = nil, nil, false, 0
	d.entry = Message{Class: message.Class, Received: d.entry.Received, storedAt: d.now, IsForwarded: message.IsForwarded, isLocalOnly: d.isLocalOnly}
	if !d.isSliced() {
		d.entry.sourceDomain, d.entry.deduplicationKey, d.entry.Size = message.SourceDomain, message.DeduplicationKey, message.GetSize()
		// An order concerns its address alone, so nobody waits for it or forwards it.
		if !isOrder {
			d.entry.From = message.From
		}
	}
	isForwardable := d.isSliced() || d.entry.IsForwardable()
	appended := &d.appended[message.Class]
	firstAppended, firstDrained, firstKeyPacket := len(*appended), len(d.drainedUIDs), len(d.drainedKeyPackets)
	for index, recipient := range message.Recipients {
		if d.prefetchedCount == 0 {
			d.prefetchHeaders(message.Recipients[index:])
		}
		d.prefetchedCount--
		current, result, err := d.deliverToRecipient(index)
		if err != nil {
			return err
		}
		if result.Status != envelope.Delivered {
			d.getResults()[index] = result
		}
		if current == nil {
			continue
		}
		if *appended = append(*appended, recipient); current.isDraining && isForwardable {
			d.drainedIDs = append(d.drainedIDs, d.entry.DeliveryID)
			if d.drainedRecipients, d.drainedUIDs = append(d.drainedRecipients, recipient), append(d.drainedUIDs, d.entry.UID); d.isSliced() {
				d.drainedKeyPackets = append(d.drainedKeyPackets, message.KeyPackets[index])
			}
		}
	}
	if !d.hasAppended {
		// Only a draining mailbox can make room, so an order takes effect while its mail waits for that.
		if isOrder && d.results != nil && d.results[0].Code == codeMailboxFull {
			d.chats = append(d.chats, appendedChat{slices.Clone(message.Recipients), message.Data})
		}
		return nil
	}
	d.endUpdate()
	d.record.save(d.tx, d.now)
	if len(d.drainedUIDs) > firstDrained {
		drained := Drained{*message, slices.Clip(d.drainedUIDs[firstDrained:])}
		if message.DeliveryIDs != nil {
			drained.DeliveryIDs = slices.Clip(d.drainedIDs[firstDrained:])
		}
		if drained.Recipients = slices.Clip(d.drainedRecipients[firstDrained:]); d.isSliced() {
			drained.KeyPackets = slices.Clip(d.drainedKeyPackets[firstKeyPacket:])
		} else {
			drained.Data, drained.Body = nil, store.Body{ID: d.entry.blob, Size: d.entry.Size}
		}
		d.drained = append(d.drained, drained)
	}
	if message.Class == envelope.Chat && len(d.chatHooks) > 0 {
		chat := appendedChat{slices.Clone((*appended)[firstAppended:]), message.Data}
		if message.Data == nil {
			// The hooks need no body, so damage must not stop the delivery.
			chat.prefix, _ = d.tx.GetBlobRange(d.entry.blob, 0, min(d.entry.Size, hookPrefixBytes))
		}
		d.chats = append(d.chats, chat)
	}
	return d.tx.ReleaseBlob(d.entry.blob, d.unusedReferences)
}

// prefetchHeaders continues with the later messages after recipients. The headers of a whole batch would
// displace one another from the processor's cache and its TLB.
func (d *delivery) prefetchHeaders(recipients []address.Address) {
	var buffer [keytable.PrefetchLength]string
	locals := buffer[:0]
	for later := d.laterMessages; ; recipients, later = later[0].Recipients, later[1:] {
		for _, recipient := range recipients[:min(len(recipients), cap(locals)-len(locals))] {
			locals = append(locals, strings.TrimSuffix(string(recipient), d.addressSuffix))
		}
		if len(locals) == cap(locals) || len(later) == 0 {
			break
		}
	}
	d.headers.Prefetch(slices.Values(locals))
	d.prefetchedCount = len(locals)
}

// deliverToRecipient returns the mailbox's header only if it has appended to it.
func (d *delivery) deliverToRecipient(index int) (_ *header, result envelope.Result, err error) {
	message := d.message
	isRetry, err := d.record.contains(d.tx, message, index)
	if err != nil {
		return nil, result, err
	}
	d.entry.DeliveryID = message.GetDeliveryID(index)
	current, result, err := d.loadRecipient(message.Recipients[index], isRetry && !d.isUpload)
	if current.header == nil || err != nil {
		return nil, result, err
	}
	if isRetry && d.isUpload {
		isRetry, err = d.containsUpload(current)
	} else if isRetry && !d.entry.DeliveryID.IsZero() && (!message.IsForwarded || !current.isDraining) {
		if isRetry, err = d.confirmRepeat(current, d.entry.DeliveryID); !isRetry && err == nil {
			isRetry, err = d.isReplay(current.owner)
		}
	}
	if err != nil {
		return nil, result, err
	}
	if isRetry {
		result, err = d.confirmDelivery(current, true)
		return nil, result, err
	}
	isRepeated := current.lastEnvelope == d.envelopeCount
	if current.lastEnvelope < d.firstEnvelope {
		current.firstNewUID = current.nextUID
	}
	if !isRepeated {
		current.lastEnvelope, current.lastRecipientIndex = d.envelopeCount, uint32(index)
	}
	if d.isSliced() {
		if result, err = d.checkSlice(current, index, isRepeated); err != nil || result.Code != 0 {
			return nil, result, err
		}
	}
	result, err = d.checkQuota(d.tx, current, &d.entry, message.SourceDomain, 0)
	if err == nil && result.Code == codeMailboxFull {
		if err = d.unstageMailbox(current); err == nil {
			result, err = d.handleFullMailbox(d.tx, current, &d.entry, message.SourceDomain)
		}
	}
	if err != nil || result.Status != envelope.Delivered {
		return nil, result, err
	}
	if err := d.appendEntry(current, index); err != nil {
		return nil, result, err
	}
	if d.record.add(d.tx, message, index, d.now); d.isUpload && d.record.key != nil {
		d.record.saveUploadUID(d.tx, d.entry.UID, d.now)
	}
	if message.IsFromThirdParty {
		d.recordThirdPartyID(current.owner)
	}
	if d.isAwaited() && (current.isDraining || d.isDormant(current.owner, time.Unix(current.lastLogin, 0), d.now)) {
		d.arrivalCount++
	}
	result, err = d.confirmDelivery(current, false)
	return current.header, result, err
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
func (d *delivery) confirmDelivery(current handle, isRetry bool) (envelope.Result, error) {
	if d.isAwaited() && d.record.key != nil {
		isUncertain, err := d.isHandoverUncertain(d.tx, current, d.now)
		if isUncertain && isRetry {
			isUncertain, err = d.mayBeUnfetched(current)
		}
		if err != nil || isUncertain {
			return envelope.NewResult(450, "4.2.1 this relay is shutting down, and the recipient has neither fetched the message nor moved"), err
		}
	}
	return newDeliveredResult(), nil
}

// loadRecipient returns recipient's mailbox, or no header and the result.
func (d *delivery) loadRecipient(recipient address.Address, isRetry bool) (current handle, result envelope.Result, err error) {
	if local, isLocal := strings.CutSuffix(string(recipient), d.addressSuffix); isLocal {
		if cached := d.headers.Get(d.tx, local); cached != nil && cached.isKnownActive {
			if current = (handle{cached, recipient}); !cached.isComplete {
				current, err = d.openMailbox(d.tx, recipient)
			}
			return current, result, err
		}
	}
	holder, result, err := d.checkAccount(d.tx, recipient, d.isSliced())
	if err != nil || result.Status != envelope.Delivered {
		// Chat may have been deleted with its account, unfetched and unconfirmed.
		if isRetry && (holder.State != account.Deleted || !d.isAwaited()) && err == nil {
			if isRetry, err = d.confirmRepeatInClosedMailbox(recipient); isRetry {
				return current, newDeliveredResult(), err
			}
		}
		if holder.State == account.Retired && d.isAwaited() {
			d.arrivalCount++
		}
		return current, result, err
	}
	if current, err = d.openMailbox(d.tx, recipient); err == nil {
		current.recordAccount(&holder)
	}
	return current, result, err
}

// checkSlice returns a result if the mailbox must not get the slice at index, and sets the
// size of d.entry. isRepeated means that the update has named the mailbox before.
func (d *delivery) checkSlice(current handle, index int, isRepeated bool) (envelope.Result, error) {
	message := d.message
	if current.isDraining && d.hasOverrides && !message.IsForwarded && message.SourceDomain != d.accounts.Domain() {
		if needsSignature, err := d.forwarder.NeedsSignedUpdates(d.tx, current.owner); err != nil || needsSignature {
			return envelope.NewResult(envelope.CodeSendWhole, "4.6.0 mailbox takes updates only as signed messages"), err
		}
	}
	if isRepeated {
		if d.repeats == nil {
			d.repeats = map[*header][]int{}
		}
		earlier := d.repeats[current.header]
		if earlier == nil {
			earlier = []int{int(current.lastRecipientIndex)}
		}
		for _, earlierIndex := range earlier {
			if bytes.Equal(message.KeyPackets[earlierIndex], message.KeyPackets[index]) && message.GetDeliveryID(earlierIndex) == d.entry.DeliveryID {
				return d.getResults()[earlierIndex], nil
			}
		}
		if len(earlier) == maxSlicesPerRecipient {
			return envelope.NewResult(550, "5.5.3 the update has too many key packets for one mailbox"), nil
		}
		d.repeats[current.header] = append(earlier, index)
	}
	if d.entry.Size = message.GetSize() + int64(len(message.KeyPackets[index])); d.record.key == nil || string(message.DeduplicationKey) == envelope.FirstForwardKey {
		return envelope.Result{}, nil
	}
	if isStored, err := d.containsSlice(current, message.KeyPackets[index]); err != nil || !isStored {
		return envelope.Result{}, err
	}
	return newDeliveredResult(), nil
}

// appendEntry stores d.entry in the mailbox, for the recipient at index.
func (d *delivery) appendEntry(current handle, index int) (err error) {
	if !d.hasAppended && (!d.isSliced() || d.needsPayloadBlob()) {
		d.unusedReferences = len(d.message.Recipients) - index
		if d.entry.blob, err = d.message.StoreData(d.tx, d.unusedReferences); err != nil {
			return err
		}
	}
	if d.hasAppended = true; d.entry.blob != 0 {
		d.unusedReferences--
	}
	if !d.isSliced() {
		err = d.unstageMailbox(current)
	} else if len(d.pack) >= maxPackBytes {
		err = d.writeStagedSlices()
	}
	if err == nil && current.hasUnsavedSkip {
		err = d.saveHeader(d.tx, current)
	}
	if err != nil {
		return err
	}
	d.entry.UID, current.nextUID = current.nextUID, current.nextUID+1
	if err := current.addUsage(d.tx, &d.entry, 1); err != nil {
		return err
	}
	if !d.isSliced() {
		d.idFilters.addIDs(d.tx, d.entry.DeliveryID)
		return d.appendRun(d.tx, current, d.entry)
	}
	d.stageSlice(current, d.message.KeyPackets[index])
	return nil
}

// finish runs the hooks last, because they may deliver to the same mailboxes.
func (d *delivery) finish() error {
	if err := errors.Join(d.writeStagedSlices(), d.addArrivals(d.tx, d.arrivalCount)); err != nil {
		return err
	}
	watchers, appended := &d.watchers, d.appended
	d.tx.OnCommit(func() {
		chats, updates := appended[envelope.Chat], appended[envelope.Update]
		storedMessageCount.Add(len(chats) + len(updates))
		watchers.notify(ChangeChat, chats...)
		watchers.notify(ChangeUpdate, updates...)
		appended[envelope.Chat], appended[envelope.Update] = resetSlice(chats), resetSlice(updates)
		appendedLists.Put(appended)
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
