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

// Address is where a host of a run listens.
type Address struct {
	Host string
	Port int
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

// ParseHosts reads a host list: one HOST or HOST:PORT per line. It ignores empty
// lines, and text from a # to the end of its line.
func ParseHosts(text string) ([]Address, error) {
	var hosts []Address
	seen := map[Address]bool{}
	for index, line := range strings.Split(string(textfile.Decode([]byte(text))), "\n") {
		entry, _, _ := strings.Cut(line, "#")
		if entry = strings.ToLower(strings.TrimSpace(entry)); entry == "" {
			continue
		}
		host, err := parseAddress(entry)
		if err != nil {
			return nil, fmt.Errorf("line %d: %q is not HOST or HOST:PORT: %w", index+1, entry, err)
		}
		if seen[host] {
			return nil, fmt.Errorf("line %d: %s is listed twice", index+1, host)
		}
		hosts, seen[host] = append(hosts, host), true
	}
	if len(hosts) == 0 {
		return nil, fmt.Errorf("the host list is empty")
	}
	return hosts, nil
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
	return Address{host, int(port)}, nil
}
