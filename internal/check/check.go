// Package check judges the five promises from the history of a simulated run.
//
// Each host calls [SummarizeHost] on the history of its own users and gets a
// [Summary] whose size does not depend on the size of the run. [Summary.Merge]
// adds the summaries of all hosts in any order, and [Summary.Settle] then
// judges the deliveries that crossed hosts. No host needs another's history.
//
// The checker shares no logic with the product: it restates the limits of the
// promises, and takes the population from a [Plan].
package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// The limits that the promises state.
const (
	contactsPerChunk     = 200
	defaultBurstWindow   = 10 * time.Minute
	defaultHold          = 12 * time.Minute
	defaultReachDeadline = 30 * time.Minute
)

// Plan is what the scenario and its seed determine. Every host must get the
// same answers, except from IsLocal.
type Plan interface {
	// IsLocal reports whether this host records the events of user. Exactly one
	// host does.
	IsLocal(user uint32) bool
	// ListEligible returns the contacts that must get the updates of mover.
	ListEligible(mover uint32) []uint32
	// IsEligible reports whether ListEligible(mover) includes contact.
	IsEligible(mover, contact uint32) bool
	// HasContact reports whether the devices of user store a list for peer.
	HasContact(user, peer uint32) bool
	// ListChangeTimes returns the scheduled times of the changes of mover, in
	// ascending order.
	ListChangeTimes(mover uint32) []time.Duration
	// IsReachable is false for a user who ends the run with no mailbox on a
	// running relay. Nothing is owed to such a user.
	IsReachable(user uint32) bool
	// FindProcess returns the index of the client process of a local device.
	FindProcess(user, device uint32) uint32
	// ListRelays returns the domains of all addresses that user has in the run.
	ListRelays(user uint32) []string
	// ListActivity returns the initial addresses of the contacts of mover.
	ListActivity(mover uint32) []Activity
}

// Activity says how long before the run a user last saw the contact at an address.
type Activity struct {
	Address string
	Contact uint32
	Age     time.Duration
}

// Options hold the timers of the run. Zero values select the product's defaults.
type Options struct {
	// BurstWindow is how long after its first change a burst lasts.
	BurstWindow time.Duration
	// Hold is the time from the last change of a burst to the release. It is
	// used only for movers whose own events do not give the release time.
	Hold time.Duration
	// MaxHold limits the time from the first change to such a release.
	MaxHold time.Duration
	// ReachDeadline is the time within which a change must reach a contact.
	ReachDeadline time.Duration
}

// Checker accumulates the events of one host. It is not safe for concurrent use.
type Checker struct {
	plan    Plan
	options Options
	summary *Summary
	users   map[uint32]*user
	faults  []fault
	// Set by Finish.
	outages []interval // the union of the faults that delay work, in order
	losses  []fault
}

// New returns a checker with no events.
func New(plan Plan, options Options) *Checker {
	options.BurstWindow = cmp.Or(options.BurstWindow, defaultBurstWindow)
	options.Hold = cmp.Or(options.Hold, defaultHold)
	options.MaxHold = cmp.Or(options.MaxHold, options.Hold*5/3)
	options.ReachDeadline = cmp.Or(options.ReachDeadline, defaultReachDeadline)
	return &Checker{
		plan: plan, options: options, summary: NewSummary(),
		users: map[uint32]*user{},
	}
}

// SummarizeHost checks the history files in directory.
func SummarizeHost(directory string, plan Plan, options Options) (*Summary, error) {
	checker := New(plan, options)
	if err := history.ReadDirectory(directory, checker.Add); err != nil {
		return nil, err
	}
	return checker.Finish(), nil
}

// Add takes one event. The events that a running device records must arrive in
// their order; all others may arrive in any order.
func (c *Checker) Add(event history.Event) {
	switch event.Kind {
	case history.FaultFired:
		c.addFault(event)
	case history.DeviceOnline, history.DeviceOffline, history.DeviceLost, history.DeviceRestored:
		c.getDevice(event).addPresence(event)
	case history.ChangeRequested, history.ChangeSaved, history.RecipientListed, history.AnnouncementOffered, history.AnnouncementFailed,
		history.AnnouncementUploaded, history.AnnouncementReleased, history.AnnouncementCancelled:
		c.getUser(event.User).getMover().add(event)
		if event.Kind == history.AnnouncementReleased {
			current := c.getDevice(event)
			current.releaseReports = append(current.releaseReports, event.At)
		}
	case history.RecordWritten, history.RecordConflicted, history.RecordFailed:
		if event.Flags&history.Locator == 0 {
			current := c.getDevice(event)
			current.recordWrites = append(current.recordWrites, event)
		} else if event.Kind == history.RecordWritten {
			owner := c.getUser(event.User)
			owner.locatorWrites = append(owner.locatorWrites, event)
		}
	case history.AccountAudited:
		c.getDevice(event).isAudited = true
		if owner := c.getUser(event.User); event.Version >= owner.audited.version {
			owner.audited = makeSignedList(event)
		}
	case history.UpdateFetched:
		c.addUpdate(event)
	case history.ContactUpdated, history.ContactAudited:
		c.addContact(event)
	case history.ChatSent, history.ChatStored, history.ChatAudited:
		c.addChat(event)
	}
}

// Finish judges the events and returns the host's summary. The checker must not
// be used afterwards.
func (c *Checker) Finish() *Summary {
	c.indexFaults()
	indexes := slices.Sorted(maps.Keys(c.users))
	for _, index := range indexes {
		current := c.users[index]
		current.sortUpdates()
		c.resolveDowntimes(current)
		if current.mover != nil {
			c.resolveChanges(current)
			c.explainSecondSets(current)
		}
	}
	for _, index := range indexes {
		current := c.users[index]
		if current.mover != nil {
			c.checkOutgoingReach(current)
			c.checkUploadBudget(current)
			c.checkShuffle(current)
		}
		for updates := range current.groupUpdates() {
			c.checkIncomingUpdates(current, updates)
		}
		c.checkStoredLists(current)
		c.checkSentChat(current)
		c.checkStoredChat(current)
	}
	return c.summary
}
