package client

import "example.org/vostok/internal/client/store"

// Event is a durable change, passed to Options.OnEvent. Its dynamic type is one
// of the structs of this package whose comment calls it an event. A crash
// between the change and the call loses the event, but not the change.
type Event interface{ isEvent() }

// MessageDownloaded is the event for a mail that the device is about to store.
// Unlike the other events it precedes the change, so a crash cannot lose it, and
// it is repeated if the mail has to be read again.
type MessageDownloaded struct {
	Mailbox Address
	UID     uint32
	// Raw is the mail as the relay served it.
	Raw []byte
}

func (MessageDownloaded) isEvent() {}

// MessageFetched is the event for every mail that the device has read from a
// mailbox, whatever it held. It precedes the events that the mail caused.
type MessageFetched struct {
	Mailbox     Address
	UIDValidity uint32
	UID         uint32
	// Raw is the mail as the relay served it.
	Raw []byte
	// Err says why the mail was unusable, and is nil otherwise.
	Err error
}

// MessageStored is the event for a new incoming chat message. A second copy of
// the message causes none.
type MessageStored struct {
	Message Message
	// Mailbox is where the first copy was found.
	Mailbox Address
}

// MessageSynced is the event for a message that the user sent on another device.
type MessageSynced struct{ Message Message }

// MessageQueued is the event for an outgoing message that Send has saved.
type MessageQueued struct{ Message Message }

// MessageSubmitted is the event for an outgoing message that the user's relay
// has accepted. It recurs when an undelivered message is sent again.
type MessageSubmitted struct {
	Message    Message
	Recipients []Address
}

// MessageFailed is the event for an outgoing message that every address of its
// recipients has refused. Message.Failure says why.
type MessageFailed struct{ Message Message }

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

// MailboxOnline is the event for a mailbox that Run has connected to and read to
// its end.
type MailboxOnline struct{ Mailbox Address }

func (MessageFetched) isEvent()   {}
func (MessageStored) isEvent()    {}
func (MessageSynced) isEvent()    {}
func (MessageQueued) isEvent()    {}
func (MessageSubmitted) isEvent() {}
func (MessageFailed) isEvent()    {}
func (ContactUpdated) isEvent()   {}
func (MailboxOnline) isEvent()    {}

// emit passes event to Options.OnEvent. The caller must not be in a transaction.
func (c *Client) emit(event Event) {
	if c.options.OnEvent == nil {
		return
	}
	c.eventMutex.Lock()
	defer c.eventMutex.Unlock()
	c.options.OnEvent(event)
}

// emitOnCommit emits event once tx is durable.
func (c *Client) emitOnCommit(tx *store.Tx, event Event) {
	if c.options.OnEvent != nil {
		tx.OnCommit(func() { c.emit(event) })
	}
}
