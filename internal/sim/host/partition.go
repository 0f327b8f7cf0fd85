package host

import (
	"iter"

	"example.org/vostok/internal/sim/population"
)

// Partition selects the users whose index is Index modulo Count. Interleaving
// gives every partition the same mix of relays.
// Index is -1 on a host without users.
type Partition struct{ Index, Count int }

// Contains reports whether the user belongs to the partition.
func (p Partition) Contains(user int) bool { return user%p.Count == p.Index }

// ScanUsers yields the users of the partition.
func (p Partition) ScanUsers(users *population.Population) iter.Seq[int] {
	return func(yield func(int) bool) {
		for user := p.Index; user >= 0 && user < users.GetUserCount() && yield(user); {
			user += p.Count
		}
	}
}

// DeviceID names one device of one user.
type DeviceID struct{ User, Device int }

// ScanActiveDevices yields the devices of the partition that run before the audit.
func (p Partition) ScanActiveDevices(users *population.Population) iter.Seq[DeviceID] {
	return func(yield func(DeviceID) bool) {
		for user := range p.ScanUsers(users) {
			for device := range users.GetDeviceCount(user) {
				if users.IsActive(user, device) && !yield(DeviceID{user, device}) {
					return
				}
			}
		}
	}
}

// scanOwnDevices yields the active devices of this client process.
func (h *Host) scanOwnDevices() iter.Seq[DeviceID] {
	return func(yield func(DeviceID) bool) {
		for id := range h.settings.Partition.ScanActiveDevices(h.users) {
			if h.settings.FindProcess(h.users, id) == h.settings.ProcessIndex && !yield(id) {
				return
			}
		}
	}
}
