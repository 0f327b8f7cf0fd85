package move

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/network"
)

// maxOverloadWait is how long one request waits for a relay that names a time to return.
const maxOverloadWait = 5 * time.Minute

// repeatWhileOverloaded calls request again when the relay asks for that. Such a relay is
// working, so failing, or turning to another, would only add to the load.
func (c *Service) repeatWhileOverloaded(ctx context.Context, request func() error) error {
	for waited := time.Duration(0); ; {
		err := request()
		refusal, isRefusal := errors.AsType[*api.Error](err)
		delay := time.Second // The network has a backoff of its own.
		if isRefusal && refusal.RetryAfter != 0 {
			delay = max(time.Duration(refusal.RetryAfter), delay)
		} else if !errors.Is(err, network.ErrOverloaded) {
			return err
		}
		if waited += delay; waited > maxOverloadWait || c.Clock.Sleep(ctx, delay) != nil {
			return err
		}
	}
}

// WaitForAdmission returns once relay, the target of a move, has answered on a connection that the sign-up can
// use. Until then the move costs the relay that everybody leaves nothing, however often it is repeated.
// It does nothing if relay is invalid or has a current address. A failure is a SignUpError.
func (c *Service) WaitForAdmission(ctx context.Context, relay string) error {
	domain, parseErr := address.ParseRelay(relay)
	addresses, err := c.ListAddresses()
	if err != nil || parseErr != nil || slices.ContainsFunc(addresses, func(own address.Address) bool { return own.Domain() == domain }) {
		return err
	}
	err = c.repeatWhileOverloaded(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, profile.APITimeout)
		defer cancel()
		_, err := c.API.GetInfo(ctx, domain)
		return err
	})
	if err != nil && !errors.Is(err, api.ErrUnsupported) {
		return &SignUpError{Domain: domain, Err: err}
	}
	return nil
}
