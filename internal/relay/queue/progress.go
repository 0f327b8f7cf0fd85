package queue

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const (
	tableProgress      = store.TableQueue + 15
	kindTracked   Kind = 255
)

type progressRow struct {
	Origin     Origin
	Pending    map[address.Address]bool
	Exceptions map[address.Address]envelope.Result
}

func buildProgressKey(owner address.Address, ticket Ticket) store.Key {
	return store.NewKey(tableProgress).AppendString(owner.String()).AppendUint64(ticket.Epoch).AppendUint64(ticket.Sequence)
}

func loadProgress(reader store.Reader, key store.Key) (row progressRow, err error) {
	value, found, err := reader.Get(key)
	if err == nil && !found {
		err = ErrUnknownTicket
	}
	if err != nil {
		return row, err
	}
	return row, json.Unmarshal(value, &row)
}

func saveProgress(tx *store.Tx, key store.Key, row progressRow) error {
	value, err := json.Marshal(row)
	tx.Set(key, value)
	return err
}

// Append takes responsibility for message once tx commits.
func (q *Queue) Append(tx *store.Tx, message envelope.Envelope, terms Terms) (Ticket, error) {
	sequence, err := tx.NextID(tableReady)
	if err != nil {
		return Ticket{}, err
	}
	ticket := Ticket{q.epoch, sequence}
	if !terms.IsTracked {
		return ticket, q.Enqueue(tx, message, terms.Origin)
	}
	key := buildProgressKey(terms.Owner, ticket)
	row := progressRow{terms.Origin, map[address.Address]bool{}, map[address.Address]envelope.Result{}}
	for _, recipient := range message.Recipients {
		row.Pending[recipient] = true
	}
	if err := saveProgress(tx, key, row); err != nil {
		return Ticket{}, err
	}
	return ticket, q.Enqueue(tx, message, Origin{kindTracked, key})
}

func (q *Queue) recordProgress(tx *store.Tx, key []byte, outcomes []Outcome) error {
	row, err := loadProgress(tx, key)
	if err != nil {
		return err
	}
	for _, outcome := range outcomes {
		if outcome.Result.Code == 451 && row.Pending[outcome.Recipient] {
			continue
		}
		delete(row.Pending, outcome.Recipient)
		if row.Exceptions[outcome.Recipient] = outcome.Result; outcome.Result.Status == envelope.Delivered {
			delete(row.Exceptions, outcome.Recipient)
		}
	}
	owner := address.Address(store.NewKeyDecoder(key).ReadString())
	tx.OnCommit(func() { q.watchers.notifyOwners(owner) })
	if err := saveProgress(tx, key, row); err != nil {
		return err
	}
	return q.reportOutcomes(tx, row.Origin, outcomes)
}

// GetProgress returns the state of a tracked message of owner, or ErrUnknownTicket.
func (q *Queue) GetProgress(reader store.Reader, owner address.Address, ticket Ticket) (Progress, error) {
	row, err := loadProgress(reader, buildProgressKey(owner, ticket))
	progress, domains := Progress{Exceptions: row.Exceptions, Down: map[string]time.Time{}}, map[string]bool{}
	for recipient := range row.Pending {
		domains[recipient.Domain()] = true
		if since := q.GetDestination(recipient.Domain()).DownSince; !since.IsZero() {
			progress.Down[recipient.Domain()] = since
		}
	}
	progress.Pending = slices.Sorted(maps.Keys(domains))
	return progress, err
}

// ListAffected returns the tickets of owner that have a lost domain, or one that
// has been down for OutageThreshold.
func (q *Queue) ListAffected(store.Reader, address.Address) ([]Ticket, error) { return nil, nil }

// GetDestination returns the state of domain.
func (q *Queue) GetDestination(domain string) Destination {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if d := q.destinations[domain]; d != nil && !d.failingSince.IsZero() {
		return Destination{DownSince: d.failingSince}
	}
	return Destination{IsConnected: true}
}

// Probe starts to check the domains that are not known to be connected.
func (q *Queue) Probe(...string) {}
