package move

import (
	"context"
	"maps"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/query"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
)

// domainsStateName has Assessment.Domains, so that a poll need not read the evidence.
const domainsStateName = "release_domains"

// ListDomains returns the domains whose state decides about an open update, in ascending order. The
// caller keeps their stored states up to date, and calls ReconcileAnnouncements after a change.
func ListDomains(tx *store.Tx) ([]string, error) {
	return profile.LoadJSONState[[]string](tx, domainsStateName)
}

// loadRelayStates sets p.input from the profile.
func (p *reconciliation) loadRelayStates(tx *store.Tx) (err error) {
	p.input = ledger.Input{Jitter: p.GetJitter(), IsForced: p.IsForced, Domains: ledger.Domains{}}
	if p.input.OwnRelays, err = tx.LoadOwnRelays(); err != nil {
		return err
	}
	if p.watchedDomains, err = ListDomains(tx); err != nil {
		return err
	}
	return tx.LoadDomains(p.input.Domains, p.watchedDomains...)
}

// queryDeliveries makes the queries that are due. It first reads the states of the domains that they depend on, and of those that
// are not polled yet, because an outdated lineage would cause a query for each delivery. With needsDomains it
// reads all. With checksUploads it also asks about the contacts that are about to be uploaded.
func (p *reconciliation) queryDeliveries(ctx context.Context, checksUploads, needsDomains bool) error {
	if p.evidence.HasOnlyStockRelays(p.account) {
		return nil
	}
	listDomains := func() []string {
		if needsDomains {
			return slices.Clone(p.assessment.Domains)
		}
		return p.assessment.ListQueryDomains(p.account.State, p.watchedDomains)
	}
	var surveyed []string
	if domains := listDomains(); len(domains) > 0 {
		surveyed = domains
		if err := p.askQuestions(ctx, domains, nil); err != nil {
			return err
		}
	}
	// An answer can come with a lineage that calls for further queries.
	for range 2 {
		questions := p.evidence.ListQuestions(p.assessment, account.NewDeliveryKey(p.Identity), p.input.Domains, checksUploads)
		if checksUploads = false; len(questions) == 0 {
			break
		}
		domains := slices.DeleteFunc(listDomains(), func(domain string) bool {
			_, isSurveyed := slices.BinarySearch(surveyed, domain)
			return isSurveyed
		})
		if err := p.askQuestions(ctx, domains, questions); err != nil {
			return err
		}
	}
	return nil
}

func buildQuery(domains []string, questions []announce.Question) query.Request {
	request := query.Request{Domains: domains}
	for _, question := range questions {
		request.Questions = append(request.Questions, query.Question{ListedAddress: question.ListedAddress, ID: question.ID})
	}
	return request
}

// askQuestions also reads the states of domains, and applies both. It asks no address to which a forward is known to be delayed.
func (p *reconciliation) askQuestions(ctx context.Context, domains []string, questions []announce.Question) error {
	answers, hasQuestions := answerSet{}, len(questions) > 0
	if hasQuestions {
		if err := p.addDelayedForwards(ctx, answers, nil); err != nil {
			return err
		}
		questions = slices.DeleteFunc(questions, func(question announce.Question) bool { return len(answers[question.Contact][question.Address]) > 0 })
	}
	result, err := query.Ask(ctx, p.Profile, buildQuery(domains, questions))
	if err != nil {
		return err
	}
	maps.Copy(p.input.Domains, result.Domains)
	for index, question := range questions {
		// The updates do not pass through a stock relay, so its silence says nothing about them.
		answers.add(question.Contact, question.Address, slices.DeleteFunc(result.Answers[index], func(answer ledger.Answer) bool { return answer.IsStock }))
	}
	if err := p.addDelayedForwards(ctx, answers, answers); err != nil {
		return err
	}
	p.assessAnswers(answers)
	if hasQuestions && p.input.IsForced {
		p.input.IsForced = false
		p.assess()
	}
	return nil
}

type answerSet map[cert.Fingerprint]ledger.Answers

func (s answerSet) add(contact cert.Fingerprint, listed address.Address, added []ledger.Answer) {
	if s[contact] == nil {
		s[contact] = ledger.Answers{}
	}
	s[contact][listed] = append(s[contact][listed], added...)
}

// addDelayedForwards adds the answers of the former relays that are still forwarding, or are busy, under the
// contacts' current addresses. known is the argument of announce.Evidence.ListForwardQuestions.
func (p *reconciliation) addDelayedForwards(ctx context.Context, answers, known answerSet) error {
	questions, targets := p.evidence.ListForwardQuestions(p.account, p.assessment, account.NewDeliveryKey(p.Identity), p.input.Domains, known)
	if len(questions) == 0 {
		return nil
	}
	result, err := query.Ask(ctx, p.Profile, buildQuery(nil, questions))
	if err != nil {
		return err
	}
	for index, question := range questions {
		answers.add(question.Contact, targets[index], slices.DeleteFunc(result.Answers[index], func(answer ledger.Answer) bool { return answer.Status != api.DeliveryRetryAfter }))
	}
	return nil
}
