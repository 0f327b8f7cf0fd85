// Package imapload measures the IMAP server of a real relay process. It has only
// benchmarks; docs/performance.md has the commands.
package imapload

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/testbinary"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const (
	domain      = "relay1.test"
	password    = "Q7ZK2WMX4JTB6RVC3HNY5DPLGF"
	workerCount = 256
)

var executable string

func TestMain(m *testing.M) {
	if settings := os.Getenv(deviceGroupVariable); settings != "" {
		serveDeviceGroup(settings)
		return
	}
	testbinary.Run(m, &executable)
}

func formatAddress(index int) address.Address {
	return address.Address(fmt.Sprintf("user%d@%s", index, domain))
}

type testRelay struct {
	b         *testing.B
	processes *localnet.Network
	network   *network.Network
	pid       int
}

// startRelay starts a relay with accountCount accounts. The first has
// updateCount updates waiting. replicated is as in localnet.Options.
func startRelay(b *testing.B, accountCount, updateCount int, replicated ...string) *testRelay {
	return startSeededRelay(b, replicated, func(ctx context.Context, database *store.Store) error {
		return seedStore(ctx, database, accountCount, updateCount, func(int) []address.Address { return []address.Address{formatAddress(0)} })
	})
}

func startSeededRelay(b *testing.B, replicated []string, seed func(context.Context, *store.Store) error) *testRelay {
	processes, err := localnet.Create(b.Context(), localnet.Options{
		Directory: b.TempDir(), Executable: executable, Domains: []string{domain}, Replicated: replicated,
		Seed: func(ctx context.Context, config relay.Config) error {
			database, err := store.Open(filepath.Join(config.Directory, "store"), store.Options{})
			if err != nil {
				return err
			}
			return errors.Join(seed(ctx, database), database.Close())
		},
	})
	require.NoError(b, err)
	require.NoError(b, processes.Start(b.Context()))
	b.Cleanup(func() { require.NoError(b, processes.Stop(context.Background())) })
	file, err := network.ReadFile(processes.NetworkFile())
	require.NoError(b, err)
	relays, err := network.Load(processes.NetworkFile())
	require.NoError(b, err)
	return &testRelay{b, processes, relays, file.Relays[0].PID}
}

func seedStore(ctx context.Context, database *store.Store, accountCount, updateCount int, listRecipients func(update int) []address.Address) error {
	accounts := account.New(account.Dependencies{Store: database, Clock: clock.System(), Domain: domain})
	mailboxes := mailbox.New(mailbox.Dependencies{Store: database, Accounts: accounts, Clock: clock.System()})
	// Load marks the store as current. The relay would otherwise take its journal for one of store format 3.
	if err := mailboxes.Load(ctx); err != nil {
		return err
	}
	const batchSize, updatesPerPack, payloadBytes, keyPacketBytes = 250, 32, 1100, 89
	repeat := func(count int, step func(tx *store.Tx, index int) error) (err error) {
		for first := 0; first < count && err == nil; first += batchSize {
			err = database.Update(ctx, func(tx *store.Tx) (err error) {
				for index := first; index < min(first+batchSize, count) && err == nil; index++ {
					err = step(tx, index)
				}
				return err
			})
		}
		return err
	}
	return errors.Join(
		repeat(accountCount, func(tx *store.Tx, index int) error { return accounts.Create(tx, formatAddress(index), password) }),
		repeat((updateCount+updatesPerPack-1)/updatesPerPack, func(tx *store.Tx, pack int) error {
			var updates []envelope.Envelope
			for index := pack * updatesPerPack; index < min((pack+1)*updatesPerPack, updateCount); index++ {
				recipients := listRecipients(index)
				data := make([]byte, payloadBytes+keyPacketBytes*len(recipients))
				_, _ = rand.Read(data) // never fails
				updates = append(updates, envelope.Envelope{
					From: address.UpdateSender(domain), Recipients: recipients, Class: envelope.Update,
					Data: data[:payloadBytes], KeyPackets: slices.Collect(slices.Chunk(data[payloadBytes:], keyPacketBytes)),
				})
			}
			_, err := mailboxes.DeliverBatch(tx, updates)
			return err
		}))
}

// reportCPU reports the CPU time and the context switches of all nodes during work, per iteration.
func (r *testRelay) reportCPU(unit string, work func()) {
	countSwitches := func() int64 { return r.processes.CountOperations(r.b.Context())["context_switches"] }
	switchCount := countSwitches()
	before, beforeErr := r.processes.MeasureUsage()
	work()
	after, afterErr := r.processes.MeasureUsage()
	require.NoError(r.b, errors.Join(beforeErr, afterErr))
	r.b.ReportMetric((after.CPUSeconds-before.CPUSeconds)*1e6/float64(r.b.N), unit)
	r.b.ReportMetric(float64(countSwitches()-switchCount)/float64(r.b.N), strings.Replace(unit, "cpu-µs", "switches", 1))
}

func (r *testRelay) readResidentKiB() (kibibytes float64) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.pid))
	require.NoError(r.b, err)
	_, line, _ := strings.Cut(string(status), "VmRSS:")
	_, err = fmt.Sscan(line, &kibibytes)
	require.NoError(r.b, err)
	return kibibytes
}

// device is a minimal IMAP client.
type device struct {
	connection net.Conn
	reader     *bufio.Reader
	// receivedBytes counts the lines that exchange has read.
	receivedBytes *int
}

func (r *testRelay) connectDevice(index int) (device, error) {
	connection, err := r.network.DialTLS(r.b.Context(), domain, network.IMAP)
	if err != nil {
		return device{}, err
	}
	r.b.Cleanup(func() { connection.Close() })
	d := device{connection, bufio.NewReader(connection), new(int)}
	return d, errors.Join(
		d.exchange("", "* OK", 0),
		d.exchange(fmt.Sprintf("tag LOGIN %s %s\r\n", formatAddress(index), password), "tag OK", 0),
		d.exchange("tag SELECT INBOX\r\n", "tag OK", 0))
}

// exchange sends request and reads through a line that contains end. It checks
// the number of messages on the way.
func (d device) exchange(request, end string, expectedCount int) error {
	if _, err := fmt.Fprint(d.connection, request); err != nil {
		return err
	}
	messageCount := 0
	for line := ""; !strings.Contains(line, end); {
		var err error
		if line, err = d.reader.ReadString('\n'); err != nil || strings.HasPrefix(line, "tag NO") {
			return fmt.Errorf("expected %q, got %q and error %w", end, line, err)
		}
		*d.receivedBytes += len(line)
		if strings.HasPrefix(line, "-----END PGP MESSAGE") {
			messageCount++
		}
	}
	if messageCount != expectedCount {
		return fmt.Errorf("fetched %d messages, expected %d", messageCount, expectedCount)
	}
	return nil
}

func (d device) fetchAndIdle(expectedCount int) error {
	return errors.Join(d.exchange("tag UID FETCH 1:* (UID BODY.PEEK[])\r\n", "tag OK", expectedCount), d.exchange("tag IDLE\r\n", "+ ", 0))
}

func runWorkers(b *testing.B, work func(index int) error) {
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for index := range b.N {
		workers.Go(func() error { return work(index) })
	}
	require.NoError(b, workers.Wait())
}

// BenchmarkIdleDevices connects b.N devices at once, leaves them in IDLE, and
// then wakes each with one message. Memory is the growth of the relay's resident
// set right after each phase, so it includes garbage.
func BenchmarkIdleDevices(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	r := startRelay(b, b.N, 0)
	devices, emptyKiB := make([]device, b.N), r.readResidentKiB()
	b.ResetTimer()
	r.reportCPU("connect-cpu-µs", func() {
		runWorkers(b, func(index int) (err error) {
			if devices[index], err = r.connectDevice(index); err != nil {
				return err
			}
			return devices[index].fetchAndIdle(0)
		})
	})
	b.StopTimer()
	time.Sleep(time.Second)
	b.ReportMetric((r.readResidentKiB()-emptyKiB)/float64(b.N), "connected-KiB")
	r.reportCPU("wake-cpu-µs", func() {
		owners := make([]address.Address, b.N)
		for index := range owners {
			owners[index] = formatAddress(index)
		}
		sender := api.Credentials{Address: owners[0], Password: password}
		for recipients := range slices.Chunk(owners, 1000) {
			require.NoError(b, relaytest.SubmitMail(b.Context(), r.network, sender, relaytest.NewMail(b, sender.Address), recipients...))
		}
		runWorkers(b, func(index int) error {
			d := devices[index]
			return errors.Join(d.exchange("", "* 1 EXISTS", 0), d.exchange("DONE\r\n", "tag OK", 0), d.fetchAndIdle(1))
		})
	})
	time.Sleep(time.Second)
	b.ReportMetric((r.readResidentKiB()-emptyKiB)/float64(b.N), "woken-KiB")
}

// BenchmarkWaitingUpdates logs in and fetches b.N updates.
func BenchmarkWaitingUpdates(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	r := startRelay(b, 1, b.N)
	b.ResetTimer()
	r.reportCPU("cpu-µs/op", func() {
		d, err := r.connectDevice(0)
		require.NoError(b, err)
		require.NoError(b, d.fetchAndIdle(b.N))
		b.ReportMetric(float64(*d.receivedBytes)/float64(b.N), "fetched-bytes/op")
	})
	b.StopTimer()
}

// BenchmarkExpungeInBatches fetches and deletes b.N waiting updates, ten at a time, and
// selects the mailbox again after each batch, as Delta Chat does.
func BenchmarkExpungeInBatches(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	r := startRelay(b, 1, b.N)
	d, err := r.connectDevice(0)
	require.NoError(b, err)
	b.ResetTimer()
	r.reportCPU("cpu-µs/op", func() {
		for first := 1; first <= b.N; first += 10 {
			last := min(first+9, b.N)
			require.NoError(b, d.exchange(fmt.Sprintf("a UID FETCH %d:%d BODY.PEEK[]\r\na UID STORE %[1]d:%[2]d +FLAGS.SILENT (\\Deleted)\r\n"+
				"a CLOSE\r\na SELECT INBOX\r\n", first, last), fmt.Sprintf("* %d EXISTS", b.N-last), last-first+1))
		}
	})
	b.StopTimer()
}
