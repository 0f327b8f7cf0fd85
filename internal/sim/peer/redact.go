package peer

import (
	"context"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// maxConcurrentLookups limits the lookups of RedactAddresses.
const maxConcurrentLookups = 16

// Each pattern matches what may be an IP address or a host name, and then an optional port.
var (
	ipPattern   = regexp.MustCompile(`(\b\d+(?:\.\d+){3}\b|\[[[:xdigit:]:.]+(?:%\w+)?\]|\b(?:[[:xdigit:]]{0,4}:){2,7}[[:xdigit:]]{1,4}\b)(?::(\d+))?`)
	namePattern = regexp.MustCompile(`(\w(?:[\w.-]*\w)?)(?::(\d+))?`)
)

// RedactAddresses rewrites messages in place, so that they name each of hosts by its index, as in "host 12 port 7003".
// lookUp resolves the names in hosts. Any other IP address that is not a loopback one becomes "an address".
func RedactAddresses(ctx context.Context, messages []string, hosts []Address, lookUp func(ctx context.Context, host string) ([]string, error)) {
	if len(messages) == 0 {
		return
	}
	indexes := map[string][]int{}
	var mutex sync.Mutex
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookups)
	for index, host := range hosts {
		lookups.Go(func() error {
			resolved, _ := lookUp(ctx, host.Host) // The address of a name that does not resolve is redacted without an index.
			mutex.Lock()
			defer mutex.Unlock()
			for _, name := range append(resolved, host.Host) {
				indexes[name] = append(indexes[name], index)
			}
			return nil
		})
	}
	_ = lookups.Wait() // No lookup returns an error.
	redact := func(parts []string) string {
		name, portSuffix := strings.ToLower(strings.Trim(parts[1], "[]")), ""
		port, err := strconv.Atoi(parts[2])
		if err == nil {
			portSuffix = " port " + parts[2]
		}
		if candidates := indexes[name]; candidates != nil {
			return fmt.Sprint("host ", selectHostByPort(hosts, candidates, port), portSuffix)
		} else if parsed, err := netip.ParseAddr(name); err == nil && !parsed.IsLoopback() {
			return "an address" + portSuffix
		}
		return parts[0]
	}
	// In one pass, a word and a colon before an IP address would take its first number as a port.
	for _, pattern := range []*regexp.Regexp{ipPattern, namePattern} {
		for index, message := range messages {
			messages[index] = pattern.ReplaceAllStringFunc(message, func(match string) string { return redact(pattern.FindStringSubmatch(match)) })
		}
	}
}

// selectHostByPort returns, of the indexes of hosts on one machine, that with the greatest first port up
// to port, or else the least. A host listens on consecutive ports.
func selectHostByPort(hosts []Address, candidates []int, port int) int {
	selected, selectedPort := slices.Min(candidates), 0
	for _, index := range candidates {
		if first := hosts[index].Port; selectedPort < first && first <= port {
			selected, selectedPort = index, first
		}
	}
	return selected
}
