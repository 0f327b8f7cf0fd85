package holder

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// List returns the uploads of owner that hold recipients, and the newest one.
func (s *Service) List(ctx context.Context, owner address.Address, includesGroups bool) (list api.UploadList, err error) {
	err = s.options.Store.View(ctx, func(reader store.Reader) error {
		uploads, err := listUploads(reader, owner, 0, s.readIndexes(reader))
		if err == nil {
			list, err = s.describeUploads(reader, uploads, includesGroups)
			recycleUploads(uploads...)
		}
		return err
	})
	return list, err
}

// describeUploads changes uploads, which must not be stored afterwards.
func (s *Service) describeUploads(reader store.Reader, uploads []*upload, includesGroups bool) (api.UploadList, error) {
	list, now := api.UploadList{Uploads: []api.UploadStatus{}}, s.clock.Now()
	listedBytes := 0
	for index, u := range uploads {
		if index < len(uploads)-1 && !u.hasRecipients() {
			continue
		}
		status, err := s.describeUpload(reader, u, now)
		if err == nil && includesGroups {
			var groups []api.Group
			groups, err = loadHeldGroups(reader, u)
			status.SetGroups(groups)
		}
		if err != nil {
			return list, err
		}
		listedBytes += len(status.GroupIDs)
		for _, group := range status.Groups {
			if listedBytes += len(group); listedBytes > maxListedBytes {
				return list, api.Errorf(api.CodeTooLarge, "the groups of the uploads exceed %d bytes", maxListedBytes)
			}
		}
		list.Uploads = append(list.Uploads, status)
	}
	return list, nil
}

func (s *Service) describeUpload(reader store.Reader, u *upload, now time.Time) (api.UploadStatus, error) {
	u.convertHold(s.getClockOffset())
	status := api.UploadStatus{
		Version: u.version, ReleaseIn: api.Duration(max(u.holdEnd.Sub(now), 0)), IsStandby: u.isStandby,
		Revision: uint32(u.sealedRelease.Sequence), Skip: u.skip, Adopted: u.adopted, RecipientCount: u.recipientCount,
		LeaseCount: u.leaseCount, ForcedCount: u.forcedCount, TakeoverCount: u.takeoverCount,
		Down: map[string]api.Duration{}, Receipts: map[string]api.Position{}, HasIDs: !u.lacksIDs,
	}
	wallTime, knowsAllAttempts := s.options.Clock.Now(), len(u.attempts) < maxAttempts
	for _, ticket := range u.attempts {
		progress, err := ignoreUnknownTicket(s.options.Queue.GetProgress(reader, u.owner, ticket))
		if err != nil {
			return status, err
		}
		// The status is ahead of the last round.
		if u.applyProgress(ticket, progress, s.timers, now); progress == nil {
			knowsAllAttempts = false
		} else if len(u.attempts) == 1 && !progress.MayBeBehind {
			status.Receipts = progress.Positions
		} else {
			mergeReceipts(status.Receipts, progress)
		}
	}
	maps.DeleteFunc(status.Receipts, func(_ string, position api.Position) bool { return !knowsAllAttempts || position.Epoch == 0 })
	for domain, downSince := range s.options.Queue.FindOutages(u.iterateDomains) {
		status.Down[domain] = api.Duration(wallTime.Sub(downSince))
	}
	for _, tag := range slices.Sorted(maps.Keys(u.exceptions)) {
		status.Exceptions = append(status.Exceptions, u.exceptions[tag])
	}
	if status.Held, status.Delivered = u.listHeldTags(), u.delivered; len(status.Held) > 0 {
		status.OverdueBy = api.Duration(max(now.Sub(u.getIdleStart()), 0))
	}
	if len(u.skip) > 0 {
		content, _ := release.OpenVerifiedRelease(u.sealedRelease, u.releaseKey, u.encryptionKey) // It was opened before it was stored.
		status.Replaced = content.Replaced
	}
	if u.leaseCount > 0 {
		status.Unsent = status.Held.Subtract(u.listUnconfirmedTags())
	}
	return status, nil
}

// ignoreUnknownTicket returns nil for a ticket that the queue no longer knows.
func ignoreUnknownTicket(progress queue.Progress, err error) (*queue.Progress, error) {
	if errors.Is(err, queue.ErrUnknownTicket) {
		return nil, nil
	}
	return &progress, err
}
