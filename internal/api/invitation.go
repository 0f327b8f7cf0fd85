package api

import (
	"context"
	"net/http"
	"net/url"
	"strings"
)

// ParseInvitation returns the token in a relay's sign-up link, or an empty string.
func ParseInvitation(link string) string {
	_, query, _ := strings.Cut(strings.TrimSpace(link), "?")
	values, _ := url.ParseQuery(query) // It keeps the parameters that are valid.
	return values.Get(QueryInvitation)
}

// AcceptInvitation is CreateAccount on a relay that may need an invitation.
func (c *Client) AcceptInvitation(ctx context.Context, login Credentials, invitation string, devices ...ID) (info Info, err error) {
	path := PathAccount
	if invitation != "" {
		path += "?" + url.Values{QueryInvitation: {invitation}}.Encode()
	}
	err = c.send(ctx, newRequest(login, http.MethodPut, path, AccountRequest{Devices: devices}), &info)
	return info, err
}
