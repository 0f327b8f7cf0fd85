package queue

import (
	"context"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// maxClaimBytes bounds the claims of all relays, each of which counts claimOverheadBytes more than its exceptions.
const maxClaimBytes, claimOverheadBytes = 16 << 20, 1 << 10

// storedClaim is the latest claim of a closing relay, without its Age. takenAt is on the wall clock.
type storedClaim struct {
	api.ForwardClaim
	takenAt time.Time
	// The relay had stored the mail through coveredCursors by takenAt, and that through requestCursors by requestedAt.
	coveredCursors, requestCursors [StreamCount]uint64
	requestedAt                    time.Time
}

func buildClaimKey(domain string) store.Key { return store.NewKey(tableClaims).AppendString(domain) }

// encode includes the gaps of d, which the claim does not cover and a closed relay cannot state again.
func (c storedClaim) encode(d *destination) []byte {
	row := store.NewEncoder(rowVersion).PutInt(c.ID).PutBytes(c.Exceptions).PutTime(c.takenAt)
	for _, cursor := range c.coveredCursors {
		row.PutUint(cursor)
	}
	row.PutTime(d.gapsReadAt).PutUint(uint64(len(d.gaps)))
	for _, gap := range d.gaps {
		row.PutInt(int64(gap.StartAgo)).PutInt(int64(gap.EndAgo)).PutBool(gap.IsLoss)
	}
	return row.Bytes()
}

func (q *Queue) loadClaims(reader store.Reader) error {
	q.claims = map[string]storedClaim{}
	return scanTable(reader, tableClaims, func(key *store.KeyDecoder, value []byte) error {
		row, d := store.NewDecoder(value, rowVersion), q.ensureDestination(key.ReadString())
		claim := storedClaim{ForwardClaim: api.ForwardClaim{ID: row.ReadInt(), Exceptions: row.ReadBytes()}, takenAt: row.ReadTime()}
		for kind := range claim.coveredCursors {
			claim.coveredCursors[kind] = row.ReadUint()
		}
		d.gapsReadAt = row.ReadTime()
		for range row.ReadCount() {
			d.gaps = append(d.gaps, api.Gap{StartAgo: api.Duration(row.ReadInt()), EndAgo: api.Duration(row.ReadInt()), IsLoss: row.ReadBool()})
		}
		q.claims[d.domain], d.watchedUntil = claim, q.options.ExpiryClock.Now().Add(watchDuration)
		return row.Finish()
	})
}

// noteClaim accepts the claim in a reply. The destination stays watched while it makes
// claims, because a device that is offline needs the last one. The caller holds q.mutex.
func (a *attempt) noteClaim(reported api.ForwardClaim, now time.Time) {
	q, d := a.queue, a.stream.destination
	previous, requestedAt := q.claims[a.domain], q.convertToWallTime(a.startedAt)
	claim := storedClaim{ForwardClaim: reported, takenAt: requestedAt.Add(-time.Duration(reported.Age)), requestCursors: a.cursors, requestedAt: requestedAt}
	for kind := range claim.coveredCursors {
		switch {
		case !q.convertToWallTime(d.streams[kind].deliveredAt).After(claim.takenAt):
			claim.coveredCursors[kind] = a.cursors[kind]
		case !previous.requestedAt.IsZero() && !previous.requestedAt.After(claim.takenAt):
			claim.coveredCursors[kind] = previous.requestCursors[kind]
		default:
			claim.coveredCursors[kind] = previous.coveredCursors[kind]
		}
	}
	q.claims[a.domain], d.watchedUntil = claim, now.Add(watchDuration)
}

// saveClaim stores the claim of the destination, if any, and evicts those beyond maxClaimBytes.
func (a *attempt) saveClaim(ctx context.Context) {
	q, changed := a.queue, []string{a.domain}
	q.mutex.Lock()
	_, hasClaim := q.claims[a.domain]
	for domain := q.findExcessClaim(); domain != ""; domain = q.findExcessClaim() {
		changed = append(changed, domain)
		delete(q.claims, domain)
	}
	q.mutex.Unlock()
	if !hasClaim {
		return
	}
	if err := q.options.Store.Update(ctx, func(tx *store.Tx) error {
		for _, domain := range changed {
			q.mutex.Lock()
			claim, found := q.claims[domain]
			row := claim.encode(q.ensureDestination(domain))
			q.mutex.Unlock()
			if found {
				tx.Set(buildClaimKey(domain), row)
			} else {
				tx.Delete(buildClaimKey(domain))
			}
		}
		return nil
	}); err != nil {
		q.logStoreError(ctx, err)
	}
}

// findExcessClaim returns the domain of the oldest claim if all exceed maxClaimBytes, or else "". The caller holds q.mutex.
func (q *Queue) findExcessClaim() (oldest string) {
	byteCount := 0
	for domain, claim := range q.claims {
		if byteCount += claimOverheadBytes + len(claim.Exceptions); oldest == "" || claim.takenAt.Before(q.claims[oldest].takenAt) {
			oldest = domain
		}
	}
	if byteCount <= maxClaimBytes {
		return ""
	}
	return oldest
}

// GetClaim returns the latest claim of domain, or nil. The caller must not modify its Exceptions.
func (q *Queue) GetClaim(domain string) *api.ForwardClaim {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	stored, found := q.claims[domain]
	if !found {
		return nil
	}
	return &api.ForwardClaim{ID: stored.ID, Age: api.Duration(q.options.Clock.Now().Sub(stored.takenAt)), Exceptions: stored.Exceptions}
}
