package engine

import (
	"context"
	"errors"
	"fmt"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
)

var errUnpublishedWithdrawal = errors.New("the link is withdrawn only on this device, because too few of your relays answer; " +
	"your other devices and a restored backup still answer it until you repeat this or 'vostok sync' succeeds")

// GetInviteLink is the method of package client. It first reads what siblings have withdrawn.
func (c *Client) GetInviteLink(groupID string) (string, error) {
	if err := c.checkRemoval(context.Background()); err != nil {
		return "", err
	}
	c.verifyRestoredLinks(context.Background())
	return c.Chat.GetInviteLink(groupID)
}

// readWithdrawals merges at least half of the copies of the account record, which shows every published
// end of a link. Otherwise it returns a profile.RelayFailure. A device that has never had a sibling, and has
// no link of a backup to verify, has ended each link itself, so one copy is enough.
func (c *Client) readWithdrawals(ctx context.Context) error {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return err
	}
	proxy := c.Records.NewRecordProxy()
	readCtx, cancel := context.WithTimeout(ctx, proxy.GetMergeTimeout())
	defer cancel()
	hosts := a.ListRecordHosts()
	results, err := proxy.MergeCopies(readCtx, a, hosts)
	if err != nil {
		return err
	}
	if err := c.applyCopies(ctx, results); err != nil {
		return err
	}
	readCount, hostCount := 0, len(hosts)
	for _, result := range results {
		if result.Err == nil {
			readCount++
		} else if a.Progress.Copies[result.Host].IsUnsupported || errors.Is(result.Err, api.ErrUnsupported) {
			hostCount--
		}
	}
	if a, err = c.Records.ReadAccount(); err != nil {
		return err
	}
	unverified, err := profile.Read(c.Profile, c.Records.ListUnverifiedInvitations)
	if err != nil {
		return err
	}
	if isOnlyWriter := readCount > 0 && len(unverified) == 0 && !a.State.HasSiblings(); 2*readCount < hostCount && !isOnlyWriter {
		return profile.RelayFailure{Err: fmt.Errorf("%d of %d copies of the account record could be read, which may miss the end of an invite link", readCount, hostCount)}
	}
	return c.Devices.CheckDeviceLinked(ctx)
}

// verifyRestoredLinks precedes a fetch, which drops the requests for links that are not known to be valid.
func (c *Client) verifyRestoredLinks(ctx context.Context) {
	unverified, err := profile.Read(c.Profile, c.Records.ListUnverifiedInvitations)
	if err == nil && len(unverified) > 0 {
		err = c.readWithdrawals(ctx)
	}
	c.LogFailure(ctx, "verify the invite links of the backup", err)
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

// publishInviteEnd writes the account record if this account has ended a link to groupID or left it, so that no
// restore revives the link or a join. It follows a refresh. Sync and Run make up for a failure.
func (c *Client) publishInviteEnd(ctx context.Context, groupID string) {
	a, err := c.Records.ReadAccount()
	if err == nil && a.State.GetInviteEndCount(groupID)+a.State.GetDepartureCount(groupID) > 0 {
		ctx, cancel := context.WithTimeout(ctx, changeRefreshTimeout)
		defer cancel()
		_, err = c.announceChange(ctx, move.Request{HasFetched: true})
	}
	c.LogFailure(ctx, "record the end of the invite link", err)
}
