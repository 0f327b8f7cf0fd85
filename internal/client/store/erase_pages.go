package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// When SQLite moves rows between the pages of a table, it can leave copies in their unallocated
// space. secure_delete does not overwrite these, so this file does. See journal/bugs/moved-rows.md, and
// "B-tree Pages" in https://www.sqlite.org/fileformat2.html.

// maxMovedRowDistance bounds the difference between the ID of a message and those in a page that
// once held it. Rows move only between adjacent pages, and a page has fewer than 100.
const maxMovedRowDistance = 1024

// eraseMovedRows erases the copies of what tx has deleted. It runs before the commit.
func (tx *Tx) eraseMovedRows() error {
	if len(tx.deletedMessageIDs) == 0 {
		return nil
	}
	err := tx.eraseUnallocatedSpace("messages", slices.Min(tx.deletedMessageIDs)-maxMovedRowDistance, slices.Max(tx.deletedMessageIDs)+maxMovedRowDistance)
	if err != nil || !tx.hasDeletedAttachments {
		return err
	}
	return tx.eraseUnallocatedSpace("attachments", 0, math.MaxInt64)
}

// migrateMovedRows erases the copies that earlier releases have left.
func migrateMovedRows(tx *Tx) error {
	statementCount := tx.statementCount
	for _, table := range []string{"messages", "attachments"} {
		if err := tx.eraseUnallocatedSpace(table, 0, math.MaxInt64); err != nil {
			return err
		}
	}
	if tx.statementCount == statementCount {
		return nil
	}
	return tx.requestLogTruncation()
}

// eraseUnallocatedSpace covers the pages of table that have the row IDs from firstID to lastID.
func (tx *Tx) eraseUnallocatedSpace(table string, firstID, lastID int64) error {
	root, _, err := getRow(tx, decodeColumn[uint32], "SELECT rootpage FROM sqlite_schema WHERE name = ?", table)
	if err != nil {
		return err
	}
	isVisited := make(map[uint32]bool)
	for pending := []uint32{root}; len(pending) > 0; pending = pending[1:] {
		data, _, err := getRow(tx, decodeColumn[[]byte], "SELECT data FROM sqlite_dbpage WHERE pgno = ?", pending[0])
		if err != nil {
			return err
		}
		unallocated, children, isValid := parseTablePage(data, firstID, lastID)
		if !isValid || isVisited[pending[0]] {
			continue // Damage in one page must not prevent deletions in others.
		}
		isVisited[pending[0]], pending = true, append(pending, children...)
		if bytes.Count(unallocated, []byte{0}) == len(unallocated) {
			continue
		}
		clear(unallocated)
		if _, err := tx.execute("UPDATE sqlite_dbpage SET data = ? WHERE pgno = ?", data, pending[0]); err != nil {
			return err
		}
	}
	return nil
}

// parseTablePage returns the part of data between the cell pointers and the cells. For an
// interior page, it also returns the children that may have row IDs from firstID to lastID.
func parseTablePage(data []byte, firstID, lastID int64) (unallocated []byte, children []uint32, isValid bool) {
	const (
		interiorType, leafType                               = 0x05, 0x0d
		cellCountOffset, contentStartOffset, lastChildOffset = 3, 5, 8
		leafHeaderSize, childSize                            = 8, 4
	)
	if len(data) < leafHeaderSize+childSize || data[0] != interiorType && data[0] != leafType {
		return nil, nil, false
	}
	pointersStart := leafHeaderSize
	if data[0] == interiorType {
		pointersStart += childSize
	}
	pointersEnd := pointersStart + 2*int(binary.BigEndian.Uint16(data[cellCountOffset:]))
	contentStart := int(binary.BigEndian.Uint16(data[contentStartOffset:]))
	if pointersEnd > contentStart || contentStart > len(data) {
		return nil, nil, false
	}
	if unallocated = data[pointersEnd:contentStart]; data[0] == leafType {
		return unallocated, nil, true
	}
	for pointer := range slices.Chunk(data[pointersStart:pointersEnd], 2) {
		offset := int(binary.BigEndian.Uint16(pointer))
		if offset < contentStart || offset+childSize >= len(data) {
			return nil, nil, false
		}
		maxChildID := decodeRowID(data[offset+childSize:])
		if maxChildID >= firstID {
			children = append(children, binary.BigEndian.Uint32(data[offset:]))
		}
		if maxChildID >= lastID {
			return unallocated, children, true
		}
	}
	return unallocated, append(children, binary.BigEndian.Uint32(data[lastChildOffset:])), true
}

// decodeRowID decodes a variable-length integer below 2^56, with the most significant bits first.
func decodeRowID(data []byte) (id int64) {
	for _, value := range data {
		if id = id<<7 | int64(value&0x7f); value < 0x80 {
			break
		}
	}
	return id
}
