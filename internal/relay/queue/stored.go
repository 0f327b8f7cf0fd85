package queue

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// Selection is a set of recipients, with one bit for each index.
type Selection []byte

// NewSelection returns an empty set for indexes below count.
func NewSelection(count int) Selection { return make(Selection, (count+7)/8) }

// Add adds index.
func (s Selection) Add(index int) { s[index/8] |= 1 << (index % 8) }

// Contains reports whether index is in the set.
func (s Selection) Contains(index int) bool {
	return index/8 < len(s) && s[index/8]&(1<<(index%8)) != 0
}

// Count returns the size of the set.
func (s Selection) Count() (count int) {
	for _, each := range s {
		count += bits.OnesCount8(each)
	}
	return count
}

// StoredUpdate is a sliced update in a blob of its producer, from which the queue sends.
type StoredUpdate struct {
	Blob store.BlobID
	// Contents are those of Blob, and must not be modified. They start with the result of
	// AppendUpdate.
	Contents []byte
	// Selected has the indexes of the recipients to send to.
	Selected Selection
}

// AppendUpdate appends the payload of group and its recipients, who must be sorted by domain, and at most
// MaxMessageRecipients. sectionEnds has the index after the last recipient of each domain.
func AppendUpdate(contents []byte, group api.Group, sectionEnds []int) []byte {
	contents = binary.AppendUvarint(appendField(append(contents, rowVersion), group.Payload), uint64(len(sectionEnds)))
	start := 0
	for _, end := range sectionEnds {
		recipients, packedBytes := group.Recipients[start:end], 0
		domain := recipients[0].Address.Domain()
		for index := range recipients {
			each := &recipients[index]
			if packedBytes += countFieldBytes(len(each.Address)-len(domain)-1) + countFieldBytes(len(each.KeyPacket)); !each.ID.IsZero() {
				packedBytes += 1 + api.DeliveryIDSize
			}
		}
		contents = binary.AppendUvarint(binary.AppendUvarint(appendField(contents, domain), uint64(len(recipients))), uint64(packedBytes))
		for index := range recipients {
			each := &recipients[index]
			contents = appendField(appendRecipient(contents, each.ID, string(each.Address[:len(each.Address)-len(domain)-1])), each.KeyPacket)
		}
		start = end
	}
	return contents
}

// Unpack returns the Data of the update, and the selected Recipients with their DeliveryIDs and KeyPackets.
func (u StoredUpdate) Unpack() (envelope.Envelope, error) {
	e := &entry{header: header{Content: Content{IsSliced: true}}}
	if err := e.selectContents(u); err != nil {
		return envelope.Envelope{}, err
	}
	message := e.Envelope
	for index := range e.sections {
		e.sections[index].toMessage().appendRecipients(&message, string(e.sections[index].domain))
	}
	return message, nil
}

// VisitRecipients calls visit for each selected recipient, in order. It allocates once for all their addresses.
func (u StoredUpdate) VisitRecipients(visit func(recipient address.Address, id api.DeliveryID)) error {
	e := &entry{header: header{Content: Content{IsSliced: true}}}
	if err := e.decodeContents(store.NewDecoder(u.Contents, rowVersion), 0); err != nil {
		return err
	}
	const typicalAddressBytes = 32
	var addresses strings.Builder
	addresses.Grow(typicalAddressBytes * 8 * len(u.Selected))
	index := 0
	for _, each := range e.sections {
		for range each.count {
			if recipient, _ := CutRecipient(&each.packed, true); u.Selected.Contains(index) {
				start := addresses.Len()
				addresses.Write(recipient.Local)
				addresses.WriteByte('@')
				addresses.Write(each.domain)
				visit(address.Address(addresses.String()[start:]), recipient.ID)
			}
			index++
		}
	}
	return nil
}

// selectContents gives e the data and the selected recipients of stored. Only a section
// that is selected in part is copied.
func (e *entry) selectContents(stored StoredUpdate) error {
	err := e.decodeContents(store.NewDecoder(stored.Contents, rowVersion), cap(stored.Contents))
	if err != nil {
		return err
	}
	firstIndex, kept := 0, e.sections[:0]
	for _, each := range e.sections {
		selectedCount := 0
		for index := range each.count {
			if stored.Selected.Contains(firstIndex + index) {
				selectedCount++
			}
		}
		if selectedCount > 0 && selectedCount < each.count {
			var packed []byte
			for index, remaining := 0, each.packed; index < each.count; index++ {
				fields := remaining
				if CutRecipient(&remaining, true); stored.Selected.Contains(firstIndex + index) {
					packed = append(packed, fields[:len(fields)-len(remaining)]...)
				}
			}
			each.packed, e.memoryBytes = packed, e.memoryBytes+int64(cap(packed))
		}
		if firstIndex += each.count; selectedCount > 0 {
			each.count = selectedCount
			kept = append(kept, each)
		}
	}
	e.sections = kept
	return nil
}

// takeLocalRecipients removes the section of domain, if there is one, and returns its envelope.
func (e *entry) takeLocalRecipients(domain string) (local envelope.Envelope) {
	if index := slices.IndexFunc(e.sections, func(each section) bool { return string(each.domain) == domain }); index >= 0 {
		local = e.sections[index].toMessage().Unpack(domain)
		e.sections = slices.Delete(e.sections, index, index+1)
	}
	return local
}

// AppendStored is Append for the recipients that stored selects, and the other fields of message.
// It copies no recipient: the log keeps a reference to the blob. The relay has accepted that blob
// already, and sending frees it, so this may use half of the disk's reserve.
func (q *Queue) AppendStored(tx *store.Tx, message envelope.Envelope, stored StoredUpdate, terms Terms) (Ticket, error) {
	defer tx.UseReserve(store.HalfReserve)()
	e := q.newEntry(message, terms)
	e.IsSliced = true
	if err := e.selectContents(stored); err != nil {
		return Ticket{}, err
	}
	local := e.takeLocalRecipients(q.options.Domain)
	domains := make([]byte, 0, 16*len(e.sections))
	for index := range e.sections {
		domains = append(append(domains, e.sections[index].domain...), ' ')
	}
	entryCount := min(len(e.sections), 1)
	if err := q.assignTicket(tx, e, entryCount, domains); err != nil {
		return Ticket{}, err
	}
	if entryCount > 0 {
		if err := tx.RetainBlob(stored.Blob, 1); err != nil {
			return Ticket{}, err
		}
		e.setCharge(1)
		q.writeLogRow(tx, e, stored.Blob, append(e.encodeHeader(stored.Blob, len(stored.Selected)).Bytes(), stored.Selected...))
	}
	if len(local.Recipients) == 0 {
		return e.Ticket, nil
	}
	return e.Ticket, q.deliverAtOnce(tx, e, local)
}
