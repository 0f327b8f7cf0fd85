package host

import (
	"iter"

	"example.org/vostok/internal/sim/population"
)

// Partition selects one user of each block of Count consecutive users, so every partition
// has the same mix of relays. A hash of the block's number rotates the block, because a
// user's number of contacts is periodic in the user's index.
// Index is -1 on a host without users.
type Partition struct{ Index, Count int }

// FindIndex returns the Index of the partition that has user.
func (p Partition) FindIndex(user int) int {
	return (user + p.Count - p.getRotation(user/p.Count)) % p.Count
}

func (p Partition) getRotation(block int) int {
	return int(population.MixBits(uint64(block)) % uint64(p.Count))
}

// ScanUsers yields the users of the partition.
func (p Partition) ScanUsers(users *population.Population) iter.Seq[int] {
	return func(yield func(int) bool) {
		for block := 0; p.Index >= 0 && block*p.Count < users.GetUserCount(); block++ {
			if user := block*p.Count + (p.Index+p.getRotation(block))%p.Count; user < users.GetUserCount() && !yield(user) {
				return
			}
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
