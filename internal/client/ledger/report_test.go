package ledger

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/dsn"
)

func TestBounceFailsARetryUnlessAMarkHasConfirmedIt(t *testing.T) {
	for name, test := range map[string]struct {
		progress api.MessageProgress
		expected Outcome
	}{
		"still queued":              {api.MessageProgress{Pending: []string{old.Domain()}}, OutcomeRefused},
		"accepted by a stock relay": {api.MessageProgress{Unmarked: []string{old.Domain()}}, OutcomeRefused},
		"confirmed by a mark":       {api.MessageProgress{}, OutcomeDelivered},
	} {
		retry := NewAttempt(Attempt{Outcome: OutcomeRefused, Reason: "over quota", Count: 1}, old, first, "ticket", now)
		retry.ApplyProgress(test.progress, api.Destination{IsConnected: true}, time.Minute, now)
		if retry.ApplyReport(dsn.Recipient{Address: old, Action: dsn.Failed, Status: "5.2.2"}, now); retry.Outcome != test.expected {
			t.Errorf("%s: outcome is %s, expected %s", name, retry.Outcome, test.expected)
		}
	}
}
