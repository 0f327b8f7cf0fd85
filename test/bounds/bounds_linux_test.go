package bounds

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
)

// profileVariable names a directory for CPU and heap profiles of the relays.
const profileVariable = "VOSTOK_TEST_PROFILES"

// flood is one kind of input that once stalled or crashed a relay.
type flood struct {
	name            string
	descriptorLimit int
	seed            func(context.Context, relay.Config) error
	// start returns once the flood is under way. It goes on until f.ctx ends.
	start func(f *floodRun)
}

// floodRun is a flood in progress.
type floodRun struct {
	*harness
	ctx         context.Context
	sourceCount int
	running     sync.WaitGroup
	// checks run before the flood ends.
	checks []func() error
}

func (f *floodRun) getSource(index int) source { return f.sources[index%f.sourceCount] }

// runEach calls run count times in parallel, and waits for the calls.
func (f *floodRun) runEach(count int, run func(index int, from source)) {
	var calls errgroup.Group
	calls.SetLimit(200)
	for index := range count {
		calls.Go(func() error {
			run(index, f.getSource(index))
			return nil
		})
	}
	_ = calls.Wait()
}

// startEach calls run count times in parallel, in the background.
func (f *floodRun) startEach(count int, run func(index int, from source)) {
	for index := range count {
		f.running.Go(func() { run(index, f.getSource(index)) })
	}
}

// measureUpdate times the sign-up of a user with a human password, and then an update
// to that user from another relay.
func (h *harness) measureUpdate(ctx context.Context) (login, update time.Duration, err error) {
	honest, recipient, start := h.sources[honestSource], generateLogin(targetDomain), time.Now()
	recipient.Password = "short-password"
	inbox := honest.logInToIMAP(ctx, recipient).exchange("a SELECT INBOX\r\n", "a OK").exchange("a IDLE\r\n", "+")
	login, start = time.Since(start), time.Now()
	err = h.putUpload(ctx, honest, generateLogin(otherDomain), 1, func(int) address.Address { return recipient.Address })
	if err == nil {
		err = inbox.exchange("", "* 1 EXISTS").err
	}
	if err != nil {
		err = fmt.Errorf("the honest update: %w", err)
	}
	return login, time.Since(start), err
}

// floodOptions vary a flood.
type floodOptions struct {
	sourceCount int
	// duration is how long the measurement goes on once the flood is under way.
	duration, bystanderPause time.Duration
	cores                    coreAssignment
}

type measurements struct {
	quiet, flooded  chatReport
	login, update   time.Duration
	peakMemoryBytes int
}

// runFlood fails t unless the target serves honest users throughout the flood, and has
// all their mail after a crash.
func runFlood(t testing.TB, kind flood, options floodOptions) (result measurements) {
	h, duration := startHarness(t, kind, options.cores.target), options.duration
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	users := h.startBystander(ctx, options.cores.bystander, options.bystanderPause)
	time.Sleep(duration / 4)
	var err error
	result.quiet, err = users.requestReport(false)
	require.NoError(t, err)

	floodContext, endFlood := context.WithCancel(ctx)
	run := &floodRun{harness: h, ctx: floodContext, sourceCount: options.sourceCount}
	defer run.running.Wait()
	defer endFlood()
	if directory := os.Getenv(profileVariable); directory != "" {
		require.NoError(t, h.processes.StartCPUProfiles(ctx, directory, kind.name))
	}
	kind.start(run)
	end := time.Now().Add(duration)
	result.login, result.update, err = h.measureUpdate(ctx)
	for ; err == nil && time.Now().Before(end); time.Sleep(duration / 10) {
		err = h.checkHealth()
	}
	for _, check := range append(run.checks, h.checkHealth) {
		err = errors.Join(err, check())
	}
	require.NoError(t, err)
	result.flooded, err = users.requestReport(true)
	require.NoError(t, errors.Join(err, h.processes.SaveCPUProfiles(ctx)))
	endFlood()

	if result.peakMemoryBytes = h.readPeakMemoryBytes(); result.peakMemoryBytes > memoryCapBytes {
		t.Errorf("the relay took %d MiB, expected at most %d", result.peakMemoryBytes>>20, memoryCapBytes>>20)
	}
	require.NoError(t, errors.Join(h.processes.Kill(targetDomain), h.processes.ListNodes(targetDomain)[0].Start(ctx)))
	require.NoError(t, h.sources[honestSource].logInToIMAP(ctx, users.recipient).
		exchange("a SELECT INBOX\r\na LOGOUT\r\n", fmt.Sprintf("* %d EXISTS", users.confirmedCount)).err)
	return result
}

// parallelFloods bounds the memory and the descriptors that the tests take together.
var parallelFloods = make(chan struct{}, 2)

func TestRelayServesOthersDuringEachFlood(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, kind := range floods {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			parallelFloods <- struct{}{}
			defer func() { <-parallelFloods }()
			t.Logf("%+v", runFlood(t, kind, floodOptions{sourceCount: 100, duration: time.Second}))
		})
	}
}

// BenchmarkFloods needs -benchtime 1x. The targets are a chat-ratio of at least 0.5
// and an update within 10 s. The pause stands for a bystander's round trip.
func BenchmarkFloods(b *testing.B) {
	cores := partitionCores(b)
	for _, kind := range floods {
		for _, options := range []floodOptions{{sourceCount: 1}, {sourceCount: 100}, {sourceCount: 100, bystanderPause: 10 * time.Millisecond}} {
			options.duration, options.cores = 8*time.Second, cores
			b.Run(fmt.Sprintf("%s/addresses=%d/pause=%v", kind.name, options.sourceCount, options.bystanderPause), func(b *testing.B) {
				result := runFlood(b, kind, options)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(result.quiet.computeRate(), "quiet-chat/s")
				b.ReportMetric(result.flooded.computeRate()/result.quiet.computeRate(), "chat-ratio")
				b.ReportMetric(result.flooded.Slowest.Seconds(), "slowest-chat-s")
				b.ReportMetric(result.login.Seconds(), "login-s")
				b.ReportMetric(result.update.Seconds(), "update-s")
				b.ReportMetric(float64(result.peakMemoryBytes>>20), "peak-MiB")
			})
		}
	}
}
