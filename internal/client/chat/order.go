package chat

import (
	"slices"
	"time"

	"example.org/vostok/internal/client/store"
)

// orderWindow is how close by their author's clock two messages must be for that clock to
// order them. Further apart, the clock may have been corrected in between.
const orderWindow = time.Hour

// setPosition names the message that a new outgoing row follows, and raises its SentAt to the
// present and above that of the user's previous one in the chat.
func setPosition(tx *store.Tx, row *store.Message) error {
	now := row.StoredAt.Truncate(time.Millisecond)
	probe := *row
	probe.SentAt = now.Add(orderWindow)
	latest, _, err := tx.ListNeighbours(probe, orderWindow)
	if err != nil {
		return err
	}
	bounds := []time.Time{row.SentAt, now}
	for _, own := range latest {
		bounds = append(bounds, own.SentAt.Add(time.Millisecond))
	}
	previous, _, err := tx.GetLastShownMessage(row.GetChat())
	if row.Details.Previous = previous.MessageID; err == nil && isTimerChange(*row) {
		// Delta Chat and earlier releases order the changes of a timer by their dates alone.
		var seenAt time.Time
		seenAt, err = findLatestSeenDate(tx, *row)
		bounds = append(bounds, slices.MinFunc([]time.Time{seenAt, probe.SentAt}, time.Time.Compare))
	}
	if !row.Details.IsRepeat {
		row.SentAt = slices.MaxFunc(bounds, time.Time.Compare)
	}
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
	if err != nil || row.Details.Previous == "" {
		return sortAt, err
	}
	// The parent comes last, because the author's devices may have different clocks.
	parents, err := tx.ListMessagesByID(row.GetChat(), row.Details.Previous)
	for _, parent := range parents {
		raiseTo(parent.SortAt.Add(time.Millisecond))
	}
	return sortAt, err
}

// maxMoveCount bounds the work of moveSuccessors for one message.
const maxMoveCount = 10_000

// moveSuccessors moves the rows that have overtaken the new row in transit behind it: those that
// follow it directly or indirectly, and the next ones of their authors.
func moveSuccessors(tx *store.Tx, row store.Message) error {
	var ancestors map[int64]store.Message
	isOnPath, moveCount := make(map[int64]bool), 0
	var moveBehind func(parent store.Message) error
	moveBehind = func(parent store.Message) error {
		isOnPath[parent.ID] = true
		defer delete(isOnPath, parent.ID)
		successors, err := tx.ListSuccessors(parent, orderWindow)
		if err == nil && len(successors) > 0 && ancestors == nil {
			ancestors, err = listAncestors(tx, row)
		}
		for _, next := range successors {
			if _, isAncestor := ancestors[next.ID]; err != nil || isAncestor || isOnPath[next.ID] || moveCount >= maxMoveCount {
				continue
			}
			// The ancestors stay, and so must what their authors wrote before them, unless it names parent.
			if next.Details.Previous == "" && precedesByAuthor(next, ancestors) {
				continue
			}
			var isMoved bool
			next.SortAt = parent.SortAt.Add(time.Millisecond)
			if isMoved, err = tx.RaiseSortTime(next); isMoved {
				moveCount++
				err = moveBehind(next)
			}
		}
		return err
	}
	return moveBehind(row)
}

// precedesByAuthor reports whether one of others has the author of row and a date up to orderWindow later,
// and is not sorted before row.
func precedesByAuthor(row store.Message, others map[int64]store.Message) bool {
	for _, other := range others {
		lead := other.SentAt.Sub(row.SentAt)
		if other.Contact == row.Contact && other.Outgoing == row.Outgoing && lead > 0 && lead <= orderWindow && !other.SortAt.Before(row.SortAt) {
			return true
		}
	}
	return false
}

// maxAncestorCount bounds the search for the messages that a sender had seen.
const maxAncestorCount = 200

// listAncestors returns the stored rows, by ID, that row follows directly or indirectly.
func listAncestors(tx *store.Tx, row store.Message) (map[int64]store.Message, error) {
	ancestors := make(map[int64]store.Message)
	for row.Details.Previous != "" && len(ancestors) < maxAncestorCount {
		parents, err := tx.ListMessagesByID(row.GetChat(), row.Details.Previous)
		if err != nil || len(parents) == 0 {
			return ancestors, err
		}
		row = parents[0]
		if _, isCycle := ancestors[row.ID]; isCycle {
			break
		}
		ancestors[row.ID] = row
	}
	return ancestors, nil
}

// findLatestSeenDate returns the latest date of an ancestor of row, or the zero time. The row was
// written after that, whatever its own date says.
func findLatestSeenDate(tx *store.Tx, row store.Message) (latest time.Time, err error) {
	ancestors, err := listAncestors(tx, row)
	for _, ancestor := range ancestors {
		if ancestor.SentAt.After(latest) {
			latest = ancestor.SentAt
		}
	}
	return latest, err
}
