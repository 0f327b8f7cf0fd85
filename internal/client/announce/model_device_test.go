package announce

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
)

// modelDevice is a device that stays online between its crashes and absences.
type modelDevice struct {
	world *world
	index int
	// account is durable. Everything below it is lost in a crash.
	account Account
	// recipientsDigest differs between devices whose contacts differ.
	recipientsDigest             []byte
	clockError, uncorrectedError time.Duration
	// partitions maps a relay to the time during which the device cannot reach it.
	partitions map[*modelRelay]interval

	isOnline bool
	// incarnation invalidates the events of a crashed process, and timer those
	// of a wait that has ended.
	incarnation, timer int
	// stepIndex invalidates the rechecks of a step that has ended.
	stepIndex     int
	pass          *Pass
	isWakePending bool
	// finishSync ends the current ActionSyncRecord, if there is one.
	finishSync func()
	// pendingChanges counts the user's commands that wait for the device.
	pendingChanges int
	// returnAt is when a device that is offline starts again.
	returnAt time.Duration
}

func (d *modelDevice) now() time.Time { return d.world.now().Add(d.clockError + d.uncorrectedError) }

func (d *modelDevice) canReach(relay *modelRelay) bool {
	return relay.isUp() && !d.partitions[relay].contains(d.world.elapsed)
}

// scheduleAlive schedules an event of the current process.
func (d *modelDevice) scheduleAlive(delay time.Duration, run func()) {
	incarnation := d.incarnation
	d.world.schedule(delay, func() {
		if d.incarnation == incarnation {
			run()
		}
	})
}

func (d *modelDevice) stop(duration time.Duration) {
	w := d.world
	w.logf("device %d stops for %v", d.index, duration)
	w.history.absences = append(w.history.absences, absence{d, interval{w.elapsed, w.elapsed + duration}})
	d.isOnline, d.pass, d.finishSync, d.returnAt = false, nil, nil, w.elapsed+duration
	d.incarnation++
	d.scheduleAlive(duration, d.start)
}

func (d *modelDevice) start() {
	d.isOnline = true
	d.incarnation++
	d.fetchReceipts()
	d.startPass(true)
}

// requestChange is the user's command. It starts a device that is offline.
func (d *modelDevice) requestChange() {
	d.pendingChanges++
	if !d.isOnline {
		d.world.history.endAbsence(d, d.world.elapsed)
		d.start()
	} else if d.pass == nil {
		d.startPass(true)
	}
}

func (d *modelDevice) wake() {
	if d.isWakePending = d.pass != nil; d.isOnline && d.pass == nil {
		d.startPass(false)
	}
}

func (d *modelDevice) startPass(force bool) {
	d.timer++
	d.pass, d.isWakePending = NewPass(Timers{}, d.world.source, force), false
	for ; d.pendingChanges > 0; d.pendingChanges-- {
		d.saveChange()
	}
	d.continuePass(Step{}, Result{})
}

// saveChange moves, adds or removes. It does nothing if the new relay is unreachable.
func (d *modelDevice) saveChange() {
	w, state := d.world, d.account.State
	change := account.Change{ID: api.ID(fmt.Sprintf("change-%d", len(w.truth.Changes))), Time: account.NewTimestamp(w.now().Add(d.clockError))}
	current, kind := state.ListAddresses(), w.random.IntN(4)
	if kind == 0 && len(current) > 1 {
		change.Removed = []address.Address{current[w.random.IntN(len(current))]}
	} else {
		relay := w.relays[1+w.random.IntN(3)]
		if !d.canReach(relay) {
			return
		}
		login := api.Credentials{Address: address.Address(string(change.ID) + "@" + relay.domain)}
		change.Added = []api.Credentials{login}
		if kind > 1 {
			change.Removed = current
		}
		d.pass.AssumeReachable(login.Address)
	}
	if err := state.AddChange(change); err != nil {
		w.history.failure = err.Error()
	}
	w.logf("device %d saves version %d with %v", d.index, state.Version(), state.ListAddresses())
	w.truth.Merge(&account.State{Changes: state.Changes})
	w.history.lastSavedAt = w.elapsed
	w.history.noteKnowledge(d)
}

// crashIfDrawn is called before and after every commit.
func (d *modelDevice) crashIfDrawn() bool {
	w := d.world
	w.stepCount++
	isDrawn := w.elapsed < faultWindow && w.random.Float64() < w.settings.crashRate
	if !isDrawn && w.stepCount != w.settings.crashAtStep {
		return false
	}
	w.history.crashCount++
	d.stop(w.settings.minDowntime + w.drawDuration(w.settings.maxDowntime-w.settings.minDowntime))
	return true
}

func (d *modelDevice) continuePass(previous Step, result Result) {
	w := d.world
	if d.crashIfDrawn() {
		return
	}
	d.pass.Apply(&d.account, previous, result, d.now())
	step, err := d.pass.Next(&d.account, d.now())
	if err != nil {
		w.history.failure = err.Error()
	}
	w.history.noteKnowledge(d)
	if d.crashIfDrawn() {
		return
	}
	d.stepIndex++
	for _, recheck := range step.Rechecks {
		d.scheduleRecheck(step, recheck)
	}
	switch step.Action {
	case ActionWait:
		d.endPass(step.Until)
	case ActionReadRecipients:
		d.scheduleAlive(w.drawLatency(), func() { d.continuePass(step, Result{Digest: d.recipientsDigest}) })
	case ActionSyncRecord:
		d.syncRecord(step)
	default:
		d.sendRequest(step)
	}
}

// scheduleRecheck abandons step, if it still runs, once the relay of recheck answers.
func (d *modelDevice) scheduleRecheck(step Step, recheck Recheck) {
	stepIndex, relay := d.stepIndex, d.world.findRelay(recheck.Login.Address.Domain())
	d.scheduleAlive(modelRecheckInterval, func() {
		state := relay.announcements[recheck.ID]
		switch {
		case d.stepIndex != stepIndex:
		case !d.canReach(relay) || !state.Exists():
			d.scheduleRecheck(step, recheck)
		default:
			d.incarnation, d.finishSync = d.incarnation+1, nil // Drops the replies to step.
			d.continuePass(step, Result{Recovered: Report{ID: recheck.ID, Status: state.GetStatus(d.world.now())}})
		}
	})
}

func (d *modelDevice) endPass(until time.Time) {
	w := d.world
	d.pass = nil
	d.scheduleAlive(w.drawLatency(), d.watchRecord)
	stage, _ := FindCarrier(d.account.State)
	switch {
	case d.pendingChanges > 0:
		d.startPass(true)
	case stage == StageQueued && w.elapsed < faultWindow && w.random.Float64() < w.settings.leaveRate:
		d.stop(w.settings.absence)
	case d.isWakePending:
		d.startPass(false)
	case !until.IsZero():
		timer := d.timer
		d.scheduleAlive(until.Sub(d.now()), func() {
			if d.timer == timer {
				d.wake()
			}
		})
	}
}

// exchange delivers a request to relay, and calls reply with whether the answer
// arrived. A request that the device has given up can still arrive later.
func (d *modelDevice) exchange(relay *modelRelay, serve func(), reply func(isAnswered bool)) {
	w := d.world
	isLossy := w.elapsed < faultWindow && w.random.Float64() < w.settings.lossRate
	if isLossy && w.random.IntN(2) == 0 {
		if w.random.IntN(2) == 0 {
			w.schedule(w.drawDuration(time.Minute), func() {
				if relay.isUp() {
					serve()
				}
			})
		}
		d.scheduleAlive(w.drawLatency(), func() { reply(false) })
		return
	}
	incarnation := d.incarnation
	w.schedule(w.drawLatency(), func() {
		isServed := d.canReach(relay)
		if isServed {
			serve()
		}
		delay := w.drawLatency()
		if !isServed {
			delay += w.computeHangTime(relay.outage, d.partitions[relay])
		}
		if d.incarnation == incarnation {
			d.scheduleAlive(delay, func() { reply(isServed && !isLossy && d.canReach(relay)) })
		}
	})
}

func (d *modelDevice) sendRequest(step Step) {
	w, id := d.world, step.Announcement.ID
	relay := w.findRelay(step.Login.Address.Domain())
	if step.Action == ActionUpload || (step.Action == ActionAmend && step.Version != 0) {
		w.history.noteOffer(d, step)
	}
	var result Result
	start := w.elapsed
	d.exchange(relay, func() {
		if step.Action != ActionProbe {
			result = relay.handle(step, d.recipientsDigest)
		}
	}, func(isAnswered bool) {
		if !isAnswered {
			result = Result{Err: errUnreachable}
			if w.settings.hangTime > 0 && w.elapsed-start >= w.settings.hangTime {
				result.Err = context.DeadlineExceeded
			}
		}
		w.logf("device %d: action %d on %.4s at %s, version %d: %s %d %v",
			d.index, step.Action, id, relay.domain, step.Version, result.Status.State, result.Status.Version, result.Err)
		w.history.noteReply(d, id, isAnswered)
		if result.Err == nil && (step.Action == ActionUpload || step.Action == ActionAmend || step.Action == ActionCancel) {
			d.updateStandby(step, result.Status)
		}
		d.continuePass(step, result)
	})
}

// syncRecord goes through the first own relay that the device reaches. Without
// one, it can only read.
func (d *modelDevice) syncRecord(step Step) {
	w, state := d.world, d.account.State.Clone()
	mailboxes := d.account.ListMailboxes()
	proxyIndex := slices.IndexFunc(mailboxes, func(mailbox Mailbox) bool { return d.canReach(w.findRelay(mailbox.Address.Domain())) })
	for _, mailbox := range mailboxes {
		// A request that hangs succeeds if the fault ends before the timeout.
		relay := w.findRelay(mailbox.Address.Domain())
		if delay := w.computeHangTime(relay.outage, d.partitions[relay]); proxyIndex < 0 && delay < w.settings.hangTime {
			d.scheduleAlive(delay, func() { d.syncRecord(step) })
			return
		}
	}
	results := make([]CopyResult, len(step.Hosts))
	pendingCount, isFinished := len(results), false
	finish := func() {
		if !isFinished {
			isFinished = true
			w.logf("device %d has version %d on %v", d.index, state.Version(), listSuccessfulHosts(results))
			d.continuePass(step, Result{Copies: slices.Clone(results)})
		}
	}
	d.finishSync = finish
	w.history.recordRoundCount++
	for index, host := range step.Hosts {
		results[index] = CopyResult{Host: host, IsPending: true}
		relay := w.findRelay(host)
		firstHop := relay
		if proxyIndex >= 0 {
			firstHop = w.findRelay(mailboxes[proxyIndex].Address.Domain())
		}
		result := CopyResult{Host: host, Err: errUnreachable}
		d.exchange(firstHop, func() {
			switch {
			case proxyIndex >= 0 && relay.isUp():
				result = relay.mergeRecord(state)
			case proxyIndex < 0 && relay.record != nil:
				result.State, result.Sequence = relay.record, relay.sequence
				if relay.record.Includes(state) {
					result.Err = nil
				}
			}
		}, func(isAnswered bool) {
			if !isAnswered {
				result = CopyResult{Host: host, Err: errUnreachable}
			}
			var delay time.Duration
			if isAnswered && result.State == nil && proxyIndex >= 0 {
				delay = w.computeHangTime(relay.outage) // The own relay has waited for the copy.
			}
			d.scheduleAlive(delay, func() {
				results[index] = result
				if pendingCount--; pendingCount == 0 {
					finish()
				} else if step.MayEndAfter(result, state) {
					d.scheduleAlive(modelStragglerWait, finish)
				}
			})
		})
	}
}

// listSyncedHosts returns the copies that have the device's current state.
func (d *modelDevice) listSyncedHosts() []string {
	digest := d.account.State.Digest()
	return slices.DeleteFunc(d.account.ListRecordHosts(), func(host string) bool { return d.account.Progress.Copies[host].Digest != digest })
}

// watchRecord is the two long polls, on the first and the last reachable copy.
func (d *modelDevice) watchRecord() {
	var reachable []*modelRelay
	for _, host := range d.account.ListRecordHosts() {
		if relay := d.world.findRelay(host); d.isOnline && d.canReach(relay) {
			reachable = append(reachable, relay)
		}
	}
	for index, relay := range reachable {
		isWatched := index == 0 || index == len(reachable)-1
		if !isWatched || relay.record == nil || relay.sequence == d.account.Progress.Copies[relay.domain].Sequence {
			continue
		}
		if d.finishSync != nil && !d.account.State.Includes(relay.record) {
			d.scheduleAlive(modelStragglerWait, d.finishSync)
		}
		if ApplySiblingWrite(&d.account, CopyResult{Host: relay.domain, State: relay.record, Sequence: relay.sequence}, d.now()) {
			d.world.history.noteKnowledge(d)
			d.fetchReceipts()
			d.wake()
		}
	}
}

// fetchReceipts reports whether the device found a receipt.
func (d *modelDevice) fetchReceipts() (found bool) {
	for _, mailbox := range d.account.ListMailboxes() {
		if relay := d.world.findRelay(mailbox.Address.Domain()); d.isOnline && d.canReach(relay) {
			for _, messageID := range relay.receipts[mailbox.Address] {
				found = d.account.State.ApplyReceipt(messageID) || found
			}
		}
	}
	return found
}

func listSuccessfulHosts(results []CopyResult) (hosts []string) {
	for _, result := range results {
		if result.Err == nil && !result.IsPending {
			hosts = append(hosts, result.Host)
		}
	}
	return hosts
}
