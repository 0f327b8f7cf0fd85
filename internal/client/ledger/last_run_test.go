package ledger

import (
	"testing"
	"time"

	"example.org/vostok/internal/address"
)

func TestDeathOfTheOwnRelayReopensOnlyItsLast30Days(t *testing.T) {
	const via, to address.Address = "alice@one.test", "bob@two.test"
	lastAdopted := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	now := lastAdopted.Add(3 * ReopenWindow)
	facts := Facts{
		Relays:      []Relay{{Address: via, IsCurrent: true, FailingSince: now}, {Address: "alice@three.test", IsCurrent: true}},
		LastAdopted: map[string]time.Time{via.String(): lastAdopted},
	}
	for age, expected := range map[time.Duration]State{0: StatePending, ReopenWindow - time.Hour: StatePending, ReopenWindow: StateDelivered} {
		attempt := NewAttempt(Attempt{}, to, via, "", lastAdopted.Add(-age))
		if verdict := Judge(Recipient{Addresses: []address.Address{to}}, []Attempt{attempt}, facts, now); verdict.State != expected {
			t.Errorf("a submission %v before the last one is %s, expected %s", age, verdict.State, expected)
		}
	}
}

func TestDeathOfTheOwnRelayReopensOldChatThatWasSubmittedLate(t *testing.T) {
	const via, to address.Address = "alice@one.test", "bob@two.test"
	facts := Facts{
		Relays:      []Relay{{Address: via, IsCurrent: true, FailingSince: now}, {Address: "alice@three.test", IsCurrent: true}},
		LastAdopted: map[string]time.Time{via.String(): now},
	}
	for age, expected := range map[time.Duration]State{ReopenWindow + day: StatePending, 2 * ReopenWindow: StateDelivered} {
		attempt := NewAttempt(Attempt{}, to, via, "", now.Add(-age))
		attempt.OutcomeAt = now
		if verdict := Judge(Recipient{Addresses: []address.Address{to}}, []Attempt{attempt}, facts, now); verdict.State != expected {
			t.Errorf("a message that was written %v before its submission is %s, expected %s", age, verdict.State, expected)
		}
	}
}
