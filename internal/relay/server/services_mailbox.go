package server

import (
	"context"
	"time"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
)

func (s *Server) buildMailboxServices(set *services) {
	domain, timeSource, logger := s.config.Domain, s.options.Clock, s.options.Logger
	set.accounts = account.New(account.Dependencies{Store: s.store, Clock: timeSource, Domain: domain, Gate: set.gate})
	set.mailboxes = mailbox.New(mailbox.Dependencies{
		Store: s.store, Accounts: set.accounts, Clock: timeSource, Logger: logger, Limits: s.config.getMailboxLimits(),
	})
}

func (s *Server) buildDrainServices(set *services) {
	timeSource, logger := s.options.Clock, s.options.Logger
	set.drains = drain.New(drain.Options{
		Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Queue: set.queue, Clock: timeSource, Logger: logger,
		Duration: time.Duration(s.config.Retention.Drain),
	})
	set.routes = append(set.routes, httpd.DrainAPI{Drains: set.drains}.ListRoutes()...)
	set.shutdown = shutdown.New(shutdown.Options{Store: s.store, Accounts: set.accounts, Queue: set.queue, Clock: timeSource, Logger: logger})
}

func (s *Server) resumeExpiryClock(ctx context.Context, set *services) error {
	return s.store.View(ctx, func(reader store.Reader) error {
		last, err := uptime.Load(reader)
		if err == nil && last.Time.IsZero() {
			var bound time.Time
			if bound, err = mailbox.GetLatestActivity(reader); s.options.Clock.Now().After(bound) {
				last.Time = bound
			}
		}
		set.expiryClock = uptime.Resume(s.options.Clock, last.Time)
		return err
	})
}
