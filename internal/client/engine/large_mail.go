package engine

import (
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

// A sender writes to every address of a user, and a large mail is downloaded from only one.
// See journal/large-mail-once.md.
const (
	// largeMailStateName holds the head digests of the last maxLargeMailCount large mails that were stored.
	largeMailStateName = "large_mail"
	maxLargeMailCount  = 1000
	// maxCopyWait is how long one fetch waits for downloads from other relays, in total and in real
	// time. It bounds the delay that a slow relay can impose on the mail of another.
	maxCopyWait = 2 * time.Minute
)

// recordLargeMail follows the effects of incoming. A mail that was damaged or forged is not recorded, so
// it keeps no other copy from being downloaded.
func recordLargeMail(tx *store.Tx, incoming *chat.IncomingMail) error {
	if incoming.Err != nil || incoming.Received == nil || !incoming.IsLarge() || !incoming.Received.IsDeterminedByHead() {
		return nil
	}
	digest, ok := pgpmime.ComputeHeadDigest(incoming.Raw)
	digests, err := loadLargeMailDigests(tx)
	if !ok || err != nil {
		return err
	}
	return profile.SaveJSONState(tx, largeMailStateName, append(digests[max(len(digests)+1-maxLargeMailCount, 0):], digest))
}

func loadLargeMailDigests(tx *store.Tx) ([]pgpmime.HeadDigest, error) {
	return profile.LoadJSONState[[]pgpmime.HeadDigest](tx, largeMailStateName)
}

// copyFilter serves one fetch.
type copyFilter struct {
	client        *Client
	remainingWait time.Duration
	// lock, unless nil, is in Client.largeDownloads under lockedDigest.
	lock         chan struct{}
	lockedDigest pgpmime.HeadDigest
}

// isCopy reports whether the mail that starts with head is stored, after any download of it from another
// mailbox has ended. Otherwise, other fetches wait for this one until releaseLock.
func (f *copyFilter) isCopy(ctx context.Context, head []byte) (bool, error) {
	f.releaseLock()
	digest, ok := pgpmime.ComputeHeadDigest(head)
	if !ok {
		return false, nil
	}
	start := time.Now()
	waitCtx, cancel := context.WithTimeout(ctx, f.remainingWait)
	defer cancel()
	for lock := make(chan struct{}); f.lock == nil; {
		other, isLocked := f.client.largeDownloads.LoadOrStore(digest, lock)
		if !isLocked {
			f.lock, f.lockedDigest = lock, digest
		} else if !waitUntilClosed(waitCtx, other.(chan struct{})) {
			break
		}
	}
	f.remainingWait -= time.Since(start)
	digests, err := profile.Read(f.client.Profile, loadLargeMailDigests)
	return slices.Contains(digests, digest), err
}

func waitUntilClosed(ctx context.Context, done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

func (f *copyFilter) releaseLock() {
	if f.lock != nil {
		f.client.largeDownloads.Delete(f.lockedDigest)
		close(f.lock)
		f.lock = nil
	}
}
