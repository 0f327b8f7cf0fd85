package announce

import (
	"time"

	"example.org/vostok/internal/client/account"
)

// publicationTolerance is how far from the date of a change its first upload may be without a write of the account record.
const publicationTolerance = time.Hour

// GetPublicationTime returns when the required version was first uploaded. The date of its change can differ
// by any amount, because a device saves a removal while it is offline, and then by its own clock.
func (a *Account) GetPublicationTime() time.Time {
	if publishedAt := a.State.GetRelease().PublishedAt; publishedAt != 0 {
		return publishedAt.Time()
	}
	return a.State.GetLatestListTime()
}

// IsPublished reports whether any relay is known to have had the version.
func (e *Evidence) IsPublished(a *Account) bool {
	shared := a.State.GetRelease()
	return e.IsConfirmed || len(e.Delivered)+len(e.Deliveries)+len(e.Closed)+len(shared.Closed) > 0 || shared.Summary != nil
}

// RecordPublication stores that the first upload of the required version was at now.
func (a *Account) RecordPublication(now time.Time) {
	if now.Sub(a.GetPublicationTime()).Abs() > publicationTolerance {
		a.State.PutRelease(account.Release{Version: a.State.RequiredVersion(), PublishedAt: account.NewTimestamp(now)})
	}
}
