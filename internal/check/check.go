package check

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

// The limits that the promises state.
const (
	defaultBurstWindow = 10 * time.Minute
	defaultHold        = 12 * time.Minute
	reachTimeout       = 30 * time.Minute
	drainDuration      = 30 * 24 * time.Hour
	// sessionTimeout is the time in which a connected device must have fetched its
	// mail and told its relays what it knows.
	sessionTimeout = 10 * time.Minute
	// toleratedOutage is the longest outage of a holder that must cause no repeat.
	toleratedOutage = 3 * time.Minute
	// forcedReleaseTimeout is how long a holder waits for a majority of the record relays.
	forcedReleaseTimeout = 6 * time.Minute
	// deathThreshold is the outage after which a sender stops waiting for a forward.
	deathThreshold = 10 * time.Minute
	// chunkSize is the number of contacts that share one message of a set.
	chunkSize = 200
)

// Eligibility says whether a contact gets the updates of a mover.
type Eligibility uint8

// The values of Eligibility.
const (
	// Ineligible users must get no update.
	Ineligible Eligibility = iota
	// Eligible contacts must get every update.
	Eligible
	// Undetermined users may get updates, such as contacts who are blocked during the run.
	Undetermined
)

// Plan is what the scenario and its seed determine.
type Plan interface {
	// ScanLocalUsers yields the users whose events this host records. Each user has one host.
	ScanLocalUsers() iter.Seq[uint32]
	// GetInitialAddresses returns the list that user starts with, newest first.
	GetInitialAddresses(user uint32) []string
	// ListAnnouncers returns at least the movers of whom recipient is an eligible contact.
	ListAnnouncers(recipient uint32) []uint32
	// ListContacts returns at least the users whom mover's updates may reach.
	ListContacts(mover uint32) []uint32
	// GetEligibility also returns the time from which an eligible contact is one.
	GetEligibility(mover, contact uint32) (eligibility Eligibility, since time.Duration)
	// HasContact reports whether the devices of user store a list for peer throughout.
	HasContact(user, peer uint32) bool
	// IsBlocked reports whether user has blocked peer at any time.
	IsBlocked(user, peer uint32) bool
	// FindProcess returns the index of the client process of a local device.
	FindProcess(user, device uint32) uint32
	// ListActivity returns the initial addresses of the contacts of mover.
	ListActivity(mover uint32) []Activity
}

// Activity says how long before the run a user last saw the contact at an address.
type Activity struct {
	Address string
	Contact uint32
	Age     time.Duration
}

// Options describe the run. Zero values select the product's defaults.
type Options struct {
	// BurstWindow is how long after its first change a burst lasts.
	BurstWindow time.Duration
	// Hold is the time from a change to its release. Only latencies depend on it.
	Hold time.Duration
	// TimeoutSkew is for runs on a fast clock, in which timeouts and elections still take
	// real time. It is added to the deadline of a delivery if a fault hit one of its
	// relays, record relays or devices.
	TimeoutSkew time.Duration
	// HasFinalPhase says that the audit reads all mailboxes before any device syncs, and that
	// all devices then run and are audited again. Both audits are judged.
	HasFinalPhase bool
	// HasAllFetches says that no audit reads the mailboxes, because every surviving device
	// runs at the end and records all mail that it fetches.
	HasAllFetches bool
	// PeakStart and PeakEnd delimit the messages of Summary.HealthyPeakChat.
	PeakStart, PeakEnd time.Duration
	// Regions has the region of each relay, by the digest of its domain.
	Regions map[uint64]int
	// Delays, if set, fills Summary.FaultEffects.
	Delays DelayThresholds
	// Origin is subtracted from the times in the descriptions of violations.
	Origin time.Duration
	// NameUser returns a user's name in those descriptions. The default is "user INDEX".
	NameUser func(user uint32) string
	// OnViolation, if set, gets every violation. A Result has only the first few.
	OnViolation func(promise, description string)
}

// Checker accumulates the events of one host. It is not safe for concurrent use.
type Checker struct {
	plan    Plan
	options Options
	summary *Summary
	users   map[uint32]*user
	faults  faultIndex
	effects effectIndex
	// end is the time of the first event of the last audit.
	end time.Duration
	// isUserLost and lostRelays describe the hosts whose events are missing.
	isUserLost func(user uint32) bool
	lostRelays []relay
	// beforeFinalPhase judges the events without InFinalPhase. It is nil without Options.HasFinalPhase.
	beforeFinalPhase *Checker
}

// New returns a checker with no events.
func New(plan Plan, options Options) *Checker {
	options.BurstWindow = cmp.Or(options.BurstWindow, defaultBurstWindow)
	options.Hold = cmp.Or(options.Hold, defaultHold)
	if options.NameUser == nil {
		options.NameUser = func(user uint32) string { return fmt.Sprint("user ", user) }
	}
	checker := newChecker(plan, options)
	if options.HasFinalPhase {
		checker.beforeFinalPhase = newChecker(plan, options)
	}
	return checker
}

func newChecker(plan Plan, options Options) *Checker {
	return &Checker{
		plan: plan, options: options, summary: NewSummary(), users: map[uint32]*user{}, faults: newFaultIndex(),
		end: forever, isUserLost: func(uint32) bool { return false },
	}
}

// Add takes one event of a local user, or of a fault on this host. The events that a
// running device records must arrive in their order; all others may arrive in any order.
func (c *Checker) Add(event history.Event) { c.addToBothPhases(event, (*Checker).addLocalEvent) }

func (c *Checker) addLocalEvent(event history.Event) {
	if event.Kind == history.AccountAudited || event.Flags&history.Audited != 0 && c.beforeFinalPhase == nil {
		c.end = min(c.end, event.At)
	}
	if event.Kind == history.FaultFired && event.Flags&history.Effective != 0 {
		c.summary.FaultsFired[event.Text]++
	}
	c.addEvent(event)
}

// Import takes one event that another host has exported.
func (c *Checker) Import(event history.Event) { c.addToBothPhases(event, (*Checker).addEvent) }

func (c *Checker) addEvent(event history.Event) {
	switch event.Kind {
	case history.FaultFired:
		c.addFault(event)
		c.indexFault(event)
	case history.DestinationFailed:
		owner := c.getUser(event.User)
		owner.failedDestinations = append(owner.failedDestinations, event.Mailbox)
	case history.AuditSkipped:
		c.getUser(event.User).isSkipped = true
	case history.AuditFailed:
		owner := c.getUser(event.User)
		owner.isSkipped, owner.hasFailedAudit = true, true
	case history.DeviceOnline, history.DeviceOffline, history.DeviceLost, history.DeviceRestored:
		c.getDevice(event).addPresence(event)
	case history.ChangeRequested, history.ChangeSaved, history.ChangeQueued, history.OwnListSeen, history.RecordRelaysSeen,
		history.ChangeProposed, history.ChangeOmitted, history.AccountAudited, history.StatusReported:
		c.getDevice(event).addAccountEvent(event)
	case history.RecipientListed:
		owner := c.getUser(event.User)
		setEntry(&owner.uploads, event.Message, append(owner.uploads[event.Message], listedRecipient{event.List, event.Count}))
	case history.MailboxTampered:
		c.getUser(event.User).isTampered = true
	case history.UpdateFetched:
		c.addUpdate(event)
	case history.MailFetched:
		owner := c.getUser(event.User)
		owner.mail = append(owner.mail, fetchedMail{event.Message, event.List, event.Mailbox, event.Reference, event.At, event.Flags&history.Audited != 0})
	case history.ContactBlocked, history.ContactUnblocked, history.ContactImported:
		owner := c.getUser(event.User)
		owner.contactEvents = append(owner.contactEvents, event)
	case history.ContactUpdated, history.ContactAudited:
		c.addContact(event)
	case history.ChatSent, history.ChatSubmitted, history.ChatStored, history.ChatAudited:
		c.addChat(event)
	}
}

// SetLostHosts names the users and the relays of the hosts that exported nothing.
// A failure that involves them is counted as not judged.
func (c *Checker) SetLostHosts(isUserLost func(user uint32) bool, domains []string) {
	c.isUserLost = isUserLost
	for _, domain := range domains {
		c.lostRelays = append(c.lostRelays, history.Digest(domain))
	}
}

// Finish judges the events and returns the host's summary. The checker must not
// be used afterwards.
func (c *Checker) Finish() *Summary {
	c.faults.combineNodeOutages()
	for index := range c.plan.ScanLocalUsers() {
		c.getUser(index).isLocal = true
	}
	indexes := slices.Sorted(maps.Keys(c.users))
	for _, index := range indexes {
		c.resolveUser(c.users[index])
	}
	for _, index := range indexes {
		current := c.users[index]
		c.checkSentChat(current)
		if !current.isLocal {
			continue
		}
		if changeCount := len(current.lists) - 1; changeCount > 0 {
			c.summary.Counters[CounterMovers]++
			c.summary.Counters[CounterChangesSaved] += int64(changeCount)
		}
		if current.isSkipped {
			userCounter, pairCounter := CounterUsersNotAudited, CounterPairsNotAudited
			if current.hasFailedAudit {
				userCounter, pairCounter = CounterUsersWithFailedAudit, CounterPairsWithFailedAudit
			}
			c.summary.Counters[userCounter]++
			c.addUnjudgedPairs(pairCounter, len(c.plan.ListAnnouncers(index)))
			continue
		}
		for _, mover := range c.plan.ListAnnouncers(index) {
			c.checkReach(mover, current)
		}
		for updates := range current.groupUpdates() {
			c.checkReceivedUpdates(current, updates)
		}
		c.checkStoredLists(current)
		c.checkStoredChat(current)
		c.checkForwarding(current)
		c.checkLateFetches(current)
		c.checkOwnLists(current)
		c.checkAutomaticChanges(current)
		c.checkStatus(current)
		c.checkChunks(current)
		c.checkShuffle(current)
		c.attributeChangeDelays(current)
	}
	for _, index := range indexes {
		c.checkReceivedChunks(c.users[index])
	}
	c.addViolationsBeforeFinalPhase()
	return c.summary
}

// reportViolation describes each *user and *device by name, and each moment by its time.
func (c *Checker) reportViolation(result *Result, format string, arguments ...any) {
	for index, argument := range arguments {
		switch value := argument.(type) {
		case *user:
			arguments[index] = c.options.NameUser(value.index)
		case *device:
			arguments[index] = fmt.Sprintf("%s.%d", c.options.NameUser(value.owner.index), value.index)
		case moment:
			if arguments[index] = (time.Duration(value) - c.options.Origin).Round(time.Second); time.Duration(value) == forever {
				arguments[index] = "never"
			}
		}
	}
	result.addViolation(format, arguments...)
	for _, named := range c.summary.Promises.List() {
		if named.Result == result && c.options.OnViolation != nil {
			c.options.OnViolation(named.Name, fmt.Sprintf(format, arguments...))
		}
	}
}

// moment is a time of the run, as an argument of reportViolation.
type moment time.Duration

// setEntry creates the map if necessary. Most users need none.
func setEntry[Key comparable, Value any](entries *map[Key]Value, key Key, value Value) {
	if *entries == nil {
		*entries = map[Key]Value{}
	}
	(*entries)[key] = value
}
