package engine

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/hedge"
)

const (
	// secondAddressTimeout bounds how long Create waits for all partners, and partnerHedgeDelay for
	// one before it asks the next. Both are in real time.
	secondAddressTimeout = 10 * time.Second
	partnerHedgeDelay    = time.Second
)

// signUp is a new address, with the answer of its relay.
type signUp struct {
	info    api.Info
	isStock bool
	// at is the time of the answer.
	at time.Time
}

// listPartners returns the valid partners in the answer of the relay at domain.
func listPartners(domain string, info api.Info) []string {
	return slices.DeleteFunc(address.ParseDomains(info.PartnerRelays, api.MaxPartners), func(partner string) bool { return partner == domain })
}

// addSecondAddress replaces the account initial, which has only the address first, by one with both addresses.
// That leaves no change to announce, and is safe only while no other process has used the account.
func (c *Client) addSecondAddress(ctx context.Context, partners []string, first signUp, initial *records.StoredAccount) error {
	second, err := c.createSecondAddress(ctx, partners)
	if err != nil {
		return err
	}
	return c.Store.Update(context.WithoutCancel(ctx), func(tx *store.Tx) error {
		if stored, err := records.LoadAccount(tx); err != nil {
			return err
		} else if !reflect.DeepEqual(stored, initial) {
			return errors.New("another command has used the new profile in the meantime")
		}
		return c.saveFirstAddresses(tx, []signUp{first, second}, time.Unix(int64(initial.State.Version())+1, 0))
	})
}

// createSecondAddress signs up on one of partners, in random order. It asks for a relay's info first:
// concurrent sign-ups on a slow network would leave an account with several operators.
func (c *Client) createSecondAddress(ctx context.Context, partners []string) (signUp, error) {
	ctx, cancel := context.WithTimeout(ctx, secondAddressTimeout)
	defer cancel()
	rand.Shuffle(len(partners), func(first, second int) { partners[first], partners[second] = partners[second], partners[first] })
	var failures []error
	for len(partners) > 0 {
		domain, err := hedge.Do(ctx, partnerHedgeDelay, partners, func(ctx context.Context, domain string) (string, error) {
			if _, err := c.API.GetInfo(ctx, domain); err != nil && !errors.Is(err, api.ErrUnsupported) {
				return "", err
			}
			return domain, nil
		})
		if err != nil {
			return signUp{}, errors.Join(append(failures, err)...)
		}
		info, isStock, err := c.Moves.CreateAddress(ctx, profile.GenerateCredentials(domain), "", c.DeviceID)
		if err == nil {
			return signUp{info, isStock, c.Clock.Now()}, nil
		}
		failures = append(failures, &move.SignUpError{Domain: domain, Err: err})
		partners = slices.DeleteFunc(partners, func(partner string) bool { return partner == domain })
	}
	return signUp{}, errors.Join(failures...)
}

// fetchSecondAddressRelays returns Status.SecondAddressRelays. It waits for a stock relay no longer than inspectRelay does.
func (c *Client) fetchSecondAddressRelays(ctx context.Context) []string {
	a, err := c.Records.ReadAccount()
	if err != nil || len(a.State.ListAddresses()) > 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusRequestTimeout/2)
	defer cancel()
	domain := a.State.ListAddresses()[0].Domain()
	info, err := c.API.GetInfo(ctx, domain)
	if err != nil || info.Shutdown != nil {
		return nil // The status has more urgent advice.
	}
	return slices.DeleteFunc(listPartners(domain, info), a.State.HasLeft)
}
