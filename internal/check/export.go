package check

import (
	"slices"

	"example.org/vostok/internal/sim/history"
)

// Exporter selects the events of one host that the checkers of the others need:
// the faults of its relays for all, and what a user changed, knew and sent for the
// hosts of that user's contacts.
type Exporter struct {
	checker *Checker
	// findHost returns the index of a user's host.
	findHost func(user uint32) int
	// shared is for all hosts, and addressed for one each.
	shared    []byte
	addressed map[int][]byte
	presence  map[uint32][]history.Event
	isSender  map[uint32]bool
}

// NewExporter returns an exporter for the events that checker gets.
func NewExporter(checker *Checker, findHost func(user uint32) int) *Exporter {
	return &Exporter{
		checker: checker, findHost: findHost,
		addressed: map[int][]byte{}, presence: map[uint32][]history.Event{}, isSender: map[uint32]bool{},
	}
}

// Add passes an event to Checker.Add, and keeps it if another host needs it.
func (e *Exporter) Add(event history.Event) {
	e.checker.Add(event)
	switch event.Kind {
	case history.FaultFired:
		if event.Flags&(history.OnClient|history.SkipsTime) == 0 {
			e.shared = history.Encode(e.shared, event)
		}
	case history.DeviceOnline, history.DeviceOffline, history.DeviceLost, history.DeviceRestored,
		history.ChangeRequested, history.ChangeProposed, history.ChangeSaved, history.ChangeQueued, history.ChangeOmitted,
		history.OwnListSeen, history.RecordRelaysSeen, history.AccountAudited:
		e.presence[event.User] = append(e.presence[event.User], event)
		e.isSender[event.User] = e.isSender[event.User] || event.Kind == history.ChangeRequested || isAutomatic(event)
	case history.ChatSent, history.ChatSubmitted, history.ContactUpdated:
		host := e.findHost(event.Peer)
		e.addressed[host] = history.Encode(e.addressed[host], event)
		e.isSender[event.User] = e.isSender[event.User] || event.Kind == history.ChatSent
	}
}

// Finish must follow the last Add, and precede Checker.Import. The result returns
// the input of history.Decode for a host, and is safe for concurrent use.
func (e *Exporter) Finish() (getEvents func(host int) [][]byte) {
	senders := map[int][][]byte{}
	for index, events := range e.presence {
		if !e.isSender[index] {
			continue
		}
		var encoded []byte
		for _, event := range events {
			encoded = history.Encode(encoded, event)
		}
		for _, current := range e.checker.users[index].devices {
			for _, event := range e.checker.listProcessFaults(current) {
				encoded = history.Encode(encoded, event)
			}
		}
		var hosts []int
		for _, contact := range e.checker.plan.ListContacts(index) {
			hosts = append(hosts, e.findHost(contact))
		}
		for _, host := range removeDuplicates(hosts) {
			senders[host] = append(senders[host], encoded)
		}
	}
	e.presence = nil
	return func(host int) [][]byte {
		return slices.Concat([][]byte{e.shared}, senders[host], [][]byte{e.addressed[host]})
	}
}
