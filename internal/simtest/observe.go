package simtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/check"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/observe"
	"example.org/vostok/internal/simtest/schedule"
)

const (
	// An online device's own list is read at each pollInterval, and the status of a
	// mover at each statusInterval.
	pollInterval   = time.Minute + time.Millisecond
	statusInterval = 7 * pollInterval
	// minOutageLatency is the least added latency that counts as an outage.
	minOutageLatency = 2 * time.Second
)

// Result is the outcome of Run.
type Result struct {
	// Violations each start with the name of a promise and a colon.
	Violations []string
	Summary    *check.Summary
	// The checksums are equal for two runs with the same segments, and with the
	// same steps and client events.
	SegmentChecksum, EventChecksum uint32
}

// observer is the observe.World of a run.
type observer struct{ *World }

func (o observer) Append(event history.Event) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.events = append(o.events, event)
}

func (o observer) GetElapsed() time.Duration { return o.getElapsed() }

func (o observer) ConvertArrival(domain string, arrival time.Time) time.Duration {
	if o.getRelay(strings.TrimSuffix(domain, ".test")).hasWrongClock.Load() {
		return 0
	}
	return arrival.Sub(startTime)
}

func (o observer) ListGroupMembers(id string) (members []uint32) {
	for _, group := range o.groups {
		for _, name := range group.members {
			if group.id == id {
				members = append(members, o.getAccount(name).index)
			}
		}
	}
	return members
}

// startRecording gives each device its recorder. The profiles must be closed.
func (w *World) startRecording() {
	inspector := observe.NewInspector()
	resolvePeer := func(fingerprint cert.Fingerprint) (uint32, bool) {
		index := slices.IndexFunc(w.accounts, func(candidate *account) bool { return candidate.fingerprint == fingerprint })
		return uint32(index), index >= 0
	}
	for _, owner := range w.accounts {
		var loaded profile.Profile
		database := must(store.Open(owner.devices[0].directory))
		requireNoError(errors.Join(database.View(context.Background(), loaded.Load), database.Close()))
		for _, current := range owner.devices {
			current.recorder = &observe.Recorder{
				World: observer{w}, Inspector: inspector, User: owner.index, Device: current.index, IsMover: true,
				Recipient: observe.Recipient{Identity: loaded.Identity, ResolvePeer: resolvePeer},
			}
			// The checker learns of the device even if it never runs.
			current.recorder.Record(history.Event{Kind: history.DeviceOffline})
		}
	}
}

func (d *device) recordEvent(event client.Event) {
	w := d.world
	if w.options.OnEvent != nil {
		w.options.OnEvent(d.name, event)
	}
	if d.recorder == nil {
		return
	}
	d.recorder.HandleEvent(event)
	switch event := event.(type) {
	case client.ChangeSaved:
		d.account.hasChanged.Store(true)
		if event.Replaced == "" {
			d.saveCount.Add(1)
		} else {
			d.replacedCount.Add(1)
		}
		w.trace.recordEvent("%s saved %v, version %d", d.name, event.Addresses, event.Version)
	case client.AutoMovePlanned:
		w.trace.recordEvent("%s plans %+v", d.name, event.Move)
	case client.MessageDownloaded:
		_, sender, _ := strings.Cut("\r\n"+string(event.Raw[:min(len(event.Raw), 4096)]), "\r\nFrom: ")
		sender, _, _ = strings.Cut(sender, "\r\n")
		w.trace.recordEvent("%s fetched UID %d of %s, from %s, which arrived at %v", d.name, event.UID, event.Mailbox, sender, event.ArrivedAt.Sub(startTime)-setupDuration)
	case client.ContactUpdated:
		w.trace.recordEvent("%s learned %s: %v, version %d, from %s", d.name, event.Contact.Name, event.Contact.Addresses, event.Contact.Version, event.Source)
	case client.MessageSubmitted:
		w.trace.recordEvent("%s submitted %q from %s to %v", d.name, event.Message.Text, event.Message.From, event.Recipients)
	case client.MessageFailed:
		w.trace.recordEvent("%s failed %q: %s", d.name, event.Message.Text, event.Message.Failure)
	case client.MessageStored:
		w.trace.recordEvent("%s stored %q from %s", d.name, event.Message.Text, event.Mailbox)
	case client.MessageSynced:
		w.trace.recordEvent("%s synced %q", d.name, event.Message.Text)
	}
}

func (d *device) recordPresence(kind history.Kind) {
	d.world.trace.recordEvent("%s online: %t", d.name, kind == history.DeviceOnline)
	d.recorder.Record(history.Event{Kind: kind})
}

// recordOwnList records the device's list if it is not the one of the run's last call.
func (d *device) recordOwnList(run *deviceRun) {
	addresses, err := run.client.ListAddresses()
	if digest := history.DigestList(addresses); err != nil || run.listDigest.Swap(digest) == digest {
		return
	}
	if certificate, err := observe.ReadOwnCertificate(run.client); err == nil && run.process.isRunning() {
		d.world.trace.recordEvent("%s has %v, version %d", d.name, addresses, certificate.RelayList().Version)
		d.recorder.RecordOwnCertificate(history.OwnListSeen, certificate, 0)
	}
}

// pollState observes an online device until it is killed.
func (d *device) pollState(run *deviceRun) {
	for elapsed := pollInterval; sleep(run.ctx, pollInterval) == nil; elapsed += pollInterval {
		d.recordOwnList(run)
		if elapsed%statusInterval == 0 && d.account.hasChanged.Load() {
			d.recordStatus(run)
		}
	}
}

func (d *device) recordStatus(run *deviceRun) {
	if status, err := run.client.GetStatus(run.ctx); err == nil && run.process.isRunning() {
		d.world.trace.recordEvent("%s status: version %d %s %+v %s", d.name, status.Version, status.State, status.Contacts, status.Problem)
		d.recorder.RecordStatus(status)
	}
}

// recordChangeRequest precedes a change of the list. finish takes its result.
func (d *device) recordChangeRequest(run *deviceRun, step schedule.Line) (finish func(client.ChangeResult)) {
	var flags history.Flags
	for option, flag := range map[string]history.Flags{"now": history.Immediate, "no_forward": history.NoForward, "retire_locator": history.RetiresLocator} {
		if step.HasOption(option) {
			flags |= flag
		}
	}
	requestedAt, saveCount := d.world.getElapsed(), d.saveCount.Load()
	if certificate, err := observe.ReadOwnCertificate(run.client); err == nil && run.process.isRunning() {
		d.recorder.RecordOwnCertificate(history.ChangeRequested, certificate, flags)
	}
	return func(result client.ChangeResult) {
		if run.listDigest.Store(0); !run.process.isRunning() {
			return
		}
		d.world.trace.recordEvent("%s got %+v", d.name, result)
		if d.saveCount.Load() == saveCount {
			d.recorder.Record(history.Event{Kind: history.ChangeOmitted})
		}
		d.recordOwnList(run)
		d.mutex.Lock()
		isOnline := run.isOnline
		d.mutex.Unlock()
		if result.State == client.ChangeStateQueued {
			// The call has also queued the changes of siblings that it has merged.
			if certificate, err := observe.ReadOwnCertificate(run.client); err == nil && !isOnline {
				result.Version = certificate.RelayList().Version
			}
			d.recorder.Record(history.Event{Kind: history.ChangeQueued, Version: result.Version, Reference: requestedAt})
		}
	}
}

// describeFault returns the events of a fault that begins now, without their end.
func (w *World) describeFault(step schedule.Line, target *machine) (events []history.Event) {
	event := history.Event{Kind: history.FaultFired, Text: step.Verb, Reference: w.getElapsed(), Flags: history.Effective | history.Outage}
	switch step.Verb {
	case "wrong_clock":
		event.Flags ^= history.Outage | history.StepsClock
	case "reset", "damage":
		event.Flags &^= history.Outage
	case "latency":
		if must(schedule.ParseDuration(step.Arguments[1])) < minOutageLatency {
			event.Flags &^= history.Outage
		}
	case "kill", "crash", "power_loss", "erase", "rollback":
		event.Flags |= history.Restarts
	case "no_outbound":
		event.Flags |= history.OutboundOnly
	}
	peers := []*machine{nil}
	if step.HasOption("from") {
		peers = w.findMachines(step.Options["from"])
	}
	for _, peer := range peers {
		first, second, next := target, peer, event
		if second != nil && second.device != nil {
			first, second = second, first
		}
		switch {
		case second != nil && second.device != nil || first == second:
			continue // Devices do not connect to each other.
		case first.device != nil:
			next.Flags, next.User, next.Device = next.Flags|history.OnDevice, first.device.account.index, first.device.index
		default:
			next.Mailbox = history.Digest(first.node.relay.domain)
		}
		if second != nil && (first.node == nil || first.node.relay != second.node.relay) {
			next.List = history.Digest(second.node.relay.domain)
		} else if first.node != nil && len(first.node.relay.nodes) > 1 && step.Verb != "no_dns" {
			next.Count = uint32(first.node.index + 1)
		}
		events = append(events, next)
	}
	return events
}

// recordFault records a fault that begins now, when end is called.
func (w *World) recordFault(step schedule.Line, target *machine) (end func()) {
	events := w.describeFault(step, target)
	return func() {
		w.trace.recordEvent("%s of %s ends", step.Verb, target.name)
		for _, event := range events {
			event.At = w.getElapsed()
			observer{w}.Append(event)
		}
	}
}

func (w *World) recordDestruction(step schedule.Line, target *machine) {
	if target.device != nil {
		target.device.recorder.Record(history.Event{Kind: history.DeviceLost})
	}
	event := w.describeFault(step, target)[0]
	if event.At = event.Reference; event.Count != 0 && strings.Contains(step.Arguments[0], ".") {
		event.At = untilFinalPhase
	} else if target.node != nil {
		event.Flags |= history.Permanent | history.LosesData
	}
	observer{w}.Append(event)
}

// recordDataLoss records that target has lost what it stored since copiedAt.
func (w *World) recordDataLoss(step schedule.Line, target *machine, copiedAt time.Duration) {
	if target.device != nil {
		target.device.recorder.Record(history.Event{Kind: history.DeviceRestored, Reference: copiedAt})
	} else if owner := target.node.relay; len(owner.nodes) == 1 {
		observer{w}.Append(history.Event{
			Kind: history.FaultFired, Text: step.Verb, Flags: history.LosesData, Mailbox: history.Digest(owner.domain), Reference: copiedAt, At: w.getElapsed(),
		})
	}
}

func (w *World) recordJump(offset time.Duration) {
	now := w.getElapsed()
	observer{w}.Append(history.Event{Kind: history.FaultFired, Text: "jump", Flags: history.Effective | history.SkipsTime, Reference: now, At: now + offset})
}

// judgeHistory audits all surviving devices, and runs the checker.
func (w *World) judgeHistory() (result Result) {
	for _, record := range []func(*device, *deviceRun){
		(*device).recordStatus,
		func(current *device, run *deviceRun) {
			requireNoError(current.recorder.RecordFinalState(run.client, 0))
		},
	} {
		for _, current := range w.machines {
			if d := current.device; d != nil {
				_ = d.runCommand(func(run *deviceRun) error { // A destroyed device has no state.
					record(d, run)
					return nil
				})
			}
		}
	}
	w.mutex.Lock()
	events := slices.Clone(w.events)
	w.mutex.Unlock()
	w.checkAutomaticMoves(events)
	checker := check.New(newPlan(w, events), check.Options{
		HasAllFetches: true, Origin: setupDuration, NameUser: func(user uint32) string { return w.accounts[user].name },
		OnViolation: func(promise, description string) {
			result.Violations = append(result.Violations, fmt.Sprintf("%s: %s", promise, description))
		},
	})
	for _, event := range events {
		checker.Add(event)
	}
	result.Summary = checker.Finish()
	result.SegmentChecksum, result.EventChecksum = w.trace.getChecksums()
	return result
}
