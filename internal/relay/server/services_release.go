package server

import (
	"context"
	"time"

	"example.org/vostok/internal/relay/holder"
	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/outbox"
	"example.org/vostok/internal/relay/queue"
)

func (s *Server) buildReleaseServices(ctx context.Context, set *services) (err error) {
	domain, timeSource, logger := s.config.Domain, s.options.Clock, s.options.Logger
	set.outbox = outbox.New(outbox.Options{
		Domain: domain, Store: s.store, Queue: set.queue, Clock: timeSource, Logger: logger,
		RestartGrace: time.Duration(s.config.Outbox.RestartGrace),
	})
	set.queue.HandleResults(queue.KindAnnouncement, set.outbox.RecordOutcomes)
	if err := s.buildRecordService(ctx, set); err != nil {
		return err
	}
	set.routes = append(set.routes, httpd.AnnouncementAPI{Outbox: set.outbox, Gate: set.gate}.ListRoutes()...)
	set.routes = append(set.routes, httpd.RecordAPI{Records: set.records}.ListRoutes()...)
	set.holder, err = holder.New(ctx, holder.Options{
		Domain: domain, Store: s.store, Queue: set.queue, Records: set.records, GetEpoch: set.mailboxes.GetEpoch,
		Clock: timeSource, ExpiryClock: set.expiryClock, Logger: logger,
	})
	set.routes = append(set.routes, httpd.UploadAPI{Holder: set.holder, Records: set.records, Gate: set.gate}.ListRoutes()...)
	return err
}

// countUnfinishedChanges counts the uploads together with the announcements of older clients.
func (set *services) countUnfinishedChanges(ctx context.Context) (holder.Stats, error) {
	uploads := set.holder.GetStats()
	announcements, err := set.outbox.GetStats(ctx)
	return holder.Stats{Held: uploads.Held + announcements.Held, Released: uploads.Released + announcements.Released}, err
}
