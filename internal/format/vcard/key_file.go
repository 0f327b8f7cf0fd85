package vcard

import (
	"bytes"
	"errors"
	"fmt"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgppacket"
)

// splitKeys returns an entry for each key and revocation that "gpg --export" and
// "gpg --gen-revoke" have written to data, in binary or in any number of armored blocks.
func splitKeys(data []byte) (entries []fileEntry, err error) {
	if !bytes.Contains(data, []byte(armorPrefix)) {
		if first, _, err := pgppacket.Cut(data); err != nil || (first.Tag != pgppacket.TagPublicKey && first.Tag != pgppacket.TagSignature) {
			return nil, errors.New("file is not a vCard or an OpenPGP key: it has no BEGIN:VCARD line")
		}
		return appendKeys(nil, data, 1)
	}
	// GnuPG puts a colon before the armor of the revocations that it saves.
	line, isBeforeFirst := 1, true
	for block := range bytes.SplitSeq(data, []byte(armorPrefix)) {
		if !isBeforeFirst {
			decoded, armorErr := decodeArmor(append([]byte(armorPrefix), block...))
			if entries, err = appendKeys(entries, decoded, line); err != nil {
				return nil, err
			} else if armorErr != nil {
				entries[len(entries)-1].err = fmt.Errorf("invalid armor: %w", armorErr)
			}
		}
		line, isBeforeFirst = line+bytes.Count(block, []byte("\n")), false
	}
	return entries, nil
}

// appendKeys appends at least one entry. It starts another at each primary key, and leaves a
// malformed rest of data in the last one.
func appendKeys(entries []fileEntry, data []byte, line int) ([]fileEntry, error) {
	for rest := data; ; {
		if len(entries) == MaxCardCount {
			return nil, fmt.Errorf("file has more than %d keys", MaxCardCount)
		}
		next, following, err := pgppacket.Cut(rest)
		if err != nil {
			return append(entries, fileEntry{line: line, text: data}), nil
		}
		if offset := len(data) - len(rest); next.Tag == pgppacket.TagPublicKey && offset > 0 {
			entries, data = append(entries, fileEntry{line: line, text: data[:offset]}), rest
		}
		rest = following
	}
}

// parseKeyEntry reads one binary key or revocation. The User ID supplies the name and the address.
func parseKeyEntry(data []byte) (card Card, err error) {
	if revocation, isRevocation := cert.ParseRevocation(data); isRevocation {
		return Card{Revocation: &revocation}, nil
	}
	if card.Certificate, err = parseCertificate(data); err != nil {
		return card, err
	}
	card.Name, card.Address, err = cert.SplitUserID(card.Certificate.UserID())
	if card.Name = sanitizeName(card.Name); err != nil && len(card.Certificate.RelayList().Addresses) == 0 {
		return card, fmt.Errorf("key %s has no relay list and its User ID has no address: %w", card.Certificate.Fingerprint(), err)
	}
	return card, nil
}
