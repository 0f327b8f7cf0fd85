package check

import (
	"time"

	"example.org/vostok/internal/sim/history"
)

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
			sender.sentChat = map[uint64]uint32{}
		}
		sender.sentChat[event.Message] = event.Peer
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
	for message, recipient := range sender.sentChat {
		if !c.plan.IsReachable(recipient) {
			c.summary.Counters[CounterUnreachableChat]++
			continue
		}
		c.summary.Promises.Drain.Checked++
		if c.plan.IsLocal(recipient) {
			c.checkChatArrived(sender.index, c.findUser(recipient), message)
		} else {
			c.summary.ChatLedger.expect(entry{sender.index, recipient, message})
		}
	}
}

// checkChatArrived verifies that every remaining device of recipient has message.
func (c *Checker) checkChatArrived(sender uint32, recipient *user, message uint64) {
	deviceCount := 0
	for _, current := range recipient.devices {
		if current.isLost {
			continue
		}
		deviceCount++
		// The audit is final: it also catches a message that was stored and then lost.
		if found := current.chat[message]; found == nil || current.isAudited && found.auditedCount == 0 {
			c.summary.Promises.Drain.addViolation("message %d from user %d is not on device %d of user %d",
				message, sender, current.index, recipient.index)
			c.summary.ChatLatency.addInterval(0, forever)
		}
	}
	if deviceCount == 0 {
		c.summary.Promises.Drain.addViolation("message %d from user %d: no device of user %d fetched it", message, sender, recipient.index)
	}
}

// checkStoredChat finds duplicates, records latencies, and enters the messages
// from other hosts in the ledger.
func (c *Checker) checkStoredChat(recipient *user) {
	remoteSenders := map[uint64]uint32{}
	for _, current := range recipient.devices {
		for id, message := range current.chat {
			if count := max(message.storedCount, message.auditedCount); count > 1 {
				c.summary.Promises.Drain.addViolation("message %d from user %d is on device %d of user %d %d times",
					id, message.sender, current.index, recipient.index, count)
			}
			if message.storedCount > 0 && current.isOnlineThroughout(message.scheduled, message.stored) {
				c.summary.ChatLatency.addInterval(message.scheduled, message.stored)
			}
			if !c.plan.IsLocal(message.sender) && c.plan.IsReachable(recipient.index) {
				remoteSenders[id] = message.sender
			}
		}
	}
	for id, sender := range remoteSenders {
		c.summary.ChatLedger.observe(entry{sender, recipient.index, id})
		c.checkChatArrived(sender, recipient, id)
	}
}
