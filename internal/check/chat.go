package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
)

type chatKey struct {
	message   uint64
	recipient uint32
}

// sentChat is a message in its sender's outbox, for one recipient.
type sentChat struct {
	// origin is nil if a crash hid the ChatSent event.
	origin      *device
	at          time.Duration
	submissions []history.Event
}

// storedChat is what one device recorded about one chat message.
type storedChat struct {
	sender       uint32
	auditedCount int
	scheduled    time.Duration
	// storedTimes are in order.
	storedTimes []time.Duration
}

func (c *Checker) addChat(event history.Event) {
	current := c.getDevice(event)
	if event.Kind == history.ChatSent || event.Kind == history.ChatSubmitted {
		key := chatKey{event.Message, event.Peer}
		sent := cmp.Or(current.owner.sentChat[key], &sentChat{})
		setEntry(&current.owner.sentChat, key, sent)
		if event.Kind == history.ChatSubmitted {
			sent.submissions = append(sent.submissions, event)
		} else if sent.origin == nil {
			sent.origin, sent.at = current, event.At
		}
		return
	}
	message := cmp.Or(current.chat[event.Message], &storedChat{sender: event.Peer})
	setEntry(&current.chat, event.Message, message)
	if event.Flags&history.ViaOldAddress != 0 {
		c.summary.Counters[CounterChatViaOldAddress]++
	}
	if event.Kind == history.ChatAudited {
		message.auditedCount++
	} else {
		message.scheduled, message.storedTimes = event.Reference, append(message.storedTimes, event.At)
	}
}

// findStoredTime returns when the device first stored message, or forever.
func (d *device) findStoredTime(message uint64) time.Duration {
	if found := d.chat[message]; found != nil && len(found.storedTimes) > 0 {
		return found.storedTimes[0]
	}
	return forever
}

// checkSentChat judges each message of sender whose recipient is local. The drain
// promise covers mail to old addresses; the checker holds all chat to it.
func (c *Checker) checkSentChat(sender *user) {
	keys := slices.SortedFunc(maps.Keys(sender.sentChat), func(a, b chatKey) int {
		return cmp.Or(cmp.Compare(sender.sentChat[a].at, sender.sentChat[b].at), cmp.Compare(a.message, b.message), cmp.Compare(a.recipient, b.recipient))
	})
	for index, key := range keys {
		sent := sender.sentChat[key]
		if sent.origin == nil {
			continue
		}
		if recipient := c.users[key.recipient]; recipient != nil && recipient.isSkipped {
			c.summary.Counters[CounterChatNotJudged]++
		} else if recipient != nil && recipient.isLocal &&
			!c.plan.IsBlocked(key.recipient, sender.index) && !c.plan.IsBlocked(sender.index, key.recipient) {
			c.summary.Counters[CounterChatResends] += int64(max(len(sent.submissions)-1, 0))
			c.attributeResends(sent, recipient)
			c.checkChatArrived(c.newChatDelivery(sent, key.message, recipient), key.message)
		}
		if sender.isLocal && (index == 0 || keys[index-1].message != key.message) {
			c.checkSiblingsHaveChat(sent, key.message)
		}
	}
}

func (c *Checker) newChatDelivery(sent *sentChat, message uint64, recipient *user) *delivery {
	sender := sent.origin.owner
	d := c.newDelivery(sender, recipient, sent.at)
	d.addSource(sent.origin, sent.at)
	for _, sibling := range sender.devices {
		if stored := sibling.findStoredTime(message); stored != forever {
			d.addSource(sibling, stored)
		}
	}
	for _, submission := range sent.submissions {
		requested := max(sent.at, submission.At-requestTimeout)
		d.holdings = append(d.holdings, holding{
			relays: []relay{submission.Mailbox}, requested: requested, acquired: requested,
			known: d.findKnownList(c.getDevice(submission), requested),
		})
	}
	return d
}

// checkChatArrived verifies that every remaining device of the recipient has message once.
func (c *Checker) checkChatArrived(path *delivery, message uint64) {
	var total outcome
	var slowest interval // on the online devices
	devices := slices.DeleteFunc(slices.Clone(path.recipient.devices), (*device).isLost)
	if path.recipient.hasLostAllDevices() {
		total.exemption = "missing_recipient_without_device"
	} else if len(path.recipient.devices) == 0 && path.isOnLostHost() {
		total.isUnjudged = true
	} else if len(path.recipient.devices) == 0 {
		c.reportViolation(&c.summary.Promises.Drain, "no device of %v has run, so none has the message that %v sent at %v", path.recipient, path.sender, moment(path.start))
	}
	for _, current := range devices {
		stored, found := current.findStoredTime(message), current.chat[message]
		if stored == forever && found != nil {
			continue // A crash hid the event.
		}
		total.isUnjudged = total.isUnjudged || stored == forever && !current.isAudited() && path.isOnLostHost()
		result := path.judgeDevice(current, stored)
		if !result.isViolated && current.isAudited() && (found == nil || found.auditedCount == 0) {
			if stored != forever {
				result, stored = outcome{exemption: "missing_" + string(causeDeviceRestored), isViolated: current.findLoss(stored) == forever}, forever
			}
			result = c.judgeSiblingCopy(current, result, func(sibling *device) time.Duration { return sibling.findStoredTime(message) })
		}
		if result.isViolated {
			c.reportViolation(&c.summary.Promises.Drain, "the message that %v sent at %v, due at %v, is on %v: %v",
				path.sender, moment(path.start), moment(result.due), current, moment(stored))
		}
		total.isViolated = total.isViolated || result.isViolated
		total.isUnjudged, total.exemption = total.isUnjudged || result.isUnjudged, cmp.Or(total.exemption, result.exemption)
		period := interval{path.start, stored}
		if found != nil && found.scheduled != 0 {
			period.start = found.scheduled
		}
		if stored != forever || result.isViolated {
			path.addMoverLatency(current, period)
		}
		if !current.online.cover(interval{period.start, min(stored, c.end)}) {
			continue
		}
		if slowest = (interval{period.start, max(slowest.end, stored)}); stored == forever && !result.isViolated {
			continue
		}
		path.addChatByFault(period)
		if path.addLatency(&c.summary.ChatLatency, &c.summary.HealthyChat, &c.summary.FaultyChat, period) &&
			c.options.PeakStart <= period.start && period.start <= c.options.PeakEnd {
			c.summary.HealthyPeakChat.AddInterval(period.start, period.end)
		}
	}
	path.attributeChatDelay(slowest)
	if total.isUnjudged {
		c.summary.Counters[CounterChatNotJudged]++
		return
	}
	if c.summary.Promises.Drain.Checked++; total.exemption != "" && !total.isViolated {
		c.summary.Exemptions["chat_"+total.exemption]++
	}
}

// addMoverLatency adds period to Summary.MoverChat, from the later move on, if target was online from then.
func (d *delivery) addMoverLatency(target *device, period interval) {
	sender, recipient := d.findMoveOffDeadRelays(d.sender, period.end), d.findMoveOffDeadRelays(d.recipient, period.end)
	if sender == nil || recipient == nil {
		return
	}
	if start := max(period.start, sender.at, recipient.at); target.online.cover(interval{start, min(period.end, d.end)}) {
		d.summary.MoverChat.AddInterval(start, period.end)
	}
}

// findMoveOffDeadRelays returns the last list that owner has saved by the given time, after
// all relays of the previous one were permanently removed, or nil.
func (c *Checker) findMoveOffDeadRelays(owner *user, at time.Duration) *ownList {
	for index := len(owner.lists) - 1; index > 0; index-- {
		if list := owner.lists[index]; list.at <= at && len(c.listRemaining(owner.lists[index-1].relays, list.at)) == 0 {
			return list
		}
	}
	return nil
}

// checkStoredChat finds duplicates. A device rightly stores a message again that it lost in a restore.
func (c *Checker) checkStoredChat(recipient *user) {
	for _, current := range recipient.devices {
		for _, message := range current.chat {
			count := min(len(message.storedTimes), 1)
			for index := 1; index < len(message.storedTimes); index++ {
				if current.findLoss(message.storedTimes[index-1]) > message.storedTimes[index] {
					count++
				}
			}
			if count = max(count, message.auditedCount); count > 1 {
				c.reportViolation(&c.summary.Promises.Drain, "a message from %v is on %v %d times", c.getUser(message.sender), current, count)
			}
		}
	}
}

// fetchedMail is encrypted mail, other than an update, in a mailbox of a mover.
type fetchedMail struct {
	message, sender, mailbox uint64
	// arrival is 0 if unknown, and at is the time of the read.
	arrival, at time.Duration
	isAudited   bool
}

// checkForwarding requires a second copy, in a current mailbox, of the mail that the
// audit found in a removed mailbox and that no device has fetched. Without one, it
// would be lost when the old relay closes.
func (c *Checker) checkForwarding(owner *user) {
	final := owner.getFinalList()
	if len(owner.lists) == 1 || final.published > c.end || owner.hasFlagAfter(owner.lists[0], history.NoForward) ||
		c.faults.hasAnyLoss(owner.relays, interval{0, forever}) || c.hasLostRelay(owner.relays) {
		return
	}
	mail := listReceivedMail(owner)
	isForwarded, isFetched := map[uint64]bool{}, map[uint64]bool{}
	auditEnd := -forever
	for _, entry := range mail {
		if entry.isAudited {
			auditEnd = max(auditEnd, entry.at)
		}
	}
	mail = slices.DeleteFunc(mail, func(entry fetchedMail) bool { return c.options.HasFinalPhase && entry.at > auditEnd })
	for _, entry := range mail {
		isForwarded[entry.message] = isForwarded[entry.message] || slices.Contains(final.mailboxes, entry.mailbox)
		isFetched[entry.message] = isFetched[entry.message] || !entry.isAudited
	}
	missingCount := 0
	for _, entry := range mail {
		if !isFetched[entry.message] && !slices.Contains(final.mailboxes, entry.mailbox) {
			if c.summary.Promises.Forwarding.Checked++; !isForwarded[entry.message] {
				missingCount++
			}
		}
	}
	if missingCount > 0 {
		c.reportViolation(&c.summary.Promises.Forwarding, "%d unfetched messages of %v are only in a removed mailbox", missingCount, owner)
	}
}
