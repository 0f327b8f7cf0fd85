package holder

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/schedule"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/stack"
	"example.org/vostok/internal/timing"
)

const (
	// maxUploadsPerAccount is far above the one version per change of a burst.
	maxUploadsPerAccount = 32
	// maxAttempts bounds the tickets that an upload keeps for its receipts.
	maxAttempts = 256
)

var (
	uploadCount    = counter.New("uploads", "Uploads of relay changes that were stored or extended.")
	roundCount     = counter.New("release_rounds", "Rounds that claimed or reported an upload, or tried to.")
	fullRoundCount = counter.New("release_full_rounds", "Rounds that had to read the records before they could write.")
	batchCount     = counter.New("release_batches", "Batches of uploads that were examined together.")
	leaseCount     = counter.New("release_leases", "Times that an upload was handed to the queue.")
	forcedCount    = counter.New("release_forced", "Releases without a lease, because no two record relays answered.")
	takeoverCount  = counter.New("release_takeovers", "Leases that replaced the expired claim of another holder.")
)

// Queue is the part of [queue.Queue] that the holder uses.
type Queue interface {
	WaitForRoom(ctx context.Context) error
	AppendStored(tx *store.Tx, message envelope.Envelope, stored queue.StoredUpdate, terms queue.Terms) (queue.Ticket, error)
	GetProgress(reader store.Reader, owner address.Address, ticket queue.Ticket) (queue.Progress, error)
	GetOutcome(reader store.Reader, owner address.Address, ticket queue.Ticket) (queue.Progress, error)
	GetDestination(domain string) queue.Destination
	FindOutages(domains iter.Seq[string]) map[string]time.Time
	Probe(domains ...string)
	WatchAll(notify func(owner address.Address, ticket queue.Ticket))
	RequestRoom(domain string, reservedBytes int64) queue.Destination
	WatchRoom(notify func(domain string))
}

// Records runs record operations on any relays. It returns one result for each,
// within seconds.
type Records interface {
	ExchangeBatch(ctx context.Context, operations []api.RecordOperation) []api.RecordResult
	Verify(key record.Key, sealed record.Record) error
}

// Options are the dependencies of a Service. All are required.
type Options struct {
	Domain  string
	Store   *store.Store
	Queue   Queue
	Records Records
	// QueryDeliveries asks the destinations, and no holder.
	QueryDeliveries func(ctx context.Context, owner address.Address, request api.DeliveryRequest) (api.DeliveryReport, error)
	// GetIncarnation returns a value that changes when the relay is restored from a backup.
	GetIncarnation func() string
	// ExpiryClock times holds, leases and lifetimes, so that no step of the wall clock moves
	// them. Clock is the wall clock, on which the queue takes and gives times.
	Clock, ExpiryClock *clock.Clock
	Logger             *slog.Logger
}

// Service is the holder of one relay. Its methods are safe for concurrent use. They
// return an [*api.Error] for a request that they refuse.
type Service struct {
	options   Options
	clock     *clock.Clock
	timers    timers
	expiry    *schedule.Schedule
	scheduler *scheduler
	// blobMemory bounds the blobs that are on their way to the queue.
	blobMemory *semaphore.Weighted
	commitPool stack.Pool
}

// New returns the holder in options.Store.
func New(ctx context.Context, options Options) (*Service, error) {
	s := &Service{options: options, clock: options.ExpiryClock, timers: newTimers(options.Clock), scheduler: newScheduler(options.Domain), blobMemory: semaphore.NewWeighted(maxLoadedBytes)}
	s.expiry = schedule.New(options.Store, options.ExpiryClock, options.Logger, tableExpiry, s.expireUpload)
	options.Queue.WatchAll(func(owner address.Address, _ queue.Ticket) { s.scheduler.wakeSending(owner, s.clock.Now()) })
	options.Queue.WatchRoom(func(domain string) { s.scheduler.pullDomain(domain, options.Queue, s.clock.Now()) })
	now := s.clock.Now()
	err := options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		table := store.NewKey(tableActive)
		return reader.Scan(table, table.End(), func(key, value []byte) (bool, error) {
			id, keyErr := parseKey(key)
			row, rowErr := decodeActiveRow(value)
			if row.isOnWallClock {
				row.dueAt = row.dueAt.Add(s.getClockOffset())
			}
			var runAt time.Time
			if row.publishedSequence == 0 || row.isOnWallClock {
				runAt = now
			}
			s.scheduler.add(id, store.Owner("account:"+id.owner), row.dueAt, runAt, now)
			return true, errors.Join(keyErr, rowErr)
		})
	})
	if err != nil {
		return nil, fmt.Errorf("load uploads: %w", err)
	}
	return s, nil
}

// getClockOffset returns how far the expiry clock is ahead of the wall clock.
func (s *Service) getClockOffset() time.Duration { return s.clock.Now().Sub(s.options.Clock.Now()) }

// Stats counts the uploads with work left.
type Stats struct {
	// Held uploads are not due yet, and Released ones are.
	Held, Released uint64
}

// GetStats returns the current counts.
func (s *Service) GetStats() Stats { return s.scheduler.countEntries(s.clock.Now()) }

// CountActive returns the sum of [Stats] for a stopped relay.
func CountActive(reader store.Reader) (count uint64, err error) {
	table := store.NewKey(tableActive)
	err = reader.Scan(table, table.End(), func(_, _ []byte) (bool, error) {
		count++
		return true, nil
	})
	return count, err
}

// Put stores request durably, and returns the uploads of owner afterwards.
func (s *Service) Put(ctx context.Context, owner address.Address, request api.Upload) (api.UploadList, error) {
	return s.PutWith(ctx, owner, request, s.options.Store.Update)
}

// PutWith is Put with update in place of [store.Store.Update].
func (s *Service) PutWith(ctx context.Context, owner address.Address, request api.Upload, update func(context.Context, func(*store.Tx) error) error) (list api.UploadList, err error) {
	content, err := s.checkUpload(request)
	if err != nil {
		return list, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	groups, err := s.prepareGroups(ctx, request.Groups)
	defer s.discardGroups(ctx, groups)
	if err != nil {
		return list, err
	}
	var uploads []*upload
	defer func() { recycleUploads(uploads...) }()
	isFirst := false
	err = update(ctx, func(tx *store.Tx) (err error) {
		if uploads, err = listUploads(tx, owner, 0, s.readIndexes(tx)); err != nil {
			return err
		}
		isFirst = len(uploads) == 0
		index, found := slices.BinarySearchFunc(uploads, request.Version, func(u *upload, version uint32) int { return int(int64(u.version) - int64(version)) })
		if !found {
			serial, err := tx.NextID(tableUploads)
			if err != nil {
				return err
			}
			uploads = slices.Insert(uploads, index, newUpload(rowID{serial, identifier{owner, request.Version}}, request))
		}
		stored := uploads[index]
		if err := s.mergeUpload(tx, stored, request, content, groups); err != nil {
			return err
		}
		s.activateUpload(tx, stored, request, store.GetOwner(ctx))
		for index, u := range uploads {
			if hasNewer := index < len(uploads)-1; u == stored || u.hasNewer != hasNewer {
				u.hasNewer = hasNewer
				if _, err := s.saveUpload(tx, u, nil); err != nil {
					return err
				}
			}
		}
		uploads, err = evictUpload(tx, uploads, stored)
		return err
	})
	if err != nil {
		return list, err
	}
	crashpoint.Reach("relay.outbox.after-upload")
	if !isFirst {
		crashpoint.Reach("relay.outbox.after-amend")
	}
	uploadCount.Add(1)
	// An outage then shows in the status, and holds up no lease.
	for _, prepared := range groups {
		s.options.Queue.Probe(prepared.listDomains()...)
	}
	err = s.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		list, err = s.describeUploads(reader, uploads, false)
		return err
	})
	return list, err
}

// checkUpload returns the content of the release record, and checks that the
// packets can only form encrypted messages.
func (s *Service) checkUpload(request api.Upload) (content release.Release, err error) {
	if err := request.Validate(); err != nil {
		return content, err
	}
	for groupIndex, entry := range request.Groups {
		if err := keyupdate.CheckPayload(entry.Payload, entry.SEIPDVersion); err != nil {
			return content, fmt.Errorf("groups[%d].payload: %w", groupIndex, err)
		}
		for index, recipient := range entry.Recipients {
			if err := keyupdate.CheckKeyPacket(recipient.KeyPacket, entry.SEIPDVersion); err != nil {
				return content, fmt.Errorf("groups[%d].recipients[%d].key_packet: %w", groupIndex, index, err)
			}
		}
	}
	if err := s.options.Records.Verify(request.ReleaseKey, request.Release); err != nil {
		return content, fmt.Errorf("release record: %w", err)
	}
	content, err = release.OpenVerifiedRelease(request.Release, request.ReleaseKey, [32]byte(request.EncryptionKey))
	if err == nil && content.Version != request.Version {
		err = fmt.Errorf("release record has version %d, expected %d", content.Version, request.Version)
	}
	return content, err
}

func newUpload(id rowID, request api.Upload) *upload {
	var nonce [8]byte
	_, _ = rand.Read(nonce[:]) // crypto/rand.Read never fails.
	return &upload{
		rowID: id, nonce: binary.BigEndian.Uint64(nonce[:]), isStandby: request.IsStandby,
		releaseKey: request.ReleaseKey, progressSeed: [32]byte(request.ProgressSeed), encryptionKey: [32]byte(request.EncryptionKey),
	}
}

// mergeUpload adds request to u, which is new if its expiry time is zero.
func (s *Service) mergeUpload(tx *store.Tx, u *upload, request api.Upload, content release.Release, groups []preparedGroup) error {
	now, isNew := s.clock.Now(), u.expiresAt.IsZero()
	if u.releaseKey != request.ReleaseKey || u.progressSeed != [32]byte(request.ProgressSeed) || u.encryptionKey != [32]byte(request.EncryptionKey) {
		return api.Errorf(api.CodeConflict, "version %d is stored with other keys", u.version)
	}
	if stored := (api.UploadCounts{RecipientCount: u.recipientCount, LeaseCount: u.leaseCount}); request.IfStored != nil && *request.IfStored != stored {
		return api.Errorf(api.CodeConflict, "version %d has the counts %+v, expected %+v", u.version, stored, *request.IfStored)
	}
	if request.IfStored != nil && request.Release.Sequence <= u.sealedRelease.Sequence && !slices.Equal(content.Skip, u.skip) {
		return api.Errorf(api.CodeConflict, "version %d has the revision %d, expected one below %d", u.version, uint32(u.sealedRelease.Sequence), content.Revision)
	}
	u.convertHold(s.getClockOffset())
	wasFinished := !u.hasRecipients()
	u.applyEvidence(evidence{sealedRelease: request.Release, skip: content.Skip}, now)
	hadRecipients, previouslyHeld := u.hasRecipients(), u.listHeldTags()
	addedCount, err := addGroups(tx, u, groups)
	if err != nil {
		return err
	}
	u.lacksIDs = u.lacksIDs || slices.ContainsFunc(request.Groups, api.Group.LacksIDs)
	u.addRedirects(request.Redirects, previouslyHeld)
	if holdEnd := now.Add(time.Duration(request.Hold)); isNew || holdEnd.Before(u.holdEnd) || addedCount > 0 && wasFinished {
		u.uploadedAt, u.holdEnd = now, holdEnd
	}
	// Only one of a device's two holders is the standby, and that can change.
	u.isStandby = request.IsStandby && (u.isStandby || !hadRecipients)
	if isNew || addedCount > 0 {
		u.recordRelays, u.isAdvisory = request.ListRecordRelays(), len(request.AdvisoryRelays) > 0
		u.progressAt, u.expiresAt = now, s.clock.Now().Add(timing.UploadLifetime)
	}
	if isNew {
		s.expiry.Add(tx, u.expiresAt, u.buildKey(tableUploads))
	}
	return nil
}

// Publish writes the release record of a stored upload at once, unless the device has.
// Call it before the reply, after which the device may go offline and rely on older
// versions being superseded. The upload's rounds repeat the write until it is confirmed.
func (s *Service) Publish(ctx context.Context, owner address.Address, request api.Upload) {
	var operations []api.RecordOperation
	for _, domain := range request.ListRecordRelays() {
		if !request.IsPublished {
			operations = append(operations, api.RecordOperation{Relay: domain, Key: request.ReleaseKey, Write: &request.Release})
		}
	}
	confirmed := slices.DeleteFunc(s.options.Records.ExchangeBatch(ctx, operations), func(result api.RecordResult) bool { return result.Error != nil })
	if len(confirmed) >= majority {
		s.scheduler.notePublication(identifier{owner, request.Version}, request.Release.Sequence)
	}
}

// activateUpload schedules the next round of u. A published upload needs none before it is due.
func (s *Service) activateUpload(tx *store.Tx, u *upload, request api.Upload, chargedTo store.Owner) {
	id, dueAt, now := u.rowID, u.getDueTime(), s.clock.Now()
	var runAt time.Time
	if u.publishedSequence = request.Release.Sequence; u.usesRecords() && !request.IsPublished {
		u.publishedSequence, runAt = 0, clock.Earliest(dueAt, roundUp(now.Add(timing.RoundAlignment), timing.RoundAlignment))
	}
	saveActiveRow(tx, u)
	tx.OnCommit(func() { s.scheduler.add(id, chargedTo, dueAt, runAt, now) })
}

// evictUpload deletes the oldest finished upload other than kept if the account has too many.
func evictUpload(tx *store.Tx, uploads []*upload, kept *upload) ([]*upload, error) {
	if len(uploads) <= maxUploadsPerAccount {
		return uploads, nil
	}
	index := slices.IndexFunc(uploads, func(u *upload) bool { return u != kept && !u.hasRecipients() })
	if index < 0 {
		// A recipient on a dead relay stays in every version. One that a newer upload
		// holds too loses nothing.
		newest := uploads[len(uploads)-1].listHeldTags()
		index = slices.IndexFunc(uploads[:len(uploads)-1], func(u *upload) bool { return u != kept && newest.Includes(u.listHeldTags()) })
	}
	if index < 0 {
		return nil, api.Errorf(api.CodeRateLimited, "the account has %d unfinished uploads, which is the limit", maxUploadsPerAccount)
	}
	err := deleteUpload(tx, uploads[index])
	return slices.Delete(uploads, index, index+1), err
}

// expireUpload handles the one timer of an upload. The newest of an account loses its
// recipients and keeps its delivered tags, so that a device that returns late repeats nothing.
func (s *Service) expireUpload(tx *store.Tx, reference []byte) error {
	id, err := parseKey(reference)
	if err != nil {
		return err
	}
	row, found, err := tx.BypassCache().Get(reference)
	if err != nil || !found {
		return err
	}
	u, err := decodeUpload(id, row, skipIndexes)
	if err != nil {
		return err
	}
	now := s.clock.Now()
	if now.Before(u.expiresAt) {
		s.expiry.Add(tx, u.expiresAt, reference)
		return nil
	}
	tx.OnCommit(func() { s.scheduler.wake(id.identifier, s.clock.Now()) })
	if err := deleteUpload(tx, u); err != nil || u.hasNewer || len(u.delivered) == 0 || now.Sub(u.expiresAt) > evidenceLifetime {
		return err
	}
	u.groups, u.attempts, u.adopted, u.exceptions, u.needsReport = nil, nil, u.delivered, nil, false
	s.expiry.Add(tx, now.Add(timing.UploadLifetime), reference)
	_, err = s.saveUpload(tx, u, nil)
	return err
}
