package main

import (
	cryptorand "crypto/rand"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/sim/population"
)

// builtChunk is a chunk with the payload of its mover.
type builtChunk struct {
	keyupdate.Chunk
	from    address.Address
	payload []byte
}

// transaction is one SMTP transaction: a chunk's recipients at one relay.
type transaction struct {
	from       address.Address
	recipients []address.Address
	keyPackets [][]byte
	payload    []byte
}

func (t transaction) assembleMessage() []byte {
	return keyupdate.Assemble(t.from, pgpmime.NewMessageID(), time.Now(), t.keyPackets, t.payload)
}

// buildChunks returns the announcements of randomly drawn movers, until they have
// deliveryLimit recipients. With a limit of 0 it takes every mover. Contacts are
// at their initial addresses.
func buildChunks(users *population.Population, deliveryLimit int) ([]builtChunk, error) {
	var chunks []builtChunk
	contacts := make(map[int]keyupdate.Contact)
	deliveryCount := 0
	for _, user := range rand.New(rand.NewPCG(users.GetScenario().Seed, 0)).Perm(users.GetUserCount()) {
		if deliveryLimit > 0 && deliveryCount >= deliveryLimit {
			break
		}
		if !users.IsMover(user) {
			continue
		}
		var eligible []keyupdate.Contact
		for _, contact := range users.ListEligibleContacts(user) {
			if _, isCached := contacts[contact]; !isCached {
				certificate, err := certifyUser(users, contact)
				if err != nil {
					return nil, err
				}
				contacts[contact] = keyupdate.Contact{Certificate: certificate.Bytes(), Addresses: certificate.RelayList().Addresses}
			}
			eligible = append(eligible, contacts[contact])
		}
		announcement, err := buildAnnouncement(users, user, eligible)
		if err != nil {
			return nil, err
		}
		chunks, deliveryCount = append(chunks, announcement...), deliveryCount+len(eligible)
	}
	if len(chunks) == 0 {
		return nil, errors.New("the scenario has no mover with a contact")
	}
	return chunks, nil
}

func certifyUser(users *population.Population, user int) (*cert.Certificate, error) {
	identity, err := users.DeriveIdentity(user)
	if err != nil {
		return nil, err
	}
	return identity.Certify(users.GetInitialList(user), cert.Notations{})
}

func buildAnnouncement(users *population.Population, mover int, eligible []keyupdate.Contact) ([]builtChunk, error) {
	certificate, err := certifyUser(users, mover)
	if err != nil {
		return nil, err
	}
	sessionKey, err := keyupdate.NewSessionKey(cryptorand.Reader)
	if err != nil {
		return nil, err
	}
	from := address.UpdateSender(population.FormatRelayDomain(users.ListChanges(mover)[0].Relay))
	payloads, err := keyupdate.BuildPayloads(sessionKey, certificate, from, cryptorand.Reader)
	if err != nil {
		return nil, err
	}
	chunks, _, err := keyupdate.BuildChunks(sessionKey, eligible, time.Now(), cryptorand.Reader)
	var built []builtChunk
	for _, chunk := range chunks {
		built = append(built, builtChunk{Chunk: chunk, from: from, payload: payloads.Select(chunk.SEIPDVersion)})
	}
	return built, err
}

// splitByDestination returns one transaction per chunk and destination relay. It
// carries the whole chunk or, if isSliced, the key packets of its own recipients.
func splitByDestination(chunks []builtChunk, isSliced bool) []transaction {
	var transactions []transaction
	for _, chunk := range chunks {
		byDomain := make(map[string]transaction)
		var allKeyPackets [][]byte
		for _, recipient := range chunk.Recipients {
			entry := byDomain[recipient.Address.Domain()]
			entry.recipients, entry.keyPackets = append(entry.recipients, recipient.Address), append(entry.keyPackets, recipient.KeyPacket)
			byDomain[recipient.Address.Domain()], allKeyPackets = entry, append(allKeyPackets, recipient.KeyPacket)
		}
		for _, domain := range slices.Sorted(maps.Keys(byDomain)) {
			entry := byDomain[domain]
			if entry.from, entry.payload = chunk.from, chunk.payload; !isSliced {
				entry.keyPackets = allKeyPackets
			}
			transactions = append(transactions, entry)
		}
	}
	return transactions
}
