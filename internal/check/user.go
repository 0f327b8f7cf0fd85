package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/sim/history"
)

type user struct {
	index   uint32
	isLocal bool
	// isTampered is true if a fault has copied or removed the user's updates.
	isTampered bool
	// isSkipped is true if the audit had no time for the user or hasFailedAudit. The user is then judged only as a sender.
	isSkipped, hasFailedAudit bool
	devices                   []*device
	updates                   []update
	mail                      []fetchedMail
	// sentChat has an entry for each message and recipient.
	sentChat map[chatKey]*sentChat
	uploads  map[uint64][]listedRecipient
	// contactEvents are the user's ContactBlocked, ContactUnblocked and ContactImported events.
	contactEvents []history.Event
	// failedDestinations are the relays on which an attempt to add an address has failed.
	failedDestinations []relay
	// proposals are the lists of the ChangeProposed events.
	proposals []*ownList
	// automaticEvents are the proposals and saves of automatic moves.
	automaticEvents []history.Event
	// firstCopies has the updates that the original contacts got, by version.
	firstCopies map[uint32][]firstCopy

	// The remaining fields are set by resolveUser. lists starts with the initial
	// list; each later entry has other addresses than the one before.
	lists []*ownList
	// relays holds those of all lists.
	relays, recordRelays []relay
	recordRelaySets      []recordRelaySet
	// signed holds every version and list that a device of the user had.
	signed     []signedList
	burstCount int
}

// recordRelaySet has the record relays of one certificate, and the digest of its list.
type recordRelaySet struct {
	listDigest uint64
	relays     []relay
}

// signedList is one version of a relay list, and when it was observed.
type signedList struct {
	at      time.Duration
	version uint32
	digest  uint64
}

func makeSignedList(event history.Event) signedList {
	return signedList{at: event.At, version: event.Version, digest: event.List}
}

// ownList is a list of a user, with the time at which it was saved.
type ownList struct {
	signedList
	// mailboxes and relays are newest first.
	mailboxes []uint64
	relays    []relay
	// recordRelays are those of the first certificate that was seen with the list.
	recordRelays []relay
	// earliest is the time of the request if a crash hid the save, and otherwise at.
	earliest time.Duration
	// origin had the list first. flags are those of its request.
	origin *device
	flags  history.Flags
	// isRequested is true if the list is the first after a request of origin, which was at requestedAt.
	isRequested bool
	requestedAt time.Duration
	// interrupted is the list as the device that requested it saw it, if that was after origin.
	interrupted *ownList
	// call is the command that said that origin may go offline. Its end is forever without one.
	call interval
	// published is when the user's relays must have known of the change.
	published time.Duration
}

func newOwnList(addresses []string) *ownList {
	list := &ownList{signedList: signedList{at: -forever, digest: history.DigestList(addresses)}, earliest: -forever, published: -forever}
	for _, address := range addresses {
		_, domain, _ := strings.Cut(address, "@")
		list.mailboxes, list.relays = append(list.mailboxes, history.Digest(address)), append(list.relays, history.Digest(domain))
	}
	return list
}

type device struct {
	owner *user
	index uint32
	// audited is the device's own list after the run. Its digest is 0 without an audit.
	audited signedList
	// online includes the time between a crash and the restart, unless the crash was recorded.
	online   intervals
	restarts []time.Duration
	// outages maps a relay, or 0 for all, to the times at which the device cannot reach it.
	outages map[relay]intervals
	// losses are the restores of the profile, and its permanent loss.
	losses []dataLoss
	// isolation begins when the last relay and record relay that the device knows is removed.
	isolation intervals
	// accountEvents are about the user's own list, in order.
	accountEvents []history.Event
	contacts      map[uint32]*storedContact
	chat          map[uint64]*storedChat
}

// getUser returns the state of a user, which it creates if necessary.
func (c *Checker) getUser(index uint32) *user {
	if c.users[index] == nil {
		c.users[index] = &user{index: index}
	}
	return c.users[index]
}

// findUser is getUser for Finish, which has resolved all users with events.
func (c *Checker) findUser(index uint32) *user {
	found := c.getUser(index)
	if found.lists == nil {
		c.resolveUser(found)
	}
	return found
}

func (c *Checker) getDevice(event history.Event) *device {
	owner := c.getUser(event.User)
	index := slices.IndexFunc(owner.devices, func(candidate *device) bool { return candidate.index == event.Device })
	if index < 0 {
		index, owner.devices = len(owner.devices), append(owner.devices, &device{owner: owner, index: event.Device})
	}
	return owner.devices[index]
}

func (d *device) addPresence(event history.Event) {
	isOnline := len(d.online) > 0 && d.online[len(d.online)-1].end == forever
	switch {
	case event.Kind == history.DeviceLost:
		d.losses = append(d.losses, dataLoss{interval{-forever, event.At}, true})
	case event.Kind == history.DeviceRestored:
		d.losses = append(d.losses, dataLoss{interval: interval{event.Reference, event.At}})
	case event.Kind == history.DeviceOnline && !isOnline:
		d.online = append(d.online, interval{event.At, forever})
	case event.Kind == history.DeviceOnline:
		d.restarts = append(d.restarts, event.At)
	case event.Kind == history.DeviceOffline && isOnline:
		d.online[len(d.online)-1].end = event.At
	}
}

func (d *device) addAccountEvent(event history.Event) {
	if isAutomatic(event) {
		d.owner.automaticEvents = append(d.owner.automaticEvents, event)
	}
	if event.Kind == history.ChangeProposed {
		proposal := newOwnList(strings.Split(event.Text, ","))
		proposal.signedList, proposal.isRequested, proposal.requestedAt = makeSignedList(event), true, event.At
		d.owner.proposals = append(d.owner.proposals, proposal)
		return
	}
	if event.Kind == history.AccountAudited {
		d.audited = makeSignedList(event)
	}
	d.accountEvents = append(d.accountEvents, event)
}

func (d *device) isAudited() bool { return d.audited.digest != 0 }

func (d *device) isLost() bool {
	return slices.ContainsFunc(d.losses, func(loss dataLoss) bool { return loss.isPermanent })
}

// hasLostAllDevices reports whether nobody is left to read the user's mailboxes.
func (u *user) hasLostAllDevices() bool {
	return len(u.devices) > 0 && !slices.ContainsFunc(u.devices, func(own *device) bool { return !own.isLost() })
}

// findLoss returns when the device lost what it had stored at the given time, or forever.
func (d *device) findLoss(stored time.Duration) time.Duration {
	lost := forever
	for _, loss := range d.losses {
		if loss.start <= stored && stored <= loss.end {
			lost = min(lost, loss.end)
		}
	}
	return lost
}

// isRunning reports whether the device is online, and no fault keeps it from all relays.
func (d *device) isRunning(at time.Duration) bool {
	return d.online.contain(at) && !d.outages[0].contain(at) && !d.isolation.contain(at)
}

func (c *Checker) isConnected(source *device, target relay, at time.Duration) bool {
	return source.isRunning(at) && !source.outages[target].contain(at) && c.faults.isUp(target, at)
}

func (d *device) appendBounds(times []time.Duration) []time.Duration {
	for _, outages := range d.outages {
		times = outages.appendBounds(times)
	}
	for _, loss := range d.losses {
		times = append(times, loss.end)
	}
	return d.online.appendBounds(times)
}

// resolveUser derives the user's lists and bursts from the events of the devices.
func (c *Checker) resolveUser(owner *user) {
	owner.sortUpdates()
	owner.lists = []*ownList{newOwnList(c.plan.GetInitialAddresses(owner.index))}
	var changes []*ownList
	for _, current := range owner.devices {
		if owner.isLocal {
			for _, event := range c.listProcessFaults(current) {
				c.addEvent(event)
			}
		}
		end := c.end
		for _, loss := range current.losses {
			if loss.isPermanent {
				end = min(end, loss.end)
			}
		}
		for index := range current.online {
			current.online[index].end = min(current.online[index].end, end)
		}
		changes = c.collectLists(changes, current)
	}
	slices.SortStableFunc(changes, func(a, b *ownList) int { return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.at, b.at)) })
	for _, next := range changes {
		owner.signed = append(owner.signed, next.signedList)
		last := owner.lists[len(owner.lists)-1]
		// A sibling has read the change from the account record before its own device reported the save.
		isReadBySibling := len(owner.lists) > 1 && next.version == last.version && last.call.end == forever && next.isRequested && !last.isRequested
		switch {
		case next.digest != last.digest:
			owner.lists = append(owner.lists, next)
			continue
		case isReadBySibling && next.call.end != forever:
			next.at, next.earliest, next.recordRelays = last.at, last.earliest, last.recordRelays
			*last = *next
		case isReadBySibling:
			last.interrupted = next
		}
		if last.recordRelays == nil {
			last.recordRelays = next.recordRelays
		}
	}
	owner.applyProposals()
	for index, list := range owner.lists {
		owner.relays = append(owner.relays, list.relays...)
		if index > 0 {
			list.published = min(list.call.end, c.findSessionEnd([]*device{list.origin}, list.relays, list.at))
			if list.call.end == forever && list.published > list.origin.findLoss(list.at) {
				list.published = forever
			}
		}
	}
	owner.relays, owner.recordRelays = removeDuplicates(owner.relays), removeDuplicates(owner.recordRelays)
	owner.burstCount = c.countBursts(owner)
	for _, current := range owner.devices {
		current.isolation = c.findIsolation(current)
	}
}

// findIsolation returns since when a device that has missed a sibling's change can no longer learn of it.
func (c *Checker) findIsolation(target *device) intervals {
	owner := target.owner
	known := owner.findList(target.audited.version)
	if !target.isAudited() || known == owner.getFinalList() {
		return nil
	}
	start, sources := -forever, slices.Concat(known.relays, owner.listKnownRecordRelays(known))
	for _, own := range sources {
		outages := c.faults.get(own).outages
		if len(outages) == 0 || outages[len(outages)-1].end != forever {
			return nil
		}
		start = max(start, outages[len(outages)-1].start)
	}
	// A session since the next list's publication and the last restore must have read that list.
	since := owner.lists[slices.Index(owner.lists, known)+1].published
	for _, loss := range target.losses {
		since = max(since, loss.end)
	}
	if since < start && c.findSessionEnd([]*device{target}, sources, since) < start {
		return nil
	}
	return intervals{{start, forever}}
}

func removeDuplicates[Value cmp.Ordered](values []Value) []Value {
	slices.Sort(values)
	return slices.Compact(values)
}

// collectLists appends the lists that source had. A crash can hide a ChangeSaved
// event, so a list that first appears after a request without one dates from that request.
func (c *Checker) collectLists(lists []*ownList, source *device) []*ownList {
	var request history.Event
	for _, event := range source.accountEvents {
		switch event.Kind {
		case history.StatusReported:
			continue
		case history.ChangeOmitted:
			request = history.Event{}
			continue
		case history.RecordRelaysSeen:
			var named []relay
			for domain := range strings.SplitSeq(event.Text, ",") {
				named = append(named, history.Digest(domain))
			}
			set := recordRelaySet{relays: named}
			if source.owner.recordRelays = append(source.owner.recordRelays, named...); len(lists) > 0 && lists[len(lists)-1].origin == source {
				lists[len(lists)-1].recordRelays, set.listDigest = named, lists[len(lists)-1].digest
			}
			source.owner.recordRelaySets = append(source.owner.recordRelaySets, set)
			continue
		case history.ChangeQueued:
			for _, list := range lists {
				if list.origin == source && list.version <= event.Version && list.call.end == forever && source.findLoss(list.at) > event.At {
					list.call = interval{event.Reference, event.At}
				}
			}
			continue
		}
		list := newOwnList(strings.Split(event.Text, ","))
		list.signedList, list.origin, list.call = makeSignedList(event), source, interval{forever, forever}
		if list.earliest = event.At; request.Kind != 0 && event.Version > request.Version && !isAutomatic(event) {
			if list.flags, list.isRequested, list.requestedAt = request.Flags, true, request.At; event.Kind != history.ChangeSaved {
				list.earliest = request.At
			}
			if event.Kind == history.AccountAudited {
				list.at = request.At
			}
			request = history.Event{}
		}
		if lists = append(lists, list); event.Kind == history.ChangeRequested {
			request = event
		}
	}
	return lists
}

// countBursts counts a request to release at once as a burst of its own. One that changes
// nothing counts only if it falls into a burst, which it ends. A
// change was saved between its request and its event, so the result is the greater
// of the counts for those two times. A call that a crash has interrupted counts too.
func (c *Checker) countBursts(owner *user) (count int) {
	starts, ends := owner.listAutomaticChanges()
	var releases intervals
	for _, current := range owner.devices {
		for index, event := range current.accountEvents {
			if event.Kind != history.ChangeRequested {
				continue
			}
			later := current.accountEvents[index+1:]
			next := slices.IndexFunc(later, func(other history.Event) bool {
				return other.Kind == history.ChangeRequested || other.Kind == history.ChangeSaved && !isAutomatic(other) || other.Kind == history.ChangeOmitted
			})
			if next >= 0 && later[next].Kind == history.ChangeOmitted {
				if event.Flags&history.Immediate != 0 {
					releases = append(releases, interval{event.At - c.options.BurstWindow, max(event.At, later[next].At)})
				}
				continue
			}
			end := event.At
			if next >= 0 && later[next].Kind == history.ChangeSaved {
				end = later[next].At
			}
			if event.Flags&history.Immediate != 0 {
				count++
			} else {
				starts, ends = append(starts, event.At), append(ends, end)
			}
		}
	}
	for _, release := range releases {
		if slices.ContainsFunc(ends, intervals{release}.contain) {
			count++
		}
	}
	return count + max(c.groupBursts(starts), c.groupBursts(ends))
}

func (c *Checker) groupBursts(times []time.Duration) (count int) {
	var first time.Duration
	for _, at := range slices.Sorted(slices.Values(times)) {
		if count == 0 || at-first > c.options.BurstWindow {
			count, first = count+1, at
		}
	}
	return count
}

// findList returns the list that a holder of version knows.
func (u *user) findList(version uint32) *ownList {
	found := u.lists[0]
	for _, list := range u.lists[1:] {
		if list.version <= version {
			found = list
		}
	}
	return found
}

// findPublishedList returns the newest list that the user's relays must know at the given time.
func (u *user) findPublishedList(at time.Duration) *ownList {
	found := u.lists[0]
	for _, list := range u.lists[1:] {
		if list.published <= at {
			found = list
		}
	}
	return found
}

// listKnownRecordRelays returns where a contact who has known can look the user up.
func (u *user) listKnownRecordRelays(known *ownList) []relay {
	if known.recordRelays == nil {
		return u.recordRelays
	}
	return known.recordRelays
}

func (u *user) getFinalList() *ownList { return u.lists[len(u.lists)-1] }

// findSessionEnd returns the first time at which one of devices has been connected
// for sessionTimeout since start to all of targets that still exist, or forever.
func (c *Checker) findSessionEnd(devices []*device, targets []relay, start time.Duration) time.Duration {
	end := forever
	for _, current := range devices {
		if len(current.online) == 0 {
			continue
		}
		bounds := c.faults.appendBounds(current.appendBounds(nil), targets)
		end = min(end, computeDeadline(start, sessionTimeout, bounds, func(at time.Duration) cause {
			remaining := c.listRemaining(targets, at)
			if len(remaining) == 0 || slices.ContainsFunc(remaining, func(target relay) bool { return !c.isConnected(current, target, at) }) {
				return causeDeviceOffline
			}
			return ""
		}).at)
	}
	return end
}

// listRemaining returns those of targets that are not permanently removed at the given time.
func (c *Checker) listRemaining(targets []relay, at time.Duration) []relay {
	return slices.DeleteFunc(slices.Clone(targets), func(target relay) bool { return c.faults.get(target).outages.cover(interval{at, forever}) })
}

// hasFlagAfter reports whether a change after old has flag.
func (u *user) hasFlagAfter(old *ownList, flag history.Flags) bool {
	return slices.ContainsFunc(u.lists[slices.Index(u.lists, old)+1:], func(list *ownList) bool { return list.flags&flag != 0 })
}

// appendListBounds appends the times at which the device was seen with a list.
func (d *device) appendListBounds(times []time.Duration) []time.Duration {
	for _, event := range d.accountEvents {
		if event.Kind == history.OwnListSeen {
			times = append(times, event.At)
		}
	}
	return times
}

// findOwnList returns the user's list as the device has it, or must have it, at the given time.
func (d *device) findOwnList(at time.Duration) *ownList {
	found := d.owner.findPublishedList(at)
	for _, list := range d.owner.lists[1:] {
		if list.origin == d && list.at <= at && at < d.findLoss(list.at) && list.version > found.version {
			found = list
		}
	}
	for _, event := range d.accountEvents {
		if event.Kind == history.OwnListSeen && event.At <= at && at < d.findLoss(event.At) && event.Version > found.version {
			found = d.owner.findList(event.Version)
		}
	}
	return found
}
