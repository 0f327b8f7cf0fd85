package types

import "time"

// Contact is a user whose key the profile holds.
type Contact struct {
	Fingerprint Fingerprint `json:"fingerprint"`
	// Name comes from a vCard or from the contact's newest message. It is not
	// verified, and may be empty.
	Name string `json:"name"`
	// Addresses is the contact's signed relay list, newest first. For a key
	// without one, it is the address that the contact was imported with or
	// last wrote from.
	Addresses []Address `json:"addresses"`
	// Version is the version of the relay list, or 0 if the key has none. It
	// never decreases.
	Version uint32 `json:"version"`
	// LastSeen is the latest of: the arrival of a chat message from the contact, the
	// import of their vCard, and, to within a day, the user's last message to them.
	LastSeen time.Time `json:"last_seen"`
	Blocked  bool      `json:"blocked"`
	// Bio is what a Delta Chat user says about themselves. It is untrusted.
	Bio string `json:"bio,omitempty"`
}

// ImportResult is the outcome of ImportContacts.
type ImportResult struct {
	// Contacts has one entry per usable card, new or not, in the file's order.
	Contacts []Contact
	// Rejected has one error per card that was left out.
	Rejected []error
}

// ContactUpdated is the event for a new contact, and for a contact whose
// certificate has changed.
type ContactUpdated struct {
	Contact Contact
	// PreviousVersion is 0 for a new contact.
	PreviousVersion uint32
	Source          CertificateSource
}

// IsEvent marks the type as an Event.
func (ContactUpdated) IsEvent() {}

// CertificateSource says how a contact's certificate reached the device.
type CertificateSource string

// The values of CertificateSource.
const (
	SourceUpdate CertificateSource = "update"
	SourceChat   CertificateSource = "chat"
	SourceGossip CertificateSource = "gossip"
	SourceVCard  CertificateSource = "vcard"
	SourceDevice CertificateSource = "device"
	SourceLookup CertificateSource = "lookup"
)

// Invitation describes an invite link that the user has accepted.
type Invitation struct {
	// Contact is the inviter. The link authenticates their key.
	Contact Fingerprint `json:"contact"`
	// Name and GroupName are from the link, and untrusted.
	Name string `json:"name"`
	// Group is empty in an invitation to a one-to-one chat.
	Group     string `json:"group,omitempty"`
	GroupName string `json:"group_name,omitempty"`
}
