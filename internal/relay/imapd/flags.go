package imapd

import (
	"cmp"
	"slices"
	"strings"

	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

const allFlags = mailbox.FlagSeen | mailbox.FlagAnswered | mailbox.FlagFlagged | mailbox.FlagDeleted | mailbox.FlagDraft

var flagNames = [...]struct {
	bit  mailbox.Flags
	name string
}{
	{mailbox.FlagSeen, "Seen"},
	{mailbox.FlagAnswered, "Answered"},
	{mailbox.FlagFlagged, "Flagged"},
	{mailbox.FlagDeleted, "Deleted"},
	{mailbox.FlagDraft, "Draft"},
}

func formatFlags(flags mailbox.Flags) string {
	var names []string
	for _, flag := range flagNames {
		if flags&flag.bit != 0 {
			names = append(names, `\`+flag.name)
		}
	}
	return "(" + strings.Join(names, " ") + ")"
}

// parseFlag returns the system flag with a name that has no backslash, or 0.
func parseFlag(name string) mailbox.Flags {
	for _, flag := range flagNames {
		if strings.EqualFold(name, flag.name) {
			return flag.bit
		}
	}
	return 0
}

// readFlag returns 0 for a keyword, as RFC 3501 section 7.1 allows for flags
// that are not in PERMANENTFLAGS.
func (d *decoder) readFlag() mailbox.Flags {
	if isSystem, name := d.accept('\\'), d.readWhile("a flag", isAtomCharacter); isSystem {
		return parseFlag(name)
	}
	return 0
}

func (selected *selection) checkWritable() error {
	if selected.isReadOnly {
		return newRefusal("CANNOT", "the mailbox was opened read-only")
	}
	return nil
}

func (s *session) runStore(c *command) error {
	c.expect(' ')
	set := c.readNumberSet()
	c.expect(' ')
	operation, isSilent := strings.CutSuffix(strings.ToUpper(c.readWhile("FLAGS", isAtomCharacter)), ".SILENT")
	var cleared, added mailbox.Flags
	for c.expect(' '); ; {
		if c.readItemOrList(func() { added |= c.readFlag() }); !c.accept(' ') {
			break
		}
	}
	switch operation {
	case "FLAGS":
		cleared = allFlags
	case "-FLAGS":
		cleared, added = added, 0
	case "+FLAGS":
	default:
		c.fail("expected FLAGS, +FLAGS or -FLAGS")
	}
	if err := cmp.Or(c.readEnd(), s.selection.checkWritable()); err != nil {
		return err
	}
	return s.visitPages(s.selection.uids.resolveSet(set, c.isUID), maxScanRows, func(page []entry) error {
		if err := s.updateFlags(page, cleared, added, false); err != nil || isSilent {
			return err
		}
		return s.writePage(page, []fetchItem{{name: "FLAGS"}})
	})
}

// updateFlags changes the flags in the store and in page. isImplicit means the \Seen of a FETCH.
func (s *session) updateFlags(page []entry, cleared, added mailbox.Flags, isImplicit bool) error {
	// A STORE of \Seen confirms a download, also if the FETCH has set the flag.
	isConfirmation := !isImplicit && added&mailbox.FlagSeen != 0 && !s.selection.hasDevices
	if !slices.ContainsFunc(page, func(message entry) bool {
		return message.Flags&^cleared|added != message.Flags || isConfirmation && message.NeedsFetchRecord()
	}) {
		return nil
	}
	if added&mailbox.FlagDeleted != 0 {
		defer s.server.deletions.record(s.owner, page)
	}
	uids := make([]uint32, len(page))
	for index := range page {
		uids[index], page[index].Flags = page[index].UID, page[index].Flags&^cleared|added
	}
	report := func(uid uint32, flags mailbox.Flags) {
		index, _ := slices.BinarySearch(uids, uid)
		page[index].Flags = flags
	}
	return s.Store.Update(s.ctx, func(tx *store.Tx) error {
		if isImplicit {
			return s.Mailboxes.SetSeenBeforeFetch(tx, s.owner, uids, report)
		}
		return s.Mailboxes.UpdateFlagsOfAll(tx, s.owner, uids, cleared, added, report)
	})
}
