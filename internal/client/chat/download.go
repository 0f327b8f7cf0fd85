package chat

import (
	"context"
	"sync"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// minDownloadRate is the rate, in bytes per second, below which a download no longer keeps
// another mailbox from starting its own.
const minDownloadRate = 64 << 10

// downloadClaims has a channel for each large mail that is being downloaded, by its tail digest.
// The channel is closed at the end.
type downloadClaims struct{ sync.Map }

// ClaimDownload is the value for fetch.Session.Claim. A mail goes to each of the user's
// addresses, and with it only one copy is downloaded.
func (c *Service) ClaimDownload(ctx context.Context, tailDigest string, size int64) (isKnown bool, release func(), err error) {
	done := make(chan struct{})
	release = func() {
		c.downloads.CompareAndDelete(tailDigest, done)
		close(done)
	}
	if other, isClaimed := c.downloads.LoadOrStore(tailDigest, done); isClaimed {
		select {
		case <-other.(chan struct{}):
		case <-time.After(time.Duration(size/minDownloadRate) * time.Second):
		case <-ctx.Done():
			return false, nil, ctx.Err()
		}
	}
	isKnown, err = profile.Read(c.Profile, func(tx *store.Tx) (bool, error) { return tx.HasDownload(tailDigest) })
	if isKnown || err != nil {
		release()
		return isKnown, nil, err
	}
	return false, release, nil
}

// recordDownload notes a large mail with a valid signature, so that no damaged copy can stand in
// for an intact one.
func recordDownload(tx *store.Tx, incoming *IncomingMail) error {
	if digest := incoming.ComputeTailDigest(); digest != "" {
		return tx.PutDownload(digest)
	}
	return nil
}
