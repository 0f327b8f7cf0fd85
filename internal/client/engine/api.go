package engine

import (
	"context"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/devices"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
)

// AddGroupMember is the method of package client, which reads before it acts.
func (c *Client) AddGroupMember(ctx context.Context, id string, member profile.Fingerprint) (chat.Group, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx, err := c.refresh(ctx, sendRefreshTimeout)
	if err != nil {
		return chat.Group{}, err
	}
	return c.Chat.AddGroupMember(ctx, id, member)
}

// RemoveGroupMember is the method of package client, which reads before it acts.
func (c *Client) RemoveGroupMember(ctx context.Context, id string, member profile.Fingerprint) (chat.Group, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx, err := c.refresh(ctx, sendRefreshTimeout)
	if err != nil {
		return chat.Group{}, err
	}
	return c.Chat.RemoveGroupMember(ctx, id, member)
}

// RenameGroup is the method of package client, which reads before it acts.
func (c *Client) RenameGroup(ctx context.Context, id string, name string) (chat.Group, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx, err := c.refresh(ctx, sendRefreshTimeout)
	if err != nil {
		return chat.Group{}, err
	}
	return c.Chat.RenameGroup(ctx, id, name)
}

// Send is SendDraft for a text to one contact.
func (c *Client) Send(ctx context.Context, contact profile.Fingerprint, text string) (chat.Message, error) {
	return c.SendDraft(ctx, chat.Draft{Contact: contact, Text: text})
}

// SendDraft is the method of package client, which reads before it acts.
func (c *Client) SendDraft(ctx context.Context, draft chat.Draft) (chat.Message, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx, err := c.refresh(ctx, sendRefreshTimeout)
	if err != nil {
		return chat.Message{}, err
	}
	return c.Chat.SendDraft(ctx, draft)
}

// Move is the method of package client, which also confirms the drains.
func (c *Client) Move(ctx context.Context, relay string, options move.Options) (move.ChangeResult, error) {
	ctx, cancel := context.WithCancel(profile.WithSkipList(ctx, &profile.SkipList{}))
	defer cancel()
	result, err := c.Moves.Move(ctx, relay, options)
	return c.confirmDrains(ctx, result, err)
}

// AddAddress is the method of package client, which also confirms the drains.
func (c *Client) AddAddress(ctx context.Context, relay string) (move.ChangeResult, error) {
	ctx, cancel := context.WithCancel(profile.WithSkipList(ctx, &profile.SkipList{}))
	defer cancel()
	result, err := c.Moves.AddAddress(ctx, relay)
	return c.confirmDrains(ctx, result, err)
}

// RemoveAddress is the method of package client, which also confirms the drains.
func (c *Client) RemoveAddress(ctx context.Context, text string) (move.ChangeResult, error) {
	ctx, cancel := context.WithCancel(profile.WithSkipList(ctx, &profile.SkipList{}))
	defer cancel()
	result, err := c.Moves.RemoveAddress(ctx, text)
	return c.confirmDrains(ctx, result, err)
}

// ExportDevice is the method of package client, which reads before it acts.
func (c *Client) ExportDevice(ctx context.Context, path string) error {
	if err := c.refreshAccount(ctx); err != nil {
		return err
	}
	return c.Devices.ExportDevice(ctx, path)
}

// RemoveDevice is the method of package client, which reads before it acts.
func (c *Client) RemoveDevice(ctx context.Context, query string) (devices.Device, error) {
	if err := c.refreshAccount(ctx); err != nil {
		return devices.Device{}, err
	}
	return c.Devices.RemoveDevice(ctx, query)
}
