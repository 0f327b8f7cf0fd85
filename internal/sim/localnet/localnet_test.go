package localnet

import (
	"bytes"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testbinary"
	"example.org/vostok/relay"
)

var executable string

func TestMain(m *testing.M) { testbinary.Run(m, &executable) }

func createNetwork(t *testing.T, relayCount int) *Network {
	t.Helper()
	n, err := Create(t.Context(), Options{Directory: t.TempDir(), Executable: executable, Domains: ListDomains(relayCount)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.Stop(t.Context())) })
	return n
}

// runSMTPSession returns the number of bytes in a short session.
func runSMTPSession(t *testing.T, networkFile, domain string) int64 {
	t.Helper()
	local, err := network.Load(networkFile)
	require.NoError(t, err)
	connection, err := local.Dial(t.Context(), domain, network.SMTP)
	require.NoError(t, err)
	defer connection.Close()
	sent, err := io.WriteString(connection, "QUIT\r\n")
	require.NoError(t, err)
	received, err := io.ReadAll(connection)
	require.NoError(t, err)
	return int64(sent + len(received))
}

func TestUsageCountsFederationAndSurvivesRestart(t *testing.T) {
	n := createNetwork(t, 1) // Two relays would exchange their lists of record relays.
	require.NoError(t, n.Start(t.Context()))
	runSMTPSession(t, n.NetworkFile(), "relay1.test") // Clients bypass the proxies.
	expectedBytes := runSMTPSession(t, filepath.Join(n.options.Directory, federationFileName), "relay1.test")
	before, err := n.MeasureUsage()
	require.NoError(t, err)
	if before.FederationBytes != expectedBytes || before.CPUSeconds <= 0 || before.PeakMemoryBytes < 1<<20 {
		t.Errorf("usage is %+v, expected %d federation bytes, CPU time and memory", before, expectedBytes)
	}

	require.NoError(t, n.Kill("relay1.test"))
	require.NoError(t, n.WaitUntilSettled(t.Context()))
	require.NoError(t, n.ListNodes("relay1.test")[0].Start(t.Context()))
	runSMTPSession(t, n.NetworkFile(), "relay1.test")
	after, err := n.MeasureUsage()
	if err != nil || after.CPUSeconds <= before.CPUSeconds {
		t.Errorf("CPU time went from %g s to %g s across a restart; error %v", before.CPUSeconds, after.CPUSeconds, err)
	}
}

func TestFailedStartQuotesTheLog(t *testing.T) {
	n := createNetwork(t, 2)
	n.nodes[1].directory = t.TempDir()
	if err := n.Start(t.Context()); err == nil || !strings.Contains(err.Error(), relay.ConfigFileName) {
		t.Errorf("error is %v, expected it to name %s", err, relay.ConfigFileName)
	}
}

func TestUnexpectedExitIsAnError(t *testing.T) {
	n := createNetwork(t, 2)
	require.NoError(t, n.Start(t.Context()))
	require.NoError(t, n.nodes[0].process.Load().command.Process.Kill())
	<-n.nodes[0].Exited()
	for _, err := range []error{n.WaitUntilSettled(t.Context()), n.Stop(t.Context())} {
		if err == nil || !strings.Contains(err.Error(), "relay1.test") {
			t.Errorf("error is %v, expected it to name relay1.test", err)
		}
	}
}

func TestReservedPortsAreSkipped(t *testing.T) {
	blocks, err := reservePorts(1)
	require.NoError(t, err)
	defer blocks[0].release()
	if _, isFree := reserveBlock(blocks[0].base); isFree {
		t.Errorf("block %d was reserved twice", blocks[0].base)
	}
}

func TestProxyForwardsLargeStreamAndHalfClose(t *testing.T) {
	target, err := net.Listen("tcp", formatLoopback(0))
	require.NoError(t, err)
	defer target.Close()
	go func() {
		if connection, err := target.Accept(); err == nil {
			received, _ := io.ReadAll(connection) // The comparison below reports any failure.
			_, _ = connection.Write(received)
			connection.Close()
		}
	}()
	blocks, err := reservePorts(1)
	require.NoError(t, err)
	defer blocks[0].release()
	proxy, err := startProxy(executable)
	require.NoError(t, err)
	defer func() { require.NoError(t, proxy.stop()) }()
	listen := formatLoopback(blocks[0].base + proxySMTPOffset)
	_, err = proxy.call(proxyRequest{Routes: []route{{Listen: listen, Target: target.Addr().String()}}})
	require.NoError(t, err)

	connection, err := net.Dial("tcp", listen)
	require.NoError(t, err)
	defer connection.Close()
	expected := bytes.Repeat([]byte("0123456789"), 300_000)
	_, err = connection.Write(expected)
	require.NoError(t, err)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	actual, err := io.ReadAll(connection)
	require.NoError(t, err)
	response, err := proxy.call(proxyRequest{})
	if err != nil || !bytes.Equal(actual, expected) || response.ForwardedBytes != int64(2*len(expected)) {
		t.Errorf("received %d of %d bytes, counted %d; error %v", len(actual), len(expected), response.ForwardedBytes, err)
	}
}
