package relay

import (
	"context"
	"fmt"
	"strings"

	"example.org/vostok/internal/relay/certificate"
)

// letsEncryptIssuer is the name of that authority in CAA records.
const letsEncryptIssuer = "letsencrypt.org"

// CheckCAA returns an error unless the domain's CAA records on the internet let a relay that has
// not run yet get its certificate. That of a stock relay names the ACME account of that relay.
func (c *Config) CheckCAA(ctx context.Context) error {
	if c.TLS.ACMEDirectory == "" {
		return nil
	}
	var checker certificate.CAAChecker
	if c.TLS.ACMEDirectory == LetsEncryptDirectory {
		checker.Issuer = letsEncryptIssuer
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	denying, err := checker.FindDenial(ctx, c.Domain)
	if len(denying) > 0 {
		return fmt.Errorf("the relay will get no certificate, because these CAA records exclude its new ACME account: %s", strings.Join(denying, "; "))
	}
	return err
}
