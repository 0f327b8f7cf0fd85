package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/format/cert"
)

// MessageFilter selects messages of KindShown. The zero value selects all.
type MessageFilter struct {
	// Contact, if not empty, selects the one-to-one chat with a contact.
	Contact cert.Fingerprint
	// Group, if not empty, selects the messages of a group.
	Group        string
	IncomingOnly bool
	// AfterID selects the messages with a greater ID.
	AfterID int64
	// BeforeID, if positive, selects the messages with a smaller ID.
	BeforeID int64
	// Limit, if positive, selects only that many of the newest matches, or of the
	// oldest with OldestFirst.
	Limit       int
	OldestFirst bool
	// SenderOrder orders by SortAt instead of ID.
	SenderOrder bool
	// Search, if not empty, selects the messages whose text or file name contains it
	// in any letter case.
	Search string
	// Now, unless zero, leaves out the messages that have expired by then.
	Now time.Time
}

// maxUnindexedChatSize is the number of messages up to which reading a chat is faster than the search index,
// which has all chats.
const maxUnindexedChatSize = 10_000

// errLimitReached ends a scan early.
var errLimitReached = errors.New("limit reached")

func (f MessageFilter) getChat() string { return cmp.Or(f.Group, f.Contact.String()) }

// ScanMessages calls visit for each message that filter selects, newest first
// unless filter.OldestFirst is set.
func (tx *Tx) ScanMessages(filter MessageFilter, visit func(Message) error) error {
	if filter.BeforeID <= 0 {
		filter.BeforeID = math.MaxInt64
	}
	filter.Search = FoldCase(filter.Search) // SQLite folds the letter case of ASCII only.
	usesSearchIndex, err := tx.shouldUseSearchIndex(filter)
	var candidateIDs []int64
	if usesSearchIndex {
		if candidateIDs, err = tx.findSearchCandidates(filter); len(candidateIDs) == 0 {
			return err
		}
	}
	if err != nil {
		return err
	}
	return tx.scanMatches(filter, candidateIDs, visit)
}

func (tx *Tx) shouldUseSearchIndex(filter MessageFilter) (bool, error) {
	if filter.Search == "" || filter.getChat() == "" {
		return filter.Search != "", nil
	}
	_, isLarge, err := getRow(tx, decodeColumn[int], "SELECT 1 FROM messages WHERE chat = ? AND kind = 0 LIMIT 1 OFFSET ?", filter.getChat(), maxUnindexedChatSize)
	return isLarge, err
}

// findSearchCandidates returns the IDs of all messages that filter selects, and of some others.
func (tx *Tx) findSearchCandidates(filter MessageFilter) (ids []int64, err error) {
	if err := tx.updateSearchIndex(); err != nil {
		return nil, err
	}
	blocks, listErr := tx.listSearchBlocks(filter.AfterID/searchBlockSize, filter.BeforeID/searchBlockSize)
	blockCount, err := tx.countSearchBlocks()
	if err := errors.Join(listErr, err); err != nil {
		return nil, err
	}
	if ids, err = listRows(tx, decodeColumn[int64], "SELECT id FROM messages WHERE id >= ?", blockCount*searchBlockSize); err != nil {
		return nil, err
	}
	slices.SortFunc(blocks, func(first, second searchBlock) int {
		return cmp.Compare(filter.getMinRank(first), filter.getMinRank(second))
	})
	// Once filter.Limit messages are known, maxRank is that of the last, and no block beyond it matters.
	maxRank, verifiedCount := int64(math.MaxInt64), 0
	for _, block := range blocks {
		if filter.Limit > 0 && len(ids)-verifiedCount >= filter.Limit {
			var verifiedIDs []int64
			err := tx.scanMatches(filter, ids, func(message Message) error {
				if verifiedIDs = append(verifiedIDs, message.ID); len(verifiedIDs) == filter.Limit {
					maxRank = filter.getRank(message.ID, encodeTime(message.SortAt))
				}
				return nil
			})
			if err != nil {
				return nil, err
			}
			ids, verifiedCount = verifiedIDs, len(verifiedIDs)
		}
		if filter.getMinRank(block) > maxRank {
			break
		}
		blockIDs, err := tx.findInSearchBlock(block, filter.Search)
		if err != nil {
			return nil, err
		}
		ids = append(ids, blockIDs...)
	}
	return ids, nil
}

// getRank returns a number that never decreases along the order of f.
func (f MessageFilter) getRank(id, sortAt int64) int64 {
	rank := id
	if f.SenderOrder {
		rank = min(max(sortAt, minTime), maxTime) // As decodeTime does.
	}
	if f.OldestFirst {
		return rank
	}
	return -rank
}

// getMinRank returns a lower bound for the ranks of the messages in block.
func (f MessageFilter) getMinRank(block searchBlock) int64 {
	firstID, lastID := block.getIDRange()
	return min(f.getRank(firstID, block.minSortAt), f.getRank(lastID, block.maxSortAt))
}

// scanMatches is ScanMessages for a filter with a folded Search and a positive BeforeID. Unless
// candidateIDs is nil, it reads only those rows.
func (tx *Tx) scanMatches(filter MessageFilter, candidateIDs []int64, visit func(Message) error) error {
	query, arguments := filter.buildQuery(candidateIDs)
	count := 0
	err := scanRows(tx, newMessageDecoder(), func(message Message) error {
		if filter.Search != "" && !strings.Contains(message.getSearchText(), filter.Search) {
			return nil
		}
		if err := visit(message); err != nil {
			return err
		}
		if count++; count == filter.Limit {
			return errLimitReached
		}
		return nil
	}, query, arguments...)
	if errors.Is(err, errLimitReached) {
		return nil
	}
	return err
}

func (f MessageFilter) buildQuery(candidateIDs []int64) (query string, arguments []any) {
	addCondition := func(condition string, values ...any) {
		query, arguments = query+" AND "+condition, append(arguments, values...)
	}
	query = "WHERE kind = 0"
	switch {
	case candidateIDs != nil:
		query = "NOT INDEXED " + query
		addCondition("id IN (SELECT value FROM json_each(?))", encodeList(candidateIDs))
	case f.SenderOrder && f.getChat() != "":
		query = "INDEXED BY messages_in_order " + query
		addCondition("chat = ?", f.getChat())
	case f.SenderOrder && f.AfterID <= 0:
		query = "INDEXED BY all_messages_in_order " + query
	}
	addCondition("id > ? AND id < ? AND (expires_at = 0 OR expires_at > ?)", f.AfterID, f.BeforeID, encodeTime(f.Now))
	if f.Contact != "" {
		addCondition("contact = ? AND group_id = ''", f.Contact.String())
	}
	if f.Group != "" {
		addCondition("group_id = ? AND group_id != ''", f.Group)
	}
	if f.IncomingOnly {
		addCondition("NOT outgoing")
	}
	order := "id DESC"
	if f.SenderOrder {
		order = "sort_at DESC, stamp DESC, sent_at DESC, id DESC"
	}
	if f.OldestFirst {
		order = strings.ReplaceAll(order, " DESC", "")
	}
	return selectMessages + query + " ORDER BY " + order, arguments
}
