// Package query asks the user's own relays about the state of other domains, and whether
// mailboxes there have certain deliveries. Chat and updates share it. Start at [Ask].
package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// Once a working relay has answered, the others get this much more real time.
const (
	// workingRelayTimeout exceeds the time for which a relay probes a silent domain.
	workingRelayTimeout = profile.StragglerTimeout + time.Second
	failingRelayTimeout = time.Second
)

// ErrStockRelay is the error for Request.IsUnverified.
var ErrStockRelay = errors.New("a relay of the user answers no queries")

var errStraggler = errors.New("no answer in time, while another relay answered")

// Question asks whether the mailbox of an address has one delivery.
type Question struct {
	ledger.ListedAddress
	ID api.DeliveryID
	// ExtraRoutes has the user's draining addresses whose relays are asked too, such as the one that the
	// delivery went through. They get no other question, and so learn nothing about the user's later mail.
	ExtraRoutes []profile.Address
	// IsForDrainsOnly keeps the question from the current relays.
	IsForDrainsOnly bool
}

// Request is the argument of Ask.
type Request struct {
	// Domains has those whose state is needed beside the domains of Questions.
	Domains   []string
	Questions []Question
	// IncludesFailing also asks the relays that failed last time. Otherwise that happens only if none works.
	IncludesFailing bool
	// IsUnverified is for a caller that has not just logged in to its mailboxes. A stock relay then cannot be
	// told from a web page in place of a dead relay, and causes ErrStockRelay.
	IsUnverified bool
}

// Result is what the relays have said.
type Result struct {
	// Answers[i] has the answers to Request.Questions[i], in the order of the user's addresses.
	Answers [][]ledger.Answer
	// Domains has every domain of the request, as it is stored now.
	Domains ledger.Domains
}

// route is one of the user's relays with its part in an Ask.
type route struct {
	mailbox store.Mailbox
	state   store.RelayState
	// isFlagged is true if the user's own list says that the relay answers queries.
	isFlagged bool
	// indexes selects the questions for this relay, and answers has one element for each.
	indexes []int
	answers []ledger.Answer
	reports map[string]api.DomainReport
	isStock bool
	err     error
}

// Ask sends request to every working relay of a current address, in as many batches as the limits require. It stores the
// changed states of the domains, and which relays have failed. If none has answered, the error is a profile.RelayFailure.
func Ask(ctx context.Context, c *profile.Profile, request Request) (Result, error) {
	result := Result{Answers: make([][]ledger.Answer, len(request.Questions)), Domains: make(ledger.Domains)}
	routes, err := profile.Read(c, func(tx *store.Tx) ([]*route, error) {
		err := tx.LoadDomains(result.Domains, request.Domains...)
		for _, question := range request.Questions {
			err = cmp.Or(err, tx.LoadDomains(result.Domains, question.Address.Domain()))
		}
		if err != nil {
			return nil, err
		}
		return planRoutes(tx, request)
	})
	if err != nil {
		return result, err
	}
	askRoutes(ctx, c, routes, request.Questions, result.Domains)

	if request.IsUnverified && slices.ContainsFunc(routes, func(r *route) bool { return r.isStock }) {
		return result, ErrStockRelay
	}
	var failures []error
	hasAnswer := false
	for _, route := range routes {
		for position, answer := range route.answers {
			result.Answers[route.indexes[position]] = append(result.Answers[route.indexes[position]], answer)
		}
		if route.mailbox.Draining {
			continue
		}
		hasAnswer, failures = hasAnswer || route.err == nil, append(failures, route.err)
		if !route.isStock { // Only its mailbox shows whether a stock relay works.
			err = errors.Join(err, c.RecordRelayResult(ctx, route.mailbox.Address, route.err))
		}
	}
	// After a deadline, the answers that have arrived still count.
	if err != nil || !hasAnswer || errors.Is(ctx.Err(), context.Canceled) {
		return result, cmp.Or(err, ctx.Err(), error(profile.RelayFailure{Err: fmt.Errorf("ask about deliveries: %w", errors.Join(failures...))}))
	}
	changed := mergeReports(routes, result.Domains)
	if maps.Copy(result.Domains, changed); len(changed) == 0 {
		return result, nil
	}
	return result, c.Store.Update(context.WithoutCancel(ctx), func(tx *store.Tx) error { return tx.PutDomains(changed) })
}

func planRoutes(tx *store.Tx, request Request) (routes []*route, err error) {
	ownRelays, relaysErr := tx.LoadOwnRelays()
	own, certificateErr := profile.GetOwnCertificate(tx)
	mailboxes, err := tx.ListMailboxes()
	if err := errors.Join(relaysErr, certificateErr, err); err != nil {
		return nil, err
	}
	for _, mailbox := range mailboxes {
		if mailbox.Closing || !ownRelays.IsWorking(mailbox.Address) && (mailbox.Draining || ownRelays.HasWorkingRoute() && !request.IncludesFailing) {
			continue
		}
		next := &route{mailbox: mailbox, isFlagged: own.IsFlagged(mailbox.Address)}
		for index, question := range request.Questions {
			if !mailbox.Draining && !question.IsForDrainsOnly || slices.Contains(question.ExtraRoutes, mailbox.Address) {
				next.indexes = append(next.indexes, index)
			}
		}
		if next.state, err = tx.GetRelayState(mailbox.Address); err != nil {
			return nil, err
		}
		if !mailbox.Draining || len(next.indexes) > 0 {
			routes = append(routes, next)
		}
	}
	return routes, nil
}

// askRoutes asks all routes at once. One that falls too far behind a working current relay fails.
func askRoutes(ctx context.Context, c *profile.Profile, routes []*route, questions []Question, known ledger.Domains) {
	hasAnswer := make(chan struct{})
	markAnswered := sync.OnceFunc(func() { close(hasAnswer) })
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, route := range routes {
		routeCtx, cancel := context.WithCancelCause(ctx)
		timeout := workingRelayTimeout
		if !route.state.FailingSince.IsZero() {
			timeout = failingRelayTimeout
		}
		workers.Go(func() {
			select {
			case <-hasAnswer:
			case <-routeCtx.Done():
			}
			select {
			case <-time.After(timeout):
				cancel(errStraggler)
			case <-routeCtx.Done():
			}
		})
		workers.Go(func() {
			defer cancel(nil)
			if route.ask(routeCtx, c, questions, known); route.err != nil {
				route.err = cmp.Or(context.Cause(routeCtx), route.err)
			} else if !route.mailbox.Draining && !route.isStock {
				markAnswered()
			}
		})
	}
}

// mergeReports returns the domains whose state differs from known. A domain is up if any current
// relay reaches it. If all are stock relays, no state is known.
func mergeReports(routes []*route, known ledger.Domains) ledger.Domains {
	ranks := []api.DomainState{api.DomainUnknown, api.DomainDown, api.DomainForeign, api.DomainUnlinked, api.DomainUp}
	hasOnlyStock := !slices.ContainsFunc(routes, func(r *route) bool { return !r.mailbox.Draining && !r.isStock })
	changed := make(ledger.Domains)
	for name, previous := range known {
		merged := ledger.Domain{Lineage: previous.Lineage}
		for _, route := range routes {
			report := route.reports[name]
			if route.mailbox.Draining || route.err != nil || slices.Index(ranks, report.State) < slices.Index(ranks, merged.State) {
				continue
			}
			// Of two lineages, the older one begins with an epoch of the other.
			isOlder := merged.State == api.DomainUp && merged.Lineage.Contains(api.Position{Epoch: report.Lineage.GetEpoch()})
			if merged.State = report.State; report.State == api.DomainUp && len(report.Lineage) > 0 && !isOlder {
				merged.Lineage = previous.FollowLineage(report.Lineage[:min(len(report.Lineage), api.MaxLineageLength)])
			}
		}
		if (merged.State != api.DomainUnknown || hasOnlyStock) && (merged.State != previous.State || !slices.Equal(merged.Lineage, previous.Lineage)) {
			changed[name] = merged
		}
	}
	return changed
}
