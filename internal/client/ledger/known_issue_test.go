package ledger

import (
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/knownissue"
)

// Only the device with the ticket learns that the message has no mark.
func TestKnownIssueSiblingMissesARollbackOfChatThatWentOverSMTP(t *testing.T) {
	attempt := NewAttempt(Attempt{}, old, first, "", now.Add(-time.Hour))
	gap := api.Gap{StartAgo: api.Duration(2 * time.Hour), EndAgo: api.Duration(time.Minute)}
	facts := Facts{Relays: []Relay{{Address: first, IsCurrent: true}}}
	knownissue.ExpectFailure(t, facts.IsLostInGap(attempt, gap, now), "the message counts as delivered")
}

// The device learns of the delivery only after a restart of the recipient's relay.
func TestKnownIssueRestartRepeatsChatThatWentOverSMTP(t *testing.T) {
	attempt := NewAttempt(Attempt{}, old, first, "ticket", now.Add(-time.Hour))
	attempt.ApplyProgress(api.MessageProgress{Unmarked: []string{old.Domain()}}, api.Destination{IsConnected: true}, time.Minute, now)
	gap := api.Gap{StartAgo: api.Duration(35 * time.Minute), EndAgo: api.Duration(34 * time.Minute)}
	facts := Facts{Relays: []Relay{{Address: first, IsCurrent: true}}}
	knownissue.ExpectFailure(t, !facts.IsLostInGap(attempt, gap, now), "the message counts as lost")
}

// A relay that was started before its import keeps the gap of an empty store.
func TestKnownIssueStartBeforeAnImportRepeatsChat(t *testing.T) {
	const day = 24 * time.Hour
	attempt := NewAttempt(Attempt{}, old, first, "ticket", now.Add(-5*day))
	attempt.ApplyProgress(api.MessageProgress{Unmarked: []string{old.Domain()}}, api.Destination{IsConnected: true}, time.Minute, attempt.SubmittedAt.Add(time.Second))
	gap := api.Gap{StartAgo: api.Duration(365 * day), EndAgo: api.Duration(time.Hour)}
	facts := Facts{Relays: []Relay{{Address: first, IsCurrent: true}}}
	knownissue.ExpectFailure(t, !facts.IsLostInGap(attempt, gap, now), "the message counts as lost")
}

// applyProgressOfAnEarlierRelease confirms attempt without MessageProgress.Unmarked, which such a relay never sets.
func applyProgressOfAnEarlierRelease(attempt *Attempt) {
	attempt.ApplyProgress(api.MessageProgress{}, api.Destination{IsConnected: true}, time.Minute, attempt.SubmittedAt.Add(time.Second))
}

func TestKnownIssueEarlierReleaseHidesARollbackOfChatThatWentOverSMTP(t *testing.T) {
	attempt := NewAttempt(Attempt{}, old, first, "ticket", now.Add(-time.Hour))
	applyProgressOfAnEarlierRelease(&attempt)
	gap := api.Gap{StartAgo: api.Duration(2 * time.Hour), EndAgo: api.Duration(time.Minute)}
	facts := Facts{Relays: []Relay{{Address: first, IsCurrent: true}}}
	knownissue.ExpectFailure(t, facts.IsLostInGap(attempt, gap, now), "the message counts as delivered")
}

func TestKnownIssueEarlierReleaseHidesASecondBounce(t *testing.T) {
	retry := NewAttempt(Attempt{Outcome: OutcomeRefused, Reason: "over quota", Count: 1}, old, first, "ticket", now.Add(-time.Minute))
	applyProgressOfAnEarlierRelease(&retry)
	retry.ApplyReport(dsn.Recipient{Address: old, Action: dsn.Failed, Status: "5.2.2"}, now)
	knownissue.ExpectFailure(t, retry.Outcome == OutcomeRefused, "the outcome is %s, expected %s", retry.Outcome, OutcomeRefused)
}

// The forward was 40 days ago, the closing relay's last claim 20 days ago, and its target has just died.
func TestKnownIssueLateClaimExtendsTheResendWindowOfAForward(t *testing.T) {
	facts := Facts{Relays: []Relay{{Address: first, IsCurrent: true}}, Destinations: map[string][]Destination{
		old.Domain():   {{Via: first, Claim: Claim{ID: 1, At: now.Add(-20 * day)}}},
		moved.Domain(): {{Via: first, IsDead: true, DownSince: now.Add(-time.Hour), ConnectedAt: now.Add(-time.Hour)}},
	}}
	attempt := NewAttempt(Attempt{}, old, first, "ticket", now.Add(-40*day))
	attempt.SetOutcome(OutcomeDelivered, "", attempt.SubmittedAt)
	recipient := Recipient{
		Addresses: []address.Address{"bob@last.test"}, ListedAt: now.Add(-2 * time.Hour), MovedAt: now.Add(-2 * time.Hour),
		EarlierLists: []RelayList{{Addresses: []address.Address{moved}, At: attempt.SubmittedAt}},
	}
	verdict := Judge(recipient, []Attempt{attempt}, facts, now)
	knownissue.ExpectFailure(t, len(verdict.SendTo) == 0, "the message is sent to %v, expected no repeat", verdict.SendTo)
}

// The sibling has submitted the message just before the death of its relay, 61 days after writing it.
func TestKnownIssueDeathOfTheOwnRelayLosesChatThatWaitedFor60Days(t *testing.T) {
	facts := Facts{
		Relays:      []Relay{{Address: first, IsCurrent: true, FailingSince: now}, {Address: "alice@other.test", IsCurrent: true}},
		LastAdopted: map[string]time.Time{first.String(): now},
	}
	attempt := NewAttempt(Attempt{}, old, first, "", now.Add(-61*day))
	attempt.OutcomeAt = now
	verdict := Judge(Recipient{Addresses: []address.Address{old}}, []Attempt{attempt}, facts, now)
	knownissue.ExpectFailure(t, verdict.State == StatePending, "the message is %s, expected %s", verdict.State, StatePending)
}
