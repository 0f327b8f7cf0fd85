package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

const movedMessageCount = 4000

// createProfileWithMovedRows stores messages and files, and then enlarges some rows, so that SQLite moves others.
func createProfileWithMovedRows(t *testing.T, directory string, random *rand.Rand) *Store {
	t.Helper()
	s := createStore(t, directory)
	formatText := func(id int64) string { return fmt.Sprintf("SECRET%04dTEXT", id) + strings.Repeat("-", int(id*7%100)) }
	mustUpdate(t, s, func(tx *Tx) error {
		err := insertNumberedMessages(tx, movedMessageCount, formatText)
		for id := int64(1); id <= movedMessageCount; id += 2 {
			err = errors.Join(err, tx.PutAttachmentData(id, 0, []byte(formatText(id))))
		}
		for range movedMessageCount / 2 {
			id := 1 + random.Int64N(movedMessageCount)
			err = errors.Join(err, tx.SetMessageContent(Message{ID: id, Text: formatText(id), Details: MessageDetails{Quote: strings.Repeat("-", random.IntN(200))}}))
		}
		return err
	})
	return s
}

func listIDsInFiles(t *testing.T, s *Store) []int64 {
	t.Helper()
	if err := s.EraseDeletedContent(t.Context()); err != nil {
		t.Fatal(err)
	}
	mustUpdate(t, s, func(tx *Tx) error {
		result, _, err := getRow(tx, decodeColumn[string], "PRAGMA integrity_check")
		if result != "ok" {
			t.Errorf("the integrity check reports %q", result)
		}
		return err
	})
	return slices.Compact(slices.Sorted(slices.Values(findNumbersInFiles(t, s.directory, "SECRET"))))
}

func TestDeletionErasesTheCopiesOfMovedRows(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(5, 6))
	s := createProfileWithMovedRows(t, t.TempDir(), random)
	// Each transaction deletes a narrow range, and the first messages stay.
	const batchSize, keptCount = 200, 200
	for _, batch := range random.Perm((movedMessageCount - keptCount) / batchSize) {
		mustUpdate(t, s, func(tx *Tx) (err error) {
			for _, offset := range random.Perm(batchSize) {
				err = errors.Join(err, tx.TombstoneMessage(Message{ID: int64(keptCount + 1 + batch*batchSize + offset)}))
			}
			return err
		})
	}
	if ids := listIDsInFiles(t, s); len(ids) != keptCount || slices.Max(ids) != keptCount {
		t.Errorf("the files have the text of the messages %v, expected 1 to %d", ids, keptCount)
	}
}

func TestUpgradeErasesTheCopiesOfMovedRows(t *testing.T) {
	t.Parallel()
	s := createProfileWithMovedRows(t, t.TempDir(), rand.New(rand.NewPCG(7, 8)))
	mustUpdate(t, s, func(tx *Tx) error {
		return errors.Join(tx.executeScript("UPDATE messages SET kind = 1, text = '', details = ''; DELETE FROM attachments"), tx.requestLogTruncation())
	})
	if len(listIDsInFiles(t, s)) == 0 {
		t.Fatal("the files have no copy of a moved row before the upgrade")
	}
	mustUpdate(t, s, migrateMovedRows)
	if ids := listIDsInFiles(t, s); len(ids) > 0 {
		t.Errorf("the files have the text of the messages %v, expected none", ids)
	}
}

func TestParseTablePageRefusesInvalidPages(t *testing.T) {
	for name, header := range map[string][]byte{
		"index page":              {0x0a, 0, 0, 0, 0, 0x10, 0},
		"pointers within content": {0x0d, 0, 0, 1, 0, 0, 100},
		"content past the end":    {0x0d, 0, 0, 0, 0, 0x20, 0},
		"cell past the end":       {0x05, 0, 0, 0, 1, 0x0f, 0, 0, 0, 0, 0, 2, 0x0f, 0xfe},
	} {
		if _, _, isValid := parseTablePage(append(header, make([]byte, 4096-len(header))...), 0, 1); isValid {
			t.Errorf("%s counts as valid", name)
		}
	}
}
