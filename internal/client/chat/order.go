package chat

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

// A row's position is the time of writing, unless the device knows better than the sender's clock. Stamps order the
// messages of Vostok devices among each other, and the same way on every device. A message without
// one is ordered by its parent and by its author's other messages.
const (
	headerStamp = "vostok-stamp"
	// stampBits bounds a stamp. Beyond that, the messages of a chat count as having none.
	stampBits = 53
)

// orderWindow is how close by their author's clock two messages must be for that clock to
// order them. Further apart, the clock may have been corrected in between.
const orderWindow = time.Hour

// parseStamp returns 0 for malformed text.
func parseStamp(text string) int64 {
	stamp, err := strconv.ParseUint(text, 10, stampBits)
	if err != nil {
		return 0
	}
	return int64(stamp)
}

// stampLeadStatePrefix and a chat name how far its stamps are ahead of the device's clock, in milliseconds.
const stampLeadStatePrefix = "stamp_lead "

// recordStampLead lets the user's stamps run as far ahead as that of the received row. They then keep advancing with
// the time after a fast clock, and exceed the stamp of row also once that is discarded, deleted or expired.
func recordStampLead(tx *store.Tx, row store.Message) error {
	// The arrival keeps a device with a slow clock from running ahead once that is corrected.
	lead := row.Details.Stamp - max(row.StoredAt.UnixMilli(), row.SortAt.Add(-offsetTolerance).UnixMilli())
	if lead <= 0 {
		return nil
	}
	if stored, err := profile.LoadJSONState[int64](tx, stampLeadStatePrefix+row.GetChat()); err != nil || lead < stored {
		return err
	}
	return profile.SaveJSONState(tx, stampLeadStatePrefix+row.GetChat(), lead+1)
}

// computeStamp returns the stamp of a message that is written at now, and follows the rows of chat with a stamp below limit.
func computeStamp(tx *store.Tx, chat string, now time.Time, limit int64) (int64, error) {
	lastStamp, stampErr := tx.GetLastStamp(chat, limit)
	lead, err := profile.LoadJSONState[int64](tx, stampLeadStatePrefix+chat)
	return max(now.UnixMilli()+lead, lastStamp+1), cmp.Or(stampErr, err)
}

// setPosition stamps a new outgoing row, names the message that it follows, and raises its SentAt to the
// present and above that of the user's previous one in the chat.
func setPosition(tx *store.Tx, row *store.Message, stampTime time.Time) error {
	now := row.StoredAt.Truncate(time.Millisecond)
	probe := *row
	probe.SentAt = now.Add(orderWindow)
	latest, _, err := tx.ListNeighbours(probe, orderWindow)
	if err != nil {
		return err
	}
	if stamp, err := computeStamp(tx, row.GetChat(), stampTime, 1<<stampBits); err != nil {
		return err
	} else if stamp < 1<<stampBits {
		row.Details.Stamp = stamp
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

// computeSortTime returns the position of a new row in its chat. row.SortAt, or else row.StoredAt, is the
// latest time at which it can have been written.
func computeSortTime(tx *store.Tx, row store.Message) (time.Time, error) {
	sortAt := row.SentAt
	if !row.Outgoing && row.Details.Stamp == 0 && sortAt.Nanosecond() == 0 {
		sortAt = sortAt.Add(time.Second - time.Millisecond) // The fraction is unknown.
	}
	if row.SortAt.IsZero() {
		row.SortAt = row.StoredAt
	}
	getBounds := tx.GetStampBounds
	if row.Details.Stamp == 0 {
		getBounds = func(row store.Message) (lower, upper time.Time, err error) { return findAuthorBounds(tx, row) }
	}
	lower, upper, err := getBounds(row)
	candidates := []time.Time{clock.Earliest(clock.Earliest(sortAt, row.SortAt), upper), lower}
	if err != nil || row.Details.Previous == "" {
		return slices.MaxFunc(candidates, time.Time.Compare), err
	}
	parents, err := tx.ListMessagesByID(row.GetChat(), row.Details.Previous)
	for _, parent := range parents {
		if !canPosition(parent, row) {
			continue
		}
		if parent.Details.Stamp >= row.Details.Stamp {
			parent.SortAt = parent.SortAt.Add(time.Millisecond)
		}
		candidates = append(candidates, parent.SortAt)
	}
	return slices.MaxFunc(candidates, time.Time.Compare), err
}

// canPosition reports whether parent bounds the position of row. The tombstone of a message that never arrived
// has the time of its deletion, and would move a stamped row behind greater stamps.
func canPosition(parent, row store.Message) bool {
	return parent.Kind != store.KindTombstone || row.Details.Stamp == 0
}

// findAuthorBounds returns the positions between which row keeps the order of its author's dates. Either may be zero.
func findAuthorBounds(tx *store.Tx, row store.Message) (lower, upper time.Time, err error) {
	earlier, later, err := tx.ListNeighbours(row, orderWindow)
	for _, neighbour := range earlier {
		lower = neighbour.SortAt
	}
	for _, neighbour := range later {
		if neighbour.Details.Previous == row.MessageID {
			upper = clock.Earliest(upper, neighbour.SortAt.Add(-time.Millisecond))
		} else if neighbour.SentAt.After(row.SentAt) {
			upper = clock.Earliest(upper, neighbour.SortAt)
		}
	}
	return lower, upper, err
}

// maxMoveCount bounds the work of moveSuccessors for one message.
const maxMoveCount = 10_000

// moveSuccessors moves the rows that have overtaken the new row in transit behind it: those that
// follow it directly or indirectly, and the next ones of their authors. It finds none while all rows have stamps.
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
			if _, isAncestor := ancestors[next.ID]; err != nil || isAncestor || isOnPath[next.ID] || !canPosition(parent, next) || moveCount >= maxMoveCount {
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
