package cert

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/format/pgppacket"
)

// subkeyClass is the purpose for which a subkey is retained. Each class has its
// own limit, so rotating keys evict neither a permanent one nor a revocation.
type subkeyClass int

const (
	classRevoked subkeyClass = iota
	classPermanentEncryption
	classExpiringEncryption
	classOther
)

// maxSubkeys is the number of subkeys of each class that a certificate retains,
// newest first.
var maxSubkeys = [...]int{classRevoked: 32, classPermanentEncryption: 4, classExpiringEncryption: 4, classOther: 8}

// components holds the newest valid signature of each kind. Parsing and merging
// both go through its add methods, so they apply the same precedence.
type components struct {
	primary       *packet.PublicKey
	primaryBody   []byte
	revocation    *signature
	direct        *signature
	relayList     RelayList
	userID        []byte
	certification *signature
	// revokedUserIDs keeps an older copy of the key from restoring them. It is sorted newest first.
	revokedUserIDs []userIDCandidate
	subkeys        []subkey
}

// signature keeps the packet body beside the parsed form, so that encoding
// preserves subpackets that the library does not know.
type signature struct {
	*packet.Signature
	body []byte
}

// subkey has a binding, a revocation or both.
type subkey struct {
	key        *packet.PublicKey
	body       []byte
	binding    *signature
	revocation *signature
}

func (s subkey) classify() subkeyClass {
	switch {
	case s.revocation != nil:
		return classRevoked
	case !allowsEncryption(s.key, s.binding):
		return classOther
	case getExpiry(s.key, s.binding) == noExpiry:
		return classPermanentEncryption
	}
	return classExpiringEncryption
}

// appendTo appends the signature packet, or nothing for a nil receiver.
func (s *signature) appendTo(output []byte) []byte {
	if s == nil {
		return output
	}
	return pgppacket.Append(output, pgppacket.TagSignature, s.body)
}

// selectNewer returns candidate only if it is strictly newer than current.
func selectNewer(current, candidate *signature) *signature {
	if current == nil || (candidate != nil && candidate.CreationTime.After(current.CreationTime)) {
		return candidate
	}
	return current
}

// addDirect offers a direct key signature with its relay list. A signature
// without a usable list never displaces one with a list: the contact would
// become unreachable.
func (c *components) addDirect(candidate *signature, list RelayList) {
	switch {
	case list.Version > c.relayList.Version:
		c.direct, c.relayList = candidate, list
	case c.relayList.Version == 0:
		c.direct = selectNewer(c.direct, candidate)
	}
}

// addSubkey replaces c.subkeys instead of modifying it, because a merged
// certificate starts as a shallow copy of the stored one.
func (c *components) addSubkey(candidate subkey) {
	subkeys := slices.Clone(c.subkeys)
	// Signatures cover the key material and not the packet, to which anyone can
	// append bytes. So the fingerprint identifies a subkey.
	index := slices.IndexFunc(subkeys, func(entry subkey) bool { return bytes.Equal(entry.key.Fingerprint, candidate.key.Fingerprint) })
	if index >= 0 {
		subkeys[index].binding = selectNewer(subkeys[index].binding, candidate.binding)
		subkeys[index].revocation = selectStricter(subkeys[index].revocation, candidate.revocation)
	} else {
		subkeys = append(subkeys, candidate)
	}
	slices.SortFunc(subkeys, func(left, right subkey) int {
		return cmp.Or(right.key.CreationTime.Compare(left.key.CreationTime),
			cmp.Compare(getExpiry(left.key, left.binding), getExpiry(right.key, right.binding)), bytes.Compare(left.body, right.body))
	})
	var counts [len(maxSubkeys)]int
	c.subkeys = slices.DeleteFunc(subkeys, func(entry subkey) bool {
		class := entry.classify()
		counts[class]++
		return counts[class] > maxSubkeys[class]
	})
}

func (s subkey) appendTo(output []byte) []byte {
	return s.binding.appendTo(s.revocation.appendTo(pgppacket.Append(output, pgppacket.TagPublicSubkey, s.body)))
}

// dropLargestSubkey replaces c.subkeys, as addSubkey does.
func (c *components) dropLargestSubkey() {
	largest := slices.MaxFunc(c.subkeys, func(left, right subkey) int { return cmp.Compare(len(left.appendTo(nil)), len(right.appendTo(nil))) })
	c.subkeys = slices.DeleteFunc(slices.Clone(c.subkeys), func(entry subkey) bool { return entry.key == largest.key })
}
