package relay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/replica"
	"example.org/vostok/internal/relay/store"
)

const (
	adminShrinkPath   = "/v1/cluster/shrink"
	adminContinuePath = "/v1/cluster/continue"
)

// ShrinkOptions configure [Server.Shrink].
type ShrinkOptions struct {
	// OnlyIfGrowing refuses once the other nodes have a vote.
	OnlyIfGrowing bool `json:"only_if_growing"`
}

// ShrinkResult is the result of [Server.Shrink].
type ShrinkResult struct {
	// UnreachableNodes could not be told to stop. They cannot serve without this node.
	UnreachableNodes []uint64 `json:"unreachable_nodes"`
}

// Shrink makes this node, which must be the leader, a one-node relay with every
// confirmed write. The other nodes stop, and refuse to start again. Connections
// are dropped once.
func (s *Server) Shrink(ctx context.Context, options ShrinkOptions) (result ShrinkResult, err error) {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	node := s.node.Load()
	if node == nil {
		return result, errOneNode
	}
	// An interrupted command must not leave the node without its peers.
	ctx = context.WithoutCancel(ctx)
	if result.UnreachableNodes, err = node.RetirePeers(ctx, options.OnlyIfGrowing); errors.Is(err, ErrNotLeader) {
		return result, s.describeMissingServices()
	} else if err != nil {
		return result, err
	}
	s.node.Store(nil)
	if err = node.Close(); err == nil {
		err = s.finishShrink(ctx)
	}
	if err != nil {
		s.closeErr = fmt.Errorf("shrink to one node (finish with `vostok relay node detach --others-are-gone --accept-loss`): %w", err)
		s.markDone()
	}
	return result, s.closeErr
}

// finishShrink starts the last node, which is closed, as a one-node relay.
func (s *Server) finishShrink(ctx context.Context) error {
	// RetirePeers has verified the store.
	if err := replica.Detach(ctx, buildReplicaOptions(s.config, s.options), replica.AcceptLoss); err != nil {
		return err
	}
	crashpoint.Reach("relay.shrink.after-detach")
	if err := removeMembership(s.config); err != nil {
		return err
	}
	return s.startAlone(ctx)
}

// resumeShrink finishes a shrink whose process has ended after a peer had retired.
func (s *Server) resumeShrink(ctx context.Context, membership replica.Membership) error {
	options := buildReplicaOptions(s.config, s.options)
	options.Membership = membership
	s.options.Logger.Warn("finishing an interrupted shrink; remove the other machines from the domain's A and AAAA records",
		"unreachable_nodes", replica.StopPeers(ctx, options))
	return s.finishShrink(ctx)
}

// Shrink is Server.Shrink for the node that runs in directory.
func Shrink(ctx context.Context, directory string, options ShrinkOptions) (ShrinkResult, error) {
	return postAdmin[ShrinkResult](ctx, directory, adminShrinkPath, options)
}

// ContinueWithTwoNodes lets this node and its running peer serve although the
// third has not answered since they started. It returns that node's number.
func (s *Server) ContinueWithTwoNodes(ctx context.Context, options ...NodeOption) (uint64, error) {
	node := s.node.Load()
	if node == nil {
		return 0, errOneNode
	}
	return node.ContinueWithout(ctx, selectLossPolicy(options))
}

// ContinueWithTwoNodes is Server.ContinueWithTwoNodes for the node that runs in directory.
func ContinueWithTwoNodes(ctx context.Context, directory string, options ...NodeOption) (uint64, error) {
	return postAdmin[uint64](ctx, directory, adminContinuePath, continueRequest{options})
}

type continueRequest struct {
	Options []NodeOption `json:"options,omitempty"`
}

// Detach turns the stopped node in directory into a one-node relay. It is the
// way back when the other nodes are lost, and refuses while one of them answers.
// They must never start again, and whatever only they had is gone. So it needs
// AcceptLoss; without that, its error describes the store.
func Detach(directory string, options ...NodeOption) error {
	return DetachWithOptions(context.Background(), directory, Options{}, options...)
}

// DetachWithOptions is Detach with the relay's own way to reach its nodes.
func DetachWithOptions(ctx context.Context, directory string, options Options, nodeOptions ...NodeOption) error {
	config, err := LoadConfig(directory)
	if err != nil {
		return err
	}
	replicaOptions := buildReplicaOptions(config, options)
	// The file is missing after a crash during Grow or Detach.
	if replicaOptions.Membership, err = replica.ReadMembership(replicaOptions.MembershipPath); err == nil {
		if running := replica.ListRunningPeers(ctx, replicaOptions); len(running) > 0 {
			return fmt.Errorf("node %d is running at %s, so the domain would have two relays; see `vostok relay node shrink`, `continue` and `replace`",
				running[0], replicaOptions.Membership.Members[running[0]-1].Address)
		}
		if reason := replicaOptions.Membership.Retirement; reason != "" {
			return fmt.Errorf("%s, so the domain would have two relays", reason)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := replica.Detach(ctx, replicaOptions, selectLossPolicy(nodeOptions)); err != nil {
		return describeStoreError(config, err)
	}
	// The lost nodes may have assigned UIDs that this one would assign again.
	database, err := openStore(ctx, config, options)
	if err != nil {
		return err
	}
	err = database.Update(ctx, func(tx *store.Tx) error {
		_, err := recordTakeover(tx, 0)
		return err
	})
	if err := errors.Join(err, database.Close()); err != nil {
		return err
	}
	return removeMembership(config)
}

func removeMembership(config Config) error {
	if err := os.RemoveAll(config.resolvePath(membershipFileName)); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(config.Directory)
}

// SetNodeAddresses changes the addresses at which the stopped node in directory
// listens and looks for its peers. A peer that it reaches learns its address.
func SetNodeAddresses(ctx context.Context, directory string, addresses [NodeCount]string) error {
	config, err := LoadConfig(directory)
	if err != nil {
		return err
	}
	if _, err := GetStatus(ctx, directory); !errors.Is(err, ErrNotRunning) {
		return fmt.Errorf("the node in %s is running; stop it first", directory)
	}
	path := config.resolvePath(membershipFileName)
	membership, err := replica.ReadMembership(path)
	if errors.Is(err, fs.ErrNotExist) {
		return errOneNode
	} else if err != nil {
		return err
	}
	if err := membership.SetAddresses(addresses); err != nil {
		return err
	}
	return membership.Write(path)
}
