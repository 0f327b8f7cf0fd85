package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// storedKeyword marks the messages that a device has stored, on a relay that keeps no cursors. Unlike
// the flag for seen messages, it means nothing to that relay.
const storedKeyword = "VostokStored"

func (s *Session) usesKeyword() bool { return !s.hasExtension() && readLocked(s, &s.allowsKeywords) }

// hasStoredKeyword takes a parenthesized list of flags.
func hasStoredKeyword(flags string) bool {
	return slices.ContainsFunc(strings.Fields(strings.Trim(flags, "()")), func(flag string) bool { return strings.EqualFold(flag, storedKeyword) })
}

// markStored sets storedKeyword on batch. A refusal is no error.
func (s *Session) markStored(ctx context.Context, batch []Message) error {
	if !s.usesKeyword() || !slices.ContainsFunc(batch, func(message Message) bool { return !message.IsAcknowledged }) {
		return nil
	}
	err := s.connection.run(ctx, &command{text: fmt.Sprintf("UID STORE %d:%d +FLAGS.SILENT (%s)", batch[0].UID, batch[len(batch)-1].UID, storedKeyword)})
	if _, isRefusal := errors.AsType[*statusError](err); err != nil && !isRefusal {
		return fmt.Errorf("IMAP store: %w", err)
	}
	return nil
}
