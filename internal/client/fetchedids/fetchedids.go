// Package fetchedids keeps the device's copy of the fetched indexes of its mailboxes, and uploads
// it to new addresses. A sender who asks there then learns that the mail which all devices
// fetched at a former address needs no resend. Start at [Reconcile].
//
// Only what a relay has in its index is uploaded. An ID that just some devices have would
// suppress the copy for the others. A stock relay has no index, so after a move off one, the device
// uploads IDs that it derives from its own messages.
package fetchedids

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// RecordLineage follows each login to the mailbox of owner, whose relay has reported lineage, or nil.
// If that lacks an upload, the next Reconcile repeats it.
func RecordLineage(ctx context.Context, c *profile.Profile, owner address.Address, lineage api.Lineage) error {
	if len(lineage) == 0 {
		return nil
	}
	isCurrent := func(stored *mailboxState) bool {
		return stored != nil && (stored.Receipt.Epoch == 0 || stored.Receipt.Epoch == lineage.GetEpoch())
	}
	if before, err := profile.Read(c, loadSharedState); err != nil || isCurrent(before[owner]) {
		return err
	}
	return updateState(ctx, c, func(tx *store.Tx, current state) error {
		stored := current.getOrAdd(owner, c.Clock.Now())
		switch {
		case isCurrent(stored):
		case lineage.Contains(stored.Receipt):
			// Each store that has the running epoch has the upload, and later lineages keep that longer.
			stored.Receipt = api.Position{Epoch: lineage.GetEpoch()}
		default:
			stored.Receipt, stored.Uploads = api.Position{}, nil
			tx.NotifyWatcher()
		}
		return nil
	})
}

// Reconcile makes the downloads and uploads that are due, and returns when to call it again.
// closingDomains are the relays that have announced their shutdown. A relay's failure is a
// profile.RelayFailure, and stops no other work.
func Reconcile(ctx context.Context, c *profile.Profile, closingDomains []string) (next time.Time, err error) {
	current, err := readSnapshot(c, closingDomains)
	if err != nil {
		return next, err
	}
	sources, next := current.planDownloads()
	var errs []error
	for _, source := range sources {
		errs = append(errs, download(ctx, c, source, current.state[source.Address], current.acknowledgedUIDs[source.Address]))
	}
	if len(sources) > 0 {
		if current, err = readSnapshot(c, closingDomains); err != nil {
			return next, err
		}
	}
	errs = append(errs, uploadAll(ctx, c, current, func(address.Address) bool { return true }), deleteObsoleteCopies(ctx, c, current))
	return next, errors.Join(errs...)
}

// UploadCopiesOfFailedRelays precedes the announcement of a new address. A sender who finds the former
// relay down resends at once, whereas one that works leaves time for Reconcile.
func UploadCopiesOfFailedRelays(ctx context.Context, c *profile.Profile) error {
	current, err := readSnapshot(c, nil)
	if err != nil {
		return err
	}
	return uploadAll(ctx, c, current, func(source address.Address) bool { return !current.isWorking[source] })
}

func updateState(ctx context.Context, c *profile.Profile, edit func(*store.Tx, state) error) error {
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		current, err := loadState(tx)
		if err == nil {
			err = edit(tx, current)
		}
		if err != nil {
			return err
		}
		return current.save(tx)
	})
}

// download adds the weeks since the previous download to the copy of source.
func download(ctx context.Context, c *profile.Profile, source store.Mailbox, previous *mailboxState, acknowledgedUID uint32) error {
	now, maxAge := c.Clock.Now(), api.FetchedIndexWeeks
	if elapsed := now.Sub(previous.DownloadedAt); previous.HasDownloaded && elapsed >= 0 {
		maxAge = min(countWeeks(elapsed)+1, maxAge)
	}
	weeks, uid, err := downloadPages(ctx, c, source, maxAge)
	if err != nil {
		return profile.RelayFailure{Err: fmt.Errorf("download fetched IDs: %w", err)}
	}
	return updateState(ctx, c, func(tx *store.Tx, current state) error {
		stored := current.getOrAdd(source.Address, now)
		stored.DownloadedAt, stored.HasDownloaded, stored.UID, stored.AcknowledgedUID, stored.IsFinal = now, true, uid, acknowledgedUID, source.Draining
		batches, err := loadBatches(tx, source.Address, now)
		if err != nil {
			return err
		}
		extended := appendWeeks(batches, weeks, stored.Revision+1, now)
		if len(extended) == len(batches) {
			return nil
		}
		stored.Revision++
		return profile.SaveJSONState(tx, batchesNamePrefix+source.Address.String(), extended)
	})
}

// downloadPages returns the UID of the first page, up to which all pages together are complete.
func downloadPages(ctx context.Context, c *profile.Profile, source store.Mailbox, maxAge int) (weeks []api.FetchedWeek, uid uint32, _ error) {
	cursor := ""
	for index := range api.MaxFetchedIndexIDs / api.MaxFetchedPageIDs {
		requestCtx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
		page, err := c.API.GetFetchedIDs(requestCtx, profile.GetCredentials(source), maxAge, cursor)
		if cancel(); err != nil {
			return nil, 0, err
		}
		if index == 0 {
			uid = page.UID
		}
		if weeks, cursor = append(weeks, page.Weeks...), page.Cursor; cursor == "" {
			break
		}
	}
	return weeks, uid, nil
}

// uploadAll gives each address the copies that are due and that isSelected accepts.
func uploadAll(ctx context.Context, c *profile.Profile, current snapshot, isSelected func(source address.Address) bool) (err error) {
	for _, target := range current.mailboxes {
		revisions := current.planUpload(target)
		if maps.DeleteFunc(revisions, func(source address.Address, _ int) bool { return !isSelected(source) }); len(revisions) > 0 {
			err = errors.Join(err, upload(ctx, c, current, target, revisions))
		}
	}
	return err
}

// upload gives target the batches that it lacks of each source in revisions.
func upload(ctx context.Context, c *profile.Profile, current snapshot, target store.Mailbox, revisions map[address.Address]int) error {
	before := current.getState(target.Address)
	batches, err := profile.Read(c, func(tx *store.Tx) (missing []batch, _ error) {
		for source := range revisions {
			if current.state[source] == nil {
				received, err := current.buildReceivedBatch(tx, c.Fingerprint())
				if missing = append(missing, received); err != nil {
					return nil, err
				}
				continue
			}
			batches, err := loadBatches(tx, source, current.now)
			if err != nil {
				return nil, err
			}
			batches = slices.DeleteFunc(batches, func(each batch) bool { return each.Revision <= before.Uploads[source] })
			for _, each := range batches {
				current.account.ConvertIDs(source, each.IDs)
			}
			missing = append(missing, batches...)
		}
		return missing, nil
	})
	if err != nil {
		return err
	}
	receipt, err := uploadPages(ctx, c, target, buildPages(batches, current.now))
	if err != nil {
		return profile.RelayFailure{Err: fmt.Errorf("upload fetched IDs: %w", err)}
	}
	return updateState(ctx, c, func(tx *store.Tx, updated state) error {
		stored := updated.getOrAdd(target.Address, current.now)
		// A receipt from another epoch says nothing about the earlier uploads, and a login may have voided those.
		isContinuous := stored.Receipt.Epoch == before.Receipt.Epoch && (receipt.Epoch == 0 || receipt.Epoch == stored.Receipt.Epoch)
		if !isContinuous && (stored.Receipt.Epoch != 0 || before.Receipt.Epoch != 0) {
			stored.Receipt, stored.Uploads = api.Position{}, nil
			tx.NotifyWatcher()
			return nil
		}
		if stored.Uploads == nil {
			stored.Uploads = map[address.Address]int{}
		}
		if maps.Copy(stored.Uploads, revisions); receipt.Epoch != 0 {
			stored.Receipt = api.Position{Epoch: receipt.Epoch, Sequence: max(receipt.Sequence, stored.Receipt.Sequence)}
		}
		return nil
	})
}

// uploadPages returns a position that covers all pages that the index has taken, or zero for none.
func uploadPages(ctx context.Context, c *profile.Profile, target store.Mailbox, pages [][]api.FetchedWeek) (position api.Position, _ error) {
	for _, page := range pages {
		requestCtx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
		receipt, err := c.API.PutFetchedIDs(requestCtx, profile.GetCredentials(target), page)
		cancel()
		if refusal, isRefusal := errors.AsType[*api.Error](err); isRefusal && refusal.Code == api.CodeTooLarge {
			break // The senders of the older IDs resend.
		} else if err != nil {
			return position, err
		}
		if position.Epoch != 0 && position.Epoch != receipt.Position.Epoch {
			return position, fmt.Errorf("relay %s has begun another epoch between two pages", target.Address.Domain())
		}
		position = receipt.Position
	}
	return position, nil
}

// deleteObsoleteCopies forgets the former mailboxes whose IDs are of no further use.
func deleteObsoleteCopies(ctx context.Context, c *profile.Profile, current snapshot) error {
	obsolete := current.listObsoleteSources()
	if len(obsolete) == 0 {
		return nil
	}
	return updateState(ctx, c, func(tx *store.Tx, updated state) (err error) {
		for _, source := range obsolete {
			delete(updated, source)
			for _, target := range updated {
				delete(target.Uploads, source)
			}
			err = errors.Join(err, tx.DeleteState(batchesNamePrefix+source.String()))
		}
		return err
	})
}
