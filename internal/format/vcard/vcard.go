package vcard

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"
	"unicode"

	"github.com/ProtonMail/go-crypto/openpgp/armor"
	govcard "github.com/emersion/go-vcard"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

const (
	revisionLayout = "20060102T150405Z"
	armorPrefix    = "-----BEGIN PGP"
	keyURIPrefix   = "data:application/pgp-keys;base64,"
)

// Card is one contact.
type Card struct {
	// Name is the display name, without control characters. It may be empty.
	Name string
	// Address is the EMAIL in the key's User ID, or else the preferred one. Parse leaves it empty only if the
	// certificate has a relay list, which takes precedence anyway.
	Address address.Address
	// Certificate is verified, and has an encryption key or a revocation. It is nil
	// only if Revocation is set.
	Certificate *cert.Certificate
	// Revocation is set for a file that holds nothing but a key's revocation.
	Revocation *cert.Revocation
	// Revision is the REV property, or the zero time.
	Revision time.Time
}

// Addresses returns the signed relay list or, without one, the card's address.
func (c Card) Addresses() []address.Address {
	if list := c.Certificate.RelayList(); len(list.Addresses) > 0 {
		return list.Addresses
	}
	return []address.Address{c.Address}
}

// Format returns card as a version 4 vCard. Lines are not folded, as in Delta
// Chat's own cards.
func Format(card Card) []byte {
	email := card.Addresses()[0]
	escaper := strings.NewReplacer(`\`, `\\`, ",", `\,`)
	output := fmt.Appendf(nil, "BEGIN:VCARD\r\nVERSION:4.0\r\nEMAIL:%s\r\nFN:%s\r\nKEY:%s%s\r\n",
		email, escaper.Replace(cmp.Or(sanitizeName(card.Name), email.String())),
		keyURIPrefix, base64.StdEncoding.EncodeToString(card.Certificate.Bytes()))
	if !card.Revision.IsZero() {
		output = fmt.Appendf(output, "REV:%s\r\n", card.Revision.UTC().Format(revisionLayout))
	}
	return append(output, "END:VCARD\r\n"...)
}

func sanitizeName(name string) string {
	return strings.Join(strings.FieldsFunc(strings.ToValidUTF8(name, "\uFFFD"), func(character rune) bool {
		return unicode.IsControl(character) || unicode.IsSpace(character)
	}), " ")
}

// escapeNormalizer rewrites the upper case escape of a line end, which the decoder lacks.
var escapeNormalizer = strings.NewReplacer(`\\`, `\\`, `\N`, `\n`)

// parseCard returns the name even with an error, to identify the card.
func parseCard(text []byte) (Card, error) {
	fields, err := govcard.NewDecoder(strings.NewReader(escapeNormalizer.Replace(string(text)))).Decode()
	if err != nil {
		return Card{}, err
	}
	var card Card
	if card.Name, err = readName(fields); err != nil {
		return card, err
	}
	if card.Certificate, err = selectCertificate(fields[govcard.FieldKey]); err != nil {
		return card, err
	}
	if card.Address, err = readEmail(fields, card.Certificate.UserID()); err != nil && len(card.Certificate.RelayList().Addresses) == 0 {
		return card, fmt.Errorf("the key has no relay list and EMAIL is unusable: %w", err)
	}
	card.Revision, err = parseRevision(strings.TrimSpace(fields.Value(govcard.FieldRevision)))
	return card, err
}

// selectCertificate returns the most preferred usable key, or the most preferred key's error.
func selectCertificate(keys []*govcard.Field) (*cert.Certificate, error) {
	var firstError error
	for _, key := range sortByPreference(keys) {
		var certificate *cert.Certificate
		value, err := decodeValue(key)
		if err == nil {
			certificate, err = parseKey(value)
		}
		if err == nil {
			return certificate, nil
		}
		firstError = cmp.Or(firstError, fmt.Errorf("KEY: %w", err))
	}
	return nil, cmp.Or(firstError, errors.New("no KEY property, so mail to this contact cannot be encrypted"))
}

// parseKey accepts a data URI, bare base64 and armor, also inside the base64.
func parseKey(value string) (*cert.Certificate, error) {
	data := []byte(value)
	var err error
	if !strings.HasPrefix(value, armorPrefix) {
		if _, encoded, isDataURI := strings.Cut(value, "base64,"); isDataURI {
			value = encoded
		} else if strings.Contains(value, ":") {
			return nil, errors.New("the value is a link, expected the key itself")
		}
		if data, err = base64.StdEncoding.DecodeString(strings.Join(strings.Fields(value), "")); err != nil {
			return nil, err
		}
	}
	if bytes.HasPrefix(data, []byte(armorPrefix)) {
		if data, err = decodeArmor(data); err != nil {
			return nil, fmt.Errorf("invalid armor: %w", err)
		}
	}
	return parseCertificate(data)
}

// parseCertificate accepts a key that cannot encrypt only for its revocation.
func parseCertificate(data []byte) (*cert.Certificate, error) {
	certificate, err := cert.Parse(data)
	if err != nil {
		return nil, err
	}
	if _, err := certificate.GetRecipient(); err != nil && !certificate.HasRevocation() {
		return nil, err
	}
	return certificate, nil
}

func decodeArmor(armored []byte) ([]byte, error) {
	block, err := armor.Decode(bytes.NewReader(armored))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(block.Body)
}

// revisionSuffix is the counter that some address books append to REV.
var revisionSuffix = regexp.MustCompile(`\s*\(\d+\)$`)

// parseRevision accepts the basic and the extended form of ISO 8601, also mixed. A time
// without a zone is UTC.
func parseRevision(value string) (time.Time, error) {
	if value == "" {
		return time.Time{}, nil
	}
	date, timeOfDay, _ := strings.Cut(strings.Replace(strings.ToUpper(revisionSuffix.ReplaceAllString(value, "")), " ", "T", 1), "T")
	basic := strings.ReplaceAll(date, "-", "") + "T" + strings.ReplaceAll(timeOfDay, ":", "")
	for _, layout := range []string{"150405Z0700", "150405Z07", "150405", "1504Z0700", "1504Z07", "1504", ""} {
		if revision, err := time.Parse("20060102T"+layout, basic); err == nil {
			return revision.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("REV %.40q is not an ISO 8601 time such as 20270108T120000Z", value)
}
