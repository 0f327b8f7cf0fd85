package keyupdate

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/parallel"
)

// ChunkSize is the greatest number of contacts in a chunk.
const ChunkSize = 200

// Chunk is the key packets for at most ChunkSize contacts.
type Chunk struct {
	// SEIPDVersion, 1 or 2, selects the payload that the key packets open.
	SEIPDVersion int `json:"seipd_version"`
	// Recipients are in random order. An address repeats if several contacts
	// list it, and must then get each of its key packets.
	Recipients []Recipient `json:"recipients"`
}

// Recipient is one address with its anonymous key packet. Each address of a
// contact has its own packet, so the packets do not link the addresses.
type Recipient struct {
	Address   address.Address `json:"address"`
	KeyPacket []byte          `json:"key_packet"`
	// ContactIndex is the position of the address's owner in the argument of BuildChunks.
	ContactIndex int `json:"-"`
}

// Skipped is a contact to whose certificate nothing can be encrypted.
type Skipped struct {
	Fingerprint cert.Fingerprint
	Reason      error
}

// CountChunks returns the budget for contactCount contacts.
func CountChunks(contactCount int) int {
	return (contactCount + ChunkSize - 1) / ChunkSize
}

// chunkMember is a contact while its chunk is being built.
type chunkMember struct {
	contact    *Contact
	index      int
	key        cert.Recipient
	seed       [32]byte
	recipients []Recipient
	err        error
}

// BuildChunks distributes contacts at random over at most
// CountChunks(len(contacts)) chunks, using all cores. Contacts that lack SEIPD
// version 2 share version 1 chunks, which other contacts fill up. A contact with
// a key that is unusable at now is skipped and blocks no other. The result is a function of
// the arguments and of 32 bytes from random, which must be unpredictable.
func BuildChunks(sessionKey SessionKey, contacts []Contact, now time.Time, random io.Reader) ([]Chunk, []Skipped, error) {
	var seed [32]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, nil, fmt.Errorf("read seed for chunks: %w", err)
	}
	source := rand.NewChaCha8(seed)
	shuffler := rand.New(source)
	members := make([]*chunkMember, len(contacts))
	for index := range members {
		members[index] = &chunkMember{contact: &contacts[index], index: index}
		_, _ = source.Read(members[index].seed[:]) // ChaCha8.Read never fails.
	}
	shuffle(shuffler, members)
	parallel.ForEach(len(members), func(index int) {
		member := members[index]
		if member.key, member.err = cert.ParseRecipient(member.contact.Certificate); member.err == nil {
			member.err = member.key.CheckExpiry(now)
		}
	})
	members, version1ChunkCount := moveVersion1First(members)
	selectVersion := func(chunkIndex int) int {
		if chunkIndex < version1ChunkCount {
			return 1
		}
		return 2
	}
	keys := [...][]byte{1: sessionKey.deriveKey(1), 2: sessionKey.deriveKey(2)}
	parallel.ForEach(len(members), func(index int) {
		version := selectVersion(index / ChunkSize)
		members[index].encryptKey(keys[version], version)
	})

	var chunks []Chunk
	var skipped []Skipped
	for chunkIndex, group := range slices.Collect(slices.Chunk(members, ChunkSize)) {
		chunk := Chunk{SEIPDVersion: selectVersion(chunkIndex)}
		for _, member := range group {
			if member.err != nil {
				skipped = append(skipped, Skipped{Fingerprint: member.contact.Fingerprint, Reason: member.err})
			} else {
				chunk.Recipients = append(chunk.Recipients, member.recipients...)
			}
		}
		if shuffle(shuffler, chunk.Recipients); len(chunk.Recipients) > 0 {
			chunks = append(chunks, chunk)
		}
	}
	return chunks, skipped, nil
}

// moveVersion1First partitions members stably, and returns the number of
// leading chunks that must use SEIPD version 1.
func moveVersion1First(members []*chunkMember) (ordered []*chunkMember, version1ChunkCount int) {
	var version1, others []*chunkMember
	for _, member := range members {
		if member.err == nil && !member.key.SupportsSEIPDv2 {
			version1 = append(version1, member)
		} else {
			others = append(others, member)
		}
	}
	return append(version1, others...), CountChunks(len(version1))
}

func (m *chunkMember) encryptKey(key []byte, seipdVersion int) {
	random := rand.NewChaCha8(m.seed)
	addresses := m.contact.Addresses[:min(len(m.contact.Addresses), cert.MaxAddresses)]
	for index := 0; index < len(addresses) && m.err == nil; index++ {
		recipient := Recipient{Address: addresses[index], ContactIndex: m.index}
		if recipient.KeyPacket, m.err = pgpmime.BuildKeyPacket(key, seipdVersion, m.key.Key, random); m.err == nil {
			// One oversized packet would make the relay refuse the whole upload.
			m.err = CheckKeyPacket(recipient.KeyPacket, seipdVersion)
		}
		m.recipients = append(m.recipients, recipient)
	}
}

func shuffle[T any](shuffler *rand.Rand, values []T) {
	shuffler.Shuffle(len(values), func(left, right int) { values[left], values[right] = values[right], values[left] })
}
