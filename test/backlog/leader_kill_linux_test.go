package backlog

import (
	"bytes"
	"context"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/timing"
	"example.org/vostok/relay"
)

// The first relay of BenchmarkLeaderKill has three nodes. The last stops reading before each kill,
// so that updates for it stay in the queue's log, as they do for a saturated relay.
const (
	killRelayCount, largeAccountCount = 24, 170_000
	// Before the first kill, the large relay holds heldUploadCount uploads, and has received inboundUploadCount.
	heldUploadCount, inboundUploadCount = 1000, 4000
	// dueUploadCount uploads become due during each election.
	dueUploadCount = 3000
	// The rates are per second, in each direction.
	releaseRate, chatRate = 40, 10
	// idleDeviceCount connections only log in again. The chat is between chatPairCount pairs of real clients.
	idleDeviceCount, chatPairCount = 2000, 30

	lagDuration, downDuration, returnDuration = 12 * time.Second, 12 * time.Second, 3 * time.Second
	chatTarget                                = 2 * time.Second
)

type leaderKillRun struct {
	saturationRun
	builder    uploadBuilder
	moverCount atomic.Int64

	mutex sync.Mutex
	chats []chatSample
}

type chatSample struct {
	isInbound         bool
	sentAt, arrivedAt time.Time
}

// BenchmarkLeaderKill measures chat through a large three-node relay that sends and receives updates. One
// iteration kills its leader and starts that node again; run it with -benchtime 3x. late-s is the time
// per kill in which chat took over chatTarget: a p99 over 90 s meets that target below 0.9. PROFILE_DIR
// receives CPU profiles of each failover.
func BenchmarkLeaderKill(b *testing.B) {
	r := startLeaderKillRun(b)
	ctx, cancel := context.WithCancel(b.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	for index := range idleDeviceCount {
		workers.Go(func() { r.followMailbox(ctx, buildLogin(0, index)) })
	}
	pairs := r.startChatPairs(ctx, &workers)
	r.sendUploads(ctx, heldUploadCount, 0, time.Now().Add(time.Hour))
	r.sendUploads(ctx, inboundUploadCount, 1, time.Now())
	for relayIndex := range 2 {
		workers.Go(func() {
			r.offerAtRate(ctx, releaseRate, func(ctx context.Context, _ int) int {
				_ = r.sendUpload(ctx, relayIndex, 0) // Those during an outage are dropped.
				return 0
			})
		})
	}
	workers.Go(func() { r.offerAtRate(ctx, 2*chatRate, r.newChatSender(pairs)) })

	domains := r.relays.Domains()
	nodes, lagging, killCount := r.processes.ListNodes(domains[0]), r.processes.ListNodes(domains[killRelayCount-1])[0], 0
	for ; b.Loop(); killCount++ {
		require.NoError(b, lagging.Signal(syscall.SIGSTOP))
		killAt := time.Now().Add(lagDuration + timing.RoundAlignment).Truncate(timing.RoundAlignment).Add(-time.Second / 2)
		r.sendUploads(ctx, dueUploadCount, 0, killAt.Add(time.Second/4))
		time.Sleep(time.Until(killAt))
		require.NoError(b, lagging.Signal(syscall.SIGCONT))
		directory := os.Getenv("PROFILE_DIR")
		if directory != "" {
			require.NoError(b, r.processes.StartCPUProfiles(ctx, directory, fmt.Sprint("kill", killCount)))
		}
		leader := nodes[nodes[0].FindLeader(ctx)-1]
		require.NoError(b, leader.Kill())
		killedAt := time.Now()
		if time.Sleep(downDuration / 4); directory != "" {
			require.NoError(b, r.processes.SaveCPUProfiles(ctx))
		}
		time.Sleep(time.Until(killedAt.Add(downDuration)))
		require.NoError(b, leader.Start(ctx))
		require.NoError(b, leader.WaitUntilRedundant(ctx))
		time.Sleep(returnDuration)
		r.logLateChat(killedAt)
	}
	r.reportChat(killCount)
}

func startLeaderKillRun(b *testing.B) *leaderKillRun {
	domains := localnet.ListDomains(killRelayCount)
	processes, err := localnet.Create(b.Context(), localnet.Options{
		Directory: b.TempDir(), Executable: executable, Domains: domains, Replicated: domains[:1],
		Configure: func(config *relay.Config) { config.Limits.AccountsPerConnection = 1000 },
		Seed: func(ctx context.Context, config relay.Config) error {
			if config.Domain == domains[0] {
				return seedAccounts(ctx, config, 0, largeAccountCount)
			}
			return seedAccounts(ctx, config, slices.Index(domains, config.Domain), ownerCount)
		},
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, processes.Stop(context.Background())) })
	r := &leaderKillRun{saturationRun: saturationRun{b: b, processes: processes, relays: startRelays(b, processes)}, builder: newUploadBuilder(b)}
	require.NoError(b, processes.ListNodes(domains[0])[0].WaitUntilRedundant(b.Context()))
	return r
}

// sendUpload gives the large relay an upload for the others, or another relay one for the large relay.
func (r *leaderKillRun) sendUpload(ctx context.Context, relayIndex int, hold time.Duration) error {
	drawRecipient := func() address.Address {
		return buildLogin(1+mathrand.N(killRelayCount-1), mathrand.N(ownerCount)).Address
	}
	if relayIndex > 0 {
		relayIndex = 1 + mathrand.N(killRelayCount-2)
		drawRecipient = func() address.Address { return buildLogin(0, mathrand.N(largeAccountCount)).Address }
	}
	upload, transport := r.builder.buildUpload(drawRecipient), r.newClient().NewHTTPTransport()
	defer transport.CloseIdleConnections()
	upload.Hold = api.Duration(hold)
	_, err := api.NewClient(transport).PutUpload(ctx, buildLogin(relayIndex, largeAccountCount+int(r.moverCount.Add(1))), upload)
	return err
}

func (r *leaderKillRun) sendUploads(ctx context.Context, count, relayIndex int, dueAt time.Time) {
	var uploaders errgroup.Group
	uploaders.SetLimit(uploaderCount / 2)
	for range count {
		uploaders.Go(func() error { return r.sendUpload(ctx, relayIndex, max(time.Until(dueAt), 0)) })
	}
	require.NoError(r.b, uploaders.Wait())
}

// followMailbox reconnects as a device does, and reads nothing.
func (r *leaderKillRun) followMailbox(ctx context.Context, login api.Credentials) {
	relays := r.newClient()
	for failureCount := 0; ctx.Err() == nil; failureCount++ {
		if session, err := fetch.Dial(ctx, relays, login.Address, login.Password); err == nil {
			for failureCount = 0; err == nil; {
				if err = session.Fetch(ctx, session.GetLastAssignedUID(), func([]fetch.Message) error { return nil }); err == nil {
					err = session.WaitForMail(ctx)
				}
			}
			session.Close()
		}
		sleepUntil(ctx, time.Now().Add(profile.RetryBackoff.Delay(failureCount)))
	}
}

// startChatPairs returns running clients, of which the first of each pair uses the large relay.
func (r *leaderKillRun) startChatPairs(ctx context.Context, workers *sync.WaitGroup) [][2]*client.Client {
	pairs := make([][2]*client.Client, chatPairCount)
	for index := range pairs {
		pair := &pairs[index]
		for side, relayIndex := range []int{0, 1 + index%(killRelayCount-2)} {
			var err error
			pair[side], err = client.Create(ctx, r.b.TempDir(), r.relays.Domains()[relayIndex], client.Options{Network: r.newClient(), SingleAddress: true, OnEvent: r.recordArrival})
			require.NoError(r.b, err)
			r.b.Cleanup(func() { require.NoError(r.b, pair[side].Close()) })
		}
		for side, device := range pair {
			card, err := pair[1-side].ExportContact()
			require.NoError(r.b, err)
			_, err = device.ImportContacts(bytes.NewReader(card))
			require.NoError(r.b, err)
			workers.Go(func() { _ = device.Run(ctx) }) // Its messages would count as late.
		}
	}
	return pairs
}

func (r *leaderKillRun) newChatSender(pairs [][2]*client.Client) workFunc {
	return func(ctx context.Context, index int) int {
		pair, side := pairs[index/2%len(pairs)], index%2
		r.mutex.Lock()
		number := len(r.chats)
		r.chats = append(r.chats, chatSample{isInbound: side == 1, sentAt: time.Now()})
		r.mutex.Unlock()
		if _, err := pair[side].Send(ctx, pair[1-side].Fingerprint(), strconv.Itoa(number)); err != nil && ctx.Err() == nil {
			r.b.Errorf("send message %d: %v", number, err)
		}
		return 0
	}
}

func (r *leaderKillRun) recordArrival(event client.Event) {
	if received, isMessage := event.(client.MessageStored); isMessage {
		if number, err := strconv.Atoi(received.Message.Text); err == nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.chats[number].arrivedAt = time.Now()
		}
	}
}

// getLatency returns the age of a message that has not arrived.
func (s chatSample) getLatency() time.Duration {
	if s.arrivedAt.IsZero() {
		return time.Since(s.sentAt)
	}
	return s.arrivedAt.Sub(s.sentAt)
}

// logLateChat lists, in seconds after killedAt, when each slow message was sent and when it arrived.
func (r *leaderKillRun) logLateChat(killedAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	texts := map[bool]string{}
	for _, chat := range r.chats {
		if offset := chat.sentAt.Sub(killedAt); chat.getLatency() > chatTarget/2 && offset > -lagDuration {
			texts[chat.isInbound] += fmt.Sprintf(" %.1f-%.1f", offset.Seconds(), (offset + chat.getLatency()).Seconds())
		}
	}
	r.b.Logf("killed at %s\ninbound:%s\noutbound:%s", killedAt.Format(time.StampMilli), texts[true], texts[false])
}

func (r *leaderKillRun) reportChat(killCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var latencies []time.Duration
	for _, chat := range r.chats {
		latencies = append(latencies, chat.getLatency())
	}
	slices.Sort(latencies)
	timelyCount, _ := slices.BinarySearch(latencies, chatTarget)
	r.b.ReportMetric(float64(len(latencies)-timelyCount)/(2*chatRate)/float64(killCount), "late-s")
	r.b.ReportMetric(latencies[len(latencies)/2].Seconds(), "chat-p50-s")
	r.b.ReportMetric(latencies[len(latencies)-1].Seconds(), "chat-max-s")
	r.b.ReportMetric(0, "ns/op")
}
