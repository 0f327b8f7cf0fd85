package chat

import (
	"slices"

	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

// A user who has retired their locator hides their addresses from somebody, and only their own devices know
// from whom. Members pass those addresses on only as shared_address.go says, so the user's devices send them to each new member.

// publicIdentity is what a group may learn of a user.
type publicIdentity struct {
	// isKnown means that the user is a contact, and isOutdated that they hide their current certificate.
	isKnown, isOutdated bool
	// address is empty if there is none, and certificate may then be nil.
	address     profile.Address
	certificate *cert.Certificate
	// current is nil unless isKnown.
	current *cert.Certificate
}

func (c *Service) findPublicIdentity(tx *store.Tx, user profile.Fingerprint) (publicIdentity, error) {
	contact, found, err := tx.GetContact(user)
	if err != nil || !found {
		return publicIdentity{}, err
	}
	current, err := c.ParseCertificate(contact)
	if err != nil {
		return publicIdentity{}, err
	}
	shared, err := contacts.SelectGossip(tx, current)
	public, addresses := publicIdentity{isKnown: true, isOutdated: shared != current, certificate: shared, current: current}, contact.Addresses
	if shared == nil {
		return public, err
	}
	if public.isOutdated {
		addresses = shared.RelayList().Addresses
	}
	if len(addresses) > 0 {
		public.address = addresses[0]
	}
	return public, nil
}

// listNewcomers returns the members whom view, of a member, brings together with the user self. It leaves out the
// additions that the sender only passes on, and so includes an announced one that another message has overtaken.
func listNewcomers(wasMember bool, state *group.Group, view *group.View, self profile.Fingerprint) []profile.Fingerprint {
	isAddition := view.HasMember(view.Subject) && state.HasMember(view.Subject)
	switch {
	case !state.HasMember(self):
		return nil
	case !wasMember || isAddition && view.Subject == self:
		return state.ListMembers()
	case isAddition:
		return []profile.Fingerprint{view.Subject}
	}
	return nil
}

// introduceUser sends the user's hidden certificate to the newcomers whom the incoming row has brought. It
// travels with an empty reaction to row, which no program shows. The sender of row must be somebody who gets
// the user's updates, and no member may be blocked or deleted: a newcomer who uses Delta Chat would tell them.
func (c *Service) introduceUser(tx *store.Tx, row store.Message, newcomers []profile.Fingerprint) error {
	if len(newcomers) == 0 {
		return nil
	}
	stored, err := records.LoadAccount(tx)
	if err != nil || stored.State.GetLocatorRotationID() == "" {
		return err
	}
	state, err := RequireGroup(tx, row.Group)
	if err != nil {
		return err
	}
	if isBlocked, err := hasBlockedMember(tx, state); err != nil || isBlocked {
		return err
	}
	policy := contacts.NewAddressPolicy(stored.State)
	for _, member := range state.ListMembers() {
		if contact, _, err := tx.GetContact(member); err != nil || (member == row.Contact || policy.WasDeleted(contact)) && !policy.MayLearnAddress(contact) {
			return err
		}
	}
	// All of the user's devices derive one Message-ID.
	reaction := store.Message{Kind: store.KindReaction, Group: row.Group, Target: row.MessageID, MessageID: c.deriveMessageID("introduction "+row.Group, row.MessageID)}
	if _, found, err := tx.FindOutgoingMessage(reaction.MessageID); err != nil || found {
		return err
	}
	return c.queueMessage(tx, &reaction, nil, state, newcomers...)
}

// ListKnownAddresses returns the addresses that the sender of message has shown to know.
func ListKnownAddresses(message *pgpmime.Received) []profile.Address {
	return slices.Concat(message.To, message.UnprotectedTo)
}

// HasCurrentRecipient reports whether message names an address in the user's current list.
func HasCurrentRecipient(tx *store.Tx, message *pgpmime.Received) (bool, error) {
	mailboxes, err := tx.ListMailboxes()
	return slices.ContainsFunc(mailboxes, func(mailbox store.Mailbox) bool {
		return !mailbox.Draining && slices.Contains(ListKnownAddresses(message), mailbox.Address)
	}), err
}
