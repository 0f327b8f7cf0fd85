package localnet

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"

	"example.org/vostok/internal/network"
)

// Ports stay below the ephemeral range. Otherwise an outgoing connection could
// take the port of a relay before its start or restart.
const (
	firstPort = 10240
	portLimit = 28000
)

// The offsets within a block of ports.
const (
	lockOffset = iota
	smtpOffset
	submissionOffset
	imapOffset
	httpsOffset
	proxySMTPOffset
	proxyHTTPSOffset
	clusterOffset
	deviceSubmissionOffset
	deviceIMAPOffset
	deviceHTTPSOffset
	blockSize
)

// portBlock holds the consecutive ports of one node. While lock listens, other
// networks on the machine skip the block, even if its relay is down.
type portBlock struct {
	base int
	lock net.Listener
	// host is the name by which others reach the node, and listenHost the host
	// part of its listen addresses.
	host, listenHost string
	// hostIndex is the host of the cluster that runs the node, and isRemote is true if that is another.
	hostIndex int
	isRemote  bool
}

func reservePorts(count int) ([]portBlock, error) {
	var blocks []portBlock
	// Where the ephemeral range starts early, the blocks inside it are the last resort.
	indexes, safeCount := rand.Perm((portLimit-firstPort)/blockSize), (readFirstEphemeralPort()-firstPort)/blockSize
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(max(a+1, safeCount), max(b+1, safeCount)) })
	for _, index := range indexes {
		if block, isFree := reserveBlock(firstPort + index*blockSize); isFree {
			if blocks = append(blocks, block); len(blocks) == count {
				return blocks, nil
			}
		}
	}
	for _, block := range blocks {
		block.release()
	}
	return nil, fmt.Errorf("the free ports from %d to %d suffice for %d relays, not %d", firstPort, portLimit-1, len(blocks), count)
}

// readFirstEphemeralPort returns portLimit on a system other than Linux.
func readFirstEphemeralPort() int {
	port := portLimit
	if setting, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(setting), &port) // A failure leaves port as it is.
	}
	return port
}

func reserveBlock(base int) (block portBlock, isFree bool) {
	block = portBlock{base: base, host: loopbackHost, listenHost: loopbackHost}
	for offset := range blockSize {
		listener, err := net.Listen("tcp", formatLoopback(base+offset))
		switch {
		case err != nil:
			block.release()
			return portBlock{}, false
		case offset == lockOffset:
			block.lock = listener
		default:
			listener.Close()
		}
	}
	return block, true
}

func (b portBlock) release() {
	if b.lock != nil {
		b.lock.Close()
	}
}

func (b portBlock) formatListenAddress(port int) string {
	return net.JoinHostPort(b.listenHost, strconv.Itoa(port))
}

func (b portBlock) describeNode(domain string) network.Node {
	return network.Node{
		Domain: domain, Host: b.host,
		SMTPPort: b.base + smtpOffset, SubmissionPort: b.base + submissionOffset,
		IMAPPort: b.base + imapOffset, HTTPSPort: b.base + httpsOffset,
	}
}

// describeProxiedNode returns the node as other relays see it.
func (b portBlock) describeProxiedNode(domain string) network.Node {
	return network.Node{Domain: domain, Host: b.host, SMTPPort: b.base + proxySMTPOffset, HTTPSPort: b.base + proxyHTTPSOffset}
}
