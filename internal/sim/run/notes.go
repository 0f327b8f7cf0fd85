package run

import (
	"fmt"
	"strings"

	"example.org/vostok/internal/sim/scenario"
)

// listNotes states how the run differs from the product's defaults and from a
// complete check.
func listNotes(settings *scenario.Scenario) []string {
	notes := []string{"Accounts, keys and contacts were seeded before the run."}
	if len(settings.Overrides) > 0 {
		notes = append(notes, "The scenario file was overridden with "+strings.Join(settings.Overrides, ", ")+".")
	}
	if hold := settings.Timers.Hold; hold.Duration > 0 {
		notes = append(notes, fmt.Sprintf("The hold of announcements was set to %v.", hold))
	}
	if wave := settings.FindAutomaticWave(); wave != nil && wave.Duration.Duration > 0 {
		notes = append(notes, fmt.Sprintf("The clients spread their automatic moves over %v.", wave.Duration))
	}
	if settings.NeedsMachine() {
		notes = append(notes, "A process that a disk or clock fault can hit runs on a simulated disk, which skips the fsync system call.")
	}
	if network := settings.Network; network.Regions > 1 {
		notes = append(notes, fmt.Sprintf("Proxies emulated %d regions, with round trips of %v and the delays of %.4g%% packet loss between their relays.",
			network.Regions, network.RegionRoundTrips, 100*network.RegionLoss))
	}
	if settings.TimeScale != 1 {
		notes = append(notes, "Time was scaled, so the latencies and rates are not performance figures.")
	}
	if share := settings.Audit.ApplyShare; share < 1 {
		notes = append(notes, fmt.Sprintf("Every offline user's current mailboxes were fetched after the window, without an acknowledgement. "+
			"%.4g%% of these users, and all who were sent chat, then applied their updates with a real client. "+
			"The former mailbox of any other user was skipped if the current ones had an update from every contact who moved and lost no relay.", 100*share))
	}
	if limit := settings.Audit.ApplyTime; limit.Duration > 0 {
		notes = append(notes, fmt.Sprintf("Further offline users ran a real client on one device, as many as fitted into an audit of %v. "+
			"Users of smaller relays had priority.", limit))
	}
	if horizon := settings.Hosts.SeedHorizon; horizon.Duration > 0 {
		notes = append(notes, fmt.Sprintf("Offline devices that first act later than %v were seeded while the schedule ran.", horizon))
	}
	if count := settings.Hosts.RelayCores; count > 0 && settings.Hosts.RelaysShareCores {
		notes = append(notes, fmt.Sprintf("In the measured window, all relay processes of a host shared %d cores.", count))
	} else if count > 0 {
		notes = append(notes, fmt.Sprintf("In the measured window, each relay process was confined to %d cores.", count))
	}
	if niceness := settings.Hosts.OfflineNiceness; niceness > 0 {
		notes = append(notes, fmt.Sprintf("The devices of offline users ran at nice value %d, and relays and online devices at 0.", niceness))
	}
	return notes
}
