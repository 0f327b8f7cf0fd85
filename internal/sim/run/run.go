// Package run executes a scenario on real relay processes and client
// processes, and checks the promises. Start with [Run].
package run

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/check"
	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/report"
	"example.org/vostok/internal/sim/scenario"
	"example.org/vostok/relay"
)

const (
	// minProcessCount keeps even a small run from sharing one process's caches
	// among all devices.
	minProcessCount = 2
	// coresPerProcess adds client processes on a large machine, where one
	// process would contend on the SQLite library's global locks.
	coresPerProcess = 4
	// profilesPerProcess is the least number of profiles that justifies a further process.
	profilesPerProcess = 100
	// The schedule starts after the online devices have had this long to connect.
	baseConnectTime, connectTimePerDevice = 300 * time.Millisecond, 5 * time.Millisecond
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
	// The default is WorkDirectory.
	ReportDirectory string
	// OnProgress, if set, is called at each new phase and several times a
	// second, one call at a time.
	OnProgress func(Progress)
}

// runner holds the state of one run.
type runner struct {
	settings   host.Settings
	executable string
	users      *population.Population
	progress   *progressTracker

	relays    *localnet.Network
	clock     *clock.Clock
	processes []*host.Process
	// start is the origin of the schedule, on clock.
	start time.Time
	// result collects what goes into the report.
	result report.Host
}

// Run executes the scenario and writes the report. It returns an error if there
// is no report; the verdict on a completed run is Report.Err. No process that it
// started outlives it.
func Run(ctx context.Context, settings *scenario.Scenario, options Options) (result *report.Report, err error) {
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	directory, err := createWorkDirectory(options.WorkDirectory)
	if err != nil {
		return nil, err
	}
	if options.ReportDirectory == "" {
		options.ReportDirectory = directory
	}
	if err = os.MkdirAll(options.ReportDirectory, 0o755); err == nil {
		result, err = newRunner(settings, directory, options).execute(ctx, options.ReportDirectory)
	}
	switch {
	case options.WorkDirectory == "" && (ctx.Err() != nil || err == nil && result.Passed):
		return result, errors.Join(err, os.RemoveAll(directory))
	case err != nil:
		return nil, fmt.Errorf("%w (logs are in %s)", err, directory)
	case !result.Passed:
		result.Errors = append(result.Errors, "logs and history are in "+directory)
	}
	return result, nil
}

func createWorkDirectory(path string) (string, error) {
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
	r := &runner{
		settings:   host.Settings{Scenario: settings, Partition: host.Partition{Count: 1}, Directory: directory},
		executable: options.Executable,
		users:      population.New(settings),
		progress:   &progressTracker{onProgress: options.OnProgress, started: time.Now()},
	}
	r.progress.expected = host.ComputeExpectedCounts(r.users, r.settings.Partition)
	r.result.Run = report.Run{
		Scenario: settings.Name, Seed: settings.Seed, HostCount: 1, TimeScale: settings.TimeScale, Notes: listNotes(settings),
	}
	return r
}

func (r *runner) execute(ctx context.Context, reportDirectory string) (*report.Report, error) {
	defer r.progress.startReporting()()
	if err := r.simulate(ctx); err != nil {
		return nil, err
	}
	r.progress.enterPhase(PhaseCheck)
	// A shortened hold shortens the burst window in proportion: 10 minutes to 12.
	hold := r.settings.Scenario.Timers.Hold.Duration
	var err error
	r.result.Check, err = check.SummarizeHost(r.settings.GetHistoryDirectory(), plan{r.users, r.settings.Partition},
		check.Options{Hold: hold, BurstWindow: hold * 10 / 12})
	if err != nil {
		return nil, err
	}
	if err := report.WriteHost(reportDirectory, r.result); err != nil {
		return nil, err
	}
	merged, err := report.Merge(reportDirectory)
	if err != nil {
		return nil, err
	}
	return merged, merged.Write(reportDirectory)
}

// simulate runs the phases that need the relays.
func (r *runner) simulate(ctx context.Context) (err error) {
	r.progress.enterPhase(PhaseRelays)
	if err := r.createRelays(ctx); err != nil {
		return err
	}
	defer func() {
		r.stopProcesses()
		err = errors.Join(err, r.relays.Stop(context.WithoutCancel(ctx)))
	}()
	if err := r.relays.Start(ctx); err != nil {
		return err
	}
	r.progress.enterPhase(PhaseProfiles)
	if err := r.startProcesses(); err != nil {
		return err
	}
	if err := r.callProcesses(ctx, (*host.Process).Seed); err != nil {
		return err
	}
	if err := r.runWindow(ctx); err != nil {
		return err
	}
	r.stopProcesses()
	r.progress.enterPhase(PhaseAudit)
	return r.audit(ctx)
}

func (r *runner) createRelays(ctx context.Context) (err error) {
	options := localnet.Options{
		Directory:  filepath.Join(r.settings.Directory, "network"),
		Executable: r.executable,
		TimeScale:  r.settings.Scenario.TimeScale,
	}
	numbers := map[string]int{}
	for number := 1; number <= r.settings.Scenario.Relays.Count; number++ {
		domain := population.FormatRelayDomain(number)
		options.Domains, numbers[domain] = append(options.Domains, domain), number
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

func (r *runner) countOnlineUsers() (count int) {
	for user := range r.settings.Partition.ScanUsers(r.users) {
		if r.users.IsOnline(user) {
			count++
		}
	}
	return count
}

func (r *runner) startProcesses() error {
	r.settings.NetworkFile = r.relays.NetworkFile()
	localNetwork, err := network.Load(r.settings.NetworkFile)
	if err != nil {
		return err
	}
	r.clock = localNetwork.Clock()
	processCount := max(minProcessCount, 1+r.countOnlineUsers()/host.MaxOnlineDevices,
		min(runtime.GOMAXPROCS(0)/coresPerProcess, r.progress.expected.Profiles/profilesPerProcess))
	for _, partition := range r.settings.Partition.Split(processCount) {
		settings := r.settings
		settings.Partition = partition
		process, err := host.StartProcess(r.executable, settings)
		if err != nil {
			return err
		}
		r.processes = append(r.processes, process)
		r.progress.addSource(process.GetCounts)
	}
	return nil
}

func (r *runner) stopProcesses() {
	for _, process := range r.processes {
		process.Stop()
	}
}

// callProcesses calls all client processes at once.
func (r *runner) callProcesses(ctx context.Context, call func(*host.Process, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range r.processes {
		group.Go(func() error { return call(process, ctx) })
	}
	return group.Wait()
}

func (r *runner) audit(ctx context.Context) error {
	log, err := os.Create(filepath.Join(r.settings.Directory, "audit.log"))
	if err != nil {
		return err
	}
	auditor, err := host.Open(r.settings, slog.New(slog.NewTextHandler(log, nil)))
	if err != nil {
		return errors.Join(err, log.Close())
	}
	r.progress.addSource(auditor.GetCounts)
	return errors.Join(auditor.Audit(ctx, r.start), auditor.Close(), log.Close())
}

// listNotes states how the run differs from the product's defaults and from a
// complete check.
func listNotes(settings *scenario.Scenario) []string {
	notes := []string{"Accounts, keys and contacts were seeded before the run."}
	if hold := settings.Timers.Hold; hold.Duration > 0 {
		notes = append(notes, fmt.Sprintf("The hold of announcements was set to %v.", hold))
	}
	if maxHold := settings.Timers.MaxHold; maxHold.Duration > 0 {
		notes = append(notes, fmt.Sprintf("The maximum hold of announcements was set to %v.", maxHold))
	}
	if settings.TimeScale != 1 {
		notes = append(notes, "Time was scaled, so the latencies and rates are not performance figures.")
	}
	if share := settings.Audit.ApplyShare; share < 1 {
		notes = append(notes, fmt.Sprintf("Every offline user's mailboxes were read over IMAP after the window. "+
			"%.4g%% of these users, and all who were sent chat, then applied their updates with a real client.", 100*share))
	}
	return notes
}
