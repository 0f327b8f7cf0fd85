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

// bodyRepairTimeout is how long the other nodes get to repair a damaged message.
const bodyRepairTimeout = 30 * time.Second

func (s *Server) buildMailboxServices(ctx context.Context, set *services) error {
	set.accounts = account.New(account.Dependencies{Store: s.store, Clock: set.expiryClock, Domain: s.config.Domain, Gate: set.gate})
	dependencies := mailbox.Dependencies{
		Store: s.store, Accounts: set.accounts, Clock: s.options.Clock, ExpiryClock: set.expiryClock, Logger: s.options.Logger,
		Limits: s.config.getMailboxLimits(), GetClosingDate: shutdown.GetClosingDate,
	}
	if s.node.Load() != nil {
		dependencies.RepairTimeout = bodyRepairTimeout
	}
	set.mailboxes = mailbox.New(dependencies)
	return set.mailboxes.Load(ctx)
}

func (s *Server) buildDrainServices(set *services) {
	logger := s.options.Logger
	set.drains = drain.New(drain.Options{
		Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Queue: set.queue, Clock: set.expiryClock, Logger: logger,
		Duration: time.Duration(s.config.Retention.Drain), AdmitRecipients: set.gate.AdmitCopies, GetClosingDate: shutdown.GetClosingDate,
	})
	set.routes = append(set.routes, httpd.DrainAPI{Drains: set.drains}.ListRoutes()...)
	set.shutdown = shutdown.New(shutdown.Options{Store: s.store, Accounts: set.accounts, Queue: set.queue, Clock: s.options.Clock, Logger: logger})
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
