package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/listener"
	"example.org/vostok/internal/relay/replica"
	"example.org/vostok/internal/relay/store"
)

// Entries of the directory of a node of a three-node relay.
const (
	membershipFileName   = "cluster.json"
	replicaDirectoryName = "raft"
)

// ErrNotLeader means that an operation needs the relay's services, which run on
// another node or, during an election, on none.
var ErrNotLeader = replica.ErrNotLeader

func buildReplicaOptions(config Config, options Options) replica.Options {
	return replica.Options{
		MembershipPath: config.resolvePath(membershipFileName),
		StoreDirectory: config.resolvePath(storeDirectoryName),
		Directory:      config.resolvePath(replicaDirectoryName),
		Store:          buildStoreOptions(config, options),
		Dial:           options.DialNode,
	}
}

// bindClusterSocket returns the socket on which the other nodes reach this one.
func (s *Server) bindClusterSocket(membership replica.Membership) (net.Listener, error) {
	if s.options.ClusterListener != nil {
		return s.options.ClusterListener, nil
	}
	socket, err := net.Listen("tcp", cmp.Or(s.config.Listen.Cluster, membership.GetSelf().Address))
	if err != nil {
		return nil, fmt.Errorf("listen as node %d (set listen.cluster if this machine has another address): %w", membership.Node, err)
	}
	return socket, nil
}

// startNode makes the Server a node of a cluster. The public sockets pass their
// connections to the leader, and the services run while this node leads.
func (s *Server) startNode(membership replica.Membership, clusterSocket net.Listener, isFounder bool) error {
	queues := map[network.Service]*listener.Queue{}
	for service, socket := range s.sockets {
		queues[service] = listener.NewQueue(socket.Addr())
	}
	options := buildReplicaOptions(s.config, s.options)
	options.Membership, options.Listener, options.IsFounder = membership, clusterSocket, isFounder
	options.Serve = func(service network.Service, connection net.Conn) {
		if queue := queues[service]; queue != nil {
			queue.Offer(connection)
		} else {
			connection.Close() // Only another node has this port.
		}
	}
	options.CallHandlers = s.listCallHandlers()
	options.Lead = func(ctx context.Context, database *store.Store) error {
		if err := prepareStore(ctx, database, s.config.Domain); err != nil {
			return err
		}
		return s.serveTerm(ctx, database, func(service network.Service) net.Listener { return queues[service].Attach() })
	}
	node, err := replica.Start(options)
	if err != nil {
		return describeStoreError(s.config, err)
	}
	s.node.Store(node)
	go func() {
		// Shrink removes the node before it closes it.
		if <-node.Done(); s.node.Load() == node {
			s.markDone()
		}
	}()
	router := node.NewRouter()
	for service, socket := range s.sockets {
		go routeConnections(socket.Attach(), service, node, router)
	}
	return nil
}

// routeConnections returns when socket is closed.
func routeConnections(socket net.Listener, service network.Service, node *replica.Node, router *replica.Router) {
	for {
		connection, err := socket.Accept()
		if err != nil {
			return
		}
		if node.IsSlow() {
			connection.Close()
			continue
		}
		router.Route(service, connection)
	}
}

// describeMissingServices returns the error for an operation on a node whose
// services are not running.
func (s *Server) describeMissingServices() error {
	node := s.node.Load()
	if node == nil {
		return errors.New("the relay is stopping")
	}
	status := node.GetStatus()
	if leader := status.Nodes[status.Node-1].Leader; leader != 0 && leader != status.Node {
		return fmt.Errorf("%w; run this on node %d (%s)", ErrNotLeader, leader, status.Nodes[leader-1].Address)
	}
	return fmt.Errorf("%w, and no other is known; see `vostok relay node list`", ErrNotLeader)
}

// foundCluster turns database, which it closes, into the store of node 1.
func foundCluster(config Config, database *store.Store, membership replica.Membership) error {
	// In this order, a crash leaves a store that refuses to start alone.
	if err := errors.Join(replica.Found(database), database.Close()); err != nil {
		return err
	}
	return membership.Write(config.resolvePath(membershipFileName))
}
