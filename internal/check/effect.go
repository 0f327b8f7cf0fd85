package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

const (
	// NoFault is the key in Summary.FaultEffects of the delays and repeats without a fault on their path.
	NoFault = "none"
	// HostLossKind is the kind and the key of the loss of a host. Its events are no outages,
	// because a pair that fails with a lost host is not judged. NeverUndone marks a lost relay.
	HostLossKind = "host_lost"
	// aftermath is how long a fault leaves a backlog and broken connections behind.
	aftermath = 30 * time.Second
)

// DelayThresholds are the latencies above which an operation counts as delayed.
type DelayThresholds struct {
	// Update is from the end of the hold to a mailbox, Chat from the send to the online devices,
	// and Change from the user's command until a relay has queued it.
	Update time.Duration `json:"update_nanoseconds"`
	Chat   time.Duration `json:"chat_nanoseconds"`
	Change time.Duration `json:"change_nanoseconds"`
}

// FaultEffect sums the delays and repeats that one fault was on the path of. No verdict depends on it.
type FaultEffect struct {
	DelayedUpdates int64 `json:"delayed_updates,omitempty"`
	DelayedChat    int64 `json:"delayed_chat,omitempty"`
	DelayedChanges int64 `json:"delayed_changes,omitempty"`
	// Undelivered counts the updates that reached no mailbox, and the messages that missed an online device.
	Undelivered int64 `json:"undelivered,omitempty"`
	// AffectedUsers counts the recipients of all those, and the users whose changes were delayed.
	AffectedUsers int64 `json:"affected_users,omitempty"`
	// RepeatedUpdates counts second sets, second payloads and repeated copies, and ResentChat further submissions.
	RepeatedUpdates int64 `json:"repeated_updates,omitempty"`
	ResentChat      int64 `json:"resent_chat,omitempty"`
	// LongestDelay is the highest latency, and Slowest describes its operation.
	LongestDelay time.Duration `json:"longest_delay_nanoseconds,omitempty"`
	Slowest      string        `json:"slowest,omitempty"`
	// Recovery is the longest time from the end of the fault, or from the start of a permanent
	// one, until a delayed operation was complete.
	Recovery time.Duration `json:"recovery_nanoseconds,omitempty"`
}

func (s *Summary) addEffect(key string, added FaultEffect) {
	total := s.FaultEffects[key]
	total.DelayedUpdates += added.DelayedUpdates
	total.DelayedChat += added.DelayedChat
	total.DelayedChanges += added.DelayedChanges
	total.Undelivered += added.Undelivered
	total.AffectedUsers += added.AffectedUsers
	total.RepeatedUpdates += added.RepeatedUpdates
	total.ResentChat += added.ResentChat
	if total.Recovery = max(total.Recovery, added.Recovery); added.LongestDelay > total.LongestDelay {
		total.LongestDelay, total.Slowest = added.LongestDelay, added.Slowest
	}
	setEntry(&s.FaultEffects, key, total)
}

// knownFault is one fault, by the key of its entry.
type knownFault struct {
	key    string
	period interval
	// peer, if set, limits the fault to the paths that include that relay too.
	peer relay
	// region, if set, limits it to those that include a relay outside that region.
	region int
}

type effectIndex struct {
	relays  map[relay][]knownFault
	devices map[*device][]knownFault
	// isCounted has the users in FaultEffect.AffectedUsers.
	isCounted map[affectedUser]bool
}

type affectedUser struct {
	key   string
	owner *user
}

// indexFault keeps a fault that can delay or repeat something.
func (c *Checker) indexFault(event history.Event) {
	if event.Flags&(history.Outage|history.LosesData) == 0 && event.Text != HostLossKind {
		return
	}
	added := knownFault{key: event.GetFaultKey(), period: interval{event.Reference, event.At}, peer: event.List}
	if event.Flags&(history.Permanent|history.NeverUndone) != 0 {
		added.period.end = forever
	} else if event.Flags&history.LosesData != 0 {
		added.period.start = event.At // Reference is the age of the data.
	}
	if event.Flags&history.OnDevice != 0 {
		target := c.getDevice(event)
		setEntry(&c.effects.devices, target, append(c.effects.devices[target], added))
	} else if event.Flags&history.OnRegion != 0 {
		added.region = int(event.Count)
		for target, region := range c.options.Regions {
			if region == added.region {
				setEntry(&c.effects.relays, target, append(c.effects.relays[target], added))
			}
		}
	} else if event.Mailbox != 0 {
		setEntry(&c.effects.relays, event.Mailbox, append(c.effects.relays[event.Mailbox], added))
	}
}

// listFaults returns the faults of relays and devices that overlap period, or whose aftermath does.
func (c *Checker) listFaults(period interval, relays []relay, devices []*device) (faults []knownFault) {
	for _, target := range relays {
		faults = append(faults, c.effects.relays[target]...)
	}
	for _, target := range devices {
		faults = append(faults, c.effects.devices[target]...)
	}
	return slices.DeleteFunc(faults, func(candidate knownFault) bool {
		isOutside := func(target relay) bool { return c.options.Regions[target] != candidate.region }
		return candidate.peer != 0 && !slices.Contains(relays, candidate.peer) || candidate.region != 0 && !slices.ContainsFunc(relays, isOutside) ||
			!intervals{candidate.period}.overlap(interval{period.start - aftermath, period.end})
	})
}

func (c *Checker) hasHostLoss(relays []relay, period interval) bool {
	return slices.ContainsFunc(c.listFaults(period, relays, nil), func(candidate knownFault) bool { return candidate.key == HostLossKind })
}

// selectFault returns the fault that started or ended last before completion.
func selectFault(faults []knownFault, completion time.Duration) knownFault {
	if len(faults) == 0 {
		return knownFault{key: NoFault, period: interval{forever, forever}}
	}
	getLastBound := func(candidate knownFault) time.Duration {
		if candidate.period.end <= completion {
			return candidate.period.end
		}
		return candidate.period.start
	}
	return slices.MaxFunc(faults, func(a, b knownFault) int {
		return cmp.Or(cmp.Compare(getLastBound(a), getLastBound(b)), cmp.Compare(a.key, b.key))
	})
}

// measureWithoutJumps returns the length of period, less the calendar jumps in it.
func (c *Checker) measureWithoutJumps(period interval) time.Duration {
	length := max(period.end-period.start, 0)
	for _, jump := range c.faults.jumps {
		length -= max(min(jump.end, period.end)-max(jump.start, period.start), 0)
	}
	return length
}

func (c *Checker) isDelayed(period interval, threshold time.Duration) bool {
	return threshold > 0 && (period.end == forever || c.measureWithoutJumps(period) > threshold)
}

// addDelay counts effect, which describes one operation that affected waited for during period.
func (c *Checker) addDelay(effect FaultEffect, affected *user, period interval, faults []knownFault) {
	selected := selectFault(faults, period.end)
	if since := selected.period.end; period.end == forever {
		effect = FaultEffect{Undelivered: 1}
	} else {
		if since == forever {
			since = selected.period.start
		}
		effect.LongestDelay, effect.Recovery = c.measureWithoutJumps(period), c.measureWithoutJumps(interval{min(since, period.end), period.end})
	}
	if key := (affectedUser{selected.key, affected}); !c.effects.isCounted[key] {
		setEntry(&c.effects.isCounted, key, true)
		effect.AffectedUsers = 1
	}
	c.summary.addEffect(selected.key, effect)
}

// listUpdateFaults returns the faults of holders and of the recipient's relays or, without any, of the record relays.
func (c *Checker) listUpdateFaults(period interval, holders []relay, mover, recipient *user) []knownFault {
	if faults := c.listFaults(period, slices.Concat(holders, recipient.relays), nil); len(faults) > 0 {
		return faults
	}
	return c.listFaults(period, slices.Concat(holders, mover.recordRelays), nil)
}

// attributeUpdateDelay counts the first delayed change of the pair.
func (r *reachCheck) attributeUpdateDelay() {
	for _, owed := range r.mover.lists[1:] {
		arrival, isExact := r.recipient.findArrival(r.mover.index, owed.version)
		if period := (interval{r.estimateRelease(owed, arrival), arrival}); isExact && r.isDelayed(period, r.options.Delays.Update) {
			slowest := fmt.Sprintf("the update from %s to %s", r.options.NameUser(r.mover.index), r.options.NameUser(r.recipient.index))
			r.addDelay(FaultEffect{DelayedUpdates: 1, Slowest: slowest}, r.recipient, period, r.listUpdateFaults(period, owed.relays, r.mover, r.recipient))
			return
		}
	}
}

func (d *delivery) attributeChatDelay(period interval) {
	if d.isDelayed(period, d.options.Delays.Chat) {
		slowest := fmt.Sprintf("a message from %s to %s", d.options.NameUser(d.sender.index), d.options.NameUser(d.recipient.index))
		d.addDelay(FaultEffect{DelayedChat: 1, Slowest: slowest}, d.recipient, period, d.listFaults(period, d.listRelays(), slices.Concat(d.sender.devices, d.recipient.devices)))
	}
}

// addChatByFault looks only at the start of period, so that the latency does not decide whether it counts.
func (d *delivery) addChatByFault(period interval) {
	faults := d.listFaults(interval{period.start, period.start}, d.listRelays(), slices.Concat(d.sender.devices, d.recipient.devices))
	if len(faults) > 0 && !slices.ContainsFunc(faults, func(other knownFault) bool { return other.key != faults[0].key }) {
		latencies := d.summary.ChatByFault[faults[0].key]
		latencies.AddInterval(period.start, period.end)
		setEntry(&d.summary.ChatByFault, faults[0].key, latencies)
	}
}

func (c *Checker) attributeChangeDelays(mover *user) {
	for _, list := range mover.lists[1:] {
		if period := (interval{min(list.call.start, list.at), list.call.end}); period.end != forever && c.isDelayed(period, c.options.Delays.Change) {
			faults := c.listFaults(period, slices.Concat(mover.relays, mover.recordRelays, mover.failedDestinations), []*device{list.origin})
			c.addDelay(FaultEffect{DelayedChanges: 1, Slowest: "a change of " + c.options.NameUser(mover.index)}, mover, period, faults)
		}
	}
}

// attributeRepeat counts one repeat. updates are the copies of a version, or the versions of a second set.
func (c *Checker) attributeRepeat(mover, recipient *user, updates []update) {
	if c.options.Delays.Update > 0 {
		s := c.newSurplus(mover, recipient, updates)
		c.summary.addEffect(selectFault(c.listUpdateFaults(s.period, s.holders, mover, recipient), s.period.end).key, FaultEffect{RepeatedUpdates: 1})
	}
}

func (c *Checker) attributeResends(sent *sentChat, recipient *user) {
	if count := len(sent.submissions); count > 1 && c.options.Delays.Chat > 0 {
		period, sender := interval{sent.at, sent.submissions[count-1].At}, sent.origin.owner
		faults := c.listFaults(period, slices.Concat(sender.relays, recipient.relays), sender.devices)
		c.summary.addEffect(selectFault(faults, period.end).key, FaultEffect{ResentChat: int64(count - 1)})
	}
}
