// Package address parses and normalizes mail addresses and relay domains.
//
// Both compare by value after parsing: letter case, surrounding white space
// and the spelling of an internationalized domain make no difference.
package address

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/idna"
)

// Length limits in bytes (RFC 5321, section 4.5.3.1; RFC 1035, section 2.3.4).
const (
	MaxLength       = 254
	maxLocalLength  = 64
	maxDomainLength = 253
	maxLabelLength  = 63
)

// UpdateLocalPart is the reserved local part that every relay sends relay
// list updates from.
const UpdateLocalPart = "keyupdate"

// ForwardLocalPart is the reserved local part that replaces the author of a forward
// which a relay signs anew.
const ForwardLocalPart = "noreply"

// Such a forward has the earlier From addresses and the original Message-ID in these header fields.
const (
	ReplacedAuthorField    = "Vostok-Replaced-From"
	ReplacedMessageIDField = "Vostok-Replaced-Message-Id"
)

// Address is a mail address in lower case, with an ASCII domain. The zero
// value is the null sender.
type Address string

// Parse normalizes an address. The local part must be a dot-atom (RFC 5322,
// section 3.2.3), so an Address is safe in a header, in an SMTP command and in
// a comma-separated list.
func Parse(text string) (Address, error) {
	if isPlain(text) {
		return Address(text), nil
	}
	return normalizeAddress(text)
}

// plainBytes has the characters that are valid and normalized in both parts of an address, apart from the dot.
var plainBytes = func() (table [256]bool) {
	for _, character := range "abcdefghijklmnopqrstuvwxyz0123456789-_" {
		table[character] = true
	}
	return table
}()

// isPlain reports whether text is a short address of plainBytes and dots, which normalizeAddress would
// return unchanged. Nearly all are, and a relay parses hundreds for each upload.
func isPlain(text string) bool {
	separatorCount, wordStart := 0, 0
	for index := range len(text) {
		if character := text[index]; plainBytes[character] {
			continue
		} else if index == wordStart || character != '.' && character != '@' {
			return false
		} else if character == '@' {
			separatorCount++
		}
		wordStart = index + 1
	}
	return separatorCount == 1 && wordStart < len(text) && len(text) <= min(maxLocalLength, maxLabelLength)
}

func normalizeAddress(text string) (Address, error) {
	trimmed := strings.TrimSpace(text)
	if len(trimmed) > MaxLength {
		return "", fmt.Errorf("invalid address: %d bytes, the limit is %d", len(trimmed), MaxLength)
	}
	local, domain, found := strings.Cut(trimmed, "@")
	if !found {
		return "", fmt.Errorf("invalid address %q: no @", text)
	}
	if err := checkLocalPart(local); err != nil {
		return "", fmt.Errorf("invalid address %q: %w", text, err)
	}
	normalizedDomain, err := normalizeDomain(domain)
	if err != nil {
		return "", fmt.Errorf("invalid address %q: %w", text, err)
	}
	if normalizedDomain != domain {
		return Parse(local + "@" + normalizedDomain)
	}
	return Address(strings.ToLower(trimmed)), nil
}

// ParseDomain normalizes a domain name or an IPv4 address literal such as
// "[192.0.2.1]".
func ParseDomain(text string) (string, error) {
	domain, err := normalizeDomain(strings.TrimSpace(text))
	if err != nil {
		return "", fmt.Errorf("invalid domain %q: %w", text, err)
	}
	return domain, nil
}

// ParseRelay returns the domain of a relay that a user typed as a domain, an IPv4
// address, a URL, or a "dcaccount:" or "dclogin:" link.
func ParseRelay(text string) (string, error) {
	if owner, isLogin, err := ParseLoginLink(text); isLogin {
		return owner.Domain(), err
	}
	relay, _ := cutScheme(text, "dcaccount:")
	if strings.Contains(relay, "://") {
		parsed, err := url.Parse(relay)
		if err != nil {
			return "", fmt.Errorf("invalid relay: %w", err)
		}
		relay = strings.TrimSuffix(parsed.Host, ":443")
	}
	relay, _, _ = strings.Cut(relay, "/")
	if _, domain, found := strings.Cut(relay, "@"); found {
		return "", fmt.Errorf("invalid relay %q: this is an address; its relay is %q", text, domain)
	}
	domain, err := normalizeDomain(relay)
	if err != nil {
		return "", fmt.Errorf("invalid relay %q: %w", text, err)
	}
	return BracketIP(domain), nil
}

// ParseLoginLink returns the address in a "dclogin:" link. Its error omits the link's password.
func ParseLoginLink(text string) (owner Address, isLogin bool, err error) {
	rest, isLogin := cutScheme(text, "dclogin:")
	if !isLogin {
		return "", false, nil
	}
	escaped, err := url.PathUnescape(rest[:strings.IndexAny(rest+"?", "/?")])
	if err == nil {
		owner, err = Parse(escaped)
	}
	if err != nil {
		return "", true, fmt.Errorf("invalid dclogin: link: %w", err)
	}
	return owner, true, nil
}

// cutScheme removes white space, scheme in any letter case, and two slashes after it.
func cutScheme(text, scheme string) (rest string, found bool) {
	rest = strings.TrimSpace(text)
	if len(rest) < len(scheme) || !strings.EqualFold(rest[:len(scheme)], scheme) {
		return rest, false
	}
	return strings.TrimPrefix(rest[len(scheme):], "//"), true
}

// BracketIP returns the address literal for an IPv4 address, and any other host unchanged.
func BracketIP(host string) string {
	if ip, err := netip.ParseAddr(host); err == nil && ip.Is4() {
		return "[" + host + "]"
	}
	return host
}

// IsSelfSigned reports whether a chatmail relay at host has a self-signed certificate by
// default: host is an IP address, or a name that starts with an underscore.
func IsSelfSigned(host string) bool {
	_, err := netip.ParseAddr(strings.Trim(host, "[]"))
	return err == nil || strings.HasPrefix(host, "_")
}

// UpdateSender returns the address that the relay at domain sends updates from.
func UpdateSender(domain string) Address {
	return Address(UpdateLocalPart + "@" + domain)
}

// Local returns the part before the @.
func (a Address) Local() string {
	if index := strings.IndexByte(string(a), '@'); index >= 0 {
		return string(a[:index])
	}
	return string(a)
}

// Domain returns the part after the @.
func (a Address) Domain() string {
	if index := strings.IndexByte(string(a), '@'); index >= 0 {
		return string(a[index+1:])
	}
	return ""
}

func (a Address) String() string { return string(a) }

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return []byte(a), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It applies Parse, so
// empty text is an error; give optional fields the omitempty option.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = Parse(string(text))
	return err
}

// Join returns the addresses separated by separator.
func Join(addresses []Address, separator string) string {
	var joined strings.Builder
	for index, item := range addresses {
		if index > 0 {
			joined.WriteString(separator)
		}
		joined.WriteString(string(item))
	}
	return joined.String()
}

func checkLocalPart(local string) error {
	switch {
	case local == "":
		return errors.New("the local part is empty")
	case len(local) > maxLocalLength:
		return fmt.Errorf("the local part is longer than %d bytes", maxLocalLength)
	case local[0] == '.' || local[len(local)-1] == '.' || strings.Contains(local, ".."):
		return errors.New("the local part has a leading, trailing or repeated dot")
	}
	for _, character := range local {
		if !isAlphanumeric(character) && !strings.ContainsRune(".-_+!#$%&'*/=?^`{|}~", character) {
			return fmt.Errorf("the local part contains %q", character)
		}
	}
	return nil
}

func normalizeDomain(domain string) (string, error) {
	if literal, found := strings.CutPrefix(domain, "["); found {
		literal, closed := strings.CutSuffix(literal, "]")
		if ip, err := netip.ParseAddr(literal); err != nil || !closed || !ip.Is4() {
			return "", errors.New("the address literal is not an IPv4 address in brackets")
		}
		return domain, nil
	}
	if strings.ContainsFunc(domain, func(character rune) bool { return character > 0x7f }) {
		ascii, err := idna.Lookup.ToASCII(domain)
		if err != nil {
			return "", fmt.Errorf("the domain is not a valid internationalized name: %w", err)
		}
		domain = ascii
	}
	domain = strings.ToLower(strings.TrimSuffix(domain, "."))
	if domain == "" {
		return "", errors.New("the domain is empty")
	}
	if len(domain) > maxDomainLength {
		return "", fmt.Errorf("the domain is longer than %d bytes", maxDomainLength)
	}
	for label := range strings.SplitSeq(domain, ".") {
		if label == "" || len(label) > maxLabelLength {
			return "", fmt.Errorf("a domain label has %d bytes, expected 1 to %d", len(label), maxLabelLength)
		}
		for _, character := range label {
			// Chatmail marks relays with self-signed certificates by an underscore.
			if !isAlphanumeric(character) && character != '-' && character != '_' {
				return "", fmt.Errorf("the domain contains %q", character)
			}
		}
	}
	return domain, nil
}

func isAlphanumeric(character rune) bool {
	return 'a' <= character && character <= 'z' || '0' <= character && character <= '9' || 'A' <= character && character <= 'Z'
}

// ParseDomains returns the valid ones among the first limit of texts, each once.
func ParseDomains(texts []string, limit int) (domains []string) {
	for _, text := range texts[:min(len(texts), limit)] {
		if domain, err := ParseDomain(text); err == nil && !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	return domains
}
