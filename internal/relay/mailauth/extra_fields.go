package mailauth

import (
	"bytes"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
)

// Anybody with a copy of a mail can add fields without breaking its signature, and some make a
// client skip the mail, such as a second Message-ID. Such a copy must not cause the original to be dropped as
// its repeat. So a deduplication key ends with the number of extra fields, and a mail repeats only
// those with as many or fewer.

// maxExtraFieldCount also bounds the copies of one mail that a mailbox stores.
const maxExtraFieldCount = 16

var (
	// traceFields are added by relays, in any number.
	traceFields = []string{
		"dkim-signature", "received", "return-path", "authentication-results", "delivered-to", "x-original-to",
		address.ReplacedAuthorField, address.ReplacedMessageIDField,
	}
	// ordinaryFields are extra only if they occur again.
	ordinaryFields = [...]string{
		"from", "to", "date", "message-id", "subject", "mime-version", "content-type", "content-transfer-encoding",
		"chat-version", "autocrypt", "in-reply-to", "references",
	}
)

func countExtraFields(section []byte) (count int) {
	var isSeen [len(ordinaryFields)]bool
	for line := range bytes.Lines(section) {
		name, _, isField := bytes.Cut(line, []byte(":"))
		matches := func(known string) bool { return len(known) == len(name) && strings.EqualFold(known, string(name)) }
		if !isField || line[0] == ' ' || line[0] == '\t' || slices.ContainsFunc(traceFields, matches) {
			continue
		}
		if index := slices.IndexFunc(ordinaryFields[:], matches); index >= 0 && !isSeen[index] {
			isSeen[index] = true
		} else {
			count++
		}
	}
	return min(count, maxExtraFieldCount)
}

func buildKey(digest []byte, extraFieldCount int) []byte {
	key := digest[:deduplicationKeyBytes:deduplicationKeyBytes]
	if extraFieldCount == 0 {
		return key
	}
	return append(key, byte(extraFieldCount))
}

// ListPlainerKeys returns the deduplication keys of the same mail with fewer extra fields.
func ListPlainerKeys(key []byte) (keys [][]byte) {
	if len(key) == deduplicationKeyBytes+1 {
		for count := range min(int(key[deduplicationKeyBytes]), maxExtraFieldCount) {
			keys = append(keys, buildKey(key, count))
		}
	}
	return keys
}
