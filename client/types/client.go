package types

import (
	"log/slog"
	"net/http"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/network"
)

// Address is a mail address in lower case. In Go it is a string type, whose methods Local and Domain
// return the parts before and after the @.
type Address = address.Address

// Fingerprint identifies a user's OpenPGP key, and with it the user. It stays
// the same when the user's addresses change. It is a string in upper-case hexadecimal.
type Fingerprint = cert.Fingerprint

// Network says how relays are reached and which certificates are trusted. It has no public
// fields: LoadNetwork returns one, and nil is the internet.
type Network = network.Network

// Clock is the time that protocol timers run on. It has no public fields: the method Clock of a
// Network returns one, and its method Now reads it.
type Clock = clock.Clock

// Options configure a Client. The zero value uses the internet.
type Options struct {
	// Name is the user's display name. Only Create reads it.
	Name string
	// SingleAddress keeps Create from adding a second address on a partner relay.
	SingleAddress bool
	// Network defaults to the internet.
	Network *Network
	// Clock defaults to the clock of Network.
	Clock *Clock
	// Logger receives failures that are retried. The default discards them.
	Logger *slog.Logger
	// OnEvent is called after each change that this Client made has become
	// durable: one call at a time, in the order of the changes. It delays
	// further changes while it runs. It may call methods that only read the
	// profile; any other call must be left to another goroutine.
	OnEvent func(Event)
	// WrapHTTPTransport wraps the transport of all requests to relay APIs.
	WrapHTTPTransport func(http.RoundTripper) http.RoundTripper
	// Announcement holds the timers of relay list announcements.
	Announcement AnnouncementOptions
	// AutoMove holds the timers of automatic moves.
	AutoMove AutoMoveOptions
	// Location tells this profile from its copies. The default is the host name and the
	// directory. Set it if those change although the profile has not been copied.
	Location string
}

// Event is a durable change, passed to Options.OnEvent. Its dynamic type is one
// of the structs of this package whose comment calls it an event. A crash
// between the change and the call loses the event, but not the change. The log
// of Client.EnableEventLog loses none.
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

// IsEvent marks the type as an Event.
func (MessageFetched) IsEvent() {}

// MailboxOnline is the event for a mailbox that Run has connected to and read to
// its end.
type MailboxOnline struct{ Mailbox Address }

// IsEvent marks the type as an Event.
func (MailboxOnline) IsEvent() {}
