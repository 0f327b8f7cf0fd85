package client

import (
	"context"
	"fmt"
	"time"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

// headerAccountSync marks a mail from the user's own key whose attachment is the
// account state, as in the account record.
const headerAccountSync = "vostok-account-sync"

// buildStateMail returns a mail with state and without recipients.
func (c *Client) buildStateMail(state *account.State) (outgoingMail, error) {
	encoded, err := state.MarshalCompressed()
	if err != nil {
		return outgoingMail{}, err
	}
	return readProfile(c, func(tx *store.Tx) (outgoingMail, error) {
		return c.newOutgoingMail(tx, pgpmime.Message{
			MessageID:   pgpmime.NewMessageID(),
			Date:        c.clock.Now(),
			Headers:     map[string]string{headerAccountSync: "1"},
			Attachments: []pgpmime.Attachment{{FileName: "account", MediaType: "application/octet-stream", Data: encoded}},
		})
	})
}

// mailAccountState tells the siblings by mail what the account record cannot,
// because a stock relay keeps no copy of it.
func (c *Client) mailAccountState(ctx context.Context, a *announce.Account) error {
	if !announce.NeedsStateMail(a) {
		return nil
	}
	mail, err := c.buildStateMail(a.State)
	if err != nil {
		return err
	}
	// A sibling may know only the addresses that are draining.
	var addresses []Address
	for _, mailbox := range a.ListMailboxes() {
		addresses = append(addresses, mailbox.Address)
	}
	mail.addRecipient(mail.certificate, addresses)
	if _, _, err := c.submitMail(ctx, mail); err != nil {
		return relayFailure{fmt.Errorf("send the relay list to your other devices: %w", err)}
	}
	return c.updateAccount(ctx, func(_ *store.Tx, stored *announce.Account, _ time.Time) error {
		stored.Progress.MailedDigest = a.State.Digest()
		return nil
	})
}

// applyAccountSync merges the state in a mail that the user's key has signed.
func (c *Client) applyAccountSync(tx *store.Tx, incoming *incomingMail) error {
	attachments := incoming.received.Attachments
	if len(attachments) != 1 {
		incoming.err = fmt.Errorf("account state from another device has %d attachments, expected 1", len(attachments))
		return nil
	}
	var state *account.State
	if state, incoming.err = account.ParseCompressed(attachments[0].Data); incoming.err != nil {
		return nil
	}
	stored, err := loadAccount(tx)
	if err != nil {
		return err
	}
	announce.ApplyStateMail(&stored.Account, state, c.getCorrectedTime(&stored.Account))
	tx.NotifyWatcher()
	return c.saveAccount(tx, stored)
}
