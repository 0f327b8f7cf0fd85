package engine

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/drainorder"
)

// renewRelayPins precedes a change, and follows its fetch. A relay that was reinstalled has a new identity, and
// after the removal of an address with a chosen password it could not be told from a later owner of its domain.
// Only the relays that have just accepted that password are asked, and their answer counts like that of a sign-up.
func (c *Client) renewRelayPins(ctx context.Context, ownRelays ledger.OwnRelays) error {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return err
	}
	var owners []profile.Address
	var domains []string
	for _, relay := range ownRelays.Relays {
		login, _ := a.State.FindCredentials(relay.Address)
		_, isPinned := a.State.RelayPins[relay.Address.Domain()]
		if isPinned && !relay.IsFailing() && !drainorder.IsGeneratedPassword(login.Password) && slices.Contains(a.State.ListAddresses(), relay.Address) {
			owners, domains = append(owners, relay.Address), append(domains, relay.Address.Domain())
		}
	}
	ctx, cancel := context.WithTimeout(ctx, changeRefreshTimeout)
	defer cancel()
	for index, answer := range c.fetchInfos(ctx, domains) {
		if err = errors.Join(err, answer.err); answer.err == nil && answer.info.ComputeIdentityPin() != a.State.RelayPins[domains[index]].Pin {
			err = errors.Join(err, c.Store.Update(context.WithoutCancel(ctx), func(tx *store.Tx) error { return c.Records.PinRelay(tx, owners[index], answer.info, true) }))
		}
	}
	return err
}
