package host

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.org/vostok/internal/sim/history"
)

// A process may have 20,000 descriptors, and an open device needs up to 16.
const (
	// MaxRunningDevices is the number of devices that one process can keep online.
	MaxRunningDevices = 700
	// maxBriefVisits limits the devices that are open just for one action.
	maxBriefVisits = 400
	// maxConcurrentSyncs limits the devices that catch up at once after the run.
	maxConcurrentSyncs = 64
)

// minArchivedTime is the least time between two visits for which a profile is archived.
const minArchivedTime = 8 * time.Minute

// action is one entry of a device's schedule.
type action struct {
	at time.Duration
	// stayOnline is how long an offline user's device runs afterwards.
	stayOnline time.Duration
	perform    func(*device, context.Context) error
	// index is the position in the device's schedule.
	index int
}

// visit is a series of actions for which a device stays open.
type visit struct {
	actions []action
	// isRunning is true if the device is online, and not only open.
	isRunning bool
}

func (h *Host) listActions(id DeviceID) []action {
	var actions []action
	for _, change := range h.users.ListChanges(id.User) {
		if change.Device == id.Device && change.OnlineBefore > 0 {
			actions = append(actions, action{at: change.At - change.OnlineBefore, stayOnline: change.OnlineBefore, perform: func(*device, context.Context) error { return nil }})
		}
		if change.Device == id.Device {
			actions = append(actions, action{at: change.At, stayOnline: change.StayOnline, perform: func(d *device, ctx context.Context) error {
				return d.performChange(ctx, change)
			}})
		}
	}
	for _, message := range h.users.ListSentMessages(id.User) {
		if message.Device == id.Device {
			actions = append(actions, action{at: message.At, perform: func(d *device, ctx context.Context) error {
				return d.sendMessage(ctx, message)
			}})
		}
	}
	if at, returns := h.users.GetReturnTime(id.User); returns && id.Device == 0 {
		actions = append(actions, action{at: at, perform: (*device).catchUp})
	}
	slices.SortStableFunc(actions, func(a, b action) int { return cmp.Compare(a.at, b.at) })
	return actions
}

// listVisits returns the device's schedule. An online user's is one visit.
func (h *Host) listVisits(id DeviceID) []visit {
	actions := h.listActions(id)
	visits := []visit{{actions: actions, isRunning: true}}
	if !h.users.IsOnline(id.User) {
		visits = groupVisits(actions)
	}
	index := 0
	for _, current := range visits {
		for position := range current.actions {
			current.actions[position].index, index = index, index+1
		}
	}
	return visits
}

// groupVisits joins the actions that are due before the device goes offline.
// Going offline is an action too, so that a restarted process resumes a visit.
func groupVisits(actions []action) (visits []visit) {
	for len(actions) > 0 {
		var current visit
		for end := actions[0].at; ; {
			end = max(end, actions[0].at+actions[0].stayOnline)
			current.isRunning = current.isRunning || actions[0].stayOnline > 0
			current.actions, actions = append(current.actions, actions[0]), actions[1:]
			if len(actions) > 0 && actions[0].at <= end {
				continue
			}
			if current.isRunning {
				current.actions = append(current.actions, action{at: end, perform: (*device).goOffline})
			}
			break
		}
		visits = append(visits, current)
	}
	return visits
}

// readFinishedCounts returns how many actions each device finished before a restart.
func (h *Host) readFinishedCounts() (map[DeviceID]int, error) {
	counts := map[DeviceID]int{}
	if !h.isResumed() {
		return counts, nil
	}
	return counts, history.ReadDirectory(h.settings.GetHistoryDirectory(), func(event history.Event) {
		if event.Kind == history.ActionFinished {
			counts[DeviceID{int(event.User), int(event.Device)}] = int(event.Count) + 1
		}
	})
}

// runSchedule returns when every action is complete. The online devices run
// until finishDevices, or until ctx ends.
func (h *Host) runSchedule(ctx context.Context, start time.Time) error {
	h.start = start
	finishedCounts, err := h.readFinishedCounts()
	if err != nil {
		return err
	}
	// The failure of one device does not stop the others.
	var group errgroup.Group
	group.Go(func() error { return h.seedDeferredProfiles(ctx) })
	briefVisits := semaphore.NewWeighted(maxBriefVisits)
	for id := range h.scanOwnDevices() {
		if h.isLost(id) {
			continue
		}
		visits := h.listVisits(id)
		for index := range visits {
			visits[index].actions = slices.DeleteFunc(visits[index].actions, func(next action) bool { return next.index < finishedCounts[id] })
		}
		if !h.users.IsOnline(id.User) {
			group.Go(func() error { return describeDeviceError(id, h.runVisits(ctx, id, visits, briefVisits)) })
			continue
		}
		d, err := h.openDevice(id, true)
		if err != nil {
			return describeDeviceError(id, err)
		}
		d.startRunning(ctx)
		h.onlineDevices = append(h.onlineDevices, d)
		group.Go(func() error { return describeDeviceError(id, d.performActions(ctx, visits[0].actions)) })
	}
	return group.Wait()
}

func (d *device) performActions(ctx context.Context, actions []action) error {
	for _, next := range actions {
		if err := d.host.waitUntil(ctx, next.at); err != nil {
			return err
		}
		if err := next.perform(d, ctx); err != nil {
			return err
		}
		d.recorder.Record(history.Event{Kind: history.ActionFinished, Count: uint32(next.index)})
	}
	return nil
}

// runVisits opens an offline user's device only for its visits.
func (h *Host) runVisits(ctx context.Context, id DeviceID, visits []visit, briefVisits *semaphore.Weighted) error {
	for _, current := range visits {
		if len(current.actions) == 0 {
			continue
		}
		if current.actions[0].index > 0 && current.actions[0].at-h.GetElapsed() > minArchivedTime {
			if err := h.archiveInTurn(id); err != nil {
				return err
			}
		}
		// A resumed visit whose next action is still ahead is online meanwhile.
		if first := current.actions[0]; !current.isRunning || !h.isResumed() || first.stayOnline > 0 {
			if err := h.waitUntil(ctx, first.at); err != nil {
				return err
			}
		}
		if err := h.runVisit(ctx, id, current, briefVisits); err != nil {
			return err
		}
	}
	return h.archiveInTurn(id)
}

// archiveInTurn archives one profile at a time, so that the compression yields to the actions while movers arrive.
func (h *Host) archiveInTurn(id DeviceID) error {
	h.archiveMutex.Lock()
	defer h.archiveMutex.Unlock()
	return h.archiveProfile(id)
}

func (h *Host) runVisit(ctx context.Context, id DeviceID, current visit, briefVisits *semaphore.Weighted) error {
	if err := h.ensureSeeded(id); err != nil {
		return err
	}
	if !current.isRunning {
		if err := briefVisits.Acquire(ctx, 1); err != nil {
			return err
		}
		defer briefVisits.Release(1)
	}
	d, err := h.openDevice(id, true)
	if err != nil {
		return err
	}
	if current.isRunning {
		d.startRunning(ctx)
	}
	return errors.Join(d.performActions(ctx, current.actions), d.close())
}

// finishDevices closes each online device after it has fetched all its mail.
func (h *Host) finishDevices(ctx context.Context) error {
	return processConcurrently(ctx, slices.Values(h.onlineDevices), maxConcurrentSyncs, func(ctx context.Context, d *device) error {
		if h.settings.Scenario.Audit.FinalPhase.Duration > 0 {
			return describeDeviceError(d.id, errors.Join(d.goOffline(ctx), d.stopRunning(), d.recordStatus(ctx), d.close()))
		}
		return describeDeviceError(d.id, errors.Join(d.stopRunning(), d.catchUp(ctx), d.recordStatus(ctx), d.close()))
	})
}

// recordStatus asks for the status of a mover, if this host has all contacts to compare it with.
func (d *device) recordStatus(ctx context.Context) error {
	if !d.recorder.IsMover || d.host.settings.Partition.Count > 1 {
		return nil
	}
	status, err := d.client.GetStatus(ctx)
	if err == nil {
		d.recorder.RecordStatus(status)
	}
	return err
}
