package check

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
)

// The table has ledgerPartCount parts, and an entry occupies one cell in each.
// It lists up to about 150 differences.
const (
	ledgerPartCount = 4
	cellsPerPart    = 56
)

// entry is one delivery between two users: of a final list, or of a chat message.
type entry struct {
	Sender, Recipient uint32
	Content           uint64
}

type cell struct {
	Count    int32
	Sum      entry // XOR of the entries
	Checksum uint64
}

// Ledger reconciles what senders' hosts expect with what recipients' hosts
// observe, in constant space. It is an invertible Bloom lookup table (Goodrich
// and Mitzenmacher, 2011): matching entries cancel, so after the merge only the
// differences remain. Each side must enter a delivery at most once.
type Ledger struct {
	cells [ledgerPartCount * cellsPerPart]cell
}

func (l *Ledger) expect(delivery entry)  { l.add(delivery, 1) }
func (l *Ledger) observe(delivery entry) { l.add(delivery, -1) }

func (l *Ledger) add(delivery entry, count int32) {
	checksum, indexes := delivery.hash()
	for _, index := range indexes {
		l.cells[index].merge(cell{count, delivery, checksum})
	}
}

func (e entry) hash() (checksum uint64, indexes [ledgerPartCount]int) {
	var encoded [16]byte
	binary.LittleEndian.PutUint32(encoded[0:], e.Sender)
	binary.LittleEndian.PutUint32(encoded[4:], e.Recipient)
	binary.LittleEndian.PutUint64(encoded[8:], e.Content)
	sum := sha256.Sum256(encoded[:])
	for part := range indexes {
		indexes[part] = part*cellsPerPart + int(binary.LittleEndian.Uint32(sum[8+4*part:])%cellsPerPart)
	}
	return binary.LittleEndian.Uint64(sum[:]), indexes
}

func (c *cell) merge(other cell) {
	c.Count += other.Count
	c.Sum.Sender ^= other.Sum.Sender
	c.Sum.Recipient ^= other.Sum.Recipient
	c.Sum.Content ^= other.Sum.Content
	c.Checksum ^= other.Checksum
}

func (l *Ledger) merge(other *Ledger) {
	for index := range l.cells {
		l.cells[index].merge(other.cells[index])
	}
}

// settle turns the differences into violations of result, empties the ledger,
// and returns the number of expected deliveries that were not observed.
func (l *Ledger) settle(result *Result, subject string) (missingCount int64) {
	missing, unexpected := l.peel()
	missingCount = int64(len(missing))
	for _, delivery := range missing {
		result.addViolation("user %d does not have %s from user %d", delivery.Recipient, subject, delivery.Sender)
	}
	for _, delivery := range unexpected {
		// Wrong content appears on both sides, and is one violation.
		isSamePair := func(other entry) bool {
			return other.Sender == delivery.Sender && other.Recipient == delivery.Recipient
		}
		if !slices.ContainsFunc(missing, isSamePair) {
			result.addViolation("user %d has %s that user %d did not record", delivery.Recipient, subject, delivery.Sender)
		}
	}
	if *l != (Ledger{}) {
		var balance int64
		for _, remaining := range l.cells[:cellsPerPart] {
			balance += int64(remaining.Count)
		}
		count := max(balance, -balance, 1)
		result.addViolation("at least %d deliveries of %s between hosts differ, too many to list", count, subject)
		result.Violations += count - 1
		missingCount += max(balance, 0)
	}
	*l = Ledger{}
	return missingCount
}

// peel removes every difference that it can decode, and returns them.
func (l *Ledger) peel() (missing, unexpected []entry) {
	// A genuine table empties one cell for each difference. The bound ends the
	// loop on a corrupt one.
	for range l.cells {
		pure, exists := l.findPureCell()
		if !exists {
			break
		}
		if pure.Count > 0 {
			missing = append(missing, pure.Sum)
		} else {
			unexpected = append(unexpected, pure.Sum)
		}
		l.add(pure.Sum, -pure.Count)
	}
	return missing, unexpected
}

func (l *Ledger) findPureCell() (cell, bool) {
	for _, candidate := range l.cells {
		if candidate.Count == 1 || candidate.Count == -1 {
			if checksum, _ := candidate.Sum.hash(); checksum == candidate.Checksum {
				return candidate, true
			}
		}
	}
	return cell{}, false
}

// MarshalText implements encoding.TextMarshaler.
func (l *Ledger) MarshalText() ([]byte, error) {
	encoded, err := binary.Append(nil, binary.LittleEndian, l.cells[:])
	return base64.StdEncoding.AppendEncode(nil, encoded), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Ledger) UnmarshalText(text []byte) error {
	encoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("ledger: %w", err)
	}
	if expected := binary.Size(l.cells[:]); len(encoded) != expected {
		return fmt.Errorf("ledger has %d bytes, expected %d", len(encoded), expected)
	}
	_, err = binary.Decode(encoded, binary.LittleEndian, l.cells[:])
	return err
}
