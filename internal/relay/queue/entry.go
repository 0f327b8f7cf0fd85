package queue

import (
	"fmt"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const (
	// rowOverheadBytes is charged for the retries and the index of each row.
	rowOverheadBytes = 1 << 10
	// entryOverheadBytes and sectionOverheadBytes estimate the structures in memory.
	entryOverheadBytes, sectionOverheadBytes = 512, 96
)

// entry is a message with its recipients, in one section per domain. A row of
// tableBacklog or tableRetry is an entry with one section. A stored entry whose
// Envelope has a Body holds one reference to it.
type entry struct {
	header
	sections []section

	// memoryBytes is what the decoded entry keeps alive.
	memoryBytes int64
	// item is set if the entry is from a window.
	item *logItem
}

// header is the part of an entry that does not change while it is in a window.
type header struct {
	Content
	terms Terms
	// sectionSequence is zero, except in a retry. There it is the sequence at which
	// these recipients were first sent.
	sectionSequence uint64
	// isSplit is true if the message has several entries, because a domain has more
	// than MaxMessageRecipients.
	isSplit bool
	// createdAt is when the message was first queued, and queuedAt when it got Ticket.
	// Both are on the expiry clock.
	createdAt, queuedAt time.Time
	retryCount          int
	reported            deferral
	// charge is what the owner pays for this entry, in bytes.
	charge int64
}

// section is the recipients of an entry in one domain.
type section struct {
	entry  *entry
	domain []byte
	count  int
	packed []byte
	// stream is set if the entry is from a window. position, unless zero, counts the sections
	// that the stream has had up to this one.
	stream   *stream
	position uint64
}

// deferral is the worst news that the origin has had of an entry's recipients.
type deferral byte

const (
	deferralNone deferral = iota
	deferralReported
	deferralDelayed
)

func classifyDeferral(age time.Duration) deferral {
	if age >= DelayThreshold {
		return deferralDelayed
	}
	return deferralReported
}

func (e *entry) getStream() Stream { return selectStream(e.Envelope.Class, e.Envelope.GetSize()) }

func (e *entry) getAccount() account { return account{e.terms.Owner, e.getStream()} }

func (e *entry) isRetry() bool { return e.sectionSequence != 0 }

// hasLeaseEnded also counts the time that has passed, in case the wall clock was set back.
func (e *entry) hasLeaseEnded(wallNow, now time.Time) bool {
	return !e.terms.NotAfter.IsZero() && (wallNow.After(e.terms.NotAfter) || now.After(e.getLeaseEnd()))
}

// getLeaseEnd returns Terms.NotAfter on the expiry clock.
func (e *entry) getLeaseEnd() time.Time {
	if e.terms.NotAfter.IsZero() {
		return time.Time{}
	}
	return e.createdAt.Add(e.terms.NotAfter.Sub(e.Date))
}

func (s *section) getSequence() uint64 { return s.entry.Ticket.Sequence }

func (s *section) toMessage() Message { return Message{&s.entry.Content, s.count, s.packed} }

// countBytes returns about what the section adds to a batch.
func (s *section) countBytes() int {
	const headerBytes = 64
	return int(s.entry.Envelope.GetSize()) + len(s.packed) + headerBytes
}

// buildRow returns a copy of the entry with only s, and with the data of message.
// sharerCount rows share its Body.
func (s *section) buildRow(message envelope.Envelope, sharerCount int) *entry {
	row := entry{header: s.entry.header}
	row.Envelope = message
	row.sections = []section{{entry: &row, domain: s.domain, count: s.count, packed: s.packed}}
	if row.charge = row.Envelope.GetSize(); row.Envelope.HasBody() {
		row.charge /= int64(sharerCount)
	}
	row.charge += int64(len(s.packed)) + rowOverheadBytes
	return &row
}

// encodeHeader starts a row. Unless blob is zero, that has the contents.
func (e *entry) encodeHeader(blob store.BlobID, sizeHint int) *store.Encoder {
	message := &e.Envelope
	return store.NewEncoder(entryVersion).Grow(sizeHint + len(e.terms.Origin.Reference) + 256).
		PutString(message.From.String()).PutUint(uint64(message.Class)).PutBool(message.IsForwarded).
		PutString(message.SourceDomain).PutBytes(message.DeduplicationKey).PutUint(uint64(message.Body.ID)).PutInt(message.Body.Size).
		PutUint(e.Ticket.Epoch).PutUint(e.Ticket.Sequence).PutUint(e.FirstTicket.Epoch).PutUint(e.FirstTicket.Sequence).
		PutTime(e.Date).PutBool(e.IsSliced).PutBool(e.SendsWhole).
		PutString(e.terms.Owner.String()).PutBool(e.terms.IsTracked).PutTime(e.terms.NotAfter).
		PutUint(uint64(e.terms.Origin.Kind)).PutBytes(e.terms.Origin.Reference).
		PutUint(e.sectionSequence).PutBool(e.isSplit).PutTime(e.createdAt).PutTime(e.queuedAt).
		PutUint(uint64(e.retryCount)).PutUint(uint64(e.reported)).PutInt(e.charge).PutUint(uint64(blob))
}

// countContentBytes bounds what encodeContents appends.
func (e *entry) countContentBytes() int {
	byteCount := len(e.Envelope.Data) + 8
	for index := range e.sections {
		byteCount += len(e.sections[index].domain) + len(e.sections[index].packed) + 8
	}
	return byteCount
}

// encodeContents appends the data and the sections.
func (e *entry) encodeContents(row *store.Encoder) *store.Encoder {
	row.PutBytes(e.Envelope.Data).PutUint(uint64(len(e.sections)))
	for index := range e.sections {
		row.PutBytes(e.sections[index].domain).PutUint(uint64(e.sections[index].count)).PutBytes(e.sections[index].packed)
	}
	return row
}

func (e *entry) encode() []byte {
	return e.encodeContents(e.encodeHeader(0, e.countContentBytes())).Bytes()
}

// decodeRow returns an entry that refers to value. If its contents are in a blob, it has none
// yet, and rest is the end of value.
func decodeRow(value []byte) (_ *entry, blob store.BlobID, rest []byte, _ error) {
	version := store.SelectVersion(value, version1, entryVersion)
	row := store.NewDecoder(value, version)
	// Version 1 has its data in the header, and names no blob.
	readVersion1Data := func() []byte {
		if version != version1 {
			return nil
		}
		return row.ReadSharedBytes()
	}
	e := &entry{header: header{
		Content: Content{
			Envelope: envelope.Envelope{
				From: address.Address(row.ReadString()), Class: envelope.Class(row.ReadUint()), IsForwarded: row.ReadBool(),
				SourceDomain: row.ReadString(), DeduplicationKey: row.ReadSharedBytes(), Data: readVersion1Data(),
				Body: store.Body{ID: store.BlobID(row.ReadUint()), Size: row.ReadInt()},
			},
			Ticket: Ticket{row.ReadUint(), row.ReadUint()}, FirstTicket: Ticket{row.ReadUint(), row.ReadUint()}, Date: row.ReadTime(),
			IsSliced: row.ReadBool(), SendsWhole: row.ReadBool(),
		},
		terms: Terms{
			Owner: address.Address(row.ReadString()), IsTracked: row.ReadBool(), NotAfter: row.ReadTime(),
			Origin: Origin{Kind(row.ReadUint()), row.ReadSharedBytes()},
		},
		sectionSequence: row.ReadUint(), isSplit: row.ReadBool(), createdAt: row.ReadTime(), queuedAt: row.ReadTime(),
		retryCount: int(row.ReadUint()), reported: deferral(row.ReadUint()), charge: row.ReadInt(),
	}}
	if version == version1 {
		return e, 0, nil, e.decodeSections(row, cap(value))
	} else if blob = store.BlobID(row.ReadUint()); blob != 0 {
		return e, blob, row.ReadRemainingBytes(), nil
	}
	return e, 0, nil, e.decodeContents(row, cap(value))
}

// decodeContents sets the data and the sections, which refer to the row of rowBytes. It ignores
// what follows them.
func (e *entry) decodeContents(row *store.Decoder, rowBytes int) error {
	e.Envelope.Data = row.ReadSharedBytes()
	return e.decodeSections(row, rowBytes)
}

// decodeSections is the part of decodeContents that follows the data.
func (e *entry) decodeSections(row *store.Decoder, rowBytes int) error {
	if e.Envelope.Body.ID != 0 {
		e.Envelope.Data = nil
	}
	e.sections = make([]section, row.ReadCount())
	isValid := len(e.sections) > 0
	for index := range e.sections {
		e.sections[index] = section{entry: e, domain: row.ReadSharedBytes(), count: row.ReadCount(), packed: row.ReadSharedBytes()}
		isValid = isValid && e.sections[index].count > 0
	}
	row.ReadRemainingBytes()
	if err := row.Finish(); err != nil {
		return fmt.Errorf("decode queue entry: %w", err)
	} else if !isValid {
		return fmt.Errorf("queue entry %d has no recipients", e.Ticket.Sequence)
	}
	e.memoryBytes = int64(rowBytes + entryOverheadBytes + sectionOverheadBytes*len(e.sections))
	return nil
}

// decodeEntry reverses encode. The entry refers to value.
func decodeEntry(value []byte) (*entry, error) {
	e, blob, _, err := decodeRow(value)
	if blob != 0 {
		return nil, fmt.Errorf("queue entry %d has no contents", e.Ticket.Sequence)
	}
	return e, err
}

// scanRows visits the rows in [lower, upper) until visit returns false or an error.
// The key is valid only during the call.
func scanRows(reader store.Reader, lower, upper store.Key, visit func(key []byte, row *section) (bool, error)) error {
	return reader.Scan(lower, upper, func(key, value []byte) (bool, error) {
		e, err := decodeEntry(append([]byte(nil), value...))
		if err != nil {
			return false, err
		}
		return visit(key, &e.sections[0])
	})
}

// releaseBlob does nothing for the ID 0.
func releaseBlob(tx *store.Tx, id store.BlobID) error {
	if id == 0 {
		return nil
	}
	return tx.ReleaseBlob(id, 1)
}

// getBodyID returns 0 for an entry with inline data.
func (e *entry) getBodyID() store.BlobID {
	if !e.Envelope.HasBody() {
		return 0
	}
	return e.Envelope.Body.ID
}

func (e *entry) releaseBody(tx *store.Tx) error { return releaseBlob(tx, e.getBodyID()) }
