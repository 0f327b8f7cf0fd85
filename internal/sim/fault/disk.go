package fault

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/scenario"
)

// disk is the state that a disk fault replaces: all data of a relay node, or
// the profile of one device.
type disk struct {
	directories []string
	device      *host.DeviceID
}

// selectClient returns the client process that a fault hits. A fault that takes
// a profile passes over the processes that have none left.
func (i *Injector) selectClient(fault instance) *target {
	takesProfile := fault.failure == scenario.EmptyDisk || fault.failure == scenario.OldDisk || fault.failure == scenario.LostDevice
	isUnused := func(id host.DeviceID) bool {
		_, isUsed := i.usedUsers.Load(id.User)
		return !isUsed
	}
	for offset := 0; ; offset++ {
		chosen := i.clients[(fault.choice+offset)%len(i.clients)]
		if !takesProfile || offset == len(i.clients) || slices.ContainsFunc(i.users.ListIdleDevices(chosen.index), isUnused) {
			return chosen
		}
	}
}

// selectDisk reports false if a client process has no device left to use.
func (i *Injector) selectDisk(fault instance, chosen *target) (selected disk, found bool) {
	if chosen.node != nil {
		return disk{directories: chosen.node.ListDataDirectories()}, true
	}
	devices := i.users.ListIdleDevices(chosen.index)
	for _, index := range fault.random.Perm(len(devices)) {
		if _, isUsed := i.usedUsers.LoadOrStore(devices[index].User, true); !isUsed {
			return disk{directories: []string{i.users.GetProfileDirectory(devices[index])}, device: &devices[index]}, true
		}
	}
	return disk{}, false
}

// erase removes the data of a process that is down.
func (d disk) erase(owner *target) error {
	var problems []error
	if owner.machine != nil {
		problems = append(problems, owner.machine.KeepUnsyncedWrites())
	}
	for _, directory := range d.directories {
		problems = append(problems, os.RemoveAll(directory))
	}
	return errors.Join(problems...)
}

// destroyData calls destroy only while the other nodes of a replicated relay
// have the data, and returns when this one has it again. Three nodes do not
// promise to survive the loss of two disks.
func (t *target) destroyData(ctx context.Context, destroy func() (isEffective bool, err error)) (bool, error) {
	if t.node == nil {
		return destroy()
	}
	t.dataMutex.Lock()
	defer t.dataMutex.Unlock()
	if err := t.node.WaitUntilRedundant(ctx); err != nil {
		return false, err
	}
	isEffective, err := destroy()
	if err != nil {
		return isEffective, err
	}
	return isEffective, t.node.WaitUntilRedundant(ctx)
}

func (i *Injector) recordDeviceEvent(kind history.Kind, selected disk, copiedAt time.Duration) {
	if id := selected.device; id != nil {
		i.users.Append(history.Event{Kind: kind, At: i.getElapsed(), Reference: copiedAt, User: uint32(id.User), Device: uint32(id.Device)})
	}
}

// eraseDisk restarts a relay node without data, or a device as a newly linked one.
func (i *Injector) eraseDisk(ctx context.Context, fault instance, chosen *target) (isEffective bool, err error) {
	selected, found := i.selectDisk(fault, chosen)
	if !found {
		return false, nil
	}
	err = chosen.restart(ctx, func() error {
		if err := errors.Join(selected.erase(chosen), i.waitForEnd(ctx, fault)); err != nil || selected.device == nil {
			return err
		}
		defer i.recordDeviceEvent(history.DeviceRestored, selected, 0)
		return i.relinkDevice(ctx, *selected.device)
	})
	return true, err
}

// relinkDevice writes to a sibling's profile from outside the sibling's process.
// No power loss may revert that process's writes underneath these.
func (i *Injector) relinkDevice(ctx context.Context, id host.DeviceID) error {
	sibling, processIndex := i.users.FindSibling(id)
	owner := i.clients[processIndex]
	owner.powerMutex.Lock()
	defer owner.powerMutex.Unlock()
	err := i.users.RelinkDevice(ctx, id)
	if owner.machine == nil {
		return err
	}
	return errors.Join(err, owner.machine.SyncDirectory(i.users.GetProfileDirectory(sibling)))
}

func (i *Injector) loseDevice(ctx context.Context, fault instance, chosen *target) (isEffective bool, err error) {
	selected, found := i.selectDisk(fault, chosen)
	if !found {
		return false, nil
	}
	return true, chosen.restart(ctx, func() error {
		i.recordDeviceEvent(history.DeviceLost, selected, 0)
		return selected.erase(chosen)
	})
}

// restoreOldDisk copies the data at the start of the fault, and puts the copy
// back at its end. The process is killed for each step.
func (i *Injector) restoreOldDisk(ctx context.Context, fault instance, chosen *target, event *history.Event) (isEffective bool, err error) {
	selected, found := i.selectDisk(fault, chosen)
	if !found {
		return false, nil
	}
	snapshot, err := os.MkdirTemp(filepath.Dir(i.directory), "snapshot-")
	if err != nil {
		return false, err
	}
	restartWith := func(prepare func() error, transfer func(live, saved string) error) (bool, error) {
		return chosen.useExclusively(func() (bool, error) {
			return true, chosen.restart(ctx, func() error {
				problems := []error{prepare()}
				for _, directory := range selected.directories {
					problems = append(problems, transfer(directory, filepath.Join(snapshot, filepath.Base(directory))))
				}
				return errors.Join(problems...)
			})
		})
	}
	_, err = restartWith(func() error { return nil }, copyDirectory)
	// The process runs between the two restarts, so each is an outage of its own.
	i.recordOutage(*event)
	if err := errors.Join(err, i.waitForEnd(ctx, fault)); err != nil {
		return false, err
	}
	return chosen.destroyData(ctx, func() (bool, error) {
		outage := *event
		outage.Reference = i.getElapsed()
		defer i.recordOutage(outage)
		event.Flags &^= history.Outage
		return restartWith(func() error {
			i.recordDeviceEvent(history.DeviceRestored, selected, fault.start)
			return selected.erase(chosen)
		}, func(live, saved string) error {
			if isMissing(saved) {
				return nil
			}
			return os.Rename(saved, live)
		})
	})
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// copyDirectory makes a private copy. It omits named pipes, which hold no data.
// A missing source has no copy: a node that was killed while it installed a
// snapshot has no store directory.
func copyDirectory(source, destination string) error {
	if isMissing(source) {
		return nil
	}
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(filepath.Join(destination, path), 0o700)
		case !entry.Type().IsRegular():
			return nil
		}
		content, err := os.ReadFile(filepath.Join(source, path))
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(destination, path), content, 0o600)
	})
}

// recordOutage records that the target of event has been down from event.Reference until now.
func (i *Injector) recordOutage(event history.Event) {
	event.At, event.Flags = i.getElapsed(), event.Flags&^history.LosesData|history.Outage
	i.users.Append(event)
}
