package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"example.org/vostok/internal/clock"
)

// maxEndpointCount bounds the connection attempts that one domain can cause.
const maxEndpointCount = 10

// ErrPrivateAddress means that a domain resolves only to addresses that
// PublicOptions.AllowedPrivate does not cover.
var ErrPrivateAddress = errors.New("not a public address")

// DNS is the part of net.Resolver that a Network uses.
type DNS interface {
	LookupMX(ctx context.Context, name string) ([]*net.MX, error)
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
	LookupTXT(ctx context.Context, name string) ([]string, error)
}

// PublicOptions configure Public. The zero value is the safe default.
type PublicOptions struct {
	// AllowedPrivate lists the non-public ranges that connections may go to.
	AllowedPrivate []netip.Prefix
	// DNS defaults to net.DefaultResolver.
	DNS DNS
}

// Public returns the internet. It connects to the IP addresses that it has
// checked, so a second DNS answer cannot redirect it to a private one.
func Public(options PublicOptions) *Network {
	if options.DNS == nil {
		options.DNS = net.DefaultResolver
	}
	return &Network{resolver: dnsResolver(options), clock: clock.System(), dial: new(net.Dialer).DialContext}
}

type dnsResolver PublicOptions

func (r dnsResolver) lookupTXT(ctx context.Context, name string) ([]string, error) {
	return r.DNS.LookupTXT(ctx, name)
}

func (r dnsResolver) resolve(ctx context.Context, domain string, service Service) ([]Endpoint, error) {
	hosts := []string{strings.Trim(domain, "[]")}
	if service == SMTP && hosts[0] == domain {
		var err error
		if hosts, err = r.lookupMailHosts(ctx, domain); err != nil {
			return nil, err
		}
	}
	var endpoints []Endpoint
	var failures []error
	for _, host := range hosts[:min(len(hosts), maxEndpointCount)] {
		ips, err := r.DNS.LookupNetIP(ctx, "ip", host)
		if host == domain && isNotFound(err) && len(hosts) == 1 {
			return nil, fmt.Errorf("%w: %w", ErrUnknownDomain, err)
		}
		failures = append(failures, err)
		for _, ip := range ips {
			if ip = ip.Unmap(); r.isAllowed(ip) {
				endpoints = append(endpoints, Endpoint{netip.AddrPortFrom(ip, uint16(service.StandardPort())).String(), host})
			} else {
				failures = append(failures, fmt.Errorf("%s is %w", ip, ErrPrivateAddress))
			}
		}
	}
	if endpoints == nil {
		return nil, errors.Join(append(failures, errors.New("no usable IP address"))...)
	}
	return endpoints[:min(len(endpoints), maxEndpointCount)], nil
}

// lookupMailHosts follows RFC 5321, section 5.1, and RFC 7505.
func (r dnsResolver) lookupMailHosts(ctx context.Context, domain string) ([]string, error) {
	records, err := r.DNS.LookupMX(ctx, domain)
	switch {
	case len(records) == 0 && (err == nil || isNotFound(err)):
		return []string{domain}, nil
	case len(records) == 0:
		return nil, err
	case records[0].Host == ".":
		return nil, fmt.Errorf("%w: its MX record says that it accepts no mail", ErrUnknownDomain)
	}
	hosts := make([]string, len(records))
	for index, record := range records {
		hosts[index] = strings.TrimSuffix(record.Host, ".")
	}
	return hosts, nil
}

func isNotFound(err error) bool {
	dnsError, found := errors.AsType[*net.DNSError](err)
	return found && dnsError.IsNotFound
}

// specialRanges are the ranges of the IANA special-purpose registries
// (RFC 6890) that netip.Addr classifies as global unicast and not private.
var specialRanges = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"),
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("::/96"),
	netip.MustParsePrefix("64:ff9b:1::/48"),
	netip.MustParsePrefix("2001::/32"),
	netip.MustParsePrefix("2002::/16"),
	netip.MustParsePrefix("fec0::/10"),
}

// nat64Range embeds an IPv4 address in its last four bytes (RFC 6052).
var nat64Range = netip.MustParsePrefix("64:ff9b::/96")

func (r dnsResolver) isAllowed(ip netip.Addr) bool {
	if nat64Range.Contains(ip) {
		ip = netip.AddrFrom4([4]byte(ip.AsSlice()[12:]))
	}
	containsIP := func(prefix netip.Prefix) bool { return prefix.Contains(ip) }
	isPublic := ip.IsGlobalUnicast() && !ip.IsPrivate() && !slices.ContainsFunc(specialRanges, containsIP)
	return isPublic || slices.ContainsFunc(r.AllowedPrivate, containsIP)
}
