package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

// contentError means that a mail could not be applied although the profile works. Reading the
// mail again would fail again, and block all later mail.
type contentError struct {
	uid   uint32
	cause error
}

func (e *contentError) Error() string { return "cannot store the message: " + e.cause.Error() }

// commitMails passes a copy of mails to apply in a transaction. After a contentError it repeats
// the transaction up to the failed mail, whose Err it sets, and continues with the rest.
func (c *Client) commitMails(ctx context.Context, mails []chat.IncomingMail, apply func(*store.Tx, []chat.IncomingMail) error) error {
	for length := len(mails); length > 0; {
		err := c.Store.Update(ctx, func(tx *store.Tx) error {
			return c.Chat.ReportForeignMessages(tx, func() error { return apply(tx, slices.Clone(mails[:length])) })
		})
		if failure, isContent := errors.AsType[*contentError](err); isContent {
			length = 1 + slices.IndexFunc(mails, func(mail chat.IncomingMail) bool { return mail.UID == failure.uid })
			mails[length-1].Err = failure
			continue
		}
		if err != nil {
			return err
		}
		mails, length = mails[length:], len(mails)-length
	}
	return nil
}

// applyMail stores the effects of one mail; what is wrong with the mail goes into incoming.Err.
// It fails with store.ErrDatabase or a contentError. A mail that was decrypted and cannot be
// used is kept, because the acknowledgement deletes the relay's copy.
func (c *Client) applyMail(tx *store.Tx, mailbox profile.Address, incoming *chat.IncomingMail) (err error) {
	if _, hasFailed := errors.AsType[*contentError](incoming.Err); hasFailed || errors.Is(incoming.Err, pgpmime.ErrUnreadableContent) {
		return tx.PutUnverifiedMail(store.UnverifiedMail{ArrivedAt: incoming.ArrivedAt, Raw: incoming.Raw})
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
		if err != nil && !errors.Is(err, store.ErrDatabase) {
			err = &contentError{uid: incoming.UID, cause: err}
		}
	}()
	return c.applyContent(tx, mailbox, incoming)
}
