package address

import "golang.org/x/net/publicsuffix"

// GetRegisteredDomain returns the part of domain that its operator had to
// register, so that all subdomains of one operator can share a quota. The result
// is never empty.
func GetRegisteredDomain(domain string) string {
	if registered, err := publicsuffix.EffectiveTLDPlusOne(domain); err == nil && domain[0] != '[' {
		return registered
	}
	return domain + "."
}
