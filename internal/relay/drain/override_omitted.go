package drain

import (
	"context"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// A user may add the old address again because the target is blocked for them. What their catch-up omits therefore
// returns to the end of the mailbox, unless a target reports its fetch within fetchReportDelay.

// omittedMail is the chat through lastUID that a catch-up has omitted, with the state of its override at that time.
type omittedMail struct {
	fetchCheckState
	lastUID uint32
}

// limitOmission lowers lastUID to the mail whose fetch a target can report, and schedules the check of that.
func (s *Service) limitOmission(ctx context.Context, asked *state, lastUID uint32) (uint32, error) {
	if asked.idSalt == "" || lastUID <= asked.omitted.lastUID {
		return lastUID, nil
	}
	omitted := omittedMail{asked.fetchCheckState, lastUID}
	if earlier := asked.omitted; earlier.fetchCheckAt.IsZero() {
		omitted.fetchedUID = max(omitted.fetchedUID, earlier.lastUID)
	} else if earlier.idSalt != asked.idSalt { // The check of an earlier override is outstanding.
		return earlier.lastUID, nil
	} else {
		omitted.fetchedUID = max(omitted.fetchedUID, earlier.fetchedUID)
	}
	skipped, err := s.queryOmittedMail(ctx, asked.owner, omitted)
	if index := slices.IndexFunc(skipped, func(message skippedMessage) bool { return message.status < statusStored }); index >= 0 {
		omitted.lastUID, skipped = skipped[index].uid-1, skipped[:index]
	}
	if omitted.advanceFetchedUID(skipped); err != nil || omitted.lastUID <= asked.omitted.lastUID {
		return omitted.lastUID, err
	}
	// The catch-up goes on after a failure, as on a full disk, and then omits nothing.
	if s.options.Store.Update(ctx, func(tx *store.Tx) error {
		return s.modifyState(tx, asked.owner, func(current *state) error {
			current.omitted = omitted
			current.omitted.fetchCheckAt = s.options.Clock.Now().Add(fetchReportDelay)
			s.timers.Add(tx, current.omitted.fetchCheckAt, []byte(current.owner))
			return nil
		})
	}) != nil {
		return 0, nil //nolint:nilerr // See above.
	}
	return omitted.lastUID, nil
}

func (s *Service) queryOmittedMail(ctx context.Context, owner address.Address, omitted omittedMail) (skipped []skippedMessage, _ error) {
	err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		skipped, err = s.listUnfetchedChat(reader, owner, &omitted.fetchCheckState, uidRange{omitted.fetchedUID + 1, omitted.lastUID})
		return err
	})
	s.queryFetches(ctx, &omitted.fetchCheckState, skipped)
	return skipped, err
}

func (s *Service) isOmissionCheckDue(current *state) bool {
	return !current.omitted.fetchCheckAt.IsZero() && !s.options.Clock.Now().Before(current.omitted.fetchCheckAt)
}

// checkOmittedMail runs the check of asked, which is due.
func (s *Service) checkOmittedMail(ctx context.Context, asked *state) error {
	skipped, err := s.queryOmittedMail(ctx, asked.owner, asked.omitted)
	if err != nil {
		return err
	}
	var unfetchedUIDs []uint32
	for _, message := range skipped {
		if message.status != statusFetched {
			unfetchedUIDs = append(unfetchedUIDs, message.uid)
		}
	}
	return s.options.Store.Update(ctx, func(tx *store.Tx) error {
		return s.modifyState(tx, asked.owner, func(current *state) error {
			if !s.isOmissionCheckDue(current) {
				return nil
			}
			current.omitted.fetchCheckState = fetchCheckState{}
			return s.options.Mailboxes.MoveToEnd(tx, current.owner, unfetchedUIDs)
		})
	})
}
