package server

import (
	"context"
	"time"

	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

func (s *Server) buildDeliveryServices(ctx context.Context, set *services) (err error) {
	domain, timeSource, logger := s.config.Domain, s.options.Clock, s.options.Logger
	set.peers = peer.New(peer.Options{
		Domain: domain, Network: s.options.Network, TLSConfig: s.tlsConfig, Logger: logger, UsesP256: s.config.Federation.UseP256,
	})
	set.transport = federation.New(federation.Options{Domain: domain, Network: s.options.Network, Store: s.store, Peers: set.peers, HTTP: set.peers, Signer: s.signer})
	set.slots = queue.NewSlots(timeSource, domain, time.Duration(s.config.Federation.BatchDelay))
	set.queue, err = queue.New(ctx, queue.Options{
		Domain: domain, Store: s.store, Mailboxes: set.mailboxes, Transport: set.transport, Clock: timeSource, Logger: logger,
		ExpiryClock: set.expiryClock, Slots: set.slots, Memory: set.memory,
	})
	if err != nil {
		return err
	}
	set.receiver = federation.NewReceiver(federation.ReceiverOptions{
		Domain: domain, Store: s.store, Mailboxes: set.mailboxes, Logger: logger, LookupTXT: s.options.Network.LookupTXT,
		MaxMessageBytes: s.config.Limits.MessageBytes, Slots: set.slots, Memory: set.memory, Clock: set.expiryClock,
		IsBlocked: set.queue.IsBlocked, HasForwardedAll: func(ctx context.Context) bool { return hasForwardedAll(ctx, s.store, set) },
	})
	set.receiver.Register(set.peers.Handle)
	set.peers.Handle(peer.KindNotice, federation.NewNoticeHandler(set.queue))
	return nil
}

// hasForwardedAll reports whether the relay is closing, and no mail waits in a drain's
// backlog or as a forward in the queue.
func hasForwardedAll(ctx context.Context, database *store.Store, set *services) bool {
	// The empty transaction waits until the queue has counted what the drains have committed.
	return set.drains.HasForwardedAll() && set.queue.Stats().PendingForwards == 0 &&
		database.Update(ctx, func(*store.Tx) error { return nil }) == nil && set.queue.Stats().PendingForwards == 0
}
