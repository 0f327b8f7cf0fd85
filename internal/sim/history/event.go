// Package history records what simulated clients saved, sent and fetched.
//
// Each client process appends events to its own file with a [Writer]. Package
// check reads the files of one host with [ReadDirectory] and judges the
// promises from them. Start with [Kind], which lists the fields of each event.
//
// The file format is versioned. Kind values and field positions are part of
// it: add new ones at the end.
package history

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"time"
)

// Kind says what an Event reports. Every event sets At, and every event except
// FaultFired sets User and Device. Each constant names its other fields.
//
// A process can be killed between a commit and the event that reports it. The
// audit events, which are recorded after the run from the profiles, therefore
// repeat the final state, and the checker accepts any event more than once
// unless its comment says otherwise.
type Kind uint8

// The event kinds.
const (
	// DeviceOnline: the device started to run, or restarted after a crash.
	DeviceOnline Kind = iota + 1
	// DeviceOffline: the device stopped on schedule.
	DeviceOffline
	// DeviceLost: the device and its profile are gone permanently.
	DeviceLost
	// ChangeRequested: recorded before the call that changes the relay list.
	// Version and List, as they are before the change.
	ChangeRequested
	// ChangeSaved: a change is in the durable outbox. Version, List.
	ChangeSaved
	// AnnouncementUploaded: a relay confirmed that it holds an announcement.
	// Message (digest of the announcement ID), Mailbox (digest of the relay's
	// domain), Version, Count (chunks), Reference (when the release is due).
	AnnouncementUploaded
	// AnnouncementReleased: a relay reported the release. Message, Mailbox,
	// Version, Count.
	AnnouncementReleased
	// AnnouncementCancelled: a relay confirmed the cancellation. Message, Mailbox.
	AnnouncementCancelled
	// UpdateFetched: an update was read from a mailbox, by a device or by the
	// audit. Peer (the user whose list it carries), Version, List, Message
	// (digest of the encrypted payload), Mailbox (digest of the address), UID,
	// Count (key packets), Size (bytes), Reference (arrival in the mailbox, 0
	// if unknown), Flags, Text (the cause of a privacy or format flag).
	UpdateFetched
	// ContactUpdated: the device stored a list for a contact. Peer, Version, List.
	// The events of one device must be recorded in commit order.
	ContactUpdated
	// ChatSent: a chat message is in the sender's durable outbox. Peer (the
	// recipient), Message (an identifier that is unique in the run).
	ChatSent
	// ChatStored: the device stored a chat message. Peer (the sender), Message,
	// Reference (when the send was scheduled), Flags (ViaOldAddress). A second
	// event for the same message and device is a duplicate.
	ChatStored
	// AccountAudited: the device's own list after the run. Version, List. It
	// also declares that the device's contacts and inbox were audited.
	AccountAudited
	// ContactAudited: a stored contact after the run. Peer, Version, List.
	// Contacts that never changed their list may be omitted.
	ContactAudited
	// ChatAudited: one row of the device's inbox after the run. Peer, Message.
	// A second event for the same message and device is a duplicate.
	ChatAudited
	// FaultFired: a fault has ended. Text (its kind), Reference (its scheduled
	// start), Flags, and its target: Mailbox (digest of a relay's domain), or Peer
	// (index of a client process).
	FaultFired
	// DeviceRestored: the device's profile was replaced by an old or a new one.
	DeviceRestored
	// ActionFinished: the device completed an entry of its schedule. Count (the
	// index). A restarted client process resumes after it; the checker ignores it.
	ActionFinished
	// AnnouncementOffered: an upload is about to be sent. Message, Mailbox.
	AnnouncementOffered
	// AnnouncementFailed: a request about an announcement got no answer, or the
	// relay's failure. Message, Mailbox.
	AnnouncementFailed
	// RecipientListed: one address of an upload, in the upload's order. Message,
	// Mailbox, List (digest of the address), Count (index of the chunk).
	RecipientListed
	// RecordWritten: a relay confirmed the write of a record. Mailbox (digest of
	// the domain that has the copy), List (digest of the domain that forwarded the
	// request), Reference (when the request was sent), Flags (Locator), and for a
	// locator Version.
	RecordWritten
	// RecordConflicted: the relay answered a write with another record. The fields
	// are those of RecordWritten.
	RecordConflicted
	// RecordFailed: a write failed, or had no answer when the device ended the
	// request. The fields are those of RecordWritten.
	RecordFailed

	kindLimit
)

// Flags qualify an event.
type Flags uint32

// The event flags.
const (
	// Audited marks an update that the audit read, rather than a running device.
	Audited Flags = 1 << iota
	// Decrypted marks an update that was decrypted with the recipient's own key.
	Decrypted
	// Unreadable marks an update that the recipient cannot decrypt or verify.
	Unreadable
	// RevealsRecipient marks an update that identifies another recipient.
	RevealsRecipient
	// Injected marks an update that a fault replayed or forged.
	Injected
	// ViaOldAddress marks a chat message that was sent to a removed address.
	ViaOldAddress
	// Redirection marks the events of an announcement that repeats an update to a contact's new address.
	Redirection
	// Effective marks a fault that was seen to take effect on this host.
	Effective
	// Outage marks a fault that can delay deliveries.
	Outage
	// LosesData marks a fault that destroys the only copy of a relay's data.
	LosesData
	// Permanent marks the removal of a relay.
	Permanent
	// SkipsTime marks a calendar jump.
	SkipsTime
	// OnClient marks a fault whose target is a client process.
	OnClient
	// Restarts marks a fault that ends with a restart of its client process.
	Restarts
	// Locator marks a write of the locator record, rather than the account record.
	Locator
)

// Event is one observation. Fields that a Kind does not use stay zero and take
// no space in the file.
type Event struct {
	Kind Kind
	// At is the time since the start of the run on the scenario's clock: scaled
	// and jumped, but without the offset of a device with a wrong clock.
	At time.Duration
	// User is the index in the population of the user who observed the event.
	User uint32
	// Device is the index of the device among the user's devices.
	Device uint32
	// Peer is the index of the other user.
	Peer uint32
	// Version is the version of a relay list.
	Version uint32
	// List is the DigestList of a relay list.
	List uint64
	// Message identifies a chat message, payload, announcement or fault.
	Message uint64
	// Mailbox is the Digest of an address or of a relay's host.
	Mailbox uint64
	// UID is the IMAP UID of a fetched message.
	UID uint32
	// Count is a number of chunks or key packets.
	Count uint32
	// Size is a length in bytes.
	Size uint32
	// Reference is a second time, on the same clock as At.
	Reference time.Duration
	Flags     Flags
	// Text is at most MaxTextLength bytes; the writer truncates the rest.
	Text string
}

// Digest returns a 64-bit digest that is the same in every process.
func Digest[Data ~string | ~[]byte](data Data) uint64 {
	sum := sha256.Sum256([]byte(data))
	return binary.LittleEndian.Uint64(sum[:])
}

// DigestList returns the digest of a set of addresses, in any order.
func DigestList[Address ~string](addresses []Address) uint64 {
	sorted := make([]string, len(addresses))
	for index, address := range addresses {
		sorted[index] = string(address)
	}
	slices.Sort(sorted)
	return Digest(strings.Join(sorted, ","))
}
