package engine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
)

// maxSuggestionWeight keeps the sum of the weights from overflowing.
const maxSuggestionWeight = 1 << 40

// ErrNoSuggestion means that SuggestRelay has no relay to offer.
var ErrNoSuggestion = errors.New("no relay is suggested")

// SuggestRelay picks one of the relays that the user's closing relays suggest.
// The choice is random and in proportion to the accounts that each still takes,
// so that the users of one relay spread out. A stock relay advertises no such
// number, and is picked only if no other has room.
func (c *Client) SuggestRelay(ctx context.Context) (string, error) {
	shutdowns, err := c.fetchShutdowns(ctx)
	if err != nil {
		return "", err
	}
	return c.pickRelay(ctx, shutdowns.suggested)
}

// pickRelay is SuggestRelay for the domains in suggested.
func (c *Client) pickRelay(ctx context.Context, suggested []string) (string, error) {
	if len(suggested) == 0 {
		return "", fmt.Errorf("%w: none of your relays has announced a shutdown with suggestions", ErrNoSuggestion)
	}
	var picked string
	var totalWeight uint64
	var stockRelays []string
	for index, answer := range c.fetchInfos(ctx, suggested) {
		if errors.Is(answer.err, api.ErrUnsupported) {
			stockRelays = append(stockRelays, suggested[index])
		}
		if answer.err != nil || answer.info.Shutdown != nil || answer.info.FreeAccounts == 0 {
			continue
		}
		weight := min(answer.info.FreeAccounts, maxSuggestionWeight)
		if totalWeight += weight; rand.Uint64N(totalWeight) < weight {
			picked = suggested[index]
		}
	}
	switch {
	case picked != "":
		return picked, nil
	case len(stockRelays) > 0:
		return stockRelays[rand.IntN(len(stockRelays))], nil
	}
	return "", fmt.Errorf("%w: none of %v is reachable and takes new accounts", ErrNoSuggestion, suggested)
}

// LeaveClosingRelays is the method of package client.
func (c *Client) LeaveClosingRelays(ctx context.Context, options move.Options) (move.ChangeResult, error) {
	return c.changeList(ctx, "", func(ctx context.Context) (*move.SavedChange, error) {
		if err := c.Devices.CheckDeviceLinked(ctx); err != nil {
			return nil, err
		}
		a, err := c.Records.ReadAccount()
		if err != nil {
			return nil, err
		}
		shutdowns, err := c.fetchShutdowns(ctx)
		if err != nil {
			return nil, err
		}
		addresses := a.State.ListAddresses()
		if len(shutdowns.closing) == 0 && shutdowns.failure != nil {
			return nil, fmt.Errorf("%w: this device has no shutdown notice, and cannot ask for one: %w", ErrNoSuggestion, shutdowns.failure)
		}
		if hasMoved := len(a.ListMailboxes()) > len(addresses); hasMoved && len(shutdowns.closing) == 0 {
			return c.Moves.LeaveRelays(ctx, nil, "", move.Options{})
		}
		// A relay that the user is not on yet keeps the number of independent addresses.
		isUsed := func(domain string) bool { return slices.Contains(listDomains(addresses), domain) }
		target, err := c.pickRelay(ctx, slices.DeleteFunc(slices.Clone(shutdowns.suggested), isUsed))
		if err != nil {
			index := slices.IndexFunc(shutdowns.suggested, func(domain string) bool { return isUsed(domain) && !slices.Contains(shutdowns.closing, domain) })
			if index < 0 {
				return nil, err
			}
			target = shutdowns.suggested[index]
		}
		return c.Moves.LeaveRelays(ctx, shutdowns.closing, target, options)
	})
}

// shutdownSummary joins the notices of the relays of the current addresses.
type shutdownSummary struct {
	// closing has the domains with a notice, and suggested those that the notices name.
	closing, suggested []string
	// failure is that of a relay that did not answer.
	failure error
}

// fetchShutdowns asks the current relays, and uses the fetched notice of one that no longer answers.
func (c *Client) fetchShutdowns(ctx context.Context) (shutdownSummary, error) {
	addresses, addressErr := c.ListAddresses()
	notices, err := c.ListShutdownNotices()
	if err := errors.Join(addressErr, err); err != nil {
		return shutdownSummary{}, err
	}
	summary, domains := shutdownSummary{}, listDomains(addresses)
	addNotice := func(domain string, suggested []string) {
		summary.closing, summary.suggested = append(summary.closing, domain), appendDomains(summary.suggested, suggested)
	}
	for index, answer := range c.fetchInfos(ctx, domains) {
		if answer.info.Shutdown != nil {
			addNotice(domains[index], answer.info.Shutdown.SuggestedRelays)
		}
		for _, stored := range notices {
			if answer.err != nil && stored.Relay == domains[index] {
				addNotice(stored.Relay, stored.SuggestedRelays)
			}
		}
		if answer.err != nil && !errors.Is(answer.err, api.ErrUnsupported) {
			summary.failure = answer.err
		}
	}
	return summary, ctx.Err()
}

type infoAnswer struct {
	info api.Info
	err  error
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
