// Package release defines the two records through which the holders of an
// account's updates coordinate, and the tags that name addresses in them.
//
// Devices sign the [Release] record, which names the newest version. The holders
// of one version sign its [Progress] record, which is both their lease and the
// evidence of deliveries. The encodings are wire format; see docs/protocol.md.
package release

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"example.org/vostok/internal/format/record"
)

const (
	formatVersion = 1
	// headerSize covers the format version and the length of the tags.
	headerSize    = 1 + 4
	referenceSize = 4 + len(record.Key{}) + 4
	// minPaddedSize is the smallest size of a record's padded content.
	minPaddedSize = 256

	// MaxTags is the number of tags that fit into either record.
	MaxTags = (record.MaxPlaintextSize - 1 - headerSize - 2*referenceSize) / TagSize
)

// Reference names one version to the holders of older ones.
type Reference struct {
	Version uint32
	// ProgressKey names the version's progress record.
	ProgressKey record.Key
	// DueAt is the end of the version's hold in Unix seconds, on the clock that dates the
	// account's changes. Only the difference between two versions has a meaning for a relay.
	DueAt uint32
}

func (r Reference) appendTo(data []byte) []byte {
	data = append(binary.BigEndian.AppendUint32(data, r.Version), r.ProgressKey[:]...)
	return binary.BigEndian.AppendUint32(data, r.DueAt)
}

func parseReference(data []byte) Reference {
	return Reference{binary.BigEndian.Uint32(data), record.Key(data[4:]), binary.BigEndian.Uint32(data[referenceSize-4:])}
}

// Release is the content of an account's release record.
type Release struct {
	// Reference is the newest version of the relay list that has an upload.
	Reference
	// Previous is the last version of the burst before, or zero. The holders of that
	// burst may not have read it before this record replaced it.
	Previous Reference
	// Revision counts the changes of Skip within Version.
	Revision uint32
	// Skip has the addresses that must get neither Version nor an older one.
	Skip TagSet
}

// GetSequence returns the sequence number of the record, so that record relays
// keep the greatest without a conditional write.
func (r Release) GetSequence() uint64 { return uint64(r.Version)<<32 | uint64(r.Revision) }

// Seal returns the signed record.
func (r Release) Seal(signer record.Signer, encryptionKey [32]byte) (record.Record, error) {
	return signer.Seal(encryptionKey, r.GetSequence(), encodeContent(r.Previous.appendTo(r.Reference.appendTo(nil)), r.Skip))
}

// OpenRelease verifies and decrypts a release record.
func OpenRelease(sealed record.Record, key record.Key, encryptionKey [32]byte) (Release, error) {
	field, tags, err := openContent(sealed, key, encryptionKey, 2*referenceSize)
	if err != nil {
		return Release{}, fmt.Errorf("release record: %w", err)
	}
	opened := Release{Reference: parseReference(field), Previous: parseReference(field[referenceSize:]), Revision: uint32(sealed.Sequence), Skip: tags}
	if opened.GetSequence() != sealed.Sequence {
		return Release{}, fmt.Errorf("release record: version %d does not match sequence %d", opened.Version, sealed.Sequence)
	}
	return opened, nil
}

// Progress is the content of one version's progress record.
type Progress struct {
	// Claimant is the nonce of the upload that claims the lease, or 0 in a report.
	Claimant uint64
	// Delivered has the addresses whose relays have stored the version, each with
	// its counter; see [Tag.WithCounter].
	Delivered TagSet
}

// Seal returns the signed record. It leaves out tags beyond MaxTags, which can
// only cause those addresses to get the update again.
func (p Progress) Seal(signer record.Signer, encryptionKey [32]byte, sequence uint64) (record.Record, error) {
	claimant := binary.BigEndian.AppendUint64(nil, p.Claimant)
	return signer.Seal(encryptionKey, sequence, encodeContent(claimant, p.Delivered[:min(len(p.Delivered), MaxTags)]))
}

// OpenProgress verifies and decrypts a progress record.
func OpenProgress(sealed record.Record, key record.Key, encryptionKey [32]byte) (Progress, error) {
	field, tags, err := openContent(sealed, key, encryptionKey, 8)
	if err != nil {
		return Progress{}, fmt.Errorf("progress record: %w", err)
	}
	return Progress{Claimant: binary.BigEndian.Uint64(field), Delivered: tags}, nil
}

// encodeContent appends zeros, so that the record's own padding, which is at
// least one byte, ends at a power of two.
func encodeContent(field []byte, tags TagSet) []byte {
	size := headerSize + len(field) + TagSize*len(tags)
	paddedSize := max(1<<bits.Len(uint(size)), minPaddedSize)
	content := append(make([]byte, 0, paddedSize), formatVersion)
	content = binary.BigEndian.AppendUint32(content, uint32(TagSize*len(tags)))
	return tags.Append(append(content, field...))[:paddedSize-1]
}

func openContent(sealed record.Record, key record.Key, encryptionKey [32]byte, fieldSize int) (field []byte, tags TagSet, err error) {
	content, err := sealed.Open(key, encryptionKey)
	if err != nil {
		return nil, nil, err
	}
	return parseContent(content, fieldSize)
}

func parseContent(content []byte, fieldSize int) (field []byte, tags TagSet, err error) {
	if len(content) < headerSize+fieldSize || content[0] != formatVersion {
		return nil, nil, fmt.Errorf("content is truncated or does not have format version %d", formatVersion)
	}
	field, encodedTags := content[headerSize:headerSize+fieldSize], content[headerSize+fieldSize:]
	tagBytes := binary.BigEndian.Uint32(content[1:])
	if uint64(tagBytes) > uint64(len(encodedTags)) {
		return nil, nil, fmt.Errorf("content announces %d bytes of tags and has %d", tagBytes, len(encodedTags))
	}
	tags, err = ParseTagSet(encodedTags[:tagBytes])
	return field, tags, err
}
