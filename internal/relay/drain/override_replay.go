package drain

import (
	"context"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// Delta Chat forgets a message that it has deleted: a handshake within a day, and any other once it is two days
// old. It then handles a copy as new mail, so an expired text returns, and a join request undoes a removal. An
// override therefore sends a new target nothing that the app has got through an earlier one.

const (
	// unfetchedPeriod is how long before its removal from a relay list a target may have got mail that the app has not fetched.
	unfetchedPeriod = 24 * time.Hour
	// relianceCheckPeriod covers the interval in which the queue notices an outage, and minReliedOutage.
	relianceCheckPeriod = 15 * time.Minute
	// minReliedOutage tells a relay that may have died with the mail from one that restarts.
	minReliedOutage = time.Minute
	// maxRelianceChecks wait for relianceCheckerCount goroutines, each of which can take seconds for a silent relay.
	maxRelianceChecks, relianceCheckerCount = 1024, 8
)

// skipDeliveredMail shortens the backlog of each target that previous lacks. changedAt is the time of the
// relay list that has set the targets. If it is zero, the app may never have known a target that is gone.
func (s *Service) skipDeliveredMail(tx *store.Tx, current *state, previous []target, changedAt time.Time) error {
	fetchedUID, err := s.findLastUIDBefore(tx, current.owner, changedAt.Add(-unfetchedPeriod))
	if err != nil {
		return err
	}
	skippedUID, reliedAddresses, holder := current.deliveredUID, []address.Address(nil), address.Address("")
	for _, earlier := range previous {
		confirmedUID := earlier.getForwardedUID()
		if !slices.Contains(current.listTargets(), earlier.address) {
			confirmedUID = min(confirmedUID, fetchedUID)
		}
		if confirmedUID > skippedUID && !earlier.hasRefusedImport() {
			skippedUID, reliedAddresses, holder = confirmedUID, append(slices.Clone(earlier.reliedAddresses), earlier.address), earlier.address
		}
	}
	slices.Sort(reliedAddresses)
	reliedAddresses = slices.Compact(reliedAddresses)
	for index := range current.targets {
		entry := &current.targets[index]
		if skippedUID > 0 && entry.hasBacklog() && !slices.ContainsFunc(previous, func(earlier target) bool { return earlier.address == entry.address }) {
			entry.backlogNext, entry.reliedAddresses = min(skippedUID, entry.backlogEnd-1)+1, reliedAddresses
			entry.skippedUID, entry.fetchDeadline = entry.backlogNext-1, s.options.Clock.Now().Add(fetchReportDelay)
			current.reliesUntil = s.options.Clock.Now().Add(relianceCheckPeriod)
			if recentUIDs := (uidRange{max(fetchedUID, current.deliveredUID) + 1, entry.backlogNext - 1}); recentUIDs.first <= recentUIDs.last {
				entry.recentUIDs, entry.recentHolder = recentUIDs, holder
			}
		}
		// The user may have removed the holder because the app cannot reach it, which no other relay can see.
		if entry.recentHolder != "" && !slices.Contains(current.listTargets(), entry.recentHolder) {
			entry.missingChat, entry.isRetryRequested, entry.recentHolder = entry.missingChat.addRange(entry.recentUIDs), true, ""
			entry.skippedUID = min(entry.skippedUID, entry.recentUIDs.first-1)
		}
	}
	return nil
}

// findLastUIDBefore returns the UID through which all mail of owner has arrived before limit, or 0.
func (s *Service) findLastUIDBefore(reader store.Reader, owner address.Address, limit time.Time) (uid uint32, _ error) {
	err := s.options.Mailboxes.Scan(reader, owner, 0, func(message mailbox.Message) (isEarlier bool, _ error) {
		if isEarlier = message.Received.Before(limit); isEarlier {
			uid = message.UID
		}
		return isEarlier, nil
	})
	return uid, err
}

// replaySkippedMail undoes skipDeliveredMail if the relay that has the skipped mail turns out to be down, or the
// mailbox is among lostAddresses. That may be why the user has added another, and the app may lack the mail.
func (s *Service) replaySkippedMail(tx *store.Tx, current *state, lostAddresses []address.Address) {
	isLost := func(relied address.Address) bool {
		return slices.Contains(lostAddresses, relied) || s.options.Queue.GetDestination(relied.Domain()).DownFor >= minReliedOutage
	}
	for index := range current.targets {
		switch entry := &current.targets[index]; {
		case len(entry.reliedAddresses) == 0:
		case slices.ContainsFunc(entry.reliedAddresses, isLost):
			entry.backlogNext, entry.backlogEnd, entry.isReplay = current.deliveredUID+1, math.MaxUint32, true
			entry.retryEndUID, entry.reliedAddresses, entry.recentHolder, entry.skippedUID = 0, nil, "", 0
			s.scheduleBacklog(tx, current)
		case s.options.Clock.Now().Before(current.reliesUntil):
			s.scheduleRetry(tx, current)
			select {
			case s.relianceChecks <- relianceCheck{current.owner, entry.reliedAddresses}:
			default: // The retry requests it again.
			}
		default:
			entry.reliedAddresses = nil
		}
	}
}

// relianceCheck asks whether the addresses that have skipped mail of owner still have a mailbox.
type relianceCheck struct {
	owner     address.Address
	addresses []address.Address
}

// runRelianceChecks runs until ctx ends. A running relay may have banned or deleted the account.
func (s *Service) runRelianceChecks(ctx context.Context) {
	for {
		var check relianceCheck
		select {
		case check = <-s.relianceChecks:
		case owner := <-s.fetchChecks:
			_ = s.checkFetches(ctx, owner) // After an error, the retry requests the check again.
			continue
		case <-ctx.Done():
			return
		}
		lostAddresses := slices.DeleteFunc(slices.Clone(check.addresses), func(relied address.Address) bool {
			return s.probeMailbox(ctx, relied).Cause != api.CauseNoMailbox
		})
		if len(lostAddresses) > 0 {
			// After an error, the retry requests the check again.
			_ = s.options.Store.Update(ctx, func(tx *store.Tx) error {
				return s.modifyState(tx, check.owner, func(current *state) error {
					s.replaySkippedMail(tx, current, lostAddresses)
					return nil
				})
			})
		}
	}
}

// probeMailbox asks about a delivery that does not exist. The cause of the answer shows whether the relay is down, or has no such mailbox.
func (s *Service) probeMailbox(ctx context.Context, recipient address.Address) api.DeliveryAnswer {
	return s.queryMailbox(ctx, recipient, []api.DeliveryID{{1}})[0]
}

func (s *Service) queryMailbox(ctx context.Context, recipient address.Address, ids []api.DeliveryID) []api.DeliveryAnswer {
	if s.options.QueryMailbox == nil {
		return slices.Repeat([]api.DeliveryAnswer{{Status: api.DeliveryAbsent}}, len(ids))
	}
	return s.options.QueryMailbox(ctx, recipient, ids)
}

// FindDeliveredUID returns the UID through which the mail of owner has reached another of the user's addresses, or 0.
// It is 0 for a user with several devices, since one that was offline may not know that address. It is also 0 unless
// each target answers now and has the mailbox, since the user may have returned because it has failed. The caller omits that mail; see omittedMail.
func (s *Service) FindDeliveredUID(ctx context.Context, owner address.Address) (uid uint32, _ error) {
	var holders []address.Address
	var hasOwnMail bool
	var current *state
	err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		if current, err = s.loadState(reader, owner); err == nil {
			uid, holders, err = s.computeDeliveredUID(reader, current)
		}
		if err == nil && uid > 0 {
			hasOwnMail, err = s.hasOwnMail(reader, current)
		}
		return err
	})
	isDoubtful := func(holder address.Address) bool {
		answer := s.probeMailbox(ctx, holder)
		return answer.Status == api.DeliveryRetryAfter || answer.Cause == api.CauseDomainDown || answer.Cause == api.CauseNoMailbox
	}
	if err != nil || uid == 0 || hasOwnMail || slices.ContainsFunc(holders, isDoubtful) {
		return 0, err
	}
	return s.limitOmission(ctx, current, uid)
}

// hasOwnMail reports whether the mailbox has mail from its user. Delta Chat sends that only for other devices.
func (s *Service) hasOwnMail(reader store.Reader, current *state) (isFound bool, _ error) {
	ownAddresses := append(current.listTargets(), current.owner)
	err := s.options.Mailboxes.Scan(reader, current.owner, 0, func(message mailbox.Message) (bool, error) {
		isFound = slices.Contains(ownAddresses, message.From) || computeDestination(message.From) == current.destination
		return !isFound, nil
	})
	return isFound, err
}

// computeDeliveredUID also returns the targets that have confirmed the mail, unless the address is retired.
func (s *Service) computeDeliveredUID(reader store.Reader, current *state) (uint32, []address.Address, error) {
	uid, holders := max(current.deliveredUID, current.forwardedUID), current.deliveredTo
	if forwardedUID := s.getForwardedUID(current, 0); forwardedUID > uid {
		uid, holders = forwardedUID, current.listTargets()
	}
	if uid == 0 {
		return 0, nil, nil
	}
	status, err := s.options.Mailboxes.GetStatus(reader, current.owner)
	return min(uid, status.NextUID-1), holders, err
}
