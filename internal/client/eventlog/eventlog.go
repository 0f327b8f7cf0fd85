// Package eventlog keeps the events of a profile until a program has acknowledged them.
//
// An event is written in the transaction of its change, by whichever process makes that. So no
// crash separates the two. The log holds no content of messages, which must remain erasable.
package eventlog

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"sync"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/jsonform"
	"example.org/vostok/internal/client/store"
)

// stateName exists while the log is enabled. Its value is the greatest acknowledged ID.
const (
	stateName   = "event_log"
	stateFormat = 1
)

// logNumberCount is the step between IDs. The remainder of an ID is the number of its log, which tells it from the IDs of
// other devices' logs. IDs stay below 2^53, for JSON, until the year 2109.
const logNumberCount = 1 << 11

// maxEventCount bounds the log of a program that never returns, to about 40 MB. Only tests change it.
var maxEventCount = 100_000

var (
	// ErrDisabled means that the profile has no event log.
	ErrDisabled = errors.New("the event log is not enabled")
	// ErrNotFound means that an ID is not a position in the log.
	ErrNotFound = errors.New("no such event")
)

// Enable starts the log, unless it exists. IDs before now count as acknowledged, so that List
// refuses a position in an earlier log, after which events are missing.
func Enable(tx *store.Tx, now time.Time) error {
	if _, err := getAcknowledgedID(tx); !errors.Is(err, ErrDisabled) {
		return err
	}
	return putAcknowledgedID(tx, max(now.UnixMilli()-1, 0)*logNumberCount+max(now.UnixMicro(), 0)%logNumberCount)
}

// Disable deletes the log.
func Disable(tx *store.Tx) error {
	return errors.Join(tx.DeleteState(stateName), tx.DeleteEvents(math.MaxInt64))
}

func getAcknowledgedID(tx *store.Tx) (id int64, err error) {
	state, found, err := tx.GetState(stateName)
	if err != nil {
		return 0, err
	} else if !found {
		return 0, ErrDisabled
	}
	err = json.Unmarshal(state.Value, &id)
	return id, err
}

func putAcknowledgedID(tx *store.Tx, id int64) error {
	return tx.PutState(stateName, store.State{Format: stateFormat, Value: fmt.Append(nil, id)})
}

// getIDRange returns the greatest acknowledged ID and the greatest assigned one.
func getIDRange(tx *store.Tx) (acknowledgedID, lastID int64, err error) {
	if acknowledgedID, err = getAcknowledgedID(tx); err != nil {
		return 0, 0, err
	}
	lastID, err = tx.GetLastEventID()
	return acknowledgedID, max(acknowledgedID, lastID), err
}

// Append stores event, or returns ErrDisabled. Its ID is at least now in Unix milliseconds times
// logNumberCount, so that a profile which is restored from a backup does not assign the IDs of later events again.
func Append(tx *store.Tx, event types.Event, now time.Time) error {
	_, lastID, err := getIDRange(tx)
	if err != nil {
		return err
	}
	if message, hasMessage := getMessage(event); hasMessage {
		event = setMessage(event, types.Message{
			ID: message.ID, MessageID: message.MessageID, Contact: message.Contact, Group: message.Group, Outgoing: message.Outgoing,
			From: message.From, State: message.State, Failure: message.Failure, SentAt: message.SentAt, StoredAt: message.StoredAt,
		})
	}
	if err := writeEvent(max(lastID/logNumberCount+1, now.UnixMilli())*logNumberCount+lastID%logNumberCount, event, tx.InsertEvent); err != nil {
		return err
	}
	return dropOldestEvents(tx)
}

func writeEvent(id int64, event types.Event, writeRow func(store.LoggedEvent) error) error {
	body, err := jsonform.Encode(event)
	if err != nil {
		return err
	}
	return writeRow(store.LoggedEvent{ID: id, Type: getTypeName(event), Body: body})
}

// dropOldestEvents shortens the log to maxEventCount rows. An EventsDropped takes the ID of the
// newest dropped event, so exactly the readers that have missed an event get it.
func dropOldestEvents(tx *store.Tx) error {
	count, err := tx.CountEvents()
	if err != nil || count <= maxEventCount {
		return err
	}
	dropped, err := tx.ListEvents(0, count-maxEventCount+1)
	if err != nil {
		return err
	}
	lastDroppedID := dropped[len(dropped)-1].ID
	return errors.Join(tx.DeleteEvents(lastDroppedID-1), writeEvent(lastDroppedID, types.EventsDropped{}, tx.ReplaceEvent))
}

// List returns the first limit events after afterID, which is 0 for all that are unacknowledged.
// completeMessage returns the present state of the message of an event.
func List(tx *store.Tx, afterID int64, limit int, completeMessage func(types.Message) (types.Message, error)) ([]types.LoggedEvent, error) {
	acknowledgedID, lastID, err := getIDRange(tx)
	switch {
	case err != nil:
		return nil, err
	case afterID > lastID:
		return nil, fmt.Errorf("%w: %d is after the last one, %d", ErrNotFound, afterID, lastID)
	case afterID != 0 && afterID < acknowledgedID:
		return nil, fmt.Errorf("%w: the events after %d, up to %d, were acknowledged or not logged", ErrNotFound, afterID, acknowledgedID)
	}
	if afterID != 0 && afterID != acknowledgedID {
		if err := checkLogNumber(tx, afterID, lastID); err != nil {
			return nil, err
		}
	}
	rows, err := tx.ListEvents(afterID, limit)
	if err != nil {
		return nil, err
	}
	events := make([]types.LoggedEvent, len(rows))
	for index, row := range rows {
		event, err := decodeEvent(row)
		if message, hasMessage := getMessage(event); hasMessage {
			message, err = completeMessage(message)
			event = setMessage(event, message)
		}
		if err != nil {
			return nil, fmt.Errorf("read event %d: %w", row.ID, err)
		}
		events[index] = types.LoggedEvent{ID: row.ID, Event: event}
	}
	return events, nil
}

// Acknowledge deletes the events up to and including id.
func Acknowledge(tx *store.Tx, id int64) error {
	acknowledgedID, lastID, err := getIDRange(tx)
	switch {
	case err != nil || id <= acknowledgedID:
		return err
	case id > lastID:
		return fmt.Errorf("%w: %d is after the last one, %d", ErrNotFound, id, lastID)
	}
	if err := checkLogNumber(tx, id, lastID); err != nil {
		return err
	}
	return errors.Join(tx.DeleteEvents(id), putAcknowledgedID(tx, id))
}

// checkLogNumber returns ErrNotFound unless id is of the log whose greatest ID is lastID. The IDs of an earlier release
// have no log number, so those count that are stored, or that an EventsDropped has replaced.
func checkLogNumber(tx *store.Tx, id, lastID int64) error {
	if id%logNumberCount == lastID%logNumberCount {
		return nil
	}
	rows, err := tx.ListEvents(id-1, 1)
	if err != nil || len(rows) > 0 && (rows[0].ID == id || id < lastID/logNumberCount && rows[0].Type == getTypeName(types.EventsDropped{})) {
		return err
	}
	return fmt.Errorf("%w: %d is from another log", ErrNotFound, id)
}

func getTypeName(event types.Event) string { return jsonform.ToSnakeCase(reflect.TypeOf(event).Name()) }

// FindEventType returns the type that has name in its JSON form.
func FindEventType(name string) (eventType reflect.Type, found bool) {
	eventType, found = getTypesByName()[name]
	return eventType, found
}

var getTypesByName = sync.OnceValue(func() map[string]reflect.Type {
	typesByName := make(map[string]reflect.Type)
	for _, eventType := range EventTypes {
		typesByName[jsonform.ToSnakeCase(eventType.Name())] = eventType
	}
	return typesByName
})

func decodeEvent(row store.LoggedEvent) (types.Event, error) {
	eventType, found := FindEventType(row.Type)
	if !found {
		return nil, fmt.Errorf("unknown type %q", row.Type)
	}
	event := reflect.New(eventType).Elem()
	if err := jsonform.Decode(row.Type, row.Body, event); err != nil {
		return nil, err
	}
	return event.Interface().(types.Event), nil
}

// messageFieldName is the field of each event that concerns a message.
const messageFieldName = "Message"

func getMessage(event types.Event) (message types.Message, found bool) {
	if event != nil {
		if field := reflect.ValueOf(event).FieldByName(messageFieldName); field.IsValid() {
			message, found = field.Interface().(types.Message)
		}
	}
	return message, found
}

func setMessage(event types.Event, message types.Message) types.Event {
	changed := reflect.New(reflect.TypeOf(event)).Elem()
	changed.Set(reflect.ValueOf(event))
	changed.FieldByName(messageFieldName).Set(reflect.ValueOf(message))
	return changed.Interface().(types.Event)
}
