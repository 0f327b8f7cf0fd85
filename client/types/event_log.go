package types

// LoggedEvent is an entry of the event log.
type LoggedEvent struct {
	// ID grows with each event of the profile, with gaps. It is positive and below 2^53.
	ID int64 `json:"id"`
	// Event has the present state of its message, if it concerns one. A message that was deleted
	// meanwhile has no content, and a MessageDeleted follows.
	Event Event `json:"event"`
}

// EventsDropped replaces the oldest events of a log that has reached 100,000 unacknowledged ones. No
// message is lost: ListMessages has them all. Only the event log has this event.
type EventsDropped struct{}

// IsEvent marks the type as an Event.
func (EventsDropped) IsEvent() {}

// EventQuery selects entries of the event log.
type EventQuery struct {
	// AfterID selects the events after the one with this ID. The default selects all that are unacknowledged.
	AfterID int64
	// Limit is the greatest number of events. The default is 100, and the maximum 1,000.
	Limit int
}
