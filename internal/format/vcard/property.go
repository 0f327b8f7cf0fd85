package vcard

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"mime/quotedprintable"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	govcard "github.com/emersion/go-vcard"
	"golang.org/x/text/encoding/htmlindex"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

const quotedPrintable = "QUOTED-PRINTABLE"

// decodeValue applies the ENCODING and CHARSET parameters of version 2.1. It
// returns "" for a nil field.
func decodeValue(field *govcard.Field) (string, error) {
	if field == nil {
		return "", nil
	}
	var reader io.Reader = strings.NewReader(field.Value)
	if strings.EqualFold(field.Params.Get("ENCODING"), quotedPrintable) {
		reader = quotedprintable.NewReader(reader)
	}
	if name := field.Params.Get("CHARSET"); name != "" && !strings.EqualFold(name, "UTF-8") {
		encoding, err := htmlindex.Get(name)
		if err != nil {
			return "", fmt.Errorf("unknown CHARSET %.40q", name)
		}
		reader = encoding.NewDecoder().Reader(reader)
	}
	value, err := io.ReadAll(reader)
	if err == nil && !utf8.Valid(value) {
		// Each legacy character set would give other letters.
		err = errors.New("the value is not UTF-8 and no CHARSET names its encoding: save the file as UTF-8")
	}
	return strings.TrimSpace(string(value)), err
}

// selectPreferred returns the first of the most preferred fields, or nil.
func selectPreferred(fields []*govcard.Field) *govcard.Field {
	if len(fields) == 0 {
		return nil
	}
	return sortByPreference(fields)[0]
}

// sortByPreference returns a copy of fields, the most preferred first.
func sortByPreference(fields []*govcard.Field) []*govcard.Field {
	getRank := func(field *govcard.Field) int {
		const lowestRank = 100 // RFC 6350, section 5.3.
		if rank, err := strconv.Atoi(field.Params.Get(govcard.ParamPreferred)); err == nil {
			return rank
		} else if field.Params.HasType("pref") {
			return 1
		}
		return lowestRank + 1
	}
	return slices.SortedStableFunc(slices.Values(fields), func(left, right *govcard.Field) int { return cmp.Compare(getRank(left), getRank(right)) })
}

// readName returns FN or, since version 2.1 requires only N, the parts of N.
func readName(fields govcard.Card) (string, error) {
	name, err := decodeValue(selectPreferred(fields[govcard.FieldFormattedName]))
	if err != nil {
		return "", fmt.Errorf("property FN: %w", err)
	}
	if name == "" {
		if name, err = decodeValue(selectPreferred(fields[govcard.FieldName])); err != nil {
			return "", fmt.Errorf("property N: %w", err)
		}
		// The parts are the family, given and additional names, prefix and suffix.
		var parts [5]string
		copy(parts[:], strings.Split(strings.ReplaceAll(name, `\;`, "\x00"), ";"))
		name = strings.ReplaceAll(strings.Join([]string{parts[3], parts[1], parts[2], parts[0], parts[4]}, " "), "\x00", ";")
	}
	return sanitizeName(strings.ReplaceAll(name, `\;`, ";")), nil
}

// readEmail returns the EMAIL that userID names, since the key is for that mailbox, and otherwise
// the most preferred one that is valid.
func readEmail(fields govcard.Card, userID string) (address.Address, error) {
	var emails []address.Address
	var firstError error
	for _, field := range sortByPreference(fields[govcard.FieldEmail]) {
		value, decodeErr := decodeValue(field)
		email, err := address.Parse(strings.TrimPrefix(value, "mailto:"))
		if err = cmp.Or(decodeErr, err); err == nil {
			emails = append(emails, email)
		}
		firstError = cmp.Or(firstError, err)
	}
	if len(emails) == 0 {
		return "", cmp.Or(firstError, errors.New("the property is missing"))
	}
	if _, named, _ := cert.SplitUserID(userID); slices.Contains(emails, named) {
		return named, nil
	}
	return emails[0], nil
}
