package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"example.org/vostok/internal/address"
)

// ParseInvitation returns the token in a relay's sign-up link, or an empty string.
func ParseInvitation(link string) string {
	_, query, _ := strings.Cut(strings.TrimSpace(link), "?")
	values, _ := url.ParseQuery(query) // It keeps the parameters that are valid.
	return values.Get(QueryInvitation)
}

// maxIssuedPasswordLength bounds what a relay can make a device store.
const maxIssuedPasswordLength = 64

// AcceptInvitation creates a new account on a relay that may need an invitation. The
// result's Login is set: to login, unless the relay has issued other credentials.
func (c *Client) AcceptInvitation(ctx context.Context, login Credentials, invitation string, devices ...ID) (info Info, err error) {
	path := PathAccount
	if invitation != "" {
		path += "?" + url.Values{QueryInvitation: {invitation}}.Encode()
	}
	if err = c.send(ctx, newRequest(login, http.MethodPut, path, AccountRequest{Devices: devices, RequestsLogin: true}), &info); err != nil {
		return info, err
	}
	info.Login = cmp.Or(info.Login, &login)
	domain, password := login.Address.Domain(), info.Login.Password
	if parsed, err := address.Parse(info.Login.Address.String()); err != nil || parsed != info.Login.Address || parsed.Domain() != domain {
		return info, fmt.Errorf("relay %s has issued the address %.100q, expected one of its own", domain, info.Login.Address)
	}
	if password == "" || len(password) > maxIssuedPasswordLength || strings.ContainsFunc(password, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return info, fmt.Errorf("relay %s has issued a password of %d bytes, expected 1 to %d printable ASCII characters", domain, len(password), maxIssuedPasswordLength)
	}
	return info, nil
}
