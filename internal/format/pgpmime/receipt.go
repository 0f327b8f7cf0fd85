package pgpmime

import (
	"regexp"
	"strings"
)

// maxReadMessageIDs bounds the work for one read receipt.
const maxReadMessageIDs = 1000

// readFieldPattern matches the fields of a read receipt (RFC 8098 section 3.2.5) that name messages. The second is Delta Chat's.
var readFieldPattern = regexp.MustCompile(`(?im)^(?:Original-Message-ID|Additional-Message-IDs):(.*(?:\n[ \t].*)*)`)

// ListReadMessageIDs returns the Message-IDs that Report names as read, without angle brackets.
func (r *Received) ListReadMessageIDs() (messageIDs []string) {
	for _, field := range readFieldPattern.FindAllSubmatch(r.Report, 2) {
		for messageID := range strings.FieldsSeq(string(field[1])) {
			if len(messageIDs) == maxReadMessageIDs {
				return messageIDs
			}
			messageIDs = append(messageIDs, strings.Trim(messageID, "<>"))
		}
	}
	return messageIDs
}
