package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/governor"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/account"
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

// checkWitnesses precedes the services of a one-node relay. A new store is no copy, even if an earlier
// installation had the same keys, so it waits for nobody.
func (s *Server) checkWitnesses(ctx context.Context) error {
	var isNew bool
	err := s.store.View(ctx, func(reader store.Reader) error {
		isEmpty, accountErr := account.IsTableEmpty(reader)
		hasGeneration, generationErr := witness.HasGeneration(reader)
		isNew = isEmpty && !hasGeneration
		return errors.Join(accountErr, generationErr)
	})
	if s.ignoresWitnesses = isNew || s.options.WitnessTimeout < 0; err != nil || s.ignoresWitnesses {
		return err
	}
	transport := s.options.Network.NewHTTPTransport()
	defer transport.CloseIdleConnections()
	startedAt := time.Now()
	err = witness.Check(ctx, s.buildWitnessOptions(), api.NewClient(transport).GetRecord)
	s.witnessCheckDuration.Store(int64(time.Since(startedAt)))
	if outdated, isOutdated := errors.AsType[*witness.OutdatedError](err); isOutdated {
		return s.continueAbove(ctx, outdated)
	}
	return err
}

func isMinimalStore(ctx context.Context, database *store.Store) (isMinimal bool, err error) {
	err = database.ViewLocal(ctx, func(reader store.Reader) (err error) {
		isMinimal, err = account.IsMinimal(reader)
		return err
	})
	return isMinimal, err
}

// continueAbove seals a one-node copy from before Minimize instead.
func (s *Server) continueAbove(ctx context.Context, outdated *witness.OutdatedError) error {
	isMinimal, err := isMinimalStore(ctx, s.store)
	if err != nil {
		return err
	}
	if outdated.IsMinimal() && !isMinimal && s.node.Load() == nil && !s.wasUnsealed {
		return cmp.Or(s.config.writeSeal(), s.config.checkNotSealed())
	}
	return outdated.ContinueAbove(ctx, s.buildWitnessOptions(), recordWitnessedLoss)
}

// newWitnessTask returns the task that publishes the store's generation, and acts if the store is an old copy.
func (s *Server) newWitnessTask(set *services) func(context.Context) error {
	publisher := witness.Publisher{
		Options: s.buildWitnessOptions(), OverwritesRecords: s.ignoresWitnesses,
		Exchange: set.records.ExchangeBatch, SuggestRelays: set.records.GetDirectory().Suggest,
	}
	publisher.UIDSkip = set.mailboxes.GetUIDSkip()
	return func(ctx context.Context) (err error) {
		if set.copies != nil {
			set.goroutines.Go(func() { set.copies.Run(ctx) })
		}
		if publisher.IsCluster, err = replica.IsReplicated(publisher.Store); err != nil {
			return err
		}
		if publisher.IsMinimal, err = isMinimalStore(ctx, publisher.Store); err != nil {
			return err
		}
		checks, checkCtx := errgroup.WithContext(ctx)
		checks.Go(func() error { return publisher.Run(checkCtx) })
		if set.copies != nil && !s.ignoresWitnesses {
			checks.Go(func() error { return set.copies.CheckPositions(checkCtx) })
		}
		if set.copies != nil && publisher.IsCluster {
			checks.Go(func() error { return set.copies.PublishPositions(checkCtx) })
		}
		err = checks.Wait()
		if outdated, isOutdated := errors.AsType[*witness.OutdatedError](err); isOutdated {
			if publisher.IsCluster {
				set.outdated <- outdated
			} else {
				s.background.Go(func() { s.restartAbove(set, outdated) })
			}
			<-ctx.Done()
		} else if err != nil {
			s.stopServing(err)
		}
		return err
	}
}

// serveTerm runs the services of a leader until ctx ends. If all three stores are old copies, it
// restarts them above the UIDs of the later ones.
func (s *Server) serveTerm(ctx context.Context, database *store.Store, attach func(network.Service) net.Listener) error {
	governor.ExpectBurst() // A follower runs on few processors, and all users are waiting.
	for {
		start := time.Now()
		set, err := s.activateServices(ctx, database, attach)
		if err != nil {
			return err
		}
		s.options.Logger.Info("the leader's services have started", "duration", time.Since(start).Round(time.Millisecond))
		select {
		case <-ctx.Done():
			return s.deactivateServices()
		case outdated := <-set.outdated:
			if err := s.stopAndContinueAbove(ctx, outdated); err != nil {
				return err
			}
		}
	}
}

func (s *Server) stopAndContinueAbove(ctx context.Context, outdated *witness.OutdatedError) error {
	if err := s.deactivateServices(); err != nil {
		return err
	}
	return s.continueAbove(ctx, outdated)
}

// restartAbove replaces the set of a one-node relay with services that continue above the UIDs of a later copy.
func (s *Server) restartAbove(set *services, outdated *witness.OutdatedError) {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	s.servicesMutex.RLock()
	isCurrent := s.services == set
	s.servicesMutex.RUnlock()
	if !isCurrent {
		return
	}
	ctx := context.Background()
	err := s.stopAndContinueAbove(ctx, outdated)
	if err == nil {
		_, err = s.activateServices(ctx, s.store, s.attachSocket)
	}
	if err != nil {
		s.stopServing(err)
	}
}

func (s *Server) stopServing(cause error) {
	s.stopCause.Store(new(fmt.Errorf("stop serving: %w", cause)))
	s.markDone()
}
