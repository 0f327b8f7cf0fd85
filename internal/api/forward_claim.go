package api

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"example.org/vostok/internal/address"
)

const (
	// MaxExceptionBytes limits ForwardClaim.Exceptions. It is 12 bits each for 350,000 addresses.
	MaxExceptionBytes = 512 << 10

	bytesPerException, exceptionHashCount = 8, 8
)

// ForwardClaim is a closing relay's statement that its drains have forwarded all chat that it
// had stored Age ago, except that of some addresses.
type ForwardClaim struct {
	// ID is about the time of the claim on that relay, in Unix milliseconds.
	ID  int64    `json:"id"`
	Age Duration `json:"age"`
	// Exceptions is a Bloom filter of those addresses. A false positive causes only a resend.
	Exceptions []byte `json:"exceptions,omitempty"`
}

// BuildExceptions returns the ForwardClaim.Exceptions that has addresses.
func BuildExceptions(addresses []address.Address) []byte {
	filter := make([]byte, min(len(addresses)*bytesPerException, MaxExceptionBytes))
	for _, owner := range addresses {
		for _, index := range computeBitIndexes(owner, len(filter)) {
			filter[index/8] |= 1 << (index % 8)
		}
	}
	return filter
}

// FormatUpdateException returns the entry of ForwardClaim.Exceptions which says that the updates
// of owner are not forwarded. It is no valid address.
func FormatUpdateException(owner address.Address) address.Address { return "updates " + owner }

// FormatSenderException returns the entry of the claim claimID which says that chat from owner is not
// delivered. Only those who have key, the owner's drain order key, can test it or recognize it in another
// claim. It is no valid address.
func FormatSenderException(owner address.Address, key []byte, claimID int64) address.Address {
	if len(key) == 0 {
		return "sender " + owner
	}
	return address.Address(fmt.Sprintf("sender %s %x %d", owner, key, claimID))
}

// HasException reports whether filter, a ForwardClaim.Exceptions, may have owner.
func HasException[Bytes string | []byte](filter Bytes, owner address.Address) bool {
	if len(filter) == 0 {
		return false
	}
	for _, index := range computeBitIndexes(owner, len(filter)) {
		if filter[index/8]&(1<<(index%8)) == 0 {
			return false
		}
	}
	return true
}

func computeBitIndexes(owner address.Address, byteCount int) (indexes [exceptionHashCount]uint32) {
	digest := sha256.Sum256([]byte(owner))
	for position := range indexes {
		indexes[position] = binary.BigEndian.Uint32(digest[4*position:]) % uint32(8*byteCount)
	}
	return indexes
}
