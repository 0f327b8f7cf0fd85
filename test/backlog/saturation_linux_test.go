package backlog

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/cpulimit"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const (
	saturationFactor = 3
	// Each phase is measured after its warm-up.
	warmUpDuration, phaseDuration = 3 * time.Second, 15 * time.Second
	// The first relay is saturated, and the second is its peer.
	saturatedIndex, peerIndex = 0, 1
	// The accounts below loadAccountCount cause the load, and those above it are quiet.
	loadAccountCount = 1800
	connectionLimit  = loadAccountCount / saturationFactor
	chatSenderCount  = 600
	quietPairCount   = 12
	quietInterval    = time.Second
	chatBatchSize    = 8
)

// BenchmarkSaturation measures the peak throughput of a three-node relay with one core per node, and
// then offers it saturationFactor times as much. Meanwhile quiet accounts chat in both directions
// on open connections, and send from new connections. Run it with -benchtime 1x on 10 idle cores. VOSTOK_TEST_BINARY
// selects another build, and PROFILE_DIR receives CPU profiles of the overload.
func BenchmarkSaturation(b *testing.B) {
	b.Run("movers", func(b *testing.B) {
		r, builder := startSaturationRun(b, 0), newUploadBuilder(b)
		move := func(ctx context.Context, _ int) int { return r.moveUser(ctx, builder) }
		r.measureOverload(capacityMoverCount, move, func(peak float64) offerFunc {
			return func(ctx context.Context) { r.offerAtRate(ctx, saturationFactor*peak, move) }
		})
	})
	for name, relays := range map[string][2]int{"outbound": {saturatedIndex, peerIndex}, "inbound": {peerIndex, saturatedIndex}, "local": {saturatedIndex, saturatedIndex}} {
		b.Run("chat-"+name, func(b *testing.B) {
			r := startSaturationRun(b, 0)
			send := r.newChatLoad(relays[0], relays[1], chatBatchSize)
			r.measureOverload(capacityMoverCount, send, func(peak float64) offerFunc {
				// The senders are connected already, so that only their chat is the overload.
				var senders errgroup.Group
				senders.SetLimit(capacityMoverCount)
				for index := range chatSenderCount {
					senders.Go(func() error {
						send(b.Context(), index)
						return nil
					})
				}
				require.NoError(b, senders.Wait())
				// Each sender keeps to its part of the rate for as long as its relay does.
				interval := time.Duration(float64(chatSenderCount*chatBatchSize*time.Second) / (saturationFactor * peak))
				return func(ctx context.Context) { r.offerInTurn(ctx, chatSenderCount, paceWork(interval, send)) }
			})
		})
	}
	b.Run("connections", func(b *testing.B) {
		r := startSaturationRun(b, connectionLimit)
		send := r.newChatLoad(saturatedIndex, saturatedIndex, 1)
		r.measureOverload(connectionLimit*8/10, send, func(float64) offerFunc {
			return func(ctx context.Context) { r.offerInTurn(ctx, loadAccountCount, send) }
		})
	})
}

// workFunc returns the number of operations that have succeeded.
type workFunc func(ctx context.Context, workerIndex int) int

// offerFunc causes load until ctx ends.
type offerFunc func(ctx context.Context)

type saturationRun struct {
	b         *testing.B
	processes *localnet.Network
	relays    *network.Network
	// completedCount counts the confirmed operations of the load, and clientCount its source addresses.
	completedCount, clientCount atomic.Int64
	// quietPairCount counts the pairs of all phases, each of which has new accounts.
	quietPairCount int
	electionCount  uint64
	// firstCore is the group of cpulimit.RestrictCores for node 1.
	firstCore int
}

func startSaturationRun(b *testing.B, maxConnections int) *saturationRun {
	domain := buildLogin(saturatedIndex, 0).Address.Domain()
	processes := createConfiguredRelays(b, 2, func(config *relay.Config) {
		if config.Domain == domain {
			config.Limits.Connections = cmp.Or(maxConnections, config.Limits.Connections)
		}
	}, domain)
	for _, node := range processes.ListNodes(domain) {
		node.AddEnvironment("GOMAXPROCS=1")
	}
	r := &saturationRun{b: b, processes: processes, relays: startRelays(b, processes)}
	require.NoError(b, processes.ListNodes(domain)[0].WaitUntilRedundant(b.Context()))
	file, err := network.ReadFile(processes.NetworkFile())
	require.NoError(b, err)
	r.firstCore = mathrand.N(1024)
	for index, node := range file.Relays {
		if node.Domain == domain {
			require.NoError(b, cpulimit.RestrictCores(node.PID, 1, r.firstCore+index))
		}
	}
	return r
}

// newClient returns the network of a client with an IP address of its own.
func (r *saturationRun) newClient() *network.Network {
	number := r.clientCount.Add(1)
	source := &net.TCPAddr{IP: net.IPv4(127, byte(1+number>>16), byte(number>>8), byte(number))}
	return r.relays.WithOwnHistory().WithDialer((&net.Dialer{LocalAddr: source}).DialContext)
}

// moveUser makes the requests that a mover's new relay gets, and does not retry.
func (r *saturationRun) moveUser(ctx context.Context, builder uploadBuilder) int {
	ctx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	transport := r.newClient().NewHTTPTransport()
	defer transport.CloseIdleConnections()
	client, login := api.NewClient(transport), profile.GenerateCredentials(buildLogin(saturatedIndex, 0).Address.Domain())
	if _, err := client.CreateAccount(ctx, login, profile.GenerateDeviceID()); err != nil {
		return 0
	}
	upload := builder.buildUpload(func() address.Address { return buildLogin(peerIndex, mathrand.N(loadAccountCount)).Address })
	if _, err := client.PutUpload(ctx, login, upload); err != nil {
		return 0
	}
	return 1
}

// newChatLoad returns work in which each worker is an account with a connection. After a failure it
// waits for the first delay of a device's backoff.
func (r *saturationRun) newChatLoad(from, to, batchSize int) workFunc {
	submitters, messages := make([]*submit.Submitter, loadAccountCount), make([][]byte, loadAccountCount)
	for index := range submitters {
		submitters[index], messages[index] = submit.New(r.newClient()), relaytest.NewMail(r.b, buildLogin(from, index).Address)
		r.b.Cleanup(submitters[index].Close)
	}
	return func(ctx context.Context, index int) (acceptedCount int) {
		mails := make([]submit.Mail, batchSize)
		for position := range mails {
			mails[position] = buildUniqueMail(messages[index], buildLogin(to, mathrand.N(loadAccountCount)).Address, position)
		}
		results, _ := submitters[index].SubmitBatch(ctx, buildLogin(from, index), mails)
		if acceptedCount = countAccepted(results); acceptedCount < batchSize {
			sleepUntil(ctx, time.Now().Add(profile.RetryBackoff.Delay(0)))
		}
		return acceptedCount
	}
}

const messageIDField = "Message-ID: <"

// buildUniqueMail adds index and a random number to the Message-ID of template, because relays discard repeats.
func buildUniqueMail(template []byte, recipient address.Address, index int) submit.Mail {
	prefix := fmt.Appendf(nil, "%s%d.%x.", messageIDField, index, mathrand.Uint64())
	return submit.Mail{Recipients: []address.Address{recipient}, Raw: bytes.Replace(template, []byte(messageIDField), prefix, 1)}
}

func parseMailIndex(mail []byte) (index int, err error) {
	_, messageID, _ := bytes.Cut(mail, []byte(messageIDField))
	_, err = fmt.Fscanf(bytes.NewReader(messageID), "%d.", &index)
	return index, err
}

func countAccepted(results []submit.Result) int {
	return len(slices.DeleteFunc(results, func(result submit.Result) bool { return result.Err != nil }))
}

// paceWork makes each worker start once per interval, at a phase of its own.
func paceWork(interval time.Duration, work workFunc) workFunc {
	start, counts := time.Now(), make([]int, chatSenderCount)
	return func(ctx context.Context, index int) int {
		sleepUntil(ctx, start.Add(interval*time.Duration(counts[index]*chatSenderCount+index)/chatSenderCount))
		counts[index]++
		return work(ctx, index)
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
}

func (r *saturationRun) offerInTurn(ctx context.Context, workerCount int, work workFunc) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for index := range workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				r.completedCount.Add(int64(work(ctx, index)))
			}
		})
	}
}

func (r *saturationRun) offerAtRate(ctx context.Context, rate float64, work workFunc) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for index, start := 0, time.Now(); ctx.Err() == nil; index++ {
		sleepUntil(ctx, start.Add(time.Duration(float64(index)/rate*float64(time.Second))))
		workers.Go(func() { r.completedCount.Add(int64(work(ctx, index))) })
	}
}

// saturationSample is the state of a run. servedCount leaves out the chat that is still queued.
type saturationSample struct {
	at          time.Time
	servedCount float64
	nodes       []localnet.NodeUsage
	term        uint64
}

func (r *saturationRun) takeSample(countsQueues bool) saturationSample {
	sample := saturationSample{at: time.Now(), servedCount: float64(r.completedCount.Load())}
	usage, err := r.processes.MeasureUsage()
	require.NoError(r.b, err)
	sample.nodes = usage.Nodes[:relay.NodeCount]
	var mutex sync.Mutex
	require.NoError(r.b, r.processes.VisitStatus(r.b.Context(), func(status relay.Status) {
		mutex.Lock()
		defer mutex.Unlock()
		if countsQueues {
			sample.servedCount -= float64(status.QueuedDeliveries)
		}
		if status.Cluster != nil {
			sample.term = max(sample.term, status.Cluster.Nodes[status.Cluster.Node-1].Term)
		}
	}))
	return sample
}

// measureOverload measures the peak before and after the overload, because the store grows meanwhile.
func (r *saturationRun) measureOverload(peakWorkerCount int, work workFunc, prepareOverload func(peak float64) offerFunc) {
	offerPeak := func(ctx context.Context) { r.offerInTurn(ctx, peakWorkerCount, work) }
	peak := r.measurePhase("peak", offerPeak)
	offer, directory := prepareOverload(peak), os.Getenv("PROFILE_DIR")
	if directory != "" {
		require.NoError(r.b, r.processes.StartCPUProfiles(r.b.Context(), directory, "overload"))
	}
	overload := r.measurePhase("overload", offer)
	if directory != "" {
		require.NoError(r.b, r.processes.SaveCPUProfiles(r.b.Context()))
	}
	r.b.ReportMetric(2*overload/(peak+r.measurePhase("after", offerPeak)), "overload/peak")
	r.b.ReportMetric(float64(r.electionCount), "elections")
	r.b.ReportMetric(0, "ns/op")
}

// measurePhase returns the operations per second that the relays have served during offer.
func (r *saturationRun) measurePhase(phase string, offer offerFunc) float64 {
	require.NoError(r.b, r.processes.WaitUntilSettled(r.b.Context()))
	ctx, cancel := context.WithCancel(r.b.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	measuredFrom := time.Now().Add(quietInterval + warmUpDuration)
	paths := map[string]*quietPath{"inbound": {from: peerIndex, to: saturatedIndex}, "outbound": {from: saturatedIndex, to: peerIndex},
		"connecting": {from: saturatedIndex, to: saturatedIndex, reconnects: true}}
	for _, path := range paths {
		path.measuredFrom = measuredFrom
		for range quietPairCount {
			r.quietPairCount++
			path.startPair(ctx, r, loadAccountCount+r.quietPairCount, &clients)
		}
	}
	time.Sleep(quietInterval) // The quiet accounts connect.
	isChat, initial := r.b.Name() != "BenchmarkSaturation/movers", r.takeSample(false)
	clients.Go(func() { offer(ctx) })
	time.Sleep(warmUpDuration)
	first := r.takeSample(isChat)
	time.Sleep(phaseDuration)
	last := r.takeSample(isChat)
	cancel()
	clients.Wait()
	for name, path := range paths {
		slices.Sort(path.latencies)
		if phase == "overload" {
			r.b.ReportMetric(path.latencies[len(path.latencies)*99/100].Seconds(), name+"-p99-s")
			r.b.ReportMetric(float64(path.missingCount), name+"-undelivered")
		}
	}
	servedCount := last.servedCount - first.servedCount
	rate := servedCount / last.at.Sub(first.at).Seconds()
	r.b.ReportMetric(rate, phase+"/s")
	var leaderSeconds float64
	for index, node := range last.nodes {
		leaderSeconds = max(leaderSeconds, node.CPUSeconds-first.nodes[index].CPUSeconds)
	}
	r.b.ReportMetric(servedCount/leaderSeconds, phase+"/leader-CPU-s")
	r.electionCount += last.term - initial.term
	return rate
}

// quietPath measures chat between the accounts of two relays, from the time at which a message is due
// until its recipient has fetched it. A message that has not arrived at the end counts with its age.
type quietPath struct {
	from, to int
	// reconnects makes each message come from a new client.
	reconnects bool
	// Messages that are due before measuredFrom do not count.
	measuredFrom time.Time

	mutex     sync.Mutex
	latencies []time.Duration
	// missingCount counts the messages from before measuredFrom that have not arrived at the end.
	missingCount int
}

func (p *quietPath) startPair(ctx context.Context, r *saturationRun, accountIndex int, clients *sync.WaitGroup) {
	sender, recipient := buildLogin(p.from, accountIndex), buildLogin(p.to, accountIndex)
	message, submitter, reader := relaytest.NewMail(r.b, sender.Address), submit.New(r.newClient()), r.newClient()
	start := time.Now().Add(mathrand.N(quietInterval))
	getDueTime := func(index int) time.Time { return start.Add(time.Duration(index) * quietInterval) }
	sendMails := func(submitter *submit.Submitter, firstIndex, count int) {
		mails := make([]submit.Mail, count)
		for index := range mails {
			mails[index] = buildUniqueMail(message, recipient.Address, firstIndex+index)
		}
		for attempt := 0; ctx.Err() == nil; attempt++ {
			if results, _ := submitter.SubmitBatch(ctx, sender, mails); countAccepted(results) == count {
				return
			}
			sleepUntil(ctx, time.Now().Add(profile.RetryBackoff.Delay(attempt)))
		}
	}
	clients.Go(func() {
		defer submitter.Close()
		for index, count := 0, 1; ctx.Err() == nil; index += count {
			if sleepUntil(ctx, getDueTime(index)); p.reconnects {
				clients.Go(func() {
					own := submit.New(r.newClient())
					defer own.Close()
					sendMails(own, index, 1)
				})
				continue
			}
			// Like a device, it submits all that is due in one batch.
			count = 1 + int(time.Since(getDueTime(index))/quietInterval)
			sendMails(submitter, index, count)
		}
	})
	clients.Go(func() {
		arrivals := map[int]time.Time{}
		for lastUID := uint32(0); ctx.Err() == nil; sleepUntil(ctx, time.Now().Add(profile.RetryBackoff.Delay(0))) {
			session, err := fetch.Dial(ctx, reader, recipient.Address, recipient.Password)
			for err == nil {
				if err = session.Fetch(ctx, lastUID, func(batch []fetch.Message) error {
					for _, fetched := range batch {
						lastUID = fetched.UID
						index, err := parseMailIndex(fetched.Raw)
						if err != nil {
							r.b.Errorf("message %d has no index: %v", fetched.UID, err)
						}
						arrivals[index] = cmp.Or(arrivals[index], time.Now())
					}
					return nil
				}); err == nil {
					err = session.WaitForMail(ctx)
				}
			}
			if session != nil {
				session.Close()
			}
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for index := 0; getDueTime(index).Before(time.Now()); index++ {
			if latency := cmp.Or(arrivals[index], time.Now()).Sub(getDueTime(index)); getDueTime(index).After(p.measuredFrom) {
				p.latencies = append(p.latencies, latency)
			} else if arrivals[index].IsZero() {
				p.missingCount++
			}
		}
	})
}
