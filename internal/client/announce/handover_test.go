package announce

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/timing"
)

func TestUpdateWithoutAnIDIsSentAgainOnlyAfterALoss(t *testing.T) {
	for name, test := range map[string]struct {
		// holderSequence is 0 if the holder had delivered before its upgrade, and so has no receipt.
		holderSequence uint64
		lineage        api.Lineage
		pendingCount   int
	}{
		"restart":                       {0, api.Lineage{{Epoch: 2}, {Epoch: 1, Sequence: 5}}, 0},
		"restore of an earlier epoch":   {0, api.Lineage{{Epoch: 2}}, 1},
		"rollback to the receipt":       {100, api.Lineage{{Epoch: 2}, {Epoch: 1, Sequence: 100}}, 0},
		"rollback to before the commit": {100, api.Lineage{{Epoch: 2}, {Epoch: 1, Sequence: 99}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTrackedMove(t, 2)
			m.account.State.Changes[1].HasDeliveryIDs, m.evidence.Deliveries = false, nil
			if test.holderSequence > 0 {
				status := api.UploadStatus{Version: m.evidence.Version, Delivered: m.evidence.Delivered, Receipts: map[string]api.Position{"relay0.test": {Epoch: 1, Sequence: test.holderSequence}}}
				m.evidence.ApplyAnswer(Answer{Mailbox: m.account.ListMailboxes()[0], Uploads: []api.UploadStatus{status}}, m.input.Now)
			}
			m.reconcile(t, nil)

			m.input.Domains["relay0.test"] = ledger.Domain{State: api.DomainUp, Lineage: m.input.Domains["relay0.test"].FollowLineage(test.lineage)}
			_, questions, _ := m.reconcile(t, nil)
			assessment, _, _ := m.reconcile(t, m.answerAll(questions, api.DeliveryAbsent))
			if pending := assessment.ListPendingTags(); len(questions) != test.pendingCount || len(pending) != test.pendingCount {
				t.Errorf("%d questions and %d pending tags, expected %d of each", len(questions), len(pending), test.pendingCount)
			}
		})
	}
}

// The first lineage that an upgraded device reads begins after the loss.
func TestUpdateThatWasLostBeforeTheUpgradeIsSentAgain(t *testing.T) {
	for originOffset, expectedCount := range map[time.Duration]int{-time.Minute: 0, time.Hour: 1} {
		m := newTrackedMove(t, 2)
		m.account.State.Changes[1].HasDeliveryIDs, m.evidence.Deliveries = false, nil
		m.input.Domains["relay0.test"] = ledger.Domain{State: api.DomainUp, Lineage: api.Lineage{{Epoch: 2}}.WithOrigin(uint64(firstMoveAt.Add(originOffset).Unix()))}
		_, questions, _ := m.reconcile(t, nil)
		if assessment, _, _ := m.reconcile(t, m.answerAll(questions, api.DeliveryAbsent)); len(assessment.ListPendingTags()) != expectedCount {
			t.Errorf("origin %v after the change: %d pending tags, expected %d", originOffset, len(assessment.ListPendingTags()), expectedCount)
		}
	}
}

func TestUpdateIsSentAgainAfterALossHoweverLateTheUpgrade(t *testing.T) {
	for originOffset, expectedCount := range map[time.Duration]int{-time.Minute: 0, time.Hour: 1} {
		m := newTrackedMove(t, 2)
		m.account.State.Changes[1].HasDeliveryIDs, m.evidence.Deliveries = false, nil
		m.input.Now, m.input.Domains = firstMoveAt.Add(2*timing.UploadLifetime), ledger.Domains{}
		if assessment, _, _ := m.reconcile(t, nil); !slices.Contains(assessment.Domains, "relay0.test") {
			t.Fatalf("the first pass reads the lineages of %v, expected that of relay0.test", assessment.Domains)
		}
		m.input.Domains["relay0.test"] = ledger.Domain{State: api.DomainUp, Lineage: api.Lineage{{Epoch: 2}}.WithOrigin(uint64(firstMoveAt.Add(originOffset).Unix()))}
		_, questions, _ := m.reconcile(t, nil)
		if assessment, _, _ := m.reconcile(t, m.answerAll(questions, api.DeliveryAbsent)); len(assessment.ListPendingTags()) != expectedCount {
			t.Errorf("origin %v after the change: %d pending tags, expected %d", originOffset, len(assessment.ListPendingTags()), expectedCount)
		}
	}
}

func TestUpdateFollowsAContactOffADeadRelayHoweverLateTheUpgrade(t *testing.T) {
	m := newTrackedMove(t, 1)
	m.account.State.Changes[1].HasDeliveryIDs, m.evidence.Deliveries = false, nil
	m.contacts[0].Addresses, m.contacts[0].FormerAddresses = []address.Address{"user@other.test"}, m.contacts[0].Addresses
	m.input.Now = firstMoveAt.Add(2 * timing.UploadLifetime)
	m.input.Domains = ledger.Domains{"relay0.test": {State: api.DomainDown}, "other.test": {State: api.DomainUp, Lineage: api.Lineage{{Epoch: 1}}}}
	var assessment *Assessment
	for range 3 { // The outage and the absence each have to last.
		_, questions, _ := m.reconcile(t, nil)
		assessment, _, _ = m.reconcile(t, m.answerAll(questions, api.DeliveryAbsent))
		m.input.Now = m.input.Now.Add(time.Hour)
	}
	if pending := assessment.ListPendingTags(); len(pending) != 1 {
		t.Errorf("%d pending tags, expected that of the new address", len(pending))
	}
}
