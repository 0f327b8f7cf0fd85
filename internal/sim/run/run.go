package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/activity"
	"example.org/vostok/internal/sim/fault"
	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/sim/peer"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/internal/sim/scenario"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay"
)

const (
	// minProcessCount keeps even a small run from sharing one process's caches
	// among all devices.
	minProcessCount = 2
	// profilesPerProcess is the least number of profiles that justifies a further process.
	profilesPerProcess = 100
)

// Options configure a run.
type Options struct {
	// Executable is the vostok command. The default is the running program.
	Executable string
	// WorkDirectory receives the relays' stores, the profiles, the history and
	// the logs, and must be empty or absent. The default is a temporary
	// directory, which is removed unless the run fails.
	WorkDirectory string
	// ReportDirectory receives the host's result, report.json and report.html.
	// By default they are not kept.
	ReportDirectory string
	// CPUProfileDirectory, if set, receives a CPU profile of each relay, taken
	// over the measured window, and in subdirectories those of the clients.
	CPUProfileDirectory string
	// Hosts lists the hosts that share the run, and HostIndex is this one. They
	// are for ExecuteShare; by default this is the only host.
	Hosts     []peer.Address
	HostIndex int
	// SilenceTimeout is how long another host may be silent before it counts as lost.
	// The default is DefaultSilenceTimeout.
	SilenceTimeout time.Duration
	// StopAuditAt, if set, is the real time after which the audit starts no further user.
	// It also limits the waits before the audit.
	StopAuditAt time.Time
	// IsResumed continues the run in WorkDirectory after a power loss. It is for a host
	// without users, before SilenceTimeout has passed and while the scenario's chat lasts.
	IsResumed bool
	// StartAt, if set, is the earliest real time at which the schedule starts.
	// It never starts before every host is ready.
	StartAt time.Time
	// OnProgress, if set, is called at each new phase and several times a
	// second, one call at a time.
	OnProgress func(Progress)
}

// runner holds the state of one run.
type runner struct {
	settings host.Settings
	options  Options
	users    *population.Population
	progress *progressTracker
	activity *activity.Recorder

	peers     *peer.Group
	relays    *localnet.Network
	faults    *fault.Injector
	clock     *clock.Clock
	processes []*host.Process
	// start is the origin of the schedule, on clock, and realStart the same in real time.
	start, realStart time.Time
	// result collects what goes into the report.
	result report.Host
	// lostRelays holds the domains of the relays on lost hosts.
	lostRelays atomic.Pointer[[]string]
	// failureMutex serializes recordFailure.
	failureMutex sync.Mutex
}

// Run executes the scenario on this machine alone and writes the report. It
// returns an error if the run did not complete, and the report then has only that error;
// the verdict on a completed run is Report.Err. No process that it started outlives it.
func Run(ctx context.Context, settings *scenario.Scenario, options Options) (result *report.Report, err error) {
	if options.ReportDirectory == "" {
		if options.ReportDirectory, err = os.MkdirTemp("", "vostok-report-"); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(options.ReportDirectory)) }()
	}
	partial, runErr := ExecuteShare(ctx, settings, options)
	if runErr != nil {
		failed := report.Host{Run: partial.Run, StartedAt: partial.StartedAt, Check: check.NewSummary(), Errors: []string{"the run did not complete: " + runErr.Error()}}
		if partial.Run.HostCount == 0 || report.WriteHost(options.ReportDirectory, failed) != nil {
			return nil, runErr
		}
	}
	if result, err = report.Merge(options.ReportDirectory); err == nil {
		err = result.Write(options.ReportDirectory)
	}
	if err := errors.Join(runErr, err); err != nil {
		return nil, err
	}
	return result, nil
}

// RemoveEarlierResults deletes what this host is going to replace in ReportDirectory, so that no
// earlier verdict outlasts a run that fails.
func (o Options) RemoveEarlierResults() error {
	pattern := report.HostFilePattern
	if len(o.Hosts) > 1 {
		pattern = report.FormatHostFileName(o.HostIndex)
	}
	return errors.Join(report.Remove(o.ReportDirectory, pattern), report.Remove(filepath.Join(o.ReportDirectory, report.CopiesDirectoryName), report.HostFilePattern))
}

// ExecuteShare executes this host's share of the scenario, and writes its result to
// Options.ReportDirectory for report.Merge. The coordinator of several hosts also writes their
// results and the report. If the host saw a violation, the result's Errors say where the logs are.
func ExecuteShare(ctx context.Context, settings *scenario.Scenario, options Options) (result report.Host, err error) {
	if hostCount := max(len(options.Hosts), 1); options.HostIndex < 0 || options.HostIndex >= hostCount {
		return result, fmt.Errorf("host index is %d, expected 0 to %d", options.HostIndex, hostCount-1)
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return result, err
		}
	}
	if err := errors.Join(options.RemoveEarlierResults(), os.MkdirAll(options.ReportDirectory, 0o755)); err != nil {
		return result, err
	}
	directory, err := createWorkDirectory(options.WorkDirectory, options.IsResumed)
	if err != nil {
		return result, err
	}
	r := newRunner(settings, directory, options)
	if r.peers, err = r.joinPeers(); err == nil {
		defer func() { err = errors.Join(err, r.peers.Close(ctx)) }()
		err = r.execute(ctx)
	}
	switch hasFailed := err != nil || r.hasFailed(); {
	case options.WorkDirectory == "" && (ctx.Err() != nil || !hasFailed):
		err = errors.Join(err, os.RemoveAll(directory))
	case err != nil:
		err = fmt.Errorf("%w (logs are in %s)", err, directory)
	case hasFailed:
		r.result.Errors = append(r.result.Errors, "logs and history are in "+directory)
	}
	if err == nil {
		peer.RedactAddresses(ctx, r.result.Errors, options.Hosts, net.DefaultResolver.LookupHost)
		err = report.WriteHost(options.ReportDirectory, r.result)
	}
	if err == nil && len(options.Hosts) > 1 {
		err = r.gatherResults(ctx)
	}
	return r.result, err
}

func (r *runner) hasFailed() bool {
	return len(r.result.Errors) > 0 ||
		slices.ContainsFunc(r.result.Check.Promises.List(), func(result check.NamedResult) bool { return result.Violations > 0 })
}

func createWorkDirectory(path string, isResumed bool) (string, error) {
	if isResumed {
		return filepath.Abs(path)
	}
	if path == "" {
		return os.MkdirTemp("", "vostok-sim-")
	}
	if entries, _ := os.ReadDir(path); len(entries) > 0 {
		return "", fmt.Errorf("work directory %s is not empty", path)
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

func newRunner(settings *scenario.Scenario, directory string, options Options) *runner {
	options.SilenceTimeout = cmp.Or(options.SilenceTimeout, DefaultSilenceTimeout)
	userHosts := peer.ListUserHosts(options.Hosts)
	partition := host.Partition{Index: slices.Index(userHosts, options.HostIndex), Count: len(userHosts)}
	r := &runner{
		settings: host.Settings{Scenario: settings, Partition: partition, Directory: directory, CPUProfileDirectory: options.CPUProfileDirectory},
		options:  options,
		users:    population.New(settings),
		progress: &progressTracker{onProgress: options.OnProgress, started: time.Now()},
	}
	r.result.Index, r.result.HasOnlyRelays = options.HostIndex, partition.Index < 0
	r.result.Run = report.Run{
		Scenario: settings.Name, Seed: settings.Seed, TimeScale: settings.TimeScale, Notes: listNotes(settings),
		HostCount: max(len(options.Hosts), 1), RelayHostCount: max(len(options.Hosts), 1) - len(userHosts), Commit: report.ReadCommit(), Delays: r.getDelayThresholds(),
	}
	for _, entry := range settings.Faults {
		r.result.Run.Faults = append(r.result.Run.Faults, report.ConfiguredFault{Kind: string(entry.Kind), IsOptional: entry.IsOptional})
	}
	r.result.StartedAt = time.Now().UTC().Truncate(time.Second)
	return r
}

// execute fills in r.result.
func (r *runner) execute(ctx context.Context) error {
	r.progress.expected = host.ComputeExpectedCounts(r.users, r.settings.Partition)
	defer r.progress.startReporting()()
	r.activity = activity.Start()
	defer r.activity.Stop()
	r.progress.enterPhase(PhaseRelays)
	if err := r.simulate(ctx); err != nil {
		return err
	}
	r.result.FiredCounts = r.faults.ListFiredCounts()
	r.progress.enterPhase(PhaseCheck)
	checkStart := time.Now()
	if err := errors.Join(r.checkHistory(ctx), r.judgeAutomaticMoves()); err != nil {
		return err
	}
	counters, actual := r.result.Check.Counters, r.progress.getActual()
	counters[report.CounterFailedChanges], counters[report.CounterSkippedMailboxes] = int64(actual.FailedChanges), int64(actual.SkippedMailboxes)
	if err := r.result.Timeline.AddHistory(r.settings.GetHistoryDirectory(), r.getPeriods()); err != nil {
		return err
	}
	r.activity.AddSpan(report.PhaseCheck, checkStart, time.Now(), 0)
	r.finishActivityLog()
	return nil
}

// simulate runs the phases that need the relays.
func (r *runner) simulate(ctx context.Context) (err error) {
	var saved checkpoint
	if r.options.IsResumed {
		saved, err = r.readCheckpoint()
	} else {
		saved.Seed, err = r.agreeOnNetworkSeed(ctx)
	}
	if err != nil {
		return err
	}
	seed := saved.Seed
	if err := r.createRelays(ctx, seed); err != nil {
		return err
	}
	defer func() {
		r.stopProcesses()
		err = errors.Join(err, r.tolerateFailure(ctx, "stop the relays", r.relays.Stop(context.WithoutCancel(ctx))))
	}()
	if err := r.relays.SetClock(clock.Settings{Scale: r.settings.Scenario.TimeScale, Origin: seed.ClockOrigin}); err != nil {
		return err
	}
	if r.faults, err = fault.New(r.settings.Scenario, r.relays, filepath.Join(r.settings.Directory, "machines")); err != nil {
		return err
	}
	if err := r.startRelays(ctx); err != nil {
		return err
	}
	r.activity.SetRelayCPUSource(r.readRelayCPUTime)
	defer r.activity.SetRelayCPUSource(nil)
	r.progress.enterPhase(PhaseProfiles)
	if err := r.startProcesses(); err != nil {
		return err
	}
	if err := r.callProcesses(ctx, (*host.Process).Seed); err != nil {
		return err
	}
	r.activity.AddSpan(report.PhaseSetup, r.progress.started, time.Now(), r.progress.getActual().Profiles)
	if r.options.IsResumed {
		err = r.rejoinRun(ctx, saved)
	} else {
		err = r.chooseStart(ctx)
	}
	if err != nil {
		return err
	}
	r.realStart = time.Now().Add(r.clock.ToRealDuration(r.start.Sub(r.clock.Now())))
	stopCheckpoints := r.startCheckpoints(ctx, seed)
	if err := errors.Join(r.runWindow(ctx), stopCheckpoints()); err != nil {
		return err
	}
	r.stopProcesses()
	// No host's audit may load a relay that another host still measures.
	if err := r.waitForPeers(ctx); err != nil {
		return err
	}
	r.progress.enterPhase(PhaseAudit)
	// The relays run until the other hosts have audited their mailboxes here.
	before, beforeErr := r.startPhase(ctx, report.PhaseAudit)
	err = r.runBesidePeers(ctx, func() error {
		err := r.audit(ctx, (*host.Process).Audit)
		if !r.result.HasOnlyRelays {
			r.activity.AddSpan(report.PhaseAudit, before.at, time.Now(), r.progress.getActual().AuditedUsers)
		}
		return r.recordFailure(ctx, "audit", err)
	})
	if err == nil && r.settings.Scenario.Audit.FinalPhase.Duration > 0 {
		err = r.runFinalPhase(ctx)
	}
	after, afterErr := r.takeReading(ctx, "")
	r.result.Usage.Phases = append(r.result.Usage.Phases, describePhase(before, after))
	return errors.Join(err, r.tolerateFailure(ctx, "measure the audit", errors.Join(beforeErr, afterErr, r.relays.SaveCPUProfiles(ctx))))
}

// runFinalPhase audits the devices first, so that the phase gives no check more time.
func (r *runner) runFinalPhase(ctx context.Context) error {
	err := r.runBesidePeers(ctx, func() error {
		return r.recordFailure(ctx, "audit the devices", r.audit(ctx, (*host.Process).AuditAllDevices))
	})
	if err != nil {
		return err
	}
	return r.runBesidePeers(ctx, func() error {
		return r.recordFailure(ctx, "run the final phase", r.audit(ctx, (*host.Process).RunFinalPhase))
	})
}

func (r *runner) startRelays(ctx context.Context) error {
	roundTrip := r.settings.Scenario.Network.RoundTrip.Duration
	for relay := 1; relay <= r.settings.Scenario.Relays.Count && roundTrip > 0; relay++ {
		r.relays.RouteDevicesThroughProxies(population.FormatRelayDomain(relay))
	}
	if err := r.relays.Start(ctx); err != nil || roundTrip == 0 {
		return err
	}
	return r.relays.SetRoundTrip(roundTrip)
}

func (r *runner) createRelays(ctx context.Context, seed networkSeed) error {
	authority, err := testnet.DeriveAuthority(seed.AuthoritySeed)
	if err != nil {
		return err
	}
	options := localnet.Options{
		Directory:   filepath.Join(r.settings.Directory, "network"),
		Executable:  r.options.Executable,
		Cluster:     localnet.Cluster{Hosts: r.options.Hosts, Index: r.options.HostIndex, ShareJoinFiles: r.shareJoinFiles},
		HasPartners: r.settings.Scenario.Relays.HasPartners,
		IsResumed:   r.options.IsResumed,
		SharesCores: r.settings.Scenario.Hosts.RelaysShareCores,
		Regions:     r.describeRegions(),
		Authority:   authority,
		DKIMKeyPEM:  seed.DKIMKeyPEM,
		Configure: func(config *relay.Config) {
			r.limitCapacity(config)
			limits, relays := &config.Limits, r.settings.Scenario.Relays
			// Most simulated users connect only for their own actions.
			limits.ExemptNetworks, limits.AccountsPerConnection = []netip.Prefix{}, 1000
			limits.Connections = cmp.Or(relays.Connections, limits.Connections)
			limits.ChatQuotaBytes, limits.UpdateQuotaBytes = cmp.Or(relays.ChatQuotaBytes, limits.ChatQuotaBytes), cmp.Or(relays.UpdateQuotaBytes, limits.UpdateQuotaBytes)
		},
	}
	numbers := map[string]int{}
	for number := 1; number <= r.settings.Scenario.Relays.Count; number++ {
		domain := population.FormatRelayDomain(number)
		options.Domains, numbers[domain] = append(options.Domains, domain), number
		if r.settings.Scenario.Relays.IsReplicated(number) {
			options.Replicated = append(options.Replicated, domain)
		}
	}
	options.Seed = func(ctx context.Context, config relay.Config) error {
		return relay.Seed(ctx, config, func(yield func(relay.Credentials) bool) {
			for account := range r.users.ScanRelayAccounts(numbers[config.Domain]) {
				if !yield(relay.Credentials{Address: account.Address.String(), Password: account.Password}) {
					return
				}
			}
		})
	}
	r.relays, err = localnet.Create(ctx, options)
	return err
}

// countDevices returns how many devices on this host are online throughout, and
// how many others stay online after a change.
func (r *runner) countDevices() (onlineCount, stayingCount int) {
	for id := range r.settings.Partition.ScanActiveDevices(r.users) {
		if r.users.IsOnline(id.User) {
			onlineCount++
		} else if r.users.IsEverOnline(id.User) {
			stayingCount++
		}
	}
	return onlineCount, stayingCount
}

func (r *runner) startProcesses() error {
	r.settings.NetworkFile = r.relays.DeviceNetworkFile()
	localNetwork, err := network.Load(r.settings.NetworkFile)
	if err != nil {
		return err
	}
	r.clock = localNetwork.Clock()
	r.settings.SeedTime = r.clock.Now()
	if r.result.HasOnlyRelays {
		return os.MkdirAll(r.settings.GetHistoryDirectory(), 0o700)
	}
	onlineCount, stayingCount := r.countDevices()
	loadCount := max(1+(onlineCount+stayingCount)/host.MaxRunningDevices, countUsefulProcesses(r.progress.expected.Profiles))
	if r.settings.Scenario.Hosts.OfflineNiceness > 0 {
		loadCount *= 2 // Online and offline users each get as many.
	}
	r.settings.ProcessCount = max(r.faults.GetMinProcessCount(), min(minProcessCount, r.progress.expected.Profiles), loadCount)
	for index := range r.settings.ProcessCount {
		settings := r.settings
		settings.ProcessIndex = index
		process, err := r.faults.StartClientProcess(r.options.Executable, settings)
		if err != nil {
			return err
		}
		r.addProcess(process)
	}
	return nil
}

// countUsefulProcesses returns how many client processes keep the cores busy.
func countUsefulProcesses(profileCount int) int {
	return min(runtime.GOMAXPROCS(0)/host.CoresPerProcess, profileCount/profilesPerProcess)
}

func (r *runner) addProcess(process *host.Process) {
	r.processes = append(r.processes, process)
	r.progress.addSource(process.GetCounts)
}

func (r *runner) stopProcesses() {
	for _, process := range r.processes {
		process.Stop()
	}
}

// callProcesses calls all client processes at once, and waits for each.
func (r *runner) callProcesses(ctx context.Context, call func(*host.Process, context.Context) error) error {
	var group errgroup.Group
	for _, process := range r.processes {
		group.Go(func() error { return call(process, ctx) })
	}
	return group.Wait()
}

// recordFailure makes err fail the report, but lets the run continue: the other
// hosts need this one's relays. It returns an error only if ctx has ended.
func (r *runner) recordFailure(ctx context.Context, operation string, err error) error {
	if err != nil {
		r.failureMutex.Lock()
		defer r.failureMutex.Unlock()
		r.result.Errors = append(r.result.Errors, fmt.Sprintf("%s: %v", operation, err))
	}
	return ctx.Err()
}

// tolerateFailure is recordFailure on one of several hosts. A host that runs
// alone gets err back, and stops at once.
func (r *runner) tolerateFailure(ctx context.Context, operation string, err error) error {
	if err == nil || r.result.Run.HostCount == 1 {
		return err
	}
	return r.recordFailure(ctx, operation, err)
}

// audit replaces the client processes, which have stopped, with new ones that no
// fault has touched, and calls each.
func (r *runner) audit(ctx context.Context, call func(*host.Process, context.Context, time.Time) error) error {
	if r.result.HasOnlyRelays {
		return nil
	}
	settings := r.settings
	settings.NetworkFile, settings.AuditDeadline, settings.FirstRelease = r.relays.NetworkFile(), r.options.StopAuditAt, r.getPeriods().PeakStart
	if r.result.Run.HostCount > 1 {
		// The round in progress may be waiting for an earlier loss.
		settings.LossDetectionTimeout = 3 * r.options.SilenceTimeout
	}
	settings.ProcessCount = max(1, countUsefulProcesses(r.progress.expected.AuditedUsers))
	if settings.Scenario.Audit.FinalPhase.Duration > 0 {
		settings.ProcessCount = max(settings.ProcessCount, 1+r.progress.expected.AuditedUsers*len(settings.Scenario.Accounts.DeviceWeights)/host.MaxRunningDevices)
	}
	r.processes = nil
	defer r.stopProcesses()
	for settings.ProcessIndex = range settings.ProcessCount {
		process, err := host.StartProcess(r.options.Executable, settings)
		if err != nil {
			return err
		}
		r.addProcess(process)
	}
	return r.callProcesses(ctx, func(process *host.Process, ctx context.Context) error { return call(process, ctx, r.start) })
}
