package invitation

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/locator"
)

const (
	// webPrefix opens the app. All parameters are in the fragment, which a browser does
	// not send to the site.
	webPrefix = "https://i.delta.chat/#"
	// maxLinkSize is in bytes, and above what a QR code holds.
	maxLinkSize = 4096
)

var (
	prefixPattern = regexp.MustCompile(`(?i)^(https://i\.delta\.chat/?#|openpgp4fpr:)`)
	tokenPattern  = regexp.MustCompile(`^[A-Za-z0-9_-]{11,32}$`)
)

// Link is an invitation to chat with its maker, or to join one of their groups.
type Link struct {
	Fingerprint cert.Fingerprint
	// Addresses has at least one entry.
	Addresses []address.Address
	Name      string
	// Token proves to the inviter that the joiner has the link.
	Token string
	// Group is empty in an invitation to a one-to-one chat.
	Group, GroupName string
	// IsLegacy means that the inviter hands out their key only on an unencrypted request.
	IsLegacy bool
	// Locator names the record that has the inviter's addresses after a move. It has no
	// Relays in a link of Delta Chat, which ignores the parameter.
	Locator locator.Locator
}

// GetPassword returns the password of the two mails that fetch the inviter's key.
func GetPassword(inviter cert.Fingerprint, token string) string {
	return "securejoin/" + inviter.String() + "/" + token
}

// String returns the link.
func (l Link) String() string {
	escapeAddresses := func(addresses []address.Address) string {
		return strings.ReplaceAll(url.QueryEscape(address.Join(addresses, ",")), "%2C", ",")
	}
	// Parameter i is required, and used only by the unencrypted request. It must not
	// reveal the token.
	link := fmt.Sprintf("%s%s&v=3&i=%s&s=%s&a=%s&n=%s", webPrefix, l.Fingerprint, l.Fingerprint[:24], l.Token, escapeAddresses(l.Addresses[:1]), url.QueryEscape(l.Name))
	if len(l.Addresses) > 1 {
		link += "&r=" + escapeAddresses(l.Addresses[1:])
	}
	if l.Group != "" {
		link += "&x=" + l.Group + "&g=" + url.QueryEscape(l.GroupName)
	}
	if encoded := l.Locator.Marshal(); encoded != nil {
		link += "&vl=" + base64.RawURLEncoding.EncodeToString(encoded)
	}
	return link
}

// Parse reads a link in the web form or the openpgp4fpr form.
func Parse(text string) (link Link, err error) {
	text = strings.Trim(text, " \t\r\n<>\uFEFF")
	prefix := prefixPattern.FindString(text)
	if prefix == "" || len(text) > maxLinkSize {
		return link, errors.New("not an invite link: expected one that starts with openpgp4fpr: or " + webPrefix)
	}
	// Some programs escape the number sign of the second form.
	fields := strings.FieldsFunc(text[len(prefix):], func(character rune) bool { return character == '&' || character == '#' })
	if len(fields) > 0 {
		fields = slices.Concat(strings.SplitN(fields[0], "%23", 2), fields[1:])
		link.Fingerprint, err = cert.ParseFingerprint(fields[0])
	}
	if len(fields) == 0 || err != nil {
		return link, errors.New("invite link has no valid fingerprint")
	}
	parameters := make(map[string]string)
	for _, field := range fields[1:] {
		name, value, _ := strings.Cut(field, "=")
		if name == "n" || name == "g" {
			value = strings.ReplaceAll(value, "+", " ")
		}
		if parameters[name], err = url.PathUnescape(value); err != nil {
			return link, fmt.Errorf("invite link has a malformed parameter %.10q", name)
		}
	}
	link.Name, link.Token, link.Group, link.GroupName = parameters["n"], parameters["s"], parameters["x"], parameters["g"]
	link.IsLegacy = parameters["v"] != "3"
	// The link still works without its locator, as long as one of its addresses does.
	if encoded, err := base64.RawURLEncoding.DecodeString(parameters["vl"]); err == nil {
		if parsed, err := locator.Parse(encoded); err == nil {
			link.Locator = parsed
		}
	}
	for entry := range strings.SplitSeq(parameters["a"]+","+parameters["r"], ",") {
		if parsed, err := address.Parse(entry); err == nil && !slices.Contains(link.Addresses, parsed) && len(link.Addresses) < cert.MaxAddresses {
			link.Addresses = append(link.Addresses, parsed)
		}
	}
	switch {
	case parameters["b"] != "":
		return link, errors.New("the link invites to a channel, and channels are not supported")
	case len(link.Addresses) == 0:
		return link, errors.New("invite link has no valid address: it may be cut off")
	case !tokenPattern.MatchString(link.Token) || !tokenPattern.MatchString(cmp.Or(link.Group, link.Token)):
		return link, errors.New("invite link has no valid token: it may be cut off")
	}
	return link, nil
}
