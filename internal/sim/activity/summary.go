package activity

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// lastHostCount is the number of hosts that Phase.LastHosts describes.
const lastHostCount = 3

// Phase says when the hosts finished a phase, and what their machines did meanwhile.
type Phase struct {
	Name string `json:"name"`
	// Start is the earliest start, on the scale of Span.
	Start float64 `json:"start"`
	// HostCount counts the hosts that have an end of their own in this phase.
	HostCount int `json:"host_count"`
	// The seconds from Start until half, 90% and all of those hosts had finished.
	Half       float64 `json:"half_finished"`
	NineTenths float64 `json:"nine_tenths_finished"`
	Last       float64 `json:"last_finished"`
	// Roles covers all hosts, from Start until NineTenths.
	Roles []Load `json:"roles"`
	// BusiestRelayHost is the host whose relays used the largest share of its cores in that time.
	BusiestRelayHost *Load `json:"busiest_relay_host,omitempty"`
	// LastHosts finished last, the very last first. MedianHost is for comparison.
	LastHosts  []Finish `json:"last_hosts"`
	MedianHost Finish   `json:"median_host"`
}

// Load is the use of one or more machines over a period.
type Load struct {
	// Name is a role or a host.
	Name      string `json:"name"`
	HostCount int    `json:"host_count"`
	// Percent has the states of the cores and RelayCPU as shares of the cores' time, and DiskBusy as a share of the period.
	Percent map[Resource]float64 `json:"percent"`
	// The rates are means per host.
	SentKilobytesPerSecond    float64 `json:"sent_kilobytes_per_second"`
	WrittenKilobytesPerSecond float64 `json:"written_kilobytes_per_second"`
}

// Finish describes one host's span, with its load during that span.
type Finish struct {
	Load
	Seconds                  float64 `json:"seconds"`
	WorkCount                int     `json:"work_count"`
	VerificationMicroseconds float64 `json:"verification_microseconds"`
}

// Summarize returns those of phases that a log has a span for, in the given order.
func Summarize(logs []*Log, phases []string) (summaries []Phase) {
	logs = slices.SortedFunc(slices.Values(logs), func(a, b *Log) int { return cmp.Compare(a.Name, b.Name) })
	for _, name := range phases {
		if summary := summarizePhase(logs, name); summary.HostCount > 0 {
			summaries = append(summaries, summary)
		}
	}
	return summaries
}

func summarizePhase(logs []*Log, name string) Phase {
	phase := Phase{Name: name, Start: math.Inf(1)}
	var finishes []Finish
	for _, log := range logs {
		if span, found := log.findSpan(name); found {
			phase.Start = min(phase.Start, span.Start)
			finishes = append(finishes, Finish{measureLoad(log.Name, span.Start, span.End, log), span.End, span.WorkCount, log.VerificationMicroseconds})
		}
	}
	if phase.HostCount = len(finishes); phase.HostCount == 0 {
		return phase
	}
	for index := range finishes {
		finishes[index].Seconds = roundToTenth(finishes[index].Seconds - phase.Start)
	}
	slices.SortStableFunc(finishes, func(a, b Finish) int { return cmp.Compare(b.Seconds, a.Seconds) })
	phase.MedianHost, phase.LastHosts = finishes[len(finishes)/2], finishes[:min(len(finishes), lastHostCount)]
	phase.Half, phase.NineTenths, phase.Last = phase.MedianHost.Seconds, finishes[len(finishes)/10].Seconds, finishes[0].Seconds

	end, logsByRole := phase.Start+phase.NineTenths, map[string][]*Log{}
	for _, log := range logs {
		logsByRole[log.Role] = append(logsByRole[log.Role], log)
		load := measureLoad(log.Name, phase.Start, end, log)
		if share := load.Percent[RelayCPU]; share > 0 && (phase.BusiestRelayHost == nil || share > phase.BusiestRelayHost.Percent[RelayCPU]) {
			phase.BusiestRelayHost = &load
		}
	}
	for _, role := range slices.Sorted(maps.Keys(logsByRole)) {
		phase.Roles = append(phase.Roles, measureLoad(role, phase.Start, end, logsByRole[role]...))
	}
	return phase
}

func measureLoad(name string, start, end float64, logs ...*Log) Load {
	sum := func(resource Resource) (total float64) {
		for _, log := range logs {
			total += log.Sum(resource, start, end)
		}
		return total
	}
	states, coreTime := []Resource{User, Kernel, Network, DiskWait, Stolen, Idle}, 0.0
	for _, state := range states {
		coreTime += sum(state)
	}
	load, hostSeconds := Load{Name: name, HostCount: len(logs), Percent: map[Resource]float64{}}, float64(len(logs))*(end-start)
	if coreTime == 0 {
		return load
	}
	for _, resource := range append(states, RelayCPU) {
		load.Percent[resource] = roundToTenth(100 * sum(resource) / coreTime)
	}
	load.Percent[DiskBusy] = roundToTenth(sum(DiskBusy) / hostSeconds)
	load.SentKilobytesPerSecond, load.WrittenKilobytesPerSecond = roundToTenth(sum(SentKilobytes)/hostSeconds), roundToTenth(sum(WrittenKilobytes)/hostSeconds)
	return load
}

func roundToTenth(value float64) float64 { return math.Round(10*value) / 10 }
