package engine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/notice"
)

const (
	noticesStateName = "shutdown_notices"
	// maxSuggestionWeight keeps the sum of the weights from overflowing.
	maxSuggestionWeight = 1 << 40
)

// ErrNoSuggestion means that SuggestRelay has no relay to offer.
var ErrNoSuggestion = errors.New("no relay is suggested")

// ShutdownNotice says that one of the user's relays is going to close.
type ShutdownNotice struct {
	Relay           string    `json:"relay"`
	Date            time.Time `json:"date"`
	SuggestedRelays []string  `json:"suggested_relays,omitempty"`
}

// ShutdownAnnounced is the event for a notice from the relay of a current address.
type ShutdownAnnounced struct{ Notice ShutdownNotice }

// IsEvent marks the type as an Event.
func (ShutdownAnnounced) IsEvent() {}

// applyNotice stores the effect of a cleartext mail if it is a shutdown notice
// or its withdrawal.
func (c *Client) applyNotice(tx *store.Tx, mailbox profile.Address, raw []byte) (isNotice bool, err error) {
	shutdown, isNotice := notice.Parse(mailbox.Domain(), raw)
	if !isNotice {
		return false, nil
	}
	notices, err := profile.LoadJSONState[[]ShutdownNotice](tx, noticesStateName)
	if err != nil {
		return true, err
	}
	notices = slices.DeleteFunc(notices, func(stored ShutdownNotice) bool { return stored.Relay == mailbox.Domain() })
	if shutdown != nil {
		added := ShutdownNotice{mailbox.Domain(), shutdown.Date, shutdown.SuggestedRelays}
		notices = append(notices, added)
		a, err := records.LoadAccount(tx)
		if err != nil {
			return true, err
		}
		if slices.Contains(a.State.ListAddresses(), mailbox) {
			c.EmitOnCommit(tx, ShutdownAnnounced{added})
		}
	}
	return true, profile.SaveJSONState(tx, noticesStateName, notices)
}

// ListShutdownNotices returns the notices that this device has fetched from the
// relays of the current addresses. It does not use the network.
func (c *Client) ListShutdownNotices() ([]ShutdownNotice, error) {
	return profile.Read(c.Profile, func(tx *store.Tx) ([]ShutdownNotice, error) {
		notices, err := profile.LoadJSONState[[]ShutdownNotice](tx, noticesStateName)
		if err != nil || len(notices) == 0 {
			return nil, err
		}
		a, err := records.LoadAccount(tx)
		if err != nil {
			return nil, err
		}
		domains := listDomains(a.State.ListAddresses())
		return slices.DeleteFunc(notices, func(stored ShutdownNotice) bool { return !slices.Contains(domains, stored.Relay) }), nil
	})
}

func listDomains(addresses []profile.Address) (domains []string) {
	for _, entry := range addresses {
		domains = append(domains, entry.Domain())
	}
	return domains
}

// SuggestRelay picks one of the relays that the user's closing relays suggest.
// The choice is random and in proportion to the accounts that each still takes,
// so that the users of one relay spread out. A stock relay advertises no such
// number, and is picked only if no other has room.
func (c *Client) SuggestRelay(ctx context.Context) (string, error) {
	suggested, err := c.listSuggestedRelays(ctx)
	if err != nil {
		return "", err
	}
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

// listSuggestedRelays asks the current relays, and uses the fetched notice of
// one that no longer answers.
func (c *Client) listSuggestedRelays(ctx context.Context) (suggested []string, err error) {
	addresses, err := c.ListAddresses()
	if err != nil {
		return nil, err
	}
	notices, err := c.ListShutdownNotices()
	if err != nil {
		return nil, err
	}
	domains := listDomains(addresses)
	for index, answer := range c.fetchInfos(ctx, domains) {
		var listed []string
		if answer.info.Shutdown != nil {
			listed = answer.info.Shutdown.SuggestedRelays
		}
		for _, stored := range notices {
			if answer.err != nil && stored.Relay == domains[index] {
				listed = stored.SuggestedRelays
			}
		}
		for _, text := range listed[:min(len(listed), notice.MaxSuggestions)] {
			if domain, err := address.ParseDomain(text); err == nil && !slices.Contains(suggested, domain) {
				suggested = append(suggested, domain)
			}
		}
	}
	return suggested, ctx.Err()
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
