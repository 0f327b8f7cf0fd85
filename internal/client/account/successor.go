package account

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// SharedCursor is the UID that a copy of a profile had acknowledged in Mailbox when another copy noticed.
type SharedCursor struct {
	Mailbox address.Address `json:"mailbox"`
	UID     uint32          `json:"uid"`
}

// ComputeSuccessorPrefix returns the start of every ID that succeeds d, because a copy of the profile
// has shared its ID.
func (d Device) ComputeSuccessorPrefix() string {
	return fmt.Sprintf("%.6x", sha256.Sum256(fmt.Appendf(nil, "%s %d", d.ID, d.RelinkCount)))
}

// FindSuccessor returns a device that succeeds device at its RelinkCount.
func (s *State) FindSuccessor(device Device) (successor Device, found bool) {
	prefix := device.ComputeSuccessorPrefix()
	index, _ := slices.BinarySearchFunc(s.Devices, Device{ID: api.ID(prefix)}, compareDevices)
	if index == len(s.Devices) || !strings.HasPrefix(string(s.Devices[index].ID), prefix) {
		return Device{}, false
	}
	return s.Devices[index], true
}

// IsLinked reports whether device is neither unlinked nor succeeded.
func (s *State) IsLinked(device Device) bool {
	_, hasSuccessor := s.FindSuccessor(device)
	return !device.Unlinked && !hasSuccessor
}
