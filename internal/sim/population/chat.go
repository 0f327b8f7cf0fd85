package population

import (
	"cmp"
	"slices"
	"time"
)

// The sequence numbers of the messages that are not background chat.
const (
	sequenceLate      = -1
	sequenceMoverPair = -2
)

// Message is one scheduled chat message. Sender, Recipient and Sequence
// identify it within the run.
type Message struct {
	// At is the simulated time since the start of the run.
	At                          time.Duration
	Sender, Recipient, Sequence int
	// Device is the sender's device.
	Device int
}

// GetFileSize returns the size of the file of a message, or 0.
func (p *Population) GetFileSize(message Message) int {
	if p.source.drawUniform(purposeChatFile, message.Sender, message.Recipient+message.Sequence*p.GetUserCount()) < p.scenario.Chat.FileShare {
		return p.scenario.Chat.FileBytes
	}
	return 0
}

// ListSentMessages returns the messages that the user sends, in order of time.
func (p *Population) ListSentMessages(user int) []Message {
	messages := p.appendLateMessage(nil, user)
	if p.IsOnline(user) || p.scenario.Chat.MoverPairShare > 0 && p.IsMover(user) {
		for _, contact := range p.ListContacts(user) {
			messages = p.appendMoverPairMessage(p.appendBackgroundMessages(messages, user, contact), user, contact)
		}
	}
	slices.SortStableFunc(messages, func(a, b Message) int { return cmp.Compare(a.At, b.At) })
	return messages
}

// ListReceivedMessages returns the messages that are sent to the user.
func (p *Population) ListReceivedMessages(user int) []Message {
	var messages []Message
	isMover := p.IsMover(user)
	for _, contact := range p.ListContacts(user) {
		messages = p.appendBackgroundMessages(messages, contact, user)
		if !isMover {
			continue
		}
		messages = p.appendMoverPairMessage(messages, contact, user)
		if late := p.appendLateMessage(nil, contact); len(late) > 0 && late[0].Recipient == user {
			messages = append(messages, late...)
		}
	}
	return messages
}

// appendMoverPairMessage appends the message that shows that two users who both
// moved can still chat. It is sent from the device of the sender's last change.
func (p *Population) appendMoverPairMessage(messages []Message, sender, recipient int) []Message {
	chat := p.scenario.Chat
	if p.source.drawUniform(purposeMoverPair, sender, recipient) >= chat.MoverPairShare || !p.staysOnline(sender) || !p.staysOnline(recipient) {
		return messages
	}
	changes := p.ListChanges(sender)
	if len(changes) == 0 || !p.IsMover(recipient) || !p.canChat(sender, recipient) {
		return messages
	}
	last := changes[len(changes)-1]
	return append(messages, Message{
		At: cmp.Or(chat.MoverPairWriteAt.Duration, last.At+chat.MoverPairWriteAfter.Duration), Sender: sender, Recipient: recipient,
		Sequence: sequenceMoverPair, Device: last.Device,
	})
}

// canChat restricts chat to pairs who are eligible for each other. A message
// refreshes a last-seen time, and so would otherwise change who is eligible.
func (p *Population) canChat(sender, recipient int) bool {
	return p.IsEligible(sender, recipient) && p.IsEligible(recipient, sender)
}

// appendBackgroundMessages appends the messages from sender, if online, to
// recipient. Each ordered pair has its own Poisson process, so that the
// recipient can derive it without the sender's other contacts.
func (p *Population) appendBackgroundMessages(messages []Message, sender, recipient int) []Message {
	if !p.IsOnline(sender) {
		return messages
	}
	chat, onlineShare := p.scenario.Chat, p.scenario.Accounts.OnlineShare
	messageShare, recipientShare := 1-chat.OfflineShare, onlineShare
	if !p.IsOnline(recipient) {
		messageShare, recipientShare = chat.OfflineShare, 1-onlineShare
	}
	if chat.MessagesPerSecond*messageShare == 0 || !p.canChat(sender, recipient) {
		return messages
	}
	pairCount := float64(p.GetUserCount()) * onlineShare * p.scenario.Contacts.Mean * recipientShare
	senderWeight := getLogNormalQuantile(p.source.drawUniform(purposeChatRate, sender, 0), chat.Sigma)
	rate := chat.MessagesPerSecond * messageShare / pairCount * senderWeight

	random := p.source.newGenerator(purposeChatTimes, sender, recipient)
	var seconds float64
	for sequence := 0; ; sequence++ {
		if seconds += random.ExpFloat64() / rate; seconds >= chat.Duration.Seconds() {
			return messages
		}
		at := chat.Start.Duration + time.Duration(seconds*float64(time.Second))
		if end := p.scenario.SkipCalendarJumps(at); end > at {
			seconds = (end - chat.Start.Duration).Seconds()
			continue
		}
		device := int(p.source.drawUniform(purposeChatDevice, sender, sequence+recipient) * float64(p.GetDeviceCount(sender)))
		messages = append(messages, Message{At: at, Sender: sender, Recipient: recipient, Sequence: sequence, Device: device})
	}
}

// appendLateMessage appends the message of sender, if that user is offline,
// is a late writer and has a contact who moves.
func (p *Population) appendLateMessage(messages []Message, sender int) []Message {
	chat := p.scenario.Chat
	if p.source.drawUniform(purposeLateWriter, sender, 0) >= chat.LateWriterShare || p.IsOnline(sender) || p.IsMover(sender) {
		return messages
	}
	contacts := p.ListContacts(sender)
	first := int(p.source.drawUniform(purposeLateRecipient, sender, 0) * float64(len(contacts)))
	for offset := range contacts {
		if contact := contacts[(first+offset)%len(contacts)]; p.IsMover(contact) && p.canChat(sender, contact) {
			return append(messages, Message{At: chat.LateWriteAt.Duration, Sender: sender, Recipient: contact, Sequence: sequenceLate})
		}
	}
	return messages
}
