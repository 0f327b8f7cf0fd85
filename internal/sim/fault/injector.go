package fault

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/sim/machine"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
	"example.org/vostok/relay"
)

// process is a localnet.Node or a host.Process.
type process interface {
	// Kill ends the process with SIGKILL. It returns an error if the process had
	// ended in any other way.
	Kill() error
	// Start starts it again, with additional NAME=value environment entries.
	Start(ctx context.Context, environment ...string) error
	Signal(os.Signal) error
	// Exited closes when the current process has exited.
	Exited() <-chan struct{}
}

// target is a process that faults can hit.
type target struct {
	name    string
	process process
	node    *localnet.Node      // nil for a client process
	index   int                 // of a client process
	machine *machine.Controller // nil if no fault needs it

	// dataMutex is shared by the nodes of a relay; see destroyData.
	dataMutex *sync.Mutex
	// mutex makes the faults that stop or start the process take turns.
	mutex  sync.Mutex
	isGone bool
	// powerMutex keeps a power loss apart from the injector's own use of the disk.
	powerMutex sync.Mutex
}

// Injector runs the faults of one host.
type Injector struct {
	settings  *scenario.Scenario
	directory string
	network   *localnet.Network
	schedule  []instance
	relays    map[int][]*target
	clients   []*target
	// firedCounts has the number of faults that took effect, for each entry of the scenario.
	firedCounts []atomic.Int64
	// usedUsers holds the users of whom a disk fault has used a device.
	usedUsers sync.Map

	// Set by Run. A calendar jump moves clock.
	clock *clock.Clock
	start time.Time
	users *host.Host
}

// New prepares the relays that faults will hit. Call it after
// network.SetClock and before network.Start. It keeps its files in directory.
func New(settings *scenario.Scenario, network *localnet.Network, directory string) (*Injector, error) {
	i := &Injector{
		settings: settings, directory: directory, network: network,
		schedule: drawSchedule(settings), relays: map[int][]*target{}, firedCounts: make([]atomic.Int64, len(settings.Faults)),
	}
	for number := 1; number <= settings.Relays.Count && len(i.schedule) > 0; number++ {
		if slices.ContainsFunc(i.schedule, func(fault instance) bool { return fault.relay == number && fault.needsLink() && fault.From == 0 }) {
			network.RouteDevicesThroughProxies(population.FormatRelayDomain(number))
		}
		dataMutex := new(sync.Mutex)
		for _, node := range network.ListNodes(population.FormatRelayDomain(number)) {
			added := &target{name: node.Name(), process: node, node: node, dataMutex: dataMutex}
			i.relays[number] = append(i.relays[number], added)
			needsLink, err := i.prepareTarget(added, func(fault instance) bool { return fault.relay == number })
			if err == nil && needsLink {
				err = node.ExposeToLinkFaults()
			}
			if err != nil {
				return nil, fmt.Errorf("prepare faults of %s: %w", added.name, err)
			}
			if added.machine != nil {
				node.AddEnvironment(added.machine.FormatEnvironment())
			}
		}
	}
	return i, nil
}

// prepareTarget gives added a machine if a fault needs one.
func (i *Injector) prepareTarget(added *target, isCandidate func(instance) bool) (needsLink bool, err error) {
	needsMachine := i.settings.SumCalendarJumps() > 0
	for _, fault := range i.schedule {
		if isCandidate(fault) {
			needsLink, needsMachine = needsLink || fault.needsLink(), needsMachine || fault.failure.NeedsMachine()
		}
	}
	if needsMachine {
		added.machine, err = machine.NewController(filepath.Join(i.directory, added.name))
	}
	return needsLink, err
}

// GetMinProcessCount returns how many client processes the faults need: with
// four, a fault hits at most one device of a user.
func (i *Injector) GetMinProcessCount() int {
	if slices.ContainsFunc(i.schedule, func(fault instance) bool { return fault.Kind.TargetsClient() }) {
		return 4
	}
	return 1
}

// StartClientProcess starts a client process that faults can hit.
func (i *Injector) StartClientProcess(executable string, settings host.Settings) (*host.Process, error) {
	added := &target{name: fmt.Sprintf("clients-%d", settings.ProcessIndex), index: settings.ProcessIndex}
	needsLink, err := i.prepareTarget(added, func(fault instance) bool { return fault.Kind.TargetsClient() })
	if err == nil && needsLink {
		settings.NetworkFile, err = i.network.CreateView(added.name)
	}
	if err != nil {
		return nil, fmt.Errorf("prepare faults of %s: %w", added.name, err)
	}
	if added.machine != nil {
		settings.Environment = []string{added.machine.FormatEnvironment()}
	}
	started, err := host.StartProcess(executable, settings)
	added.process = started
	i.clients = append(i.clients, added)
	return started, err
}

// SkipPastFaults drops the faults that start before elapsed, except the permanent ones.
func (i *Injector) SkipPastFaults(elapsed time.Duration) {
	i.schedule = slices.DeleteFunc(i.schedule, func(fault instance) bool { return fault.start < elapsed && !fault.Kind.IsPermanent() })
}

// Run returns when the last fault has been undone. start is the origin of the
// schedule on the runner's clock, and users records the events. It returns an
// error if a fault could not be applied, or if a process crashed by itself.
func (i *Injector) Run(ctx context.Context, runnerClock *clock.Clock, start time.Time, users *host.Host) error {
	i.clock, i.start, i.users = runnerClock, start, users
	group, ctx := errgroup.WithContext(ctx)
	for _, fault := range i.schedule {
		group.Go(func() error {
			if err := i.clock.WaitUntil(ctx, start.Add(fault.start), nil); err != nil {
				return err
			}
			if err := i.runFault(ctx, fault); err != nil {
				return fmt.Errorf("fault %s at %v: %w", fault.Kind, fault.start.Round(time.Second), err)
			}
			return nil
		})
	}
	return group.Wait()
}

// ListFiredCounts returns how many faults have taken effect on this host, for each entry of the scenario.
func (i *Injector) ListFiredCounts() (counts []int64) {
	for index := range i.firedCounts {
		counts = append(counts, i.firedCounts[index].Load())
	}
	return counts
}

func (i *Injector) getElapsed() time.Duration { return i.clock.Now().Sub(i.start) }

func (i *Injector) runFault(ctx context.Context, fault instance) (err error) {
	event := history.Event{Kind: history.FaultFired, Text: string(fault.Kind), UID: uint32(fault.entryIndex + 1), Reference: fault.start, Flags: i.classifyFault(fault)}
	var isEffective bool
	switch {
	case fault.Kind.TargetsClient() && len(i.clients) == 0:
		return nil
	case fault.Kind.TargetsClient():
		chosen := i.selectClient(fault)
		event.Peer, event.Flags = uint32(chosen.index), event.Flags|history.OnClient
		switch fault.failure {
		case scenario.Kill, scenario.CrashPoint, scenario.PowerLoss, scenario.EmptyDisk, scenario.OldDisk, scenario.LostDevice:
			event.Flags |= history.Restarts
		}
		isEffective, err = i.hitTarget(ctx, fault, chosen, &event)
	case fault.Region > 0:
		// Each host stalls the connections that its relays open, and those with the first relay export the event.
		event.Count, event.Flags = uint32(fault.Region), event.Flags|history.OnRegion
		if isEffective, err = i.impairLink(ctx, fault, &target{}); len(i.relays[fault.relay]) == 0 {
			return err
		}
	case fault.Kind.TargetsRelay():
		event.Mailbox = history.Digest(population.FormatRelayDomain(fault.relay))
		targets := i.selectNodes(ctx, fault)
		if len(targets) == 0 {
			return nil // The host that has the node exports the event.
		}
		if fault.From > 0 {
			event.List = history.Digest(population.FormatRelayDomain(fault.From))
		} else if i.settings.Relays.IsReplicated(fault.relay) && !fault.Kind.IsPermanent() {
			event.Count = uint32(targets[0].node.Number())
		}
		var hits errgroup.Group
		effects := make([]bool, len(targets))
		for index, chosen := range targets {
			hits.Go(func() (err error) {
				effects[index], err = i.hitTarget(ctx, fault, chosen, &event)
				return err
			})
		}
		err = hits.Wait()
		isEffective = slices.Contains(effects, true)
	case fault.failure == scenario.CalendarJump:
		isEffective, err = true, i.jumpCalendar(fault.Offset.Duration)
	default:
		var updateCount int
		updateCount, err = i.users.TamperWithUpdates(ctx, fault.failure, fault.random, func() error { return i.waitForEnd(ctx, fault) })
		isEffective = updateCount > 0
	}
	if event.At = i.getElapsed(); isEffective {
		event.Flags |= history.Effective
		i.firedCounts[fault.entryIndex].Add(1)
	}
	if fault.IsNeverUndone() {
		event.Flags |= history.NeverUndone
	}
	i.users.Append(event)
	return err
}

// classifyFault returns the flags that tell the checker what a fault can explain.
func (i *Injector) classifyFault(fault instance) history.Flags {
	switch fault.failure {
	case scenario.WrongClock:
		return history.StepsClock
	case scenario.ReorderedUpdate, scenario.ReplayedUpdate, scenario.ForgedUpdate, scenario.DelayedUpdate:
		return 0
	case scenario.CalendarJump:
		return history.Outage | history.SkipsTime
	case scenario.GoneRefusing, scenario.GoneSilent:
		return history.Outage | history.LosesData | history.Permanent
	case scenario.EmptyDisk, scenario.OldDisk:
		if fault.Kind.TargetsRelay() && !i.settings.Relays.IsReplicated(fault.relay) {
			return history.LosesData
		}
	}
	return history.Outage
}

// LosesData reports whether a fault of the schedule destroys data of the relay at domain.
func (i *Injector) LosesData(domain string) bool {
	return slices.ContainsFunc(i.schedule, func(fault instance) bool {
		return i.classifyFault(fault)&history.LosesData != 0 && population.FormatRelayDomain(fault.relay) == domain
	})
}

// selectNodes returns the nodes on this host that a relay fault hits.
func (i *Injector) selectNodes(ctx context.Context, fault instance) []*target {
	nodes := i.relays[fault.relay]
	if fault.Kind.IsPermanent() || fault.From > 0 || !i.settings.Relays.IsReplicated(fault.relay) {
		return nodes
	}
	// A node that restarts waits for both peers, and nobody replaces a lost one.
	if i.network.HasLostNode(population.FormatRelayDomain(fault.relay)) {
		return nil
	}
	number := 1 + fault.choice%relay.NodeCount
	if fault.Node != "" {
		if number = i.findLeader(ctx, nodes); number != 0 && fault.Node == scenario.RoleFollower {
			number = 1 + (number+fault.choice%(relay.NodeCount-1))%relay.NodeCount
		}
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(candidate *target) bool { return candidate.node.Number() != number })
}

// findLeader waits for an election, and returns 0 if none ends in time. Overlapping faults can prevent
// one until they end, so a host with all of the relay's nodes waits for up to the settle timeout. Any
// other host waits only for effectTimeout, because another one may have fired the fault.
func (i *Injector) findLeader(ctx context.Context, nodes []*target) int {
	timeout := effectTimeout
	if len(nodes) == relay.NodeCount {
		timeout = max(timeout, i.clock.ToRealDuration(i.settings.SettleTimeout.Duration))
	}
	for deadline := time.Now().Add(timeout); len(nodes) > 0 && ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(reactionTime) {
		for _, candidate := range nodes {
			if number := candidate.node.FindLeader(ctx); number != 0 {
				return number
			}
		}
	}
	return 0
}

func (i *Injector) waitForEnd(ctx context.Context, fault instance) error {
	return i.clock.Sleep(ctx, fault.Duration.Duration)
}

func (i *Injector) jumpCalendar(offset time.Duration) error {
	targets := slices.Clone(i.clients)
	for _, nodes := range i.relays {
		targets = append(targets, nodes...)
	}
	for _, current := range targets {
		if err := current.machine.Update(func(conditions *machine.Conditions) { conditions.CalendarOffset += offset }); err != nil {
			return err
		}
	}
	i.clock.Jump(offset)
	return nil
}
