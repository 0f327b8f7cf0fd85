package drain

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// A target that has confirmed mail may be blocked for the app, which no relay can see. So the chat that
// skipDeliveredMail leaves out stays in doubt until a delivery query shows that the app has fetched it.

const (
	// fetchReportDelay exceeds the week after which a relay reports a fetch.
	fetchReportDelay   = 8 * 24 * time.Hour
	fetchCheckInterval = 24 * time.Hour
	// maxKnownTargets bounds fetchCheckState.knownTargets. Mail that only a dropped one has is forwarded again.
	maxKnownTargets = 2 * api.MaxAddresses
)

// fetchCheckState is what an override knows about the app's fetches from its targets. It lasts until the next drain or the retirement.
type fetchCheckState struct {
	// idSalt, unless empty, derives the delivery IDs of the chat from firstIdentifiedUID on. Earlier chat may have
	// reached the target directly, and a mailbox that has deleted it would store a repeat with a new ID.
	idSalt             string
	firstIdentifiedUID uint32
	// knownTargets has the present and the former targets, oldest first.
	knownTargets []address.Address
	// firstSkippedUID ends the mail that has preceded the first skip, and so has gone to the same targets.
	firstSkippedUID uint32
	// fetchedUID is the UID through which the targets have reported the fetch of all chat.
	fetchedUID uint32
	// fetchCheckAt is the time of the next check, or zero.
	fetchCheckAt time.Time
}

// selectDeliveryID returns the ID for the forward of the chat message uid, which has arrived with id.
func (f *fetchCheckState) selectDeliveryID(uid uint32, id api.DeliveryID) api.DeliveryID {
	if id.IsZero() && f.idSalt != "" && uid >= f.firstIdentifiedUID {
		digest := sha256.Sum256(binary.BigEndian.AppendUint32([]byte(f.idSalt), uid))
		copy(id[:], digest[:])
	}
	return id
}

// prepareFetchCheck follows each change of the targets of an override.
func (s *Service) prepareFetchCheck(tx *store.Tx, current *state) error {
	targets := current.listTargets()
	known := append(slices.DeleteFunc(slices.Clone(current.knownTargets), func(each address.Address) bool { return slices.Contains(targets, each) }), targets...)
	current.knownTargets = known[max(len(known)-maxKnownTargets, 0):]
	for _, entry := range current.targets {
		if entry.skippedUID > 0 {
			current.firstSkippedUID, current.fetchCheckAt = cmp.Or(current.firstSkippedUID, entry.skippedUID), s.options.Clock.Now()
		}
	}
	if current.idSalt != "" {
		return nil
	}
	status, err := s.options.Mailboxes.GetStatus(tx, current.owner)
	current.idSalt, current.firstIdentifiedUID = rand.Text(), status.NextUID
	return err
}

// getFetchDeadline returns when the last check of the present targets is due, or zero.
func (s *state) getFetchDeadline() (deadline time.Time) {
	for _, entry := range s.targets {
		if entry.skippedUID > 0 && !s.fetchCheckAt.IsZero() {
			deadline = getLatest(deadline, entry.fetchDeadline)
		}
	}
	return deadline
}

// hasEarlierTarget reports whether a target that precedes entry is still one.
func (s *state) hasEarlierTarget(entry target) bool {
	return slices.ContainsFunc(s.targets, func(other target) bool { return other.generation < entry.generation })
}

// isFetchCheckDue is also true at the end of a drain that a closing date has kept from lasting until getFetchDeadline.
func (s *Service) isFetchCheckDue(current *state) bool {
	now := s.options.Clock.Now()
	return !current.getFetchDeadline().IsZero() && (!now.Before(current.fetchCheckAt) || !now.Before(s.getEnd(current)))
}

// requestFetchCheck reports whether a check of skipped or of omitted mail is due, and then passes it to runRelianceChecks.
func (s *Service) requestFetchCheck(tx *store.Tx, current *state) bool {
	if !s.isFetchCheckDue(current) && !s.isOmissionCheckDue(current) {
		return false
	}
	s.scheduleRetry(tx, current)
	tx.OnCommit(func() {
		select {
		case s.fetchChecks <- current.owner:
		default: // The retry requests it again.
		}
	})
	return true
}

// fetchStatus is what the known targets say about a message. The greatest of their answers counts.
type fetchStatus int

const (
	// statusUnknown is the answer of a stock relay, of a lost mailbox, and for chat without an ID.
	statusUnknown fetchStatus = iota
	statusUnanswered
	statusStored
	statusFetched
)

func classifyAnswer(answer api.DeliveryAnswer) fetchStatus {
	switch {
	case answer.Status == api.DeliveryFetched:
		return statusFetched
	case answer.Status == api.DeliveryStored:
		return statusStored
	case answer.Status == api.DeliveryRetryAfter || answer.Cause == api.CauseDomainDown:
		return statusUnanswered
	}
	return statusUnknown
}

// skippedMessage is chat that some target has not got.
type skippedMessage struct {
	uid    uint32
	id     api.DeliveryID
	status fetchStatus
}

// listSkippedMail returns the chat that a target lacks, and that the app is not known to have.
func (s *Service) listSkippedMail(reader store.Reader, current *state) ([]skippedMessage, error) {
	var lastUID uint32
	for _, entry := range current.targets {
		lastUID = max(lastUID, entry.skippedUID)
	}
	return s.listUnfetchedChat(reader, current.owner, &current.fetchCheckState, uidRange{max(current.deliveredUID, current.fetchedUID) + 1, lastUID})
}

func (s *Service) listUnfetchedChat(reader store.Reader, owner address.Address, check *fetchCheckState, uids uidRange) (skipped []skippedMessage, _ error) {
	err := s.options.Mailboxes.Scan(reader, owner, uids.first, func(message mailbox.Message) (bool, error) {
		if message.UID <= uids.last && message.IsUnfetchedChat() && (message.IsImported() || message.IsForwardable()) {
			skipped = append(skipped, skippedMessage{uid: message.UID, id: check.selectDeliveryID(message.UID, message.DeliveryID)})
		}
		return message.UID < uids.last, nil
	})
	return skipped, err
}

// advanceFetchedUID takes the result of queryFetches.
func (f *fetchCheckState) advanceFetchedUID(skipped []skippedMessage) {
	for index := 0; index < len(skipped) && skipped[index].status == statusFetched; index++ {
		f.fetchedUID = max(f.fetchedUID, skipped[index].uid)
	}
}

// queryFetches sets the status of each of skipped. The app fetches a mailbox in order, so an unknown
// status is that of the next message, if both have gone to the same targets.
func (s *Service) queryFetches(ctx context.Context, check *fetchCheckState, skipped []skippedMessage) {
	holders := check.knownTargets
	for page := range slices.Chunk(skipped, api.MaxDeliveryIDs) {
		var ids []api.DeliveryID
		var asked []*skippedMessage
		for index := range page {
			if message := &page[index]; !message.id.IsZero() {
				ids, asked = append(ids, message.id), append(asked, message)
			}
		}
		for holderIndex := 0; holderIndex < len(holders) && len(ids) > 0; holderIndex++ {
			for index, answer := range s.queryMailbox(ctx, holders[holderIndex], ids) {
				asked[index].status = max(asked[index].status, classifyAnswer(answer))
			}
		}
	}
	for index := len(skipped) - 2; index >= 0; index-- {
		if skipped[index].status == statusUnknown && skipped[index+1].uid <= cmp.Or(check.firstSkippedUID, math.MaxUint32) {
			skipped[index].status = skipped[index+1].status
		}
	}
}

// checkFetches runs the checks of owner that are due.
func (s *Service) checkFetches(ctx context.Context, owner address.Address) error {
	var asked *state
	var skipped []skippedMessage
	err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		if asked, err = readState(reader, owner); err == nil && s.isFetchCheckDue(asked) {
			skipped, err = s.listSkippedMail(reader, asked)
		}
		return err
	})
	if err == nil && s.isOmissionCheckDue(asked) {
		return s.checkOmittedMail(ctx, asked) // The retry requests the other.
	} else if err != nil || !s.isFetchCheckDue(asked) {
		return err
	}
	s.queryFetches(ctx, &asked.fetchCheckState, skipped)
	return s.options.Store.Update(ctx, func(tx *store.Tx) error {
		return s.modifyState(tx, owner, func(current *state) error {
			if current.generation == asked.generation && s.isFetchCheckDue(current) {
				s.applyFetchCheck(tx, current, skipped)
			}
			return nil
		})
	})
}

// applyFetchCheck forwards the chat of skipped that is not fetched, unless a later check may show that it is. While an
// earlier target stays, only statusStored counts against it.
func (s *Service) applyFetchCheck(tx *store.Tx, current *state, skipped []skippedMessage) {
	now := s.options.Clock.Now()
	current.advanceFetchedUID(skipped)
	current.fetchCheckAt = time.Time{}
	for index := range current.targets {
		entry := &current.targets[index]
		unfetched := slices.DeleteFunc(slices.Clone(skipped), func(message skippedMessage) bool {
			return message.uid > entry.skippedUID || message.status == statusFetched
		})
		hasStatus := func(status fetchStatus) bool {
			return slices.ContainsFunc(unfetched, func(message skippedMessage) bool { return message.status == status })
		}
		switch {
		case len(unfetched) == 0:
			entry.skippedUID, entry.recentHolder = 0, ""
		case (hasStatus(statusStored) || hasStatus(statusUnanswered)) && now.Before(entry.fetchDeadline) && now.Before(s.getEnd(current)):
			current.fetchCheckAt = clock.Earliest(current.fetchCheckAt, clock.Earliest(now.Add(fetchCheckInterval), entry.fetchDeadline))
			s.timers.Add(tx, current.fetchCheckAt, []byte(current.owner))
		case hasStatus(statusStored) || !current.hasEarlierTarget(*entry):
			for _, message := range unfetched {
				entry.missingChat = entry.missingChat.addRange(uidRange{message.uid, message.uid})
			}
			// The app lacks the updates among that chat too, and ignores a repeated one.
			entry.hasRefusedSlice, entry.isRetryRequested, entry.retryAt = true, true, now
			entry.skippedUID, entry.recentHolder = 0, ""
			s.scheduleBacklog(tx, current)
		}
	}
}

func (f *fetchCheckState) encodeFields(row *store.Encoder) {
	row.PutString(f.idSalt).PutUint(uint64(f.firstIdentifiedUID)).PutUint(uint64(f.firstSkippedUID)).PutUint(uint64(f.fetchedUID)).PutTime(f.fetchCheckAt)
	encodeAddresses(row, f.knownTargets)
}

func decodeFetchCheckState(row *store.Decoder) fetchCheckState {
	return fetchCheckState{
		idSalt: row.ReadString(), firstIdentifiedUID: uint32(row.ReadUint()), firstSkippedUID: uint32(row.ReadUint()), fetchedUID: uint32(row.ReadUint()),
		fetchCheckAt: row.ReadTime(), knownTargets: decodeAddresses(row),
	}
}

// encodeFetchChecks takes one byte for an address that has had no override.
func (s *state) encodeFetchChecks(row *store.Encoder) {
	hasChecks := s.idSalt != "" || s.omitted.lastUID > 0
	if row.PutBool(hasChecks); !hasChecks {
		return
	}
	s.encodeFields(row)
	s.omitted.encodeFields(row)
	row.PutUint(uint64(s.omitted.lastUID))
	for _, entry := range s.targets {
		row.PutUint(uint64(entry.skippedUID)).PutTime(entry.fetchDeadline)
	}
}

func (s *state) decodeFetchChecks(row *store.Decoder) {
	if !row.ReadBool() {
		return
	}
	s.fetchCheckState, s.omitted = decodeFetchCheckState(row), omittedMail{decodeFetchCheckState(row), uint32(row.ReadUint())}
	for index := range s.targets {
		s.targets[index].skippedUID, s.targets[index].fetchDeadline = uint32(row.ReadUint()), row.ReadTime()
	}
}
