package run

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/check"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/peer"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/timeline"
)

// realTimeout is the real time that a request to a silent relay, or an election, takes.
const realTimeout = 5 * time.Second

// getDelayThresholds are well above the latencies without a fault. On a fast clock, they
// grow with the real time that requests take.
func (r *runner) getDelayThresholds() check.DelayThresholds {
	second := time.Duration(r.settings.Scenario.TimeScale * float64(time.Second))
	return check.DelayThresholds{Update: max(r.getHold()/12, 5*second), Chat: second, Change: 5 * second}
}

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
		Delays:        r.result.Run.Delays,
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
	var receive func(events []byte) error
	if !r.result.HasOnlyRelays {
		receive = func(events []byte) error { return history.Decode(events, checker.Import) }
	}
	// A relay that is lost from now on has been audited.
	lostBeforeCheck := r.peers.ListLost()
	missing, err := r.peers.Exchange(ctx, exporter.Finish(), receive)
	if err != nil {
		return err
	}
	lostRelays := r.relays.ListRelaysLostWith(lostBeforeCheck)
	for _, index := range lostBeforeCheck {
		r.addHostLoss(checker, index, lostRelays)
	}
	checker.SetLostHosts(func(user uint32) bool { return slices.Contains(missing, findHost(user)) }, lostRelays)
	r.result.LostHosts, r.result.Check = r.peers.ListLost(), checker.Finish()
	return nil
}

// addHostLoss shows the loss of a host as a fault in the timeline and in the faults' effects.
func (r *runner) addHostLoss(checker *check.Checker, index int, lostRelays []string) {
	at := max(r.clock.Now().Sub(r.start)-time.Duration(float64(time.Since(r.peers.GetLastAnswer(index)))*r.clock.Scale()), 0)
	var names []string
	for _, node := range r.relays.ListRemoteNodes(index) {
		// The other nodes of a replicated relay go on, so its outage ends once the loss is known.
		event := history.Event{Kind: history.FaultFired, Text: check.HostLossKind, Mailbox: history.Digest(node.Domain()), Reference: at, At: at + r.options.SilenceTimeout}
		if slices.Contains(lostRelays, node.Domain()) {
			event.Flags = history.NeverUndone
		}
		checker.Import(event)
		names = append(names, node.Name())
	}
	target := fmt.Sprint("host ", index)
	if names != nil {
		target += " (" + strings.Join(names, ", ") + ")"
	}
	seconds := math.Round(r.result.Timeline.RemoveJumps(at).Seconds())
	r.result.Timeline.AddFaults(timeline.Fault{
		Key: check.HostLossKind, Kind: check.HostLossKind, Target: target, StartSeconds: seconds, EndSeconds: seconds, IsPermanent: true,
	})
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
