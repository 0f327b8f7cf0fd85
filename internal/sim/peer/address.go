package peer

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"example.org/vostok/internal/textfile"
)

// DefaultPort is the port of a host whose entry names none.
const DefaultPort = 7000

// Role restricts what a host runs. The zero value means users and relays.
type Role string

// The roles, as a host list spells them.
const (
	RoleUsers  Role = "users"
	RoleRelays Role = "relays"
)

// Address is where a host of a run listens, and what it runs.
type Address struct {
	Host string
	Port int
	Role Role
	// Relay is the number of the only relay of which the host runs a node, or 0.
	Relay int
}

// ListUserHosts returns the indexes of the hosts that run users. An empty list is one host.
func ListUserHosts(hosts []Address) (indexes []int) {
	for index, host := range hosts {
		if host.Role != RoleRelays {
			indexes = append(indexes, index)
		}
	}
	if len(hosts) == 0 {
		return []int{0}
	}
	return indexes
}

// String returns HOST:PORT.
func (a Address) String() string { return net.JoinHostPort(a.Host, strconv.Itoa(a.Port)) }

// GetListenHost returns the host part of the host's listen addresses: a
// loopback address itself, and otherwise the empty string for all interfaces.
func (a Address) GetListenHost() string {
	if parsed, err := netip.ParseAddr(a.Host); a.Host == "localhost" || err == nil && parsed.IsLoopback() {
		return a.Host
	}
	return ""
}

// ParseHosts reads a host list: one HOST or HOST:PORT per line, optionally followed by
// "users", "relays" or "relay=NUMBER". It ignores empty lines, and text from a # to the end of its line.
func ParseHosts(text string) ([]Address, error) {
	var hosts []Address
	seen := map[string]bool{}
	for index, line := range strings.Split(string(textfile.Decode([]byte(text))), "\n") {
		entry, _, _ := strings.Cut(line, "#")
		if entry = strings.ToLower(strings.TrimSpace(entry)); entry == "" {
			continue
		}
		fields := strings.Fields(entry)
		host, err := parseAddress(fields[0])
		if err != nil {
			return nil, fmt.Errorf("line %d: %q is not HOST or HOST:PORT: %w", index+1, entry, err)
		}
		if host.Role, host.Relay, err = parseRole(strings.Join(fields[1:], " ")); err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		if seen[host.String()] {
			return nil, fmt.Errorf("line %d: %s is listed twice", index+1, host)
		}
		hosts, seen[host.String()] = append(hosts, host), true
	}
	if len(hosts) == 0 {
		return nil, fmt.Errorf("the host list is empty")
	}
	if len(ListUserHosts(hosts)) == 0 {
		return nil, fmt.Errorf("no host of the list runs users")
	}
	return hosts, nil
}

func parseRole(text string) (role Role, relay int, err error) {
	if role := Role(text); role == "" || role == RoleUsers || role == RoleRelays {
		return role, 0, nil
	}
	number, hasPrefix := strings.CutPrefix(text, "relay=")
	if relay, err = strconv.Atoi(number); !hasPrefix || err != nil || relay < 1 {
		return "", 0, fmt.Errorf("role is %q, expected users, relays or relay=NUMBER", text)
	}
	return RoleRelays, relay, nil
}

func parseAddress(entry string) (Address, error) {
	if !strings.Contains(entry, ":") {
		entry += ":" + strconv.Itoa(DefaultPort)
	}
	host, portText, err := net.SplitHostPort(entry)
	if err != nil {
		return Address{}, err
	}
	if host == "" || strings.Trim(host, "abcdefghijklmnopqrstuvwxyz0123456789.-_:") != "" {
		return Address{}, fmt.Errorf("invalid host name %q", host)
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return Address{}, fmt.Errorf("port is %q, expected 1 to 65535", portText)
	}
	return Address{Host: host, Port: int(port)}, nil
}
