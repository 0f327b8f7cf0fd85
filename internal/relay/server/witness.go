package server

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/replica"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
)

const defaultWitnessTimeout = 2 * time.Second

func (s *Server) buildWitnessOptions() witness.Options {
	return witness.Options{
		Store: s.store, Domain: s.config.Domain, Secret: s.signer.GetIssuerKey(), KnownRelays: s.config.listRecordRelays(s.options.Network), Clock: s.options.Clock, Logger: s.options.Logger,
		CheckTimeout: cmp.Or(s.options.WitnessTimeout, defaultWitnessTimeout),
	}
}

// checkWitnesses precedes the services of a one-node relay. A store without accounts has no UID to
// reuse, so a new relay waits for nobody.
func (s *Server) checkWitnesses(ctx context.Context) error {
	var isEmpty bool
	err := s.store.View(ctx, func(reader store.Reader) (err error) {
		isEmpty, err = account.IsTableEmpty(reader)
		return err
	})
	if err != nil || isEmpty {
		return err
	}
	transport := s.options.Network.NewHTTPTransport()
	defer transport.CloseIdleConnections()
	return witness.Check(ctx, s.buildWitnessOptions(), api.NewClient(transport).GetRecord, mailbox.ContinueAbove)
}

// newWitnessTask returns the task that publishes the store's generation, and stops a superseded relay.
func (s *Server) newWitnessTask(set *services) func(context.Context) error {
	publisher := witness.Publisher{
		Options: s.buildWitnessOptions(), UIDSkip: set.mailboxes.GetUIDSkip(), Exchange: set.records.ExchangeBatch, SuggestRelays: set.records.GetDirectory().Suggest,
	}
	return func(ctx context.Context) (err error) {
		if publisher.IsCluster, err = replica.IsReplicated(publisher.Store); err != nil {
			return err
		}
		if err = publisher.Run(ctx); err != nil {
			s.stopCause.Store(new(fmt.Errorf("stop serving: %w", err)))
			s.markDone()
		}
		return err
	}
}
