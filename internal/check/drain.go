package check

import (
	"time"

	"example.org/vostok/internal/sim/history"
)

// sentChat is a message in its sender's outbox.
type sentChat struct {
	recipient uint32
	at        time.Duration
}

// storedChat is what one device recorded about one chat message.
type storedChat struct {
	sender                    uint32
	storedCount, auditedCount int
	scheduled, stored         time.Duration
}

func (c *Checker) addChat(event history.Event) {
	if event.Kind == history.ChatSent {
		sender := c.getUser(event.User)
		if sender.sentChat == nil {
			sender.sentChat = map[uint64]sentChat{}
		}
		if _, isKnown := sender.sentChat[event.Message]; !isKnown {
			sender.sentChat[event.Message] = sentChat{event.Peer, event.At}
		}
		return
	}
	current := c.getDevice(event)
	if current.chat == nil {
		current.chat = map[uint64]*storedChat{}
	}
	message := current.chat[event.Message]
	if message == nil {
		message = &storedChat{sender: event.Peer}
		current.chat[event.Message] = message
	}
	if event.Flags&history.ViaOldAddress != 0 {
		c.summary.Counters[CounterChatViaOldAddress]++
	}
	if event.Kind == history.ChatAudited {
		message.auditedCount++
	} else if message.storedCount++; message.storedCount == 1 {
		message.scheduled, message.stored = event.Reference, event.At
	}
}

// checkSentChat judges each message of a local sender, or enters it in the
// ledger if another host has the recipient. The drain promise covers mail to
// old addresses; the checker holds all chat to it.
func (c *Checker) checkSentChat(sender *user) {
	for message, sent := range sender.sentChat {
		recipient := sent.recipient
		if !c.plan.IsReachable(recipient) {
			c.summary.Counters[CounterUnreachableChat]++
			continue
		}
		switch {
		case c.plan.IsLocal(recipient):
			c.checkChatArrived(sender, c.findUser(recipient), message, sent.at)
		case c.isChatComparable(sender.index, recipient):
			c.summary.ChatLedger.expect(entry{sender.index, recipient, message})
		default:
			c.summary.Counters[CounterUncheckedBetweenHosts]++
			continue
		}
		c.summary.Promises.Drain.Checked++
	}
}

// isChatComparable reports whether no loss of data can excuse a message.
func (c *Checker) isChatComparable(sender, recipient uint32) bool {
	return len(c.listLosses(sender)) == 0 && len(c.listLosses(recipient)) == 0
}

// checkChatArrived verifies that every remaining device of recipient has message.
func (c *Checker) checkChatArrived(sender, recipient *user, message uint64, sent time.Duration) {
	deviceCount := 0
	for _, current := range recipient.devices {
		if current.isLost {
			continue
		}
		deviceCount++
		// The audit is final: it also catches a message that was stored and then lost.
		if found := current.chat[message]; found != nil && (!current.isAudited || found.auditedCount > 0) {
			continue
		}
		failed := failure{sender: sender, recipient: recipient, device: current, sent: sent, due: forever, senderLosses: c.listLosses(sender.index), isChat: true}
		if deadline := c.computeDeadline(sent); current.isOnlineThroughout(sent, deadline) {
			failed.due = deadline
		}
		if excuse := c.findExcuse(failed); excuse != "" {
			c.summary.Excused[excuse]++
			continue
		}
		c.summary.Promises.Drain.addViolation("message %d from user %d, sent at %v, is not on device %d of user %d",
			message, sender.index, sent, current.index, recipient.index)
		c.summary.ChatLatency.AddInterval(0, forever)
	}
	if deviceCount == 0 {
		c.summary.Promises.Drain.addViolation("message %d from user %d: no device of user %d fetched it", message, sender.index, recipient.index)
	}
}

// checkStoredChat finds duplicates, records latencies, and enters the messages
// from other hosts in the ledger.
func (c *Checker) checkStoredChat(recipient *user) {
	fromOtherHosts := map[uint64]*storedChat{}
	for _, current := range recipient.devices {
		for id, message := range current.chat {
			// A device whose disk went back rightly stores a message again.
			if count := max(message.storedCount, message.auditedCount); count > 1 && (current.restoredAt == 0 || message.auditedCount > 1) {
				c.summary.Promises.Drain.addViolation("message %d from user %d is on device %d of user %d %d times",
					id, message.sender, current.index, recipient.index, count)
			}
			if message.storedCount > 0 && current.isOnlineThroughout(message.scheduled, message.stored) {
				c.summary.ChatLatency.AddInterval(message.scheduled, message.stored)
			}
			if !c.plan.IsLocal(message.sender) && c.plan.IsReachable(recipient.index) && c.isChatComparable(message.sender, recipient.index) {
				fromOtherHosts[id] = message
			}
		}
	}
	for id, message := range fromOtherHosts {
		c.summary.ChatLedger.observe(entry{message.sender, recipient.index, id})
		c.checkChatArrived(c.findUser(message.sender), recipient, id, message.scheduled)
	}
}
