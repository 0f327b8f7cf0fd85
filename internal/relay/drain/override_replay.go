package drain

import (
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/address"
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
)

// skipDeliveredMail shortens the backlog of each target that previous lacks. changedAt is the time of the
// relay list that has set the targets. If it is zero, the app may never have known a target that is gone.
func (s *Service) skipDeliveredMail(tx *store.Tx, current *state, previous []target, changedAt time.Time) error {
	skippedUID, reliedDomains := current.deliveredUID, []string(nil)
	for _, earlier := range previous {
		confirmedUID := earlier.getForwardedUID()
		if !slices.Contains(current.listTargets(), earlier.address) {
			fetchedUID, err := s.findLastUIDBefore(tx, current.owner, changedAt.Add(-unfetchedPeriod))
			if err != nil {
				return err
			}
			confirmedUID = min(confirmedUID, fetchedUID)
		}
		if confirmedUID > skippedUID && !earlier.hasRefusedImport() {
			skippedUID, reliedDomains = confirmedUID, append(slices.Clone(earlier.reliedDomains), earlier.address.Domain())
		}
	}
	slices.Sort(reliedDomains)
	reliedDomains = slices.Compact(reliedDomains)
	for index := range current.targets {
		added := &current.targets[index]
		if skippedUID == 0 || !added.hasBacklog() || slices.ContainsFunc(previous, func(earlier target) bool { return earlier.address == added.address }) {
			continue
		}
		added.backlogNext, added.reliedDomains = min(skippedUID, added.backlogEnd-1)+1, reliedDomains
		current.reliesUntil = s.options.Clock.Now().Add(relianceCheckPeriod)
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

// replaySkippedMail undoes skipDeliveredMail if the relay that has the skipped mail turns out to be
// down. That may be why the user has added another, and the app may lack the mail.
func (s *Service) replaySkippedMail(tx *store.Tx, current *state) {
	isDead := func(domain string) bool { return s.options.Queue.GetDestination(domain).DownFor >= minReliedOutage }
	for index := range current.targets {
		switch entry := &current.targets[index]; {
		case len(entry.reliedDomains) == 0:
		case slices.ContainsFunc(entry.reliedDomains, isDead):
			entry.backlogNext, entry.backlogEnd, entry.isReplay = current.deliveredUID+1, math.MaxUint32, true
			entry.retryEndUID, entry.reliedDomains = 0, nil
		case s.options.Clock.Now().Before(current.reliesUntil):
			s.scheduleRetry(tx, current)
		default:
			entry.reliedDomains = nil
		}
	}
}

// GetDeliveredUID returns the UID through which the mail of owner has reached another of the user's addresses, or 0.
// It is 0 for a user with several devices, since one that was offline may not know that address.
func (s *Service) GetDeliveredUID(reader store.Reader, owner address.Address) (uint32, error) {
	current, err := s.loadState(reader, owner)
	if err != nil {
		return 0, err
	}
	uid, err := s.computeDeliveredUID(reader, current)
	if err != nil || uid == 0 {
		return 0, err
	}
	if hasOwnMail, err := s.hasOwnMail(reader, current); err != nil || hasOwnMail {
		return 0, err
	}
	return uid, nil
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

func (s *Service) computeDeliveredUID(reader store.Reader, current *state) (uint32, error) {
	uid := max(current.deliveredUID, current.forwardedUID, s.getForwardedUID(current, 0))
	if uid == 0 {
		return 0, nil
	}
	status, err := s.options.Mailboxes.GetStatus(reader, current.owner)
	return min(uid, status.NextUID-1), err
}
