package run

import (
	"time"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/population"
)

// plan tells the checker what the scenario expects of one host's users.
type plan struct {
	users    *population.Population
	settings host.Settings
}

func (p plan) IsLocal(user uint32) bool { return p.settings.Partition.Contains(int(user)) }

func (p plan) IsReachable(user uint32) bool { return p.users.IsReachable(int(user)) }

func (p plan) HasContact(user, peer uint32) bool { return p.users.AreContacts(int(user), int(peer)) }

func (p plan) IsEligible(mover, contact uint32) bool {
	return p.users.AreContacts(int(mover), int(contact)) && p.users.IsEligible(int(mover), int(contact))
}

func (p plan) FindProcess(user, device uint32) uint32 {
	return uint32(p.settings.FindProcess(p.users, host.DeviceID{User: int(user), Device: int(device)}))
}

func (p plan) ListRelays(user uint32) []string { return p.users.ListUsedDomains(int(user)) }

func (p plan) ListActivity(mover uint32) (activity []check.Activity) {
	for _, contact := range p.users.ListEligibleContacts(int(mover)) {
		for _, own := range p.users.GetInitialList(contact).Addresses {
			activity = append(activity, check.Activity{Address: own.String(), Contact: uint32(contact), Age: p.users.GetContactAge(int(mover), contact)})
		}
	}
	return activity
}

func (p plan) ListEligible(mover uint32) []uint32 {
	var contacts []uint32
	for _, contact := range p.users.ListEligibleContacts(int(mover)) {
		contacts = append(contacts, uint32(contact))
	}
	return contacts
}

func (p plan) ListChangeTimes(mover uint32) []time.Duration {
	var times []time.Duration
	for _, change := range p.users.ListChanges(int(mover)) {
		times = append(times, change.At)
	}
	return times
}
