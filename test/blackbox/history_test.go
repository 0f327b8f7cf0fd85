//go:build linux

package blackbox

import (
	"sync"
	"time"
)

// history is what clients sent and got back. All times are real time.
type history struct {
	mutex sync.Mutex

	Faults []fault
	// FailedProcesses has the log of each process that exited with an error.
	FailedProcesses []string
	// StoreDefects has, by relay, why its final store fails verification, or "".
	StoreDefects map[string]string

	// Handovers has the time from each fault of a leader until another node accepted a write.
	Handovers []fault
	Damages   []damageOutcome
	// ServedClaims has what contacts had after `status` had reported the state "served".
	ServedClaims []servedClaim

	// Mail has every accepted message, and every upload that was not cancelled.
	Mail             []acceptedMail
	Forwards         map[string]string
	MailboxReads     []mailboxRead
	FinalMailboxes   map[string]mailboxRead
	RecordOperations []recordOperation

	// Users are keyed by fingerprint, and Devices by name.
	Users   map[string]*userHistory
	Devices map[string]*deviceHistory
	Chat    []sentChat
	// Observers maps an observer's address to whether it is eligible.
	Observers map[string]bool
	Updates   []observedUpdate
	// DrainOrders has the moves that were made while the old relay was down.
	DrainOrders []drainOrder
	// HasReplayed is true once the lists of users without contacts were sent to all others.
	HasReplayed bool
}

func newHistory() *history {
	return &history{
		StoreDefects: map[string]string{}, Forwards: map[string]string{}, FinalMailboxes: map[string]mailboxRead{},
		Users: map[string]*userHistory{}, Devices: map[string]*deviceHistory{}, Observers: map[string]bool{},
	}
}

func (h *history) update(change func(*history)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change(h)
}

func (h *history) addFault(kind, domain string, start time.Time) {
	h.update(func(h *history) { h.Faults = append(h.Faults, fault{kind, domain, interval{start, time.Now()}}) })
}

// interval has a zero End if the operation got no answer.
type interval struct{ Start, End time.Time }

// fault lasts until its relay is healthy again. Domain is empty for a device's fault.
type fault struct {
	Kind, Domain string
	interval
}

// damageOutcome is one damaged file of a one-node relay.
type damageOutcome struct {
	Damage string
	// IsReported is true if the relay refused to start, or `relay status` named a problem.
	IsReported, IsBackupRefused bool
	// Remedy is "none", "accept-damage" or "restore".
	Remedy string
	// Accepted has the labels in order. The backup has the first BackedUpCount, and the last follows the remedy.
	Accepted      []string
	BackedUpCount int
	Before, After mailboxRead
}

type servedClaim struct {
	Device, Observer string
	// StoredVersion is the newest in the observer's mailbox after the claim.
	ClaimedVersion, StoredVersion uint32
}

type acceptedMail struct {
	Label      string
	Recipients []string
	IsUpdate   bool
	// Domain accepted the message at AcceptedAt. Both are zero for an update.
	Domain     string
	AcceptedAt time.Time
}

type storedMail struct {
	UID   uint32
	Label string
	// KeyOwner joins the labels of an update's key packets, each of which is an address.
	KeyOwner string
}

// mailboxRead has the messages above AfterUID.
type mailboxRead struct {
	Address               string
	StartedAt             time.Time
	UIDValidity, AfterUID uint32
	Messages              []storedMail
}

func (r mailboxRead) getHighestUID() uint32 {
	if len(r.Messages) == 0 {
		return r.AfterUID
	}
	return r.Messages[len(r.Messages)-1].UID
}

// recordOperation is a read if Written is 0, and otherwise a compare-and-swap.
// Observed is the stored sequence number after it.
type recordOperation struct {
	Relay string
	interval
	IfSequence, Written, Observed uint64
}

type relayList struct {
	Addresses []string `json:"addresses"`
	Version   uint32   `json:"version"`
}

type userHistory struct {
	Name string
	// Domains has every relay on which the user had or asked for an address.
	Domains []string
	// RecordRelays has every record relay that `status` has named.
	RecordRelays []string
	// Changes form one burst, if they were fast enough.
	Changes []change
	// HasContacts is false for a user whose new list spreads only by replays.
	HasContacts bool
	// ReturnedAt is set if all devices were off from the last change until then.
	ReturnedAt time.Time
}

// change lasts from the start of the command until the device knew it as queued.
type change struct {
	Device, Command string
	interval
	// Saved is zero if the command did not confirm the change.
	Saved relayList
	Error string
}

type deviceHistory struct {
	User string
	// IsAsleep is true for a device that has not been online since the start.
	IsAsleep bool
	// ContactReads is in the order in which the harness got them.
	ContactReads []contactRead
	// The final state.
	List       relayList
	ChunkCount int
	Contacts   map[string]relayList
	Inbox      []string
}

// contactRead is a contact's stored list at some time in the interval. Events of
// one process share their Start, and are in order.
type contactRead struct {
	Contact string
	List    relayList
	interval
}

type sentChat struct {
	Text, Device, From, To string
	StartedAt              time.Time
	// IsSaved is false if the command was killed or failed.
	IsSaved bool
	// IsReportedFailed is true if the sender's device shows the message as failed.
	IsReportedFailed bool
}

// drainOrder has a Text that was sent to the old address with all devices off, and
// the Inbox that a device then fetched while the old relay was down again.
type drainOrder struct {
	Text  string
	Inbox []string
}

type observedUpdate struct {
	Observer, User       string
	List                 relayList
	FetchedAt            time.Time
	SessionKey           string
	KeyPacket, MessageID string
	KeyPacketCount       int
	HasKeyID, HasGossip  bool
	NamedObservers       []string
	// Defect says why the mail is no valid update.
	Defect string
}
