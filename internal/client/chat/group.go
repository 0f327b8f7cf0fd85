package chat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// MaxGroupMembers is the greatest size of a group, the user included.
const MaxGroupMembers = group.MaxMembers

var (
	// ErrGroupNotFound means that no group matches a query or an ID.
	ErrGroupNotFound = errors.New("no such group")
	// ErrAmbiguousGroup means that several groups match a query.
	ErrAmbiguousGroup = errors.New("several groups match")
	// ErrNotMember means that the user has left the group or was removed.
	ErrNotMember = errors.New("you are not a member of the group")

	errGroupFull      = profile.NewArgumentError("the limit is %d members", MaxGroupMembers)
	errEmptyGroupName = profile.NewArgumentError("group name is empty")
)

func newGroup(state *group.Group) types.Group {
	return types.Group{ID: state.ID, Name: state.Name, Members: state.ListMembers()}
}

// CreateGroup creates a group of the user and the given contacts. They and the
// user's other devices learn of it with its first message.
func (c *Service) CreateGroup(name string, members ...profile.Fingerprint) (types.Group, error) {
	state, now := &group.Group{ID: group.NewID()}, group.GetCreationTime()
	if state.Rename(profile.NormalizeName(name), now); state.Name == "" {
		return types.Group{}, errEmptyGroupName
	}
	state.SetMember(c.Fingerprint(), false, now)
	err := c.Store.Update(context.Background(), func(tx *store.Tx) error {
		for _, member := range members {
			if err := c.addMember(tx, state, member, now); err != nil {
				return err
			}
		}
		return tx.PutGroup(state)
	})
	if err != nil {
		return types.Group{}, err
	}
	return newGroup(state), nil
}

func (c *Service) addMember(tx *store.Tx, state *group.Group, fingerprint profile.Fingerprint, now time.Time) error {
	contact, err := contacts.RequireContact(tx, fingerprint)
	if err != nil {
		return err
	}
	isNew := state.FindMember(fingerprint) == nil
	state.SetMember(fingerprint, false, now)
	if !state.HasMember(fingerprint) || (len(state.Members) > MaxGroupMembers && len(state.ListMembers()) > MaxGroupMembers) {
		return fmt.Errorf("group %q is full: %w", state.Name, errGroupFull)
	}
	member := state.FindMember(fingerprint)
	certificate, err := c.ParseCertificate(contact)
	if err == nil && isNew {
		member.SharedLocator = group.GetLocatorID(certificate)
	}
	return errors.Join(err, c.setPublicAddress(tx, member))
}

// setPublicAddress gives member an address if they have none, and replaces one that they may be hiding.
func (c *Service) setPublicAddress(tx *store.Tx, member *group.Member) error {
	public, err := c.findPublicIdentity(tx, member.Fingerprint)
	if member.Address == "" || public.isOutdated {
		member.Address = public.address
	}
	return err
}

// ListGroups returns all groups, ordered by name and then by ID.
func (c *Service) ListGroups() ([]types.Group, error) {
	states, err := profile.Read(c.Profile, (*store.Tx).ListGroups)
	if err != nil {
		return nil, err
	}
	groups := make([]types.Group, len(states))
	for index, state := range states {
		groups[index] = newGroup(state)
	}
	slices.SortStableFunc(groups, func(first, second types.Group) int { return cmp.Compare(first.Name, second.Name) })
	return groups, nil
}

// GetGroup returns the group with the given ID, or ErrGroupNotFound.
func (c *Service) GetGroup(id string) (types.Group, error) {
	state, err := profile.Read(c.Profile, func(tx *store.Tx) (*group.Group, error) { return RequireGroup(tx, id) })
	if err != nil {
		return types.Group{}, err
	}
	return newGroup(state), nil
}

// FindGroup returns the group that query names: by ID, or by name in any letter
// case. It returns ErrAmbiguousGroup if several have the name.
func (c *Service) FindGroup(query string) (types.Group, error) {
	if match, err := c.GetGroup(query); !errors.Is(err, ErrGroupNotFound) {
		return match, err
	}
	groups, err := c.ListGroups()
	matches := slices.DeleteFunc(groups, func(entry types.Group) bool { return !strings.EqualFold(entry.Name, profile.NormalizeName(query)) })
	switch {
	case err != nil:
		return types.Group{}, err
	case len(matches) == 0:
		return types.Group{}, fmt.Errorf("%w: %q", ErrGroupNotFound, query)
	case len(matches) > 1:
		return types.Group{}, fmt.Errorf("%w %q (%d, among them %s and %s)", ErrAmbiguousGroup, query, len(matches), matches[0].ID, matches[1].ID)
	}
	return matches[0], nil
}

// GroupChange edits state at the relay's time now, and returns the message that tells the members.
type GroupChange func(tx *store.Tx, state *group.Group, now time.Time) (text string, headers map[string]string, err error)

// BuildMemberAddition returns the change that adds a contact.
func (c *Service) BuildMemberAddition(member profile.Fingerprint) GroupChange {
	return func(tx *store.Tx, state *group.Group, now time.Time) (string, map[string]string, error) {
		if state.HasMember(member) {
			return "", nil, profile.NewArgumentError("%s is already a member of %q", member, state.Name)
		}
		if err := c.addMember(tx, state, member, now); err != nil {
			return "", nil, err
		}
		return "Added " + describeMember(state, member) + ".", group.BuildMemberHeaders(member, false), nil
	}
}

// BuildMemberRemoval returns the change that removes a member, who is told so. With the user's own
// fingerprint, it leaves the group.
func (c *Service) BuildMemberRemoval(member profile.Fingerprint) GroupChange {
	return func(tx *store.Tx, state *group.Group, now time.Time) (string, map[string]string, error) {
		if !state.HasMember(member) {
			return "", nil, profile.NewArgumentError("%s is not a member of %q", member, state.Name)
		}
		state.SetMember(member, true, now)
		headers := group.BuildMemberHeaders(member, true)
		if member == c.Fingerprint() {
			state.FindMember(member).HasLeft = true
			return "I left the group.", headers, c.recordDeparture(tx, state.ID)
		}
		if err := c.setPublicAddress(tx, state.FindMember(member)); err != nil {
			return "", nil, err
		}
		// The member may hold the invite link.
		return "Removed " + describeMember(state, member) + ".", headers, c.Records.EndInvitation(tx, state.ID, state.FindMember(member).ChangedAt, true)
	}
}

// describeMember uses neither the contact's name, which is private to the user, nor
// their current address, which they may be hiding from a member.
func describeMember(state *group.Group, member profile.Fingerprint) string {
	return cmp.Or(state.FindMember(member).Address.String(), member.String())
}

// BuildRename returns the change that sets the name.
func BuildRename(name string) GroupChange {
	return func(_ *store.Tx, state *group.Group, now time.Time) (string, map[string]string, error) {
		headers := group.BuildRenameHeaders(state.Name)
		if state.Rename(profile.NormalizeName(name), now); state.Name == "" {
			return "", nil, errEmptyGroupName
		}
		return fmt.Sprintf("Renamed the group to %q.", state.Name), headers, nil
	}
}

// QueueGroupChange stores change together with its message, which goes to the members from before and
// after it. now is the result of FetchRelayTime, and orders it among concurrent changes.
func (c *Service) QueueGroupChange(ctx context.Context, id string, change GroupChange, now time.Time) (result types.Group, err error) {
	err = c.Store.Update(ctx, func(tx *store.Tx) error {
		state, err := c.requireMembership(tx, id)
		if err != nil {
			return err
		}
		text, headers, err := change(tx, state, now)
		if err != nil {
			return err
		}
		result = newGroup(state)
		return c.queueMessage(tx, &store.Message{Group: id, Text: text, Details: store.MessageDetails{Headers: headers}}, nil, state)
	})
	if err != nil {
		return types.Group{}, err
	}
	return result, nil
}

// RequireGroup returns a stored group, or ErrGroupNotFound.
func RequireGroup(tx *store.Tx, id string) (*group.Group, error) {
	state, found, err := tx.GetGroup(id)
	if err == nil && !found {
		err = fmt.Errorf("%w: %q", ErrGroupNotFound, id)
	}
	return state, err
}

func (c *Service) requireMembership(tx *store.Tx, id string) (*group.Group, error) {
	state, err := RequireGroup(tx, id)
	if err == nil && !state.HasMember(c.Fingerprint()) {
		err = fmt.Errorf("%w %q", ErrNotMember, state.Name)
	}
	return state, err
}

// recordGroupState keeps state with an outgoing notice of a removal, so that no submission of it
// shows the removed member a later one. All other messages go to current members only.
func recordGroupState(row *store.Message, state *group.Group) {
	if group.GetRemovedMember(row.Details.Headers) != "" {
		row.Details.GroupState = state.Clone()
	}
}

// mergeView stores the view of a group that the received row carries. It returns
// whether the sender may change the group, and the result of listNewcomers.
func (c *Service) mergeView(tx *store.Tx, row store.Message, view *group.View, arrivedAt time.Time, isNew bool) (isMember bool, newcomers []profile.Fingerprint, err error) {
	isRemovedAfterLeaving := false
	var seenErr error
	err = c.updateGroup(tx, view.ID, view, func(state *group.Group) {
		if !view.IsCausal && (view.Subject != "" || view.IsRename || state.IsStale(arrivedAt.Unix())) {
			var seenAt time.Time
			seenAt, seenErr = findLatestSeenDate(tx, row)
			view.LatestSeenAt = max(seenAt.Unix(), 0)
		}
		subject := state.FindMember(view.Subject)
		hasLeft := subject != nil && subject.HasLeft
		wasMember := state.HasMember(c.Fingerprint())
		isMember = !wasMember || state.HasMember(view.Sender)
		if state.Merge(view, c.Fingerprint(), arrivedAt, isNew); isMember {
			newcomers = listNewcomers(wasMember, state, view, c.Fingerprint())
		}
		isRemovedAfterLeaving = hasLeft && isNew && isMember && view.Subject != view.Sender && !view.HasMember(view.Subject)
	})
	if err = errors.Join(err, seenErr); err == nil && isRemovedAfterLeaving {
		err = c.Records.EndInvitation(tx, view.ID, view.SentAt, false)
	}
	return isMember, newcomers, err
}

// MergeSiblingGroup stores the view of a group that another of the user's devices has. A group
// that is new to this device also gets its entry of timers, which no stored message may carry.
func (c *Service) MergeSiblingGroup(tx *store.Tx, received *group.Group, timers map[string]store.Timer) error {
	if received == nil {
		return nil
	}
	_, isKnown, err := tx.GetGroup(received.ID)
	if timer, found := timers[received.ID]; err == nil && found && !isKnown {
		err = tx.PutTimer(received.ID, timer)
	}
	if err != nil {
		return err
	}
	return c.updateGroup(tx, received.ID, &group.View{}, func(state *group.Group) { state.MergeSibling(received) })
}

// updateGroup stores the result of merge, which adds view, or a sibling's state if view is empty. It awaits
// the keys of new members, and withdraws the invite link if a member is removed, as opposed to leaving.
func (c *Service) updateGroup(tx *store.Tx, id string, view *group.View, merge func(*group.Group)) error {
	previous, found, err := tx.GetGroup(id)
	if err != nil {
		return err
	}
	if !found {
		previous = &group.Group{ID: id}
	}
	state := previous.Clone()
	merge(state)
	if err := errors.Join(tx.PutGroup(state), c.recordMemberChanges(tx, id, listChangedMembers(previous, state))); err != nil {
		return err
	}
	if previous.FindMember(c.Fingerprint()) != nil && !previous.HasMember(c.Fingerprint()) && state.HasMember(c.Fingerprint()) {
		// The user has missed the changes of the timer. The next message brings it.
		if err := tx.PutTimer(id, store.Timer{}); err != nil {
			return err
		}
	}
	own := cmp.Or(previous.FindMember(c.Fingerprint()), &group.Member{})
	for _, member := range state.Members {
		stored := previous.FindMember(member.Fingerprint)
		// Nobody who was removed before the user's addition has had the user's link.
		isNewRemoval := stored == nil && (member.ChangedAt >= own.ChangedAt || member.Fingerprint == view.Subject) || stored != nil && (!stored.Removed || stored.HasLeft)
		switch {
		case member.Removed && !member.HasLeft && isNewRemoval:
			err = c.Records.EndInvitation(tx, id, member.ChangedAt, false)
		case !member.Removed && (stored == nil || stored.Removed || stored.Address != member.Address):
			err = c.Contacts.AddGroupMember(tx, member)
		}
		if err != nil {
			return err
		}
	}
	added := slices.DeleteFunc(slices.Clone(state.Members), func(member group.Member) bool { return member.Removed || previous.HasMember(member.Fingerprint) })
	if len(added) == 0 {
		return nil
	}
	return errors.Join(c.addLateMembers(tx, id, added), c.applyEarlyChanges(tx, id))
}

// ListGroupsWithBlockedMembers returns the user's groups that a blocked contact is in.
// A member who uses Delta Chat passes the user's new addresses on to that contact.
func (c *Service) ListGroupsWithBlockedMembers() ([]types.Group, error) {
	return profile.Read(c.Profile, func(tx *store.Tx) (groups []types.Group, err error) {
		isBlocked, err := loadBlockPredicate(tx)
		if err != nil {
			return nil, err
		}
		states, err := tx.ListGroups()
		for _, state := range states {
			for _, member := range state.ListMembers() {
				contact, _, err := tx.GetContact(member)
				if err != nil {
					return nil, err
				}
				if isBlocked(contact) && state.HasMember(c.Fingerprint()) {
					groups = append(groups, newGroup(state))
					break
				}
			}
		}
		return groups, err
	})
}
