package ledger

import (
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

func TestClosingRelayHasForwardedOnlyWhatItHadStoredBeforeItSaidSo(t *testing.T) {
	report := api.Destination{DownFor: new(api.Duration(time.Hour)), ForwardedAllAgo: new(api.Duration(2 * time.Hour))}
	closed := Destination{Via: first}
	closed.Apply(report, now)
	facts := Facts{Relays: []Relay{{Address: first, IsCurrent: true}}, Destinations: map[string][]Destination{old.Domain(): {closed}}}
	for expected, forwarded := range map[State][]string{StatePending: nil, StateDelivered: {old.Domain()}} {
		attempt := newAttempt(old, OutcomeDelayed, day)
		attempt.ApplyProgress(api.MessageProgress{Forwarded: forwarded}, report, time.Minute, now)
		if verdict := Judge(Recipient{Addresses: []address.Address{moved}, MovedAt: now.Add(-day)}, []Attempt{attempt}, facts, now); verdict.State != expected {
			t.Errorf("with the forwarded domains %q the verdict is %+v, expected %s", forwarded, verdict, expected)
		}
	}
}
