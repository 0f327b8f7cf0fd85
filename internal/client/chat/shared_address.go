package chat

import (
	"slices"

	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

// Delta Chat never sends a message again, so it cannot wait for the introduction of a member who hides their
// certificate. The message that brings the two together therefore carries that certificate, if the member
// has shared it with the group or the user has added that member. No other message does.

// headerAllowsGossip says that the sender hides their certificate from no member that the message lists.
const headerAllowsGossip = "vostok-allows-gossip"

// hasBlockedMember reports whether the user blocks a current member of state.
func hasBlockedMember(tx *store.Tx, state *group.Group) (bool, error) {
	isBlocked, err := loadBlockPredicate(tx)
	if err != nil {
		return false, err
	}
	for _, member := range state.ListMembers() {
		contact, _, err := tx.GetContact(member)
		if contact.Fingerprint = member; err != nil || isBlocked(contact) {
			return true, err
		}
	}
	return false, nil
}

// addGossipPermission sets headerAllowsGossip if the user has retired their locator, and blocks no member of state.
func addGossipPermission(tx *store.Tx, content *pgpmime.Message, state *group.Group) error {
	if stored, err := records.LoadAccount(tx); err != nil || stored.State.GetLocatorRotationID() == "" {
		return err
	}
	isBlocked, err := hasBlockedMember(tx, state)
	if !isBlocked && err == nil {
		content.Headers[headerAllowsGossip] = "1"
	}
	return err
}

// recordSharedLocators updates Member.SharedLocator from a new message of a member, whose view is merged.
func recordSharedLocators(tx *store.Tx, view *group.View, received *pgpmime.Received) error {
	isAllowed := received.Headers[headerAllowsGossip] != ""
	isHidden := func(gossip pgpmime.Gossip) bool { return gossip.Certificate.ForbidsGossip() }
	if !isAllowed && !received.Sender.ForbidsGossip() && !slices.ContainsFunc(received.Gossip, isHidden) {
		return nil
	}
	state, err := RequireGroup(tx, view.ID)
	if err != nil {
		return err
	}
	isChanged := false
	record := func(certificate *cert.Certificate, isShared bool) error {
		member := state.FindMember(certificate.Fingerprint())
		if member == nil {
			return nil
		}
		contact, found, err := tx.GetContact(member.Fingerprint)
		if err != nil {
			return err
		}
		id := group.GetLocatorID(certificate)
		if found && certificate.RelayList().Version < contact.Version {
			if current, err := cert.ParseTrusted(contact.Certificate); err != nil || group.GetLocatorID(current) != id {
				return err
			}
		}
		if !isShared {
			id = ""
		}
		isChanged, member.SharedLocator = isChanged || member.SharedLocator != id, id
		return nil
	}
	for _, gossip := range received.Gossip {
		if err == nil && isHidden(gossip) {
			err = record(gossip.Certificate, true)
		}
	}
	// The header says nothing about members whom the sender had not heard of.
	isComplete := !slices.ContainsFunc(state.ListMembers(), func(member profile.Fingerprint) bool { return !view.HasMember(member) })
	if err == nil && received.Certificate != nil && (isComplete || !isAllowed) {
		err = record(received.Certificate, isAllowed)
	}
	if err != nil || !isChanged {
		return err
	}
	return tx.PutGroup(state)
}

// meetsOtherProgram reports whether message brings member together with somebody who does not use Vostok.
func (c *Service) meetsOtherProgram(tx *store.Tx, message store.Message, state *group.Group, member profile.Fingerprint) (bool, error) {
	added := group.GetAddedMember(message.Details.Headers)
	for _, other := range state.Members {
		isFirstMessage := message.Details.Previous == "" && other.Origin.Sender == ""
		if other.Removed || other.Fingerprint == member || added != member && added != other.Fingerprint && !isFirstMessage {
			continue
		}
		contact, found, err := tx.GetContact(other.Fingerprint)
		if err != nil {
			return false, err
		}
		if !found || contact.Blocked {
			continue
		}
		if certificate, err := c.ParseCertificate(contact); err != nil || certificate.Locator() == nil {
			return err == nil, err
		}
	}
	return false, nil
}

// selectIdentity returns what message shows of member.
func (c *Service) selectIdentity(tx *store.Tx, message store.Message, state *group.Group, member group.Member) (publicIdentity, error) {
	public, err := c.findPublicIdentity(tx, member.Fingerprint)
	if err != nil || !public.isOutdated || member.Removed || group.GetRemovedMember(message.Details.Headers) != "" || member.SharedLocator != group.GetLocatorID(public.current) {
		return public, err
	}
	isNeeded, err := c.meetsOtherProgram(tx, message, state, member.Fingerprint)
	if addresses := public.current.RelayList().Addresses; isNeeded && len(addresses) > 0 {
		public.address, public.certificate = addresses[0], public.current
	}
	return public, err
}
