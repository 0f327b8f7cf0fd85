package contacts

import (
	"slices"
	"time"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
)

// AddressPolicy decides which contacts may learn the user's addresses without a message by the user.
type AddressPolicy struct {
	// retirements has the changes that have retired the locator, in order.
	retirements []account.Change
	// deletedAt has the deletions in the account state, which the address book may lack.
	deletedAt map[profile.Fingerprint]time.Time
}

// LoadAddressPolicy returns the policy of the stored account state.
func LoadAddressPolicy(tx *store.Tx) (AddressPolicy, error) {
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return AddressPolicy{}, err
	}
	return NewAddressPolicy(stored.State), nil
}

// NewAddressPolicy returns the policy of state.
func NewAddressPolicy(state *account.State) AddressPolicy {
	policy := AddressPolicy{deletedAt: map[profile.Fingerprint]time.Time{}}
	for _, change := range state.Changes {
		if change.RetiresLocator {
			policy.retirements = append(policy.retirements, change)
		}
	}
	for _, deletion := range state.Deletions {
		if !deletion.IsBlocked {
			deletion.Revision--
		}
		policy.deletedAt[deletion.Contact] = time.UnixMilli(deletion.Revision)
	}
	return policy
}

// MayLearnAddress reports whether contact is seen, and neither blocked nor hidden from.
func (p AddressPolicy) MayLearnAddress(contact store.Contact) bool {
	return !contact.Blocked && !contact.LastSeen.IsZero() && !p.IsHiddenFrom(contact)
}

// IsHiddenFrom reports whether the locator was retired, and contact has since their last deletion neither been
// approved nor written to the addresses of a locator before its retirement.
func (p AddressPolicy) IsHiddenFrom(contact store.Contact) bool {
	if contact = p.addDeletion(contact); len(p.retirements) == 0 || contact.IsApproved() {
		return false
	}
	for rotationID, mailAt := range contact.FirstMailAt {
		index := slices.IndexFunc(p.retirements, func(change account.Change) bool { return string(change.ID) == rotationID })
		isRetired := func(change account.Change) bool { return !change.Time.Time().After(mailAt) }
		// A sibling may know a later retirement.
		if isUnknown := index < 0 && rotationID != ""; mailAt.After(contact.DeletedAt) && (isUnknown || !slices.ContainsFunc(p.retirements[index+1:], isRetired)) {
			return false
		}
	}
	return true
}

// WasDeleted reports whether the user has ever deleted contact, on any device.
func (p AddressPolicy) WasDeleted(contact store.Contact) bool {
	return !p.addDeletion(contact).DeletedAt.IsZero()
}

func (p AddressPolicy) addDeletion(contact store.Contact) store.Contact {
	if deletedAt := p.deletedAt[contact.Fingerprint]; deletedAt.After(contact.DeletedAt) {
		contact.DeletedAt = deletedAt
	}
	return contact
}

// DeriveMailEligibility returns what a new message to recipients adds to the eligibility of contact. isHidden
// means that it names only addresses from before a retirement. arrivedAt is by the relay's clock, or zero.
func (c *Service) DeriveMailEligibility(tx *store.Tx, contact store.Contact, recipients []profile.Address, arrivedAt time.Time) (added store.Eligibility, isHidden bool, err error) {
	if contact.IsApproved() {
		return added, false, nil
	}
	stored, err := records.LoadAccount(tx)
	if err != nil || stored.State.IsListHiddenFromWriter(recipients) {
		return added, true, err
	}
	// The device may have missed a retirement. No single clock can date the message before that.
	mailAt := slices.MaxFunc([]time.Time{c.Records.GetCorrectedTime(&stored.Account), arrivedAt}, time.Time.Compare)
	added.FirstMailAt = map[string]time.Time{stored.State.GetLocatorRotationID(): contact.OrderAfterDeletion(mailAt)}
	return added, false, nil
}

// ApproveCurrentContacts precedes the retirement of the locator. It approves every contact from whom the
// addresses are not hidden now, and tells the siblings, which may fetch the first messages of those contacts later.
func (c *Service) ApproveCurrentContacts(tx *store.Tx) error {
	policy, err := LoadAddressPolicy(tx)
	if err != nil {
		return err
	}
	var approved []profile.Fingerprint
	if err := c.Records.ScanContactsWithExclusions(tx, func(contact store.Contact) error {
		if !contact.LastSeen.IsZero() && !policy.IsHiddenFrom(contact) && !policy.addDeletion(contact).IsApproved() {
			approved = append(approved, contact.Fingerprint)
		}
		return nil
	}); err != nil {
		return err
	}
	for _, fingerprint := range approved {
		contact, err := RequireContact(tx, fingerprint)
		if err != nil {
			return err
		}
		contact.ApprovedAt = policy.addDeletion(contact).OrderAfterDeletion(contact.LastSeen)
		if err := tx.PutContact(contact); err != nil {
			return err
		}
	}
	return c.QueueContactChanges(tx, approved...)
}
