package outgoing

import (
	"context"
	"errors"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

// AppendMail stores mail for the user's devices directly in the mailbox of login, under that address as its
// sender. Unlike SubmitMail, it shows that relay no other address.
func (c *Service) AppendMail(ctx context.Context, login api.Credentials, mail Mail) error {
	mail.content.From = login.Address
	raw, err := pgpmime.Encrypt(c.Identity, mail.Certificate, []*cert.Certificate{mail.Certificate}, mail.content)
	if err := errors.Join(err, c.VerifyLogin(ctx, login)); err != nil {
		return err
	}
	session, err := fetch.Dial(ctx, c.Network, login.Address, login.Password)
	if err != nil {
		return err
	}
	defer session.Close()
	return session.Append(ctx, raw)
}
