package engine

import (
	"context"
	"errors"
	"fmt"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// A fetch has one of three results. Without an error, the mailbox is read. With an unreadError, it has
// mail that may remove a member, block a contact or change an address, so no message may be
// submitted. With any other error it is unreachable, which delays nothing.

// unreadError is the failure of a fetch that has followed a login and has left mail in the mailbox.
type unreadError struct{ error }

func (e unreadError) Unwrap() error { return e.error }

// errBacklogRead ends a fetch at the mail that has arrived since the login, so that a flood stops no submission.
var errBacklogRead = errors.New("the mail from before the login is stored")

// markUnread returns the failure of a fetch on reader, as an unreadError unless the backlog of the login is stored.
func markUnread(reader *mailboxReader, failure error) error {
	if lastUID := reader.GetLastAssignedUID(); lastUID != 0 && reader.lastUID >= lastUID {
		return failure
	}
	return unreadError{failure}
}

// findUnreadMail returns a profile.RelayFailure if the results of the fetcher forbid a submission. Mail goes to every
// current address and a draining one forwards it, so a relay that breaks off counts only while no current mailbox is read.
func (p *mailboxFetcher) findUnreadMail() error {
	var relayErr error
	hasReadCurrent := false
	for mailbox, result := range p.errors {
		if mailbox.Draining || mailbox.Closing {
			continue
		}
		hasReadCurrent = hasReadCurrent || *result == nil
		if unread, isUnread := errors.AsType[unreadError](*result); isUnread {
			err := profile.RelayFailure{Err: fmt.Errorf("the mail that waits on %s must be read first: %w", mailbox.Address.Domain(), unread)}
			if errors.Is(unread, store.ErrDatabase) || errors.Is(unread, errFetchInProgress) || errors.Is(unread, context.Canceled) {
				return err
			}
			relayErr = err
		}
	}
	if hasReadCurrent {
		return nil
	}
	return relayErr
}
