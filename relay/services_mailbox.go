package relay

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/deliveries"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/importer"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/slot"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
)

// bodyRepairTimeout is how long a leader waits for the repair of its queue before it hands over.
const bodyRepairTimeout = 30 * time.Second

// mailboxMemoryDivisor sets the share of the memory for the mailboxes' headers and journal,
// and drainMemoryDivisor that for the targets of drains.
const mailboxMemoryDivisor, drainMemoryDivisor = 12, 48

func (s *Server) buildMailboxServices(ctx context.Context, set *services) error {
	set.retention = s.config.Retention
	if isMinimal, err := isMinimalStore(ctx, s.store); err != nil {
		return err
	} else if isMinimal {
		set.retention = set.retention.extendForMinimalRelay()
	}
	set.moveSlots = slot.New(s.options.Clock, s.config.Domain)
	set.accounts = account.New(account.Dependencies{
		Store: s.store, Clock: set.expiryClock, Domain: s.config.Domain, Gate: set.gate, FormatAdvice: shutdown.FormatAdvice, IssuerKey: s.signer.GetIssuerKey(),
		Slots: set.moveSlots,
	})
	dependencies := mailbox.Dependencies{
		Store: s.store, Accounts: set.accounts, Clock: s.options.Clock, ExpiryClock: set.expiryClock, Logger: s.options.Logger,
		Limits: set.retention.buildMailboxLimits(s.getLimits()), GetClosingDate: shutdown.GetClosingDate, MemoryBytes: s.config.Limits.GetMemoryBytes() / mailboxMemoryDivisor,
		RunLookups: set.gate.RunLookups, DeleteChatMarks: federation.DeleteChatMarks,
	}
	set.mailboxes = mailbox.New(dependencies)
	set.routes = append(set.routes, httpd.FetchedIDsAPI{Store: s.store, Mailboxes: set.mailboxes, Gate: set.gate}.ListRoutes()...)
	return errors.Join(s.store.View(ctx, importer.CheckFinished), s.skipReservedUIDs(ctx))
}

// loadMailboxesAndQueue runs the two long loads of a start concurrently. The queue uses the mailboxes only once it runs.
func (s *Server) loadMailboxesAndQueue(ctx context.Context, set *services) error {
	loads, ctx := errgroup.WithContext(ctx)
	loads.Go(func() error { return set.mailboxes.Load(ctx) })
	loads.Go(func() error { return s.buildDeliveryServices(ctx, set) })
	if err := loads.Wait(); err != nil {
		return err
	}
	s.recordUIDSkip(set.mailboxes.GetUIDSkip())
	return nil
}

func (s *Server) buildDrainServices(set *services) {
	logger := s.options.Logger
	var prober *deliveries.Service
	set.drains = drain.New(drain.Options{
		QueryMailbox: func(ctx context.Context, recipient address.Address, ids []api.DeliveryID) []api.DeliveryAnswer {
			return prober.QueryMailbox(ctx, recipient, ids)
		},
		Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Queue: set.queue, Clock: set.expiryClock, Logger: logger,
		Duration: time.Duration(s.config.Retention.Drain), AdmitRecipients: set.gate.AdmitCopies, GetClosingDate: shutdown.GetClosingDate,
		GetClosingExpiry: shutdown.GetClosingExpiry,
		MemoryBytes:      s.config.Limits.GetMemoryBytes() / drainMemoryDivisor,
	})
	prober = deliveries.New(s.buildDeliveriesOptions(set)) // It needs the drains.
	set.queue.WatchLosses(set.drains.NoteLoss)
	set.routes = append(set.routes, httpd.DrainAPI{Drains: set.drains}.ListRoutes()...)
	set.shutdown = shutdown.New(shutdown.Options{
		Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Drains: set.drains,
		Queue: set.queue, Clock: s.options.Clock, ExpiryClock: set.expiryClock, Logger: logger,
	})
}

func loadExpiryClock(ctx context.Context, database *store.Store, wall *clock.Clock) (*clock.Clock, error) {
	var last uptime.Reading
	err := database.View(ctx, func(reader store.Reader) (err error) {
		if last, err = uptime.Load(reader); err == nil && last.Time.IsZero() {
			var bound time.Time
			if bound, err = mailbox.GetLatestActivity(reader); wall.Now().After(bound) {
				last.Time = bound
			}
		}
		return err
	})
	return uptime.Resume(wall, last), err
}
