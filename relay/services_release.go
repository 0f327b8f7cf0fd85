package relay

import (
	"context"

	"example.org/vostok/internal/relay/deliveries"
	"example.org/vostok/internal/relay/holder"
	"example.org/vostok/internal/relay/httpd"
)

// buildDeliveriesOptions leaves out the holder.
func (s *Server) buildDeliveriesOptions(set *services) deliveries.Options {
	return deliveries.Options{
		Domain: s.config.Domain, Store: s.store, Queue: set.queue, Clock: s.options.Clock,
		FindStored: set.drains.FindDeliveries, QueryRelay: set.transport.QueryDeliveries,
	}
}

func (s *Server) buildReleaseServices(ctx context.Context, set *services) (err error) {
	domain, timeSource, logger := s.config.Domain, s.options.Clock, s.options.Logger
	if err := s.buildRecordService(ctx, set); err != nil {
		return err
	}
	set.routes = append(set.routes, httpd.RecordAPI{Records: set.records}.ListRoutes()...)
	set.holder, err = holder.New(ctx, holder.Options{
		Domain: domain, Store: s.store, Queue: set.queue, Records: set.records, GetIncarnation: set.mailboxes.GetIncarnation,
		Clock: timeSource, ExpiryClock: set.expiryClock, Logger: logger, QueryDeliveries: deliveries.New(s.buildDeliveriesOptions(set)).Answer,
	})
	set.routes = append(set.routes, httpd.UploadAPI{Accounts: set.accounts, Holder: set.holder, Records: set.records, Gate: set.gate}.ListRoutes()...)
	return err
}
