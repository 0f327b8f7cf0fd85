package server

import (
	"context"
	"time"

	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
)

func (s *Server) buildDeliveryServices(ctx context.Context, set *services) (err error) {
	domain, timeSource, logger := s.config.Domain, s.options.Clock, s.options.Logger
	set.peers = peer.New(peer.Options{
		Domain: domain, Network: s.options.Network, TLSConfig: s.tlsConfig, Logger: logger, UsesP256: s.config.Federation.UseP256,
	})
	set.transport = federation.New(federation.Options{Domain: domain, Network: s.options.Network, Peers: set.peers, HTTP: set.peers, Signer: s.signer})
	set.slots = queue.NewSlots(timeSource, domain, time.Duration(s.config.Federation.BatchDelay))
	set.queue, err = queue.New(ctx, queue.Options{
		Domain: domain, Store: s.store, Mailboxes: set.mailboxes, Transport: set.transport, Clock: timeSource, Logger: logger,
		Slots: set.slots,
	})
	return err
}
