package ledger

import (
	"testing"

	"example.org/vostok/internal/address"
)

func TestRepeatOfARefusal(t *testing.T) {
	const expiry, ownSizeLimit = "554 5.4.7 delivery time expired", `relay refused the message: SMTP error 552: "5.3.4 too large"`
	for name, test := range map[string]struct {
		reason        string
		count         int
		isDown        bool
		expectsRepeat bool
		expectedVia   address.Address
	}{
		"expired for a relay that is down":     {reason: expiry, count: 1, isDown: true},
		"expired before the relay returned":    {reason: expiry, count: 1, expectsRepeat: true},
		"expired twice":                        {reason: expiry, count: 2},
		"too large for the first own relay":    {reason: ownSizeLimit, count: 1, expectsRepeat: true, expectedVia: second},
		"too large for each of the own relays": {reason: ownSizeLimit, count: 2},
	} {
		facts := Facts{Relays: []Relay{{Address: first, IsCurrent: true}, {Address: second, IsCurrent: true}}}
		if test.isDown {
			facts.Destinations = map[string][]Destination{old.Domain(): {{Via: first, DownSince: now.Add(-day), IsDead: true}}}
		}
		attempt := newAttempt(old, OutcomeRefused, day)
		if attempt.Reason, attempt.Count = test.reason, test.count; test.reason == ownSizeLimit {
			attempt.Ticket = ""
		}
		verdict := Judge(Recipient{Addresses: []address.Address{old}}, []Attempt{attempt}, facts, now)
		if (len(verdict.SendTo) > 0) != test.expectsRepeat || verdict.Via != test.expectedVia {
			t.Errorf("%s: the verdict is %+v, expected a repeat: %t, through %q", name, verdict, test.expectsRepeat, test.expectedVia)
		}
	}
}
