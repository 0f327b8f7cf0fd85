package mailbox

import (
	"bytes"
	"hash/maphash"
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/keytable"
	"example.org/vostok/internal/relay/store"
)

// A query decodes only the entries that can have its IDs. A generation of the journal finds them
// in a chained hash table, whose key is the mailbox and the ID. Runs have no index, which would cost
// a row per delivery, but are searched as bytes. See journal/query-cost.md.
const (
	// A generation gets one bucket per slice whenever it has over maxSlicesPerBucket.
	maxSlicesPerBucket = 4
	// Decoding a run costs about as much as searching it for maxSearchedIDs.
	maxSearchedIDs = 32
)

var bucketSeed = maphash.MakeSeed()

// getBucket returns the index of the latest slice with the same hash, plus 1, or 0.
func (g *generation) getBucket(mailbox uint32, deliveryID int64) *uint32 {
	hash := uint32(maphash.Comparable(bucketSeed, [2]int64{int64(mailbox), deliveryID}))
	return &g.buckets[uint64(hash)*uint64(len(g.buckets))>>32]
}

// addToBuckets adds the slices from index first on.
func (g *generation) addToBuckets(first uint32) {
	if g.slices.Len() > maxSlicesPerBucket*len(g.buckets) {
		g.buckets, first = make([]uint32, g.slices.Len()), 0
	}
	var buffer [keytable.PrefetchLength]*uint32
	for ; first < uint32(g.slices.Len()); first += keytable.PrefetchLength {
		buckets := buffer[:min(g.slices.Len()-int(first), len(buffer))]
		for offset := range buckets {
			slice := g.slices.At(first + uint32(offset))
			buckets[offset] = g.getBucket(slice.mailbox, slice.deliveryID)
		}
		prefetchWords(buckets)
		for offset, bucket := range buckets {
			if slice := g.slices.At(first + uint32(offset)); slice.deliveryID != 0 {
				slice.previousInBucket, *bucket = *bucket, first+uint32(offset)+1
			}
		}
	}
}

// removeFromBuckets removes the slices from index first on.
func (g *generation) removeFromBuckets(first uint32) {
	for end := uint32(g.slices.Len()); end > first; end-- {
		if slice := g.slices.At(end - 1); slice.deliveryID != 0 {
			*g.getBucket(slice.mailbox, slice.deliveryID) = slice.previousInBucket
		}
	}
}

// findEntries is collectEntries for the entries that have one of ids.
func (g *generation) findEntries(entries []tailEntry, local string, firstUID uint32, bounds journalBounds, ids []api.DeliveryID) []tailEntry {
	mailbox, found := g.heads.Find(local)
	if !found {
		return entries
	}
	start, end := g.countSlicesBefore(bounds.first), g.countSlicesBefore(bounds.next)
	for _, id := range ids {
		deliveryID := int64(encodeID(id))
		for next := *g.getBucket(mailbox, deliveryID); next > start; next = g.slices.At(next - 1).previousInBucket {
			slice := g.slices.At(next - 1)
			if slice.mailbox != mailbox || slice.deliveryID != deliveryID || next > end {
				continue
			}
			if slice.uid < firstUID {
				break
			}
			entries = append(entries, tailEntry{slice, g.updates.At(slice.update)})
		}
	}
	return entries
}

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
