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
	"strconv"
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

// The event kinds. Those of a user's own relay list have Version, List, and Text
// (see FormatList).
const (
	// DeviceOnline: the device started to run, or restarted after a crash.
	DeviceOnline Kind = iota + 1
	// DeviceOffline: the device stopped.
	DeviceOffline
	// DeviceLost: the device and its profile are gone permanently.
	DeviceLost
	// DeviceRestored: the device's profile was replaced. Reference (when the
	// replacement was copied; 0 for a new profile).
	DeviceRestored
	// ChangeRequested: recorded before the call that changes the relay list, with
	// the list as it is then. Flags (Immediate, NoForward, RetiresLocator).
	ChangeRequested
	// ChangeSaved: a change is in the durable outbox. Mailbox (the address that an automatic
	// move has replaced, also in ChangeProposed). No ChangeRequested precedes such a move.
	ChangeSaved
	// ChangeQueued: the call has said that the device may go offline. Version,
	// Reference (the start of the call).
	ChangeQueued
	// OwnListSeen: the device has this list, whichever device made it.
	OwnListSeen
	// RecordRelaysSeen: the device's certificate names record relays. Text (their domains).
	RecordRelaysSeen
	// StatusReported: the result of a status request. Version, Count (contacts reached).
	StatusReported
	// RecipientListed: one address of an upload, in the upload's order. Message
	// (identifies the request), List (digest of the address), Count (index of the group).
	RecipientListed
	// UpdateFetched: an update was read from a mailbox, by a device or by the
	// audit. Peer (the user whose list it carries), Version, List, Message
	// (digest of the encrypted payload), SessionKey, Mailbox (digest of the address), UID,
	// Count (key packets), Size (bytes), Reference (arrival in the mailbox, 0
	// if unknown), Flags, Text (the cause of a privacy or format flag).
	UpdateFetched
	// MailFetched: other encrypted mail was read from a mailbox of a mover. Message
	// (digest of the Message-ID), List (digest of the sender's address), Mailbox,
	// Reference (as for UpdateFetched), Flags (Audited).
	MailFetched
	// ContactUpdated: the device stored a list for a contact. Peer, Version, List.
	// The events of one device must be recorded in commit order.
	ContactUpdated
	// ChatSent: a chat message is in the sender's durable outbox. Peer (a recipient;
	// a group message has one event for each), Message (unique in the run).
	ChatSent
	// ChatSubmitted: a relay has accepted the message. Peer, Message, Mailbox
	// (digest of the relay's domain).
	ChatSubmitted
	// ChatStored: the device stored a chat message. Peer (the sender, who is the user
	// for a message of a sibling), Message, Reference (when the send was scheduled),
	// Flags (ViaOldAddress). A second event for the same message and device is a duplicate.
	ChatStored
	// AccountAudited: the device's own list after the run. It also declares that
	// the device's contacts and messages were audited.
	AccountAudited
	// ContactAudited: a stored contact after the run. Peer, Version, List.
	// Contacts that never changed their list may be omitted.
	ContactAudited
	// ChatAudited: one of the device's messages after the run. Peer (the sender), Message.
	// A second event for the same message and device is a duplicate.
	ChatAudited
	// FaultFired: a fault has ended, or a permanent one has begun. Text (its kind),
	// Reference (its start; for LosesData, the time that the data went back to), Flags.
	// Its target is a relay (Mailbox, the digest of the domain; Count, the number of
	// one node of three, or 0 for the whole relay), a client process (OnClient;
	// Peer, its index) or a device (OnDevice; User, Device). If List is the digest of a
	// relay's domain, the fault affects only the traffic between the target and that relay.
	// UID is 1 plus the index of its entry in the scenario's faults, or 0 without one.
	FaultFired
	// ActionFinished: the device completed an entry of its schedule. Count (the
	// index). A restarted client process resumes after it; the checker ignores it.
	ActionFinished
	// MailboxTampered: a fault has read the user's updates, to store them again.
	MailboxTampered
	// ChangeOmitted: the call after the last ChangeRequested has returned, and changed nothing.
	ChangeOmitted
	// ContactBlocked: a call that blocks a contact has succeeded. Peer.
	ContactBlocked
	// ContactUnblocked: a call that unblocks a contact has succeeded. Peer.
	ContactUnblocked
	// ContactImported: a call that imports a contact has succeeded. Peer.
	ContactImported
	// ChangeProposed: the device is about to publish and save this list, which may never take effect.
	// On real processes, a device with siblings also records its list in this way before each upload.
	ChangeProposed
	// AuditSkipped: the audit had no time left for the user.
	AuditSkipped
	// DestinationFailed: an attempt to add an address has failed. Mailbox (digest of the relay's domain).
	DestinationFailed
	// AuditFailed: the audit could not read all mailboxes or devices of the user.
	AuditFailed

	kindLimit
)

// Flags qualify an event.
type Flags uint32

// The event flags.
const (
	// Audited marks mail that the audit read, rather than a running device.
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
	// Immediate marks a change that is released without a hold.
	Immediate
	// NoForward marks a change that starts no forwarding.
	NoForward
	// RetiresLocator marks a change that blocked contacts must not learn.
	RetiresLocator
	// Effective marks a fault that was seen to take effect on this host.
	Effective
	// Outage marks a fault during which its target may not work.
	Outage
	// LosesData marks a fault that destroys the only copy of a relay's data.
	LosesData
	// Permanent marks the removal of a relay.
	Permanent
	// SkipsTime marks a calendar jump.
	SkipsTime
	// OnClient marks a fault whose target is a client process.
	OnClient
	// OnDevice marks a fault whose target is one device.
	OnDevice
	// Restarts marks a fault that ends with a restart of its client process or node.
	Restarts
	// OutboundOnly marks a fault that only keeps a relay from connecting to others.
	OutboundOnly
	// StepsClock marks a fault that sets a clock wrong at its start, and right at its end.
	StepsClock
	// InFinalPhase marks every event of the phase that follows the first audit on real processes.
	InFinalPhase
	// NeverUndone marks a fault that lasts for the rest of the run, but removes no relay.
	NeverUndone
	// OnRegion marks a partition between the relays of the region Count and all others.
	OnRegion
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
	// Message identifies a chat message, payload or upload.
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
	// SessionKey is the Digest of an update's session key. All recipients of one
	// message of a set share it, whichever holder sends to them.
	SessionKey uint64
}

// GetFaultKey returns what the FaultFired events of one entry of a scenario have in common.
// For a fault without an entry, that is its kind.
func (e Event) GetFaultKey() string {
	if e.UID == 0 {
		return e.Text
	}
	return FormatFaultKey(int(e.UID) - 1)
}

// FormatFaultKey names an entry of a scenario's faults as --set does.
func FormatFaultKey(entryIndex int) string { return "faults." + strconv.Itoa(entryIndex) }

// Digest returns a 64-bit digest that is the same in every process.
func Digest[Data ~string | ~[]byte](data Data) uint64 {
	sum := sha256.Sum256([]byte(data))
	return binary.LittleEndian.Uint64(sum[:])
}

// DigestList returns the digest of a set of addresses, in any order.
func DigestList[Address ~string](addresses []Address) uint64 {
	return Digest(FormatList(slices.Sorted(slices.Values(addresses))))
}

// FormatList returns the Text for addresses or domains, in their order.
func FormatList[Entry ~string](entries []Entry) string {
	texts := make([]string, len(entries))
	for index, entry := range entries {
		texts[index] = string(entry)
	}
	return strings.Join(texts, ",")
}
