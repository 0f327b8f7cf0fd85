package check

import "example.org/vostok/internal/sim/history"

// Exporter selects the events of one host that the checkers of the others need:
// the faults of its relays, and what its users changed, knew and sent.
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
		e.isSender[event.User] = e.isSender[event.User] || event.Kind == history.ChangeRequested
	case history.ChatSent, history.ChatSubmitted, history.ContactUpdated:
		host := e.findHost(event.Peer)
		e.addressed[host] = history.Encode(e.addressed[host], event)
		e.isSender[event.User] = e.isSender[event.User] || event.Kind == history.ChatSent
	}
}

// Finish must follow the last Add, and precede Checker.Import. The result returns
// the input of history.Decode for a host, and is safe for concurrent use.
func (e *Exporter) Finish() (getEvents func(host int) [][]byte) {
	for index, events := range e.presence {
		if !e.isSender[index] {
			continue
		}
		for _, event := range events {
			e.shared = history.Encode(e.shared, event)
		}
		for _, current := range e.checker.users[index].devices {
			for _, outage := range e.checker.listProcessOutages(current) {
				e.shared = history.Encode(e.shared, history.Event{
					Kind: history.FaultFired, Flags: history.Outage | history.OnDevice, User: index, Device: current.index, Reference: outage.start, At: outage.end,
				})
			}
		}
	}
	e.presence = nil
	return func(host int) [][]byte { return [][]byte{e.shared, e.addressed[host]} }
}
