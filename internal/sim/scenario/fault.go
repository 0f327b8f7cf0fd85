package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Failure is what happens to the target of a fault; see docs/faults.md.
type Failure string

// The failures of a relay node or of a client process.
const (
	Kill            Failure = "kill"
	CrashPoint      Failure = "crash_point"
	PowerLoss       Failure = "power_loss"
	Pause           Failure = "pause"
	Partition       Failure = "partition"
	OneWayPartition Failure = "one_way_partition"
	LostReplies     Failure = "lost_replies"
	Latency         Failure = "latency"
	SlowDisk        Failure = "slow_disk"
	FullDisk        Failure = "full_disk"
	EmptyDisk       Failure = "empty_disk"
	OldDisk         Failure = "old_disk"
	WrongClock      Failure = "wrong_clock"
)

// The failures that only relays, or only clients, have.
const (
	GoneRefusing Failure = "gone_refusing"
	GoneSilent   Failure = "gone_silent"
	LostDevice   Failure = "lost_device"
)

// The failures that have no target process.
const (
	CalendarJump    Failure = "calendar_jump"
	DelayedUpdate   Failure = "delayed_update"
	ReorderedUpdate Failure = "reordered_update"
	ReplayedUpdate  Failure = "replayed_update"
	ForgedUpdate    Failure = "forged_update"
)

// FaultKind is a Failure, prefixed with the kind of its target process if it has one.
type FaultKind string

const (
	relayPrefix  = "relay_"
	clientPrefix = "client_"
)

// ListFaultKinds returns every kind.
func ListFaultKinds() []FaultKind {
	common := []Failure{
		Kill, CrashPoint, PowerLoss, Pause, Partition, OneWayPartition, LostReplies, Latency,
		SlowDisk, FullDisk, EmptyDisk, OldDisk, WrongClock,
	}
	var kinds []FaultKind
	for prefix, failures := range map[string][]Failure{
		relayPrefix:  append(slices.Clone(common), GoneRefusing, GoneSilent),
		clientPrefix: append(slices.Clone(common), LostDevice),
		"":           {CalendarJump, DelayedUpdate, ReorderedUpdate, ReplayedUpdate, ForgedUpdate},
	} {
		for _, failure := range failures {
			kinds = append(kinds, FaultKind(prefix+string(failure)))
		}
	}
	slices.Sort(kinds)
	return kinds
}

// NeedsMachine reports whether the failure needs a simulated disk or clock.
func (f Failure) NeedsMachine() bool {
	return slices.Contains([]Failure{PowerLoss, SlowDisk, FullDisk, WrongClock, CalendarJump}, f)
}

// TargetsRelay reports whether the target is a relay node.
func (k FaultKind) TargetsRelay() bool { return strings.HasPrefix(string(k), relayPrefix) }

// TargetsClient reports whether the target is a client process.
func (k FaultKind) TargetsClient() bool { return strings.HasPrefix(string(k), clientPrefix) }

// GetFailure returns the kind without its prefix.
func (k FaultKind) GetFailure() Failure {
	return Failure(strings.TrimPrefix(strings.TrimPrefix(string(k), relayPrefix), clientPrefix))
}

// IsPermanent reports whether the fault removes a whole relay for the rest of the run.
func (k FaultKind) IsPermanent() bool {
	return k.GetFailure() == GoneRefusing || k.GetFailure() == GoneSilent
}

// NodeRole selects nodes of a replicated relay.
type NodeRole string

// The roles. The empty one selects a node at random.
const (
	RoleLeader   NodeRole = "leader"
	RoleFollower NodeRole = "follower"
)

// Fault schedules one kind of fault, once or several times.
type Fault struct {
	Kind FaultKind `toml:"kind"`
	// Count faults start at times that the seed draws from At to At + Spread.
	At     Duration `toml:"at"`
	Spread Duration `toml:"spread"`
	Count  int      `toml:"count"`
	// Duration is the time until each is undone.
	Duration Duration `toml:"duration"`
	// Relays are the candidates, by default all that never stop. Targets of
	// them are hit at once. A permanent fault hits all of Relays.
	Relays  []int    `toml:"relays"`
	Targets int      `toml:"targets"`
	Node    NodeRole `toml:"node"`
	// From, if positive, limits a relay_partition to the traffic with that relay.
	From int `toml:"from"`
	// Region, if positive, makes a relay_partition separate the relays of that region from all others.
	Region int `toml:"region"`

	// IsOptional lets the run pass if none of the faults takes effect, for those that depend on chance.
	IsOptional bool `toml:"optional"`

	// Points are the candidates of CrashPoint, each as NAME or NAME:COUNT.
	Points []string `toml:"points"`
	// Probability is the share of replies that LostReplies loses.
	Probability float64 `toml:"probability"`
	// Delay is the Latency of a link, or the time of a sync on a SlowDisk.
	Delay Duration `toml:"delay"`
	// Offset is the error of a WrongClock, or the size of a CalendarJump.
	Offset Duration `toml:"offset"`
}

// IsNeverUndone reports whether a device stays lost, or a clock wrong, for the rest of the run.
func (f Fault) IsNeverUndone() bool {
	return f.Kind.GetFailure() == LostDevice || f.Kind.GetFailure() == WrongClock && f.Duration.Duration == 0
}

// GetEnd returns an upper bound on the time when the last fault is undone.
func (f Fault) GetEnd() time.Duration {
	end := f.At.Duration + f.Spread.Duration + f.Duration.Duration
	if f.Kind.GetFailure() == CalendarJump {
		end += f.Offset.Duration
	}
	return end
}

// SumCalendarJumps returns the simulated time that takes no real time.
func (s *Scenario) SumCalendarJumps() (total time.Duration) {
	for _, fault := range s.Faults {
		if fault.Kind.GetFailure() == CalendarJump {
			total += fault.Offset.Duration
		}
	}
	return total
}

// FindRemoval returns when a permanent fault removes a relay at the earliest.
func (s *Scenario) FindRemoval(relay int) (at time.Duration, found bool) {
	for _, fault := range s.Faults {
		if fault.Kind.IsPermanent() && slices.Contains(fault.Relays, relay) {
			return fault.At.Duration, true
		}
	}
	return 0, false
}

// GetClockError returns by how much the clock of a relay is wrong. isKnown is
// false if the error changes during the run, or differs between its nodes.
func (s *Scenario) GetClockError(relay int) (offset time.Duration, isKnown bool) {
	for _, fault := range s.Faults {
		if !fault.Kind.TargetsRelay() || fault.Kind.GetFailure() != WrongClock || len(fault.Relays) > 0 && !slices.Contains(fault.Relays, relay) {
			continue
		}
		if fault.GetEnd() > 0 || len(fault.Relays) != 1 || s.Relays.IsReplicated(relay) {
			return 0, false
		}
		offset += time.Duration(fault.Count) * fault.Offset.Duration
	}
	return offset, true
}

func (s *Scenario) applyFaultDefaults() {
	for index := range s.Faults {
		fault := &s.Faults[index]
		if fault.Count == 0 {
			fault.Count = 1
		}
		if fault.Targets == 0 {
			fault.Targets = 1
		}
	}
}

func (s *Scenario) validateFault(v *validator, index int) {
	const maxFaultCount = 1000
	fault, key := s.Faults[index], fmt.Sprintf("faults[%d]", index)
	v.require(slices.Contains(ListFaultKinds(), fault.Kind), "%s.kind is %q, expected one of %q", key, fault.Kind, ListFaultKinds())
	v.requireDuration(key+".at", fault.At)
	v.requireDuration(key+".spread", fault.Spread)
	v.requireDuration(key+".duration", fault.Duration)
	v.requireDuration(key+".delay", fault.Delay)
	v.requireShare(key+".probability", fault.Probability)
	requireRange(v, key+".offset", fault.Offset.Duration, -maxDuration, maxDuration)
	requireRange(v, key+".count", fault.Count, 1, maxFaultCount)
	requireRange(v, key+".targets", fault.Targets, 1, maxFaultCount)
	for _, relay := range fault.Relays {
		requireRange(v, key+".relays", relay, 1, s.Relays.Count)
	}
	v.require(fault.Node == "" || fault.Node == RoleLeader || fault.Node == RoleFollower,
		"%s.node is %q, expected %q or %q", key, fault.Node, RoleLeader, RoleFollower)
	v.require(fault.Kind.TargetsRelay() || len(fault.Relays) == 0 && fault.Node == "", "%s has relays or node, but %s targets no relay", key, fault.Kind)

	requireRange(v, key+".from", fault.From, 0, s.Relays.Count)
	v.require(fault.From == 0 || fault.Kind == relayPrefix+FaultKind(Partition) && fault.Node == "", "%s.from needs the kind relay_partition and no node", key)
	requireRange(v, key+".region", fault.Region, 0, s.Network.Regions)
	v.require(fault.Region == 0 || fault.Kind == relayPrefix+FaultKind(Partition) && fault.Node == "" && fault.From == 0 && len(fault.Relays) == 0,
		"%s.region needs the kind relay_partition, and no node, from or relays", key)

	requireKey := func(isSet bool, name string) {
		v.require(isSet, "%s.%s is missing, which %s needs", key, name, fault.Kind)
	}
	switch fault.Kind.GetFailure() {
	case CrashPoint:
		requireKey(len(fault.Points) > 0, "points")
	case LostReplies:
		requireKey(fault.Probability > 0, "probability")
	case Latency, SlowDisk:
		requireKey(fault.Delay.Duration > 0, "delay")
	case WrongClock:
		requireKey(fault.Offset.Duration != 0, "offset")
	case GoneRefusing, GoneSilent:
		requireKey(len(fault.Relays) > 0, "relays")
		v.require(fault.Count == 1, "%s.count is %d, but a relay is removed once", key, fault.Count)
	case CalendarJump:
		v.require(fault.Offset.Duration > 0 && fault.Count == 1, "%s needs a positive offset and a count of 1", key)
	}
}

// NeedsMachine reports whether any fault needs a simulated disk or clock.
func (s *Scenario) NeedsMachine() bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Kind.GetFailure().NeedsMachine() })
}
