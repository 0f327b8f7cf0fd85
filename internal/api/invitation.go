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

// PathStockSignUp is where a POST gets credentials that follow a stock relay's rules.
const PathStockSignUp = "/new"

// SignUpLink is a relay as a user typed it: a domain, a URL, or a dcaccount: or dclogin: link.
// The zero value has no parameters.
type SignUpLink string

func (l SignUpLink) parseQuery() url.Values {
	_, query, _ := strings.Cut(strings.TrimSpace(string(l)), "?")
	values, _ := url.ParseQuery(query) // It keeps the parameters that are valid.
	return values
}

// GetInvitation returns the token of an invitation, or an empty string.
func (l SignUpLink) GetInvitation() string { return l.parseQuery().Get(QueryInvitation) }

// GetSignUpPath returns the path and query to which a dcaccount: link posts, or else PathStockSignUp.
func (l SignUpLink) GetSignUpPath() string {
	_, afterScheme, _ := strings.Cut(strings.TrimSpace(string(l)), "https://")
	if _, path, _ := strings.Cut(afterScheme, "/"); path != "" && strings.HasPrefix(strings.ToLower(strings.TrimSpace(string(l))), "dcaccount:") {
		return "/" + path
	}
	return PathStockSignUp
}

// ParseLogin returns the credentials in a dclogin: link, and nil for any other.
func (l SignUpLink) ParseLogin() (*Credentials, error) {
	owner, isLogin, err := address.ParseLoginLink(string(l))
	if !isLogin || err != nil {
		return nil, err
	}
	query, host := l.parseQuery(), strings.Trim(owner.Domain(), "[]")
	login := Credentials{Address: owner, Password: query.Get("p")}
	// A device stores only an address and a password, so every other parameter must have its default.
	for _, parameter := range []struct{ name, expected string }{
		{"v", "1"}, {"ih", host}, {"sh", host}, {"iu", owner.String()}, {"su", owner.String()}, {"ipw", login.Password}, {"spw", login.Password},
	} {
		if value := query.Get(parameter.name); value != "" && !strings.EqualFold(value, parameter.expected) {
			return nil, fmt.Errorf("the dclogin: link sets parameter %s to another value than a chatmail relay does, which is not supported", parameter.name)
		}
	}
	return &login, checkIssuedLogin(login, owner.Domain())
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
	return info, checkIssuedLogin(*info.Login, login.Address.Domain())
}

// RequestStockLogin asks the stock relay at domain for credentials. The first login creates their account.
func (c *Client) RequestStockLogin(ctx context.Context, domain, path string) (Credentials, error) {
	var issued struct {
		Email    address.Address `json:"email"`
		Password string          `json:"password"`
	}
	if err := c.send(ctx, request{domain: domain, method: http.MethodPost, path: path}, &issued); err != nil {
		return Credentials{}, err
	}
	login := Credentials{Address: issued.Email, Password: issued.Password}
	return login, checkIssuedLogin(login, domain)
}

func checkIssuedLogin(login Credentials, domain string) error {
	if parsed, err := address.Parse(login.Address.String()); err != nil || parsed != login.Address || parsed.Domain() != domain {
		return fmt.Errorf("relay %s has issued the address %.100q, expected one of its own", domain, login.Address)
	}
	password := login.Password
	if password == "" || len(password) > maxIssuedPasswordLength || strings.ContainsFunc(password, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return fmt.Errorf("relay %s has issued a password of %d bytes, expected 1 to %d printable ASCII characters", domain, len(password), maxIssuedPasswordLength)
	}
	return nil
}

// QueryMove is the query parameter of a sign-up link that has the token of a move link.
const QueryMove = "move"
