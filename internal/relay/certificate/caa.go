package certificate

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/miekg/dns"
)

const (
	resolverConfigPath = "/etc/resolv.conf"
	// challengeType is the only ACME challenge that a relay answers.
	challengeType = "tls-alpn-01"
)

// CAAChecker finds CAA records (RFC 8659) that deny a certificate to a new ACME account.
type CAAChecker struct {
	// Issuer is the authority's name in CAA records. If it is empty, any name is accepted.
	Issuer string
	// NameServer is a host and port. The default is the system's first resolver.
	NameServer string
}

// FindDenial returns the records that keep a new account from getting a certificate for domain,
// in zone file format, or none.
func (c CAAChecker) FindDenial(ctx context.Context, domain string) (denying []string, err error) {
	records, err := c.lookUpRelevantRecords(ctx, domain)
	for _, record := range records {
		if !strings.EqualFold(record.Tag, "issue") {
			continue
		}
		if c.allowsNewAccount(record.Value) {
			return nil, nil
		}
		denying = append(denying, fmt.Sprintf("%s IN CAA %d issue %q", record.Hdr.Name, record.Flag, record.Value))
	}
	return denying, err
}

// allowsNewAccount evaluates the value of an issue property, with the parameters of RFC 8657.
func (c CAAChecker) allowsNewAccount(value string) bool {
	parts := strings.Split(strings.Join(strings.Fields(strings.ToLower(value)), ""), ";")
	if parts[0] == "" || c.Issuer != "" && parts[0] != c.Issuer {
		return false
	}
	return !slices.ContainsFunc(parts[1:], func(parameter string) bool {
		name, value, _ := strings.Cut(parameter, "=")
		return name == "accounturi" || name == "validationmethods" && !slices.Contains(strings.Split(value, ","), challengeType)
	})
}

// lookUpRelevantRecords returns the records of domain, or else of its closest parent that has any.
func (c CAAChecker) lookUpRelevantRecords(ctx context.Context, domain string) (records []*dns.CAA, err error) {
	if c.NameServer == "" {
		config, err := dns.ClientConfigFromFile(resolverConfigPath)
		if err != nil {
			return nil, err
		} else if len(config.Servers) == 0 {
			return nil, fmt.Errorf("%s names no name server", resolverConfigPath)
		}
		c.NameServer = net.JoinHostPort(config.Servers[0], config.Port)
	}
	for name := dns.Fqdn(domain); name != "" && len(records) == 0; _, name, _ = strings.Cut(name, ".") {
		query := new(dns.Msg).SetQuestion(name, dns.TypeCAA).SetEdns0(dns.DefaultMsgSize, false)
		reply, err := dns.ExchangeContext(ctx, query, c.NameServer)
		if err != nil {
			return nil, fmt.Errorf("look up the CAA records of %s: %w", name, err)
		} else if reply.Rcode != dns.RcodeSuccess && reply.Rcode != dns.RcodeNameError {
			return nil, fmt.Errorf("look up the CAA records of %s: %s", name, dns.RcodeToString[reply.Rcode])
		}
		for _, answer := range reply.Answer {
			if record, isCAA := answer.(*dns.CAA); isCAA {
				records = append(records, record)
			}
		}
	}
	return records, nil
}
