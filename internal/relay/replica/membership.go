package replica

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"

	"example.org/vostok/internal/atomicfile"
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

// merge takes over the later generations of other, and reports whether m changed.
func (m *Members) merge(other Members) (changed bool) {
	for index, member := range other {
		// Two concurrent replacements of one node converge on one address.
		if current := m[index]; member.Generation > current.Generation ||
			member.Generation == current.Generation && member.Address > current.Address {
			m[index], changed = member, true
		}
	}
	return changed
}

// Membership is what a node knows of its cluster.
type Membership struct {
	Version int `json:"version"`
	// Node is the number of this node.
	Node    uint64  `json:"node"`
	Members Members `json:"members"`
	// Secret is shared by the nodes, and authenticates them to each other.
	Secret []byte `json:"secret"`
}

// NewMembership returns the membership of node 1 in a new cluster.
func NewMembership(addresses [NodeCount]string) (Membership, error) {
	membership := Membership{Version: membershipVersion, Node: 1, Secret: make([]byte, secretLength)}
	_, _ = rand.Read(membership.Secret) // crypto/rand.Read never fails.
	for index, address := range addresses {
		membership.Members[index] = Member{Address: address, Generation: 1}
	}
	return membership, membership.Validate()
}

// ReadMembership reads the file that Write wrote.
func ReadMembership(path string) (Membership, error) {
	data, err := os.ReadFile(path)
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
