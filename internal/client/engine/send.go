package engine

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/devices"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// The exported methods of this file are those of package client. Each validates its arguments and calls send.

// slowProbeTimeout is as long as a submission waits for its connection, in real time.
const slowProbeTimeout = 40 * time.Second

// send fetches the waiting mail, calls queue, and submits what that has saved, unless mail is unread. A failure to
// submit is only logged, because Sync and Run make up for it.
func (c *Client) send(ctx context.Context, queue func(context.Context) error) error {
	return c.sendWith(ctx, queue, c.submitQueued)
}

// sendWith is send with another function for the submission.
func (c *Client) sendWith(ctx context.Context, queue, submit func(context.Context) error) error {
	if deferred, isDeferred := ctx.Value(deferredSubmissionKey{}).(deferredCall); isDeferred {
		return deferred.save(ctx, c, queue)
	}
	// The connections of refresh stay open until ctx ends, and carry the submission.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result, err := c.refresh(ctx, refreshForSend)
	if err != nil {
		return err
	}
	readErr := result.unreadErr
	if !result.isComplete && readErr == nil {
		if readErr = errOffline; !c.isRunRetrying() {
			readErr = c.refreshIfOnline(ctx, sendRefreshTimeout)
		}
		if _, isRelayFailure := errors.AsType[profile.RelayFailure](readErr); readErr != nil && !isRelayFailure && !errors.Is(readErr, errOffline) {
			return readErr
		}
	}
	c.sendCount.Add(1)
	defer c.sendCount.Add(-1)
	if err := queue(ctx); err != nil || c.isRunRetrying() {
		return err
	}
	if errors.Is(readErr, errOffline) { // With the work saved, a slow relay gets as long as a submission would wait.
		readErr = c.refreshIfOnline(ctx, slowProbeTimeout)
	}
	if !result.isComplete { // The device's own clock decides only after the last attempt to reach a relay.
		c.eraseExpiredMessages(ctx)
	}
	if readErr == nil {
		readErr = submit(ctx)
	}
	c.LogFailure(ctx, "submit messages", readErr)
	return nil
}

// isRunRetrying reports whether Run is active while no relay of the user works. A submission would
// then wait for Run's attempt, and afterwards for the timeouts of its own.
func (c *Client) isRunRetrying() bool {
	if !c.isRunning() {
		return false
	}
	ownRelays, err := profile.Read(c.Profile, (*store.Tx).LoadOwnRelays)
	return err == nil && !ownRelays.HasWorkingRoute()
}

// sendUpdate is send for one transaction.
func (c *Client) sendUpdate(ctx context.Context, update func(*store.Tx) error) error {
	return c.send(ctx, func(ctx context.Context) error { return c.Store.Update(ctx, update) })
}

// submitQueued follows a refresh.
func (c *Client) submitQueued(ctx context.Context) error {
	if err := c.Outgoing.SubmitNew(ctx); err != nil {
		return err
	}
	c.LogFailure(ctx, "resend earlier messages", c.resendAfterChanges(ctx))
	return nil
}

// Send is SendDraft for a text to one contact.
func (c *Client) Send(ctx context.Context, contact profile.Fingerprint, text string) (types.Message, error) {
	return c.SendDraft(ctx, types.Draft{Contact: contact, Text: text})
}

// SendDraft returns an error only if the message was not saved.
func (c *Client) SendDraft(ctx context.Context, draft types.Draft) (types.Message, error) {
	messages, err := c.SendDrafts(ctx, []types.Draft{draft})
	if err != nil {
		return types.Message{}, err
	}
	return messages[0], nil
}

// SendDrafts saves all drafts before it submits any. With an error, it returns the messages
// that it has saved, which stay queued.
func (c *Client) SendDrafts(ctx context.Context, drafts []types.Draft) (messages []types.Message, err error) {
	err = c.send(ctx, func(ctx context.Context) error {
		for _, draft := range drafts {
			message, err := c.Chat.QueueDraft(ctx, draft)
			if err != nil {
				return err
			}
			messages = append(messages, message)
		}
		return nil
	})
	if err != nil {
		return messages, err
	}
	for index, queued := range messages {
		submitted, err := c.GetMessage(queued.ID)
		if c.LogFailure(ctx, "read message state", err); err == nil {
			messages[index] = submitted
		}
	}
	return messages, nil
}

// EditMessage replaces the text of one of the user's messages, for everyone.
func (c *Client) EditMessage(ctx context.Context, id int64, text string) error {
	if err := chat.ValidateEdit(text); err != nil {
		return err
	}
	return c.sendAmendment(ctx, id, store.KindEdit, text)
}

// ReactToMessage sets the user's reaction to a message.
func (c *Client) ReactToMessage(ctx context.Context, id int64, text string) error {
	reaction, err := chat.ParseReaction(text)
	if err != nil {
		return err
	}
	return c.sendAmendment(ctx, id, store.KindReaction, reaction)
}

// DeleteMessage erases a message. One of the user's own is deleted for everyone, if the user
// can still write to its chat. Any other is deleted on this device only.
func (c *Client) DeleteMessage(ctx context.Context, id int64) (isForEveryone bool, err error) {
	message, err := c.GetMessage(id)
	if err != nil {
		return false, err
	}
	if message.Outgoing {
		if err := c.sendAmendment(ctx, id, store.KindDeletion, ""); !errors.Is(err, chat.ErrContactBlocked) && !errors.Is(err, chat.ErrNotMember) {
			return err == nil, err
		}
	}
	return false, c.Store.Update(ctx, func(tx *store.Tx) error { return c.Chat.DeleteOnThisDevice(tx, id) })
}

func (c *Client) sendAmendment(ctx context.Context, id int64, kind store.MessageKind, text string) error {
	return c.sendUpdate(ctx, func(tx *store.Tx) error { return c.Chat.QueueAmendment(tx, id, kind, text) })
}

// SetTimer makes the later messages of target disappear after duration, or never if that is 0.
func (c *Client) SetTimer(ctx context.Context, target types.Chat, duration time.Duration) error {
	if err := chat.ValidateTimer(target, duration); err != nil {
		return err
	}
	return c.sendUpdate(ctx, func(tx *store.Tx) error { return c.Chat.QueueTimerChange(tx, target, duration) })
}

// Join accepts an invite link. Sync or Run completes the exchange.
func (c *Client) Join(ctx context.Context, link string) (types.Invitation, error) {
	join, err := c.Chat.ParseJoin(link)
	if err != nil {
		return types.Invitation{}, err
	}
	err = c.sendWith(ctx, func(ctx context.Context) error {
		return c.Store.Update(ctx, func(tx *store.Tx) error { return c.Chat.QueueJoin(tx, join) })
	}, func(ctx context.Context) error {
		_, err := c.Chat.SubmitHandshakes(ctx)
		return errors.Join(err, c.submitQueued(ctx))
	})
	if err != nil {
		return types.Invitation{}, err
	}
	return join.Describe(), nil
}

// AddGroupMember adds a contact to a group.
func (c *Client) AddGroupMember(ctx context.Context, id string, member profile.Fingerprint) (types.Group, error) {
	return c.sendGroupChange(ctx, id, c.Chat.BuildMemberAddition(member))
}

// RenameGroup sets the name of a group.
func (c *Client) RenameGroup(ctx context.Context, id, name string) (types.Group, error) {
	return c.sendGroupChange(ctx, id, chat.BuildRename(name))
}

// RemoveGroupMember also publishes the end of the invite link, over the same connections.
func (c *Client) RemoveGroupMember(ctx context.Context, id string, member profile.Fingerprint) (changed types.Group, err error) {
	isPublished := false
	err = c.sendWith(ctx, func(ctx context.Context) (err error) {
		if member == c.Fingerprint() {
			if err := c.Chat.WaitBeforeDeparture(ctx, id); err != nil {
				return err
			}
		}
		changed, err = c.queueGroupChange(ctx, id, c.Chat.BuildMemberRemoval(member))
		return err
	}, func(ctx context.Context) error {
		defer c.publishInviteEnd(ctx, id)
		isPublished = true
		return c.submitQueued(ctx)
	})
	if !isPublished && !errors.Is(err, devices.ErrDeviceRemoved) {
		c.publishInviteEnd(ctx, id)
	}
	return changed, err
}

func (c *Client) sendGroupChange(ctx context.Context, id string, change chat.GroupChange) (changed types.Group, err error) {
	err = c.send(ctx, func(ctx context.Context) (err error) {
		changed, err = c.queueGroupChange(ctx, id, change)
		return err
	})
	return changed, err
}

func (c *Client) queueGroupChange(ctx context.Context, id string, change chat.GroupChange) (types.Group, error) {
	now, err := c.Chat.FetchRelayTime(ctx)
	if err != nil {
		return types.Group{}, err
	}
	return c.Chat.QueueGroupChange(ctx, id, change, now)
}
