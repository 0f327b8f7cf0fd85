package mailbox

import (
	"math"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const (
	// sourceShareDivisor sets the share of the free update quota that one sending
	// relay can hold once half of the quota is used.
	sourceShareDivisor = 8
	// DormancyThreshold is the time without a login or an open connection after
	// which an account is dormant.
	DormancyThreshold = 7 * day

	codeMailboxFull = 452
)

func newDeliveredResult() envelope.Result {
	return envelope.Result{Status: envelope.Delivered, Code: 250, Reason: "2.0.0 delivered"}
}

// OnPossiblyLostAccount has report called with each unknown address whose mail is deferred. report must not
// block. Call it before the first transaction.
func (s *Service) OnPossiblyLostAccount(report func(address.Address)) { s.reportLostAccount = report }

// checkAccount defers mail for an unknown address that the relay may have lost, and
// that the next login creates again. That holds for chat after a restore, and always
// for an address that the relay has issued, and for a slice, whose recipient has signed the address.
func (s *Service) checkAccount(reader store.Reader, recipient address.Address, isSlice bool) (account.Account, envelope.Result, error) {
	if recipient == s.serviceAddress && recipient != "" {
		return account.Account{}, newDeliveredResult(), nil
	}
	holder, found, err := s.accounts.Get(bypassCache(reader), recipient)
	if err != nil {
		return holder, envelope.Result{}, err
	}
	if found && holder.IsReceiving() {
		return holder, newDeliveredResult(), nil
	}
	current, err := s.getIncarnation(reader)
	if !found && (isSlice || s.isRecovering(current) || s.accounts.IsIssuedAddress(recipient)) && s.accounts.CheckNewAddress(recipient) == nil {
		if s.reportLostAccount != nil && !current.recoveredAt.IsZero() {
			s.reportLostAccount(recipient)
		}
		return holder, envelope.NewResult(450, "4.1.1 no such mailbox until its next login"), err
	}
	return holder, envelope.NewResult(550, "5.1.1 no such mailbox"), err
}

// checkQuota decides whether entry fits in the mailbox, and sets its charged source.
//
// The first half of the update quota is unmetered. Beyond it, a sending relay
// may hold a fixed share of what is still free, so junk from one relay always
// leaves room for the others. exemptBytes of the stored chat do not count.
func (s *Service) checkQuota(reader store.Reader, current handle, entry *Message, sourceDomain string, exemptBytes int64) (envelope.Result, error) {
	used, quota := current.chatBytes-exemptBytes, s.limits.Load().ChatQuotaBytes
	if entry.chargedSource = ""; entry.Class == envelope.Update {
		used, quota = current.updateBytes, s.limits.Load().UpdateQuotaBytes
	}
	switch {
	case entry.Size > quota || entry.Class == envelope.Update && entry.Size > quota/2:
		return envelope.NewResult(552, "5.2.3 message is larger than the mailbox quota"), nil
	case used+entry.Size > quota || current.nextUID == math.MaxUint32:
		return envelope.NewResult(codeMailboxFull, "4.2.2 mailbox is full"), nil
	case entry.Class == envelope.Chat || used+entry.Size <= quota/2:
		return newDeliveredResult(), nil
	}
	entry.chargedSource = address.GetRegisteredDomain(sourceDomain)
	charged, err := store.GetUint(reader, buildOwnerKey(tableSourceUsage, current.owner).AppendString(entry.chargedSource))
	if err != nil {
		return envelope.Result{}, err
	}
	if int64(charged)+entry.Size > (quota-used)/sourceShareDivisor {
		return envelope.NewResult(codeMailboxFull, "4.2.2 the sending relay has used its share of the update quota"), nil
	}
	return newDeliveredResult(), nil
}

// handleFullMailbox makes room for entry in a draining mailbox, by deleting the
// oldest messages of earlier batches that a new address or every device has. Otherwise
// it records that the mailbox is full, for its owner and the operator.
func (s *Service) handleFullMailbox(tx *store.Tx, current handle, entry *Message, sourceDomain string) (result envelope.Result, err error) {
	var exemptBytes int64
	if current.isDraining {
		if exemptBytes, err = s.evictCopies(tx, current.owner, entry, current.firstNewUID); err != nil {
			return result, err
		}
	}
	if entry.isLocalOnly {
		exemptBytes = 0 // Uploads would otherwise have no limit.
	}
	if result, err = s.checkQuota(tx, current, entry, sourceDomain, exemptBytes); err != nil {
		return result, err
	}
	if current.isFull || result.Code != codeMailboxFull || entry.chargedSource != "" {
		return result, nil
	}
	current.isFull = true
	s.idFilters.uncoverMailbox(tx, current.owner)
	return result, s.saveAndNotify(tx, current)
}

// evictCopies returns the size of the chat that it has kept only because of mayBeSoleCopy.
func (s *Service) evictCopies(tx *store.Tx, owner address.Address, entry *Message, firstKeptUID uint32) (keptBytes int64, _ error) {
	current, err := s.loadState(tx, owner)
	if err != nil {
		return 0, err
	}
	var lastUID uint32
	var isRefused func(*Message) bool
	if s.forwarder != nil {
		if lastUID, isRefused, err = s.forwarder.GetForwardedUID(tx, current.owner); err != nil {
			return 0, err
		}
	}
	lastUID = min(max(lastUID, current.getFetchedUID()), firstKeptUID-1)
	isCandidate := func(message *Message) bool {
		if entry.Class == envelope.Update {
			return message.UID <= lastUID && current.updateBytes+entry.Size > s.limits.Load().UpdateQuotaBytes/2
		}
		return message.UID <= lastUID && current.chatBytes+entry.Size > s.limits.Load().ChatQuotaBytes
	}
	isKept := func(message *Message) bool {
		return current.mayBeSoleCopy(message) || isRefused != nil && message.UID > current.getFetchedUID() && isRefused(message)
	}
	var isBlocked bool
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = s.deleteOldest(tx, current.handle, func(oldest *Message) bool {
			isBlocked = isKept(oldest)
			return !isBlocked && isCandidate(oldest)
		})
	}
	if err != nil || !isBlocked {
		return 0, err
	}
	return s.evictPastSoleCopies(tx, current, isCandidate, isKept)
}

// mayBeSoleCopy reports whether message is imported or uploaded mail that a device lacks. A
// drain's cursor passes such mail whether or not a target takes it.
func (current *state) mayBeSoleCopy(message *Message) bool {
	return message.isLocalOnly && message.From != "" && message.UID > current.getFetchedUID() && (len(current.devices) > 0 || !message.isAcknowledged())
}

// evictPastSoleCopies deletes messages from the runs while isCandidate selects them, except those that mustKeep selects.
func (s *Service) evictPastSoleCopies(tx *store.Tx, current *state, isCandidate, mustKeep func(*Message) bool) (keptBytes int64, _ error) {
	var deleted deletion
	isDone := false
	err := scanRuns(tx, current.owner, current.firstUID, func(lastUID uint32, run []Message) (bool, error) {
		err := editRun(tx, current.owner, lastUID, run, func(message *Message) (isKept bool, err error) {
			if isDone = isDone || !isCandidate(message); isDone || mustKeep(message) {
				if !isDone && current.mayBeSoleCopy(message) && message.Class == envelope.Chat {
					keptBytes += message.Size
				}
				return true, nil
			}
			return false, deleted.add(tx, current.handle, message)
		})
		return !isDone, err
	})
	if err != nil || deleted.messageCount == 0 {
		return keptBytes, err
	}
	return keptBytes, s.saveDeletion(tx, current.handle, &deleted)
}

// isDormant reports whether the owner of a mailbox has stopped using it.
func (s *Service) isDormant(owner address.Address, lastLogin, now time.Time) bool {
	return now.Sub(lastLogin) > DormancyThreshold && !s.watchers.contains(owner)
}

// isHandoverUncertain reports whether a closing relay may be switched off before
// anybody fetches or forwards the chat that waits in current.
func (s *Service) isHandoverUncertain(tx *store.Tx, current handle, now time.Time) (bool, error) {
	lastLogin := time.Unix(current.lastLogin, 0)
	if s.getClosingDate == nil || current.isDraining {
		return false, nil
	}
	closingDate, err := s.getClosingDate(tx)
	if err != nil || closingDate.IsZero() {
		return false, err
	}
	return s.isDormant(current.owner, lastLogin, now) || s.clock.Now().After(closingDate) && !s.watchers.contains(current.owner), nil
}
