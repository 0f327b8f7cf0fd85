package imapd

import (
	"strings"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapserver"

	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

const allFlags = mailbox.FlagSeen | mailbox.FlagAnswered | mailbox.FlagFlagged | mailbox.FlagDeleted | mailbox.FlagDraft

var flagNames = [...]struct {
	bit  mailbox.Flags
	name imap.Flag
}{
	{mailbox.FlagSeen, imap.FlagSeen},
	{mailbox.FlagAnswered, imap.FlagAnswered},
	{mailbox.FlagFlagged, imap.FlagFlagged},
	{mailbox.FlagDeleted, imap.FlagDeleted},
	{mailbox.FlagDraft, imap.FlagDraft},
}

func formatFlags(flags mailbox.Flags) (names []imap.Flag) {
	for _, flag := range flagNames {
		if flags&flag.bit != 0 {
			names = append(names, flag.name)
		}
	}
	return names
}

// parseFlags ignores keywords, as RFC 3501, section 7.1 allows for flags that
// are not in PERMANENTFLAGS.
func parseFlags(names ...imap.Flag) (flags mailbox.Flags) {
	for _, name := range names {
		for _, flag := range flagNames {
			if strings.EqualFold(string(name), string(flag.name)) {
				flags |= flag.bit
			}
		}
	}
	return flags
}

func (selected *selection) checkWritable() error {
	if selected.readOnly {
		return newRefusal(imap.ResponseCodeCannot, "the mailbox was opened read-only")
	}
	return nil
}

func (s *session) Store(writer *imapserver.FetchWriter, set imap.NumSet, change *imap.StoreFlags, _ *imap.StoreOptions) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.selected.checkWritable(); err != nil {
		return err
	}
	cleared, added := mailbox.Flags(0), parseFlags(change.Flags...)
	switch change.Op {
	case imap.StoreFlagsSet:
		cleared = allFlags
	case imap.StoreFlagsDel:
		cleared, added = added, 0
	}
	return s.visitPages(s.selected.resolveSet(set), nil, func(page []entry) error {
		if err := s.updateFlags(page, cleared, added); err != nil || change.Silent {
			return err
		}
		return writePage(writer, page, &imap.FetchOptions{Flags: true})
	})
}

// updateFlags changes the flags in the store and in page.
func (s *session) updateFlags(page []entry, cleared, added mailbox.Flags) error {
	return s.update(func(tx *store.Tx) (err error) {
		for index := range page {
			if page[index].Flags, _, err = s.Mailboxes.UpdateFlags(tx, s.owner, page[index].UID, cleared, added); err != nil {
				return err
			}
		}
		return nil
	})
}

// Expunge serves EXPUNGE and CLOSE. The EXPUNGE responses come from the Poll
// that follows the command.
func (s *session) Expunge(_ *imapserver.ExpungeWriter, set *imap.UIDSet) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.selected.checkWritable(); err != nil {
		return err
	}
	spans := []span{{0, len(s.selected.uids)}}
	if set != nil {
		spans = s.selected.resolveSet(*set)
	}
	return s.visitPages(spans, nil, func(page []entry) error {
		var uids []uint32
		for _, message := range page {
			if message.Flags&mailbox.FlagDeleted != 0 {
				uids = append(uids, message.UID)
			}
		}
		if len(uids) == 0 {
			return nil
		}
		return s.update(func(tx *store.Tx) error { return s.Mailboxes.Expunge(tx, s.owner, uids) })
	})
}
