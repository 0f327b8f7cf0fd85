package store

import (
	"bytes"
	"database/sql"
	"database/sql/driver"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"modernc.org/sqlite"
)

// The search index has a row for each complete block of searchBlockSize message IDs. Its content has one entry
// per ID: the text and the file names with folded letter case. A search scans these bytes, so any substring
// costs the same. See journal/search-index.md.
const (
	searchBlockSize = 1024
	// maxSearchEntrySize bounds the size of a block. It is in bytes.
	maxSearchEntrySize = 16 << 10
)

// These bytes occur in no result of FoldCase, which is valid UTF-8.
const (
	entrySeparator = 0xff
	// entryPadding precedes each file name, and replaces removed text.
	entryPadding = 0xfe
	// oversizedEntry replaces an entry above maxSearchEntrySize, and matches every search.
	oversizedEntry = 0xfd
)

// FoldCase maps all letter cases of text to one. Lower case alone keeps variants such as the final sigma apart.
func FoldCase(text string) string { return strings.ToLower(strings.ToUpper(text)) }

// getSearchText returns what a search compares with.
func (m Message) getSearchText() string {
	text := FoldCase(m.Text)
	for _, attachment := range m.Details.Attachments {
		text += string([]byte{entryPadding}) + FoldCase(attachment.Name)
	}
	return text
}

// searchBlock is a decoded row of the index. Its times bound the sort_at of its messages.
type searchBlock struct {
	index                int64
	minSortAt, maxSortAt int64
	entries              [][]byte
}

func (b *searchBlock) getIDRange() (firstID, lastID int64) {
	return b.index * searchBlockSize, (b.index+1)*searchBlockSize - 1
}

// readEntries sets the entries of the shown messages from firstID to lastID.
func (b *searchBlock) readEntries(tx *Tx, firstID, lastID int64) error {
	var message Message
	var sortAt int64
	var attachments sql.RawBytes
	return scanRows(tx, func(row rowScanner) (Message, error) {
		message = Message{}
		if err := row.Scan(&message.ID, &sortAt, &message.Text, &attachments); err != nil || attachments == nil {
			return message, err
		}
		err := json.Unmarshal(attachments, &message.Details.Attachments)
		return message, err
	}, func(message Message) error {
		entry := []byte(message.getSearchText())
		if len(entry) > maxSearchEntrySize {
			entry = []byte{oversizedEntry}
		}
		b.entries[message.ID%searchBlockSize] = entry
		b.minSortAt, b.maxSortAt = min(b.minSortAt, sortAt), max(b.maxSortAt, sortAt)
		return nil
	}, "SELECT id, sort_at, text, iif(details != '', details -> 'attachments', NULL) FROM messages WHERE id BETWEEN ? AND ? AND kind = 0", firstID, lastID)
}

func (tx *Tx) putSearchBlock(block *searchBlock) error {
	content := bytes.Join(block.entries, []byte{entrySeparator})
	_, err := tx.execute(`INSERT INTO search_blocks (block, min_sort_at, max_sort_at, content) VALUES (?1, ?2, ?3, ?4)
		ON CONFLICT DO UPDATE SET min_sort_at = ?2, max_sort_at = ?3, content = ?4`, block.index, block.minSortAt, block.maxSortAt, content)
	return err
}

func (tx *Tx) countSearchBlocks() (int64, error) {
	count, _, err := getRow(tx, decodeColumn[int64], "SELECT coalesce(max(block) + 1, 0) FROM search_blocks")
	return count, err
}

// appendSearchBlocks adds the blocks that have become complete.
func (tx *Tx) appendSearchBlocks() error {
	blockCount, countErr := tx.countSearchBlocks()
	lastMessageID, err := tx.GetLastMessageID()
	if err := errors.Join(countErr, err); err != nil {
		return err
	}
	for index := blockCount; ; index++ {
		// SkipMessageIDs leaves blocks without a message, which get no row.
		nextID, _, err := getRow(tx, decodeColumn[int64], "SELECT coalesce(min(id), ?) FROM messages WHERE id >= ?", lastMessageID, index*searchBlockSize)
		if index = max(index, nextID/searchBlockSize); err != nil || index >= lastMessageID/searchBlockSize {
			return err
		}
		block := &searchBlock{index, math.MaxInt64, math.MinInt64, make([][]byte, searchBlockSize)}
		firstID, lastID := block.getIDRange()
		if err := block.readEntries(tx, firstID, lastID); err != nil {
			return err
		}
		if err := tx.putSearchBlock(block); err != nil {
			return err
		}
	}
}

// scheduleReindex must accompany the insertion of a row, and each change of its text, files, kind or sort_at.
func (tx *Tx) scheduleReindex(messageID int64) {
	tx.unindexedMessageIDs = append(tx.unindexedMessageIDs, messageID)
}

// updateSearchIndex applies the changes of tx, with one write for each block. It runs before the commit.
func (tx *Tx) updateSearchIndex() error {
	idsByBlock, hasNewBlock := make(map[int64][]int64), false
	for _, id := range tx.unindexedMessageIDs {
		idsByBlock[id/searchBlockSize] = append(idsByBlock[id/searchBlockSize], id)
		hasNewBlock = hasNewBlock || id%searchBlockSize == 0
	}
	tx.unindexedMessageIDs = nil
	for _, index := range slices.Sorted(maps.Keys(idsByBlock)) {
		if err := tx.updateSearchBlock(index, idsByBlock[index]); err != nil {
			return err
		}
	}
	if !hasNewBlock {
		return nil
	}
	return tx.appendSearchBlocks()
}

// updateSearchBlock replaces the entries of messageIDs, if the block exists.
func (tx *Tx) updateSearchBlock(index int64, messageIDs []int64) error {
	var content []byte
	block, found, err := getRow(tx, func(row rowScanner) (*searchBlock, error) {
		block := &searchBlock{index: index}
		return block, row.Scan(&block.minSortAt, &block.maxSortAt, &content)
	}, "SELECT min_sort_at, max_sort_at, content FROM search_blocks WHERE block = ?", index)
	if !found {
		return err
	}
	if block.entries = bytes.Split(content, []byte{entrySeparator}); len(block.entries) != searchBlockSize {
		return fmt.Errorf("%w in %s is damaged: search block %d has %d entries, expected %d",
			ErrDatabase, tx.store.directory, index, len(block.entries), searchBlockSize)
	}
	for _, id := range messageIDs {
		entry := &block.entries[id%searchBlockSize]
		previousSize := len(*entry)
		*entry = nil
		if err := block.readEntries(tx, id, id); err != nil {
			return err
		}
		// If the row keeps its size, SQLite writes only the pages that differ.
		*entry = append(*entry, bytes.Repeat([]byte{entryPadding}, max(previousSize-len(*entry), 0))...)
	}
	block.trimExcessPadding()
	return tx.putSearchBlock(block)
}

// trimExcessPadding removes the padding once it is half of the block.
func (b *searchBlock) trimExcessPadding() {
	var size, paddingSize int
	for _, entry := range b.entries {
		size, paddingSize = size+len(entry), paddingSize+len(entry)-len(trimPadding(entry))
	}
	if 2*paddingSize >= size {
		for index, entry := range b.entries {
			b.entries[index] = trimPadding(entry)
		}
	}
}

func trimPadding(entry []byte) []byte {
	for len(entry) > 0 && entry[len(entry)-1] == entryPadding {
		entry = entry[:len(entry)-1]
	}
	return entry
}

// listSearchBlocks returns the blocks from firstIndex to lastIndex, without their entries.
func (tx *Tx) listSearchBlocks(firstIndex, lastIndex int64) ([]searchBlock, error) {
	return listRows(tx, func(row rowScanner) (block searchBlock, err error) {
		err = row.Scan(&block.index, &block.minSortAt, &block.maxSortAt)
		return block, err
	}, "SELECT block, min_sort_at, max_sort_at FROM search_blocks WHERE block BETWEEN ? AND ?", firstIndex, lastIndex)
}

// findInSearchBlock returns the IDs of the messages in block that may contain foldedText.
func (tx *Tx) findInSearchBlock(block searchBlock, foldedText string) (ids []int64, err error) {
	firstID, _ := block.getIDRange()
	encoded, _, err := getRow(tx, decodeColumn[[]byte], "SELECT find_entries(content, ?, ?) FROM search_blocks WHERE block = ?", []byte(foldedText), firstID, block.index)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(encoded, &ids)
	return ids, err
}

// An SQL function reads a block in SQLite's buffer. Copying each one to the heap would double the time of a search.
func init() {
	sqlite.MustRegisterFunction("find_entries", &sqlite.FunctionImpl{
		NArgs: 3, Deterministic: true, VolatileArgs: true,
		Scalar: func(_ *sqlite.FunctionContext, arguments []driver.Value) (driver.Value, error) {
			content, _ := arguments[0].([]byte)
			pattern, firstID := arguments[1].([]byte), arguments[2].(int64)
			return encodeList(slices.Concat(findEntries(content, pattern, firstID), findEntries(content, []byte{oversizedEntry}, firstID))), nil
		},
	})
}

// findEntries returns the IDs of the entries that contain pattern, which is not empty. The first entry of content has firstID.
func findEntries(content, pattern []byte, firstID int64) (ids []int64) {
	// bytes.Index looks for the first byte of pattern, which in most scripts is every second or third of the text.
	rareIndex, separator := findRarestByte(content, pattern), []byte{entrySeparator}
	for id, start := firstID, 0; start+len(pattern) <= len(content); {
		offset := bytes.IndexByte(content[start+rareIndex:], pattern[rareIndex])
		if offset < 0 {
			break
		}
		if start += offset; !bytes.HasPrefix(content[start:], pattern) {
			start++
			continue
		}
		id += int64(bytes.Count(content[:start], separator))
		ids = append(ids, id)
		_, content, _ = bytes.Cut(content[start:], separator)
		id, start = id+1, 0
	}
	return ids
}

// findRarestByte returns the index of the byte of pattern that is least frequent in a sample of content.
func findRarestByte(content, pattern []byte) (rareIndex int) {
	const sampleSize = 2048
	var counts [256]uint16
	for _, value := range content[:min(len(content), sampleSize)] {
		counts[value]++
	}
	for index, value := range pattern {
		if counts[value] < counts[pattern[rareIndex]] {
			rareIndex = index
		}
	}
	return rareIndex
}
