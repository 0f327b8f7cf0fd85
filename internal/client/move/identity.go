package move

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/hedge"
)

// imapProofDelay is how long a proof over HTTPS runs alone. It is less than profile.StragglerTimeout.
const imapProofDelay = time.Second

// requestIdentityProof asks over HTTPS, and over IMAP if that fails or is slow. Only a valid proof
// counts from IMAP: without one, the result is that of HTTPS.
func (c *Service) requestIdentityProof(ctx context.Context, domain, pin string) (isProved bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var httpsErr error
	isProved, err := hedge.Do(ctx, imapProofDelay, []bool{true, false}, func(ctx context.Context, usesHTTPS bool) (isProved bool, _ error) {
		if usesHTTPS {
			if isProved, httpsErr = c.API.CheckIdentity(ctx, domain, pin); errors.Is(httpsErr, profile.ErrRelaySkipped) {
				cancel()
			}
			return isProved, httpsErr
		}
		if isProved, _ = fetch.CheckIdentity(ctx, c.Network, domain, pin); !isProved {
			return false, ErrOtherServer
		}
		return true, nil
	})
	if err != nil {
		return false, httpsErr
	}
	return isProved, nil
}
