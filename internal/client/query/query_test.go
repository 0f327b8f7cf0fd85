package query

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

func TestBatchesKeepTheLimitsAndAskEachQuestionOnce(t *testing.T) {
	r, known := &route{}, make(ledger.Domains)
	var questions []Question
	for index := range 3 * maxBatchIDs {
		to := profile.Address("busy@busy.test")
		if index%2 == 0 {
			to = profile.Address(fmt.Sprintf("user@%d.test", index%(4*api.MaxDeliveryDomains)))
		}
		known[to.Domain()], r.indexes = ledger.Domain{}, append(r.indexes, index)
		questions = append(questions, Question{ListedAddress: ledger.ListedAddress{Address: to}, ID: api.DeliveryID{byte(index), byte(index >> 8), 1}})
	}
	isAsked := make(map[int]bool)
	for _, next := range r.planBatches(questions, known) {
		if err := next.Validate(); err != nil || next.idCount > maxBatchIDs {
			t.Errorf("a batch has %d IDs, error %v", next.idCount, err)
		}
		for queryIndex, positions := range next.positions {
			for idIndex, position := range positions {
				if query := next.Queries[queryIndex]; isAsked[position] || query.IDs[idIndex] != questions[position].ID || query.Address != questions[position].Address {
					t.Fatalf("question %d is asked twice or wrongly", position)
				}
				isAsked[position] = true
			}
		}
	}
	if len(isAsked) != len(questions) {
		t.Errorf("%d questions are asked, expected %d", len(isAsked), len(questions))
	}
}

func TestMergeReports(t *testing.T) {
	stored, newer := api.Lineage{{Epoch: 1}}, api.Lineage{{Epoch: 2}, {Epoch: 1, Sequence: 5}}
	newRoute := func(state api.DomainState, lineage api.Lineage) *route {
		return &route{reports: map[string]api.DomainReport{"other.test": {State: state, Lineage: lineage}}}
	}
	draining := newRoute(api.DomainUp, newer)
	draining.mailbox = store.Mailbox{Draining: true}
	for name, test := range map[string]struct {
		routes []*route
		// expected is nil for no change.
		expected *ledger.Domain
	}{
		"known epoch":          {[]*route{newRoute(api.DomainUp, nil)}, nil},
		"one relay reaches it": {[]*route{newRoute(api.DomainDown, nil), newRoute(api.DomainUp, nil)}, nil},
		"outage":               {[]*route{newRoute(api.DomainDown, nil), draining}, &ledger.Domain{State: api.DomainDown, Lineage: stored}},
		"newer lineage first":  {[]*route{newRoute(api.DomainUp, newer), newRoute(api.DomainUp, stored)}, &ledger.Domain{State: api.DomainUp, Lineage: newer}},
		"newer lineage last":   {[]*route{newRoute(api.DomainUp, nil), newRoute(api.DomainUp, newer)}, &ledger.Domain{State: api.DomainUp, Lineage: newer}},
		"only stock relays":    {[]*route{{isStock: true}}, &ledger.Domain{Lineage: stored}},
		"failing Vostok relay": {[]*route{{isStock: true}, {err: errStraggler}}, nil},
	} {
		actual, isChanged := mergeReports(test.routes, ledger.Domains{"other.test": {State: api.DomainUp, Lineage: stored}})["other.test"]
		if isChanged != (test.expected != nil) || isChanged && !reflect.DeepEqual(actual, *test.expected) {
			t.Errorf("%s: the change is %+v (%t), expected %+v", name, actual, isChanged, test.expected)
		}
	}
}

func TestOnlyAWorkingUnflaggedRelayCountsAsStock(t *testing.T) {
	for name, test := range map[string]struct {
		route    route
		err      error
		expected bool
	}{
		"no web server":             {route{}, errStraggler, true},
		"earlier release":           {route{state: store.RelayState{Incarnation: "1"}}, api.ErrUnsupported, true},
		"outage":                    {route{state: store.RelayState{Incarnation: "1"}}, errStraggler, false},
		"outage before first login": {route{isFlagged: true}, errStraggler, false},
		"web page of a dead relay":  {route{state: store.RelayState{FailingSince: time.Unix(1, 0)}}, api.ErrUnsupported, false},
	} {
		if answer := test.route.classifyFailure(test.err); (answer != nil && answer.IsStock) != test.expected {
			t.Errorf("%s: the answer is %+v, expected IsStock = %t", name, answer, test.expected)
		}
	}
}
