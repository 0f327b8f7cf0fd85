package run

import (
	"context"
	"iter"
	"slices"
	"time"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/peer"
	"example.org/vostok/internal/sim/population"
)

// realTimeout is the real time that a request to a silent relay, or an election, takes.
const realTimeout = 5 * time.Second

// checkHistory judges this host's users, with the events that the other hosts export.
func (r *runner) checkHistory(ctx context.Context) error {
	periods, userHosts := r.getPeriods(), peer.ListUserHosts(r.options.Hosts)
	regions := map[uint64]int{}
	for domain, region := range r.describeRegions().ByDomain {
		regions[history.Digest(domain)] = region
	}
	// A shortened hold shortens the burst window in proportion: 10 minutes to 12.
	checker := check.New(plan{r.users, r.settings}, check.Options{
		Hold: r.getHold(), BurstWindow: r.getHold() * 10 / 12, PeakStart: periods.PeakStart, PeakEnd: periods.PeakEnd, Regions: regions,
		HasFinalPhase: r.settings.Scenario.Audit.FinalPhase.Duration > 0,
		TimeoutSkew:   time.Duration((r.settings.Scenario.TimeScale - 1) * float64(realTimeout)),
	})
	findHost := func(user uint32) int { return userHosts[r.settings.Partition.FindIndex(int(user))] }
	exporter := check.NewExporter(checker, findHost)
	add := exporter.Add
	if r.result.Run.HostCount == 1 {
		add = checker.Add
	}
	if err := history.ReadDirectory(r.settings.GetHistoryDirectory(), add); err != nil {
		return err
	}
	getEvents := exporter.Finish()
	getNeededEvents := func(index int) [][]byte {
		if !slices.Contains(userHosts, index) {
			return nil
		}
		return getEvents(index)
	}
	if err := r.peers.Exchange(ctx, getNeededEvents, func(events []byte) error { return history.Decode(events, checker.Import) }); err != nil {
		return err
	}
	lost := r.peers.ListLost()
	checker.SetLostHosts(func(user uint32) bool { return slices.Contains(lost, findHost(user)) }, r.relays.ListRelaysLostWith(lost))
	r.result.LostHosts, r.result.Check = lost, checker.Finish()
	return nil
}

// plan tells the checker what the scenario expects of one host's users.
type plan struct {
	users    *population.Population
	settings host.Settings
}

func convertUsers(users []int) []uint32 {
	converted := make([]uint32, len(users))
	for index, user := range users {
		converted[index] = uint32(user)
	}
	return converted
}

func (p plan) ScanLocalUsers() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for user := range p.settings.Partition.ScanUsers(p.users) {
			if !yield(uint32(user)) {
				return
			}
		}
	}
}

func (p plan) GetInitialAddresses(user uint32) (addresses []string) {
	for _, own := range p.users.GetInitialList(int(user)).Addresses {
		addresses = append(addresses, own.String())
	}
	return addresses
}

func (p plan) ListAnnouncers(recipient uint32) []uint32 {
	return convertUsers(p.users.ListAnnouncers(int(recipient)))
}

func (p plan) ListContacts(mover uint32) []uint32 {
	return convertUsers(p.users.ListContacts(int(mover)))
}

func (p plan) GetEligibility(mover, contact uint32) (check.Eligibility, time.Duration) {
	if p.HasContact(mover, contact) && p.users.IsEligible(int(mover), int(contact)) {
		return check.Eligible, 0
	}
	return check.Ineligible, 0
}

func (p plan) HasContact(user, other uint32) bool { return p.users.AreContacts(int(user), int(other)) }

func (p plan) IsBlocked(user, other uint32) bool { return p.users.IsBlocked(int(user), int(other)) }

func (p plan) FindProcess(user, device uint32) uint32 {
	return uint32(p.settings.FindProcess(p.users, host.DeviceID{User: int(user), Device: int(device)}))
}

func (p plan) ListActivity(mover uint32) (activity []check.Activity) {
	for _, contact := range p.users.ListEligibleContacts(int(mover)) {
		for _, own := range p.users.GetInitialList(contact).Addresses {
			activity = append(activity, check.Activity{Address: own.String(), Contact: uint32(contact), Age: p.users.GetContactAge(int(mover), contact)})
		}
	}
	return activity
}
