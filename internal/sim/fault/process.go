package fault

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/sim/machine"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
)

const (
	// A stalled connection breaks after tcpTimeout, as Linux's does. The product's
	// socket timeouts run on real time, so in a scaled run the link stands in for
	// them, with scaledStallTimeout of simulated time.
	tcpTimeout, scaledStallTimeout = 15 * time.Minute, time.Minute

	// A disk fault waits up to effectTimeout for the process to write. A power loss
	// then waits reactionTime for a reply that ignores the sync. Both are real time.
	effectTimeout, reactionTime = 3 * time.Second, 150 * time.Millisecond
	effectPollInterval          = 5 * time.Millisecond
)

// hitTarget applies a fault and undoes it. The caller records event afterwards.
func (i *Injector) hitTarget(ctx context.Context, fault instance, chosen *target, event *history.Event) (isEffective bool, err error) {
	switch fault.failure {
	case scenario.Partition, scenario.OneWayPartition, scenario.LostReplies, scenario.Latency:
		return i.impairLink(ctx, fault, chosen)
	case scenario.WrongClock:
		return i.offsetClock(ctx, fault, chosen)
	case scenario.EmptyDisk:
		return chosen.destroyData(ctx, func() (bool, error) {
			defer i.recordOutage(*event)
			if event.Flags &^= history.Outage; event.Flags&history.LosesData != 0 {
				event.Reference = 0
			}
			return chosen.useExclusively(func() (bool, error) { return i.eraseDisk(ctx, fault, chosen) })
		})
	case scenario.OldDisk:
		return i.restoreOldDisk(ctx, fault, chosen, event)
	}
	return chosen.useExclusively(func() (bool, error) {
		if !fault.Kind.IsPermanent() {
			event.Reference = i.getElapsed() // It may have waited for its turn.
		}
		switch fault.failure {
		case scenario.Kill:
			return true, chosen.restart(ctx, func() error { return i.waitForEnd(ctx, fault) })
		case scenario.CrashPoint:
			return i.crashAtPoint(ctx, fault, chosen, event)
		case scenario.PowerLoss:
			return i.cutPower(ctx, fault, chosen)
		case scenario.Pause:
			return true, errors.Join(chosen.process.Signal(syscall.SIGSTOP), i.waitForEnd(ctx, fault), chosen.process.Signal(syscall.SIGCONT))
		case scenario.SlowDisk:
			delay := i.clock.ToRealDuration(fault.Delay.Duration)
			return i.impairDisk(ctx, fault, chosen, event, func(conditions *machine.Conditions) { conditions.SyncDelay = delay })
		case scenario.FullDisk:
			return i.fillDisk(ctx, fault, chosen, event)
		case scenario.LostDevice:
			return i.loseDevice(ctx, fault, chosen)
		default:
			return true, i.removeNode(fault, chosen)
		}
	})
}

func (t *target) useExclusively(action func() (isEffective bool, err error)) (bool, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isGone {
		return false, nil
	}
	isEffective, err := action()
	if err != nil {
		return isEffective, fmt.Errorf("%s: %w", t.name, err)
	}
	return isEffective, nil
}

// restart kills the process, calls whileDown, and starts it again.
func (t *target) restart(ctx context.Context, whileDown func() error) error {
	if err := t.process.Kill(); err != nil {
		return err
	}
	if err := whileDown(); err != nil {
		return err
	}
	return t.process.Start(ctx)
}

func (t *target) hasExited() bool {
	select {
	case <-t.process.Exited():
		return true
	default:
		return false
	}
}

// waitForEffect reports whether the machine has had more than count effects.
func (t *target) waitForEffect(count int64) bool {
	for deadline := time.Now().Add(effectTimeout); t.machine.CountEffects() == count && time.Now().Before(deadline); {
		time.Sleep(effectPollInterval)
	}
	return t.machine.CountEffects() > count
}

// crashAtPoint restarts the process with a crash point armed, and again without
// it as soon as it has crashed, or when the fault ends.
func (i *Injector) crashAtPoint(ctx context.Context, fault instance, chosen *target, event *history.Event) (isEffective bool, err error) {
	if err := chosen.process.Kill(); err != nil {
		return false, err
	}
	point := fault.Points[fault.random.IntN(len(fault.Points))]
	// The start itself may reach the point. Kill reports any other exit.
	if err := chosen.process.Start(ctx, crashpoint.EnvironmentVariable+"="+point); err != nil && !chosen.hasExited() {
		return false, err
	}
	// The process runs between the two restarts, so each is an outage of its own.
	i.recordOutage(*event)
	if err := i.clock.WaitUntil(ctx, i.clock.Now().Add(fault.Duration.Duration), chosen.process.Exited()); err != nil {
		return false, err
	}
	event.Reference = i.getElapsed()
	isEffective = chosen.hasExited()
	return isEffective, errors.Join(chosen.process.Kill(), chosen.process.Start(ctx))
}

// cutPower kills the process inside a sync, so that there are writes to lose.
func (i *Injector) cutPower(ctx context.Context, fault instance, chosen *target) (isEffective bool, err error) {
	chosen.powerMutex.Lock()
	unlock := sync.OnceFunc(chosen.powerMutex.Unlock)
	defer unlock()
	before := chosen.machine.CountEffects()
	if err := chosen.machine.Update(func(conditions *machine.Conditions) { conditions.SyncDelay = time.Hour }); err != nil {
		return false, err
	}
	chosen.waitForEffect(before)
	time.Sleep(reactionTime)
	err = chosen.restart(ctx, func() error {
		writeCount, err := chosen.machine.RevertUnsyncedWrites()
		isEffective = writeCount > 0
		unlock()
		return errors.Join(err, chosen.machine.Update(repairDisk), i.waitForEnd(ctx, fault))
	})
	return isEffective, err
}

func repairDisk(conditions *machine.Conditions) {
	conditions.SyncDelay, conditions.IsDiskFull = 0, false
}

// impairDisk counts the duration from the first write that the fault affects, and
// moves the start of event there. A process can be idle for the whole duration.
func (i *Injector) impairDisk(ctx context.Context, fault instance, chosen *target, event *history.Event, impair func(*machine.Conditions)) (isEffective bool, err error) {
	before := chosen.machine.CountEffects()
	if err := chosen.machine.Update(impair); err != nil {
		return false, err
	}
	chosen.waitForEffect(before)
	event.Reference = i.getElapsed()
	err = errors.Join(i.waitForEnd(ctx, fault), chosen.machine.Update(repairDisk))
	return chosen.machine.CountEffects() > before, err
}

// fillDisk starts a relay again that stopped on the full disk, as a service
// manager would. Stopping is a correct answer to a failed write.
func (i *Injector) fillDisk(ctx context.Context, fault instance, chosen *target, event *history.Event) (isEffective bool, err error) {
	isEffective, err = i.impairDisk(ctx, fault, chosen, event, func(conditions *machine.Conditions) { conditions.IsDiskFull = true })
	if err != nil || chosen.node == nil {
		return isEffective, err
	}
	select {
	case <-chosen.process.Exited():
		_ = chosen.process.Kill() // It reports the expected exit.
		return isEffective, chosen.process.Start(ctx)
	case <-time.After(reactionTime):
		return isEffective, nil
	}
}

// offsetClock leaves the clock wrong for good if the fault has no duration.
func (i *Injector) offsetClock(ctx context.Context, fault instance, chosen *target) (isEffective bool, err error) {
	addError := func(offset time.Duration) error {
		return chosen.machine.Update(func(conditions *machine.Conditions) { conditions.ClockError += offset })
	}
	before := chosen.machine.CountEffects()
	if err := addError(fault.Offset.Duration); err != nil {
		return false, err
	}
	if fault.Duration.Duration > 0 {
		err = errors.Join(i.waitForEnd(ctx, fault), addError(-fault.Offset.Duration))
	}
	return chosen.waitForEffect(before), err
}

func (i *Injector) describeLinkFault(fault instance, chosen *target) localnet.LinkFault {
	link := localnet.LinkFault{Name: chosen.name, Region: fault.Region, StallTimeout: tcpTimeout}
	if fault.From > 0 {
		link.PeerRelay = population.FormatRelayDomain(fault.From)
	}
	if i.clock.Scale() > 1 {
		link.StallTimeout = i.clock.ToRealDuration(scaledStallTimeout)
	}
	switch fault.failure {
	case scenario.OneWayPartition:
		link.StallsOutput = fault.random.IntN(2) == 0
		link.StallsInput = !link.StallsOutput
	case scenario.LostReplies:
		link.ReplyLoss = fault.Probability
	case scenario.Latency:
		link.Latency = i.clock.ToRealDuration(fault.Delay.Duration)
	default:
		link.StallsOutput, link.StallsInput = true, true
	}
	return link
}

func (i *Injector) impairLink(ctx context.Context, fault instance, chosen *target) (isEffective bool, err error) {
	remove, err := i.network.AddLinkFault(i.describeLinkFault(fault, chosen))
	if err != nil {
		return false, err
	}
	waitErr := i.waitForEnd(ctx, fault)
	effectCount, err := remove()
	return effectCount > 0, errors.Join(waitErr, err)
}

// removeNode ends a node permanently.
func (i *Injector) removeNode(fault instance, chosen *target) error {
	chosen.isGone = true
	if fault.failure == scenario.GoneSilent {
		if _, err := i.network.AddLinkFault(i.describeLinkFault(fault, chosen)); err != nil {
			return err
		}
	}
	return chosen.process.Kill()
}
