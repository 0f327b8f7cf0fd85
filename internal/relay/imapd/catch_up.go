package imapd

import (
	"errors"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// Delta Chat, up to core 2.73 at least, starts reading a mailbox at the UIDNEXT of its first SELECT. A second device that
// was offline during a move would thus skip all mail at the new address, including the removal of the old one. But the app
// takes unsolicited FETCH responses, and drops the messages that it has.
//
// Nothing identifies a device, except the UID at which its searches for new mail start. That cursor passes the first
// UIDNEXT only when the device has downloaded all earlier messages of a response. So the relay stores each UIDNEXT at
// which a device may have started, and answers a search from there, or from below, with all messages.

const tableStartUIDs = store.TableMailboxExtension + 15 // local part -> start UIDs; local part, "resume" -> resume UID

const (
	// maxStartUIDs bounds a row, which keeps the greatest.
	maxStartUIDs = 32
	// minForeignDistance is half of the fewest UIDs that package mailbox skips after a restore.
	minForeignDistance = 1 << 15
)

// catchUp is the state of a Delta Chat session.
type catchUp struct {
	// isLoaded is set by the first SELECT of a mailbox that has mail.
	isLoaded bool
	// startUID is the greatest UIDNEXT at which a device may have started to read the mailbox, or 0.
	startUID uint32
	// resumeUID is the lowest UID that this copy of the relay has shown after the last range that a restore has skipped, or 0.
	resumeUID uint32
	// storedUID, unless 0, is the start UID that this session has stored, and removes once the app has all mail.
	storedUID uint32
	// hasRequestedQuota tells the app's main loop from a background fetch, which ends after SELECT if there is no new mail.
	hasRequestedQuota bool
	// hasSearched is set by the first search for new mail, and hasIdled by the first IDLE.
	hasSearched, hasIdled bool
}

func buildStartKey(owner address.Address) store.Key {
	return store.NewKey(tableStartUIDs).AppendString(owner.Local())
}

func buildResumeKey(owner address.Address) store.Key {
	return buildStartKey(owner).AppendString("resume")
}

// loadStartUIDs returns the start UIDs of owner in ascending order, each once per session that has stored it.
func loadStartUIDs(reader store.Reader, owner address.Address) (uids []uint32, _ error) {
	value, found, err := reader.Get(buildStartKey(owner))
	if err != nil || !found {
		return nil, err
	}
	row := store.NewDecoder(value, 1)
	for range row.ReadCount() {
		uids = append(uids, uint32(row.ReadUint()))
	}
	return uids, row.Finish()
}

// deleteStartUIDs is the accounts' state hook.
func (s *Server) deleteStartUIDs(tx *store.Tx, owner address.Address) {
	if holder, _, _ := s.dependencies.Accounts.Get(tx, owner); holder.State == account.Deleted { // The caller has just read the row.
		tx.Delete(buildStartKey(owner))
		tx.Delete(buildResumeKey(owner))
	}
}

// updateStartUIDs reports whether the result of modify is durable. A session goes on without it, since a full disk must
// not stop downloads.
func (s *session) updateStartUIDs(modify func(uids []uint32) []uint32) bool {
	err := s.Store.Update(s.ctx, func(tx *store.Tx) error {
		uids, err := loadStartUIDs(tx, s.owner)
		if err != nil {
			return err
		}
		if uids = modify(uids); len(uids) == 0 {
			tx.Delete(buildStartKey(s.owner))
			return nil
		}
		slices.Sort(uids)
		uids = uids[max(len(uids)-maxStartUIDs, 0):]
		row := store.NewEncoder(1).PutUint(uint64(len(uids)))
		for _, uid := range uids {
			row.PutUint(uint64(uid))
		}
		tx.Set(buildStartKey(s.owner), row.Bytes())
		return nil
	})
	if err != nil {
		s.Logger.Debug("cannot store the start UID of a Delta Chat device", "error", err)
	}
	return err == nil
}

func (s *session) storeStartUID() {
	if uid := s.selection.nextUID; s.catchUp.storedUID == 0 && s.updateStartUIDs(func(uids []uint32) []uint32 { return append(uids, uid) }) {
		s.catchUp.storedUID = uid
	}
}

// prepareCatchUp precedes the response to a SELECT. The app stores that UIDNEXT at once, and the connection or
// the relay may fail before the next command shows whether the device is new.
func (s *session) prepareCatchUp() error {
	if !s.isDeltaChat || s.catchUp.isLoaded || s.selection.uids.length == 0 {
		return nil
	}
	err := s.Store.ViewLocal(s.ctx, func(reader store.Reader) error {
		uids, err := loadStartUIDs(reader, s.owner)
		s.catchUp.startUID = slices.Max(append(uids, 0))
		resumeUID, resumeErr := store.GetUint(reader, buildResumeKey(s.owner))
		s.catchUp.resumeUID = uint32(resumeUID)
		return errors.Join(err, resumeErr)
	})
	if err != nil {
		return err
	}
	if s.catchUp.isLoaded = true; s.catchUp.hasRequestedQuota && !s.catchUp.hasIdled {
		s.storeStartUID()
	}
	s.storeResumeUID()
	return nil
}

// storeResumeUID stores the end of the last wide gap in the UIDs, unless the stored one is in that gap. Deletions and
// later skips move that end up, which must not make the cursor of a device that has read this copy foreign.
func (s *session) storeResumeUID() {
	uids, endUID := &s.selection.uids, s.selection.nextUID
	for position := len(uids.runs) - 1; position >= 0; position-- {
		precedingUID := uids.getUID(uids.getRunEnd(position) - 1)
		if precedingUID < s.catchUp.resumeUID {
			return
		} else if endUID-precedingUID > minForeignDistance {
			s.catchUp.resumeUID = endUID
			if err := s.Store.Update(s.ctx, func(tx *store.Tx) error {
				tx.SetUint(buildResumeKey(s.owner), uint64(endUID))
				return nil
			}); err != nil {
				s.Logger.Debug("cannot store the resume UID of a mailbox", "error", err)
			}
			return
		}
		endUID = uids.runs[position].firstUID
	}
}

// widenForCatchUp returns set, with all other messages if it is a search for new mail by a device that may have
// skipped some. It leaves out those that a drain has delivered, which the app may have deleted and forgotten.
func (s *session) widenForCatchUp(set []numberRange, items []fetchItem) ([]numberRange, error) {
	if !s.isDeltaChat || len(set) != 1 || set[0].first == 0 || s.selection.uids.length == 0 || slices.ContainsFunc(items, fetchItem.isWholeMessage) {
		return set, nil
	}
	cursor, isFirstSearch := set[0].first, !s.catchUp.hasSearched
	s.catchUp.hasSearched = true
	// Only a device that is new to the mailbox asks for UIDs that SELECT has just shown not to exist.
	if s.followsSelection && cursor == s.selection.nextUID && !s.catchUp.hasIdled {
		s.catchUp.startUID = max(s.catchUp.startUID, cursor)
		s.storeStartUID()
	}
	if cursor > s.catchUp.startUID && (!isFirstSearch || !s.selection.isForeignUID(cursor, s.catchUp.resumeUID)) {
		return set, nil
	}
	var deliveredUID uint32
	if s.FindDeliveredUID != nil {
		var err error
		if deliveredUID, err = s.FindDeliveredUID(s.ctx, s.owner); err != nil {
			return nil, err
		}
	}
	return []numberRange{{first: min(deliveredUID, cursor-1) + 1, last: max(set[0].last, s.selection.nextUID)}}, nil
}

// isForeignUID reports whether uid lies deep inside a range that a restore has skipped. A device with that cursor has
// read another copy of the relay, such as an older backup, which may have lacked mail that precedes the range.
func (selected *selection) isForeignUID(uid, resumeUID uint32) bool {
	uids := &selected.uids
	precedingCount := uids.countThrough(uid)
	if uid >= selected.nextUID || precedingCount == 0 {
		return false
	}
	precedingUID := uids.getUID(precedingCount - 1)
	return uid-precedingUID > minForeignDistance && (resumeUID <= precedingUID || uid < resumeUID)
}

// finishCatchUp follows the continuation of an IDLE, which the app sends only after it has downloaded all that its
// searches have found. A device that has not searched may still be at its start UID: the message count makes it search.
func (s *session) finishCatchUp() {
	if !s.isDeltaChat || s.catchUp.hasIdled || s.state != stateSelected {
		return
	}
	if s.catchUp.hasIdled = true; !s.catchUp.hasSearched && s.selection.nextUID <= s.catchUp.startUID {
		s.conn.Print("* ", formatNumber(s.selection.uids.length), " EXISTS\r\n")
	}
	if s.catchUp.storedUID != 0 {
		s.updateStartUIDs(func(uids []uint32) []uint32 {
			if index := slices.Index(uids, s.catchUp.storedUID); index >= 0 {
				return slices.Delete(uids, index, index+1)
			}
			return uids
		})
	}
}
