package relay

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/smtp"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
)

const (
	checkTimeout = 10 * time.Second
	// minCertificateLifetime is the remaining validity below which a renewal
	// must have failed.
	minCertificateLifetime = 7 * day
	// minRecordRelayCount is the number of record relays that an account uses.
	minRecordRelayCount = 3
)

// Severity grades a Finding.
type Severity string

// The severities of a finding.
const (
	SeverityOK Severity = "ok"
	// SeverityWarning means that the relay works, but needs attention.
	SeverityWarning Severity = "warning"
	// SeverityError means that users or other relays are affected.
	SeverityError Severity = "error"
)

// Finding is the result of one check.
type Finding struct {
	Check    string   `json:"check"`
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
}

// Check examines the relay as others see it: its DNS records, and each public
// port with its certificate. A nil relays means the internet.
func Check(ctx context.Context, config Config, relays *network.Network) []Finding {
	c := checker{config, Options{Network: relays}.applyDefaults(config).Network}
	checks := []func(context.Context) Finding{c.checkDKIM}
	for _, service := range network.Services() {
		checks = append(checks, func(ctx context.Context) Finding { return c.checkService(ctx, service) })
	}
	checks = append(checks, c.checkInbound, c.checkOutboundSMTP, c.checkRecordRelays, c.checkPartners)
	return runChecks(ctx, checks)
}

// runChecks runs the checks in parallel, each within checkTimeout.
func runChecks[Result any](ctx context.Context, checks []func(context.Context) Result) []Result {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	results := make([]Result, len(checks))
	var group sync.WaitGroup
	for index, check := range checks {
		group.Go(func() { results[index] = check(ctx) })
	}
	group.Wait()
	return results
}

type checker struct {
	config  Config
	network *network.Network
}

func (c checker) checkDKIM(ctx context.Context) Finding {
	const check = "dkim"
	name, expected, err := c.config.ReadDKIMRecord()
	if err != nil {
		return Finding{check, SeverityError, err.Error()}
	}
	published, err := c.network.LookupTXT(ctx, name)
	if err != nil {
		return Finding{check, SeverityError, fmt.Sprintf("%v; publish the record that 'vostok relay dns' prints", err)}
	}
	// Providers reorder the tags and insert white space.
	_, publicKey, _ := strings.Cut(expected, "p=")
	if len(published) != 1 || !slices.Contains(strings.Split(strings.Join(strings.Fields(published[0]), ""), ";"), "p="+publicKey) {
		return Finding{check, SeverityError, name + " is not exactly one record with the key of dkim.key_file; publish the one that 'vostok relay dns' prints"}
	}
	return Finding{check, SeverityOK, name + " has the relay's key"}
}

// checkService resolves the domain, connects, verifies the certificate and
// checks that the expected protocol answers.
func (c checker) checkService(ctx context.Context, service network.Service) Finding {
	check := service.String()
	connection, endpoint, err := c.network.DialEndpoint(ctx, c.config.Domain, service)
	if err != nil {
		return Finding{check, SeverityError, fmt.Sprintf("%v; check the DNS records and the firewall, and that the relay runs", err)}
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	state, err := c.greetService(ctx, connection, service, c.network.TLSConfig(endpoint.ServerName))
	if ctx.Err() != nil {
		err = fmt.Errorf("no answer within %v", checkTimeout)
	}
	if err != nil {
		return Finding{check, SeverityError, fmt.Sprintf("%s: %v", endpoint.HostPort, err)}
	}
	expiresAt := state.PeerCertificates[0].NotAfter
	if time.Until(expiresAt) < minCertificateLifetime {
		return Finding{check, SeverityWarning, fmt.Sprintf("the certificate at %s expires on %s", endpoint.HostPort, expiresAt.Format(time.DateOnly))}
	}
	return Finding{check, SeverityOK, fmt.Sprintf("%s answers, with a certificate valid until %s", endpoint.HostPort, expiresAt.Format(time.DateOnly))}
}

func (c checker) greetService(ctx context.Context, connection net.Conn, service network.Service, tlsConfig *tls.Config) (tls.ConnectionState, error) {
	if service == network.SMTP {
		client, err := smtp.NewClient(connection, tlsConfig.ServerName)
		if err == nil {
			err = client.StartTLS(tlsConfig)
		}
		if err != nil {
			return tls.ConnectionState{}, err
		}
		state, _ := client.TLSConnectionState()
		return state, nil
	}
	secured := tls.Client(connection, tlsConfig)
	if err := secured.HandshakeContext(ctx); err != nil {
		return tls.ConnectionState{}, err
	}
	if service == network.HTTPS {
		info, err := fetchInfo(ctx, c.network, c.config.Domain)
		if err == nil && info.Domain != c.config.Domain {
			err = fmt.Errorf("the relay that answers is %q", info.Domain)
		}
		return secured.ConnectionState(), err
	}
	expected := map[network.Service]string{network.Submission: "220", network.IMAP: "* OK"}[service]
	greeting, _, err := bufio.NewReader(secured).ReadLine()
	if err == nil && !strings.HasPrefix(string(greeting), expected) {
		err = fmt.Errorf("greeting is %.200q, expected %q", greeting, expected)
	}
	return secured.ConnectionState(), err
}

func (c checker) listKnownRelays(ctx context.Context) []string {
	domains := c.config.listRecordRelays(c.network)
	if info, err := fetchInfo(ctx, c.network, c.config.Domain); err == nil && len(info.RecordRelays) >= minRecordRelayCount {
		domains = info.RecordRelays // The running relay knows the public list.
	}
	return domains
}

// checkOutboundSMTP connects to the SMTP port of the known relays, and sends nothing.
func (c checker) checkOutboundSMTP(ctx context.Context) Finding {
	const check = "outbound"
	return c.askKnownRelays(ctx, Finding{check, SeverityWarning, "outbound port 25 is untested, because no other known relay answers"},
		func(ctx context.Context, domain string) Finding {
			if _, err := fetchInfo(ctx, c.network, domain); err != nil {
				return Finding{} // A relay that is down shows nothing about this machine.
			}
			connection, err := c.network.Dial(ctx, domain, network.SMTP)
			if err != nil {
				return Finding{check, SeverityError, fmt.Sprintf("%v; allow outbound connections to port 25, in the firewall and at the provider", err)}
			}
			connection.Close()
			return Finding{check, SeverityOK, domain + " accepts an SMTP connection"}
		})
}

func (c checker) checkRecordRelays(ctx context.Context) Finding {
	const check = "records"
	domains := c.listKnownRelays(ctx)
	if problems := checkOtherRelays(ctx, c.network, domains, false); len(problems) > 0 {
		return Finding{check, SeverityWarning, strings.ReplaceAll(errors.Join(problems...).Error(), "\n", "; ")}
	}
	if len(domains) < minRecordRelayCount {
		return Finding{check, SeverityWarning, fmt.Sprintf(
			"this relay knows %d record relays, expected %d: name one in records.suggested_relays, so that users find each other if this relay dies", len(domains), minRecordRelayCount)}
	}
	return Finding{check, SeverityOK, fmt.Sprintf("%d record relays answer", len(domains))}
}

// checkOtherRelays returns a problem for each of domains that is unsuitable to be
// suggested, for new accounts if needsAccounts is true and else for records.
func checkOtherRelays(ctx context.Context, relays *network.Network, domains []string, needsAccounts bool) []error {
	var checks []func(context.Context) error
	for _, domain := range domains {
		checks = append(checks, func(ctx context.Context) error {
			switch info, err := fetchInfo(ctx, relays, domain); {
			case errors.Is(err, api.ErrUnsupported) && needsAccounts:
				return nil // A stock relay does not say whether it is open.
			case err != nil:
				return fmt.Errorf("suggested %w", err)
			case info.Shutdown != nil:
				return fmt.Errorf("suggested relay %s shuts down on %s", domain, info.Shutdown.Date.Format(time.DateOnly))
			case info.FreeAccounts == 0 && needsAccounts:
				return fmt.Errorf("suggested relay %s accepts no new accounts", domain)
			}
			return nil
		})
	}
	return slices.DeleteFunc(runChecks(ctx, checks), func(err error) bool { return err == nil })
}

func fetchInfo(ctx context.Context, relays *network.Network, domain string) (api.Info, error) {
	transport := relays.NewHTTPTransport()
	defer transport.CloseIdleConnections()
	return api.NewClient(transport).GetInfo(ctx, domain)
}
