package chat

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/invitation"
)

// findInvitation returns nil unless token is that of a valid link.
func (c *Service) findInvitation(tx *store.Tx, token string) (*store.Invitation, error) {
	invitations, err := c.Records.ListValidInvitations(tx)
	if index := slices.IndexFunc(invitations, func(entry store.Invitation) bool { return entry.Token == token }); index >= 0 {
		return &invitations[index], nil
	}
	return nil, err
}

// GetInviteLink returns the link with which anyone can become the user's contact or, with the
// ID of a group, join that group. Delta Chat opens it too. This device answers it whenever it
// syncs, until WithdrawInviteLink or the removal of a member of the group.
func (c *Service) GetInviteLink(groupID string) (string, error) {
	link := invitation.Link{Fingerprint: c.Fingerprint(), Name: c.Name, Group: groupID}
	err := c.Store.Update(context.Background(), func(tx *store.Tx) error {
		if groupID != "" {
			state, err := c.requireMembership(tx, groupID)
			if err != nil {
				return err
			}
			link.GroupName = cmp.Or(profile.NormalizeName(state.Name), groupID)
		}
		own, certificateErr := profile.GetOwnCertificate(tx)
		stored, err := records.LoadAccount(tx)
		if err := cmp.Or(certificateErr, err); err != nil {
			return err
		}
		link.Token, err = c.ensureInvitation(tx, groupID)
		link.Addresses, link.Locator = own.RelayList().Addresses, c.Records.DeriveInvitationLocator(stored.State, link.Token).Locator
		return err
	})
	if err != nil {
		return "", err
	}
	return link.String(), nil
}

// ensureInvitation returns the token of the valid link to groupID, and writes only if there is none.
func (c *Service) ensureInvitation(tx *store.Tx, groupID string) (token string, err error) {
	stored, accountErr := records.LoadAccount(tx)
	invitations, err := c.Records.ListValidInvitations(tx)
	if err := cmp.Or(accountErr, err); err != nil {
		return "", err
	}
	if index := slices.IndexFunc(invitations, func(entry store.Invitation) bool { return entry.Group == groupID }); index >= 0 {
		return invitations[index].Token, nil
	}
	unverified, err := c.Records.ListUnverifiedInvitations(tx)
	if index := slices.IndexFunc(unverified, func(entry store.Invitation) bool { return entry.Group == groupID }); index >= 0 {
		return unverified[index].Token, nil
	} else if err != nil {
		return "", err
	}
	// A sibling that reads an earlier removal late then raises the count no further.
	state, found, err := tx.GetGroup(groupID)
	if found && stored.State.RecordInviteEnd(groupID, state.GetLastRemovalTime()) {
		tx.NotifyWatcher()
		err = c.Records.SaveAccount(tx, stored)
	}
	if err != nil {
		return "", err
	}
	token = strings.ToLower(rand.Text())
	return token, tx.PutInvitation(store.Invitation{Group: groupID, Token: token, Scope: c.Records.FormatInvitationScope(stored.State, groupID)})
}

// WithdrawInviteLink invalidates what GetInviteLink has returned for groupID on any device. The
// revision is the time, so that it also exceeds one that this device has not seen.
func (c *Service) WithdrawInviteLink(groupID string) error {
	return c.Store.Update(context.Background(), func(tx *store.Tx) error {
		if err := c.Records.WithdrawInvitations(tx, groupID, c.Clock.Now().UnixMilli()); err != nil {
			return err
		}
		// With the replacement stored, the GetInviteLink that follows cannot fail on a full disk.
		_, err := c.ensureInvitation(tx, groupID)
		return err
	})
}

// Join is an invite link of another user, from Vostok or Delta Chat.
type Join struct {
	link invitation.Link
	text string
}

// ParseJoin checks the invite link text.
func (c *Service) ParseJoin(text string) (Join, error) {
	link, err := invitation.Parse(text)
	if err != nil {
		return Join{}, profile.NewArgumentError("%w", err)
	}
	if link.Fingerprint == c.Fingerprint() {
		return Join{}, profile.NewArgumentError("the invite link is your own")
	}
	return Join{link, text}, nil
}

// Describe returns the inviter and the group.
func (j Join) Describe() types.Invitation { return describeLink(j.link) }

// QueueJoin saves the first step of the exchange with the inviter: a handshake if their key
// is unknown or outdated, and otherwise a message.
func (c *Service) QueueJoin(tx *store.Tx, join Join) error {
	link := join.link
	isBlocked, err := loadBlockPredicate(tx)
	if err != nil {
		return err
	}
	contact, isContact, err := tx.GetContact(link.Fingerprint)
	// The link may be newer than the stored relay list.
	isCurrent := !slices.ContainsFunc(link.Addresses, func(entry profile.Address) bool {
		return !slices.Contains(contact.Addresses, entry) && !slices.Contains(contact.FormerAddresses, entry)
	})
	switch {
	case err != nil:
		return err
	case isBlocked(contact):
		return fmt.Errorf("%w: %s", ErrContactBlocked, link.Fingerprint)
	case isContact && (isCurrent || link.IsLegacy):
		return c.queueJoinRequest(tx, link)
	case link.IsLegacy:
		return profile.NewArgumentError("the invite link is from an old app, which needs unencrypted mail: ask for a new link or a vCard")
	}
	return errors.Join(recordJoin(tx, link.Group),
		tx.PutHandshake(store.Handshake{Token: link.Token, Recipients: slices.Concat(link.Addresses, contact.Addresses), Link: join.text}))
}

func describeLink(link invitation.Link) types.Invitation {
	return types.Invitation{Contact: link.Fingerprint, Name: profile.NormalizeName(link.Name), Group: link.Group, GroupName: profile.NormalizeName(link.GroupName)}
}

// ListPendingJoins returns the accepted links whose inviter has not yet sent their key.
func ListPendingJoins(tx *store.Tx) (pending []types.Invitation, err error) {
	handshakes, err := tx.ListHandshakes()
	for _, handshake := range handshakes {
		if link, err := invitation.Parse(handshake.Link); err == nil && !slices.Contains(pending, describeLink(link)) {
			pending = append(pending, describeLink(link))
		}
	}
	return pending, err
}

// queueJoinRequest sends the token of link to the inviter, who is a contact.
func (c *Service) queueJoinRequest(tx *store.Tx, link invitation.Link) error {
	inviter, err := contacts.RequireContact(tx, link.Fingerprint)
	if err != nil {
		return err
	}
	if inviter.Name == "" && inviter.NameRevision == 0 {
		inviter.Name = profile.NormalizeName(link.Name)
	}
	contacts.AdvanceLastSeen(&inviter, link.Addresses[0], time.Time{})
	if err := tx.PutContact(inviter); err != nil {
		return err
	}
	headers := map[string]string{headerStep: stepJoinRequest, headerToken: link.Token, headerJoinerKey: c.Fingerprint().String()}
	if link.Group != "" {
		headers[headerJoinedGroup] = link.Group
	}
	return c.queueStep(tx, link.Fingerprint, headers)
}
