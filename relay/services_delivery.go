package relay

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/replica"
	"example.org/vostok/internal/relay/store"
)

func (s *Server) buildDeliveryServices(ctx context.Context, set *services) (err error) {
	domain, timeSource, logger := s.config.Domain, s.options.Clock, s.options.Logger
	set.peers = peer.New(peer.Options{
		Domain: domain, Network: s.options.Network, TLSConfig: s.tlsConfig, Logger: logger, UsesP256: s.config.Federation.UseP256, ChargeLink: set.gate.ChargeLink,
	})
	set.transport = federation.New(federation.Options{
		Domain: domain, Network: s.options.Network, Store: s.store, Peers: set.peers, HTTP: set.peers, Signer: s.signer,
	})
	set.slots = queue.NewSlots(timeSource, domain, time.Duration(s.config.Federation.BatchDelay))
	set.queue, err = loadQueue(ctx, queue.Options{
		Domain: domain, Store: s.store, Mailboxes: set.mailboxes, Transport: set.transport, Clock: timeSource, Logger: logger,
		ExpiryClock: set.expiryClock, Slots: set.slots, Memory: set.memory,
	})
	if err != nil {
		return err
	}
	set.receiver = federation.NewReceiver(federation.ReceiverOptions{
		Domain: domain, Store: s.store, Mailboxes: set.mailboxes, Logger: logger, LookupTXT: s.options.Network.LookupTXT,
		MaxMessageBytes: s.config.Limits.MessageBytes, Slots: set.slots, Memory: set.memory, Clock: set.expiryClock,
		NoteRequest: set.queue.NoteRequest, Bounces: set.queue, IsBlocked: set.queue.IsBlocked, WaitForRoom: set.mailboxes.WaitForJournalRoom,
		FindDeliveries: func(ctx context.Context, queries []api.DeliveryQuery) ([][]api.DeliveryAnswer, error) {
			return set.drains.FindDeliveries(ctx, queries) // The drains are built later, because they need the queue.
		},
	})
	set.receiver.Register(set.peers.Handle)
	set.peers.Handle(peer.KindNotice, federation.NewNoticeHandler(set.queue))
	return nil
}

// loadQueue gives the other nodes bodyRepairTimeout to repair a damaged message. One node
// gives its device as long, and then drops the message: accept-damage needs a running relay.
func loadQueue(ctx context.Context, options queue.Options) (*queue.Queue, error) {
	isReplicated, err := replica.IsReplicated(options.Store)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(bodyRepairTimeout); ; {
		isLastAttempt := time.Now().After(deadline)
		options.DropsUnreadable = isLastAttempt && !isReplicated
		loaded, err := queue.New(ctx, options)
		if !errors.Is(err, store.ErrCorrupt) || options.Store.GetDisk().GetDamage().Rows != "" || isLastAttempt {
			return loaded, err
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}
