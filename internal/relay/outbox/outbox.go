// Package outbox serves the clients from before uploads (see package holder), whose
// relay may be upgraded under them. It holds their announcements of relay changes,
// releases them to the queue without a lease, and tracks their delivery.
//
// [State] is the state machine, without I/O. [Service] applies each of its
// transitions in one store transaction, together with the transition's effects:
// a release and its queue entries are durable together or not at all.
package outbox

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/schedule"
	"example.org/vostok/internal/relay/store"
)

// Queue is the part of [queue.Queue] that the outbox uses.
type Queue interface {
	Enqueue(tx *store.Tx, message envelope.Envelope, origin queue.Origin) error
}

// Options are the dependencies and settings of a Service. All are required.
type Options struct {
	Domain string
	Store  *store.Store
	// Queue must report the results of queue.KindAnnouncement to RecordOutcomes.
	Queue  Queue
	Clock  *clock.Clock
	Logger *slog.Logger
	// RestartGrace is Restart.Grace.
	RestartGrace time.Duration
}

// Service is the outbox of one relay. Its methods are safe for concurrent use.
// They return an [*api.Error] for a request that they refuse, and return only
// after their effect is durable.
type Service struct {
	options Options
	restart Restart
	timers  *schedule.Schedule
}

// New returns the outbox in options.Store. The grace period starts now.
func New(options Options) *Service {
	s := &Service{
		options: options,
		// Stored times have microsecond precision.
		restart: Restart{At: options.Clock.Now().Truncate(time.Microsecond), Grace: options.RestartGrace},
	}
	s.timers = schedule.New(options.Store, options.Clock, options.Logger, tableTimers, s.handleTimer)
	return s
}

// Run releases announcements when they are due, until ctx is done.
func (s *Service) Run(ctx context.Context) error { return s.timers.Run(ctx) }

// Upload creates an announcement; see [State.Upload].
func (s *Service) Upload(ctx context.Context, owner address.Address, id api.ID, upload api.Announcement) (api.AnnouncementStatus, error) {
	if err := checkRequest(upload.Validate(), &upload.Content, &upload.Recipients); err != nil {
		return api.AnnouncementStatus{}, err
	}
	status, err := s.update(ctx, identifier{owner, id}, &upload.Content, &upload.Recipients,
		func(state State, now time.Time) (State, error) { return state.Upload(upload, now) })
	crashpoint.Reach("relay.outbox.after-upload")
	return status, err
}

// Amend changes a held announcement; see [State.Amend].
func (s *Service) Amend(ctx context.Context, owner address.Address, id api.ID, amendment api.Amendment) (api.AnnouncementStatus, error) {
	if err := checkRequest(amendment.Validate(), amendment.Content, amendment.Recipients); err != nil {
		return api.AnnouncementStatus{}, err
	}
	status, err := s.update(ctx, identifier{owner, id}, amendment.Content, amendment.Recipients,
		func(state State, now time.Time) (State, error) { return state.Amend(amendment, now) })
	crashpoint.Reach("relay.outbox.after-amend")
	return status, err
}

// Cancel cancels an announcement unless it is released; see [State.Cancel].
func (s *Service) Cancel(ctx context.Context, owner address.Address, id api.ID, maxVersion uint32) (api.AnnouncementStatus, error) {
	status, err := s.update(ctx, identifier{owner, id}, nil, nil,
		func(state State, now time.Time) (State, error) { return state.Cancel(maxVersion, now), nil })
	crashpoint.Reach("relay.outbox.after-cancel")
	return status, err
}

// GetStatus returns the status of an announcement, with the requested detail.
func (s *Service) GetStatus(ctx context.Context, owner address.Address, id api.ID, detail api.Detail) (api.AnnouncementStatus, error) {
	var status api.AnnouncementStatus
	announcement := identifier{owner, id}
	err := s.options.Store.View(ctx, func(reader store.Reader) error {
		state, err := loadState(reader, announcement)
		if err != nil {
			return err
		}
		if !state.Exists() {
			return newNotFoundError()
		}
		status = state.GetStatus(s.options.Clock.Now())
		switch detail {
		case api.DetailNone:
		case api.DetailChunks:
			if state.Stage == api.StateHeld {
				status.Chunks, err = loadChunks(reader, announcement, state.ChunkCount)
			}
		case api.DetailUndelivered:
			status.Undelivered, err = listFailures(reader, announcement)
		default:
			err = api.Errorf(api.CodeInvalidRequest, "detail is %q, expected %q or %q", detail, api.DetailChunks, api.DetailUndelivered)
		}
		return err
	})
	return status, err
}

// Stats counts the announcements that are not finished.
type Stats struct {
	Held, Released uint64
}

// GetStats returns the current counts.
func (s *Service) GetStats(ctx context.Context) (stats Stats, err error) {
	err = s.options.Store.View(ctx, func(reader store.Reader) (err error) {
		stats, err = LoadStats(reader)
		return err
	})
	return stats, err
}

// LoadStats is GetStats without a Service.
func LoadStats(reader store.Reader) (Stats, error) {
	heldCount, heldErr := store.GetUint(reader, buildStageCountKey(api.StateHeld))
	releasedCount, releasedErr := store.GetUint(reader, buildStageCountKey(api.StateReleased))
	return Stats{heldCount, releasedCount}, errors.Join(heldErr, releasedErr)
}

// update runs the transition of one request. If it succeeds, content and
// recipients, unless nil, replace the stored ones.
func (s *Service) update(ctx context.Context, announcement identifier, content *api.Content, recipients *api.Recipients,
	transition func(State, time.Time) (State, error),
) (status api.AnnouncementStatus, err error) {
	err = s.options.Store.Update(ctx, func(tx *store.Tx) error {
		now := s.options.Clock.Now()
		before, err := loadState(tx, announcement)
		if err != nil {
			return err
		}
		after, err := transition(before, now)
		if err != nil {
			return err
		}
		if !before.Exists() {
			if err := admitAnnouncement(tx, announcement, after); err != nil {
				return err
			}
		}
		if content != nil {
			tx.Set(announcement.buildKey(tableContents), encodeContent(*content))
		}
		if recipients != nil {
			if err := tx.CheckSpace(); err != nil {
				return err
			}
			for chunkIndex, chunk := range recipients.Chunks {
				tx.Set(announcement.buildChunkKey(tableChunks, chunkIndex), encodeChunk(chunk))
			}
			deleteChunkRows(tx, tableChunks, announcement, after.ChunkCount, before.ChunkCount)
		}
		if err := s.applyTransition(tx, announcement, before, after); err != nil {
			return err
		}
		// A release has already delivered to the local recipients.
		after, err = loadState(tx, announcement)
		status = after.GetStatus(now)
		return err
	})
	return status, err
}
