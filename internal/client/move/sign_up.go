package move

import (
	"context"
	"crypto/sha512"
	"encoding/base32"
	"errors"
	"fmt"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
)

// CreateAddress is EnsureAccount for a new address on the relay of proposed. info.Login has its
// credentials, which differ from proposed if link or the relay's rules require that.
func (c *Service) CreateAddress(ctx context.Context, proposed api.Credentials, link api.SignUpLink, devices ...api.ID) (info api.Info, isStock bool, err error) {
	if linked, err := link.ParseLogin(); err != nil {
		return info, false, err
	} else if linked != nil {
		if info, err = c.API.CreateAccount(ctx, *linked, devices...); !errors.Is(err, api.ErrUnsupported) {
			info.Login = linked
			return info, false, err
		}
		info, err = c.logInAtStockRelay(ctx, *linked)
		return info, true, err
	}
	info, isStock, err = c.EnsureAccount(ctx, proposed, link.GetInvitation(), devices...)
	if !isStock || !errors.Is(err, fetch.ErrLoginRefused) {
		return info, isStock, err
	}
	transport := c.Network.WithPinnedKeys().NewHTTPTransport()
	defer transport.CloseIdleConnections()
	issued, issueErr := api.NewClient(transport).RequestStockLogin(ctx, proposed.Address.Domain(), link.GetSignUpPath())
	if issueErr != nil {
		return info, true, fmt.Errorf("%w; it issues no credentials either: %w", err, issueErr)
	}
	// Devices that propose the same credentials must get the same address, so the issued ones come last.
	if resized := resizeCredentials(proposed, issued); resized != proposed {
		if info, err = c.logInAtStockRelay(ctx, resized); !errors.Is(err, fetch.ErrLoginRefused) {
			return info, true, err
		}
	}
	info, err = c.logInAtStockRelay(ctx, issued)
	return info, true, err
}

// resizeCredentials derives from proposed a local part as long as that of example, and a
// password that is at least as long as that of example.
func resizeCredentials(proposed, example api.Credentials) api.Credentials {
	resize := func(text, label string, length int) string {
		digest := sha512.Sum512([]byte(label + proposed.Password))
		return (text + strings.ToLower(base32.StdEncoding.EncodeToString(digest[:])))[:length]
	}
	return api.Credentials{
		Address:  address.Address(resize(proposed.Address.Local(), "local part ", len(example.Address.Local())) + "@" + proposed.Address.Domain()),
		Password: resize(proposed.Password, "password ", max(len(proposed.Password), len(example.Password))),
	}
}

// EnsureAccount creates the account if it does not exist. On a stock relay the
// first IMAP login does that, and info has only this device's time.
func (c *Service) EnsureAccount(ctx context.Context, login api.Credentials, invitation string, devices ...api.ID) (info api.Info, isStock bool, err error) {
	if info, err = c.API.AcceptInvitation(ctx, login, invitation, devices...); !errors.Is(err, api.ErrUnsupported) {
		return info, false, err
	}
	info, err = c.logInAtStockRelay(ctx, login)
	return info, true, err
}

func (c *Service) logInAtStockRelay(ctx context.Context, login api.Credentials) (api.Info, error) {
	session, err := fetch.Dial(ctx, c.Network, login.Address, login.Password)
	if err != nil {
		return api.Info{}, fmt.Errorf("the server is no Vostok relay, and the login as on a chatmail relay failed: %w", err)
	}
	session.Close()
	return api.Info{Time: c.Clock.Now(), Login: &login}, nil
}
