package query

import (
	"context"
	"errors"
	"maps"
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
)

// maxBatchIDs keeps a request and its reply small enough for an open IMAP connection.
const maxBatchIDs = 2048

// batch is one request. positions[i][j] is the element of route.answers that Queries[i].IDs[j] stands for.
type batch struct {
	api.DeliveryRequest
	positions [][]int
	idCount   int
}

// planBatches returns at least one batch. A draining relay is asked only about the domains of its questions.
func (r *route) planBatches(questions []Question, known ledger.Domains) (batches []*batch) {
	byAddress := make(map[profile.Address][]int)
	for position, index := range r.indexes {
		byAddress[questions[index].Address] = append(byAddress[questions[index].Address], position)
	}
	byDomain := make(map[string][]profile.Address)
	for _, to := range slices.Sorted(maps.Keys(byAddress)) {
		byDomain[to.Domain()] = append(byDomain[to.Domain()], to)
	}
	var last *batch
	addBatch := func() {
		last = &batch{DeliveryRequest: api.DeliveryRequest{Domains: make(map[string]api.Epoch)}}
		batches = append(batches, last)
	}
	addBatch()
	for _, domain := range slices.Sorted(maps.Keys(known)) {
		if r.mailbox.Draining && len(byDomain[domain]) == 0 {
			continue
		}
		if len(last.Domains) == api.MaxDeliveryDomains {
			addBatch()
		}
		epoch := known[domain].Lineage.GetEpoch()
		last.Domains[domain] = epoch
		for _, to := range byDomain[domain] {
			for positions := range slices.Chunk(byAddress[to], maxBatchIDs) {
				if last.idCount+len(positions) > maxBatchIDs {
					addBatch()
					last.Domains[domain] = epoch
				}
				query := api.DeliveryQuery{Address: to}
				for _, position := range positions {
					question := questions[r.indexes[position]]
					query.IDs, query.IsFlagged = append(query.IDs, question.ID), query.IsFlagged || known.IsFlagged(question.ListedAddress)
				}
				last.Queries, last.positions, last.idCount = append(last.Queries, query), append(last.positions, positions), last.idCount+len(positions)
			}
		}
	}
	return batches
}

// ask sets either answers and reports, or err.
func (r *route) ask(ctx context.Context, c *profile.Profile, questions []Question, known ledger.Domains) {
	r.answers, r.reports = make([]ledger.Answer, len(r.indexes)), make(map[string]api.DomainReport)
	// fallback is the answer for all remaining questions, once a request has shown that it is of no use to send more.
	var fallback *ledger.Answer
	for _, next := range r.planBatches(questions, known) {
		var report api.DeliveryReport
		if fallback == nil {
			requestCtx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
			var err error
			report, err = c.API.QueryDeliveries(requestCtx, profile.GetCredentials(r.mailbox), next.DeliveryRequest)
			cancel()
			if fallback = r.classifyFailure(err); fallback == nil && err != nil {
				r.answers, r.err = nil, err
				return
			}
		}
		maps.Copy(r.reports, report.Domains)
		for queryIndex, positions := range next.positions {
			for idIndex, position := range positions {
				if fallback != nil {
					r.answers[position] = *fallback
					continue
				}
				state := report.Domains[next.Queries[queryIndex].Address.Domain()].State
				r.answers[position] = ledger.Answer{Via: r.mailbox.Address, DomainState: state, DeliveryAnswer: report.Answers[queryIndex][idIndex]}
			}
		}
	}
}

// classifyFailure returns the answer that err stands for, or nil if it is nil or a failure of the relay.
func (r *route) classifyFailure(err error) *ledger.Answer {
	refusal, isRefusal := errors.AsType[*api.Error](err)
	switch {
	case err == nil:
		return nil
	case isRefusal && refusal.Code == api.CodeRateLimited:
		return &ledger.Answer{Via: r.mailbox.Address, DeliveryAnswer: api.DeliveryAnswer{Status: api.DeliveryRetryAfter, RetryAfter: refusal.RetryAfter}}
	case r.isFlagged || !r.state.FailingSince.IsZero(): // Any web server may answer in place of a dead relay.
		return nil
	// A stock relay states no epoch at the login, and may have no web server. An earlier release does not know the path.
	case errors.Is(err, api.ErrUnsupported), isRefusal && (refusal.Code == api.CodeNotFound || refusal.Code == api.CodeInvalidRequest), !isRefusal && r.state.Incarnation == "":
		r.isStock = true
		return &ledger.Answer{Via: r.mailbox.Address, IsStock: true}
	}
	return nil
}
