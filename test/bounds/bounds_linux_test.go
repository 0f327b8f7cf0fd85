package bounds

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/server"
)

// flood is one kind of input that once stalled or crashed a relay.
type flood struct {
	name            string
	descriptorLimit int
	seed            func(context.Context, server.Config) error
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

// bystander is a pair of users who chat on open connections.
type bystander struct {
	sender, recipient api.Credentials
	submission, inbox *dialog
	message           string
	confirmedCount    int
}

func (h *harness) connectBystander(ctx context.Context) *bystander {
	b := &bystander{sender: h.createAccount(honestSource, targetDomain), recipient: h.createAccount(honestSource, targetDomain)}
	b.message, b.submission = buildMail(b.sender.Address, 2000), h.sources[honestSource].logInToSMTP(ctx, b.sender)
	b.inbox = h.sources[honestSource].logInToIMAP(ctx, b.recipient).exchange("a SELECT INBOX\r\n", "a OK").exchange("a XVOSTOK PUSH 1\r\n", "a OK")
	return b
}

// measureChat sends each message once the previous one has arrived, until isDone.
func (b *bystander) measureChat(isDone func() bool) (perSecond float64, slowest time.Duration, err error) {
	start, count := time.Now(), 0
	for ; count == 0 || !isDone(); count++ {
		sentAt := time.Now()
		b.submission.submitMail(b.sender.Address, b.recipient.Address, b.message)
		if b.submission.err != nil || b.inbox.exchange("", "-----END PGP").err != nil {
			return 0, 0, fmt.Errorf("the bystander's chat: %w", errors.Join(b.submission.err, b.inbox.err))
		}
		slowest, b.confirmedCount = max(slowest, time.Since(sentAt)), b.confirmedCount+1
	}
	return float64(count) / time.Since(start).Seconds(), slowest, nil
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

type measurements struct {
	quietRate, floodedRate     float64
	slowestChat, login, update time.Duration
	peakMemoryBytes            int
}

// runFlood fails t unless the target serves honest users throughout the flood and for
// at least duration after its start, and has all their mail after a crash.
func runFlood(t testing.TB, kind flood, sourceCount int, duration time.Duration) (result measurements) {
	h := startHarness(t, kind.descriptorLimit, kind.seed)
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	users, quietEnd := h.connectBystander(ctx), time.Now().Add(duration/4)
	var err error
	result.quietRate, _, err = users.measureChat(func() bool { return time.Now().After(quietEnd) })
	requireNoError(t, err)

	floodContext, endFlood := context.WithCancel(ctx)
	run := &floodRun{harness: h, ctx: floodContext, sourceCount: sourceCount}
	defer run.running.Wait()
	defer endFlood()
	var isDone atomic.Bool
	defer isDone.Store(true)
	chatError := make(chan error, 1)
	go func() {
		var err error
		result.floodedRate, result.slowestChat, err = users.measureChat(isDone.Load)
		chatError <- err
	}()
	kind.start(run)
	end := time.Now().Add(duration)
	result.login, result.update, err = h.measureUpdate(ctx)
	for ; err == nil && time.Now().Before(end); time.Sleep(duration / 10) {
		err = h.checkHealth()
	}
	for _, check := range append(run.checks, h.checkHealth) {
		err = errors.Join(err, check())
	}
	isDone.Store(true)
	requireNoError(t, errors.Join(err, <-chatError))
	endFlood()

	if result.peakMemoryBytes = h.readPeakMemoryBytes(); result.peakMemoryBytes > memoryCapBytes {
		t.Errorf("the relay took %d MiB, expected at most %d", result.peakMemoryBytes>>20, memoryCapBytes>>20)
	}
	requireNoError(t, errors.Join(h.processes.Kill(targetDomain), h.processes.ListNodes(targetDomain)[0].Start(ctx)))
	requireNoError(t, h.sources[honestSource].logInToIMAP(ctx, users.recipient).
		exchange("a SELECT INBOX\r\na LOGOUT\r\n", fmt.Sprintf("* %d EXISTS", users.confirmedCount)).err)
	return result
}

// parallelFloods bounds the memory and the descriptors that the tests take together.
var parallelFloods = make(chan struct{}, 2)

func TestRelayServesOthersDuringEachFlood(t *testing.T) {
	for _, kind := range floods {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			parallelFloods <- struct{}{}
			defer func() { <-parallelFloods }()
			t.Logf("%+v", runFlood(t, kind, 100, time.Second))
		})
	}
}

// BenchmarkFloods needs -benchtime 1x. The targets are a chat-ratio of at least 0.5
// and an update within 10 s.
func BenchmarkFloods(b *testing.B) {
	for _, kind := range floods {
		for _, sourceCount := range []int{1, 100} {
			b.Run(fmt.Sprintf("%s/addresses=%d", kind.name, sourceCount), func(b *testing.B) {
				result := runFlood(b, kind, sourceCount, 8*time.Second)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(result.quietRate, "quiet-chat/s")
				b.ReportMetric(result.floodedRate/result.quietRate, "chat-ratio")
				b.ReportMetric(result.slowestChat.Seconds(), "slowest-chat-s")
				b.ReportMetric(result.login.Seconds(), "login-s")
				b.ReportMetric(result.update.Seconds(), "update-s")
				b.ReportMetric(float64(result.peakMemoryBytes>>20), "peak-MiB")
			})
		}
	}
}
