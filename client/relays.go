package client

import (
	"context"

	"example.org/vostok/internal/client/engine"
)

// ErrNoSuggestion means that the user's operators have named no relay that accepts a new address.
// ListRelays has others, from which only the user should choose.
var ErrNoSuggestion = engine.ErrNoSuggestion

// ListRelays returns the user's relays, their suggestions and partners, and a sample of the public
// list, without the relays that the user has left. It asks each, which shows it the device's IP
// address but no account. It also works if the user's own relays are down.
func (c *Client) ListRelays(ctx context.Context) ([]ListedRelay, error) {
	return c.device.ListRelays(ctx)
}

// SuggestRelay picks one of the relays that the user's closing relays suggest.
// The choice is random and in proportion to the accounts that each still takes,
// so that the users of one relay spread out. A stock relay advertises no such
// number, and is picked only if no other has room.
func (c *Client) SuggestRelay(ctx context.Context) (string, error) {
	return c.device.SuggestRelay(ctx)
}

// ReplaceAddresses is Move for only the addresses on closing relays or, without any, on unreachable
// ones. If there are neither, it replaces the addresses of a user who has one relay.
//
// With an empty relay, it tries the suggestions and then the partners until one creates an address,
// each in an order as for SuggestRelay, and otherwise returns ErrNoSuggestion. It then also keeps a
// recent change that has left no failing relay, and returns ChangeStateUnchanged.
func (c *Client) ReplaceAddresses(ctx context.Context, relay string, options MoveOptions) (ChangeResult, error) {
	return c.device.ReplaceAddresses(ctx, relay, options)
}

// AddSuggestedAddress is AddAddress on a relay that is selected as by ReplaceAddresses.
func (c *Client) AddSuggestedAddress(ctx context.Context) (ChangeResult, error) {
	return c.device.AddSuggestedAddress(ctx)
}

// DescribeUnreachableRelay says what the user can do about a current relay that failed at the
// last attempt, or returns "". It does not use the network.
func (c *Client) DescribeUnreachableRelay() (string, error) {
	return c.device.DescribeUnreachableRelay()
}

// TrustRelayKey replaces the key that this device expects of a relay with a self-signed certificate, which
// is the first that it has seen. key is the SHA-256 digest of the SubjectPublicKeyInfo, in hexadecimal.
func (c *Client) TrustRelayKey(relay, key string) error {
	return c.device.TrustRelayKey(relay, key)
}
