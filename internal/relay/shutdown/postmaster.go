package shutdown

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxInboxPage bounds the messages whose effects share a transaction.
	maxInboxPage  = 16
	retryInterval = time.Minute
	// maxAnswersPerDay bounds the requests of one author that are answered. A subscription takes two.
	maxAnswersPerDay = 32
)

// effect is what a message to the postmaster changes. Nil means nothing.
type effect func(*store.Tx) error

// HandleMail answers encrypted mail that the local account from has submitted to
// [notice.Sender]. Mail from other relays reaches the postmaster's mailbox instead.
func (s *Service) HandleMail(ctx context.Context, from address.Address, raw []byte) error {
	key, err := s.ensureSenderKey(ctx)
	if err != nil {
		return err
	}
	if apply := s.readMail(ctx, key, from, raw); apply != nil {
		return s.options.Store.Update(ctx, apply)
	}
	return nil
}

// readMail does the cryptography for one message. login is the account that has
// submitted it, or empty. All but the steps of a subscription, and the certificates of
// subscribers, is discarded.
func (s *Service) readMail(ctx context.Context, key *senderKey, login address.Address, raw []byte) effect {
	header, err := mailauth.ParseHeader(raw)
	if err != nil || len(raw) > maxRequestBytes {
		return nil
	}
	if pgpmime.IsPasswordEncrypted(raw) {
		return s.answerKeyRequest(key, header.From)
	}
	var lookupErr error
	received, err := pgpmime.DecryptWithOptions(key.identity, raw, pgpmime.DecryptOptions{
		MaxSize: maxRequestBytes, VerifiesReports: true,
		Lookup: func(issuer pgpmime.Issuer) (certificates []*cert.Certificate) {
			certificates, lookupErr = s.findCertificates(ctx, issuer.Fingerprint)
			return certificates
		},
	})
	if lookupErr != nil {
		return func(*store.Tx) error { return lookupErr }
	} else if err != nil {
		return nil
	}
	certificate := cmp.Or(received.Certificate, received.Sender)
	if certificate == nil {
		return nil
	}
	if received.Kind == pgpmime.KindChat && received.Headers[stepField] == "vc-request-with-auth" {
		return s.answerSubscription(key, login, header.From, received.Sender)
	}
	owners := s.listProvedAddresses(key, received, certificate)
	if slices.Contains(certificate.RelayList().Addresses, login) && !slices.Contains(owners, login) {
		owners = append(owners, login)
	}
	return func(tx *store.Tx) error { return s.applyContactCertificate(tx, key, header.From, owners, certificate) }
}

// admitAnswer reports whether the postmaster may answer author. Its answer to a key
// request is a valid key request, so it never answers a postmaster. The rate ends an
// exchange with any other program that answers mail.
func (s *Service) admitAnswer(author address.Address) bool {
	return author != notice.Sender(author.Domain()) && s.answers.Allow(author, 1)
}

// readInbox handles the postmaster's mailbox until ctx is done. One message is
// decrypted at a time, so a flood takes at most one core.
func (s *Service) readInbox(ctx context.Context) {
	for ctx.Err() == nil {
		count, err := s.readInboxPage(ctx)
		if err != nil && ctx.Err() == nil {
			s.options.Logger.Error("cannot read the postmaster's mail", "error", err)
			_ = s.options.Clock.Sleep(ctx, retryInterval) // The loop condition checks ctx.
		} else if count == 0 {
			_ = s.options.Clock.WaitUntil(ctx, time.Time{}, s.inboxChanged) // The loop condition checks ctx.
		}
	}
}

func (s *Service) readInboxPage(ctx context.Context) (count int, err error) {
	mailboxes := s.options.Mailboxes
	var page [][]byte
	var last mailbox.Message
	err = s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		return mailboxes.Scan(reader, s.getSender(), 0, func(message mailbox.Message) (_ bool, err error) {
			var raw []byte
			if message.Size <= maxRequestBytes && message.IsForwardable() {
				raw, err = mailboxes.ReadMessage(reader, message)
			}
			page, last = append(page, raw), message
			return len(page) < maxInboxPage, err
		})
	})
	if errors.Is(err, store.ErrUnreadable) && len(page) > 0 {
		return len(page), mailboxes.QuarantineMessage(ctx, last)
	}
	if err != nil || len(page) == 0 {
		return 0, err
	}
	key, err := s.ensureSenderKey(ctx)
	if err != nil {
		return 0, err
	}
	var effects []effect
	for _, raw := range page {
		if apply := s.readMail(ctx, key, "", raw); apply != nil {
			effects = append(effects, apply)
		}
	}
	return len(page), s.options.Store.Update(ctx, func(tx *store.Tx) (err error) {
		for _, apply := range effects {
			err = errors.Join(err, apply(tx))
		}
		return errors.Join(err, mailboxes.DeleteThrough(tx, s.getSender(), last.UID))
	})
}
