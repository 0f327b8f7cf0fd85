package budget

import (
	"context"
	"net/netip"

	"example.org/vostok/internal/address"
)

// ipv6ClientBits is the length of the prefix that one subscriber gets at least.
const ipv6ClientBits = 64

// Class says how hard it is to become many owners of one kind.
type Class int8

// The classes, from least to most trusted.
const (
	// Stranger is a client address, which also stands for the new accounts that use it.
	Stranger Class = iota
	// Peer is another relay, as a source or a destination.
	Peer
	// Established is an account that is no longer new.
	Established
	// Internal is work that the relay starts itself.
	Internal

	classCount
)

// Owner is the party that is charged. The zero value is an unknown stranger.
type Owner struct {
	Class Class
	Name  string

	isTransfer bool
}

// ForTransfer returns the owner that is charged for the files that o sends or receives.
func (o Owner) ForTransfer() Owner {
	o.isTransfer = true
	return o
}

// getQueueIndex returns the index in Budget.queues.
func (o Owner) getQueueIndex() int {
	if o.isTransfer {
		return int(classCount + o.Class)
	}
	return int(o.Class)
}

// String returns a key that differs for each owner.
func (o Owner) String() string {
	return [classCount]string{"client ", "peer ", "account ", "relay "}[o.Class] + o.Name
}

// IdentifyClient returns the owner at a "host:port" address: its IPv4 address or
// its IPv6 /64 network.
func IdentifyClient(remoteAddress string) Owner {
	parsed, err := netip.ParseAddrPort(remoteAddress)
	if err != nil {
		return Owner{Class: Stranger, Name: remoteAddress}
	}
	ip := parsed.Addr().Unmap().WithZone("")
	if ip.Is4() {
		return Owner{Class: Stranger, Name: ip.String()}
	}
	return Owner{Class: Stranger, Name: netip.PrefixFrom(ip, ipv6ClientBits).Masked().String()}
}

// IdentifyPeer returns the owner for an authenticated or dialed relay.
func IdentifyPeer(domain string) Owner { return Owner{Class: Peer, Name: domain} }

// IdentifyAccount returns the owner for an established account.
func IdentifyAccount(account address.Address) Owner {
	return Owner{Class: Established, Name: account.String()}
}

type ownerKey struct{}

// WithOwner returns a context whose work is charged to owner.
func WithOwner(ctx context.Context, owner Owner) context.Context {
	return context.WithValue(ctx, ownerKey{}, owner)
}

// GetOwner returns the owner given to WithOwner, or else the relay itself.
func GetOwner(ctx context.Context) Owner {
	if owner, found := ctx.Value(ownerKey{}).(Owner); found {
		return owner
	}
	return Owner{Class: Internal}
}
