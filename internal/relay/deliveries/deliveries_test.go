package deliveries_test

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/deliveries"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/queue"
)

// scriptedQueue has one state for all IDs. Domains that it lacks are silent.
type scriptedQueue struct {
	state   queue.DeliveryState
	domains map[string]api.DomainReport
}

func (q scriptedQueue) FindDeliveries(_ context.Context, _ address.Address, queries []api.DeliveryQuery) (states [][]queue.DeliveryState, _ error) {
	for _, query := range queries {
		states = append(states, slices.Repeat([]queue.DeliveryState{q.state}, len(query.IDs)))
	}
	return states, nil
}

func (q scriptedQueue) GetDomain(domain string) api.DomainReport { return q.domains[domain] }

func (q scriptedQueue) CheckDomain(ctx context.Context, domain string) api.DomainReport {
	if report, found := q.domains[domain]; found {
		return report
	}
	<-ctx.Done()
	return api.DomainReport{State: api.DomainDown}
}

func (scriptedQueue) ExpireDomainState(string) {}

func (q scriptedQueue) HasDestination(domain string) bool {
	return !strings.HasSuffix(domain, ".invalid")
}

var lineage = api.Lineage{{Epoch: 2}, {Epoch: 1, Sequence: 5}}

func formatAnswer(answer api.DeliveryAnswer) string {
	return strings.Join(strings.Fields(fmt.Sprint(answer.Status, " ", answer.Cause, " ", answer.Reason)), " ")
}

func TestAnswerFollowsTheTable(t *testing.T) {
	absent, stored := api.DeliveryAnswer{Status: api.DeliveryAbsent}, api.DeliveryAnswer{Status: api.DeliveryStored, Position: api.Position{Epoch: 2, Sequence: 1}}
	noMailbox := api.DeliveryAnswer{Status: api.DeliveryWait, Cause: api.CauseNoMailbox}
	handedOver, refused := queue.DeliveryState{IsHandedOver: true}, queue.DeliveryState{Failure: envelope.NewResult(550, "no")}
	database := mailboxtest.New(t, mailbox.Limits{}).Store
	for name, test := range map[string]struct {
		isHeld, isFlagged bool
		state             queue.DeliveryState
		domain            api.DomainState
		// remote is the zero value if the destination must not be asked.
		remote   api.DeliveryAnswer
		expected string
	}{
		"held":                       {isHeld: true, domain: api.DomainUp, expected: "wait queued"},
		"queued for a dead domain":   {state: queue.DeliveryState{IsQueued: true}, domain: api.DomainDown, expected: "wait queued"},
		"deferred":                   {state: queue.DeliveryState{IsQueued: true, Failure: envelope.NewResult(452, "full")}, domain: api.DomainUp, expected: "wait queued 452 full"},
		"confirmed by a batch":       {state: queue.DeliveryState{Position: api.Position{Epoch: 1, Sequence: 5}}, domain: api.DomainUp, expected: "stored"},
		"confirmed and rolled back":  {state: queue.DeliveryState{Position: api.Position{Epoch: 1, Sequence: 6}}, domain: api.DomainUp, remote: absent, expected: "absent"},
		"confirmed by a dead domain": {state: queue.DeliveryState{Position: api.Position{Epoch: 1, Sequence: 5}}, domain: api.DomainDown, expected: "wait domain_down"},
		"fetched":                    {domain: api.DomainUp, remote: api.DeliveryAnswer{Status: api.DeliveryFetched}, expected: "fetched"},
		"refused":                    {state: refused, domain: api.DomainUp, remote: absent, expected: "absent refused 550 no"},
		"refused without a mailbox":  {state: refused, domain: api.DomainUp, remote: noMailbox, expected: "wait no_mailbox 550 no"},
		"refused, but stored":        {state: refused, domain: api.DomainUp, remote: stored, expected: "stored"},
		"refused for a dead domain":  {state: refused, domain: api.DomainDown, expected: "wait refused 550 no"},
		"too large":                  {state: queue.DeliveryState{Failure: envelope.NewResult(552, "5.3.4")}, domain: api.DomainForeign, expected: "absent too_large 552 5.3.4"},
		"over the quota":             {state: queue.DeliveryState{Failure: envelope.NewResult(552, "5.2.2")}, domain: api.DomainForeign, expected: "absent refused 552 5.2.2"},
		"unknown to a stock relay":   {domain: api.DomainForeign, expected: "absent"},
		"handed over":                {state: handedOver, domain: api.DomainForeign, expected: "handed_over"},
		"handed over, flagged":       {state: handedOver, isFlagged: true, domain: api.DomainForeign, expected: "wait foreign_server"},
		"handed over, unlinked":      {state: handedOver, isFlagged: true, domain: api.DomainUnlinked, expected: "handed_over"},
		"never sent, unlinked":       {isFlagged: true, domain: api.DomainUnlinked, expected: "absent"},
		"refused, unlinked":          {state: refused, isFlagged: true, domain: api.DomainUnlinked, expected: "absent refused 550 no"},
		"handed over, dead":          {state: handedOver, domain: api.DomainDown, expected: "wait domain_down"},
		"handed over, upgraded":      {state: handedOver, domain: api.DomainUp, remote: absent, expected: "handed_over"},
		"handed over, stored":        {state: handedOver, domain: api.DomainUp, remote: stored, expected: "stored"},
		"handed over, relay is back": {state: handedOver, isFlagged: true, domain: api.DomainUp, remote: absent, expected: "absent"},
		"busy":                       {state: handedOver, domain: api.DomainUp, remote: api.DeliveryAnswer{Status: api.DeliveryRetryAfter}, expected: "retry_after"},
	} {
		domain := api.DomainReport{State: test.domain}
		if test.domain == api.DomainUp {
			domain.Lineage = lineage
		}
		var wasAsked bool
		report, err := deliveries.New(deliveries.Options{
			Domain: "own.test", Store: database, Queue: scriptedQueue{test.state, map[string]api.DomainReport{"other.test": domain}},
			FindHeld: func(context.Context, address.Address, []api.DeliveryQuery) ([][]api.DeliveryAnswer, error) {
				if !test.isHeld {
					return nil, nil
				}
				return [][]api.DeliveryAnswer{{{Status: api.DeliveryWait, Cause: api.CauseQueued}}}, nil
			},
			QueryRelay: func(context.Context, string, api.Epoch, []api.DeliveryQuery) (federation.QueryResult, error) {
				wasAsked = true
				return federation.QueryResult{Answers: [][]api.DeliveryAnswer{{test.remote}}}, nil
			},
		}).Answer(t.Context(), "alice@own.test", api.DeliveryRequest{Queries: []api.DeliveryQuery{{Address: "bob@other.test", IsFlagged: test.isFlagged, IDs: []api.DeliveryID{{1}}}}})
		if err != nil {
			t.Fatal(err)
		}
		answer := report.Answers[0][0]
		if formatAnswer(answer) != test.expected || wasAsked != (test.remote.Status != "") || !reflect.DeepEqual(report.Domains["other.test"], domain) {
			t.Errorf("%s: the answer is %+v about %+v, and a query was sent: %t; expected %q", name, answer, report.Domains, wasAsked, test.expected)
		}
		if (answer.Status == api.DeliveryStored) != lineage.Contains(answer.Position) || (answer.Status == api.DeliveryRetryAfter) != (answer.RetryAfter > 0) {
			t.Errorf("%s: the answer %+v has a wrong position or delay", name, answer)
		}
	}
}

func TestSilentDomainsDelayTheOtherAnswersByFiveSecondsAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		up := api.DomainReport{State: api.DomainUp, Lineage: lineage}
		var queryCount atomic.Int32
		service := deliveries.New(deliveries.Options{
			Domain: "own.test", Queue: scriptedQueue{domains: map[string]api.DomainReport{"up.test": up, "stalled.test": up}},
			QueryRelay: func(ctx context.Context, domain string, _ api.Epoch, _ []api.DeliveryQuery) (federation.QueryResult, error) {
				if queryCount.Add(1); domain == "stalled.test" {
					<-ctx.Done()
				}
				return federation.QueryResult{Answers: [][]api.DeliveryAnswer{{{Status: api.DeliveryFetched}}}}, ctx.Err()
			},
		})
		request := api.DeliveryRequest{Domains: map[string]api.Epoch{"up.test": 2}}
		for _, recipient := range []address.Address{"a@silent.test", "a@stalled.test", "a@silent2.test", "a@up.test"} {
			request.Queries = append(request.Queries, api.DeliveryQuery{Address: recipient, IDs: []api.DeliveryID{{1}}})
		}
		start := time.Now()
		report, err := service.Answer(t.Context(), "alice@own.test", request)
		var answers []string
		for _, list := range report.Answers {
			answers = append(answers, formatAnswer(list[0]))
		}
		if expected := "wait domain_down,retry_after,wait domain_down,fetched"; err != nil || strings.Join(answers, ",") != expected || time.Since(start) > 5*time.Second || queryCount.Load() != 2 {
			t.Errorf("the answers are %q and %v after %s and %d queries, expected %q", answers, err, time.Since(start), queryCount.Load(), expected)
		}
		if known := report.Domains["up.test"]; known.State != api.DomainUp || known.Lineage != nil {
			t.Errorf("a domain whose epoch the device knows is reported as %+v, expected no lineage", known)
		}
	})
}
