package backlog

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"maps"
	mathrand "math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/armor"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

var (
	largeMailboxCount = flag.Int("takeover.mailboxes", 350_000, "mailboxes on each of the two large relays of BenchmarkTakeover")
	relayCoreCount    = flag.Int("takeover.cores", 4, "cores of each relay process of BenchmarkTakeover")
	isHolderAlive     = flag.Bool("takeover.control", false, "make the first relay of BenchmarkTakeover the first holder, so that it takes nothing over")
	isReplicated      = flag.Bool("takeover.replicated", false, "run the first relay of BenchmarkTakeover as three nodes")
	countsMailboxes   = flag.Bool("takeover.count", true, "count the updates in every mailbox of BenchmarkTakeover, which takes a connection each")
)

// The indexes of the relays of BenchmarkTakeover.
const (
	successorIndex = iota
	destinationIndex
	deadHolderIndex
	firstSmallIndex
	takeoverRelayCount = firstSmallIndex + 5
)

const (
	// The dead holder has delivered the updates of one mover in deliveredMoverInterval, and has reported none.
	deliveredMoverInterval = 8
	// sampledContactCount is the number of contacts about which a device asks before it replaces a holder.
	sampledContactCount = 16
	// One mailbox in fetchedMailboxInterval is fetched. The others are counted.
	fetchedMailboxInterval = 16
	// moversPerSecond is the rate at which the largest destination of scenarios/vostok-surge gets movers.
	moversPerSecond     = 470
	takeoverWorkerCount = 128
	// releaseTimeout limits the time in which no update arrives. A standby starts after a minute.
	releaseTimeout = 5 * time.Minute
)

// BenchmarkTakeover measures a large relay that is the standby for the movers of a dead holder. One iteration is one
// mover with 400 contacts: 17.5% on that relay, 17.5% on another large one, 5% on the dead one, and the rest on five small ones.
//
//   - arrival: each mover signs up, asks about sampledContactCount deliveries, and uploads.
//   - release: the relay queries every delivery, and sends those that are absent. That begins during the arrival.
//   - sync: each mover reads the status of its upload, and queries the deliveries that have no receipt.
//   - fetch: a sample of the mailboxes is fetched and compared. The totals leave this phase out.
//
// VOSTOK_TEST_BINARY selects another build, and PROFILE_DIR receives the CPU profiles of each phase.
func BenchmarkTakeover(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	r := startTakeoverRun(b)
	deadDomain := r.getDomain(deadHolderIndex)
	if !*isHolderAlive {
		r.releaseAtDeadHolder()
	}
	require.NoError(b, r.processes.Kill(deadDomain))

	start := r.takeSample()
	r.measurePhase("arrival", func() { r.runClients(b.N, moversPerSecond, r.moveUser) })
	r.measurePhase("release", func() { r.waitUntilStored(r.expectedTotal) })
	r.measurePhase("sync", func() { r.runClients(b.N, 0, r.syncUser) })
	end := r.takeSample()
	r.measurePhase("fetch", func() { r.checkMailboxes(true) })
	r.checkMailboxes(false)

	r.printPhases()
	r.printCounters(start, end)
	seconds := end.subtractCPUSeconds(start)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(1000*seconds[successorIndex]/float64(b.N), "successor-cpu-ms/mover")
	b.ReportMetric(1000*seconds[destinationIndex]/float64(b.N), "destination-cpu-ms/mover")
	b.ReportMetric(1000*(seconds[successorIndex]+seconds[destinationIndex]+seconds[firstSmallIndex])/float64(b.N), "all-cpu-ms/mover")
	b.ReportMetric(float64(end.usage.Nodes[0].PeakMemoryBytes>>20), "successor-peak-MiB")
	b.ReportMetric(float64(end.usage.Nodes[0].StoredBytes>>20), "successor-disk-MiB")
}

type takeoverRun struct {
	b         *testing.B
	processes *localnet.Network
	relays    *network.Network
	template  api.Group
	seed      uint64
	// expectedMovers has, by relay and mailbox, the movers whose update the mailbox must get, in ascending order.
	expectedMovers [takeoverRelayCount][][]uint32
	expectedTotal  uint64
	clientCount    atomic.Int64
	phaseRows      []string
}

// syntheticContact is one recipient of a mover.
type syntheticContact struct {
	relayIndex, accountIndex int
	id                       api.DeliveryID
	tag                      release.Tag
}

func (c syntheticContact) getAddress() address.Address {
	return buildLogin(c.relayIndex, c.accountIndex).Address
}

func (r *takeoverRun) getDomain(relayIndex int) string {
	return buildLogin(relayIndex, 0).Address.Domain()
}

func countMailboxes(relayIndex int) int {
	if relayIndex <= destinationIndex {
		return *largeMailboxCount
	}
	return max(*largeMailboxCount/20, uploadSize)
}

func buildTakeoverLogin(relayIndex, mover int) api.Credentials {
	return buildLogin(relayIndex, countMailboxes(relayIndex)+mover)
}

func startTakeoverRun(b *testing.B) *takeoverRun {
	options := localnet.Options{
		Directory: b.TempDir(), Executable: executable, Domains: localnet.ListDomains(takeoverRelayCount),
		Configure: func(config *relay.Config) { config.Limits.AccountsPerConnection = 1000 },
	}
	if *isReplicated {
		options.Replicated = options.Domains[:1]
	}
	processes, err := localnet.Create(b.Context(), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, processes.Stop(context.Background())) })
	r := &takeoverRun{b: b, processes: processes, relays: startRelays(b, processes), template: newUploadBuilder(b).template, seed: mathrand.Uint64()}
	r.createMailboxes()
	for mover := range b.N {
		for _, contact := range r.listContacts(mover) {
			if contact.relayIndex != deadHolderIndex {
				movers := &r.expectedMovers[contact.relayIndex][contact.accountIndex]
				*movers, r.expectedTotal = append(*movers, uint32(mover)), r.expectedTotal+1
			}
		}
	}
	require.NoError(b, processes.WaitUntilSettled(b.Context()))
	require.NoError(b, processes.LimitCores(*relayCoreCount))
	return r
}

// createMailboxes signs up, because relay.Seed would write a store that an earlier release cannot open.
func (r *takeoverRun) createMailboxes() {
	// A sign-up can take a third of a second, so each relay needs many connections.
	const accountsPerConnection = 125
	clients, ctx := errgroup.WithContext(r.b.Context())
	for relayIndex := range takeoverRelayCount {
		r.expectedMovers[relayIndex] = make([][]uint32, countMailboxes(relayIndex))
		for first := 0; first < countMailboxes(relayIndex); first += accountsPerConnection {
			clients.Go(func() error {
				index, end := first, min(first+accountsPerConnection, countMailboxes(relayIndex))
				return r.runClient(ctx, func(client *api.Client) error {
					for ; index < end; index++ {
						if _, err := client.CreateAccount(ctx, buildLogin(relayIndex, index)); err != nil {
							return err
						}
					}
					return nil
				})
			})
		}
	}
	require.NoError(r.b, clients.Wait())
}

// listContacts returns the same uploadSize distinct contacts in each call for mover.
func (r *takeoverRun) listContacts(mover int) []syntheticContact {
	random := mathrand.New(mathrand.NewPCG(r.seed, uint64(mover)))
	contacts, isDrawn := make([]syntheticContact, 0, uploadSize), make(map[[2]int]bool, uploadSize)
	for len(contacts) < uploadSize {
		var contact syntheticContact
		switch perMille := random.IntN(1000); {
		case perMille < 175:
			contact.relayIndex = successorIndex
		case perMille < 350:
			contact.relayIndex = destinationIndex
		case perMille < 400:
			contact.relayIndex = deadHolderIndex
		default:
			contact.relayIndex = firstSmallIndex + random.IntN(takeoverRelayCount-firstSmallIndex)
		}
		position := random.Float64() // as in drawSkewedIndex
		contact.accountIndex = int(position * position * float64(countMailboxes(contact.relayIndex)))
		binary.BigEndian.PutUint64(contact.id[:], random.Uint64())
		contact.tag = release.DecodeTag(contact.id[:release.TagSize])
		if key := [2]int{contact.relayIndex, contact.accountIndex}; !isDrawn[key] {
			isDrawn[key], contacts = true, append(contacts, contact)
		}
	}
	return contacts
}

// buildUpload returns new ciphertext for contacts. Each payload ends with the number of mover.
func (r *takeoverRun) buildUpload(mover int, contacts []syntheticContact) api.Upload {
	upload := relaytest.NewUpload(1, 0, api.Group{})
	upload.Groups = nil
	for chunk := range slices.Chunk(slices.Clone(contacts), keyupdate.ChunkSize) {
		slices.SortFunc(chunk, func(a, b syntheticContact) int { return a.relayIndex - b.relayIndex })
		group := api.Group{SEIPDVersion: r.template.SEIPDVersion, Payload: randomizeTail(r.template.Payload)}
		binary.BigEndian.PutUint32(group.Payload[len(group.Payload)-4:], uint32(mover))
		for _, contact := range chunk {
			group.Recipients = append(group.Recipients, api.TaggedRecipient{
				Address: contact.getAddress(), Tag: contact.tag, ID: contact.id, KeyPacket: randomizeTail(r.template.Recipients[0].KeyPacket),
			})
		}
		upload.Groups = append(upload.Groups, group)
	}
	return upload
}

// runClients calls work with each index below count, as runClient does, and at most perSecond times a second unless that is 0.
func (r *takeoverRun) runClients(count int, perSecond float64, work func(ctx context.Context, client *api.Client, index int) error) {
	clients, ctx := errgroup.WithContext(r.b.Context())
	clients.SetLimit(takeoverWorkerCount)
	for index, start := 0, time.Now(); index < count && ctx.Err() == nil; index++ {
		if perSecond > 0 {
			sleepUntil(ctx, start.Add(time.Duration(float64(index)/perSecond*float64(time.Second))))
		}
		clients.Go(func() error {
			return r.runClient(ctx, func(client *api.Client) error { return work(ctx, client, index) })
		})
	}
	require.NoError(r.b, clients.Wait())
}

// runClient calls work on a new connection, and repeats it after a temporary error.
func (r *takeoverRun) runClient(ctx context.Context, work func(*api.Client) error) (err error) {
	transport := r.newNetwork().NewHTTPTransport()
	defer transport.CloseIdleConnections()
	for deadline := time.Now().Add(releaseTimeout); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(time.Second) {
		if err = work(api.NewClient(transport)); err == nil || !isTemporary(err) {
			break
		}
	}
	return err
}

// mismatchError is a wrong answer, which no retry may hide.
type mismatchError struct{ error }

func isTemporary(err error) bool {
	_, isMismatch := err.(mismatchError) //nolint:errorlint // Nothing wraps it.
	return !isMismatch && !api.HasCode(err, api.CodeInvalidRequest)
}

// newNetwork returns the network of a client with an IP address of its own.
func (r *takeoverRun) newNetwork() *network.Network {
	number := r.clientCount.Add(1)
	source := &net.TCPAddr{IP: net.IPv4(127, byte(1+number>>16), byte(number>>8), byte(number))}
	return r.relays.WithOwnHistory().WithDialer((&net.Dialer{LocalAddr: source}).DialContext)
}

// releaseAtDeadHolder delivers without a lease, so that no record shows it. The standby then does the
// work of a takeover without waiting for a claim to expire.
func (r *takeoverRun) releaseAtDeadHolder() {
	var deliveryCount atomic.Uint64
	moverCount := (r.b.N + deliveredMoverInterval - 1) / deliveredMoverInterval
	r.runClients(moverCount, 0, func(ctx context.Context, client *api.Client, index int) error {
		mover := index * deliveredMoverInterval
		contacts := slices.DeleteFunc(r.listContacts(mover), func(contact syntheticContact) bool { return contact.relayIndex == deadHolderIndex })
		_, err := client.PutUpload(ctx, buildTakeoverLogin(deadHolderIndex, mover), r.buildUpload(mover, contacts))
		if err == nil {
			deliveryCount.Add(uint64(len(contacts)))
		}
		return err
	})
	r.waitUntilStored(deliveryCount.Load())
}

func buildDeliveryRequest(contacts []syntheticContact) (request api.DeliveryRequest) {
	for _, contact := range contacts {
		request.Queries = append(request.Queries, api.DeliveryQuery{Address: contact.getAddress(), IsFlagged: true, IDs: []api.DeliveryID{contact.id}})
	}
	return request
}

func (r *takeoverRun) moveUser(ctx context.Context, client *api.Client, mover int) error {
	login, contacts := buildTakeoverLogin(successorIndex, mover), r.listContacts(mover)
	if _, err := client.CreateAccount(ctx, login); err != nil {
		return err
	}
	if !*isHolderAlive {
		if _, err := client.QueryDeliveries(ctx, login, buildDeliveryRequest(contacts[:sampledContactCount])); err != nil {
			return err
		}
	}
	upload := r.buildUpload(mover, contacts)
	upload.IsStandby = !*isHolderAlive
	for offset := range api.LeaseRelayCount {
		upload.RecordRelays = append(upload.RecordRelays, r.getDomain(firstSmallIndex+(mover+offset)%(takeoverRelayCount-firstSmallIndex)))
	}
	_, err := client.PutUpload(ctx, login, upload)
	return err
}

// syncUser returns an error until the holder has recorded each delivery to a running relay.
func (r *takeoverRun) syncUser(ctx context.Context, client *api.Client, mover int) error {
	login := buildTakeoverLogin(successorIndex, mover)
	list, err := client.ListUploads(ctx, login, false)
	if err != nil {
		return err
	} else if len(list.Uploads) != 1 {
		return mismatchError{fmt.Errorf("mover %d has %d uploads, expected 1", mover, len(list.Uploads))}
	}
	var adopted []syntheticContact
	for _, contact := range r.listContacts(mover) {
		switch status := list.Uploads[0]; {
		case contact.relayIndex == deadHolderIndex:
		case !status.Delivered.Contains(contact.tag):
			return fmt.Errorf("the update of mover %d to %s is not reported as delivered", mover, contact.getAddress())
		case status.Adopted.Contains(contact.tag):
			adopted = append(adopted, contact)
		}
	}
	if len(adopted) == 0 {
		return nil
	}
	report, err := client.QueryDeliveries(ctx, login, buildDeliveryRequest(adopted))
	for index, answers := range report.Answers {
		if answers[0].Status == api.DeliveryAbsent {
			return mismatchError{fmt.Errorf("the update of mover %d is absent at %s", mover, adopted[index].getAddress())}
		} else if answers[0].Status != api.DeliveryStored {
			err = fmt.Errorf("the answer for mover %d at %s is %+v, expected stored", mover, adopted[index].getAddress(), answers[0])
		}
	}
	return err
}

// waitUntilStored returns once the running relays have stored expectedCount messages since their start.
func (r *takeoverRun) waitUntilStored(expectedCount uint64) {
	for previousCount, changedAt := uint64(0), time.Now(); ; time.Sleep(time.Second) {
		storedCount := uint64(r.processes.CountOperations(r.b.Context())["stored_messages"])
		if storedCount >= expectedCount {
			return
		} else if storedCount != previousCount {
			previousCount, changedAt = storedCount, time.Now()
		}
		require.Less(r.b, time.Since(changedAt), releaseTimeout, "%d updates are stored, expected %d", storedCount, expectedCount)
	}
}

// checkMailboxes compares the updates in the mailboxes of the sample, or else the number of updates in each other mailbox that expects any.
func (r *takeoverRun) checkMailboxes(isSample bool) {
	require.EqualValues(r.b, r.expectedTotal, r.processes.CountOperations(r.b.Context())["stored_messages"], "stored messages")
	for relayIndex, mailboxes := range r.expectedMovers {
		r.runClients(len(mailboxes), 0, func(ctx context.Context, _ *api.Client, index int) error {
			login, expected := buildLogin(relayIndex, index), mailboxes[index]
			if len(expected) == 0 || isSample != (index%fetchedMailboxInterval == 0) {
				return nil
			} else if isSample {
				movers, err := r.fetchMovers(ctx, login)
				if slices.Sort(movers); err == nil && !slices.Equal(movers, expected) {
					return mismatchError{fmt.Errorf("%s has the updates of the movers %v, expected %v", login.Address, movers, expected)}
				}
				return err
			} else if !*countsMailboxes {
				return nil
			}
			count, err := relaytest.CountMail(ctx, r.newNetwork(), login)
			if err == nil && count != len(expected) {
				return mismatchError{fmt.Errorf("%s has %d updates, expected %d", login.Address, count, len(expected))}
			}
			return err
		})
	}
}

// fetchMovers returns the number at the end of each update in the mailbox of login.
func (r *takeoverRun) fetchMovers(ctx context.Context, login api.Credentials) (movers []uint32, _ error) {
	session, err := fetch.Dial(ctx, r.newNetwork(), login.Address, login.Password)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	err = session.Fetch(ctx, 0, func(batch []fetch.Message) error {
		for _, message := range batch {
			block, err := armor.Decode(bytes.NewReader(message.Raw))
			if err != nil {
				return mismatchError{err}
			}
			packets, err := io.ReadAll(block.Body)
			if err != nil {
				return mismatchError{err}
			}
			movers = append(movers, binary.BigEndian.Uint32(packets[len(packets)-4:]))
		}
		return nil
	})
	return movers, err
}

// takeoverSample has the totals of a run. The entries at firstSmallIndex are the sums of all small relays.
type takeoverSample struct {
	usage      localnet.Usage
	cpuSeconds [firstSmallIndex + 1]float64
	operations [firstSmallIndex + 1]map[string]uint64
}

func (r *takeoverRun) takeSample() (sample takeoverSample) {
	var err error
	sample.usage, err = r.processes.MeasureUsage()
	require.NoError(r.b, err)
	findIndex := func(domain string) int {
		return min(slices.Index(localnet.ListDomains(takeoverRelayCount), domain), firstSmallIndex)
	}
	for _, node := range sample.usage.Nodes {
		sample.cpuSeconds[findIndex(node.Domain)] += node.CPUSeconds
	}
	for index := range sample.operations {
		sample.operations[index] = map[string]uint64{}
	}
	var mutex sync.Mutex
	require.NoError(r.b, r.processes.VisitStatus(r.b.Context(), func(status relay.Status) {
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range status.Operations {
			sample.operations[findIndex(status.Domain)][name] += count
		}
	}))
	return sample
}

func (s takeoverSample) subtractCPUSeconds(earlier takeoverSample) [firstSmallIndex + 1]float64 {
	for index := range s.cpuSeconds {
		s.cpuSeconds[index] -= earlier.cpuSeconds[index]
	}
	return s.cpuSeconds
}

func (r *takeoverRun) measurePhase(phase string, run func()) {
	directory := os.Getenv("PROFILE_DIR")
	if directory != "" {
		require.NoError(r.b, r.processes.StartCPUProfiles(r.b.Context(), directory, phase))
	}
	before, start := r.takeSample(), time.Now()
	run()
	seconds := r.takeSample().subtractCPUSeconds(before)
	row := fmt.Sprintf("%s\t%.0f\t%.1f\t%.1f\t%.1f\t", phase, time.Since(start).Seconds(), seconds[successorIndex], seconds[destinationIndex], seconds[firstSmallIndex])
	r.phaseRows = append(r.phaseRows, row)
	if directory != "" {
		require.NoError(r.b, r.processes.SaveCPUProfiles(r.b.Context()))
	}
}

func printTable(header string, rows []string) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\n%s\tsuccessor\tdestination\tsmall relays\t\n%s\n", header, strings.Join(rows, "\n"))
	_ = table.Flush() // The benchmark has no other output for the error.
}

func (r *takeoverRun) printPhases() { printTable("CPU-seconds\twall seconds", r.phaseRows) }

func (r *takeoverRun) printCounters(start, end takeoverSample) {
	var rows []string
	for _, name := range slices.Sorted(maps.Keys(end.operations[successorIndex])) {
		var counts [firstSmallIndex + 1]float64
		for index := range counts {
			counts[index] = (float64(end.operations[index][name]) - float64(start.operations[index][name])) / float64(r.b.N)
		}
		if max(counts[successorIndex], counts[destinationIndex], counts[firstSmallIndex]) >= 0.01 {
			rows = append(rows, fmt.Sprintf("%s\t%.2f\t%.2f\t%.2f\t", name, counts[successorIndex], counts[destinationIndex], counts[firstSmallIndex]))
		}
	}
	printTable("per mover", rows)
}
