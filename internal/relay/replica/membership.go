package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"reflect"
	"strconv"
	"strings"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/textfile"
)

// NodeCount is the number of nodes of a replicated relay. They are numbered
// from 1.
const NodeCount = 3

const (
	membershipVersion = 1
	secretLength      = 32
)

// Member is the machine that has one of the node numbers.
type Member struct {
	// Address is the host and port at which the other nodes reach it.
	Address string `json:"address"`
	// Generation grows each time that the machine is replaced. Nodes refuse a
	// machine of an earlier generation.
	Generation uint64 `json:"generation"`
}

// Members holds node n at index n-1.
type Members [NodeCount]Member

// Membership is what a node knows of its cluster.
type Membership struct {
	Version int `json:"version"`
	// Node is the number of this node.
	Node    uint64  `json:"node"`
	Members Members `json:"members"`
	// Secret is shared by the nodes, and authenticates them to each other.
	Secret []byte `json:"secret"`
	// NextSecret replaces Secret as soon as another node is seen to use it.
	NextSecret []byte `json:"next_secret,omitempty"`
	// MayHaveVoted is set once this node has a copy of the store, and outlives that copy.
	// The replacement of a machine inherits it.
	MayHaveVoted bool `json:"may_have_voted,omitempty"`
	// Retirement says why this machine is no longer a node, and is empty otherwise.
	Retirement string `json:"retirement,omitempty"`
	// AwaitsStop means that the node which has retired this one may not know that yet.
	AwaitsStop bool `json:"awaits_stop,omitempty"`
	// IsLastNode means that a shrink has left only this node, whose store is not detached yet.
	IsLastNode bool `json:"is_last_node,omitempty"`
}

// NewMembership returns the membership of node 1 in a new cluster.
func NewMembership(addresses [NodeCount]string) (Membership, error) {
	membership := Membership{Version: membershipVersion, Node: 1, Secret: generateSecret()}
	for index := range membership.Members {
		membership.Members[index].Generation = 1
	}
	return membership, membership.SetAddresses(addresses)
}

// SetAddresses gives the same machines other addresses, and validates them.
func (m *Membership) SetAddresses(addresses [NodeCount]string) error {
	for index, address := range addresses {
		host, port, err := net.SplitHostPort(address)
		if number, portErr := strconv.ParseUint(port, 10, 16); err == nil && (portErr != nil || number == 0) {
			return fmt.Errorf("address %q of node %d: the port is %q, expected 1 to 65535", address, index+1, port)
		}
		if ip := net.ParseIP(host); ip.IsUnspecified() || ip == nil && strings.ContainsAny(host, " /@,") {
			return fmt.Errorf("address %q of node %d: the other nodes cannot connect to the host %q", address, index+1, host)
		}
		m.Members[index].Address = strings.ToLower(address)
	}
	return m.Validate()
}

// ListAddresses returns the address of node n at index n-1.
func (m Membership) ListAddresses() (addresses [NodeCount]string) {
	for index, member := range m.Members {
		addresses[index] = member.Address
	}
	return addresses
}

// ReadMembership reads the file that Write wrote.
func ReadMembership(path string) (Membership, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return Membership{}, err
	}
	var membership Membership
	if err = json.Unmarshal(data, &membership); err == nil {
		err = membership.Validate()
	}
	if err != nil {
		return Membership{}, fmt.Errorf("%s: %w", path, err)
	}
	return membership, nil
}

// Write replaces the file at path, which only its owner can read.
func (m Membership) Write(path string) error {
	data, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(data, '\n'), 0o600)
}

// Validate returns an error that names the first invalid field.
func (m Membership) Validate() error {
	switch {
	case m.Version != membershipVersion:
		return fmt.Errorf("version is %d, and this program supports version %d", m.Version, membershipVersion)
	case len(m.Secret) != secretLength:
		return fmt.Errorf("secret has %d bytes, expected %d", len(m.Secret), secretLength)
	}
	nodeByAddress := map[string]int{}
	for index, member := range m.Members {
		host, port, err := net.SplitHostPort(member.Address)
		if err == nil && (host == "" || port == "") {
			err = errors.New("expected HOST:PORT")
		}
		if err != nil {
			return fmt.Errorf("address %q of node %d: %w", member.Address, index+1, err)
		}
		if other, found := nodeByAddress[member.Address]; found {
			return fmt.Errorf("nodes %d and %d both have address %s", other, index+1, member.Address)
		}
		nodeByAddress[member.Address] = index + 1
	}
	return CheckNodeNumber(m.Node)
}

// CheckNodeNumber returns an error unless node is between 1 and NodeCount.
func CheckNodeNumber(node uint64) error {
	if node < 1 || node > NodeCount {
		return fmt.Errorf("node is %d, expected 1 to %d", node, NodeCount)
	}
	return nil
}

// GetSelf returns the member that this node is.
func (m Membership) GetSelf() Member { return m.Members[m.Node-1] }

// GetMembership returns the current membership.
func (n *Node) GetMembership() Membership {
	n.membershipMutex.Lock()
	defer n.membershipMutex.Unlock()
	return n.options.Membership
}

// updateMembership stores what edit changes, and disconnects replaced machines.
func (n *Node) updateMembership(edit func(*Membership)) error {
	n.membershipMutex.Lock()
	defer n.membershipMutex.Unlock()
	previous := n.options.Membership
	next := previous
	if edit(&next); reflect.DeepEqual(next, previous) {
		return nil
	}
	if err := next.Write(n.options.MembershipPath); err != nil {
		return err
	}
	n.options.Membership = next
	for id, remote := range n.peers {
		if next.Members[id-1].Generation != previous.Members[id-1].Generation {
			remote.inbound.replace(nil)
			remote.outbound.replace(nil)
		}
	}
	return nil
}

// mergeMembers records the replacements that a peer knows of, and its own
// address. What it says of the address of any other node may be a typing error.
// If this node has been replaced, it stops.
func (n *Node) mergeMembers(received greeting) error {
	if self := received.Members[n.id-1]; self.Generation > n.GetMembership().GetSelf().Generation {
		err := errors.New(describeReplacement(n.id, self.Address))
		n.cancel(err)
		return err
	}
	return n.updateMembership(func(m *Membership) {
		for index, member := range received.Members {
			if known := m.Members[index].Generation; member.Generation > known || member.Generation == known && uint64(index+1) == received.Node {
				m.Members[index] = member
			}
		}
	})
}

func describeReplacement(id uint64, address string) string {
	return fmt.Sprintf("node %d was replaced by the machine at %s", id, address)
}
