package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// MaxAddressCount is the length limit of a relay list.
const MaxAddressCount = 5

const (
	maxRelayCount    = 10_000
	maxAccountCount  = 100_000_000
	maxDeviceCount   = 10
	maxCoreCount     = 1024
	maxNiceness      = 19
	maxHubCount      = 1000
	maxCommunitySize = 10_000
	maxContactCount  = 100_000
	// maxCommunityContactCount bounds the memory of the contact graph.
	maxCommunityContactCount = 10_000_000
	maxDuration              = 10 * 365 * 24 * time.Hour
	maxWeight                = 1e9
	maxMessageCount          = 1e9
	maxQuotaBytes            = 1 << 40
	maxFileBytes             = 24 << 20
)

// validator collects every problem of a file, so that one run reports all.
type validator struct{ problems []error }

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.problems = append(v.problems, fmt.Errorf(format, arguments...))
	}
}

// requireRange also rejects NaN.
func requireRange[T cmp.Ordered](v *validator, key string, value, lowest, highest T) {
	v.require(value >= lowest && value <= highest, "%s is %v, expected %v to %v", key, value, lowest, highest)
}

func (v *validator) requireShare(key string, value float64) {
	requireRange(v, key, value, 0, 1)
}

func (v *validator) requireDuration(key string, value Duration) {
	requireRange(v, key, value.Duration, 0, maxDuration)
}

func (v *validator) requireWeights(key string, weights []float64, maxLength int) {
	requireRange(v, "the length of "+key, len(weights), 1, maxLength)
	for index, weight := range weights {
		requireRange(v, fmt.Sprintf("%s[%d]", key, index), weight, 0, maxWeight)
	}
	v.require(slices.Max(weights) > 0, "%s has no positive weight", key)
}

func (s *Scenario) validate() error {
	if s.Version != FormatVersion {
		return fmt.Errorf("version is %d, expected %d", s.Version, FormatVersion)
	}
	v := &validator{}
	v.require(s.Name != "", "name is missing")
	requireRange(v, "time_scale", s.TimeScale, 1, 100_000)
	requireRange(v, "settle_timeout", s.SettleTimeout.Duration, time.Second, maxDuration)

	requireRange(v, "relays.count", s.Relays.Count, 2, maxRelayCount)
	requireRange(v, "relays.zipf_exponent", s.Relays.ZipfExponent, 0, 4)
	v.requireShare("relays.first_share", s.Relays.FirstShare)

	for _, relay := range s.Relays.Replicated {
		requireRange(v, "relays.replicated", relay, 1, s.Relays.Count)
	}

	requireRange(v, "accounts.count", s.Accounts.Count, 2, maxAccountCount)
	v.requireShare("accounts.online_share", s.Accounts.OnlineShare)
	v.requireWeights("accounts.address_weights", s.Accounts.AddressWeights, MaxAddressCount)
	v.requireWeights("accounts.device_weights", s.Accounts.DeviceWeights, maxDeviceCount)

	requireRange(v, "hubs.count", s.Hubs.Count, 0, min(maxHubCount, max(s.Accounts.Count, 0)))
	v.requireShare("hubs.listed_by_share", s.Hubs.ListedByShare)
	v.require((s.Hubs.Count > 0) == (s.Hubs.ListedByShare > 0), "hubs.count and hubs.listed_by_share must be set together")

	s.Returns.validate(v, "returns")
	v.requireShare("movers.online_share", s.Movers.OnlineShare)
	s.Movers.Returns.validate(v, "movers.returns")

	v.requireDuration("timers.hold", s.Timers.Hold)
	v.requireDuration("timers.max_hold", s.Timers.MaxHold)
	v.requireShare("audit.apply_share", s.Audit.ApplyShare)
	v.requireDuration("audit.apply_time", s.Audit.ApplyTime)
	v.requireDuration("audit.final_phase", s.Audit.FinalPhase)
	requireRange(v, "hosts.relay_cores", s.Hosts.RelayCores, 0, maxCoreCount)
	requireRange(v, "hosts.offline_niceness", s.Hosts.OfflineNiceness, 0, maxNiceness)
	v.requireDuration("hosts.seed_horizon", s.Hosts.SeedHorizon)

	requireRange(v, "network.round_trip", s.Network.RoundTrip.Duration, 0, 10*time.Second)
	requireRange(v, "network.users_per_address", s.Network.UsersPerAddress, 1, maxAccountCount)
	requireRange(v, "relays.connections", s.Relays.Connections, 0, maxAccountCount)
	requireRange(v, "relays.chat_quota_bytes", s.Relays.ChatQuotaBytes, 0, maxQuotaBytes)
	requireRange(v, "relays.update_quota_bytes", s.Relays.UpdateQuotaBytes, 0, maxQuotaBytes)

	s.validateRegions(v)
	s.validateContacts(v)
	s.validateChat(v)
	for index := range s.Faults {
		s.validateFault(v, index)
	}
	v.require(len(s.Waves) > 0, "there is no [[waves]] table, so no user would move")
	for index := range s.Waves {
		s.validateWave(v, index)
	}
	return errors.Join(v.problems...)
}

func (r Returns) validate(v *validator, key string) {
	v.requireShare(key+".share", r.Share)
	v.requireDuration(key+".start", r.Start)
	v.requireDuration(key+".duration", r.Duration)
}

func (s *Scenario) validateContacts(v *validator) {
	contacts := s.Contacts
	highestCount := min(max(s.Accounts.Count-1, 1), maxContactCount)
	requireRange(v, "contacts.mean", contacts.Mean, 1, float64(highestCount))
	requireRange(v, "contacts.sigma", contacts.Sigma, 0, 3)
	v.requireShare("contacts.heavy_share", contacts.HeavyShare)
	requireRange(v, "contacts.heavy_count", contacts.HeavyCount, 0, highestCount)
	v.require((contacts.HeavyShare > 0) == (contacts.HeavyCount > 0),
		"contacts.heavy_share and contacts.heavy_count must be set together")
	v.require(contacts.HeavyShare*float64(contacts.HeavyCount) <= contacts.Mean,
		"contacts.heavy_share times contacts.heavy_count exceeds contacts.mean (%v)", contacts.Mean)
	v.require(contacts.HeavyShare == 0 || contacts.HeavyShare*float64(contacts.CommunitySize) >= 0.5,
		"contacts.heavy_share is %v, which gives no heavy user in a community of %d", contacts.HeavyShare, contacts.CommunitySize)
	requireRange(v, "contacts.community_size", contacts.CommunitySize, 2, maxCommunitySize)
	v.require(contacts.CommunitySize <= 0 || s.Accounts.Count%contacts.CommunitySize == 0,
		"accounts.count is %d, expected a multiple of contacts.community_size (%d)", s.Accounts.Count, contacts.CommunitySize)
	v.require(contacts.Mean*float64(contacts.CommunitySize) <= maxCommunityContactCount,
		"contacts.mean times contacts.community_size exceeds %d", maxCommunityContactCount)
	v.requireShare("contacts.community_share", contacts.CommunityShare)
	v.requireShare("contacts.same_relay_share", contacts.SameRelayShare)
	v.requireShare("contacts.stale_share", contacts.StaleShare)
	v.requireShare("contacts.blocked_share", contacts.BlockedShare)
	v.requireShare("contacts.moved_share", contacts.MovedShare)
}

func (s *Scenario) validateChat(v *validator) {
	chat := s.Chat
	requireRange(v, "chat.messages_per_second", chat.MessagesPerSecond, 0, 1e6)
	v.requireDuration("chat.start", chat.Start)
	v.requireDuration("chat.duration", chat.Duration)
	requireRange(v, "chat.sigma", chat.Sigma, 0, 3)
	v.requireShare("chat.file_share", chat.FileShare)
	requireRange(v, "chat.file_bytes", chat.FileBytes, 0, maxFileBytes)
	v.require((chat.FileShare > 0) == (chat.FileBytes > 0), "chat.file_share and chat.file_bytes must be set together")
	v.requireShare("chat.offline_share", chat.OfflineShare)
	v.requireShare("chat.late_writer_share", chat.LateWriterShare)
	v.requireDuration("chat.late_write_at", chat.LateWriteAt)
	v.require(chat.MessagesPerSecond*chat.Duration.Seconds() <= maxMessageCount,
		"chat.messages_per_second times chat.duration exceeds %v messages", maxMessageCount)
	if chat.MessagesPerSecond > 0 {
		v.require(chat.Duration.Duration > 0, "chat.messages_per_second is set, but chat.duration is not")
		v.require(s.Accounts.OnlineShare > 0, "chat.messages_per_second is set, but accounts.online_share is 0")
	}
	v.requireShare("chat.mover_pair_share", chat.MoverPairShare)
	v.requireDuration("chat.mover_pair_write_at", chat.MoverPairWriteAt)
	v.requireDuration("chat.mover_pair_write_after", chat.MoverPairWriteAfter)
	v.require(chat.MoverPairShare == 0 || (chat.MoverPairWriteAt.Duration > 0) != (chat.MoverPairWriteAfter.Duration > 0),
		"chat.mover_pair_share needs either chat.mover_pair_write_at or chat.mover_pair_write_after")
	v.require(chat.LateWriterShare == 0 || chat.LateWriteAt.Duration > 0,
		"chat.late_writer_share is set, but chat.late_write_at is not")
}

func (s *Scenario) validateWave(v *validator, index int) {
	wave, key := s.Waves[index], fmt.Sprintf("waves[%d]", index)
	requireRange(v, key+".relay", wave.Relay, 1, s.Relays.Count)
	v.requireShare(key+".share", wave.Share)
	v.requireDuration(key+".start", wave.Start)
	v.requireDuration(key+".duration", wave.Duration)
	v.requireDuration(key+".notice_at", wave.NoticeAt)
	v.requireDuration(key+".stop_at", wave.StopAt)
	v.requireDuration(key+".online_before", wave.OnlineBefore)
	v.requireDuration(key+".stay_online", wave.StayOnline)
	v.require(wave.OnlineBefore.Duration == 0 || wave.StayOnline.Duration > 0, "%s.online_before is set, but %[1]s.stay_online is not", key)
	v.require(index == 0 || wave.Start.Duration >= s.Waves[index-1].Start.Duration,
		"%s.start is %v, which is before the start of the previous wave", key, wave.Start)
	v.require(slices.Contains([]Curve{CurveUniform, CurvePeak, CurveRising}, wave.Curve),
		"%s.curve is %q, expected %q, %q or %q", key, wave.Curve, CurveUniform, CurvePeak, CurveRising)
	v.requireShare(key+".popular_share", wave.PopularShare)
	v.require((wave.PopularShare > 0) == (len(wave.PopularRelays) > 0),
		"%s.popular_share and %[1]s.popular_relays must be set together", key)
	for _, relay := range wave.PopularRelays {
		requireRange(v, "an entry of "+key+".popular_relays", relay, 1, s.Relays.Count)
		v.require(relay != wave.Relay, "%s.popular_relays contains the wave's own relay %d", key, relay)
	}
	s.validateAutomatic(v, wave, key)
	for burstIndex, burst := range wave.Bursts {
		validateBurst(v, fmt.Sprintf("%s.bursts[%d]", key, burstIndex), burst)
	}
}

func validateBurst(v *validator, key string, burst Burst) {
	requireRange(v, key+".weight", burst.Weight, 0, maxWeight)
	v.require(len(burst.Steps) > 0, "%s.steps is empty", key)
	for index, step := range burst.Steps {
		stepKey := fmt.Sprintf("%s.steps[%d]", key, index)
		v.requireDuration(stepKey+".at", step.At)
		v.require(index == 0 || step.At.Duration >= burst.Steps[index-1].At.Duration,
			"%s.at is %v, which is before the previous step", stepKey, step.At)
		v.require(slices.Contains([]Action{ActionMove, ActionAdd, ActionRemove, ActionReturn}, step.Action),
			"%s.action is %q, expected %q, %q, %q or %q", stepKey, step.Action, ActionMove, ActionAdd, ActionRemove, ActionReturn)
		v.require(slices.Contains([]DeviceChoice{DeviceSame, DeviceNext, DeviceRandom}, step.Device),
			"%s.device is %q, expected %q, %q or %q", stepKey, step.Device, DeviceSame, DeviceNext, DeviceRandom)
		v.require(!step.Now || step.Action == ActionMove, "%s.now is set, but only %q supports it", stepKey, ActionMove)
	}
}
