package store

import (
	"encoding/json"
	"maps"
	"time"
)

// Eligibility says how a contact has become one. Only the times after the contact's last deletion count.
type Eligibility struct {
	// ApprovedAt is when the user last imported the contact, wrote to them, or took them along in a move
	// that retired the locator. Writing renews it once a day.
	ApprovedAt time.Time `json:"approved_at,omitzero"`
	// FirstMailAt has, by the rotation ID of a locator, when a device first stored the contact's
	// message to an address of that locator. It is never modified in place.
	FirstMailAt map[string]time.Time `json:"first_mail_at,omitempty"`
	// ActiveAt is LastSeen, except that an import counts at the date of its card, if that has one.
	ActiveAt time.Time `json:"active_at,omitzero"`
}

// IsApproved reports whether ApprovedAt follows the last deletion.
func (c Contact) IsApproved() bool { return c.ApprovedAt.After(c.DeletedAt) }

// MergeEligibility adds other to the contact's. It is commutative and idempotent.
func (c *Contact) MergeEligibility(other Eligibility) {
	if other.ApprovedAt.After(c.ApprovedAt) {
		c.ApprovedAt = other.ApprovedAt
	}
	if other.ActiveAt.After(c.ActiveAt) {
		c.ActiveAt = other.ActiveAt
	}
	for rotationID, mailAt := range other.FirstMailAt {
		if known := c.FirstMailAt[rotationID]; mailAt.After(c.DeletedAt) && (!known.After(c.DeletedAt) || mailAt.Before(known)) {
			merged := map[string]time.Time{}
			maps.Copy(merged, c.FirstMailAt)
			merged[rotationID], c.FirstMailAt = mailAt.UTC().Truncate(time.Millisecond), merged
		}
	}
}

// ClearLastSeen makes the contact one who was never seen or, with DeletedAt, a deleted one.
func (c *Contact) ClearLastSeen() { c.LastSeen, c.Eligibility = time.Time{}, Eligibility{} }

func encodeFirstMail(times map[string]time.Time) (string, error) {
	if len(times) == 0 {
		return "", nil
	}
	encoded, err := json.Marshal(times)
	return string(encoded), err
}

func decodeFirstMail(encoded string) (times map[string]time.Time, err error) {
	if encoded != "" {
		err = json.Unmarshal([]byte(encoded), &times)
	}
	return times, err
}
