package contacts

import (
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// maxClockSkew is how far ahead of the device's clock a contact's date is still plausible.
const maxClockSkew = 10 * time.Minute

// Description is what a message or a card says about a contact. Address and Name may be empty.
type Description struct {
	Address profile.Address
	Name    string
	// Date is by the contact's clock.
	Date time.Time
}

// ApplyDescription applies description if it is newer than the stored one, so that no delayed or
// replayed message rolls a contact back. The address counts only for a key without a relay list,
// and the name only if neither the user nor a card has given one. It precedes AdvanceLastSeen.
func (c *Service) ApplyDescription(contact *store.Contact, description Description) {
	// A stored date from the future must not block what the contact writes after correcting it.
	horizon := c.Clock.Now().Add(maxClockSkew)
	isCorrection := contact.DescribedAt.After(horizon) && description.Date.Before(horizon) && description.Date.After(contact.LastSeen)
	if !description.Date.After(contact.DescribedAt) && !isCorrection {
		return
	}
	contact.DescribedAt = description.Date
	if contact.Version == 0 && description.Address != "" {
		setAddresses(contact, []profile.Address{description.Address})
	}
	if contact.NameRevision == 0 && description.Name != "" {
		contact.Name = description.Name
	}
}
