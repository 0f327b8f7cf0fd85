package imapd

import (
	"slices"
	"strconv"
	"strings"

	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxPageMessages bounds the rows that a command holds while it writes to a
	// slow client. No snapshot stays open meanwhile.
	maxPageMessages = 64
	// maxScanRows bounds the rows of one snapshot or transaction, where none are
	// held during a write.
	maxScanRows = 1024
	// A uidList of up to maxUnchargedRuns counts as part of its connection.
	maxUnchargedRuns = 512
	runBytes         = 8
)

// selection is the client's view of the mailbox.
type selection struct {
	// uids are the messages that the client was told of.
	uids        uidList
	uidValidity uint32
	// nextUID is the mailbox's next UID when uids was last extended.
	nextUID    uint32
	isReadOnly bool
	// hasDevices is true if a device was linked at the last SELECT. Their cursors then show what is fetched.
	hasDevices bool
	stopWatch  func()
	// memory covers chargedRuns runs of uids.
	memory      *budget.Reservation
	chargedRuns int

	// deletions is nil until the first expunge.
	deletions *deletionLog
	// expunged has the indexes that this session has expunged since the last refresh.
	expunged []span

	// pushUID is 0 unless mail is pushed. Then every message below it has been sent.
	pushUID uint32
	// isPushBatched selects XVOSTOK BATCH responses for the push, instead of FETCH responses.
	isPushBatched bool
}

// entry is a selected message.
type entry struct {
	mailbox.Message
	index int
}

func (s *session) runSelect(c *command, isReadOnly bool) error {
	err := c.readInboxName()
	if c.err != nil {
		return err
	}
	if s.unselect(); err != nil {
		return err
	}
	status, err := s.getStatus()
	if err != nil {
		return err
	}
	var highestCursor uint32
	var devices []mailbox.Device
	var hasQuarantinedMail, isAwaitingSelection bool
	err = s.Store.ViewLocal(s.ctx, func(reader store.Reader) (err error) {
		if devices, err = s.Mailboxes.ListDevices(reader, s.owner); err != nil {
			return err
		}
		if len(devices) == 0 && s.MoveLinks != nil {
			if isAwaitingSelection, err = s.MoveLinks.IsAwaitingSelection(reader, s.owner); err != nil {
				return err
			}
		}
		// This precedes the listing, so that a message that returns in between shows in UIDNEXT.
		if hasQuarantinedMail, err = s.Mailboxes.HasQuarantinedMail(reader, s.owner); err != nil {
			return err
		}
		highestCursor, err = s.Mailboxes.GetHighestCursor(reader, s.owner)
		return err
	})
	if err != nil {
		return err
	}
	if s.selection == nil || s.selection.uidValidity != status.UIDValidity {
		s.dropSelection()
		s.selection = &selection{uidValidity: status.UIDValidity, stopWatch: s.Mailboxes.Watch(s.owner, s.handleChange)}
	}
	selected := s.selection
	s.takeChanges()
	if _, _, err = s.refreshSelection(true, status.MessageCount-selected.uids.length > maxScanRows); err == nil {
		err = s.prepareCatchUp()
	}
	if err != nil {
		s.dropSelection()
		return err
	}
	s.state, selected.isReadOnly, selected.hasDevices, c.code = stateSelected, isReadOnly, len(devices) > 0, "READ-WRITE"
	s.isAwaitingSelection = isAwaitingSelection
	flags, permanentFlags := formatFlags(allFlags), formatFlags(allFlags)
	if isReadOnly {
		c.code, permanentFlags = "READ-ONLY", formatFlags(0)
	}
	s.conn.Print("* FLAGS ", flags, "\r\n* OK [PERMANENTFLAGS ", permanentFlags, "] flags\r\n* ", formatNumber(selected.uids.length),
		" EXISTS\r\n* 0 RECENT\r\n* OK [UIDVALIDITY ", formatNumber(status.UIDValidity), "] UID validity\r\n* OK [UIDNEXT ",
		formatNumber(selected.nextUID), "] next UID\r\n* OK [XEPOCH ", status.Incarnation, "] epoch\r\n")
	if hasQuarantinedMail {
		s.conn.Print("* OK [XQUARANTINED] a message is unreadable\r\n")
	}
	if status.IsRemoved {
		s.conn.Print("* OK [XREMOVED] the address is draining or retired\r\n")
	}
	if highestCursor != 0 {
		s.conn.Print("* OK [XACKNOWLEDGED ", formatNumber(highestCursor), "] by a device\r\n")
	}
	s.writeLineage()
	s.conn.Print("* OK [XTIME ", strconv.FormatInt(s.Clock.Now().UnixMilli(), 10), "] milliseconds\r\n")
	if cursors := formatCursors(devices); cursors != "" {
		s.conn.Print("* OK [XCURSORS ", cursors, "] by device\r\n")
	}
	return nil
}

// formatCursors leaves out the devices that have acknowledged nothing.
func formatCursors(devices []mailbox.Device) string {
	var entries []string
	for _, device := range devices {
		if device.Cursor != 0 {
			entries = append(entries, device.ID+"="+formatNumber(device.Cursor))
		}
	}
	return strings.Join(entries, " ")
}

func (s *session) runUnselect(c *command) error {
	if err := c.readEnd(); err != nil {
		return err
	}
	s.unselect()
	return nil
}

func (s *session) unselect() {
	s.stopPush()
	s.state = stateAuthenticated
}

func (s *session) dropSelection() {
	if selected := s.selection; selected != nil {
		s.stopPush()
		selected.stopWatch()
		selected.memory.Release()
		s.server.deletions.remove(s.owner, selected.deletions)
		s.selection = nil
	}
}

// refreshSelection brings uids up to date, and returns the former indexes of the
// messages that it has removed. It changes nothing if it fails.
func (s *session) refreshSelection(removes, isLarge bool) (removed []span, hasGrown bool, err error) {
	selected := s.selection
	var listing mailbox.Listing
	var removedCount int
	err = s.scan(isLarge, func(reader store.Reader) error {
		if err := s.Accounts.CheckAccess(reader, s.owner); err != nil {
			return err
		}
		if listing, err = s.Mailboxes.ListUIDs(reader, s.owner, selected.nextUID); err != nil {
			return err
		}
		if removedCount = selected.uids.length + len(listing.UIDs) - listing.MessageCount; removes {
			removed, err = s.findRemoved(reader, removedCount)
		}
		return err
	})
	if err != nil {
		return nil, false, err
	}
	s.rowCount += len(listing.UIDs)
	uids := selected.uids
	if len(removed) > 0 {
		uids.remove(removed)
	}
	for _, uid := range listing.UIDs {
		uids.appendRun(uid, 1)
	}
	if runCount := cap(uids.runs); runCount > max(selected.chargedRuns, maxUnchargedRuns) {
		memory, err := s.Memory.TryReserve(budget.GetOwner(s.ctx), int64(runCount)*runBytes)
		if err != nil {
			return nil, false, err
		}
		selected.memory.Release()
		selected.memory, selected.chargedRuns = memory, runCount
	}
	selected.uids, selected.nextUID, selected.expunged = uids, listing.NextUID, nil
	if !removes && removedCount > 0 {
		s.handleChange(mailbox.ChangeRemoval)
	}
	return removed, len(listing.UIDs) > 0, nil
}

// findRemoved returns the indexes of the removedCount selected messages that no
// longer exist. They are mostly those that this session has expunged, or else the
// oldest, so the search usually reads one row.
func (s *session) findRemoved(reader store.Reader, removedCount int) (removed []span, err error) {
	all := []span{{0, s.selection.uids.length}}
	if removedCount <= 0 {
		return nil, nil
	}
	if removedCount >= all[0].end {
		return all, nil
	}
	for _, candidates := range [][]span{s.selection.expunged, all} {
		foundCount := 0
		removed = nil
		for _, indexes := range candidates {
			next := indexes.start
			addGap := func(end int) {
				removed, foundCount, next = appendSpan(removed, span{next, end}), foundCount+end-next, end+1
			}
			err := s.scanSpan(reader, indexes, func(message entry) bool {
				addGap(message.index)
				return foundCount < removedCount
			})
			if err != nil {
				return nil, err
			}
			if foundCount < removedCount {
				addGap(indexes.end)
			}
		}
		if foundCount == removedCount {
			break
		}
	}
	return removed, nil
}

// scanSpan visits those messages of indexes that still exist.
func (s *session) scanSpan(reader store.Reader, indexes span, visit func(entry) (more bool)) error {
	if indexes.start >= indexes.end {
		return nil
	}
	uids := &s.selection.uids
	lastUID := uids.getUID(indexes.end - 1)
	return s.Mailboxes.Scan(reader, s.owner, uids.getUID(indexes.start), func(message mailbox.Message) (bool, error) {
		s.rowCount++
		return message.UID <= lastUID && visit(entry{message, uids.countThrough(message.UID) - 1}) && message.UID < lastUID, nil
	})
}

// visitPages calls visit, outside any snapshot, with consecutive pages of the
// messages in spans. visit must not keep the page.
func (s *session) visitPages(spans []span, pageLength int, visit func(page []entry) error) error {
	spans = slices.Clone(spans)
	var page []entry
	if len(spans) > 0 {
		page = make([]entry, 0, min(pageLength, spans[0].end-spans[0].start))
	}
	for scannedCount := 0; len(spans) > 0; scannedCount += len(page) {
		if page = page[:0]; scannedCount >= maxScanRows {
			s.Gate.Throttle(s.ctx, 1)
		}
		err := s.scan(scannedCount >= maxScanRows, func(reader store.Reader) error {
			if scannedCount == 0 {
				if err := s.Accounts.CheckAccess(reader, s.owner); err != nil {
					return err
				}
			}
			for ; len(spans) > 0; spans = spans[1:] {
				err := s.scanSpan(reader, spans[0], func(message entry) bool {
					page, spans[0].start = append(page, message), message.index+1
					return len(page) < pageLength
				})
				if err != nil || len(page) == pageLength {
					return err
				}
			}
			return nil
		})
		if err == nil && len(page) > 0 {
			err = visit(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
