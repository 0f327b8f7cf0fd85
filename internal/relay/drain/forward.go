package drain

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// A target's window is full at either limit. Further mail stays in its backlog, so a
// silent target holds little of the queue.
const (
	maxPendingCount = 1024
	maxPendingBytes = 64 << 20
)

const maxProblemLength = 200

var forwardCount = counter.New("drain_forwards", "Messages and slices that a drain has handed to the queue, per target.")

var refusalCount = counter.New("forward_refusals", "Messages that the target of an operator's or a subscriber's forward has refused.")

func (t *target) isWindowFull() bool {
	return t.pendingCount >= maxPendingCount || t.pendingBytes >= maxPendingBytes
}

// takesNewMail reports whether entry can get a message in the transaction that stores
// it. A chain of local drains must not run inside one transaction.
func (s *state) takesNewMail(entry *target) bool {
	return !entry.isWindowFull() && entry.address.Domain() != s.owner.Domain()
}

// sliceBatch collects the forwards of one delivery. The next delivery reuses it.
type sliceBatch struct {
	// packedTargets has the address for each of keyPackets, which ends at targetEnds.
	packedTargets []byte
	targetEnds    []int
	keyPackets    [][]byte
	// deliveryIDs has the ID for each of keyPackets.
	deliveryIDs []api.DeliveryID
	// updateEnds has the length of keyPackets after each message.
	updateEnds []int
	targets    []address.Address
	updates    []envelope.Envelope
}

// sliceBatches keeps the forwards of drains with several targets apart, because only those need a deduplication key.
type sliceBatches struct{ single, branched sliceBatch }

func (b *sliceBatches) selectBatch(targetCount int) *sliceBatch {
	if targetCount > 1 {
		return &b.branched
	}
	return &b.single
}

func addForward[Text ~string | ~[]byte](b *sliceBatch, target Text, keyPacket []byte, id api.DeliveryID) {
	b.packedTargets, b.keyPackets = append(b.packedTargets, target...), append(b.keyPackets, keyPacket)
	b.targetEnds, b.deliveryIDs = append(b.targetEnds, len(b.packedTargets)), append(b.deliveryIDs, id)
}

// buildUpdates returns an envelope for each of messages that has forwards. All their
// addresses share one string.
func (b *sliceBatch) buildUpdates(messages []mailbox.Drained, isBranched bool) []envelope.Envelope {
	packed, start := address.Address(b.packedTargets), 0
	for _, end := range b.targetEnds {
		b.targets, start = append(b.targets, packed[start:end]), end
	}
	start = 0
	for index, end := range b.updateEnds {
		if end > start {
			update := prepareSlices(messages[index].Envelope, false)
			if isBranched && !messages[index].IsForwarded {
				update.DeduplicationKey = []byte(envelope.FirstForwardKey)
			}
			update.Recipients, update.KeyPackets = b.targets[start:end:end], b.keyPackets[start:end:end]
			if update.DeliveryIDs != nil {
				update.DeliveryIDs = b.deliveryIDs[start:end:end]
			}
			b.updates, start = append(b.updates, update), end
		}
	}
	return b.updates
}

func (b *sliceBatch) reset() {
	clear(b.keyPackets)
	clear(b.targets)
	clear(b.updates)
	*b = sliceBatch{b.packedTargets[:0], b.targetEnds[:0], b.keyPackets[:0], b.deliveryIDs[:0], b.updateEnds[:0], b.targets[:0], b.updates[:0]}
}

// ForwardNewMail implements mailbox.Forwarder. The slices of all draining recipients
// are forwarded together, so each new relay gets a payload once.
func (s *Service) ForwardNewMail(tx *store.Tx, messages []mailbox.Drained) (err error) {
	batches := s.idleBatches
	if s.idleBatches = nil; batches == nil { // The queue may start a delivery within this one.
		batches = &sliceBatches{}
	}
	single, branched := &batches.single, &batches.branched
	defer func() {
		single.reset()
		branched.reset()
		s.idleBatches = batches
	}()
	for messageIndex := range messages {
		message := &messages[messageIndex]
		s.routes.Prefetch(func(yield func(string) bool) {
			for _, owner := range message.Recipients {
				if !yield(owner.Local()) {
					return
				}
			}
		})
		for index, owner := range message.Recipients {
			if message.KeyPackets != nil {
				err = s.forwardNewSlice(tx, batches, owner, message.UIDs[index], message.KeyPackets[index], message.GetDeliveryID(index))
			} else {
				err = s.forwardNewMessage(tx, message.Envelope, owner, message.UIDs[index], message.GetDeliveryID(index))
			}
			if err != nil {
				return err
			}
		}
		single.updateEnds, branched.updateEnds = append(single.updateEnds, len(single.keyPackets)), append(branched.updateEnds, len(branched.keyPackets))
	}
	single.updates = append(single.buildUpdates(messages, false), branched.buildUpdates(messages, true)...)
	for _, update := range single.updates {
		if err := s.appendForward(tx, update, queue.Terms{Origin: sliceOrigin}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) forwardNewSlice(tx *store.Tx, batches *sliceBatches, owner address.Address, uid uint32, keyPacket []byte, id api.DeliveryID) error {
	known, err := s.loadRoute(tx, owner)
	if err != nil {
		return err
	}
	if known.stripsIDs {
		id = api.DeliveryID{}
	}
	if known.targetCount > 0 && s.admitCopies(owner, int(known.targetCount)-1) {
		batch, packed := batches.selectBatch(int(known.targetCount)), known.packedTargets[:]
		for range known.targetCount {
			addForward(batch, packed[1:1+packed[0]], keyPacket, id)
			packed = packed[1+packed[0]:]
		}
		return nil
	}
	current, err := s.loadState(tx, owner)
	if err != nil {
		return err
	}
	direct, isChanged := s.selectDirectTargets(tx, current, uid, known.targetCount == 0 && s.admitCopies(owner, len(current.targets)-1))
	for _, entry := range direct {
		addForward(batches.selectBatch(len(current.targets)), entry.address, keyPacket, id)
	}
	if !isChanged {
		return nil
	}
	return s.saveState(tx, current)
}

func (s *Service) forwardNewMessage(tx *store.Tx, message envelope.Envelope, owner address.Address, uid uint32, id api.DeliveryID) error {
	current, err := s.loadState(tx, owner)
	if err != nil {
		return err
	}
	message.DeliveryIDs = []api.DeliveryID{id}
	direct, isChanged := s.selectDirectTargets(tx, current, uid, s.admitCopies(owner, len(current.targets)-1))
	if len(direct) > 0 {
		err = s.appendTracked(tx, current, direct, message, uid, message.GetSize())
	}
	if errors.Is(err, queue.ErrLimited) {
		for _, entry := range direct {
			entry.postponeFrom(uid)
		}
		s.scheduleBacklog(tx, current)
	} else if err != nil || !isChanged && len(direct) == 0 {
		return err
	}
	return s.saveState(tx, current)
}

// selectDirectTargets returns the targets that get the new message uid now. It leaves
// the others to the backlog, and reports whether that has changed current.
func (s *Service) selectDirectTargets(tx *store.Tx, current *state, uid uint32, isAdmitted bool) (direct []*target, isChanged bool) {
	for index := range current.targets {
		entry := &current.targets[index]
		if entry.isInBacklog(uid) {
			continue
		}
		if isAdmitted && current.takesNewMail(entry) {
			direct = append(direct, entry)
			continue
		}
		entry.postponeFrom(uid)
		isChanged = true
	}
	if isChanged {
		s.scheduleBacklog(tx, current)
	}
	return direct, isChanged
}

func (s *Service) admitCopies(owner address.Address, copyCount int) bool {
	return copyCount <= 0 || s.options.AdmitRecipients == nil || s.options.AdmitRecipients(owner, copyCount) == nil
}

// prepareSlices marks slices as forwarded. A deduplication key ends a loop. It costs
// the receiver a row, so only slices that can reach it on a further path have one.
func prepareSlices(message envelope.Envelope, hasFurtherPath bool) envelope.Envelope {
	if message.IsForwarded || hasFurtherPath {
		digest := sha256.Sum256(message.Data)
		message.DeduplicationKey = digest[:16]
	}
	message.IsForwarded = true
	return message
}

// stripsSliceIDs reports whether forwarded slices lose their IDs. They get this relay's From, with which
// Delta Chat ignores an update, so its sender must not find it stored.
func (s *state) stripsSliceIDs() bool { return s.stripsIDs || s.isOverride }

// addressTo returns the single stored message, with the first of its IDs, for all of targets.
func (s *state) addressTo(message envelope.Envelope, targets []*target) envelope.Envelope {
	id := message.GetDeliveryID(0)
	if s.stripsIDs || message.IsSliced() && s.stripsSliceIDs() {
		id = api.DeliveryID{}
	}
	message.Recipients, message.DeliveryIDs = nil, nil
	for _, entry := range targets {
		message.AddRecipient(entry.address, id)
	}
	if !message.IsSliced() {
		message.From = s.owner
		return message
	}
	message.KeyPackets = slices.Repeat(message.KeyPackets[:1], len(targets))
	return prepareSlices(message, len(s.targets) > 1 || slices.ContainsFunc(targets, func(entry *target) bool { return entry.isReplay }))
}

func (s *Service) appendForward(tx *store.Tx, message envelope.Envelope, terms queue.Terms) error {
	_, err := s.options.Queue.Append(tx, message, terms)
	if err == nil {
		forwardCount.Add(len(message.Recipients))
	}
	return err
}

// appendTracked forwards the message uid so that recordOutcomes gets its results. It
// takes byteCount of each target's window until then. The caller saves current.
func (s *Service) appendTracked(tx *store.Tx, current *state, targets []*target, message envelope.Envelope, uid uint32, byteCount int64) error {
	for _, entry := range targets {
		if entry.pendingCount == 0 || entry.confirmedUID >= uid {
			entry.confirmedUID = uid - 1
		}
		entry.pendingCount, entry.pendingBytes = entry.pendingCount+1, entry.pendingBytes+byteCount
	}
	if current.isOverride && !message.IsSliced() {
		message.DeliveryIDs = []api.DeliveryID{current.selectDeliveryID(uid, message.GetDeliveryID(0))}
	}
	if message.SourceDomain == envelope.UnverifiedSource {
		uid = importedUID
	}
	reference := forwardReference{current.owner, current.generation, byteCount, message.IsSliced(), uidRange{uid, uid}}.encode()
	terms := queue.Terms{Owner: current.owner, Origin: queue.Origin{Kind: queue.KindDrain, Reference: reference}}
	err := s.appendForward(tx, current.addressTo(message, targets), terms)
	if err != nil {
		for _, entry := range targets {
			entry.pendingCount, entry.pendingBytes = entry.pendingCount-1, entry.pendingBytes-byteCount
		}
	}
	return err
}

// A reference of version 1 ends after byteCount.
const referenceVersion = 2

// forwardReference is what the queue keeps with a tracked forward.
type forwardReference struct {
	owner      address.Address
	generation uint32
	byteCount  int64
	isSlice    bool
	// uids has the UID of the message, or 0 if that was imported.
	uids uidRange
}

func (r forwardReference) encode() []byte {
	return store.NewEncoder(referenceVersion).PutString(r.owner.String()).PutUint(uint64(r.generation)).PutInt(r.byteCount).
		PutBool(r.isSlice).PutUint(uint64(r.uids.first)).Bytes()
}

func decodeReference(encoded []byte) (forwardReference, error) {
	version := store.SelectVersion(encoded, 1, referenceVersion)
	row := store.NewDecoder(encoded, version)
	reference := forwardReference{owner: address.Address(row.ReadString()), generation: uint32(row.ReadUint()), byteCount: row.ReadInt(), uids: allUIDs}
	if version == referenceVersion {
		reference.isSlice, reference.uids.first = row.ReadBool(), uint32(row.ReadUint())
		reference.uids.last = reference.uids.first
	}
	return reference, row.Finish()
}

// recordOutcomes is the queue's result handler. A failure is not reported to the
// author: the message is stored, and a report would name the new address. The owner
// and the operator see it in the drain's status.
func (s *Service) recordOutcomes(tx *store.Tx, reference []byte, outcomes []queue.Outcome) error {
	forward, err := decodeReference(reference)
	if err != nil {
		return fmt.Errorf("read the reference of a forward: %w", err)
	}
	return s.modifyState(tx, forward.owner, func(current *state) error {
		for _, outcome := range outcomes {
			if outcome.Result.Reason == envelope.ReasonSignatureInvalid { // The target has all that it can get.
				outcome.Result.Status = envelope.Delivered
			}
			for index := range current.targets {
				entry := &current.targets[index]
				if entry.generation > forward.generation || entry.address != outcome.Recipient && (outcome.Recipient != "" || entry.pendingCount == 0) {
					continue
				}
				if outcome.Result.Status == envelope.Refused && current.isOverride {
					tx.OnCommit(func() { refusalCount.Add(1) })
				}
				if reason := outcome.Result.Reason; (reason == envelope.ReasonKeyUnavailable || reason == queue.ReasonCancelled) && !entry.isRetryRequested {
					entry.isRetryRequested = true
					entry.retryAt = getLatest(entry.retryAt, s.options.Clock.Now().Add(retryBackoff.Initial))
					s.timers.Add(tx, entry.retryAt, []byte(current.owner))
				}
				wasWindowFull := entry.isWindowFull()
				if entry.applyResult(outcome, forward); wasWindowFull && !entry.isWindowFull() && entry.hasBacklog() {
					s.scheduleBacklog(tx, current)
				}
			}
		}
		return nil
	})
}

func formatProblem(result envelope.Result) string {
	text := result.String()
	return text[:min(len(text), maxProblemLength)]
}

func (t *target) applyResult(outcome queue.Outcome, forward forwardReference) {
	if forward.uids.first == importedUID && outcome.Result.Status == envelope.Refused {
		t.missingChat, outcome.Result.Status = t.missingChat.addRange(forward.uids), envelope.Delivered
	}
	if outcome.Result.Status != envelope.Deferred && t.pendingCount > 0 {
		t.pendingCount, t.pendingBytes = t.pendingCount-1, max(t.pendingBytes-forward.byteCount, 0)
	}
	if outcome.Result.Status == envelope.Refused && forward.isSlice {
		t.hasRefusedSlice = true
	} else if outcome.Result.Status == envelope.Refused {
		t.missingChat = t.missingChat.addRange(forward.uids)
	}
	if outcome.Result.Status != envelope.Delivered {
		t.problem = formatProblem(outcome.Result)
		return
	}
	if !forward.isSlice {
		t.firstSequence, t.lastSequence = min(cmp.Or(t.firstSequence, outcome.Sequence), outcome.Sequence), max(t.lastSequence, outcome.Sequence)
	}
	if !t.hasRefused() {
		t.problem = ""
	}
}

// GetForwardedUID implements mailbox.Forwarder.
func (s *Service) GetForwardedUID(tx *store.Tx, owner address.Address) (uid uint32, isRefused func(*mailbox.Message) bool, _ error) {
	current, err := s.loadState(tx, owner)
	if err != nil {
		return 0, nil, err
	}
	for _, entry := range current.targets {
		if settledUID := entry.getSettledUID(); !s.isDown(entry) && (settledUID > uid || settledUID == uid && !entry.hasRefused()) {
			uid, isRefused = settledUID, func(message *mailbox.Message) bool {
				return message.IsSlice() && entry.hasRefusedSlice || !message.IsSlice() && entry.missingChat.containsUID(message.UID)
			}
		}
	}
	return uid, isRefused, nil
}

// getForwardedUID relies on no target that has been down for minOutage, since it may have
// lost its disk.
func (s *Service) getForwardedUID(current *state, minOutage time.Duration) (uid uint32) {
	for _, entry := range current.targets {
		if !s.isDown(entry) || s.options.Queue.GetDestination(entry.address.Domain()).DownFor < minOutage {
			uid = max(uid, entry.getForwardedUID())
		}
	}
	return uid
}
