package profile

import (
	"context"
	"net/http"

	"example.org/vostok/internal/api"
)

// VerifyLogin precedes each new use of a password. It returns an error if the server at the
// domain of login must not get it.
func (c *Profile) VerifyLogin(ctx context.Context, login api.Credentials) error {
	if c.LoginGuard == nil || c.Store == nil {
		return nil
	}
	return c.LoginGuard(ctx, login)
}

// guardingTransport calls VerifyLogin, except for a sign-up, whose relay the user has chosen.
type guardingTransport struct {
	profile *Profile
	next    http.RoundTripper
}

func (t guardingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if owner, password, hasLogin := request.BasicAuth(); hasLogin && request.URL.Path != api.PathAccount {
		if err := t.profile.VerifyLogin(request.Context(), api.Credentials{Address: Address(owner), Password: password}); err != nil {
			return nil, err
		}
	}
	return t.next.RoundTrip(request)
}
