package chat

import (
	"time"

	"example.org/vostok/internal/client/store"
)

// orderWindow is how close by their author's clock two messages must be for that clock to
// order them. Further apart, the clock may have been corrected in between.
const orderWindow = time.Hour

// setPosition sets the SentAt of a new outgoing row, later than that of the user's previous
// one in the chat, and names the message that it follows.
func setPosition(tx *store.Tx, row *store.Message) error {
	row.SentAt = row.StoredAt.Truncate(time.Millisecond)
	probe := *row
	probe.SentAt = row.SentAt.Add(orderWindow)
	latest, _, err := tx.ListNeighbours(probe, orderWindow)
	if err != nil {
		return err
	}
	if len(latest) > 0 {
		row.SentAt = latest[0].SentAt.Add(time.Millisecond)
	}
	previous, _, err := tx.GetLastShownMessage(row.GetChat())
	row.Details.Previous = previous.MessageID
	return err
}

// computeSortTime returns the position of a new row in its chat. That is the time of writing,
// as far as it agrees with what the device knows better than the sender's clock: the row is
// not from the future, follows the message that its sender had seen, and keeps the order of
// its author's messages.
func computeSortTime(tx *store.Tx, row store.Message) (time.Time, error) {
	sortAt := row.SentAt
	if !row.Outgoing && sortAt.Nanosecond() == 0 {
		sortAt = sortAt.Add(time.Second - time.Millisecond) // The fraction is unknown.
	}
	lowerTo := func(limit time.Time) {
		if limit.Before(sortAt) {
			sortAt = limit
		}
	}
	raiseTo := func(limit time.Time) {
		if limit.After(sortAt) {
			sortAt = limit
		}
	}
	lowerTo(row.StoredAt)
	if row.Details.Previous != "" {
		parents, err := tx.ListMessagesByID(row.GetChat(), row.Details.Previous)
		if err != nil {
			return sortAt, err
		}
		for _, parent := range parents {
			raiseTo(parent.SortAt.Add(time.Millisecond))
		}
	}
	earlier, later, err := tx.ListNeighbours(row, orderWindow)
	for _, neighbour := range earlier {
		raiseTo(neighbour.SortAt)
	}
	for _, neighbour := range later {
		if neighbour.Details.Previous == row.MessageID {
			lowerTo(neighbour.SortAt.Add(-time.Millisecond))
		} else if neighbour.SentAt.After(row.SentAt) {
			lowerTo(neighbour.SortAt)
		}
	}
	return sortAt, err
}

// maxAncestorCount bounds the search for the messages that a sender had seen.
const maxAncestorCount = 200

// listAncestors returns the dates, by ID, of the stored rows that row follows directly or indirectly.
func listAncestors(tx *store.Tx, row store.Message) (map[int64]time.Time, error) {
	dates := make(map[int64]time.Time)
	for row.Details.Previous != "" && len(dates) < maxAncestorCount {
		parents, err := tx.ListMessagesByID(row.GetChat(), row.Details.Previous)
		if err != nil || len(parents) == 0 {
			return dates, err
		}
		row = parents[0]
		if _, isCycle := dates[row.ID]; isCycle {
			break
		}
		dates[row.ID] = row.SentAt
	}
	return dates, nil
}

// findLatestSeenDate returns the latest date of an ancestor of row, or the zero time. The row was
// written after that, whatever its own date says.
func findLatestSeenDate(tx *store.Tx, row store.Message) (latest time.Time, err error) {
	dates, err := listAncestors(tx, row)
	for _, date := range dates {
		if date.After(latest) {
			latest = date
		}
	}
	return latest, err
}
