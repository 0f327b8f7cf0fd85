package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/machine"
)

// attachMachine puts the devices of a client process on the faulty disk and
// clock that its environment names, if any. The history keeps the true time.
func (h *Host) attachMachine(ctx context.Context) error {
	separate, err := network.Load(h.settings.NetworkFile)
	if err != nil {
		return err
	}
	simulated, err := machine.Attach(ctx, separate.Clock(), h.network.Clock())
	if simulated == nil {
		return err
	}
	h.deviceClock = separate.Clock()
	return simulated.InstallSQLite()
}

// ConvertArrival turns a relay's timestamp into a time of the run. It returns 0,
// which means unknown, if a fault makes that relay's clock unusable.
func (h *Host) ConvertArrival(domain string, arrival time.Time) time.Duration {
	var relay int
	_, _ = fmt.Sscanf(domain, "relay%d", &relay) // Every domain comes from FormatRelayDomain.
	offset, isKnown := h.settings.Scenario.GetClockError(relay)
	if !isKnown {
		return 0
	}
	return arrival.Sub(h.start) - offset
}

// Kill is Stop, but returns an error if the process had ended other than by
// SIGKILL, so that no restart hides a panic.
func (p *Process) Kill() error {
	p.Stop()
	state := p.getCurrent().command.ProcessState
	if status, ok := state.Sys().(syscall.WaitStatus); ok && status.Signal() != syscall.SIGKILL {
		return fmt.Errorf("client process ended with %s; see %s", state, p.getLogPath())
	}
	return nil
}

// FollowClock makes a Host in the runner's process follow its calendar jumps.
// start is the origin of the schedule on runnerClock.
func (h *Host) FollowClock(runnerClock *clock.Clock, start time.Time) {
	h.network, h.start = h.network.WithClock(runnerClock), start
}

// GetProfileDirectory returns the directory of a device's profile.
func (h *Host) GetProfileDirectory(id DeviceID) string { return h.settings.GetProfileDirectory(id) }

// ListIdleDevices returns the online devices of a client process that have a
// sibling and no scheduled action, so that a fault can take their profile.
func (h *Host) ListIdleDevices(processIndex int) (devices []DeviceID) {
	for id := range h.settings.Partition.ScanActiveDevices(h.users) {
		if h.settings.FindProcess(h.users, id) == processIndex && h.users.IsOnline(id.User) && h.users.GetDeviceCount(id.User) > 1 &&
			len(h.listActions(id)) == 0 && !h.users.HasUsedStoppedRelay(id.User) {
			devices = append(devices, id)
		}
	}
	return devices
}

// FindSibling returns the device that RelinkDevice exports from, and its process.
func (h *Host) FindSibling(id DeviceID) (sibling DeviceID, processIndex int) {
	sibling = DeviceID{id.User, (id.Device + 1) % h.users.GetDeviceCount(id.User)}
	return sibling, h.settings.FindProcess(h.users, sibling)
}

// RelinkDevice gives a device whose profile is gone a new one from a sibling,
// as `vostok device export` and `import` do. The device's process must be down.
func (h *Host) RelinkDevice(ctx context.Context, id DeviceID) (err error) {
	siblingID, _ := h.FindSibling(id)
	sibling, err := h.openDevice(siblingID, true)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, sibling.close()) }()
	path := h.GetProfileDirectory(id) + ".link"
	if err := sibling.retry(ctx, "export a device", func() error { return sibling.client.ExportDevice(ctx, path) }); err != nil {
		return err
	}
	linkFile, err := os.Open(path)
	if err != nil {
		return err
	}
	imported, err := client.ImportDevice(ctx, h.GetProfileDirectory(id), linkFile, "relinked", client.Options{Network: h.network})
	if err == nil {
		err = imported.Close()
	}
	return errors.Join(err, linkFile.Close())
}
