package engine

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/parallel"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay/relaytest"
)

func listBenchmarkUsers(b *testing.B, count int) []certtest.User {
	users := make([]certtest.User, count)
	for index := range users {
		users[index] = certtest.NewUser(b, profile.Address(fmt.Sprintf("user%d@old.test", index)))
	}
	return users
}

// BenchmarkApplyUpdates measures one update from its fetched bytes to the
// commit, for several numbers of updates per transaction.
func BenchmarkApplyUpdates(b *testing.B) {
	users := listBenchmarkUsers(b, 5000)
	for _, batchSize := range []int{1, 32, 512} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			d := newOfflineDevice(b, users...)
			updates := make([][]byte, b.N)
			for index := range updates {
				updates[index] = d.buildUpdate(users[index*7%len(users)].Certify(b, certtest.InitialVersion+1+uint32(index), "user@new.test"))
			}
			b.ReportAllocs()
			b.ResetTimer()
			start := testutil.MeasureCPUTime()
			for batch := range slices.Chunk(updates, batchSize) {
				d.receiveMail(batch...)
			}
			b.ReportMetric(float64((testutil.MeasureCPUTime()-start).Microseconds())/float64(b.N), "cpu-µs/op")
			appliedCount := 0
			for _, event := range d.events {
				if _, isUpdate := event.(types.ContactUpdated); isUpdate {
					appliedCount++
				}
			}
			if appliedCount != b.N {
				b.Fatalf("%d ContactUpdated events, expected %d", appliedCount, b.N)
			}
		})
	}
}

// commandRunner runs the vostok binary on a profile with benchmarkContactCount contacts. Its relay
// is in this process, so the CPU time of a command is the client's alone.
type commandRunner struct {
	*offlineDevice
	b          *testing.B
	relays     *relaytest.Network
	users      []certtest.User
	executable string
	directory  string
	version    uint32
}

func newCommandRunner(b *testing.B) *commandRunner {
	r := &commandRunner{
		b: b, relays: relaytest.Start(b, 2, relaytest.Options{}), users: listBenchmarkUsers(b, *benchmarkContactCount),
		executable: filepath.Join(b.TempDir(), "vostok"), directory: b.TempDir(), version: certtest.InitialVersion,
	}
	if output, err := exec.Command("go", "build", "-o", r.executable, "example.org/vostok/cmd/vostok").CombinedOutput(); err != nil {
		b.Fatalf("go build: %v: %s", err, output)
	}
	r.offlineDevice = seedOfflineDevice(b, r.directory, r.users...)
	b.Cleanup(func() { require.NoError(b, r.Close()) })
	r.runCommand(io.Discard, "sync")
	return r
}

func (r *commandRunner) newCommand(arguments ...string) *exec.Cmd {
	return exec.CommandContext(r.b.Context(), r.executable, append([]string{"--profile", r.directory, "--network", r.relays.NetworkFile()}, arguments...)...)
}

// runCommand returns the CPU time of the command.
func (r *commandRunner) runCommand(stdout io.Writer, arguments ...string) time.Duration {
	var stderr strings.Builder
	command := r.newCommand(arguments...)
	command.Stdout, command.Stderr = stdout, &stderr
	if err := command.Run(); err != nil {
		r.b.Fatalf("vostok %v: %v: %s", arguments, err, &stderr)
	}
	return command.ProcessState.UserTime() + command.ProcessState.SystemTime()
}

// buildUpdates returns count updates, each with a greater version than the last.
func (r *commandRunner) buildUpdates(count int) [][]byte {
	updates := make([][]byte, count)
	parallel.ForEach(count, func(index int) {
		updates[index] = r.buildUpdate(r.users[index*7%len(r.users)].Certify(r.b, r.version+1+uint32(index), "user@new.test"))
	})
	r.version += uint32(count)
	return updates
}

func (r *commandRunner) dialMailbox() *fetch.Session {
	session, err := fetch.Dial(r.b.Context(), r.relays.Network(), r.user.Address, offlineDevicePassword)
	require.NoError(r.b, err)
	r.b.Cleanup(session.Close)
	return session
}

// BenchmarkReturningDevice measures vostok sync with 10,000 updates waiting, two
// from each contact.
func BenchmarkReturningDevice(b *testing.B) {
	const updateCount = 10_000
	r := newCommandRunner(b)
	session := r.dialMailbox()
	var cpuTime time.Duration
	for b.Loop() {
		b.StopTimer()
		for _, update := range r.buildUpdates(updateCount) {
			require.NoError(b, session.Append(b.Context(), update))
		}
		b.StartTimer()
		var output strings.Builder
		cpuTime += r.runCommand(&output, "sync", "--json")
		if !strings.Contains(output.String(), fmt.Sprintf(`"updated_contacts":%d`, len(r.users))) {
			b.Fatalf("sync printed %s", &output)
		}
	}
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N*updateCount), "cpu-µs/update")
}

// BenchmarkOnlineDevice measures the whole CPU time of vostok run per update, when
// each update arrives alone.
func BenchmarkOnlineDevice(b *testing.B) {
	r := newCommandRunner(b)
	session, updates := r.dialMailbox(), r.buildUpdates(b.N)
	command := r.newCommand("run", "--json")
	output, err := command.StdoutPipe()
	require.NoError(b, errors.Join(err, command.Start()))
	events := bufio.NewScanner(output)
	events.Scan() // The mailbox is online.
	b.ResetTimer()
	for _, update := range updates {
		require.NoError(b, session.Append(b.Context(), update))
		if !events.Scan() || !strings.Contains(events.Text(), "user@new.test") {
			b.Fatalf("run printed %q", events.Text())
		}
		time.Sleep(3 * time.Millisecond) // Lets the device finish and return to IDLE.
	}
	require.NoError(b, errors.Join(command.Process.Signal(os.Interrupt), command.Wait()))
	cpuTime := command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N), "cpu-µs/update")
}
