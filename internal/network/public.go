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
	// OwnHost is the name by which MX records refer to the caller, if it is a relay.
	OwnHost string
	// DNS defaults to net.DefaultResolver.
	DNS DNS
}

// Public returns the internet. It connects to the IP addresses that it has
// checked, so a second DNS answer cannot redirect it to a private one.
func Public(options PublicOptions) *Network {
	if options.DNS == nil {
		options.DNS = net.DefaultResolver
	}
	return &Network{resolver: &dnsResolver{PublicOptions: options}, clock: clock.System(), dial: new(net.Dialer).DialContext, history: &history{}}
}

// dnsResolver ends each name with a dot. Otherwise a failed query would be followed by
// queries in the system's search domains, whose answer "no such name" would hide it.
type dnsResolver struct {
	PublicOptions

	txt txtCache
}

func qualifyName(name string) string { return strings.TrimSuffix(name, ".") + "." }

func (r *dnsResolver) lookupTXT(ctx context.Context, name string) ([]string, error) {
	return r.txt.lookup(ctx, r.DNS, qualifyName(name))
}

// lookupIPs reports that host has no address only if the queries of both families say so.
// A combined lookup returns the error of either, so an empty AAAA answer can hide a failure.
func (r *dnsResolver) lookupIPs(ctx context.Context, host string) (ips []netip.Addr, err error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	for _, family := range []string{"ip", "ip4", "ip6"} {
		if ips, err = r.DNS.LookupNetIP(ctx, family, qualifyName(host)); !isNotFound(err) {
			break
		}
	}
	return ips, err
}

func (r *dnsResolver) resolve(ctx context.Context, domain string, service Service) ([]Endpoint, error) {
	hosts, hasMX := []string{strings.Trim(domain, "[]")}, false
	if service == SMTP && hosts[0] == domain {
		var err error
		if hosts, hasMX, err = r.lookupMX(ctx, domain); err != nil {
			return nil, err
		}
	}
	var endpoints []Endpoint
	var failures []error
	for _, host := range hosts[:min(len(hosts), maxEndpointCount)] {
		ips, err := r.lookupIPs(ctx, host)
		if isNotFound(err) && !hasMX {
			return nil, fmt.Errorf("%w: %w", ErrUnknownDomain, err)
		}
		failures = append(failures, err)
		// One host leaves room for the others.
		end := len(endpoints) + max(maxEndpointCount/len(hosts), 2)
		for _, ip := range interleaveFamilies(ips) {
			if !r.isAllowed(ip) {
				failures = append(failures, fmt.Errorf("%s is %w", ip, ErrPrivateAddress))
			} else if len(endpoints) < end {
				endpoints = append(endpoints, Endpoint{netip.AddrPortFrom(ip, uint16(service.StandardPort())).String(), host})
			}
		}
	}
	if endpoints == nil {
		return nil, errors.Join(append(failures, errors.New("no usable IP address"))...)
	}
	return endpoints[:min(len(endpoints), maxEndpointCount)], nil
}

func (*dnsResolver) changeService(endpoint Endpoint, service Service) Endpoint {
	ip := netip.MustParseAddrPort(endpoint.HostPort).Addr()
	return Endpoint{netip.AddrPortFrom(ip, uint16(service.StandardPort())).String(), endpoint.ServerName}
}

// interleaveFamilies alternates IPv4 and IPv6, starting with the family of the first
// address (RFC 8305, section 4).
func interleaveFamilies(ips []netip.Addr) (ordered []netip.Addr) {
	var families [2][]netip.Addr
	for _, ip := range ips {
		if ip = ip.Unmap(); ip.Is4() == ips[0].Unmap().Is4() {
			families[0] = append(families[0], ip)
		} else {
			families[1] = append(families[1], ip)
		}
	}
	for index := 0; len(ordered) < len(ips); index++ {
		for _, family := range families {
			ordered = append(ordered, family[min(index, len(family)):min(index+1, len(family))]...)
		}
	}
	return ordered
}

func (r *dnsResolver) lookupMailHosts(ctx context.Context, domain string) ([]string, error) {
	hosts, _, err := r.lookupMX(ctx, domain)
	return hosts, err
}

// lookupMX follows RFC 5321, section 5.1, and RFC 7505. Without MX records the domain is
// its own host. The resolver sorts by preference, and shuffles equal ones.
func (r *dnsResolver) lookupMX(ctx context.Context, domain string) (hosts []string, hasMX bool, err error) {
	records, err := r.DNS.LookupMX(ctx, qualifyName(domain))
	if len(records) == 0 && (err == nil || isNotFound(err)) {
		return []string{domain}, false, nil
	}
	// Passing mail to itself, or to a host that prefers it, would be a loop.
	ownIndex := slices.IndexFunc(records, func(record *net.MX) bool {
		return r.OwnHost != "" && domain != r.OwnHost && strings.EqualFold(qualifyName(record.Host), qualifyName(r.OwnHost))
	})
	for _, record := range records {
		if ownIndex >= 0 && record.Pref >= records[ownIndex].Pref {
			break
		}
		if host := strings.ToLower(strings.TrimSuffix(record.Host, ".")); host != "" {
			hosts = append(hosts, host)
		}
	}
	switch {
	case len(hosts) > 0: // An error then says that other records were malformed.
		return hosts, true, nil
	case err != nil:
		return nil, true, err
	case ownIndex >= 0:
		return nil, true, fmt.Errorf("%w: its best MX record names this relay, which does not serve it", ErrUnknownDomain)
	}
	return nil, true, fmt.Errorf("%w: its MX record says that it accepts no mail", ErrUnknownDomain)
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

func (r *dnsResolver) isAllowed(ip netip.Addr) bool {
	if nat64Range.Contains(ip) {
		ip = netip.AddrFrom4([4]byte(ip.AsSlice()[12:]))
	}
	containsIP := func(prefix netip.Prefix) bool { return prefix.Contains(ip) }
	isPublic := ip.IsGlobalUnicast() && !ip.IsPrivate() && !slices.ContainsFunc(specialRanges, containsIP)
	return isPublic || slices.ContainsFunc(r.AllowedPrivate, containsIP)
}
