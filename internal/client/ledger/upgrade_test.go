package ledger

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
)

func TestChatWithoutAnIDIsSentAgainOnlyAfterALoss(t *testing.T) {
	earlier, later := uint64(now.Add(-time.Hour).Unix()), uint64(now.Add(time.Hour).Unix())
	restarted := api.Lineage{{Epoch: 3}, {Epoch: 1, Sequence: 5}}
	for name, test := range map[string]struct {
		lineages []api.Lineage
		isResent bool
	}{
		"restart":                           {[]api.Lineage{{{Epoch: 1}}, restarted}, false},
		"outdated lineage":                  {[]api.Lineage{restarted, {{Epoch: 1}}}, false},
		"restore before the submission":     {[]api.Lineage{restarted.WithOrigin(earlier)}, false},
		"restore before the first lineage":  {[]api.Lineage{restarted.WithOrigin(later)}, true},
		"restore within an epoch":           {[]api.Lineage{{{Epoch: 1}}, restarted.WithOrigin(later)}, true},
		"crash of a later run":              {[]api.Lineage{restarted.WithCrashedRunStart(later)}, false},
		"rollback within a run":             {[]api.Lineage{{{Epoch: 1}}, restarted.WithCrashedRunStart(earlier)}, true},
		"rollback before the first lineage": {[]api.Lineage{restarted.WithCrashedRunStart(earlier).WithOrigin(1)}, true},
		"rollback that the relay misses":    {[]api.Lineage{{{Epoch: 1}}, {{Epoch: 3}}}, true},
	} {
		s := newScenario(t)
		s.Delivery, s.input.Domains = Delivery{State: StateDelivered, Receipt: Receipt{Address: old, SentAt: now.Unix()}, CheckedAt: now}, Domains{}
		for _, lineage := range test.lineages {
			s.input.Domains[old.Domain()] = Domain{State: api.DomainUp, Lineage: s.input.Domains[old.Domain()].FollowLineage(lineage)}
			s.decideAgain()
		}
		if s.NeedsQuery {
			s.applyAnswers(newAnswer(api.DeliveryAbsent, ""))
		}
		if isResent := len(s.SendTo) > 0; isResent != test.isResent || isResent == (s.State == StateDelivered) {
			t.Errorf("%s: the decision is %+v, expected a resend: %t", name, s.Decision, test.isResent)
		}
	}
}
