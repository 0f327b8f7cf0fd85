package holder

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"strings"

	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// A group is stored in two parts. Its index never changes, and ends its blob: the key ID, the
// SEIPD version, the domains with their counts, and each recipient's tag, address hash and counter.
// Its state is in the upload's row: the held recipients as a bit set, and the tickets and retry
// times of their destinations as runs. A row thus has about a byte for eight held recipients.

// indexedRecipientBytes precede the counter of a recipient.
const indexedRecipientBytes = release.TagSize + 4

// appendIndex appends the domains and the recipients of a group that still has all of them.
func (g group) appendIndex(blob []byte) []byte {
	domainBytes, recipientBytes := len(g.destinations)-1, indexedRecipientBytes*g.recipientCount
	for index := range g.destinations {
		domainBytes += len(g.destinations[index].domain)
	}
	blob = binary.AppendUvarint(blob, uint64(max(domainBytes, 0)))
	for index := range g.destinations {
		if index > 0 {
			blob = append(blob, ' ')
		}
		blob = append(blob, g.destinations[index].domain...)
	}
	blob = binary.AppendUvarint(blob, uint64(len(g.destinations)))
	for index := range g.destinations {
		blob = binary.AppendUvarint(blob, uint64(len(g.destinations[index].recipients)))
		for _, each := range g.destinations[index].recipients {
			recipientBytes += (bits.Len32(each.counter|1) + 6) / 7
		}
	}
	blob = binary.AppendUvarint(blob, uint64(recipientBytes))
	for index := range g.destinations {
		for _, each := range g.destinations[index].recipients {
			blob = binary.AppendUvarint(binary.BigEndian.AppendUint32(release.AppendTag(blob, each.tag), each.addressHash), uint64(each.counter))
		}
	}
	return blob
}

// decodeIndex sets the destinations of g to the recipients of encoded that are in held. They
// share one string and one array.
func (g *group) decodeIndex(encoded []byte, held queue.Selection, arrays *groupArrays) error {
	fields := store.NewFieldDecoder(encoded)
	_, _ = fields.ReadSharedBytes(), fields.ReadUint()
	domains, counts := fields.ReadString(), make([]uint32, 0, 512)
	for range fields.ReadCount() {
		counts = append(counts, uint32(fields.ReadUint()))
	}
	packed := fields.ReadSharedBytes()
	if err := fields.Finish(); err != nil {
		return fmt.Errorf("decode the index of a group: %w", err)
	}
	heldCount := held.Count()
	recipients, position := arrays.allocateRecipients(heldCount), uint32(0)
	g.destinations = arrays.allocateDestinations(min(len(counts), heldCount))
	for _, count := range counts {
		for end := position + count; position < end; position++ {
			counter, width := binary.Uvarint(packed[min(indexedRecipientBytes, len(packed)):])
			if width <= 0 {
				return errors.New("the index of a group is truncated")
			}
			if held.Contains(int(position)) {
				recipients = append(recipients, recipient{release.DecodeTag(packed), uint32(counter), position, binary.BigEndian.Uint32(packed[release.TagSize:])})
			}
			packed = packed[indexedRecipientBytes+width:]
		}
		var domain string
		if domain, domains, _ = strings.Cut(domains, " "); len(recipients) > 0 {
			g.destinations = append(g.destinations, destination{domain: domain, recipients: recipients[:len(recipients):len(recipients)]})
			recipients = recipients[len(recipients):]
		}
	}
	return nil
}

func (d *destination) addTo(selected queue.Selection) {
	for _, held := range d.recipients {
		selected.Add(int(held.index))
	}
}

func (g group) selectHeld() queue.Selection {
	held := queue.NewSelection(g.recipientCount)
	for index := range g.destinations {
		g.destinations[index].addTo(held)
	}
	return held
}

// encodeState ends the runs with a length of 0.
func (g group) encodeState(row *store.Encoder) {
	row.PutUint(uint64(g.blob)).PutUint(uint64(g.recipientCount)).PutUint(uint64(g.indexOffset)).PutUint(uint64(g.indexLength)).PutBytes(g.selectHeld())
	for remaining := g.destinations; len(remaining) > 0; {
		first, length := &remaining[0], 1
		for length < len(remaining) && remaining[length].ticket == first.ticket && remaining[length].retryAt.Equal(first.retryAt) {
			length++
		}
		row.PutUint(uint64(length)).PutUint(first.ticket.Epoch).PutUint(first.ticket.Sequence).PutTime(first.retryAt)
		remaining = remaining[length:]
	}
	row.PutUint(0)
}

// decodeGroup reads what encodeState has written.
func decodeGroup(row *store.Decoder, readIndex indexReader, arrays *groupArrays) (group, error) {
	g := group{blob: store.BlobID(row.ReadUint()), recipientCount: int(row.ReadUint()), indexOffset: int(row.ReadUint()), indexLength: int(row.ReadUint())}
	held := row.ReadSharedBytes()
	index, err := readIndex(g)
	if index != nil {
		err = g.decodeIndex(index, held, arrays)
	}
	remaining := g.destinations
	for length := row.ReadUint(); length > 0; length = row.ReadUint() {
		ticket, retryAt := readTicket(row), row.ReadTime()
		for ; length > 0 && len(remaining) > 0; length, remaining = length-1, remaining[1:] {
			remaining[0].ticket, remaining[0].retryAt = ticket, retryAt
		}
	}
	return g, err
}
