package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/format/cert"
)

var searchWords = []string{
	"e", "the", "THE", "Train", "ticket", "οδος", "ΟΔΟΣ", "Привет", "МИР", "straße", "İstanbul", "ſ", "\u212a", "東京", "🙂", "👍🏽",
	"100%", "a_b", `"quoted"`, "\x00", "\xff\xfe\xfd", "\ufffd", "\n", "aaaa", "aaab",
}

// searchModel has the rows of a profile, and searches them without an index.
type searchModel struct {
	*rand.Rand
	messages map[int64]Message
}

func (m searchModel) generateText() string {
	var text strings.Builder
	if m.IntN(500) == 0 {
		text.WriteString(strings.Repeat("x", maxSearchEntrySize))
	}
	for range m.IntN(4) {
		// The first words are far more frequent than the last.
		text.WriteString(searchWords[m.IntN(1+m.IntN(1+m.IntN(len(searchWords))))] + " "[:m.IntN(2)])
	}
	return text.String()
}

func (m searchModel) insertMessage(tx *Tx) (err error) {
	// Most messages arrive in order, many share a time, and some are much older.
	sortAt := int64(1 + len(m.messages)/3)
	if m.IntN(300) == 0 {
		sortAt = 1 + m.Int64N(sortAt)
	}
	message := Message{
		Contact: cert.Fingerprint("AB"[m.IntN(2):]), Group: "G"[:m.IntN(2)], Outgoing: m.IntN(2) == 0, MessageID: fmt.Sprint(len(m.messages)),
		Text: m.generateText(), SortAt: time.UnixMilli(sortAt), SentAt: time.UnixMilli(1 + m.Int64N(2)), Details: MessageDetails{Stamp: m.Int64N(2)},
	}
	switch m.IntN(20) {
	case 0:
		message.Details.Attachments = []types.Attachment{{Name: strings.ToValidUTF8(m.generateText(), "?")}, {Name: "Plan.PDF"}}
	case 1:
		message.ExpiresAt = time.UnixMilli(1)
	case 2:
		message.Kind = KindEdit
	}
	message.ID, _, err = tx.InsertMessage(message)
	m.messages[message.ID] = message
	return err
}

func (m searchModel) changeMessage(tx *Tx) (err error) {
	message := m.messages[1+m.Int64N(int64(len(m.messages)))]
	switch m.IntN(4) {
	case 0:
		message.Text = m.generateText()
		err = tx.SetMessageContent(message)
	case 1:
		message.Kind = KindTombstone
		err = tx.TombstoneMessage(message)
	case 2:
		message.Kind = KindReaction
		err = tx.ConvertToAmendment(message)
	case 3:
		message.SortAt = message.SortAt.Add(time.Duration(m.IntN(1000)) * time.Millisecond)
		_, err = tx.RaiseSortTime(message)
	}
	m.messages[message.ID] = message
	return err
}

func (m searchModel) generateFilter() MessageFilter {
	word := []rune(searchWords[m.IntN(len(searchWords))])
	filter := MessageFilter{
		Search: []string{string(word), string(word[:1]), strings.ToUpper(string(word)), m.generateText() + "e", "n.pdf", "absent", ""}[m.IntN(7)],
		Limit:  []int{0, 1, 5, 50}[m.IntN(4)], SenderOrder: m.IntN(3) > 0, OldestFirst: m.IntN(3) == 0, IncomingOnly: m.IntN(4) == 0,
		BeforeID: math.MaxInt64, Now: time.UnixMilli(2),
	}
	switch m.IntN(8) {
	case 0:
		filter.Contact = "B"
	case 1:
		filter.Group = "G"
	case 2:
		filter.AfterID = m.Int64N(int64(len(m.messages)))
	case 3:
		filter.BeforeID = 1 + m.Int64N(int64(len(m.messages)))
	}
	return filter
}

func (m searchModel) listMatches(f MessageFilter) (ids []int64) {
	hasSearchText := func(text string) bool { return strings.Contains(FoldCase(text), FoldCase(f.Search)) }
	for id, message := range m.messages {
		if message.Kind == KindShown && !message.IsDeleted(f.Now) && id > f.AfterID && id < f.BeforeID && (!f.IncomingOnly || !message.Outgoing) &&
			(f.getChat() == "" || f.getChat() == message.GetChat()) &&
			(hasSearchText(message.Text) || slices.ContainsFunc(message.Details.Attachments, func(file types.Attachment) bool { return hasSearchText(file.Name) })) {
			ids = append(ids, id)
		}
	}
	if slices.Sort(ids); f.SenderOrder {
		slices.SortStableFunc(ids, func(firstID, secondID int64) int {
			first, second := m.messages[firstID], m.messages[secondID]
			return cmp.Or(first.SortAt.Compare(second.SortAt), cmp.Compare(first.Details.Stamp, second.Details.Stamp), first.SentAt.Compare(second.SentAt))
		})
	}
	if !f.OldestFirst {
		slices.Reverse(ids)
	}
	return ids[:min(len(ids), cmp.Or(f.Limit, len(ids)))]
}

func listMessageIDs(tx *Tx, filter MessageFilter) (ids []int64, err error) {
	err = tx.ScanMessages(filter, func(message Message) error {
		ids = append(ids, message.ID)
		return nil
	})
	return ids, err
}

// compareSearches also takes the search index for a chat, which ScanMessages does only for a large one.
func (m searchModel) compareSearches(tx *Tx, count int) error {
	for range count {
		filter := m.generateFilter()
		expected := m.listMatches(filter)
		if actual, err := listMessageIDs(tx, filter); err != nil || !slices.Equal(actual, expected) {
			return errors.Join(fmt.Errorf("filter %+v selects %v, expected %v", filter, actual, expected), err)
		}
		if filter.Search = FoldCase(filter.Search); filter.Search != "" && filter.getChat() != "" {
			candidateIDs, err := tx.findSearchCandidates(filter)
			if err != nil || slices.ContainsFunc(expected, func(id int64) bool { return !slices.Contains(candidateIDs, id) }) {
				return errors.Join(fmt.Errorf("filter %+v has the candidates %v, expected all of %v", filter, candidateIDs, expected), err)
			}
		}
	}
	return nil
}

func TestSearchAgreesWithAScanOfAllMessages(t *testing.T) {
	t.Parallel()
	model := searchModel{rand.New(rand.NewPCG(1, 2)), map[int64]Message{}}
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) (err error) {
		for err == nil && len(model.messages) < 3*searchBlockSize+100 {
			if err = model.insertMessage(tx); err == nil && model.IntN(10) == 0 {
				err = errors.Join(model.changeMessage(tx), model.changeMessage(tx), tx.updateSearchIndex())
			}
		}
		if err = errors.Join(err, model.compareSearches(tx, 120)); err != nil {
			return err
		}
		// The upgrade builds the index from the rows.
		return errors.Join(tx.executeScript("DROP TABLE search_blocks; DROP INDEX all_messages_in_order"), migrateSearchIndex(tx), model.compareSearches(tx, 40))
	})
}

// insertNumberedMessages stores count messages in order, of which that with ID n has the text of formatText(n).
func insertNumberedMessages(tx *Tx, count int64, formatText func(id int64) string) (err error) {
	for id := int64(1); id <= count && err == nil; id++ {
		_, _, err = tx.InsertMessage(Message{Contact: "A", MessageID: fmt.Sprint(id), Text: formatText(id), StoredAt: time.UnixMilli(id)})
	}
	return errors.Join(err, tx.updateSearchIndex())
}

func TestSearchReadsOnlyCandidateRows(t *testing.T) {
	t.Parallel()
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		err := insertNumberedMessages(tx, 3*searchBlockSize, func(id int64) string { return fmt.Sprintf("number %d.", id) })
		for search, expected := range map[string][]int64{"BER 7.": {7}, "n": {3072, 3071}, "z": nil} {
			before := tx.GetReadRowCount()
			actual, listErr := listMessageIDs(tx, MessageFilter{Search: search, Limit: 2, SenderOrder: true})
			if rowCount := tx.GetReadRowCount() - before; !slices.Equal(actual, expected) || rowCount > 10 {
				t.Errorf("search %q read %d rows and found %v, expected at most 10 rows and %v", search, rowCount, actual, expected)
			}
			err = errors.Join(err, listErr)
		}
		return err
	})
}

func TestSearchFindsAMessageThatReusesAnIndexedID(t *testing.T) {
	t.Parallel()
	mustUpdate(t, createStore(t, t.TempDir()), func(tx *Tx) error {
		err := insertNumberedMessages(tx, searchBlockSize-2, func(int64) string { return "" })
		placeholders := []Message{{MessageID: "first"}, {MessageID: "second"}}
		for _, message := range placeholders {
			message.Kind, message.Details.IsPlaceholder = KindTombstone, true
			_, _, insertErr := tx.InsertMessage(message)
			err = errors.Join(err, insertErr)
		}
		err = errors.Join(err, tx.updateSearchIndex(), tx.DeletePlaceholder(placeholders[0]), tx.DeletePlaceholder(placeholders[1]))
		_, _, insertErr := tx.InsertMessage(Message{MessageID: "first", Text: "restored"})
		ids, listErr := listMessageIDs(tx, MessageFilter{Search: "restored"})
		if !slices.Equal(ids, []int64{searchBlockSize - 1}) {
			t.Errorf("the search found %v, expected the last ID of the first block", ids)
		}
		return errors.Join(err, insertErr, listErr)
	})
}

// The texts have upper case only, so that lower case in a file comes from the index.
func TestSearchIndexKeepsNoTextOfDeletedMessages(t *testing.T) {
	t.Parallel()
	const messageCount = 2 * searchBlockSize
	directory := t.TempDir()
	s, random := createStore(t, directory), rand.New(rand.NewPCG(3, 4))
	formatText := func(id int64) string { return fmt.Sprintf("SECRET%04dTEXT", id) }
	remainingIDs := make(map[int64]bool)
	for id := int64(1); id < messageCount; id++ {
		remainingIDs[id] = true
	}
	mustUpdate(t, s, func(tx *Tx) error { return insertNumberedMessages(tx, messageCount, formatText) })
	// Edits enlarge the blocks, and the last round makes them shrink.
	for _, changeCount := range []int{1, 100, 1500} {
		mustUpdate(t, s, func(tx *Tx) (err error) {
			ids := slices.Sorted(maps.Keys(remainingIDs))
			for _, index := range random.Perm(len(ids))[:changeCount] {
				message := Message{ID: ids[index], Text: strings.Repeat("-", random.IntN(40)), Details: MessageDetails{Attachments: []types.Attachment{{Name: formatText(ids[index])}}}}
				if delete(remainingIDs, message.ID); index%10 == 0 {
					err = errors.Join(err, tx.SetMessageContent(message))
				}
				err = errors.Join(err, tx.TombstoneMessage(message))
			}
			return err
		})
		if err := s.EraseDeletedContent(t.Context()); err != nil {
			t.Fatal(err)
		}
		indexedIDs := findNumbersInFiles(t, directory, "secret")
		// The end of a page splits a few entries.
		if len(indexedIDs) < len(remainingIDs)*9/10 {
			t.Fatalf("the files have %d index entries, expected about %d", len(indexedIDs), len(remainingIDs))
		}
		for _, id := range slices.Concat(indexedIDs, findNumbersInFiles(t, directory, "SECRET")) {
			if !remainingIDs[id] && id != messageCount {
				t.Errorf("the files have the text of deleted message %d", id)
			}
		}
	}
}

// findNumbersInFiles returns the numbers of four digits that follow prefix in the files of directory.
func findNumbersInFiles(t *testing.T, directory, prefix string) (numbers []int64) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, databaseFileName+"*"))
	for _, path := range paths {
		content, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr)
		for _, part := range bytes.Split(content, []byte(prefix))[1:] {
			var number int64
			if _, err := fmt.Sscanf(strings.ToLower(string(part[:min(len(part), 5)])), "%4dt", &number); err == nil {
				numbers = append(numbers, number)
			}
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return numbers
}
