package simtest

import (
	"errors"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/simtest/schedule"
)

const (
	// syncWaitTimeout bounds the wait of a power loss for a sync.
	syncWaitTimeout = time.Minute
	// untilFinalPhase is the duration of a fault without the option for.
	untilFinalPhase = time.Duration(math.MaxInt64)
	// restartDelay is the default duration of a fault that replaces a disk.
	restartDelay = time.Second
)

// runStep returns once a command has finished or a fault has begun.
func (w *World) runStep(step schedule.Line) error {
	w.trace.recordEvent("step %v", step)
	switch step.Verb {
	case "move", "add", "remove", "send", "import", "block", "unblock", "sync", "status":
		return w.runAction(step)
	case "notice":
		return w.publishNotice(step)
	case "jump":
		w.jumpCalendar(must(schedule.ParseDuration(step.Arguments[0])))
		return nil
	}
	var errs []error
	for _, target := range w.findMachines(step.Arguments[0]) {
		errs = append(errs, w.applyFault(step, target))
	}
	return errors.Join(errs...)
}

// undoAfter calls undo after duration. The final phase begins after that call,
// or with it if duration is untilFinalPhase.
func (w *World) undoAfter(duration time.Duration, undo func()) {
	if duration == untilFinalPhase {
		w.openFaults.Go(func() {
			<-w.finalPhase
			undo()
		})
		return
	}
	w.steps.Go(func() {
		time.Sleep(duration)
		undo()
	})
}

// holdFault records a fault that has begun, and ends it with undo.
func (w *World) holdFault(step schedule.Line, target *machine, defaultDuration time.Duration, undo func()) {
	end := w.recordFault(step, target)
	w.undoAfter(step.GetDuration("for", defaultDuration), func() {
		undo()
		end()
	})
}

func (w *World) applyFault(step schedule.Line, target *machine) error {
	var undo func()
	switch step.Verb {
	case "online":
		d := target.device
		d.addToCounter(&d.onlineCount, 1)
		w.undoAfter(step.GetDuration("for", untilFinalPhase), func() { d.addToCounter(&d.onlineCount, -1) })
	case "kill":
		undo = target.kill()
	case "crash":
		w.armCrashPoint(step, target)
	case "power_loss":
		w.steps.Go(func() { w.cutPower(step, target.node) })
	case "destroy", "close":
		w.destroyMachine(step, target)
	case "backup":
		if target.node != nil {
			target.node.saveBackup()
		} else {
			target.device.saveBackup()
		}
	case "erase", "restore", "rollback":
		return w.replaceDisk(step, target)
	case "damage":
		target.node.damageChat()
		w.recordFault(step, target)()
	case "full_disk":
		target.node.fullCount.Add(1)
		undo = func() { target.node.fullCount.Add(-1) }
	case "wrong_clock":
		offset := must(schedule.ParseDuration(step.Arguments[1]))
		if target.node != nil {
			target.node.relay.hasWrongClock.Store(true)
		}
		target.addClockOffset(offset, (*clock.Clock).Step)
		undo = func() { target.addClockOffset(-offset, (*clock.Clock).Step) }
	default:
		undo = w.applyNetworkFault(step, target)
	}
	if undo != nil {
		w.holdFault(step, target, untilFinalPhase, undo)
	}
	return nil
}

// applyNetworkFault returns nil for a fault without a duration.
func (w *World) applyNetworkFault(step schedule.Line, target *machine) (undo func()) {
	routes := []path{{source: target.address}}
	if step.HasOption("from") {
		routes = nil
		for _, peer := range w.findMachines(step.Options["from"]) {
			routes = append(routes, path{target.address, peer.address})
		}
	}
	if !step.HasOption("one_way") {
		for _, route := range slices.Clone(routes) {
			routes = append(routes, route.reverse())
		}
	}
	switch step.Verb {
	case "partition":
		return w.network.partitionHosts(routes, keepAliveTimeout)
	case "pause": // The kernel of a paused process answers keep-alive probes.
		return w.network.partitionHosts(routes, untilFinalPhase)
	case "latency":
		return w.network.addLatency(routes, must(schedule.ParseDuration(step.Arguments[1])))
	case "no_outbound":
		return w.network.blockDials(target.address)
	case "no_dns":
		return w.network.removeFromDNS(target.address)
	}
	w.network.failConnections(routes, syscall.ECONNRESET)
	w.recordFault(step, target)()
	return nil
}

// kill stops the machine's process until restart is called.
func (m *machine) kill() (restart func()) {
	if d := m.device; d != nil {
		d.addToCounter(&d.stopCount, 1)
		return func() { d.addToCounter(&d.stopCount, -1) }
	}
	m.node.kill()
	return m.node.resume
}

// armCrashPoint replaces the machine's armed point. The final phase disarms it.
func (w *World) armCrashPoint(step schedule.Line, target *machine) {
	armed := &crashPoint{name: step.Arguments[1], crash: func() {
		w.trace.recordEvent("%s crashes at %s", target.name, step.Arguments[1])
		w.holdFault(step, target, untilFinalPhase, target.kill())
	}}
	armed.remainingCount.Store(int64(step.GetNumber("count", 1)))
	target.crashPoint.Store(armed)
}

// cutPower kills a node in its next sync. Its host is silent while the fault lasts.
func (w *World) cutPower(step schedule.Line, target *node) {
	crashed := make(chan struct{})
	crash := sync.OnceFunc(func() {
		powerOn := w.network.partitionHosts([]path{{source: target.address}, {destination: target.address}}, keepAliveTimeout)
		target.losePower()
		w.holdFault(step, &target.machine, untilFinalPhase, func() {
			powerOn()
			target.resume()
		})
		close(crashed)
	})
	if run := target.getRun(); run != nil {
		run.disk.beforeSync.Store(&crash)
	}
	defer time.AfterFunc(syncWaitTimeout, crash).Stop()
	<-crashed
}

// destroyMachine stops a machine permanently. Its ports refuse connections, or
// are silent with the option silent. With no_dns, its domain no longer exists.
func (w *World) destroyMachine(step schedule.Line, target *machine) {
	if step.HasOption("no_dns") {
		w.network.removeFromDNS(target.address)
	}
	if step.HasOption("silent") {
		w.network.partitionHosts([]path{{source: target.address}, {destination: target.address}}, keepAliveTimeout)
	}
	target.kill()
	if d := target.device; d != nil {
		d.mutex.Lock()
		d.isDestroyed = true
		d.mutex.Unlock()
	}
	w.recordDestruction(step, target)
}

// replaceDisk restarts a machine with an empty disk or with its last backup.
func (w *World) replaceDisk(step schedule.Line, target *machine) error {
	if d := target.device; d != nil {
		restart := target.kill()
		d.mutex.Lock()
		d.directory = d.copyProfile(d.backupDirectory)
		w.recordDataLoss(step, target, d.backupTime)
		d.mutex.Unlock()
		w.holdFault(step, target, restartDelay, restart)
		return nil
	}
	n := target.node
	if step.Verb == "restore" && len(n.relay.nodes) > 1 {
		return errors.New("restore needs a one-node relay; use rollback for a node")
	}
	n.relay.diskFaultLock <- struct{}{}
	defer func() { <-n.relay.diskFaultLock }()
	n.relay.waitUntilRedundant()
	n.stop(func() diskImage {
		if step.Verb == "erase" || n.backupImage == n.emptyImage {
			w.recordDataLoss(step, target, 0)
			return n.emptyImage
		}
		w.recordDataLoss(step, target, n.backupTime)
		if step.Verb == "restore" {
			return n.runRestoreCommands(n.backupImage)
		}
		return n.backupImage
	})
	w.holdFault(step, target, restartDelay, n.resume)
	return nil
}

// jumpCalendar advances all clocks at once, which costs no CPU time.
func (w *World) jumpCalendar(offset time.Duration) {
	w.recordJump(offset)
	w.skippedTime.Add(int64(offset))
	for _, current := range w.machines {
		current.addClockOffset(offset, (*clock.Clock).Jump)
	}
}
