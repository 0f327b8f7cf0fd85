package engine

import (
	"context"
	"errors"

	"example.org/vostok/internal/client/move"
)

var errUnpublishedWithdrawal = errors.New("the link is withdrawn only on this device, because too few of your relays answer; " +
	"your other devices and a restored backup still answer it until you repeat this or 'vostok sync' succeeds")

// GetInviteLink is the method of package client. It first reads what siblings have withdrawn.
func (c *Client) GetInviteLink(groupID string) (string, error) {
	if err := c.checkRemoval(context.Background()); err != nil {
		return "", err
	}
	return c.Chat.GetInviteLink(groupID)
}

// WithdrawInviteLink is the method of package client, which also tells the siblings. Sync and Run
// make up for a failure to do so.
func (c *Client) WithdrawInviteLink(groupID string) error {
	ctx, cancel := context.WithTimeout(context.Background(), changeRefreshTimeout)
	defer cancel()
	if err := c.checkRemoval(ctx); err != nil {
		return err
	}
	if err := c.Chat.WithdrawInviteLink(groupID); err != nil {
		return err
	}
	_, err := c.announceChange(ctx, move.Request{IsForced: true})
	c.LogFailure(context.Background(), "withdraw the link on your other devices", err)
	a, err := c.Records.ReadAccount()
	// Without a record relay, a restore ends all links.
	if err == nil && !a.IsPublished() && (a.State.HasSiblings() || len(a.State.ListRecordRelays()) > 0) {
		return errUnpublishedWithdrawal
	}
	return err
}

// publishInviteEnd writes the account record if this account has ended a link to groupID, so that no
// restore revives the link. It follows a refresh. Sync and Run make up for a failure.
func (c *Client) publishInviteEnd(ctx context.Context, groupID string) {
	a, err := c.Records.ReadAccount()
	if err == nil && a.State.GetInviteEndCount(groupID) > 0 {
		ctx, cancel := context.WithTimeout(ctx, changeRefreshTimeout)
		defer cancel()
		_, err = c.announceChange(ctx, move.Request{HasFetched: true})
	}
	c.LogFailure(ctx, "record the end of the invite link", err)
}
