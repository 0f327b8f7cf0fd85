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
}

func buildClaimKey(domain string) store.Key { return store.NewKey(tableClaims).AppendString(domain) }

func (q *Queue) loadClaims(reader store.Reader) error {
	q.claims = map[string]storedClaim{}
	return scanTable(reader, tableClaims, func(key *store.KeyDecoder, value []byte) error {
		row := store.NewDecoder(value, rowVersion)
		q.claims[key.ReadString()] = storedClaim{api.ForwardClaim{ID: row.ReadInt(), Exceptions: row.ReadBytes()}, row.ReadTime()}
		return row.Finish()
	})
}

// saveClaim stores the claim that noteAnswer has accepted, and evicts those beyond maxClaimBytes.
func (a *attempt) saveClaim(ctx context.Context) {
	q, changed := a.queue, []string{a.domain}
	q.mutex.Lock()
	for domain := q.findExcessClaim(); domain != ""; domain = q.findExcessClaim() {
		changed = append(changed, domain)
		delete(q.claims, domain)
	}
	q.mutex.Unlock()
	if err := q.options.Store.Update(ctx, func(tx *store.Tx) error {
		for _, domain := range changed {
			q.mutex.Lock()
			claim, found := q.claims[domain]
			q.mutex.Unlock()
			if found {
				tx.Set(buildClaimKey(domain), store.NewEncoder(rowVersion).PutInt(claim.ID).PutBytes(claim.Exceptions).PutTime(claim.takenAt).Bytes())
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
