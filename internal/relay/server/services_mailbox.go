package server

import (
	"time"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/shutdown"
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
