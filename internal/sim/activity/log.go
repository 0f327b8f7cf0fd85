// Package activity records how each host of a simulated run spent its time, and
// summarizes that by phase across hosts. The verdict does not depend on it.
//
// A [Recorder] produces the [Log] of one host, and [Summarize] combines the logs.
package activity

import "slices"

// Resource names a quantity that a host consumes. All times are in hundredths of a second.
type Resource string

// The six states of the cores add up to the elapsed time multiplied by the core count.
const (
	// User is the time in programs, and Kernel the time in their system calls.
	User   Resource = "user"
	Kernel Resource = "kernel"
	// Network is the time in interrupts, nearly all of which process packets.
	Network Resource = "network"
	// DiskWait is idle time during which a program waited for the disk.
	DiskWait Resource = "disk_wait"
	// Stolen is the time for which the hypervisor ran other machines.
	Stolen Resource = "stolen"
	Idle   Resource = "idle"

	// RelayCPU is the part of the busy time that the relay processes used.
	RelayCPU Resource = "relay_cpu"
	// DiskBusy is the time during which the busiest disk had a request in progress.
	DiskBusy Resource = "disk_busy"
	// SentKilobytes counts the busiest interface other than loopback.
	SentKilobytes    Resource = "sent_kilobytes"
	WrittenKilobytes Resource = "written_kilobytes"
)

// Span is a host's own part of a phase. Times are in real seconds since the start of the schedule.
type Span struct {
	Phase string  `json:"phase"`
	Start float64 `json:"start"`
	End   float64 `json:"end"`
	// WorkCount is the number of profiles, movers, updates or users that the host handled, if known.
	WorkCount int `json:"work_count,omitempty"`
}

// Log is the activity of one host's machine, which includes whatever else ran there.
type Log struct {
	// Role groups the hosts that run the same kind of processes.
	Role string `json:"role"`
	// Name identifies the host, and its relay node if it has only one.
	Name      string `json:"name"`
	CoreCount int    `json:"core_count"`
	// VerificationMicroseconds is the time of one Ed25519 verification, for comparing processors.
	VerificationMicroseconds float64 `json:"verification_microseconds"`
	Spans                    []Span  `json:"spans"`
	// Start is when the first interval began, on the scale of Span.
	Start           float64 `json:"start"`
	IntervalSeconds int     `json:"interval_seconds"`
	// Consumed has the consumption in each interval.
	Consumed map[Resource][]int64 `json:"consumed"`
}

// Sum returns the consumption between two times, assuming an even rate within each interval.
func (l *Log) Sum(resource Resource, start, end float64) (total float64) {
	length := float64(l.IntervalSeconds)
	for index, amount := range l.Consumed[resource] {
		intervalStart := l.Start + float64(index)*length
		total += float64(amount) * max(min(end, intervalStart+length)-max(start, intervalStart), 0) / length
	}
	return total
}

func (l *Log) findSpan(phase string) (Span, bool) {
	index := slices.IndexFunc(l.Spans, func(span Span) bool { return span.Phase == phase })
	if index < 0 {
		return Span{}, false
	}
	return l.Spans[index], true
}
