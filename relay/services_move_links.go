package relay

import (
	"example.org/vostok/internal/relay/movelink"
	"example.org/vostok/internal/relay/peer"
)

func (s *Server) buildMoveLinkService(set *services) {
	set.moveLinks = movelink.New(movelink.Options{
		Store: s.store, Accounts: set.accounts, Mailboxes: set.mailboxes, Drains: set.drains, Shutdown: set.shutdown, Gate: set.gate, Peers: set.peers,
		Clock: s.options.Clock, ExpiryClock: set.expiryClock, Logger: s.options.Logger, Secret: s.signer.GetIssuerKey(),
	})
	set.peers.Handle(peer.KindMoveLink, set.moveLinks.ServePeer)
}
