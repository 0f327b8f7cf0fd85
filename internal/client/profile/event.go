package profile

import (
	"time"

	"example.org/vostok/internal/client/store"
)

// Event is a durable change, passed to Options.OnEvent. Its dynamic type is one
// of the structs of this package whose comment calls it an event. A crash
// between the change and the call loses the event, but not the change.
type Event interface{ IsEvent() }

// MessageDownloaded is the event for a mail that the device is about to store.
// Unlike the other events it precedes the change, so a crash cannot lose it, and
// it is repeated if the mail has to be read again.
type MessageDownloaded struct {
	Mailbox Address
	UID     uint32
	// Raw is the mail as the relay served it.
	Raw []byte
	// ArrivedAt is when the mailbox got the mail, by the relay's clock.
	ArrivedAt time.Time
}

// IsEvent marks the type as an Event.
func (MessageDownloaded) IsEvent() {}

// CopySkipped is the event that replaces MessageDownloaded for a large mail that the device has from another mailbox.
type CopySkipped struct {
	Mailbox Address
	UID     uint32
	// Head is the start of the mail.
	Head      []byte
	ArrivedAt time.Time
}

// IsEvent marks the type as an Event.
func (CopySkipped) IsEvent() {}

// MessageFetched is the event for every mail that the device has read from a
// mailbox, whatever it held. It precedes the events that the mail caused.
type MessageFetched struct {
	Mailbox     Address
	UIDValidity uint32
	UID         uint32
	// Raw is the mail as the relay served it. It is nil for a large mail that was not
	// downloaded, because the device has stored another copy.
	Raw []byte
	// Err says why the mail was unusable, and is nil otherwise.
	Err error
}

// MailboxOnline is the event for a mailbox that Run has connected to and read to
// its end.
type MailboxOnline struct{ Mailbox Address }

// IsEvent marks the type as an Event.
func (MessageFetched) IsEvent() {}

// IsEvent marks the type as an Event.
func (MailboxOnline) IsEvent() {}

// Emit passes event to Options.OnEvent. The caller must not be in a transaction.
func (c *Profile) Emit(event Event) {
	if c.Options.OnEvent == nil {
		return
	}
	c.eventMutex.Lock()
	defer c.eventMutex.Unlock()
	c.Options.OnEvent(event)
}

// EmitOnCommit emits event once tx is durable.
func (c *Profile) EmitOnCommit(tx *store.Tx, event Event) {
	if c.Options.OnEvent != nil {
		tx.OnCommit(func() { c.Emit(event) })
	}
}
