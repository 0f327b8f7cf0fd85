package deliveries

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/ratelimit"
	"example.org/vostok/internal/relay/store"
)

const (
	// A domain that is silent for probeTimeout is down, and a query that takes until answerTimeout is
	// to be repeated. Both count from the start of the request, and bound its duration.
	probeTimeout, answerTimeout = 3 * time.Second, 5 * time.Second
	// A device is told to ask again after a random time between retryDelay and twice that.
	retryDelay = 5 * time.Second
	// codeTooLarge is the SMTP reply to a message above the size limit (RFC 1870 section 6.1).
	codeTooLarge = 552
	// newDomainsPerHour limits the domains that one account makes the queue monitor, whose table all accounts share.
	newDomainsPerHour = 4096
)

// Queue is the part of queue.Queue that knows about deliveries and destinations.
type Queue interface {
	FindDeliveries(ctx context.Context, owner address.Address, queries []api.DeliveryQuery) ([][]queue.DeliveryState, error)
	GetDomain(domain string) api.DomainReport
	CheckDomain(ctx context.Context, domain string) api.DomainReport
	ExpireDomainState(domain string)
	HasDestination(domain string) bool
}

var receivedQueryCount = counter.New("queries_received", "Delivery IDs that the relay's own accounts have asked it about.")

// Options are the dependencies of a Service. Only Clock, FindHeld and GetSizeLimit are optional.
type Options struct {
	// Domain is the relay's own domain.
	Domain string
	Store  *store.Store
	Queue  Queue
	Clock  *clock.Clock
	// FindHeld returns api.DeliveryWait for each ID that the relay holds for owner, and the zero
	// answer for the others. It may return nil if it holds none.
	FindHeld func(ctx context.Context, owner address.Address, queries []api.DeliveryQuery) ([][]api.DeliveryAnswer, error)
	// FindStored answers for the relay's own mailboxes, and QueryRelay for those of another relay.
	FindStored func(ctx context.Context, queries []api.DeliveryQuery) ([][]api.DeliveryAnswer, error)
	QueryRelay func(ctx context.Context, domain string, knownEpoch api.Epoch, queries []api.DeliveryQuery) (federation.QueryResult, error)
	// GetSizeLimit returns the largest message that the relay of domain takes, in bytes.
	GetSizeLimit func(ctx context.Context, domain string) (int64, error)
}

// Service is safe for concurrent use.
type Service struct {
	options Options
	merger  queryMerger

	sizeLimitLookups *semaphore.Weighted
	newDomains       *ratelimit.Limiter[address.Address]
}

// New returns a Service.
func New(options Options) *Service {
	return &Service{
		options: options, merger: queryMerger{send: options.QueryRelay, domains: map[string]*domainQueries{}},
		sizeLimitLookups: semaphore.NewWeighted(maxSizeLimitLookups),
		newDomains:       ratelimit.New[address.Address](cmp.Or(options.Clock, clock.System()), newDomainsPerHour, time.Hour),
	}
}

// question is one ID of a request that the relay has neither queued nor held.
type question struct {
	query   *api.DeliveryQuery
	idIndex int
	state   *queue.DeliveryState
	answer  *api.DeliveryAnswer
}

// domainTask is the part of a request that concerns one domain.
type domainTask struct {
	domain    string
	questions []question
	report    api.DomainReport
	err       error
}

// Answer returns the Domains and Answers for request, which must be valid. One of the relay itself may have
// any number of domains, and api.MaxDeliveryIDs for each.
func (s *Service) Answer(ctx context.Context, owner address.Address, request api.DeliveryRequest) (api.DeliveryReport, error) {
	for _, query := range request.Queries {
		receivedQueryCount.Add(len(query.IDs))
	}
	tasks := make(map[string]*domainTask, len(request.Domains))
	for domain := range request.Domains {
		tasks[domain] = &domainTask{domain: domain}
	}
	answers, err := s.findPending(ctx, owner, request.Queries, tasks)
	if err != nil {
		return api.DeliveryReport{}, err
	}
	s.runTasks(ctx, owner, tasks)
	s.addSizeLimits(ctx, tasks)
	report, hasAbsent := api.DeliveryReport{Domains: make(map[string]api.DomainReport, len(tasks)), Answers: answers}, false
	for domain, task := range tasks {
		if task.err != nil {
			return api.DeliveryReport{}, task.err
		}
		if task.report.Lineage.GetEpoch() == request.Domains[domain] {
			task.report.Lineage = nil
		}
		report.Domains[domain] = task.report
		for _, each := range task.questions {
			hasAbsent = hasAbsent || each.answer.Status == api.DeliveryAbsent
		}
	}
	if hasAbsent { // A leader that has been replaced does not know what its successor has queued.
		err = s.options.Store.View(ctx, func(store.Reader) error { return nil })
	}
	return report, err
}

// findPending returns the answers for the IDs that are held or queued, and adds the others to tasks.
func (s *Service) findPending(ctx context.Context, owner address.Address, queries []api.DeliveryQuery, tasks map[string]*domainTask) (answers [][]api.DeliveryAnswer, err error) {
	if len(queries) == 0 {
		return nil, nil
	}
	var held [][]api.DeliveryAnswer
	var states [][]queue.DeliveryState
	// The relay's own address has neither uploads nor submissions.
	if owner != address.UpdateSender(s.options.Domain) {
		if s.options.FindHeld != nil {
			if held, err = s.options.FindHeld(ctx, owner, queries); err != nil {
				return nil, err
			}
		}
		if states, err = s.options.Queue.FindDeliveries(ctx, owner, queries); err != nil {
			return nil, err
		}
	}
	answers = api.AllocateAnswers(queries)
	task, state := &domainTask{}, &queue.DeliveryState{}
	for index := range queries {
		query := &queries[index]
		if domain := query.Address.Domain(); domain != task.domain || index == 0 {
			if task = tasks[domain]; task == nil {
				task = &domainTask{domain: domain}
				tasks[domain] = task
			}
		}
		if held != nil {
			copy(answers[index], held[index])
		}
		for idIndex := range query.IDs {
			if states != nil {
				state = &states[index][idIndex]
			}
			switch answer := &answers[index][idIndex]; {
			case answer.Status != "":
			case state.IsQueued:
				*answer = api.DeliveryAnswer{Status: api.DeliveryWait, Cause: api.CauseQueued, Reason: formatFailure(state.Failure)}
			default:
				task.questions = append(task.questions, question{query, idIndex, state, answer})
			}
		}
	}
	return answers, nil
}

// runTasks completes tasks. Only those that need the network get a goroutine.
func (s *Service) runTasks(ctx context.Context, owner address.Address, tasks map[string]*domainTask) {
	var remote []*domainTask
	for _, task := range tasks {
		if task.domain == s.options.Domain {
			continue
		}
		if !s.options.Queue.HasDestination(task.domain) && !s.newDomains.Allow(owner, 1) {
			setRetryAfter(task.questions)
			continue
		}
		if task.report = s.options.Queue.GetDomain(task.domain); task.report.State == api.DomainUnknown || len(task.answerLocally()) > 0 {
			remote = append(remote, task)
		}
	}
	if len(remote) > 0 {
		probeCtx, cancelProbes := context.WithTimeout(ctx, probeTimeout)
		defer cancelProbes()
		queryCtx, cancelQueries := context.WithTimeout(ctx, answerTimeout)
		defer cancelQueries()
		var running sync.WaitGroup
		defer running.Wait()
		for _, task := range remote {
			running.Go(func() { s.askRelay(probeCtx, queryCtx, task) })
		}
	}
	if task := tasks[s.options.Domain]; task != nil {
		s.askMailboxes(ctx, task)
	}
}

func (s *Service) askMailboxes(ctx context.Context, task *domainTask) {
	if len(task.questions) > 0 {
		var answers [][]api.DeliveryAnswer
		if answers, task.err = s.options.FindStored(ctx, buildQueries(task.questions)); task.err == nil {
			applyAnswers(task.questions, answers)
		}
	}
	task.report = api.DomainReport{State: api.DomainUp, Lineage: s.options.Store.GetLineage()}
}

func (s *Service) askRelay(probeCtx, queryCtx context.Context, task *domainTask) {
	task.report = s.options.Queue.CheckDomain(probeCtx, task.domain)
	open := task.answerLocally()
	if len(open) == 0 {
		return
	}
	result, err := s.merger.queryRelay(queryCtx, task.domain, task.report.Lineage.GetEpoch(), buildQueries(open))
	switch {
	case err == nil && result.Lineage != nil:
		s.options.Queue.ExpireDomainState(task.domain)
		task.report.Lineage = result.Lineage
		// The other answers rest on the earlier lineage.
		setRetryAfter(task.answerLocally())
		applyAnswers(open, result.Answers)
	case err == nil:
		applyAnswers(open, result.Answers)
	case federation.IsBusy(err) || errors.Is(err, errNoTurn):
		setRetryAfter(open)
	default:
		if s.options.Queue.ExpireDomainState(task.domain); probeCtx.Err() == nil {
			task.report = s.options.Queue.CheckDomain(probeCtx, task.domain)
		}
		setRetryAfter(task.answerLocally())
	}
}

// answerLocally sets the answers that follow from task.report, and returns the other questions.
func (t *domainTask) answerLocally() (open []question) {
	if t.report.State == api.DomainUp && !slices.ContainsFunc(t.questions, func(each question) bool { return t.report.Lineage.Contains(each.state.Position) }) {
		return t.questions
	}
	for _, each := range t.questions {
		switch state := t.report.State; {
		case state == api.DomainUnknown:
			setRetryAfter([]question{each})
		case state == api.DomainDown:
			each.setAnswer(api.DeliveryAnswer{Status: api.DeliveryWait, Cause: api.CauseDomainDown})
		case state == api.DomainForeign && each.query.IsFlagged:
			each.setAnswer(api.DeliveryAnswer{Status: api.DeliveryWait, Cause: api.CauseForeignServer})
		case state == api.DomainUnlinked && each.state.IsHandedOver:
			*each.answer = api.DeliveryAnswer{Status: api.DeliveryHandedOver}
		case state == api.DomainForeign, state == api.DomainUnlinked:
			each.setAnswer(api.DeliveryAnswer{Status: api.DeliveryAbsent})
		case t.report.Lineage.Contains(each.state.Position):
			each.setAnswer(api.DeliveryAnswer{Status: api.DeliveryStored, Position: each.state.Position})
		default:
			open = append(open, each)
		}
	}
	return open
}

// setAnswer combines what the destination says, or what its state implies, with what the queue knows.
func (q question) setAnswer(answer api.DeliveryAnswer) {
	switch failure := &q.state.Failure; {
	case answer.Status == api.DeliveryStored || answer.Status == api.DeliveryFetched:
	case answer.Status == api.DeliveryRetryAfter:
		answer.RetryAfter = api.Duration(retryDelay + rand.N(retryDelay))
	case q.state.IsHandedOver && !q.query.IsFlagged && answer.Cause != api.CauseDomainDown:
		answer = api.DeliveryAnswer{Status: api.DeliveryHandedOver}
	case failure.Status == envelope.Refused:
		if answer.Reason = formatFailure(*failure); answer.Cause == api.CauseNoMailbox || answer.Cause == api.CauseMailboxFull {
			break
		}
		// Some servers refuse mail for a full mailbox with the same code.
		if answer.Cause = api.CauseRefused; failure.Code == codeTooLarge && failure.GetEnhancedStatus() != "5.2.2" {
			answer.Cause = api.CauseTooLarge
		}
	}
	*q.answer = answer
}

func setRetryAfter(questions []question) {
	for _, each := range questions {
		each.setAnswer(api.DeliveryAnswer{Status: api.DeliveryRetryAfter})
	}
}

// buildQueries joins consecutive questions about one address.
func buildQueries(questions []question) []api.DeliveryQuery {
	queries, ids, firstIndex := make([]api.DeliveryQuery, 0, len(questions)), make([]api.DeliveryID, len(questions)), 0
	for index, each := range questions {
		if ids[index] = each.query.IDs[each.idIndex]; index == len(questions)-1 || questions[index+1].query != each.query {
			queries, firstIndex = append(queries, api.DeliveryQuery{Address: each.query.Address, IDs: ids[firstIndex : index+1 : index+1]}), index+1
		}
	}
	return queries
}

// applyAnswers takes the answers to the result of buildQueries.
func applyAnswers(questions []question, answers [][]api.DeliveryAnswer) {
	for _, list := range answers {
		for _, answer := range list {
			questions[0].setAnswer(answer)
			questions = questions[1:]
		}
	}
}

func formatFailure(failure envelope.Result) string {
	if failure.Code == 0 {
		return ""
	}
	return failure.String()
}
