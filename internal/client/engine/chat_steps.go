package engine

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// syncChat is the part of Sync that follows the fetch and concerns the content of chats.
func (c *Client) syncChat(ctx context.Context) error {
	_, verifyErr := c.retryUnverifiedMail(ctx)
	_, expiryErr := c.Chat.DeleteExpiredMessages(ctx)
	_, handshakeErr := c.Chat.SubmitHandshakes(ctx)
	return errors.Join(verifyErr, expiryErr, handshakeErr)
}

// admitJoiners answers the queued requests to join. If there are any, it first calls readChanges,
// whose result may withdraw their links.
func (c *Client) admitJoiners(ctx context.Context, readChanges func(context.Context) error) error {
	if hasWork, err := profile.Read(c.Profile, chat.HasAdmissions); err != nil || !hasWork {
		return err
	}
	if err := readChanges(ctx); err != nil {
		return err
	}
	if err := c.readWithdrawals(ctx); err != nil {
		return err
	}
	return c.Chat.AdmitJoiners(ctx)
}

// submitHandshakes is the step of Run, which reads before it sends.
func (c *Client) submitHandshakes(ctx context.Context) (time.Time, error) {
	admissionErr := c.admitJoiners(ctx, c.readBeforeSending)
	next, err := c.submitDueHandshakes(ctx)
	return next, errors.Join(admissionErr, err)
}

func (c *Client) submitDueHandshakes(ctx context.Context) (time.Time, error) {
	handshakes, err := profile.Read(c.Profile, (*store.Tx).ListHandshakes)
	if err != nil || len(handshakes) == 0 {
		return time.Time{}, err
	}
	if dueAt := handshakes[0].DueAt; dueAt.After(c.Clock.Now()) {
		return dueAt, nil
	}
	if err := c.readBeforeSending(ctx); err != nil {
		return time.Time{}, err
	}
	return c.Chat.SubmitHandshakes(ctx)
}

// retryUnverifiedMail applies the kept mail whose sender's certificate has arrived or changed.
func (c *Client) retryUnverifiedMail(ctx context.Context) (time.Time, error) {
	for {
		kept, err := profile.Read(c.Profile, func(tx *store.Tx) (store.UnverifiedMail, error) {
			kept, _, err := tx.GetDueUnverifiedMail()
			return kept, err
		})
		if err != nil || kept.ID == 0 {
			return time.Time{}, err
		}
		err = c.Chat.DecodeBatch([]fetch.Message{{Raw: kept.Raw, ArrivedAt: kept.ArrivedAt}}, func(mails []chat.IncomingMail) error {
			return c.commitMails(ctx, mails, func(tx *store.Tx, mails []chat.IncomingMail) error {
				if err := tx.DeleteUnverifiedMail(kept.ID); err != nil {
					return err
				}
				return c.applyMail(tx, "", &mails[0])
			})
		})
		if err != nil {
			return time.Time{}, err
		}
	}
}

// newMessageReporter returns the step of Run that reports the messages which other processes
// store from now on.
func (c *Client) newMessageReporter() func(context.Context) (time.Time, error) {
	c.LogFailure(context.Background(), "follow other processes", c.Chat.FollowOtherProcesses(context.Background()))
	return func(ctx context.Context) (time.Time, error) {
		return time.Time{}, c.Store.Update(ctx, func(tx *store.Tx) error { return c.Chat.ReportForeignMessages(tx, nil) })
	}
}
