package backlog

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/sim/cpulimit"
)

// handoverTimeout ends the wait for another leader.
const handoverTimeout = 2 * time.Minute

// BenchmarkStarvedLeader saturates a three-node relay that has one core per node with chat, and then runs
// BUSY_PROCESSES (default 1) on the leader's core. It measures the time until another node leads, and the
// throughput before and after. With BUSY_PROCESSES=0 the leader must stay. Run it with -benchtime 1x.
func BenchmarkStarvedLeader(b *testing.B) {
	busyCount, err := strconv.Atoi(cmp.Or(os.Getenv("BUSY_PROCESSES"), "1"))
	require.NoError(b, err)
	r := startSaturationRun(b, 0)
	send := r.newChatLoad(saturatedIndex, saturatedIndex, chatBatchSize)
	offer := func(ctx context.Context) { r.offerInTurn(ctx, capacityMoverCount, send) }
	r.measurePhase("peak", offer)

	observer := r.processes.ListNodes(buildLogin(saturatedIndex, 0).Address.Domain())[0]
	leader := observer.FindLeader(b.Context())
	for range busyCount {
		command := exec.Command("sh", "-c", "while :; do :; done")
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(b, command.Start())
		b.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
		require.NoError(b, cpulimit.RestrictCores(command.Process.Pid, 1, r.firstCore+leader-1))
	}
	ctx, cancel := context.WithTimeout(b.Context(), handoverTimeout)
	var clients sync.WaitGroup
	clients.Go(func() { offer(ctx) })
	start, initialCount := time.Now(), r.completedCount.Load()
	for current := leader; ctx.Err() == nil && (current == leader || current == 0); current = observer.FindLeader(ctx) {
		time.Sleep(time.Second)
	}
	b.ReportMetric(time.Since(start).Seconds(), "handover-s")
	b.ReportMetric(float64(r.completedCount.Load()-initialCount)/time.Since(start).Seconds(), "starved/s")
	cancel()
	clients.Wait()
	r.measurePhase("after", offer)
	b.ReportMetric(float64(r.electionCount), "other-elections")
	b.ReportMetric(0, "ns/op")
}
