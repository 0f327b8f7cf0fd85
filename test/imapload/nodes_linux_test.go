package imapload

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay/relaytest"
)

const (
	// deviceGroupVariable makes the test binary run "FIRST COUNT NETWORK_FILE" devices.
	deviceGroupVariable = "VOSTOK_DEVICE_GROUP"
	// maxGroupDevices fits the descriptors of one process.
	maxGroupDevices    = 10_000
	maxConnectAttempts = 10
	deliveryTimeout    = time.Minute
)

// serveDeviceGroup connects its devices at the first line of input, and awaits a message on
// each at every further line. It answers each line with the number of devices that succeeded.
func serveDeviceGroup(settings string) {
	var firstIndex, count int
	var networkFile string
	_, scanErr := fmt.Sscan(settings, &firstIndex, &count, &networkFile)
	relays, err := network.Load(networkFile)
	if err := errors.Join(scanErr, err); err != nil {
		log.Fatal(err)
	}
	devices := make([]*device, count)
	for input, isFirst := bufio.NewScanner(os.Stdin), true; input.Scan(); isFirst = false {
		var steps sync.WaitGroup
		var successCount atomic.Int64
		for index, d := range devices {
			steps.Go(func() {
				if isFirst {
					d = connectWithRetries(relays, firstIndex+index)
				} else if d != nil && (d.connection.SetReadDeadline(time.Now().Add(deliveryTimeout)) != nil || d.exchange("", "-----END PGP", 1) != nil) {
					d = nil
				}
				if devices[index] = d; d != nil {
					successCount.Add(1)
				}
			})
		}
		steps.Wait()
		fmt.Println(successCount.Load())
	}
}

// connectWithRetries returns a device whose mail is pushed, or nil.
func connectWithRetries(relays *network.Network, index int) *device {
	for range maxConnectAttempts {
		if connection, err := relays.DialForRequest(context.Background(), domain, network.IMAP); err == nil {
			d := &device{connection, bufio.NewReader(connection), new(int)}
			if d.exchange(fmt.Sprintf("tag LOGIN %s %s\r\ntag SELECT INBOX\r\npush XVOSTOK PUSH 1\r\n", formatAddress(index), password), "push OK", 0) == nil {
				return d
			}
			connection.Close()
		}
		time.Sleep(time.Second)
	}
	return nil
}

// startDeviceGroups returns a function that runs the next step of serveDeviceGroup for
// b.N devices from firstIndex, and returns how many succeeded.
func (r *testRelay) startDeviceGroups(firstIndex int) (runStep func() int) {
	var inputs []io.Writer
	var outputs []io.Reader
	for offset := 0; offset < r.b.N; offset += maxGroupDevices {
		group := exec.Command(os.Args[0])
		group.Env = append(os.Environ(), fmt.Sprintf("%s=%d %d %s", deviceGroupVariable, firstIndex+offset, min(maxGroupDevices, r.b.N-offset), r.processes.NetworkFile()))
		group.Stderr = os.Stderr
		input, inputErr := group.StdinPipe()
		output, outputErr := group.StdoutPipe()
		require.NoError(r.b, errors.Join(inputErr, outputErr, group.Start()))
		r.b.Cleanup(func() { require.NoError(r.b, errors.Join(input.Close(), group.Wait())) })
		inputs, outputs = append(inputs, input), append(outputs, output)
	}
	return func() (total int) {
		fmt.Fprintln(io.MultiWriter(inputs...))
		for _, output := range outputs {
			var count int
			_, _ = fmt.Fscanln(output, &count) // A group that has died counts as 0.
			total += count
		}
		return total
	}
}

// BenchmarkThreeNodes connects b.N devices to a three-node relay at the same moment, and times
// chat meanwhile. It then pushes a message to each, kills the leader, and counts the
// connections that get another message. A third of them were to the killed node.
func BenchmarkThreeNodes(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	const firstIndex = 2
	r := startRelay(b, b.N+firstIndex, 0, domain)
	nodes := r.processes.ListNodes(domain)
	require.NoError(b, nodes[0].WaitUntilRedundant(b.Context()))
	c, runStep := r.startChat(), r.startDeviceGroups(firstIndex)
	requireAll := func(count int) {
		if count != b.N {
			b.Errorf("%d devices succeeded, expected %d", count, b.N)
		}
	}
	b.ResetTimer()
	r.reportCPU("connect-cpu-µs", func() { c.reportLatencyDuring(b, func() { requireAll(runStep()) }) })
	b.StopTimer()

	owners := make([]address.Address, b.N)
	for index := range owners {
		owners[index] = formatAddress(firstIndex + index)
	}
	sender := api.Credentials{Address: formatAddress(0), Password: password}
	deliverToAll := func() int {
		for recipients := range slices.Chunk(owners, 1000) {
			mail, deadline := relaytest.NewMail(b, sender.Address), time.Now().Add(deliveryTimeout)
			for err := relaytest.SubmitMail(b.Context(), r.network, sender, mail, recipients...); err != nil; {
				if time.Sleep(50 * time.Millisecond); time.Now().After(deadline) {
					b.Fatal(err)
				}
				err = relaytest.SubmitMail(b.Context(), r.network, sender, mail, recipients...)
			}
		}
		return runStep()
	}
	r.reportCPU("push-cpu-µs", func() { requireAll(deliverToAll()) })
	usage, err := r.processes.MeasureUsage()
	require.NoError(b, err)
	b.ReportMetric(float64(usage.PeakMemoryBytes>>20), "largest-node-MiB")

	require.NoError(b, nodes[nodes[0].FindLeader(b.Context())-1].Kill())
	killedAt := time.Now()
	r.reportCPU("election-cpu-µs", func() { b.ReportMetric(float64(deliverToAll())/float64(b.N), "surviving-share") })
	b.ReportMetric(time.Since(killedAt).Seconds(), "recovery-s")
}
