package contacts

// ContactUpdated is the event for a new contact, and for a contact whose
// certificate has changed.
type ContactUpdated struct {
	Contact Contact
	// PreviousVersion is 0 for a new contact.
	PreviousVersion uint32
	Source          CertificateSource
}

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

// IsEvent marks the type as an Event.
func (ContactUpdated) IsEvent() {}
