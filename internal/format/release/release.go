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
	headerSize = 1 + 4
	// minPaddedSize is the smallest size of a record's padded content.
	minPaddedSize = 256

	// MaxTags is the number of tags that fit into either record. In a release record,
	// each also takes one bit of the extension.
	MaxTags = 8 * (record.MaxPlaintextSize - 2 - headerSize - len(record.Key{}) - maxReferencesSize) / (8*TagSize + 1)
)

// Reference names one version to the holders of older ones.
type Reference struct {
	Version uint32
	// ProgressKey names the version's progress record.
	ProgressKey record.Key
	// DueAt is the end of the version's hold in Unix seconds, on the clock that dates the
	// account's changes. Only the difference between two versions has a meaning for a relay.
	// It is 0 in a record without the extension.
	DueAt uint32
}

// Release is the content of an account's release record.
type Release struct {
	// Reference is the newest version of the relay list.
	Reference
	// Earlier has at most MaxEarlierVersions versions before it, newest first. A holder
	// may not have read their release records before this one replaced them.
	Earlier []Reference
	// Revision counts the changes of Skip within Version.
	Revision uint32
	// Skip has the addresses that must get neither Version nor an older one.
	Skip TagSet
	// Replaced has the tags of Skip that a contact has left, and whose successors wait for the
	// hold of Version. Earlier bursts, and holders without the successors, may still send to them.
	Replaced TagSet
}

// GetSequence returns the sequence number of the record, so that record relays
// keep the greatest without a conditional write.
func (r Release) GetSequence() uint64 { return uint64(r.Version)<<32 | uint64(r.Revision) }

// Seal returns the signed record.
func (r Release) Seal(signer record.Signer, encryptionKey [32]byte) (record.Record, error) {
	return signer.Seal(encryptionKey, r.GetSequence(), encodeContent(r.ProgressKey[:], r.Skip, r.encodeExtension()))
}

// OpenRelease verifies and decrypts a release record.
func OpenRelease(sealed record.Record, key record.Key, encryptionKey [32]byte) (Release, error) {
	if err := sealed.Verify(key); err != nil {
		return Release{}, fmt.Errorf("release record: %w", err)
	}
	return OpenVerifiedRelease(sealed, key, encryptionKey)
}

// OpenVerifiedRelease is OpenRelease for a record that has passed [record.Record.Verify].
func OpenVerifiedRelease(sealed record.Record, key record.Key, encryptionKey [32]byte) (Release, error) {
	parsed, err := openContent(sealed.OpenVerified, key, encryptionKey, len(record.Key{}))
	if err != nil {
		return Release{}, fmt.Errorf("release record: %w", err)
	}
	opened := Release{Reference: Reference{Version: uint32(sealed.Sequence >> 32), ProgressKey: record.Key(parsed.field)}, Revision: uint32(sealed.Sequence), Skip: parsed.tags}
	if err := opened.parseExtension(parsed.extension); err != nil {
		return Release{}, fmt.Errorf("release record: %w", err)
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
	// Unconfirmed has, in the same form, those to which a holder has sent without a reply.
	Unconfirmed TagSet
}

// Seal returns the signed record. It leaves out tags beyond MaxTags, which can
// only cause those addresses to get the update again.
func (p Progress) Seal(signer record.Signer, encryptionKey [32]byte, sequence uint64) (record.Record, error) {
	claimant := binary.BigEndian.AppendUint64(nil, p.Claimant)
	return signer.Seal(encryptionKey, sequence, encodeContent(claimant, p.Delivered[:min(len(p.Delivered), MaxTags)], p.encodeExtension()))
}

// OpenProgress verifies and decrypts a progress record.
func OpenProgress(sealed record.Record, key record.Key, encryptionKey [32]byte) (Progress, error) {
	parsed, err := openContent(sealed.Open, key, encryptionKey, 8)
	if err != nil {
		return Progress{}, fmt.Errorf("progress record: %w", err)
	}
	opened := Progress{Claimant: binary.BigEndian.Uint64(parsed.field), Delivered: parsed.tags}
	if err := opened.parseExtension(parsed.extension); err != nil {
		return Progress{}, fmt.Errorf("progress record: %w", err)
	}
	return opened, nil
}

// encodeContent appends zeros, so that the record's own padding, which is at
// least one byte, ends at a power of two.
func encodeContent(field []byte, tags TagSet, extension []byte) []byte {
	size := headerSize + len(field) + TagSize*len(tags) + len(extension)
	paddedSize := max(1<<bits.Len(uint(size)), minPaddedSize)
	content := append(make([]byte, 0, paddedSize), formatVersion)
	content = binary.BigEndian.AppendUint32(content, uint32(TagSize*len(tags)))
	return append(tags.Append(append(content, field...)), extension...)[:paddedSize-1]
}

type parsedContent struct {
	field []byte
	tags  TagSet
	// extension is all that follows the tags, with the padding.
	extension []byte
}

func openContent(open func(record.Key, [32]byte) ([]byte, error), key record.Key, encryptionKey [32]byte, fieldSize int) (parsedContent, error) {
	content, err := open(key, encryptionKey)
	if err != nil {
		return parsedContent{}, err
	}
	return parseContent(content, fieldSize)
}

func parseContent(content []byte, fieldSize int) (parsedContent, error) {
	if len(content) < headerSize+fieldSize || content[0] != formatVersion {
		return parsedContent{}, fmt.Errorf("content is truncated or does not have format version %d", formatVersion)
	}
	tags, extension, err := cutTags(content[headerSize+fieldSize:], binary.BigEndian.Uint32(content[1:]))
	return parsedContent{content[headerSize : headerSize+fieldSize], tags, extension}, err
}

// cutTags parses the first byteCount bytes of data, and returns the others too.
func cutTags(data []byte, byteCount uint32) (tags TagSet, remaining []byte, err error) {
	if uint64(byteCount) > uint64(len(data)) {
		return nil, nil, fmt.Errorf("content announces %d bytes of tags and has %d", byteCount, len(data))
	}
	tags, err = ParseTagSet(data[:byteCount])
	return tags, data[byteCount:], err
}
