package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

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

// RelaySource says why a relay is listed.
type RelaySource string

// The values of RelaySource, in the order of ListRelays.
const (
	RelaySourceCurrent    RelaySource = "current"
	RelaySourceSuggestion RelaySource = "suggestion"
	RelaySourcePartner    RelaySource = "partner"
	RelaySourcePublic     RelaySource = "public"
)

// ListedRelay is what a relay has just said about itself.
type ListedRelay struct {
	Domain string      `json:"domain"`
	Source RelaySource `json:"source"`
	// NamedBy is the user's relay whose operator has named a suggestion or a partner.
	NamedBy string `json:"named_by,omitempty"`
	// FreeAccounts is how many more accounts the relay accepts. It is nil if IsStock or Problem is set.
	FreeAccounts *uint64 `json:"free_accounts,omitempty"`
	// IsStock means that the server has no Vostok API, as a stock chatmail relay.
	IsStock bool `json:"is_stock,omitempty"`
	// ClosingDate is zero unless the relay has announced a shutdown.
	ClosingDate time.Time `json:"closing_date,omitzero"`
	// Problem says why the relay did not answer. It may quote the relay.
	Problem string `json:"problem,omitempty"`
}

// relaySurvey is what the user's relays say or, if they do not answer, have last said.
type relaySurvey struct {
	*announce.Account
	current []ListedRelay
	// suggested has every suggestion. named has the suggestions and partners on which the user never had an address.
	suggested []string
	named     []ListedRelay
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
			survey.current = append(survey.current, ListedRelay{Domain: domain, Source: RelaySourceCurrent})
		}
	}
	partners := make([][]string, len(survey.current))
	for index, answer := range c.describeRelays(ctx, survey.current) {
		own := &survey.current[index]
		suggested := cmp.Or(answer.info.Shutdown, &api.ShutdownNotice{}).SuggestedRelays
		if partners[index] = answer.info.PartnerRelays; answer.err != nil {
			partners[index] = remembered[own.Domain].Partners
			if stored := slices.IndexFunc(notices, func(known ShutdownNotice) bool { return known.Relay == own.Domain }); stored >= 0 {
				own.ClosingDate, suggested = notices[stored].Date, notices[stored].SuggestedRelays
			}
		}
		suggested = automove.ParseDomains(suggested, notice.MaxSuggestions)
		survey.suggested, survey.public = append(survey.suggested, suggested...), append(survey.public, answer.listPublicRelays()...)
		survey.named = survey.appendNew(survey.named, suggested, RelaySourceSuggestion, own.Domain)
	}
	for index, own := range survey.current {
		survey.named = survey.appendNew(survey.named, automove.ParseDomains(partners[index], api.MaxPartners), RelaySourcePartner, own.Domain)
	}
	return survey, ctx.Err()
}

// appendNew adds those of domains that relays lacks, and on which the user never had an address.
func (s *relaySurvey) appendNew(relays []ListedRelay, domains []string, source RelaySource, namedBy string) []ListedRelay {
	for _, domain := range domains {
		if !containsRelay(relays, domain) && !containsRelay(s.current, domain) && !s.State.HasLeft(domain) {
			relays = append(relays, ListedRelay{Domain: domain, Source: source, NamedBy: namedBy})
		}
	}
	return relays
}

func containsRelay(relays []ListedRelay, domain string) bool {
	return slices.ContainsFunc(relays, func(relay ListedRelay) bool { return relay.Domain == domain })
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
func (c *Client) ListRelays(ctx context.Context) ([]ListedRelay, error) {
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
		relays = survey.appendNew(relays, survey.public, RelaySourcePublic, "")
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
func (c *Client) orderTargets(ctx context.Context, survey *relaySurvey, named []ListedRelay) ([]string, error) {
	c.describeRelays(ctx, named)
	targets, failures := make(map[RelaySource][]move.Target), []error{ErrNoSuggestion}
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
		return append(move.OrderTargets(random, targets[RelaySourceSuggestion]), move.OrderTargets(random, targets[RelaySourcePartner])...), nil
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
	var suggestions []ListedRelay
	for _, domain := range survey.suggested {
		if !containsRelay(suggestions, domain) && !survey.State.HasLeft(domain) {
			suggestions = append(suggestions, ListedRelay{Domain: domain, Source: RelaySourceSuggestion})
		}
	}
	targets, err := c.orderTargets(ctx, survey, suggestions)
	if err != nil {
		return "", err
	}
	return targets[0], nil
}

// ReplaceAddresses is the method of package client.
func (c *Client) ReplaceAddresses(ctx context.Context, relay string, options move.Options) (move.ChangeResult, error) {
	return c.changeAfterSurvey(ctx, func(ctx context.Context, survey *relaySurvey) (*move.SavedChange, error) {
		left, addresses := survey.listFailing(), survey.State.ListAddresses()
		switch hasMoved := len(survey.ListMailboxes()) > len(addresses); {
		case left != nil:
		case hasMoved && relay == "":
			return c.Moves.LeaveRelays(ctx, nil, "", move.Options{})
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
		kept := slices.IndexFunc(survey.current, func(own ListedRelay) bool {
			return slices.Contains(survey.suggested, own.Domain) && !slices.Contains(left, own.Domain)
		})
		if errors.Is(err, ErrNoSuggestion) && kept >= 0 {
			return save(survey.current[kept].Domain)
		}
		return saved, err
	})
}

// AddSuggestedAddress is the method of package client.
func (c *Client) AddSuggestedAddress(ctx context.Context) (move.ChangeResult, error) {
	return c.changeAfterSurvey(ctx, func(ctx context.Context, survey *relaySurvey) (*move.SavedChange, error) {
		if err := survey.State.CheckEdit(1, nil); err != nil {
			return nil, err
		}
		return c.tryTargets(ctx, survey, func(domain string) (*move.SavedChange, error) { return c.Moves.SaveAddition(ctx, domain) })
	})
}

// changeAfterSurvey is changeList with a survey of the relays that the newest account record names.
func (c *Client) changeAfterSurvey(ctx context.Context, save func(context.Context, *relaySurvey) (*move.SavedChange, error)) (move.ChangeResult, error) {
	return c.changeList(ctx, "", func(ctx context.Context) (*move.SavedChange, error) {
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
func (c *Client) describeRelays(ctx context.Context, relays []ListedRelay) []infoAnswer {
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
	return automove.ParseDomains(a.info.RecordRelays, maxPublicRelays)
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
