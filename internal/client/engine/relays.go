package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/automove"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/format/notice"
)

// maxPublicRelays bounds the relays of the public list that ListRelays asks.
const maxPublicRelays = 24

// ErrNoSuggestion means that the user's operators have named no relay that accepts a new address.
var ErrNoSuggestion = errors.New("no relay is suggested")

// relaySurvey is what the user's relays say or, if they do not answer, have last said.
type relaySurvey struct {
	*announce.Account
	current []types.ListedRelay
	// suggested has every suggestion. named has the suggestions and partners on which the user never had an address.
	suggested []string
	named     []types.ListedRelay
	public    []string
}

func (c *Client) surveyRelays(ctx context.Context) (*relaySurvey, error) {
	a, accountErr := c.Records.ReadAccount()
	notices, noticeErr := c.ListShutdownNotices()
	remembered, err := profile.Read(c.Profile, automove.LoadRelays)
	if err := errors.Join(accountErr, noticeErr, err); err != nil {
		return nil, err
	}
	survey := &relaySurvey{Account: a}
	for _, domain := range listDomains(a.State.ListAddresses()) {
		if !containsRelay(survey.current, domain) {
			survey.current = append(survey.current, types.ListedRelay{Domain: domain, Source: types.RelaySourceCurrent})
		}
	}
	partners := make([][]string, len(survey.current))
	for index, answer := range c.describeRelays(ctx, survey.current) {
		own := &survey.current[index]
		suggested := cmp.Or(answer.info.Shutdown, &api.ShutdownNotice{}).SuggestedRelays
		if partners[index] = answer.info.PartnerRelays; answer.err != nil {
			partners[index] = remembered[own.Domain].Partners
			if stored := slices.IndexFunc(notices, func(known types.ShutdownNotice) bool { return known.Relay == own.Domain }); stored >= 0 {
				own.ClosingDate, suggested = notices[stored].Date, notices[stored].SuggestedRelays
			}
		}
		suggested = address.ParseDomains(suggested, notice.MaxSuggestions)
		survey.suggested, survey.public = append(survey.suggested, suggested...), append(survey.public, answer.listPublicRelays()...)
		survey.named = survey.appendNew(survey.named, suggested, types.RelaySourceSuggestion, own.Domain)
	}
	for index, own := range survey.current {
		survey.named = survey.appendNew(survey.named, address.ParseDomains(partners[index], api.MaxPartners), types.RelaySourcePartner, own.Domain)
	}
	return survey, ctx.Err()
}

// appendNew adds those of domains that relays lacks, and on which the user never had an address.
func (s *relaySurvey) appendNew(relays []types.ListedRelay, domains []string, source types.RelaySource, namedBy string) []types.ListedRelay {
	for _, domain := range domains {
		if !containsRelay(relays, domain) && !containsRelay(s.current, domain) && !s.State.HasLeft(domain) {
			relays = append(relays, types.ListedRelay{Domain: domain, Source: source, NamedBy: namedBy})
		}
	}
	return relays
}

func containsRelay(relays []types.ListedRelay, domain string) bool {
	return slices.ContainsFunc(relays, func(relay types.ListedRelay) bool { return relay.Domain == domain })
}

// listFailing returns the domains of the closing relays or, without any, of the unreachable ones.
func (s *relaySurvey) listFailing() []string {
	var closing, unreachable []string
	for _, own := range s.current {
		if !own.ClosingDate.IsZero() {
			closing = append(closing, own.Domain)
		} else if own.Problem != "" {
			unreachable = append(unreachable, own.Domain)
		}
	}
	if closing != nil {
		return closing
	}
	return unreachable
}

// ListRelays is the method of package client.
func (c *Client) ListRelays(ctx context.Context) ([]types.ListedRelay, error) {
	defer c.HTTPTransport.CloseIdleConnections()
	survey, err := c.surveyRelays(ctx)
	if err != nil {
		return nil, err
	}
	relays := survey.named
	if len(survey.public) == 0 {
		// The account's record relays were drawn from the public list, and know it too.
		survey.public = survey.State.ListRecordRelays()
	}
	// The second round asks the relays that the samples of the first have added.
	for round, describedCount := 0, 0; round < 2; round++ {
		relays = survey.appendNew(relays, survey.public, types.RelaySourcePublic, "")
		relays = relays[:min(len(relays), len(survey.named)+maxPublicRelays)]
		for _, answer := range c.describeRelays(ctx, relays[describedCount:]) {
			survey.public = append(survey.public, answer.listPublicRelays()...)
		}
		describedCount = len(relays)
	}
	return append(survey.current, relays...), ctx.Err()
}

// orderTargets returns those of named that accept an address: the suggestions before the partners, and each
// in a random order that is weighted by capacity. It never returns an empty list without ErrNoSuggestion.
func (c *Client) orderTargets(ctx context.Context, survey *relaySurvey, named []types.ListedRelay) ([]string, error) {
	c.describeRelays(ctx, named)
	targets, failures := make(map[types.RelaySource][]move.Target), []error{ErrNoSuggestion}
	for _, relay := range named {
		switch {
		case relay.Problem != "":
			failures = append(failures, errors.New(relay.Problem))
		case relay.IsStock:
			targets[relay.Source] = append(targets[relay.Source], move.Target{Domain: relay.Domain})
		case *relay.FreeAccounts == 0 || !relay.ClosingDate.IsZero():
			failures = append(failures, fmt.Errorf("relay %s accepts no new accounts", relay.Domain))
		default:
			targets[relay.Source] = append(targets[relay.Source], move.Target{Domain: relay.Domain, Weight: *relay.FreeAccounts})
		}
	}
	if len(targets) > 0 {
		random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
		return append(move.OrderTargets(random, targets[types.RelaySourceSuggestion]), move.OrderTargets(random, targets[types.RelaySourcePartner])...), nil
	}
	if len(named) == 0 {
		failures[0] = fmt.Errorf("%w: your operators have named no suggestion or partner that you have not used", ErrNoSuggestion)
	}
	for _, own := range survey.current {
		if own.Problem != "" {
			failures = append(failures, errors.New(own.Problem))
		}
	}
	return nil, cmp.Or(ctx.Err(), errors.Join(failures...))
}

// tryTargets calls save for each named relay until one creates an address.
func (c *Client) tryTargets(ctx context.Context, survey *relaySurvey, save func(domain string) (*move.SavedChange, error)) (*move.SavedChange, error) {
	targets, err := c.orderTargets(ctx, survey, survey.named)
	if err != nil {
		return nil, err
	}
	saved, err := move.TryTargets(ctx, targets, save)
	if errors.Is(err, move.ErrNoTarget) {
		err = fmt.Errorf("%w: %w", ErrNoSuggestion, err)
	}
	return saved, err
}

// SuggestRelay is the method of package client.
func (c *Client) SuggestRelay(ctx context.Context) (string, error) {
	survey, err := c.surveyRelays(ctx)
	if err != nil {
		return "", err
	}
	// Move keeps an address that is already on the relay.
	var suggestions []types.ListedRelay
	for _, domain := range survey.suggested {
		if !containsRelay(suggestions, domain) && !survey.State.HasLeft(domain) {
			suggestions = append(suggestions, types.ListedRelay{Domain: domain, Source: types.RelaySourceSuggestion})
		}
	}
	targets, err := c.orderTargets(ctx, survey, suggestions)
	if err != nil {
		return "", err
	}
	return targets[0], nil
}

// ReplaceAddresses is the method of package client.
func (c *Client) ReplaceAddresses(ctx context.Context, relay string, options types.MoveOptions) (types.ChangeResult, error) {
	return c.changeAfterSurvey(ctx, func(ctx context.Context, survey *relaySurvey) (*move.SavedChange, error) {
		left, addresses := survey.listFailing(), survey.State.ListAddresses()
		switch hasMoved := len(survey.ListMailboxes()) > len(addresses); {
		case left != nil:
		case hasMoved && relay == "":
			return c.Moves.LeaveRelays(ctx, nil, "", types.MoveOptions{})
		case len(survey.current) > 1:
			return nil, fmt.Errorf("none of your %d relays is closing or unreachable; 'vostok move RELAY' replaces all addresses", len(survey.current))
		default:
			left = listDomains(addresses)
		}
		save := func(relay string) (*move.SavedChange, error) { return c.Moves.LeaveRelays(ctx, left, relay, options) }
		if relay != "" {
			return save(relay)
		}
		saved, err := c.tryTargets(ctx, survey, save)
		kept := slices.IndexFunc(survey.current, func(own types.ListedRelay) bool {
			return slices.Contains(survey.suggested, own.Domain) && !slices.Contains(left, own.Domain)
		})
		if errors.Is(err, ErrNoSuggestion) && kept >= 0 {
			return save(survey.current[kept].Domain)
		}
		return saved, err
	})
}

// AddSuggestedAddress is the method of package client.
func (c *Client) AddSuggestedAddress(ctx context.Context) (types.ChangeResult, error) {
	return c.changeAfterSurvey(ctx, func(ctx context.Context, survey *relaySurvey) (*move.SavedChange, error) {
		if err := survey.State.CheckEdit(1, nil); err != nil {
			return nil, err
		}
		return c.tryTargets(ctx, survey, func(domain string) (*move.SavedChange, error) { return c.Moves.SaveAddition(ctx, domain) })
	})
}

// changeAfterSurvey is changeList with a survey of the relays that the newest account record names.
func (c *Client) changeAfterSurvey(ctx context.Context, save func(context.Context, *relaySurvey) (*move.SavedChange, error)) (types.ChangeResult, error) {
	return c.changeList(ctx, changeOptions{}, func(ctx context.Context) (*move.SavedChange, error) {
		if err := c.Devices.CheckDeviceLinked(ctx); err != nil {
			return nil, err
		}
		survey, err := c.surveyRelays(ctx)
		if err != nil {
			return nil, err
		}
		return save(ctx, survey)
	})
}

// describeRelays asks each of relays, completes it, and returns the answers.
func (c *Client) describeRelays(ctx context.Context, relays []types.ListedRelay) []infoAnswer {
	domains := make([]string, len(relays))
	for index, relay := range relays {
		domains[index] = relay.Domain
	}
	answers := c.fetchInfos(ctx, domains)
	for index, answer := range answers {
		switch relay := &relays[index]; {
		case errors.Is(answer.err, api.ErrUnsupported):
			relay.IsStock = true
		case answer.err != nil:
			relay.Problem = answer.err.Error()
		default:
			relay.FreeAccounts, relay.ClosingDate = &answer.info.FreeAccounts, cmp.Or(answer.info.Shutdown, &api.ShutdownNotice{}).Date
		}
	}
	return answers
}

type infoAnswer struct {
	info api.Info
	err  error
}

func (a infoAnswer) listPublicRelays() []string {
	return address.ParseDomains(a.info.RecordRelays, maxPublicRelays)
}

func (c *Client) fetchInfos(ctx context.Context, domains []string) []infoAnswer {
	ctx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	answers := make([]infoAnswer, len(domains))
	var requests sync.WaitGroup
	for index, domain := range domains {
		requests.Go(func() { answers[index].info, answers[index].err = c.API.GetInfo(ctx, domain) })
	}
	requests.Wait()
	return answers
}
