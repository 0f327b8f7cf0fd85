package server

import (
	"time"

	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/outbox"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/records"
)

func (s *Server) buildReleaseServices(set *services) {
	domain, timeSource, logger := s.config.Domain, s.options.Clock, s.options.Logger
	set.outbox = outbox.New(outbox.Options{
		Domain: domain, Store: s.store, Queue: set.queue, Clock: timeSource, Logger: logger,
		RestartGrace: time.Duration(s.config.Outbox.RestartGrace),
	})
	set.queue.HandleResults(queue.KindAnnouncement, set.outbox.RecordOutcomes)
	set.records = records.New(records.Options{
		Domain: domain, Store: s.store, Peers: set.peers, Clock: timeSource, Logger: logger,
		VoucherQuotaBytes: s.config.Records.QuotaBytes,
	})
	set.routes = append(set.routes, httpd.AnnouncementAPI{Outbox: set.outbox, Gate: set.gate}.ListRoutes()...)
	set.routes = append(set.routes, httpd.RecordAPI{Records: set.records}.ListRoutes()...)
}
