package release

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

// TagSize is the size of an encoded Tag, in bytes.
const TagSize = 5

// Tag stands for one address of one contact in the records of one account. Its value has 40 bits.
type Tag uint64

// Tagger computes the tags of one account. It is not safe for concurrent use.
type Tagger struct {
	mac    hash.Hash
	buffer []byte
}

// NewTagger returns the Tagger for an account's tag secret.
func NewTagger(secret [32]byte) *Tagger { return &Tagger{mac: hmac.New(sha256.New, secret[:])} }

// ComputeTag returns the tag of one address of a contact. It depends on the contact,
// so that nobody suppresses the update to another by listing the other's address.
func (t *Tagger) ComputeTag(contact cert.Fingerprint, mailbox address.Address) Tag {
	t.buffer = append(append(append(t.buffer[:0], contact...), ' '), mailbox...)
	return t.hashBuffer()
}

// ComputeTextTag returns the tag of a domain, or of any other text.
func (t *Tagger) ComputeTextTag(text string) Tag {
	t.buffer = append(t.buffer[:0], text...)
	return t.hashBuffer()
}

func (t *Tagger) hashBuffer() Tag {
	t.mac.Reset()
	t.mac.Write(t.buffer)
	t.buffer = t.mac.Sum(t.buffer[:0])
	return DecodeTag(t.buffer)
}

// WithCounter returns the tag that proves a delivery after the address was
// reopened counter times. Skip lists always use the tag without a counter.
func (t Tag) WithCounter(counter uint32) Tag {
	if counter == 0 {
		return t
	}
	digest := sha256.Sum256(binary.BigEndian.AppendUint32(AppendTag(nil, t), counter))
	return DecodeTag(digest[:])
}

// AppendTag appends the TagSize bytes of tag in big-endian order.
func AppendTag(encoded []byte, tag Tag) []byte {
	return binary.BigEndian.AppendUint32(append(encoded, byte(tag>>32)), uint32(tag))
}

// DecodeTag reads the first TagSize bytes of encoded, which must have that many.
func DecodeTag(encoded []byte) Tag {
	return Tag(encoded[0])<<32 | Tag(binary.BigEndian.Uint32(encoded[1:]))
}

// TagSet is an immutable set: its tags are ascending and distinct. In JSON it is
// the base64 of the concatenated tags.
type TagSet []Tag

// NewTagSet returns the set of tags, and reorders the argument.
func NewTagSet(tags []Tag) TagSet {
	sortTags(tags)
	return slices.Compact(tags)
}

// sortTags first distributes tags by their leading bits. They are hash values, so that leaves about one in each bucket.
func sortTags(tags []Tag) {
	const bucketBits, minCount, maxCount = 9, 64, 1024
	if len(tags) < minCount || len(tags) > maxCount {
		slices.Sort(tags)
		return
	}
	getBucket := func(tag Tag) int { return int(min(tag>>(8*TagSize-bucketBits), 1<<bucketBits-1)) }
	var ends [1<<bucketBits + 1]uint16
	var unsorted [maxCount]Tag
	for index, tag := range tags {
		unsorted[index] = tag
		ends[getBucket(tag)+1]++
	}
	for bucket := range 1 << bucketBits {
		ends[bucket+1] += ends[bucket]
	}
	for _, tag := range unsorted[:len(tags)] {
		end := &ends[getBucket(tag)]
		tags[*end] = tag
		*end++
	}
	start := uint16(0)
	for _, end := range ends[:1<<bucketBits] {
		if end-start > 1 {
			slices.Sort(tags[start:end])
		}
		start = end
	}
}

// Contains reports whether tag is in the set.
func (s TagSet) Contains(tag Tag) bool {
	_, found := slices.BinarySearch(s, tag)
	return found
}

// Includes reports whether every tag of other is in the set.
func (s TagSet) Includes(other TagSet) bool {
	index := 0
	for _, tag := range other {
		for index < len(s) && s[index] < tag {
			index++
		}
		if index == len(s) || s[index] != tag {
			return false
		}
	}
	return true
}

// Union returns the tags that are in either set. The result may be one of them.
func (s TagSet) Union(other TagSet) TagSet {
	switch {
	case s.Includes(other):
		return s
	case other.Includes(s):
		return other
	}
	union := make(TagSet, 0, len(s)+len(other))
	for len(s) > 0 && len(other) > 0 {
		least := min(s[0], other[0])
		if union = append(union, least); s[0] == least {
			s = s[1:]
		}
		if other[0] == least {
			other = other[1:]
		}
	}
	return append(append(union, s...), other...)
}

// Subtract returns the tags that are not in other.
func (s TagSet) Subtract(other TagSet) TagSet {
	return slices.DeleteFunc(slices.Clone(s), other.Contains)
}

// Append appends the concatenated tags to encoded.
func (s TagSet) Append(encoded []byte) []byte {
	encoded = slices.Grow(encoded, TagSize*len(s))
	for _, tag := range s {
		encoded = AppendTag(encoded, tag)
	}
	return encoded
}

// ParseTagSet reverses [TagSet.Append].
func ParseTagSet(encoded []byte) (TagSet, error) {
	if len(encoded)%TagSize != 0 {
		return nil, fmt.Errorf("tag set has %d bytes, expected a multiple of %d", len(encoded), TagSize)
	}
	if len(encoded) == 0 {
		return nil, nil
	}
	set := make(TagSet, len(encoded)/TagSize)
	for index := range set {
		if set[index] = DecodeTag(encoded[index*TagSize:]); index > 0 && set[index] <= set[index-1] {
			return nil, fmt.Errorf("tag %d of the set is not greater than its predecessor", index)
		}
	}
	return set, nil
}

// MarshalText implements encoding.TextMarshaler.
func (s TagSet) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, s.Append(nil)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *TagSet) UnmarshalText(text []byte) error {
	encoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		*s, err = ParseTagSet(encoded)
	}
	return err
}
