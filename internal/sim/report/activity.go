package report

import (
	"fmt"

	"example.org/vostok/internal/sim/activity"
)

// The phases of a host before and after those of the relays.
const (
	// PhaseSetup lasts until the host's relays serve and its first profiles exist.
	PhaseSetup = "setup"
	// PhaseCheck has the exchange of events between hosts, and the checker.
	PhaseCheck = "check"
)

var hostPhaseNames = []string{PhaseSetup, PhaseArrival, PhaseHold, PhaseRelease, PhaseSettle, PhaseAudit, PhaseCheck}

func (r *Report) buildFinishTable() table {
	result := table{Header: []string{"Hosts finished, seconds", "Start", "Half", "90%", "Last"}}
	for _, phase := range r.HostPhases {
		result.addRow(phase.Name, fmt.Sprintf("%.0f", phase.Start), fmt.Sprintf("%.0f", phase.Half), fmt.Sprintf("%.0f", phase.NineTenths), fmt.Sprintf("%.0f", phase.Last))
	}
	return result
}

func (r *Report) buildLoadTable() table {
	result := table{Header: []string{"Cores until 90% finished, %", "Compute", "Network", "Disk", "Stolen", "Idle"}}
	for _, phase := range r.HostPhases {
		loads := phase.Roles
		if phase.BusiestRelayHost != nil && r.HostCount > 1 {
			loads = append(loads[:len(loads):len(loads)], *phase.BusiestRelayHost)
		}
		for _, load := range loads {
			format := func(resources ...activity.Resource) string {
				total := 0.0
				for _, resource := range resources {
					total += load.Percent[resource]
				}
				return fmt.Sprintf("%.0f", total)
			}
			result.addRow(phase.Name+", "+load.Name, format(activity.User, activity.Kernel), format(activity.Network),
				format(activity.DiskWait), format(activity.Stolen), format(activity.Idle))
		}
	}
	return result
}
