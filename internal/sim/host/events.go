package host

import (
	"fmt"
	"slices"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/observe"
	"example.org/vostok/internal/sim/population"
)

// handleEvent translates the client's events into history events.
func (d *device) handleEvent(event client.Event) {
	switch event := event.(type) {
	case client.ChangeSaved:
		list := cert.RelayList{Addresses: event.Addresses, Version: event.Version}
		d.mutex.Lock()
		d.ownList = list
		d.mutex.Unlock()
		d.record(newListEvent(history.ChangeSaved, 0, list))
	case client.MessageDownloaded:
		if d.inspectsMail {
			mail := fetchedMail{mailbox: event.Mailbox, uid: event.UID, raw: event.Raw, fetchedAt: d.host.getElapsed()}
			recipient := d.host.newRecipient(d.id.User, d.identity, []address.Address{event.Mailbox})
			if update, isUpdate := d.host.inspectMail(d.id.User, recipient, mail); isUpdate {
				d.record(update)
			}
		}
	case client.ContactUpdated:
		d.recordContactUpdate(event.Contact)
	case client.MessageQueued:
		if peer, found := d.host.keyring.findPeer(d.id.User, event.Message.Contact); found {
			d.record(history.Event{Kind: history.ChatSent, Peer: peer, Message: history.Digest(event.Message.Text)})
		}
	case client.MessageStored:
		if stored, found := d.newChatEvent(history.ChatStored, event.Message); found {
			d.record(stored)
			if d.id.Device == 0 {
				d.host.addCounts(Counts{StoredMessages: 1})
			}
		}
	}
}

func newListEvent(kind history.Kind, peer uint32, list cert.RelayList) history.Event {
	return history.Event{Kind: kind, Peer: peer, Version: list.Version, List: history.DigestList(list.Addresses)}
}

func (d *device) recordContactUpdate(contact client.Contact) {
	peer, found := d.host.keyring.findPeer(d.id.User, contact.Fingerprint)
	if !found {
		return
	}
	d.record(newListEvent(history.ContactUpdated, peer, cert.RelayList{Addresses: contact.Addresses, Version: contact.Version}))
	users := d.host.users
	if changes := users.ListChanges(int(peer)); len(changes) > 0 && d.id.Device == 0 && users.IsOnline(d.id.User) && users.IsEligible(int(peer), d.id.User) &&
		isListOnRelays(contact.Addresses, changes[len(changes)-1].Relays) {
		d.host.addCounts(Counts{AppliedUpdates: 1})
	}
}

// findAddress returns the address on relay.
func findAddress(addresses []address.Address, relay int) (found address.Address, exists bool) {
	domain := population.FormatRelayDomain(relay)
	index := slices.IndexFunc(addresses, func(candidate address.Address) bool { return candidate.Domain() == domain })
	if index < 0 {
		return "", false
	}
	return addresses[index], true
}

// isListOnRelays reports whether addresses has exactly one address on each relay.
func isListOnRelays(addresses []address.Address, relays []int) bool {
	return len(addresses) == len(relays) && !slices.ContainsFunc(relays, func(relay int) bool {
		_, exists := findAddress(addresses, relay)
		return !exists
	})
}

// chatPrefixFormat and the newest address that the sender knew form the text of
// a chat message.
const chatPrefixFormat = "message %d from user %d to user %d, scheduled at %d ns, for "

func formatChatPrefix(message population.Message) string {
	return fmt.Sprintf(chatPrefixFormat, message.Sequence, message.Sender, message.Recipient, int64(message.At))
}

// newChatEvent describes a received message. It reports false if the sender is
// no contact. An altered text has another digest, so the checker misses it.
func (d *device) newChatEvent(kind history.Kind, message client.Message) (history.Event, bool) {
	peer, found := d.host.keyring.findPeer(d.id.User, message.Contact)
	event := history.Event{Kind: kind, Peer: peer, Message: history.Digest(message.Text)}
	var sent population.Message
	var destination string
	_, err := fmt.Sscanf(message.Text, chatPrefixFormat+"%s", &sent.Sequence, &sent.Sender, &sent.Recipient, &event.Reference, &destination)
	if err == nil && kind == history.ChatStored && !slices.Contains(d.getOwnList().Addresses, address.Address(destination)) {
		event.Flags = history.ViaOldAddress
	}
	return event, found
}

// fetchedMail is one mail as its relay served it.
type fetchedMail struct {
	mailbox address.Address
	uid     uint32
	raw     []byte
	// arrivedAt is zero if unknown.
	fetchedAt, arrivedAt time.Duration
}

func (h *Host) newRecipient(user int, identity *cert.Identity, addresses []address.Address) observe.Recipient {
	return observe.Recipient{
		Identity:    identity,
		Addresses:   slices.Concat(addresses, h.users.GetInitialList(user).Addresses),
		ResolvePeer: func(fingerprint cert.Fingerprint) (uint32, bool) { return h.keyring.findPeer(user, fingerprint) },
	}
}

// inspectMail returns the UpdateFetched event of mail, if it is an update.
//
// Finding the recipient's key packet among 200 takes about 100 key operations,
// so a whole chunk is decrypted once per payload. An update with a single key
// packet is always decrypted.
func (h *Host) inspectMail(user int, recipient observe.Recipient, mail fetchedMail) (history.Event, bool) {
	event, isUpdate := h.inspector.InspectUpdate(mail.raw, recipient, false)
	if isUpdate && event.Count == 1 && event.Flags&history.Decrypted == 0 {
		event, isUpdate = h.inspector.InspectUpdate(mail.raw, recipient, true)
	}
	event.User, event.Mailbox, event.UID = uint32(user), history.Digest(mail.mailbox), mail.uid
	event.At, event.Reference = mail.fetchedAt, mail.arrivedAt
	return event, isUpdate
}
