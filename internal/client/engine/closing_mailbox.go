package engine

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/vostok/internal/client/store"
)

// syncClosingMailbox reads the mailbox of an ended drain to its end, and then forgets it. If failed
// logins have postponed that, it only returns the time of the next attempt.
func (c *Client) syncClosingMailbox(ctx context.Context, mailbox store.Mailbox, open mailboxOpener) (next time.Time, _ error) {
	attempt, err := c.Drains.PlanLastFetch(mailbox.Address)
	if err != nil || !attempt.PostponedUntil.IsZero() {
		return attempt.PostponedUntil, err
	}
	reader, err := c.fetchMailbox(ctx, mailbox, func(ctx context.Context, mailbox store.Mailbox) (reader *mailboxReader, err error) {
		if err = attempt.VerifyRelay(ctx, mailbox.Password); err == nil {
			reader, err = open(ctx, mailbox)
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrDatabase) {
			err = errors.Join(err, attempt.RecordLoginFailure(ctx, err))
		}
		return reader, err
	})
	hasUnfetchedMail := false
	if err == nil {
		defer reader.Close()
		hasUnfetchedMail, err = reader.HasUnfetchedMail(ctx)
	}
	if err != nil {
		return next, errors.Join(fmt.Errorf("fetch mail of %s: %w", mailbox.Address, err), c.recordFetchFailure(ctx, mailbox.Address, err))
	}
	if err = c.reportFetch(ctx, mailbox, reader); hasUnfetchedMail {
		return next, errors.Join(err, fmt.Errorf("fetch mail of %s: the relay has a message that it has not served yet", mailbox.Address))
	}
	// Without the acknowledgement, the relay only keeps the mail longer.
	return next, errors.Join(err, attempt.Finish(ctx))
}
