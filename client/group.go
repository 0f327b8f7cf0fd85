package client

import (
	"context"

	"example.org/vostok/internal/client/chat"
)

// MaxGroupMembers is the greatest size of a group, the user included.
const MaxGroupMembers = chat.MaxGroupMembers

var (
	// ErrGroupNotFound means that no group matches a query or an ID.
	ErrGroupNotFound = chat.ErrGroupNotFound
	// ErrAmbiguousGroup means that several groups match a query.
	ErrAmbiguousGroup = chat.ErrAmbiguousGroup
	// ErrNotMember means that the user has left the group or was removed.
	ErrNotMember = chat.ErrNotMember
)

// CreateGroup creates a group of the user and the given contacts. They and the
// user's other devices learn of it with its first message.
func (c *Client) CreateGroup(name string, members ...Fingerprint) (Group, error) {
	return c.device.CreateGroup(name, members...)
}

// ListGroups returns all groups, ordered by name and then by ID.
func (c *Client) ListGroups() ([]Group, error) {
	return c.device.ListGroups()
}

// GetGroup returns the group with the given ID, or ErrGroupNotFound.
func (c *Client) GetGroup(groupID string) (Group, error) {
	return c.device.GetGroup(groupID)
}

// FindGroup returns the group that query names: by ID, or by name in any letter
// case. It returns ErrAmbiguousGroup if several have the name.
func (c *Client) FindGroup(query string) (Group, error) {
	return c.device.FindGroup(query)
}

// AddGroupMember adds a contact to a group. Like the other changes of a group, it
// sends a message to the members, in the way that SendDraft does.
func (c *Client) AddGroupMember(ctx context.Context, groupID string, member Fingerprint) (Group, error) {
	return c.device.AddGroupMember(ctx, groupID, member)
}

// RemoveGroupMember removes a member, who is told so. With the user's own
// fingerprint, it leaves the group.
func (c *Client) RemoveGroupMember(ctx context.Context, groupID string, member Fingerprint) (Group, error) {
	return c.device.RemoveGroupMember(ctx, groupID, member)
}

// RenameGroup sets the name of a group.
func (c *Client) RenameGroup(ctx context.Context, groupID string, name string) (Group, error) {
	return c.device.RenameGroup(ctx, groupID, name)
}

// ListGroupsWithBlockedMembers returns the user's groups that a blocked contact is in.
// A member who uses Delta Chat passes the user's new addresses on to that contact.
func (c *Client) ListGroupsWithBlockedMembers() ([]Group, error) {
	return c.device.ListGroupsWithBlockedMembers()
}
