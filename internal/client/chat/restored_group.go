package chat

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
)

// A restored profile lacks the changes of members since its backup. It cannot take them from a sender whom it does
// not list, and may write before anyone else does. So every device keeps the last changes in the account record.

// recordMemberChanges adds the new entries of members of the group id to the account state.
func (c *Service) recordMemberChanges(tx *store.Tx, id string, members []group.Member) error {
	if len(members) == 0 {
		return nil
	}
	changes := make([]account.MemberChange, len(members))
	for index, member := range members {
		changes[index] = account.MemberChange{Group: id, Member: member.Fingerprint, ChangedAt: member.ChangedAt, IsRemoved: member.Removed, HasLeft: member.HasLeft}
	}
	stored, err := records.LoadAccount(tx)
	if err != nil || !stored.State.RecordMemberChanges(changes) {
		return err
	}
	tx.NotifyWatcher()
	return c.Records.SaveAccount(tx, stored)
}

// listChangedMembers returns the entries that a merge has added, removed or dropped. A group that is new has none.
func listChangedMembers(previous, state *group.Group) (changed []group.Member) {
	if len(previous.Members) == 0 {
		return nil
	}
	for _, member := range state.Members {
		if member.Removed == previous.HasMember(member.Fingerprint) {
			changed = append(changed, member)
		}
	}
	for _, member := range previous.Members {
		if state.FindMember(member.Fingerprint) == nil {
			changed = append(changed, group.Member{Fingerprint: member.Fingerprint, Removed: true})
		}
	}
	return changed
}

// ListMissedMemberChanges returns the recorded changes that a restored profile lacks, as one view per group. Any
// other device gets them in the order of its mail.
func (c *Service) ListMissedMemberChanges(tx *store.Tx) (views []*group.Group, err error) {
	if restored, err := profile.LoadJSONState[string](tx, restoredDeviceStateName); err != nil || restored != string(c.GetDeviceID()) {
		return nil, err
	}
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return nil, err
	}
	states := make(map[string]*group.Group)
	for _, change := range stored.State.MemberChanges {
		state, isLoaded := states[change.Group]
		if !isLoaded {
			if state, _, err = tx.GetGroup(change.Group); err != nil {
				return nil, err
			}
			states[change.Group] = state
		}
		if state == nil || state.ID == "" || change.ChangedAt == 0 {
			continue
		}
		view := &group.Group{ID: state.ID, Name: state.Name, NamedAt: state.NamedAt, Members: []group.Member{
			{Fingerprint: change.Member, ChangedAt: change.ChangedAt, Removed: change.IsRemoved, HasLeft: change.HasLeft},
		}}
		merged := state.Clone()
		if merged.MergeSibling(view); len(listChangedMembers(state, merged)) == 0 {
			continue
		}
		if index := slices.IndexFunc(views, func(other *group.Group) bool { return other.ID == view.ID }); index >= 0 {
			views[index].Members = append(views[index].Members, view.Members...)
		} else {
			views = append(views, view)
		}
	}
	return views, nil
}

// AdoptMemberChanges stores the result of ListMissedMemberChanges. It follows a fetch and a read of the account record.
func (c *Service) AdoptMemberChanges(ctx context.Context) error {
	if views, err := profile.Read(c.Profile, c.ListMissedMemberChanges); err != nil || len(views) == 0 {
		return err
	}
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		views, err := c.ListMissedMemberChanges(tx)
		for _, view := range views {
			err = errors.Join(err, c.MergeSiblingGroup(tx, view, nil))
		}
		return err
	})
}
