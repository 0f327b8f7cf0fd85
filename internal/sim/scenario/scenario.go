package scenario

import (
	"slices"
	"time"
)

// FormatVersion is the value of the version key that this build reads.
const FormatVersion = 1

// Scenario is a validated scenario file. Every duration in it is simulated
// time, and every relay is named by its number: 1 is relay1.test.
type Scenario struct {
	Version int    `toml:"version"`
	Name    string `toml:"name"`
	Seed    uint64 `toml:"seed"`
	// TimeScale is the number of simulated seconds per real second.
	TimeScale float64 `toml:"time_scale"`
	// SettleTimeout limits the wait for empty queues after the last scheduled action.
	SettleTimeout Duration `toml:"settle_timeout"`

	Relays   Relays   `toml:"relays"`
	Accounts Accounts `toml:"accounts"`
	Contacts Contacts `toml:"contacts"`
	Hubs     Hubs     `toml:"hubs"`
	Returns  Returns  `toml:"returns"`
	Movers   Movers   `toml:"movers"`
	Timers   Timers   `toml:"timers"`
	Waves    []Wave   `toml:"waves"`
	Chat     Chat     `toml:"chat"`
	Audit    Audit    `toml:"audit"`
	Hosts    Hosts    `toml:"hosts"`
	Network  Network  `toml:"network"`
	Faults   []Fault  `toml:"faults"`

	// Overrides are those that ApplyOverrides applied.
	Overrides []string `toml:"-"`
}

// Relays describes how the accounts are distributed over the relays.
type Relays struct {
	Count int `toml:"count"`
	// ZipfExponent makes the size of the relay of rank k proportional to k^-ZipfExponent.
	ZipfExponent float64 `toml:"zipf_exponent"`
	// FirstShare, if positive, is the share of accounts on relay 1. The Zipf
	// ranks then start at relay 2.
	FirstShare float64 `toml:"first_share"`
	// Replicated lists the relays that run as three nodes.
	Replicated []int `toml:"replicated"`
	// HasPartners makes the relays partners of each other.
	HasPartners bool `toml:"partners"`
	// ChatQuotaBytes and UpdateQuotaBytes, if positive, replace the default quotas of a mailbox.
	ChatQuotaBytes   int64 `toml:"chat_quota_bytes"`
	UpdateQuotaBytes int64 `toml:"update_quota_bytes"`
	// Connections, if positive, replaces the default limit of each node's connections.
	Connections int `toml:"connections"`
}

// Network describes the paths between devices and relays.
type Network struct {
	// RoundTrip is added, in real time, to every connection except those between
	// the nodes of one relay and those of the audit.
	RoundTrip Duration `toml:"round_trip"`
	// UsersPerAddress share one IP address, to which the relays' limits per client apply.
	UsersPerAddress int `toml:"users_per_address"`
	// Regions, if positive, is the number of regions, in which the relays take turns.
	Regions int `toml:"regions"`
	// RegionRoundTrips replace RoundTrip between the regions 1 and 2, 1 and 3, 2 and 3, 1 and 4, and so on.
	RegionRoundTrips []Duration `toml:"region_round_trips"`
	// RegionLoss is the share of the packets between regions that is lost.
	RegionLoss float64 `toml:"region_loss"`
}

// IsReplicated reports whether a relay runs as three nodes.
func (r Relays) IsReplicated(relay int) bool { return slices.Contains(r.Replicated, relay) }

// Accounts describes the users.
type Accounts struct {
	// Count is a multiple of Contacts.CommunitySize.
	Count int `toml:"count"`
	// OnlineShare is the share of users who are online for the whole run.
	OnlineShare float64 `toml:"online_share"`
	// AddressWeights[i] is the relative frequency of users with i+1 addresses.
	AddressWeights []float64 `toml:"address_weights"`
	// DeviceWeights[i] is the relative frequency of users with i+1 devices.
	DeviceWeights []float64 `toml:"device_weights"`
}

// Contacts describes the contact graph. Contacts are mutual.
type Contacts struct {
	// Mean is the mean contact count, heavy users included.
	Mean float64 `toml:"mean"`
	// Sigma is the standard deviation of the logarithm of the contact count.
	Sigma float64 `toml:"sigma"`
	// HeavyShare is the share of users who have HeavyCount contacts.
	HeavyShare float64 `toml:"heavy_share"`
	HeavyCount int     `toml:"heavy_count"`
	// CommunitySize is the number of users in one cluster of the graph.
	CommunitySize int `toml:"community_size"`
	// CommunityShare is the share of a user's contacts in the user's community.
	CommunityShare float64 `toml:"community_share"`
	// SameRelayShare is the share of a community's members who use one relay.
	SameRelayShare float64 `toml:"same_relay_share"`
	// StaleShare is the share of contacts last seen more than 3 years ago.
	StaleShare float64 `toml:"stale_share"`
	// BlockedShare is the share of contacts that a user has blocked.
	BlockedShare float64 `toml:"blocked_share"`
	// MovedShare is the share of users whose contacts also know a former address.
	MovedShare float64 `toml:"moved_share"`
}

// Hubs describes accounts that very many users have as a contact.
type Hubs struct {
	Count int `toml:"count"`
	// ListedByShare is the share of all users who are contacts of each hub.
	ListedByShare float64 `toml:"listed_by_share"`
	// Online keeps every hub online for the whole run.
	Online bool `toml:"online"`
}

// Returns describes offline users who fetch their mail once during the run.
type Returns struct {
	Share    float64  `toml:"share"`
	Start    Duration `toml:"start"`
	Duration Duration `toml:"duration"`
}

func (r Returns) getEnd() time.Duration { return r.Start.Duration + r.Duration.Duration }

// Movers describes what offline users do after their changes.
type Movers struct {
	// OnlineShare is the share of them to whom Wave.OnlineBefore, Wave.StayOnline and Chat.MoverPairShare apply.
	OnlineShare float64 `toml:"online_share"`
	// Returns applies to the others. Its Start counts from the user's last change.
	Returns Returns `toml:"returns"`
}

// Timers overrides the client's announcement timers. Zero keeps the default.
type Timers struct {
	// Hold is the delay from the first change of a burst to the release.
	Hold Duration `toml:"hold"`
	// MaxHold has no effect. Older scenario files set it.
	MaxHold Duration `toml:"max_hold"`
}

// Curve is the distribution of arrival times within a wave.
type Curve string

// The arrival curves.
const (
	// CurveUniform has a constant rate.
	CurveUniform Curve = "uniform"
	// CurvePeak rises linearly to twice the mean rate at one third of the
	// wave, then falls linearly.
	CurvePeak Curve = "peak"
	// CurveRising rises linearly to twice the mean rate at the end.
	CurveRising Curve = "rising"
)

// Wave makes the users of one relay change their relay lists.
type Wave struct {
	// Relay selects the users who have an address there when the wave starts.
	Relay int `toml:"relay"`
	// Share is the share of those users who take part. The default is all.
	Share    float64  `toml:"share"`
	Start    Duration `toml:"start"`
	Duration Duration `toml:"duration"`
	Curve    Curve    `toml:"curve"`
	// PopularShare of the new addresses are on PopularRelays. The others are
	// on the remaining relays, in proportion to relay size.
	PopularShare  float64 `toml:"popular_share"`
	PopularRelays []int   `toml:"popular_relays"`
	// OnlineBefore and StayOnline are how long an offline user's device runs before and after a change.
	OnlineBefore Duration `toml:"online_before"`
	StayOnline   Duration `toml:"stay_online"`
	// NoticeAt, if positive, is when the relay announces its shutdown, and suggests PopularRelays.
	NoticeAt Duration `toml:"notice_at"`
	// StopAt, if positive, is when the relay's process ends permanently.
	StopAt Duration `toml:"stop_at"`
	// Bursts are the sequences of changes that a user picks from. The default
	// is a single move.
	Bursts []Burst `toml:"bursts"`
	// Automatic, unless nil, replaces Bursts.
	Automatic *Automatic `toml:"automatic,omitempty"`
}

// Burst is one user's sequence of changes within a wave.
type Burst struct {
	// Weight is the relative frequency of this burst. The default is 1.
	Weight float64 `toml:"weight"`
	Steps  []Step  `toml:"steps"`
}

// Action is a change to a relay list.
type Action string

// The actions of a step.
const (
	// ActionMove replaces all addresses with one on another relay.
	ActionMove Action = "move"
	// ActionAdd adds an address on another relay, unless the list is full.
	ActionAdd Action = "add"
	// ActionRemove removes the address on the wave's relay, or else the
	// oldest one, unless it is the only address.
	ActionRemove Action = "remove"
	// ActionReturn moves back to the wave's relay.
	ActionReturn Action = "return"
)

// DeviceChoice selects the device that makes a change.
type DeviceChoice string

// The choices of a device. They are equal for a user with one device.
const (
	// DeviceSame is the device of the user's previous change, or else device 0.
	DeviceSame DeviceChoice = "same"
	// DeviceNext is the one after that device, cyclically.
	DeviceNext DeviceChoice = "next"
	// DeviceRandom is any of the user's devices.
	DeviceRandom DeviceChoice = "random"
)

// Step is one change of a burst.
type Step struct {
	// At is the offset from the user's arrival.
	At     Duration `toml:"at"`
	Action Action   `toml:"action"`
	// Device defaults to DeviceSame.
	Device DeviceChoice `toml:"device"`
	// Now releases the announcement at once.
	Now bool `toml:"now"`
}

// Chat describes the background chat. Its schedule is open loop: a send time
// never depends on an earlier delivery.
type Chat struct {
	// MessagesPerSecond is the expected rate over the whole network.
	MessagesPerSecond float64  `toml:"messages_per_second"`
	Start             Duration `toml:"start"`
	Duration          Duration `toml:"duration"`
	// Sigma is the standard deviation of the logarithm of a sender's rate.
	Sigma float64 `toml:"sigma"`
	// FileShare is the share of the messages that have a file of FileBytes.
	FileShare float64 `toml:"file_share"`
	FileBytes int     `toml:"file_bytes"`
	// OfflineShare is the share of messages that go to offline users.
	OfflineShare float64 `toml:"offline_share"`
	// LateWriterShare is the share of offline users who, at LateWriteAt, write
	// to one contact who moved, without fetching that contact's update first.
	LateWriterShare float64  `toml:"late_writer_share"`
	LateWriteAt     Duration `toml:"late_write_at"`
	// MoverPairShare is the share of the ordered pairs of contacts who both move
	// in which the first writes to the second at MoverPairWriteAt.
	MoverPairShare   float64  `toml:"mover_pair_share"`
	MoverPairWriteAt Duration `toml:"mover_pair_write_at"`
	// MoverPairWriteAfter replaces MoverPairWriteAt with a delay after the sender's last change.
	MoverPairWriteAfter Duration `toml:"mover_pair_write_after"`
}

// Audit describes the inspection of offline users' mailboxes after the run.
type Audit struct {
	// ApplyShare is the share of offline users who return with a real client,
	// which decrypts and applies their updates. The mailboxes of the others
	// are read directly.
	ApplyShare float64 `toml:"apply_share"`
	// ApplyTime is the real time that the audit may take. One device of as many
	// further users as fit into it runs a real client.
	ApplyTime Duration `toml:"apply_time"`
	// FinalPhase, if positive, replaces both: every surviving device runs for this long.
	FinalPhase Duration `toml:"final_phase"`
}

// Hosts describes how the processes of a run share a machine.
type Hosts struct {
	// RelayCores, if positive, confines each relay process to this many cores
	// during the measured window.
	RelayCores int `toml:"relay_cores"`
	// RelaysShareCores makes those the same cores for all relay processes of a host.
	RelaysShareCores bool `toml:"relays_share_cores"`
	// OfflineNiceness, if positive, gives the devices that are never online client
	// processes of their own. Those and the audit run at this nice value.
	OfflineNiceness int `toml:"offline_niceness"`
	// SeedHorizon, if positive, lets the schedule start before the devices are
	// seeded whose first action is later than this.
	SeedHorizon Duration `toml:"seed_horizon"`
}

// Duration is a time.Duration that is written as a string such as "1m30s".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) {
	return []byte(d.String()), nil
}

// GetEnd returns an upper bound on the time of the wave's last change.
func (w Wave) GetEnd() time.Duration {
	if w.Automatic != nil {
		return w.Automatic.getEnd()
	}
	var longest time.Duration
	for _, burst := range w.Bursts {
		longest = max(longest, burst.Steps[len(burst.Steps)-1].At.Duration)
	}
	return w.Start.Duration + w.Duration.Duration + longest
}

// GetEnd returns an upper bound on the time of the last scheduled action.
func (s *Scenario) GetEnd() time.Duration {
	end := max(s.Chat.Start.Duration+s.Chat.Duration.Duration, s.Chat.LateWriteAt.Duration, s.Chat.MoverPairWriteAt.Duration, s.Returns.getEnd())
	for _, fault := range s.Faults {
		end = max(end, fault.GetEnd())
	}
	for _, wave := range s.Waves {
		lastAction := max(wave.StayOnline.Duration, s.Chat.MoverPairWriteAfter.Duration, s.Movers.Returns.getEnd())
		end = max(end, wave.GetEnd()+lastAction, wave.StopAt.Duration, wave.NoticeAt.Duration)
	}
	return end
}
