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

// newRecorder returns the recorder of a device. addresses are those that the user has added.
func (h *Host) newRecorder(id DeviceID, addresses []address.Address) (*observe.Recorder, error) {
	identity, err := h.keyring.deriveIdentity(id.User)
	return &observe.Recorder{
		World: h, Inspector: h.inspector, User: uint32(id.User), Device: uint32(id.Device), IsMover: h.users.IsMover(id.User),
		Recipient: observe.Recipient{
			Identity:    identity,
			Addresses:   slices.Concat(addresses, h.users.GetInitialList(id.User).Addresses),
			ResolvePeer: func(fingerprint cert.Fingerprint) (uint32, bool) { return h.keyring.findPeer(id.User, fingerprint) },
		},
	}, err
}

// Append adds an event to the history.
func (h *Host) Append(event history.Event) {
	if h.isInFinalPhase {
		event.Flags |= history.InFinalPhase
	}
	h.history.Append(event)
}

// GetElapsed returns the simulated time since the start of the run.
func (h *Host) GetElapsed() time.Duration { return h.network.Clock().Now().Sub(h.start) }

// ListGroupMembers returns nil, because scenarios have no groups.
func (h *Host) ListGroupMembers(string) []uint32 { return nil }

// handleEvent records an event of the client, and counts the progress.
func (d *device) handleEvent(event client.Event) {
	switch event := event.(type) {
	case client.MessageDownloaded, client.CopySkipped:
		if !d.inspectsMail {
			return
		}
	case client.ChangeSaved:
		d.recordedVersion.Store(event.Version)
		d.mutex.Lock()
		d.ownList = cert.RelayList{Addresses: event.Addresses, Version: event.Version}
		d.mutex.Unlock()
	case client.AddressReplaced:
		d.host.addCounts(Counts{Changes: 1})
	case client.ContactUpdated:
		d.countAppliedUpdate(event.Contact)
	case client.MessageStored:
		if d.id.Device == 0 {
			d.host.addCounts(Counts{StoredMessages: 1})
		}
	}
	d.recorder.HandleEvent(event)
}

func (d *device) countAppliedUpdate(contact client.Contact) {
	users := d.host.users
	peer, found := d.host.keyring.findPeer(d.id.User, contact.Fingerprint)
	if !found || d.id.Device != 0 || !users.IsOnline(d.id.User) {
		return
	}
	if changes := users.ListChanges(int(peer)); len(changes) > 0 && users.IsEligible(int(peer), d.id.User) &&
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
		return !exists && relay != population.AnyRelay
	})
}

// chatPrefixFormat and the newest address that the sender knew form the text of
// a chat message.
const chatPrefixFormat = "message %d from user %d to user %d, scheduled at %d ns, for "

func formatChatPrefix(message population.Message) string {
	return fmt.Sprintf(chatPrefixFormat, message.Sequence, message.Sender, message.Recipient, int64(message.At))
}

// annotateChat adds what the text of a received message says about its sending.
func (d *device) annotateChat(event *history.Event, message client.Message) {
	var sent population.Message
	var destination string
	_, err := fmt.Sscanf(message.Text, chatPrefixFormat+"%s", &sent.Sequence, &sent.Sender, &sent.Recipient, &event.Reference, &destination)
	if err == nil && !slices.Contains(d.getOwnList().Addresses, address.Address(destination)) {
		event.Flags = history.ViaOldAddress
	}
}
