package mailbox

import (
	"bytes"
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// A query decodes only the entries that can have its IDs. It compares the IDs of a tail in memory. Runs have
// no index, which would cost a row per delivery, but are searched as bytes. See journal/query-cost.md.
//
// Decoding a run costs about as much as searching it for maxSearchedIDs.
const maxSearchedIDs = 32

// scanMessagesByID visits, in no particular order, each message that has one of ids, and possibly others.
func (s *Service) scanMessagesByID(reader store.Reader, current handle, ids []api.DeliveryID, visit func(*Message) (more bool, err error)) error {
	entries, err := s.journal.findEntries(reader, current.owner, max(current.firstUID, current.tailUID), ids)
	if err != nil {
		return err
	}
	if more, err := visitTail(current.owner, entries, visit); err != nil || !more || !current.hasRunsFrom(current.firstUID) {
		return err
	}
	mayHaveID := func(row []byte) bool { // An entry has each of its IDs as eight consecutive bytes.
		return len(ids) > maxSearchedIDs || slices.ContainsFunc(ids, func(id api.DeliveryID) bool { return bytes.Contains(row, id[:]) })
	}
	return scanSelectedRuns(reader, current.owner, current.firstUID, mayHaveID, func(_ uint32, run []Message) (bool, error) {
		return visitRun(run, current.firstUID, visit)
	})
}
