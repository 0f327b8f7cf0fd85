package types

import "time"

// AnnouncementOptions are the timers of announcements. Zero fields take their
// defaults. All devices of an account should use the same values.
type AnnouncementOptions struct {
	// Hold is the time from the first change of a burst until the relay releases
	// the updates. The default is 12 minutes.
	Hold time.Duration
	// FailoverGrace is how long a relay may be overdue with the updates before the
	// device gives them to another. The default is 5 minutes.
	FailoverGrace time.Duration
	// LookupDelay is how long a message may be queued, without a known outage, before the
	// device looks for a newer relay list. The default is 10 seconds.
	LookupDelay time.Duration
}

// AnnouncementChanged is the event for the newest change of the relay list
// reaching another state.
type AnnouncementChanged struct {
	Version uint32
	State   ChangeState
	// IsFromOtherDevice means that the profile has just adopted other addresses, from a
	// change that no process has saved in this profile. An automatic move causes AddressReplaced instead.
	IsFromOtherDevice bool
}

// IsEvent marks the type as an Event.
func (AnnouncementChanged) IsEvent() {}

// ChangeState says how far the newest change of the relay list has come.
type ChangeState string

// The values of ChangeState.
const (
	// ChangeStateUnchanged means that the relay list never changed.
	ChangeStateUnchanged ChangeState = "unchanged"
	// ChangeStateSaved means that the change is durable on this device. Sync
	// or Run hands it to a relay.
	ChangeStateSaved ChangeState = "saved"
	// ChangeStateQueued means that a relay has the updates and will deliver
	// them. The device may go offline.
	ChangeStateQueued ChangeState = "queued"
	// ChangeStateReleased means that the relay is delivering the updates.
	ChangeStateReleased ChangeState = "released"
	// ChangeStateServed means that every contact whose relay is reachable has
	// its update. The relay keeps trying the others.
	ChangeStateServed ChangeState = "served"
)

// RecordRelaysReplaced is the event for a new version of the user's certificate
// that names other record relays. It has the same addresses and is not announced.
type RecordRelaysReplaced struct {
	Addresses    []Address
	Version      uint32
	RecordRelays []string
}

// IsEvent marks the type as an Event.
func (RecordRelaysReplaced) IsEvent() {}

// MoveOptions modify Move.
type MoveOptions struct {
	// Now releases the updates at once instead of after the hold. A further
	// change then costs another set of updates.
	Now bool
	// NoForward keeps the new address from the old relays. They forward nothing,
	// so their mail arrives only while a device can fetch it there.
	NoForward bool
	// RetireLocator keeps everyone who does not get the update from looking up
	// the new address, such as a blocked contact. The cost: a contact who loses
	// their relay before the update arrives can no longer find the user, and
	// has to wait until the user finds them.
	RetireLocator bool
}

// ChangeResult describes a saved change of the relay list.
type ChangeResult struct {
	// Address is the address that was added, or else the one that was removed.
	Address Address `json:"address"`
	// Addresses and Version are the relay list after the change.
	Addresses []Address `json:"addresses"`
	Version   uint32    `json:"version"`
	// State is ChangeStateQueued once a relay has the updates, even if it has
	// released them already, and otherwise ChangeStateSaved. It is
	// ChangeStateUnchanged after a Move to the relay of a profile's first address.
	State ChangeState `json:"state"`
	// Problem says why the state is ChangeStateSaved.
	Problem string `json:"problem,omitempty"`
}

// ChangeProposed is the event for a change of the relay list that the device is about to publish
// and save. It precedes the change, so a crash cannot lose it, and the change may never take effect.
type ChangeProposed struct {
	Addresses []Address
	Version   uint32
	// Replaced is the removed address if the change is an automatic move, and otherwise empty.
	Replaced Address
}

// IsEvent marks the type as an Event.
func (ChangeProposed) IsEvent() {}

// ChangeSaved is the event for a change of the relay list made on this device.
type ChangeSaved struct {
	// Addresses and Version are the relay list after the change.
	Addresses []Address
	Version   uint32
	// Replaced is the removed address if the change is an automatic move, and otherwise empty.
	Replaced Address
}

// IsEvent marks the type as an Event.
func (ChangeSaved) IsEvent() {}

// ShutdownNotice says that one of the user's relays is going to close.
type ShutdownNotice struct {
	Relay string    `json:"relay"`
	Date  time.Time `json:"date"`
	// SuggestedRelays omits the relays that the user has left.
	SuggestedRelays []string `json:"suggested_relays,omitempty"`
	// Message is the operator's own text. It is untrusted, and can have several lines.
	Message string `json:"message,omitempty"`
}

// ShutdownAnnounced is the event for a notice from the relay of a current address.
type ShutdownAnnounced struct{ Notice ShutdownNotice }

// IsEvent marks the type as an Event.
func (ShutdownAnnounced) IsEvent() {}

// Status describes the profile's addresses and its newest change.
type Status struct {
	Fingerprint Fingerprint `json:"fingerprint"`
	// Addresses and Version are the current relay list.
	Addresses []Address   `json:"addresses"`
	Version   uint32      `json:"version"`
	State     ChangeState `json:"state"`
	// OutboxRelay is the domain of the relay that is to deliver the updates.
	OutboxRelay string `json:"outbox_relay,omitempty"`
	// ChunkCount is the number of update messages that the change costs.
	ChunkCount int `json:"chunk_count"`
	// ReleaseAt is when a queued change is released, on the device's clock.
	ReleaseAt time.Time `json:"release_at,omitzero"`
	// FailoverAt is when this device, if it is online, gives the updates to
	// another relay because OutboxRelay is unreachable.
	FailoverAt time.Time `json:"failover_at,omitzero"`
	// WaitingFor is what has to happen next, and empty if nothing has to.
	WaitingFor WaitReason `json:"waiting_for,omitempty"`
	// Problem is the failure that holds up the change or hides its progress, or else
	// another that the user should know of.
	Problem  string          `json:"problem,omitempty"`
	Contacts ContactProgress `json:"contacts"`
	Drains   []DrainStatus   `json:"drains"`
	// RecordRelays are where contacts look the user up if all addresses fail.
	RecordRelays []string `json:"record_relays"`
	// Shutdowns are the notices from the relays of the current addresses.
	Shutdowns []ShutdownNotice `json:"shutdowns,omitempty"`
	// SecondAddressRelays are the partners of the user's relay, if the user has only one address.
	// Only GetStatus sets it.
	SecondAddressRelays []string `json:"second_address_relays,omitempty"`
	// AutoMoves is the result of ListAutoMoves.
	AutoMoves []AutoMove `json:"auto_moves,omitempty"`
	// Relays has an entry for each current address, and Pending for each contact who lacks
	// the update or a message. WaitUntilServed leaves both empty.
	Relays  []RelayStatus    `json:"relays,omitempty"`
	Pending []PendingContact `json:"pending,omitempty"`
	// PendingJoins are the accepted invite links whose inviter has not answered. Only GetStatus sets it.
	PendingJoins []Invitation `json:"pending_joins,omitempty"`
}

// WaitReason says what a change of the relay list is waiting for.
type WaitReason string

// The values of WaitReason.
const (
	// WaitSync means that Sync or Run has to hand the updates to a relay.
	WaitSync WaitReason = "sync"
	// WaitDevice means that OutboxRelay is a stock relay, so a device holds the
	// updates. It must be online from ReleaseAt until it has submitted them.
	WaitDevice WaitReason = "device"
	// WaitOutboxRelay means that the relay that is to deliver the updates does
	// not answer.
	WaitOutboxRelay WaitReason = "outbox_relay"
	// WaitRelease means that the relay is holding the updates until ReleaseAt.
	WaitRelease WaitReason = "release"
	// WaitDelivery means that the relay is delivering them.
	WaitDelivery WaitReason = "delivery"
	// WaitContactRelays means that the relays of the pending contacts have
	// deferred the update or do not answer.
	WaitContactRelays WaitReason = "contact_relays"
)

// ContactProgress counts the contacts by what they know of the newest change.
// All counts are 0 in ChangeStateUnchanged.
type ContactProgress struct {
	// Reached contacts have the update in at least one mailbox.
	Reached int `json:"reached"`
	// Redirected contacts had moved, and have the update at a new address.
	Redirected int `json:"redirected"`
	// Repaired contacts were sent the update again, because their relay had lost it, or they
	// wrote to an old address after their stock relay may have deleted it. They are also counted
	// in one of the other fields.
	Repaired int `json:"repaired"`
	// Pending contacts are not known to have it yet.
	Pending int `json:"pending"`
	// Refused contacts have no address left that accepts it.
	Refused int `json:"refused"`
	// LeftOut contacts are blocked, were last seen over three years ago, are not
	// among the 5,000 most recently seen, or were added over 30 days after the change.
	LeftOut int `json:"left_out"`
}

// DrainStatus describes a removed address whose mail still arrives.
type DrainStatus struct {
	Address Address `json:"address"`
	// EndsAt is on the device's clock, and zero until the relay has answered. It is never after the
	// relay's announced shutdown.
	EndsAt time.Time `json:"ends_at,omitzero"`
	// Forwarding is true if the relay has just confirmed that it forwards mail. The device fetches the
	// address in either case.
	Forwarding bool `json:"forwarding"`
	// Problem is the failure of the last request to the relay, or of its forwarding.
	Problem string `json:"problem,omitempty"`
}

// RelayStatus describes the relay of a current address.
type RelayStatus struct {
	Address Address `json:"address"`
	// FailingSince is when this device first failed to reach the relay, and is zero if the
	// relay answers. Problem is the failure.
	FailingSince time.Time `json:"failing_since,omitzero"`
	Problem      string    `json:"problem,omitempty"`
	// IsMailboxFull is true if new mail waits on the senders' relays.
	IsMailboxFull bool `json:"mailbox_full,omitempty"`
}

// PendingContact is someone who is not known to have everything that they are owed.
type PendingContact struct {
	Fingerprint Fingerprint `json:"fingerprint"`
	// Name and Addresses are empty for a group member whose key has not arrived.
	Name      string    `json:"name,omitempty"`
	Addresses []Address `json:"addresses,omitempty"`
	// UpdateReason says why they lack the newest relay list, and is empty otherwise.
	UpdateReason string `json:"update_reason,omitempty"`
	// MessageCount counts the messages, edits and reactions that they lack, and MessageReason
	// says why. Both reasons may quote another relay.
	MessageCount  int    `json:"message_count,omitempty"`
	MessageReason string `json:"message_reason,omitempty"`
}
