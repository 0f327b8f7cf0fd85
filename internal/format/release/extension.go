package release

import (
	"encoding/binary"
	"fmt"

	"example.org/vostok/internal/format/record"
)

// The extension of a record follows its tags, where a reader that does not know it
// expects padding. It has a version of its own, which is therefore 0 in a record without one.
const (
	extensionVersion = 1
	// extensionHeaderSize covers the version, DueAt and the number of references.
	extensionHeaderSize = 1 + 4 + 1
	referenceSize       = 4 + len(record.Key{}) + 4

	// MaxEarlierVersions limits Release.Earlier.
	MaxEarlierVersions = 16
	maxReferencesSize  = extensionHeaderSize + MaxEarlierVersions*referenceSize
)

func (r Release) encodeExtension() []byte {
	earlier := r.Earlier[:min(len(r.Earlier), MaxEarlierVersions)]
	data := append(binary.BigEndian.AppendUint32([]byte{extensionVersion}, r.DueAt), byte(len(earlier)))
	for _, reference := range earlier {
		data = append(binary.BigEndian.AppendUint32(data, reference.Version), reference.ProgressKey[:]...)
		data = binary.BigEndian.AppendUint32(data, reference.DueAt)
	}
	replacedBits := make([]byte, (len(r.Skip)+7)/8)
	for index, tag := range r.Skip {
		if r.Replaced.Contains(tag) {
			replacedBits[index/8] |= 1 << (index % 8)
		}
	}
	return append(data, replacedBits...)
}

// parseExtension needs r.Skip. It ignores an extension of another version.
func (r *Release) parseExtension(data []byte) error {
	if len(data) < extensionHeaderSize || data[0] != extensionVersion {
		return nil
	}
	referenceCount := int(data[extensionHeaderSize-1])
	if size := extensionHeaderSize + referenceCount*referenceSize + (len(r.Skip)+7)/8; len(data) < size {
		return fmt.Errorf("extension has %d bytes, expected at least %d", len(data), size)
	}
	r.DueAt, data = binary.BigEndian.Uint32(data[1:]), data[extensionHeaderSize:]
	for range referenceCount {
		r.Earlier = append(r.Earlier, Reference{binary.BigEndian.Uint32(data), record.Key(data[4:]), binary.BigEndian.Uint32(data[referenceSize-4:])})
		data = data[referenceSize:]
	}
	for index, tag := range r.Skip {
		if data[index/8]&(1<<(index%8)) != 0 {
			r.Replaced = append(r.Replaced, tag)
		}
	}
	return nil
}

// encodeExtension has the layout of a record's content without a fixed field.
func (p Progress) encodeExtension() []byte {
	tags := p.Unconfirmed[:min(len(p.Unconfirmed), max(MaxTags-len(p.Delivered), 0))]
	if len(tags) == 0 {
		return nil
	}
	return tags.Append(binary.BigEndian.AppendUint32([]byte{extensionVersion}, uint32(TagSize*len(tags))))
}

func (p *Progress) parseExtension(data []byte) (err error) {
	if len(data) >= headerSize && data[0] == extensionVersion {
		p.Unconfirmed, _, err = cutTags(data[headerSize:], binary.BigEndian.Uint32(data[1:]))
	}
	return err
}
