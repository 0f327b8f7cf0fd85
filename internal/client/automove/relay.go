package automove

import (
	"cmp"
	"reflect"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/notice"
)

const (
	relaysStateName = "relay_infos"
	// clockTolerance is the difference up to which two clocks count as equal.
	clockTolerance = time.Minute
	// maxProbeAge is how long before the start of a reported outage a partner has had its last answer.
	maxProbeAge = 2 * time.Hour
)

// Relay is what a device remembers of one of its relays. No mail adds to it.
type Relay struct {
	// Notice and Partners are from the relay's last answer. The times of Notice are on the relay's
	// clock, which was ClockOffset ahead of the device's.
	Notice      *api.ShutdownNotice `json:"notice,omitempty"`
	Partners    []string            `json:"partners,omitempty"`
	ClockOffset time.Duration       `json:"clock_offset,omitempty"`
	// AskedAt is the time of the last request, and HasAnswered its outcome.
	AskedAt     time.Time `json:"asked_at"`
	HasAnswered bool      `json:"has_answered,omitempty"`
	// HasEverAnswered is false while Partners is unknown.
	HasEverAnswered bool `json:"has_ever_answered,omitempty"`
	// Outage combines what the observers said after that request had failed. It is nil if none answered.
	Outage *api.OutageReport `json:"outage,omitempty"`
	// IsProbed is true if one of those observers probes the relay.
	IsProbed bool `json:"is_probed,omitempty"`
	// Failure says why the last attempt to leave the relay has failed.
	Failure string `json:"failure,omitempty"`
}

// LoadRelays returns the remembered relays by domain. They include former ones.
func LoadRelays(tx *store.Tx) (map[string]Relay, error) {
	return profile.LoadJSONState[map[string]Relay](tx, relaysStateName)
}

func updateRelay(tx *store.Tx, domain string, edit func(*Relay)) error {
	relays, err := LoadRelays(tx)
	if err != nil {
		return err
	}
	if relays == nil {
		relays = map[string]Relay{}
	}
	relay := relays[domain]
	if edit(&relay); reflect.DeepEqual(relay, relays[domain]) {
		return nil
	}
	relays[domain] = relay
	return profile.SaveJSONState(tx, relaysStateName, relays)
}

// RecordInfo stores what the HTTPS API of the relay at domain has just answered.
func RecordInfo(tx *store.Tx, domain string, info api.Info, now time.Time) error {
	return updateRelay(tx, domain, func(relay *Relay) {
		previous := *relay
		*relay = Relay{Partners: address.ParseDomains(info.PartnerRelays, api.MaxPartners), AskedAt: now, HasAnswered: true, HasEverAnswered: true}
		if offset := info.Time.Sub(now); !info.Time.IsZero() && offset.Abs() >= clockTolerance {
			relay.ClockOffset = offset
		}
		if received := info.Shutdown; received != nil {
			relay.Notice = &api.ShutdownNotice{Date: received.Date, SuggestedRelays: address.ParseDomains(received.SuggestedRelays, notice.MaxSuggestions), Weights: map[string]uint64{}}
			for _, suggested := range relay.Notice.SuggestedRelays {
				relay.Notice.Weights[suggested] = received.Weights[suggested]
			}
			// A notice of an earlier release is dated by the first read.
			relay.Notice.AnnouncedAt = cmp.Or(received.AnnouncedAt, cmp.Or(previous.Notice, received).AnnouncedAt, now.Add(relay.ClockOffset))
			relay.Failure = previous.Failure
		}
		if relay.Notice != nil || previous.Notice != nil {
			tx.NotifyWatcher()
		}
	})
}

// RecordSilence stores that the relay at domain has not answered. outage is nil unless an observer has.
func RecordSilence(tx *store.Tx, domain string, outage *api.OutageReport, isProbed bool, now time.Time) error {
	return updateRelay(tx, domain, func(relay *Relay) {
		relay.AskedAt, relay.HasAnswered, relay.Outage, relay.IsProbed = now, false, outage, isProbed
	})
}

// isNoticeWithdrawn reports whether a partner has had a later answer from the relay than its Notice, without a closing date.
func (r Relay) isNoticeWithdrawn() bool {
	return r.Notice != nil && r.IsProbed && r.Outage.ClosingDate.IsZero() &&
		r.AskedAt.Add(r.ClockOffset-time.Duration(r.Outage.Duration)-maxProbeAge).After(r.Notice.AnnouncedAt)
}

// RecordWithdrawal cancels the move that the notice of the relay at domain has planned.
func RecordWithdrawal(tx *store.Tx, domain string) error {
	return updateRelay(tx, domain, func(relay *Relay) { relay.Notice, relay.Failure = nil, "" })
}

// RecordFailure stores why no move away from the relay at domain was possible.
func RecordFailure(tx *store.Tx, domain string, failure error) error {
	return updateRelay(tx, domain, func(relay *Relay) { relay.Failure = failure.Error() })
}
